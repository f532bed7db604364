//! A primary owner's question to the shards that may know of a stop which it does not.
//!
//! # Why it is safe
//!
//! A query begins when a joiner first asks, and has a name that no other has had. An answer repeats that name, and
//! carries all that its shard still owes the primary owner, so it covers every stop which that shard had logged when the
//! joiner asked. The joiner is let off a stop only once all shards have answered. Nothing is logged: a new leader
//! starts afresh.
//!
//! There are two rounds. The first shows that every shard can log, and a pause then lets those that have just come back
//! hear of the stops that they missed.
//!
//! A shard that is down may never answer. So a query is given up in the end, and the joiner then gets every stop. No
//! stop can stand for a paired one, so where rules pair them that takes an operator's word.

use std::collections::{BTreeMap, BTreeSet};

use super::{Asking, MemberStops, StopQueryId};
use crate::{ActorId, LowerTime, Moment, SetId, ShardId, Span, Term};

/// A joiner that has not asked for this long has called its join off, or will start another query.
const ABANDONED_AFTER: Span = Span::secs(10);
/// A zone that only restarts is back by then, and so costs no joiner a resume.
const GIVEN_UP_AFTER: Span = Span::secs(10);
/// What a stop that was sent before the first round is given to reach a log.
const NEWS_WITHIN: Span = Span::millis(150);

#[derive(Clone, Copy, Debug, PartialEq)]
enum Round {
    First,
    Pause { since: Moment },
    Second,
}

#[derive(Debug, Default)]
pub(crate) struct StopQueries {
    open: BTreeMap<(SetId, ActorId), StopQuery>,
    begun: u64,
}

#[derive(Debug)]
pub(crate) struct StopQuery {
    pub id: StopQueryId,
    /// Of the question that began it.
    pub asking: Asking,
    pub began: Moment,
    asked: Moment,
    /// When its present round began, or the pause before that.
    began_last: Moment,
    round: Round,
    /// Since then it has been overdue, and has waited for an operator.
    stuck_since: Option<LowerTime>,
    is_released: bool,
    pub unheard: BTreeSet<ShardId>,
    /// Of all the shards that have answered.
    pub held: MemberStops,
}

impl StopQueries {
    /// The query for this join, which begins with `shards` if it is new.
    pub(crate) fn ask(
        &mut self,
        (set, actor, asking): (SetId, ActorId, Asking),
        (term, now): (Term, Moment),
        shards: BTreeSet<ShardId>,
    ) -> &StopQuery {
        let is_current =
            |key: &_, it: &StopQuery| *key != (set, actor) || it.asking.version >= asking.version;
        self.open.retain(|key, it| is_current(key, it));
        self.begun += 1;
        let id = StopQueryId { set, actor, term, number: self.begun };
        let (round, unheard, held) = (Round::First, shards.clone(), MemberStops::default());
        let new = StopQuery {
            id,
            asking,
            began: now,
            began_last: now,
            asked: now,
            round,
            stuck_since: None,
            is_released: false,
            unheard,
            held,
        };
        let stop_query = self.open.entry((set, actor)).or_insert(new);
        stop_query.asked = now;
        if matches!(stop_query.round, Round::Pause { since } if now.since(since).least >= NEWS_WITHIN) {
            (stop_query.id, stop_query.round, stop_query.unheard) = (id, Round::Second, shards);
        }
        stop_query
    }

    #[inline]
    pub(crate) fn forget_abandoned(&mut self, now: Moment) {
        if !self.open.is_empty() {
            self.open.retain(|_, it| now.since(it.asked).least < ABANDONED_AFTER);
        }
    }

    /// Gives this join's query if some shard has kept it waiting for too long.
    pub(crate) fn give_up(
        &mut self,
        join: (SetId, ActorId),
        needs_release: bool,
        now: Moment,
    ) -> Option<StopQuery> {
        let is_overdue =
            |it: &&mut StopQuery| !it.unheard.is_empty() && now.since(it.began_last).least >= GIVEN_UP_AFTER;
        let query = self.open.get_mut(&join).filter(is_overdue)?;
        if needs_release && !query.is_released {
            query.stuck_since.get_or_insert(now.lower);
            return None;
        }
        self.open.remove(&join)
    }

    /// When the latest join began to wait for an operator.
    pub(crate) fn stuck_since(&self) -> Option<LowerTime> {
        self.open.values().filter(|it| !it.is_released).filter_map(|it| it.stuck_since).max()
    }

    pub(crate) fn release(&mut self) {
        self.open.values_mut().for_each(|it| it.is_released = it.stuck_since.is_some());
    }

    /// Gives the query once this was its last answer.
    pub(crate) fn hear(
        &mut self,
        (id, held): (StopQueryId, MemberStops),
        from: ShardId,
        now: Moment,
    ) -> Option<StopQuery> {
        let stop_query = self.open.get_mut(&(id.set, id.actor)).filter(|stop_query| stop_query.id == id)?;
        if stop_query.unheard.remove(&from) {
            stop_query.held.add(held);
        }
        match (stop_query.round, stop_query.unheard.is_empty()) {
            (Round::First, true) => {
                // The second round's answers are newer.
                (stop_query.round, stop_query.held) = (Round::Pause { since: now }, MemberStops::default());
                (stop_query.began_last, stop_query.stuck_since) = (now, None);
            }
            (Round::Second, true) => return self.open.remove(&(id.set, id.actor)),
            _ => {}
        }
        None
    }
}
