//! Turns what rules have decided into changes: of cells, and the alarms that they raise.

use crate::{
    ActorId, Address, HORIZON, Moment, Priority, Span,
    leader::{self, context::View},
    rules::{Armed, Change, Recipient},
    sets::Stopper,
    state::{Alarm, AlarmSort, Op, Raisings, Via},
    stream::Message,
};

pub(super) fn compile_changes(view: View, changes: Vec<Change>) -> Vec<Op> {
    let mut ops = Vec::new();
    for change in changes {
        match change {
            Change::Set(key, cell) => ops.push(Op::Cell { key, cell }),
            Change::Send { .. } => compile_alarm(view, change, &mut ops),
        }
    }
    ops
}

/// The changes that raise a rule's alarm, for each of its recipients.
pub(in crate::leader) fn compile_alarm(view: View, change: Change, ops: &mut Vec<Op>) {
    let Change::Send { slot, to, kind, payload, priority, deadline, lapsed, armed } = change else { return };
    // It is as old as the lapse, however late that was seen.
    let raised = Moment { upper: lapsed.min(view.now.upper), ..view.now };
    let from = ActorId { shard: view.shard, slot };
    let alarm = |to, via| Alarm {
        from,
        to,
        via,
        kind,
        payload: payload.clone(),
        priority,
        deadline,
        sort: AlarmSort::Rule,
    };
    let alarms = match to {
        Recipient::One(to) => vec![alarm(to, Via::NoSet)],
        Recipient::InFixedSet(to, set) => vec![alarm(Address::Actor(to), Via::Fixed(set))],
        Recipient::Members(set) => {
            let candidates = leader::sets::recipients(view, set, view.now).into_iter();
            candidates.map(|to| alarm(Address::Actor(to), Via::Dynamic(set))).collect()
        }
    };
    alarms.iter().for_each(|alarm| leader::stops::alarm_offer(view, alarm, raised, ops));
    let wanted = alarms.into_iter().filter(|alarm| !is_void(view, alarm));
    if let (Recipient::Members(set), Priority::Safety) = (to, priority) {
        let decided = if view.host.rules.is_stop(kind) { raised } else { armed_at(armed, raised) };
        leader::stops::set_news(view, (set, kind, &payload), &Stopper::Alarm(from), decided, ops);
    }
    ops.extend(wanted.flat_map(|alarm| alarm.raise_armed([armed; 2], Raisings::once(raised))));
}

/// An alarm that was `raised` then, dated back to its arming.
pub(in crate::leader) fn armed_at(armed: Armed, raised: Moment) -> Moment {
    Moment { upper: armed.earliest().unwrap_or_default(), ..raised }
}

/// Whether it is for a member of a set, and this shard knows that its recipient is none.
fn is_void(view: View, alarm: &Alarm) -> bool {
    own_recipient(view, alarm)
        .is_some_and(|slot| !leader::sets::is_due(view, alarm, &message_of(view, alarm, slot)))
}

pub(in crate::leader) fn own_recipient(view: View, alarm: &Alarm) -> Option<u32> {
    match alarm.to {
        Address::Actor(to) if to.shard == view.shard => Some(to.slot),
        _ => None,
    }
}

/// To rules, each try is a message that has just been sent.
pub(in crate::leader) fn message_of(view: View, alarm: &Alarm, target: u32) -> Message {
    let (sender, kind, payload) = (alarm.from.slot, alarm.kind, alarm.payload.clone());
    Message {
        sender,
        target,
        kind,
        payload,
        sent: view.now,
        deadline: HORIZON,
        release: Span::ZERO,
        group: None,
        send_id: None,
        given_after: Span::ZERO,
    }
}
