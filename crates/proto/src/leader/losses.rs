//! A shard that may have lost turns says so to every other shard, since it cannot know whom those concerned.
//!
//! The other shard doubts each shared rule of which this one has a pass. It answers with how far it has had this
//! one's streams, and those go on from there. Otherwise the first message on each would find its number taken. It also
//! says what it has heard of its own messages, which may show a [disagreement](super::disagreements).
//!
//! A shard cannot know which clients have run through its loss. So its streams to clients
//! [skip ahead](skip_lost_numbers) unasked.
//!
//! # Why it is safe
//!
//! [`Fact::Untold`] is logged with the loss, for each shard, and stays until that has committed its doubts and answered.
//! Until then no pass of an earlier term goes back to it as unused, so its owner lets nobody by on the strength of that.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use super::{
    context::{Context, View},
    group::wide_sends::Settled,
};
use crate::{
    Address, Instant, Priority, Reason, ShardId, Span, Term,
    history::{STOP, WallTime},
    sets::{self, Listing},
    state::{Alarm, AlarmSort, Fact, Op, Raisings, SetChange, State, StreamChange, Via},
    stream::{MessageId, Status},
};

const TELL_EVERY: Span = Span::millis(50);
/// After a restore all shards do this at once, and each word may need a new session.
const TOLD_AT_ONCE_MAX: usize = 4;
/// A shard may be away for long.
const REPEAT: Span = Span::millis(500);

/// More than a stream to one client has ever carried, on average.
const NUMBERS_PER_MICROSECOND: u64 = 2;
/// A host whose clock is absurd must leave the streams enough numbers.
const WALL_TIME_MAX: WallTime = 1 << 53;

/// How urgent each try of a stop is that found its number taken.
const STOP_WITHIN: Span = Span::millis(20);

#[derive(Debug, Default)]
pub(super) struct Losses {
    /// The shards that may not have answered, by when each is to be told.
    untold: VecDeque<(Instant, ShardId)>,
    tell_at: Instant,
    /// The term in which each shard last said that it had gone back.
    heard: BTreeMap<ShardId, Term>,
}

impl Losses {
    pub(super) fn is_idle(&self) -> bool {
        self.untold.is_empty()
    }

    /// Takes up what the log says is untold. Owners come first, or their rules could close again after a release.
    pub(super) fn resume(&mut self, cx: &Context) {
        let shards = (0..cx.host.net.cluster.shards.len() as u32).map(ShardId);
        let mut untold = Vec::from_iter(shards.filter(|&shard| is_untold(cx.state(), shard)));
        let pages = cx.state().added.rulebook.pages();
        let keeps = |shard| pages.values().any(|page| page.rule.is_shared() && page.rule.is_kept_in(shard));
        untold.sort_by_cached_key(|&shard| (!keeps(shard), shard.0.abs_diff(cx.shard.0)));
        self.untold = untold.into_iter().map(|shard| (Instant::LONG_AGO, shard)).collect();
    }

    /// The shards that are to be told now.
    pub(super) fn take_due(&mut self, state: &State, now: Instant) -> Vec<ShardId> {
        let mut due = Vec::new();
        if self.untold.is_empty() || now < self.tell_at {
            return due;
        }
        self.tell_at = now + TELL_EVERY;
        while due.len() < TOLD_AT_ONCE_MAX
            && let Some((_, shard)) = self.untold.pop_front_if(|(at, _)| *at <= now)
        {
            due.extend(is_untold(state, shard).then_some(shard));
        }
        self.untold.extend(due.iter().map(|&shard| (now + REPEAT, shard)));
        due
    }

    pub(super) fn is_telling(&self) -> bool {
        !self.untold.is_empty()
    }

    /// False for a repeat, which must not undo an operator's release.
    pub(super) fn hear(&mut self, from: ShardId, term: Term) -> bool {
        self.heard.insert(from, term) != Some(term)
    }
}

pub(super) fn is_untold(state: &State, shard: ShardId) -> bool {
    state.added.set_facts.contains_key(&Fact::Untold(shard))
}

pub(super) fn note_all_untold(cx: &mut Context) {
    cx.log.record(Op::Stream(StreamChange::TallyAll));
    let (me, at) = (cx.shard, Some(cx.now));
    for shard in (0..cx.host.net.cluster.shards.len() as u32).map(ShardId).filter(|&shard| shard != me) {
        cx.log.record(Op::Set(SetChange::Fact { fact: Fact::Untold(shard), at }));
    }
}

/// Moves the streams to clients past the numbers that lost turns may have used. Call it before the term sends anything.
///
/// The same backup may be restored twice, so only the wall clock shows how far. If that is wrong, a message finds its
/// number taken, and is refused.
pub(super) fn skip_lost_numbers(cx: &mut Context) {
    let wall_time = cx.host.observer.wall_time(cx.host.net.now()).clamp(0, WALL_TIME_MAX);
    let base = wall_time as u64 * NUMBERS_PER_MICROSECOND;
    for stream in BTreeSet::from_iter(cx.state().streams_to_clients()) {
        if cx.state().outbox.end(stream) < base {
            cx.log.record(Op::Stream(StreamChange::Pass { stream, base }));
        }
    }
}

pub(super) fn note_told(cx: &mut Context, shard: ShardId) {
    cx.log.record(Op::Set(SetChange::Fact { fact: Fact::Untold(shard), at: None }));
}

/// A message that is sent before its receiver has answered can find its number taken, and is refused. A stop must not
/// end so. It is raised as an alarm, which is tried until it counts, and its sender is told that it may yet run.
#[inline]
pub(super) fn repeat_displaced_stops(cx: &mut Context, settled: Vec<Settled>) -> Vec<Settled> {
    let is_displaced = |status: &Status| matches!(status, Status::Refused(why) if **why == Reason::Restored);
    if !settled.iter().any(|(.., status)| is_displaced(status)) {
        return settled;
    }
    let mut told = Vec::new();
    for (first, count, status) in settled {
        if !is_displaced(&status) {
            told.push((first, count, status));
            continue;
        }
        for id in (first.seq..first.seq + u64::from(count)).map(|seq| MessageId { seq, ..first }) {
            let alarm = alarm_for_stop(cx.view(), id);
            told.push((
                id,
                1,
                if alarm.is_some() { Status::Unconfirmed { last: true } } else { status.clone() },
            ));
            alarm.into_iter().for_each(|alarm| cx.log.record(alarm.raise(Raisings::once(cx.now))));
        }
    }
    told
}

/// None unless the message is a stop to an actor, and no more. A member of a group may not run alone.
fn alarm_for_stop(view: View, id: MessageId) -> Option<Alarm> {
    let message = &view.state.outbox.item(id.stream, id.seq)?.as_ref()?.outgoing.message;
    let to @ Address::Actor(target) = id.stream.party.address(message.target) else { return None };
    let (via, kind, payload) = match sets::unwrap(message.kind, &message.payload) {
        Some((set, kind, payload)) if Listing::of(message.kind) == Some(Listing::Fixed) => {
            (Via::Fixed(set), kind, payload)
        }
        Some((set, kind, payload)) => (Via::Dynamic(set), kind, payload),
        None => (Via::NoSet, message.kind, &message.payload[..]),
    };
    let (rules, true_kind) = (view.host.rules, view.host.program.true_kind(kind, payload));
    let is_stop = rules.only_stops(target, true_kind) || true_kind == STOP && !rules.resumes(target, STOP);
    (is_stop && message.group.is_none()).then(|| Alarm {
        from: view.actor(message.sender),
        to,
        via,
        kind,
        payload: payload.into(),
        priority: id.stream.track.priority(),
        deadline: if id.stream.track.priority() == Priority::Safety { STOP_WITHIN } else { message.deadline },
        sort: AlarmSort::Rule,
    })
}
