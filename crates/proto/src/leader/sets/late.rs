//! A leader takes a trip's stop that may have had no turn, from a [witness](crate::brake::untold) or a gateway.
//!
//! # Why it is safe
//!
//! The stop gets its row, and is owed its turn in its sender's name, with its own fields, scope and date. That turn's
//! command closes the stop's trip. Whoever tells of a stop is answered only once it has its row, or has been ended by a
//! later resume, and repeats it until then.

use super::{
    holders::{self, LateStop},
    lists, news, spec,
};
use crate::{
    Address, Blob, COMMAND_LIFE_MAX, Lane,
    leader::context::{Context, View},
    sets::{Stop, Stopper},
    state::{Alarm, AlarmChange, Op, Trace},
    wire::stop::OwedStop,
};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(in crate::leader) enum Taken {
    /// Its own message may yet have a turn.
    NotYet,
    /// It is logged, and its turn is to come.
    Owed,
    /// It has had its turn.
    Latched,
    /// It gets none, since it is not for this actor, a later resume has ended it, or its row stands already.
    Void,
}

/// Its times are on this shard's timeline. One that `has_open_trip` needs a turn even if its row stands already.
pub(in crate::leader) fn take_stop(cx: &mut Context, owed: &OwedStop, has_open_trip: bool) -> Taken {
    let (view, name) = (cx.view(), (owed.id, owed.epoch));
    let trace = view.state.trace_of(owed, view.now, view.host.net.cluster.settings.settle_within);
    let is_latched = |endpoint| view.state.latched_stops(endpoint).contains(&name);
    if view.host.rules.trips().of(view.actor(owed.slot)).any(|spec| is_latched(spec.endpoint)) {
        return Taken::Latched;
    } else if let Trace::Settled { is_delivered, .. } = trace {
        // An alarm's hand-over is delivered before its turn, and also if it is to have none.
        let is_owed = view.state.added.alarm_trips.values().any(|it| *it == name);
        return if is_owed {
            Taken::Owed
        } else if is_delivered && !matches!(owed.stop.from, Stopper::Alarm(_)) {
            Taken::Latched
        } else {
            Taken::Void
        };
    }
    news::hear_of_late_stop(cx, owed);
    let Some((stop, default)) = for_actor(cx.view(), owed) else { return Taken::Void };
    // A message that is still on its way would get a second turn. No gateway waits longer than this for its first.
    let may_arrive = cx.now.upper < owed.expires && cx.now.since(stop.given).least < COMMAND_LIFE_MAX;
    if trace == Trace::Pending || trace == Trace::Nothing && may_arrive {
        return Taken::NotYet;
    }
    let (slot, since) = (owed.slot, holders::wall_time(cx.view()));
    // An actor that is yet to be born has no table. Its turn writes the row.
    let late = match cx.state().is_unborn(slot) {
        true => LateStop::New,
        false => holders::take_late_stop(cx, slot, &stop, since),
    };
    // A gateway that is handed the trip asks for its turn.
    let may_trip = || {
        let mut trips = cx.host.rules.trips().tripped_by(cx.view().actor(slot), stop.kind);
        cx.now.since(stop.given).most < COMMAND_LIFE_MAX
            && trips.any(|it| cx.state().attached(it.endpoint).is_some())
    };
    let needs_turn = match late {
        LateStop::Ended => false,
        LateStop::Covered => has_open_trip,
        LateStop::CoveredOtherwise => has_open_trip || !may_trip(),
        LateStop::Later | LateStop::New => true,
    };
    // Its own fields may be why its handler has failed, or has ended a node. Its row keeps them.
    let stop =
        if trace == Trace::Failed { Stop { from: Stopper::Nobody, payload: default, ..stop } } else { stop };
    if needs_turn && owed_turn(cx.view(), slot, &stop).is_none() {
        holders::replay(cx, (slot, stop.scope), &stop.kept(since));
    }
    let Some(key) = owed_turn(cx.view(), slot, &stop) else { return Taken::Void };
    if !cx.state().added.alarm_trips.contains_key(&key) {
        cx.log.record(Op::Alarm(AlarmChange::Trip(key, name)));
        cx.log.seal_by(cx.host.net.step.at_once(Lane::Safety));
    }
    Taken::Owed
}

/// The stop as its actor is to have it, and the fields of its default stop. `None` if it is not for this actor.
fn for_actor(view: View, owed: &OwedStop) -> Option<(Stop, Blob)> {
    let (actor, stop) = (view.actor(owed.slot), &owed.stop);
    let trip = view.host.rules.trips().in_set((actor, None), stop.kind, |set| Some(set) == stop.scope)?;
    let is_member = |set| {
        lists::is_fixed(view, set)
            || view.state.is_member(actor, set, spec(view, set), Some((stop.given, view.now)))
    };
    let payload = if stop.from == Stopper::Nobody { &trip.default } else { &stop.payload }.clone();
    let scope = stop.scope.filter(|&set| owed.holds_set || lists::is_fixed(view, set));
    let is_there = view.state.actors.contains_key(&actor.slot)
        || view.state.is_unborn(actor.slot) && stop.scope.is_none_or(|set| lists::is_fixed(view, set));
    (owed.is_for_actor && is_there && stop.scope.is_none_or(is_member))
        .then(|| (Stop { payload, scope, ..stop.clone() }, trip.default.clone()))
}

/// The alarm that is to give the actor this stop's turn.
fn owed_turn(view: View, slot: u32, stop: &Stop) -> Option<u64> {
    let own = (Address::Actor(view.actor(slot)), stop.scope, stop.kind, &stop.payload);
    let is_it = |it: &Alarm| {
        (it.to, it.via.set(), it.kind, &it.payload) == own
            && it.is_missed_stop()
            && it.sender() == stop.from.address()
    };
    view.state.added.alarms.iter().find(|(_, owed)| is_it(&owed.alarm)).map(|(&key, _)| key)
}

/// A new actor may be owed stops from before its birth.
pub(super) fn wake_stops(cx: &mut Context, slot: u32) {
    let (added, to) = (&cx.state().added, Address::Actor(cx.view().actor(slot)));
    let own =
        added.alarm_trips.keys().filter(|key| added.alarms.get(key).is_some_and(|it| it.alarm.to == to));
    Vec::from_iter(own.copied()).into_iter().for_each(|key| cx.log.record(Op::Alarm(AlarmChange::Wake(key))));
}
