//! A warden's question to the shards that may know of a stop which it does not.
//!
//! # Why it is safe
//!
//! A canvass begins when a joiner first asks, and has a name that no other has had. An answer repeats that name, and
//! carries all that its shard still owes the warden, so it covers every stop which that shard had logged when the
//! joiner asked. The joiner is let off a stop only once all shards have answered. Nothing is logged: a new leader starts afresh.
//!
//! There are two rounds. The first shows that every shard can log, and a pause then lets those that have just come back
//! hear of the stops that they missed.
//!
//! A shard that is down may never answer. So a canvass is given up in the end, and the joiner then gets every stop.

use std::collections::{BTreeMap, BTreeSet};

use super::{Asking, CanvassId, MemberStops};
use crate::{ActorId, Moment, SetId, ShardId, Span, Term};

/// A joiner that has not asked for this long has called its join off, or will start another canvass.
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
pub(crate) struct Canvasses {
    open: BTreeMap<(SetId, ActorId), Canvass>,
    begun: u64,
}

#[derive(Debug)]
pub(crate) struct Canvass {
    pub id: CanvassId,
    /// Of the question that began it.
    pub asking: Asking,
    pub began: Moment,
    asked: Moment,
    round: Round,
    pub unheard: BTreeSet<ShardId>,
    /// Of all the shards that have answered.
    pub held: MemberStops,
}

impl Canvasses {
    /// The canvass for this join, which begins with `shards` if it is new.
    pub(crate) fn ask(
        &mut self,
        (set, actor, asking): (SetId, ActorId, Asking),
        (term, now): (Term, Moment),
        shards: BTreeSet<ShardId>,
    ) -> &Canvass {
        let is_current = |key: &_, it: &Canvass| *key != (set, actor) || it.asking.version >= asking.version;
        self.open.retain(|key, it| is_current(key, it) && now.since(it.asked).least < ABANDONED_AFTER);
        self.begun += 1;
        let id = CanvassId { set, actor, term, number: self.begun };
        let (round, unheard, held) = (Round::First, shards.clone(), MemberStops::default());
        let new = Canvass { id, asking, began: now, asked: now, round, unheard, held };
        let canvass = self.open.entry((set, actor)).or_insert(new);
        canvass.asked = now;
        if matches!(canvass.round, Round::Pause { since } if now.since(since).least >= NEWS_WITHIN) {
            (canvass.id, canvass.round, canvass.unheard) = (id, Round::Second, shards);
        }
        canvass
    }

    /// Gives this join's canvass if some shard has kept it waiting for too long.
    pub(crate) fn give_up(&mut self, set: SetId, actor: ActorId, now: Moment) -> Option<Canvass> {
        let is_overdue = |it: &Canvass| !it.unheard.is_empty() && now.since(it.began).least >= GIVEN_UP_AFTER;
        self.open.get(&(set, actor)).is_some_and(is_overdue).then(|| self.open.remove(&(set, actor)))?
    }

    /// Gives the canvass once this was its last answer.
    pub(crate) fn hear(
        &mut self,
        (id, held): (CanvassId, MemberStops),
        from: ShardId,
        now: Moment,
    ) -> Option<Canvass> {
        let canvass = self.open.get_mut(&(id.set, id.actor)).filter(|canvass| canvass.id == id)?;
        if canvass.unheard.remove(&from) && canvass.round == Round::Second {
            canvass.held.add(held);
        }
        match (canvass.round, canvass.unheard.is_empty()) {
            (Round::First, true) => canvass.round = Round::Pause { since: now },
            (Round::Second, true) => return self.open.remove(&(id.set, id.actor)),
            _ => {}
        }
        None
    }
}
