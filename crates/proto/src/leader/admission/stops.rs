//! A safety message and its sender's earlier ordinary messages to the same actor.
//!
//! Send order holds across priorities, so those go first, on the safety message's deadline. If they cannot be quick,
//! or only by making others late, they are superseded: the one case in which later traffic displaces accepted traffic.
//! A declared stop among them is not: it keeps its own deadline, and runs after the safety message.
//!
//! A backlog is superseded by a fence, which keeps it from starting under any leader. Its misses follow in slices.
//!
//! A late stop has no place in its sender's streams. Its fence is a date, and so also holds for what has yet to arrive.

use rustc_hash::FxHashMap;

use crate::{
    HORIZON, Moment, Part, Reason, Span, UpperTime,
    leader::{
        context::{Context, View},
        schedule::{ActorKey, HURRIED_MAX, Item, Queue, Schedule, Stage, placeholders},
        send_ids,
    },
    meter::{CHANGE, Slice},
    sets::sent_before,
    state::{Channel, Fence, IdFence, Op, State, StreamChange},
    stream::{Message, MessageId, Party, SHORT_DEADLINE_MAX, Slot, StreamKey, Track},
    wire::stop::OwedStop,
};

/// A safety message waits for its predecessors until this share of its deadline has gone, in percent.
const WAIT_SHARE: i64 = 40;
const WAIT_MAX: Span = Span::millis(50);
/// A shard keeps so many fences of late stops, beside those of senders that have messages waiting in it.
const LATE_FENCES_MAX: usize = 4096;
/// The misses that one step logs ahead of its stops. More are fenced off, and missed in slices.
const AT_ONCE_MAX: usize = 256;
/// What such a miss takes.
const MISS_COST: usize = 4 * CHANGE;

/// The actors at which messages have been fenced off, until those misses are logged.
#[derive(Debug, Default)]
pub(in crate::leader) struct Superseded {
    /// With the last of each one's items that has been looked at.
    actors: FxHashMap<u32, Option<ActorKey>>,
    /// In this step.
    missed_at_once: usize,
}

impl Superseded {
    /// A message behind a fence would otherwise hold up its sender's later ones until its own turn is due.
    pub(in crate::leader) fn note_fence(&mut self, cx: &mut Context<'_>, slot: u32) {
        self.actors.insert(slot, None);
        cx.urgency.again();
    }

    /// Call it once in each step, before the turns.
    pub(in crate::leader) fn end_slice(&mut self, cx: &mut Context<'_>, schedule: &Schedule) {
        self.missed_at_once = 0;
        let mut left = Slice::begin().room(MISS_COST);
        self.actors.retain(|&slot, last| {
            for key @ (.., number) in schedule.of_actor(slot, *last).take(left) {
                (*last, left) = (Some(key), left - 1);
                if let Some(item) = schedule.get(number).filter(|it| it.is_waiting())
                    && !item.is_placeholder()
                    && item.message().is_some_and(|(id, it)| is_superseded(cx.view(), id, &it.message))
                {
                    supersede(cx, schedule, number, item);
                }
            }
            left == 0
        });
        cx.urgency.again_if(left == 0);
    }
}

/// For a safety message that has just been scheduled. True if it has any predecessors.
pub(in crate::leader) fn hurry_predecessors(now: UpperTime, schedule: &mut Schedule, number: u64) -> bool {
    let waits = behind(schedule, number).filter(|&(queue, _)| schedule.length(queue) > 0);
    waits.map(|(queue, give_up)| schedule.hurry(now, queue, give_up)).is_some()
}

/// True once the safety message may run. Otherwise it has been missed, or an alarm is set for the end of its patience.
/// `is_undecided` says that a group holds its actor.
pub(in crate::leader) fn make_way(
    cx: &mut Context<'_>,
    schedule: &mut Schedule,
    superseded: &mut Superseded,
    number: u64,
    is_undecided: bool,
) -> bool {
    let (Some((queue, give_up)), now) = (behind(schedule, number), cx.now) else { return true };
    let earlier = schedule.backwards(queue).filter(|(earlier, _)| *earlier < number).take(HURRIED_MAX);
    let earlier = Vec::from_iter(earlier.map(|it| placeholders::resolve(cx.state(), schedule, it)));
    let ahead = || earlier.iter().copied();
    let Some((_, last)) = ahead().next() else { return true };
    let is_free = |item: &Item| {
        (item.due <= give_up || !item.is_waiting())
            && (item.held_by.is_none() || item.stage != Stage::Blocked)
            && item
                .message()
                .is_some_and(|(_, it)| it.message.opens() <= now.lower && it.message.group.is_none())
    };
    let starts = schedule.busy_until(last.slot).max(now.upper);
    if !is_undecided
        && ahead().all(|(_, item)| is_free(item))
        && ahead().count() < HURRIED_MAX
        && ahead().fold(starts, |time, (_, item)| time + item.cost) < give_up
    {
        schedule.set_alarm(number, cx.timeline.when_upper(give_up), true);
        return false;
    }
    // A resume that went ahead of its sender's stop would be called delivered, and then be undone.
    let is_due_stop = |item: &Item| {
        is_stop(cx.view(), item)
            && !item.is_held_by_rule()
            && item.is_waiting()
            && item.message().is_some_and(|(_, it)| it.message.opens() <= now.lower)
    };
    let own = schedule.get(number).and_then(Item::message).map(|(_, inbound)| &inbound.message);
    if own.is_some_and(|it| cx.host.rules.resumes(cx.view().actor(it.target), it.kind))
        && ahead().any(|(_, item)| is_due_stop(item))
    {
        cx.miss(schedule, number, Reason::Superseded);
        return false;
    }
    if ahead().nth(AT_ONCE_MAX - superseded.missed_at_once).is_some() {
        if let Some((id, inbound)) = schedule.get(number).and_then(Item::message) {
            fence_earlier(cx, id.stream.party, &inbound.message, number);
        }
        superseded.note_fence(cx, last.slot);
        return true;
    }
    for (earlier, item) in ahead() {
        if item.is_waiting() && is_stop(cx.view(), item) {
            continue;
        } else if item.is_waiting() && !item.is_placeholder() {
            superseded.missed_at_once += 1;
            supersede(cx, schedule, earlier, item);
        } else if let Some((id, inbound)) = item.message() {
            // A turn that has begun may count, but if it is undone it must not run again. Nor may a repeat's first that
            // a new leader has yet to schedule.
            cx.log.make_room(128);
            fence(cx, id, &inbound.message);
        }
    }
    true
}

/// Misses a waiting message. One with repeats may come up several times.
fn supersede(cx: &mut Context<'_>, schedule: &Schedule, number: u64, item: &Item) {
    let slot = item.message().and_then(|(id, _)| cx.state().inbox.item(id.stream, id.seq));
    if slot.is_some_and(|it| !it.is_done()) {
        cx.miss(schedule, number, Reason::Superseded);
    }
}

/// Keeps all that arrived before `number` on a party's ordinary streams, between this sender and target, from starting.
pub(in crate::leader) fn fence_earlier(cx: &mut Context<'_>, party: Party, between: &Message, number: u64) {
    for stream in ordinary_streams(cx.state(), party).collect::<Vec<_>>() {
        let is_earlier =
            |(_, slot): &(u64, &Slot)| matches!(slot, Slot::Pending { arrival, .. } if *arrival < number);
        if let Some((seq, _)) = cx.state().inbox.get(&stream).and_then(|it| it.backwards().find(is_earlier)) {
            cx.log.make_room(128);
            fence(cx, MessageId { stream, seq }, between);
        }
    }
}

/// Keeps all that a late stop's sender may have sent its actor before that stop from starting, whenever it arrives.
pub(in crate::leader) fn fence_before_late(cx: &mut Context<'_>, owed: &OwedStop) {
    let (party, stop) = (owed.id.stream.party, &owed.stop);
    let between = (party, owed.sender, owed.slot);
    if cx.state().added.late_fences.get(&between).is_none_or(|(it, _)| it.lower < stop.given.lower) {
        let latest = Moment { upper: cx.now.upper - cx.now.since(stop.given).least, ..stop.given };
        cx.log.record(Op::Stream(StreamChange::LateFence { between, stop: Some((latest, owed.id)) }));
    }
    // A late stop does not say whether its client has sent ids, so it counts as if that had.
    if let (Party::Client(client), Some(key)) = (party, stop.from.key_name())
        && cx.state().added.waiting_ids.len() > 0
    {
        send_ids::add_fence(
            cx,
            owed.slot,
            IdFence { key: (**key).into(), client, sender: None, at: stop.given.lower },
        );
    }
}

#[inline]
fn late_fence(state: &State, id: MessageId, message: &Message) -> Option<Moment> {
    let fences = &state.added.late_fences;
    let between = (id.stream.party, message.sender, message.target);
    let &(given, stop) = (!fences.is_empty()).then(|| fences.get(&between))??;
    // In the stop's own stream the numbers leave no doubt.
    (id.stream != stop.stream || id.seq < stop.seq).then_some(given)
}

/// Whether a message that has only now arrived may have been sent before a late stop. The clocks' doubt grows with the
/// wait, so this is wider than what [`is_passed`] asks of one that waits.
#[inline]
pub(super) fn arrives_behind_late_stop(view: View, id: MessageId, message: &Message) -> bool {
    late_fence(view.state, id, message).is_some_and(|it| sent_before(message.given(), it, view.now))
}

/// The changes that drop the fences of late stops which no message can be behind, or else the oldest of too many.
pub(in crate::leader) fn passed_late_fences(view: View) -> Vec<Op> {
    let fences = &view.state.added.late_fences;
    let mut all = Vec::from_iter(fences.iter().map(|(&between, (given, _))| (given.lower, between)));
    all.sort_unstable();
    let excess = all.len().saturating_sub(LATE_FENCES_MAX);
    let passed = all.into_iter().enumerate().filter(|&(place, (given, (party, _, slot)))| {
        given + HORIZON <= view.now.lower
            || !view.state.actors.contains_key(&slot) && !view.state.is_unborn(slot)
            || place < excess && ordinary_streams(view.state, party).next().is_none()
    });
    passed.map(|(_, (_, between))| Op::Stream(StreamChange::LateFence { between, stop: None })).collect()
}

/// Those on which [`fence_earlier`] may need a fence.
pub(in crate::leader) fn ordinary_streams(state: &State, party: Party) -> impl Iterator<Item = StreamKey> {
    let streams =
        Track::used_by(party).filter(|track| !track.is_safety()).map(move |track| StreamKey { party, track });
    streams.filter(|stream| state.inbox.get(stream).is_some_and(|inbox| !inbox.is_empty()))
}

/// Keeps message `id`, and those before it between the same sender and target, from starting.
pub(super) fn fence(cx: &mut Context<'_>, id: MessageId, between: &Message) {
    if !is_fenced(cx.state(), id, between) {
        let life = if id.stream.track.is_long() { HORIZON } else { SHORT_DEADLINE_MAX };
        let fence = Fence { below: id.seq.saturating_add(1), keep: cx.now.lower + life };
        cx.log.append(Op::Fence { channel: channel(id, between), fence: Some(fence) });
    }
}

#[inline]
pub(in crate::leader) fn is_fenced(state: &State, id: MessageId, message: &Message) -> bool {
    has_fence(state, id, (message.sender, message.target))
}

#[inline]
pub(in crate::leader) fn has_fence(state: &State, id: MessageId, (sender, target): (u32, u32)) -> bool {
    state.fences.get(&Channel { stream: id.stream, sender, target }).is_some_and(|fence| id.seq < fence.below)
}

/// Whether a message must not start, because a later safety message of its sender, or of a repeat's, has gone ahead.
#[inline]
pub(in crate::leader) fn is_superseded(view: View, id: MessageId, message: &Message) -> bool {
    is_passed(view, id, message) && !view.host.rules.only_stops(view.actor(message.target), message.kind)
}

/// Likewise, but true of a stop too.
#[inline]
pub(in crate::leader) fn is_passed(view: View, id: MessageId, message: &Message) -> bool {
    is_behind_fence(view.state, id, message)
        || message.send_id.is_some()
            && (has_fenced_repeat(view.state, id) || send_ids::is_fenced(view, id, message))
}

#[inline]
fn is_behind_fence(state: &State, id: MessageId, message: &Message) -> bool {
    is_fenced(state, id, message)
        || late_fence(state, id, message).is_some_and(|it| message.given().upper <= it.upper)
}

#[cold]
fn has_fenced_repeat(state: &State, first: MessageId) -> bool {
    state.repeats_of(first).iter().any(|&id| {
        matches!(state.inbox.item(id.stream, id.seq), Some(Slot::Pending { inbound, .. })
            if is_behind_fence(state, id, &inbound.message))
    })
}

fn is_stop(view: View, item: &Item) -> bool {
    item.message().is_some_and(|(_, it)| view.host.rules.only_stops(view.actor(item.slot), it.message.kind))
}

/// The queue of ordinary messages that a safety message is behind, and until when it waits.
fn behind(schedule: &Schedule, number: u64) -> Option<(Queue, UpperTime)> {
    let (id, inbound) = schedule.get(number)?.message()?;
    let Message { sender, target: slot, sent, deadline, .. } = inbound.message;
    let patience = (deadline * WAIT_SHARE / 100).min(WAIT_MAX);
    Some((Queue::Channel { party: id.stream.party, sender, slot, part: Part::Body }, sent.upper + patience))
}

fn channel(id: MessageId, message: &Message) -> Channel {
    Channel { stream: id.stream, sender: message.sender, target: message.target }
}
