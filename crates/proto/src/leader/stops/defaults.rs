//! A *default stop* stands for a trip's stop whose sender and fields are unknown. Its shard owes it as an alarm.

use super::late;
use crate::{
    ActorId, Address, Blob, Kind, Priority, Span,
    leader::context::{Context, View},
    state::{Alarm, AlarmChange, AlarmSort, Op, Raisings, Via},
};

/// How urgent a default stop or a replay is. It is owed until it counts.
pub(super) const STOP_WITHIN: Span = Span::millis(20);

pub(in crate::leader) fn owe_default_stop(cx: &mut Context, actor: ActorId, kind: Kind, payload: Blob) {
    let op = default_stop_op(cx.view(), actor, kind, payload);
    cx.log.record(op);
}

pub(super) fn default_stop_op(view: View, actor: ActorId, kind: Kind, payload: Blob) -> Op {
    let alarm = Alarm {
        from: actor,
        to: Address::Actor(actor),
        via: Via::NoSet,
        kind,
        payload,
        priority: Priority::Safety,
        deadline: STOP_WITHIN,
        sort: AlarmSort::DefaultStop,
    };
    alarm.raise(Raisings::once(view.now))
}

/// A handler has failed at a stop that it had missed. If that has its sender's fields, they may be the cause.
/// Its row keeps its holder.
pub(in crate::leader) fn fall_back_on_default(cx: &mut Context, key: u64, alarm: &Alarm) {
    let trips = cx.host.rules.trips();
    if alarm.is_missed_stop()
        && trips.of(alarm.from).all(|spec| spec.default != alarm.payload)
        && let Some(fields) = late::default_of(cx.view(), alarm.from.slot, alarm.kind, alarm.via.set())
        && *fields != alarm.payload
    {
        let default = Alarm { payload: fields.clone(), sort: AlarmSort::DefaultStop, ..alarm.clone() };
        let trip = cx.state().added.alarm_trips.get(&key).map(|&trip| AlarmChange::Trip(default.key(), trip));
        cx.log.record(default.raise(Raisings::once(cx.now)));
        trip.into_iter().for_each(|trip| cx.log.record(Op::Alarm(trip)));
        cx.log.record(Op::Alarm(AlarmChange::Done(key)));
    }
}
