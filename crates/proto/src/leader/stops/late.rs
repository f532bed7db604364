//! A leader takes a trip's stop that may have had no turn, from a [witness](crate::brake::untold) or a gateway.
//!
//! # Why it is safe
//!
//! The stop gets its row, and is owed its turn in its sender's name, with its own fields, scope and date. That turn's
//! command closes the stop's trip. Whoever tells of a stop is answered only once it has its row, or has been ended by a
//! later resume, and repeats it until then.
//!
//! A latch may have a flag for each value of a field. So a stop goes without a turn only if a [like](Likeness) one has had a
//! turn since it was given, or a later resume is [surely meant](crate::Program::is_resume_for) for its fields.

use std::collections::BTreeSet;

use super::{
    news,
    table::{self, LateStop},
};
use crate::leader::sets::{lists, spec};
use crate::{
    Address, Blob, COMMAND_LIFE_MAX, FIRST_SPAWNED_SLOT, Kind, Lane, Moment, NodeId, SetId, Span,
    brake::Shift,
    group::GroupMessage,
    leader::{
        admission::stops::fence_before_late,
        commits::AfterCommit,
        context::{Context, View},
        schedule::{Item, Work},
    },
    net::frame::{Frame, Stamp},
    sets::{KeptStop, Stop, StopWord, Stopper},
    state::{AlarmChange, Likeness, Op, Presence, StopTurn, Trace},
    wire::stop::OwedStop,
};

/// A fallback node that has a stop tells of it far more often.
const WITNESS_HEARD_WITHIN: Span = Span::millis(200);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(in crate::leader) enum Taken {
    /// Its own message may yet have a turn.
    NotYet,
    /// It is logged, and its turn is to come.
    Owed,
    /// It has had its turn, or a like one has since.
    Latched,
    /// It gets none, since it is not for this actor, a later resume has ended it, or its row stands with the same fields.
    Void,
}

/// Takes the stops that the node `by` is a witness of. The other witnesses are answered too, so they need not tell of them.
pub(in crate::leader) fn take_witnessed(cx: &mut Context, stops: Vec<OwedStop>, stamp: Stamp, by: NodeId) {
    let shift = Shift { theirs: stamp.timeline(cx.host.net.drift_ppm()).at(cx.host.net.now()), ours: cx.now };
    let all = stops.into_iter().map(|it| shift.owed(it));
    let noted =
        Vec::from_iter(all.filter(|it| take_stop(cx, it, false) != Taken::NotYet).map(|it| it.noted()));
    if noted.is_empty() {
        return;
    }
    // The answer may rest on entries that have yet to be committed.
    cx.log.record(Op::Nothing);
    let message = GroupMessage::SetStop(StopWord::Noted(noted));
    let frame = Frame::Group { to: cx.shard, forwarded: true, message };
    let net = &mut *cx.host.net;
    let fallbacks =
        net.fallbacks(cx.shard).into_iter().filter(|&it| net.heard(it) > net.now() - WITNESS_HEARD_WITHIN);
    let witnesses = BTreeSet::from_iter(net.replicas(cx.shard).into_iter().chain(fallbacks).chain([by]));
    for node in witnesses {
        cx.log.after_commit(AfterCommit::Node(node, Box::new(frame.clone())));
    }
}

/// Its times are on this shard's timeline. One that `has_open_trip` needs a turn even if its row stands already.
pub(in crate::leader) fn take_stop(cx: &mut Context, owed: &OwedStop, has_open_trip: bool) -> Taken {
    let (view, name) = (cx.view(), (owed.id, owed.epoch));
    let trace = view.state.trace_of(owed);
    let is_latched = |endpoint| view.state.latched_stops(endpoint).contains(&name);
    if view.host.rules.trips().of(view.actor(owed.slot)).any(|spec| is_latched(spec.endpoint)) {
        return Taken::Latched;
    } else if let Trace::Settled { is_delivered, .. } = trace {
        // An alarm's hand-over is delivered before its turn, and also if it is to have none.
        let key = view.state.owed_turn(Likeness::of_stop(owed.slot, &owed.stop));
        return if key.and_then(|key| view.state.added.alarm_trips.get(&key)) == Some(&name) {
            Taken::Owed
        } else if is_delivered && !matches!(owed.stop.from, Stopper::Alarm(_)) {
            Taken::Latched
        } else {
            Taken::Void
        };
    }
    news::hear_of_late_stop(cx, owed);
    let found = for_actor(cx.view(), owed);
    if found.is_none() && !has_lost_its_trip(cx.view(), owed) {
        return Taken::Void;
    }
    // A message that is still on its way would get a second turn. No gateway waits longer than this for its first.
    let may_arrive = cx.now.upper < owed.expires && cx.now.since(owed.stop.given).least < COMMAND_LIFE_MAX;
    if trace == Trace::Pending || trace == Trace::Nothing && may_arrive {
        return Taken::NotYet;
    }
    // Even if a resume has ended the stop, its sender's earlier moves must not follow it.
    fence_before_late(cx, owed);
    let Some((stop, default)) = found else { return hold_for(cx, owed) };
    let (slot, since) = (owed.slot, table::wall_time(cx.view()));
    if cx.state().has_had_turn(slot, &stop, name, cx.now) {
        return Taken::Latched;
    }
    // Its own fields may be why its handler has failed, or has ended a node. Only its row keeps them.
    let is_default = trace == Trace::Failed || stop.from == Stopper::Nobody;
    let is_meant = |view: View, resume: &KeptStop| {
        is_default
            || view.host.program.is_resume_for((resume.kind, &resume.payload), (stop.kind, &stop.payload))
    };
    // An actor that is yet to be born has no table. Its turn writes the row.
    let late = match cx.state().is_unborn(slot) {
        true => LateStop::New,
        false => table::take_late_stop(cx, slot, (&stop, since), is_meant),
    };
    let needs_turn = match late {
        LateStop::Ended => false,
        LateStop::Covered => has_open_trip,
        LateStop::Further | LateStop::New => true,
    };
    let stop = if is_default { Stop { from: Stopper::Nobody, payload: default, ..stop } } else { stop };
    let owed_turn = cx.state().owed_turn(Likeness::of_stop(slot, &stop));
    let replay = || needs_turn.then(|| table::replay(cx, (slot, stop.scope), &stop.kept(since)));
    let Some(key) = owed_turn.or_else(replay) else { return Taken::Void };
    if !cx.state().added.alarm_trips.contains_key(&key) {
        cx.log.record(Op::Alarm(AlarmChange::Trip(key, name)));
        cx.log.seal_by(cx.host.net.step.at_once(Lane::Safety));
    }
    Taken::Owed
}

/// Whether it is for a listed actor from which an edit has since taken every trip, and so every default stop.
fn has_lost_its_trip(view: View, owed @ &OwedStop { slot, ref stop, .. }: &OwedStop) -> bool {
    owed.is_for_actor
        && slot < FIRST_SPAWNED_SLOT
        && view.state.actors.contains_key(&slot)
        && view.host.rules.trips().of(view.actor(slot)).next().is_none()
        && stop
            .scope
            .is_none_or(|set| lists::is_fixed(view, set) || last_given_to_member(view, owed, set).is_some())
}

/// Holds the machine in place of a turn, once for all copies of the stop.
fn hold_for(cx: &mut Context, &OwedStop { id, epoch, slot, ref stop, .. }: &OwedStop) -> Taken {
    if !cx.state().has_had_turn(slot, stop, (id, epoch), cx.now) {
        super::hold(cx, slot);
        let turn = StopTurn::new(Likeness::of_stop(slot, stop), Some((id, epoch)), cx.now);
        cx.log.record(Op::Alarm(AlarmChange::StopRan(turn)));
    }
    Taken::Void
}

/// The stop as its actor is to have it, and the fields of its default stop. `None` if it is not for this actor.
fn for_actor(view: View, owed: &OwedStop) -> Option<(Stop, Blob)> {
    let (actor, stop) = (view.actor(owed.slot), &owed.stop);
    let default = default_of(view, owed.slot, stop.kind, stop.scope)?;
    let given = match stop.scope.filter(|&set| !lists::is_fixed(view, set)) {
        Some(set) => last_given_to_member(view, owed, set)?,
        None => stop.given,
    };
    let payload = if stop.from == Stopper::Nobody { default } else { &stop.payload }.clone();
    let scope = stop.scope.filter(|&set| owed.holds_set || lists::is_fixed(view, set));
    let is_there = view.state.actors.contains_key(&actor.slot)
        || view.state.is_unborn(actor.slot) && stop.scope.is_none_or(|set| lists::is_fixed(view, set));
    (owed.is_for_actor && is_there).then(|| (Stop { payload, scope, given, ..stop.clone() }, default.clone()))
}

/// The latest time at which this stop of a dynamic set, or one that it stands for, may have been given to a member.
fn last_given_to_member(
    view: View,
    &OwedStop { slot, ref stop, lasted, .. }: &OwedStop,
    set: SetId,
) -> Option<Moment> {
    let is_member =
        |given| view.state.is_member(view.actor(slot), set, spec(view, set), Some((given, view.now)));
    match view.state.place(slot, set).map(|it| it.standing) {
        _ if is_member(stop.given) => Some(stop.given),
        Some(Presence::Left { at, .. }) if is_member(stop.given + (Span::ZERO - lasted)) => Some(at),
        _ => None,
    }
}

/// The fields of an actor's default stop in a set. `None` if a stop of that kind is not owed to it when it is late.
pub(super) fn default_of(view: View<'_>, slot: u32, stop: Kind, set: Option<SetId>) -> Option<&Blob> {
    view.host.rules.trips().default_of((view.actor(slot), view.state.actor_type(slot)), stop, set)
}

/// The change that spares the later copies of a trip's stop, which was sent to this set, a second turn.
pub(super) fn note_turn(
    view: View,
    item: &Item,
    (set, stop): (Option<SetId>, &KeptStop),
    ended: Moment,
) -> Op {
    let name = match item.work {
        Work::Alarm { key, .. } => view.state.added.alarm_trips.get(&key).copied(),
        _ => item.message().map(|(id, _)| (id, view.state.heard_epoch(id))),
    };
    let stop = Likeness::new((item.slot, set), stop.kind, &stop.from, &stop.payload);
    Op::Alarm(AlarmChange::StopRan(StopTurn::new(stop, name, ended)))
}

/// A new actor may be owed stops from before its birth.
pub(in crate::leader) fn wake_stops(cx: &mut Context, slot: u32) {
    let (added, to) = (&cx.state().added, Address::Actor(cx.view().actor(slot)));
    let own =
        added.alarm_trips.keys().filter(|key| added.alarms.get(key).is_some_and(|it| it.alarm.to == to));
    Vec::from_iter(own.copied()).into_iter().for_each(|key| cx.log.record(Op::Alarm(AlarmChange::Wake(key))));
}
