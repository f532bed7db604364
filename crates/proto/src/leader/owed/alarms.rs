//! A leader's part in [alarms](crate::state::Alarm): it runs those for its own actors, and sends the others on.

use std::sync::Arc;

use super::{
    super::{
        Leading,
        schedule::{Carried, Item, Work},
    },
    Debt,
};
use crate::{
    ActorId, Address, HORIZON, Kind, Letter, Part, Priority, Reason, Span, Terms, UpperTime, codec,
    name_hash,
    observe::Trouble,
    program::Effect,
    rules::{Change, Recipient},
    state::{Alarm, AlarmChange, Author, Delta, Op},
    stream::{Message, MessageId, Party, Status},
};

/// The message that hands an alarm to its recipient's shard. It is from no actor, so it has no place in any
/// actor's send order.
const HAND_OVER: Kind = Kind(name_hash("tidegate/alarm"));
const HANDED_BY: u32 = u32::MAX - 1;
/// A hand-over that keeps failing gets up to this much more time, in case its deadline is too short for the way.
const LENIENCE_MAX: Span = Span::millis(500);

const ALARM_FAILED: Trouble = Trouble::event(
    "alarm_failed",
    "the handler of a rule's alarm fails, and is being tried again; `tidegate explain` has the error",
);

impl Leading<'_> {
    /// The changes that raise a rule's alarm, for each of its recipients.
    pub(in crate::leader) fn compile_alarm(&self, change: Change, ops: &mut Vec<Op>) {
        let Change::Send { slot, to, kind, payload, priority, deadline } = change else { return };
        let from = ActorId { shard: self.leader.shard, slot };
        let alarm = |to, member_of| Alarm {
            from,
            to,
            member_of,
            kind,
            payload: payload.clone(),
            priority,
            deadline,
            is_default_stop: false,
        };
        let alarms = match to {
            Recipient::One(to) => vec![alarm(to, None)],
            Recipient::Members(set) => {
                let candidates = self.recipients(set, self.now).into_iter();
                candidates.map(|to| alarm(Address::Actor(to), Some(set))).collect()
            }
        };
        let wanted = alarms.into_iter().filter(|alarm| !self.is_void(alarm));
        if let (Recipient::Members(set), Priority::Safety) = (to, priority) {
            ops.extend(self.set_news(set, kind, self.now));
        }
        ops.extend(wanted.map(|alarm| Op::Alarm(AlarmChange::Raise(Box::new(alarm)))));
    }

    /// Whether it is for a member of a set, and this shard knows that its recipient is none.
    fn is_void(&self, alarm: &Alarm) -> bool {
        let is_outside = |(set, slot)| !self.is_member(set, &self.message_of(alarm, slot));
        alarm.member_of.zip(self.own_recipient(alarm)).is_some_and(is_outside)
    }

    fn own_recipient(&self, alarm: &Alarm) -> Option<u32> {
        match alarm.to {
            Address::Actor(to) if to.shard == self.leader.shard => Some(to.slot),
            _ => None,
        }
    }

    pub(super) fn is_for_own_actor(&self, key: u64) -> bool {
        self.state.added.alarms.get(&key).is_some_and(|owed| self.own_recipient(&owed.alarm).is_some())
    }

    /// To rules, each try is a message that has just been sent.
    fn message_of(&self, alarm: &Alarm, target: u32) -> Message {
        let (sender, kind, payload) = (alarm.from.slot, alarm.kind, alarm.payload.clone());
        Message {
            sender,
            target,
            kind,
            payload,
            sent: self.now,
            deadline: HORIZON,
            release: Span::ZERO,
            group: None,
        }
    }

    fn item_of(&mut self, key: u64, alarm: &Alarm) -> Item {
        let (own, from) = (self.own_recipient(alarm), alarm.sender());
        let slot = own.unwrap_or(alarm.from.slot);
        let part = if alarm.priority == Priority::Safety { Part::Latch } else { Part::Body };
        let mut message = self.message_of(alarm, slot);
        if own.is_some() && part == Part::Body {
            let tightened = self.leader.rules.tighten(&self.subject_from(from, &message));
            message.deadline = tightened.deadline.unwrap_or(HORIZON);
            message.release = tightened.release.unwrap_or_default();
        }
        let cost = own.map(|slot| self.cost_of(slot, alarm.kind).1).unwrap_or_default();
        let due = self.now.upper + alarm.deadline.min(message.deadline);
        let carried = Arc::new(Carried { from, message, gives_up: [UpperTime::NEVER; 2] });
        Item::new(slot, part, Work::Alarm { key, carried }, cost, due)
    }

    /// Puts an alarm on the schedule, unless it is there, is all out or is no longer owed.
    pub(super) fn schedule_alarm(&mut self, key: u64) {
        let debt = Debt::Alarm { key };
        let Some(owed) = self.state.added.alarms.get(&key).cloned() else { return };
        if let Some(slot) =
            self.own_recipient(&owed.alarm).filter(|_| owed.alarm.priority == Priority::Safety)
        {
            self.leader.owed.hold(debt, slot);
        }
        if owed.out < owed.times && self.leader.owed.number(debt).is_none() {
            let item = self.item_of(key, &owed.alarm);
            self.schedule_owed(item, true);
            self.press();
            self.leader.unfinished = true;
        }
    }

    /// An alarm has been raised, or with `failed` has come back undelivered.
    pub(in crate::leader) fn on_alarm_owed(&mut self, key: u64, failed: bool) {
        if let Some(number) = self.leader.owed.number(Debt::Alarm { key }) {
            // A new silence does not wait out the back-off of an earlier one.
            return if !failed {
                self.leader.agenda.wake(number)
            };
        }
        let Some(owed) = self.state.added.alarms.get(&key).filter(|_| failed).cloned() else {
            return self.schedule_alarm(key);
        };
        let item = self.item_of(key, &owed.alarm);
        match self.leader.owed.fail(Debt::Alarm { key }, item.part) {
            (1, _) => _ = self.schedule_owed(item, true),
            (_, wait) => self.retry_after(item, wait),
        }
        (self.leader.eager, self.leader.unfinished) = (true, true);
    }

    pub(in crate::leader) fn on_alarm_done(&mut self, key: u64) {
        self.on_settled(Debt::Alarm { key });
        self.schedule_alarm(key);
    }

    pub(super) fn on_alarm_failed(&mut self, key: u64, failures: u32) {
        let Some(alarm) = self.state.added.alarms.get(&key).map(|owed| owed.alarm.clone()) else { return };
        let Some(slot) = self.own_recipient(&alarm) else { return };
        let shard = self.leader.shard.0;
        self.host.report_trouble(ALARM_FAILED, format_args!("actor {shard}.{slot}, try {failures}"));
        if alarm.priority == Priority::Safety {
            self.go_safe(slot);
        }
    }

    /// Whether an alarm that dispatch has taken is for a turn here. Otherwise it is sent on.
    pub(super) fn take_alarm(&mut self, number: u64, key: u64) -> bool {
        let Some(alarm) = self.state.added.alarms.get(&key).map(|owed| owed.alarm.clone()) else {
            return false;
        };
        let Some(item) = self.leader.agenda.get(number) else { return false };
        let Some(Carried { from, message, .. }) = item.work.carried() else { return false };
        // Only a message can be a member of a group.
        let gathers =
            || item.part == Part::Body && self.leader.rules.gathers(&self.subject_from(*from, message));
        if self.own_recipient(&alarm).is_none() || gathers() {
            self.leader.agenda.remove(number);
            self.leader.owed.place(Debt::Alarm { key }, None);
            self.send_alarm(key, alarm);
            self.schedule_alarm(key);
            return false;
        }
        // A safety alarm's commands run from this try, and an ordinary one keeps its wait for a release.
        if item.part == Part::Latch
            || message.expires().min(self.standing_limit(*from, message)) <= self.now.upper
        {
            let work = self.item_of(key, &alarm).work;
            self.end_claim(number, None);
            self.leader.agenda.amend(number, work);
        }
        true
    }

    fn send_alarm(&mut self, key: u64, alarm: Alarm) {
        let Alarm { from, to, kind, priority, mut deadline, .. } = alarm;
        let (mut ops, mut letter) =
            (vec![Op::Alarm(AlarmChange::Out(key))], Letter { to, kind, payload: alarm.payload.clone() });
        let (mut sender, mut author) = (from.slot, Author::Rule);
        match (to, self.state.actors.get(&from.slot)) {
            (Address::Actor(to), _) if to.shard == self.leader.shard => {
                sender = if from.shard == to.shard { from.slot } else { HANDED_BY }
            }
            (Address::Actor(_), _) => {
                (letter.kind, letter.payload, sender) = (HAND_OVER, codec::exactly(&alarm), HANDED_BY);
                let failures = self.leader.owed.failures(Debt::Alarm { key });
                deadline = (deadline + (deadline * failures.into()).min(LENIENCE_MAX)).min(HORIZON);
            }
            // To equipment it is a safety turn of the actor, which changes nothing and sends this.
            (_, Some(actor)) if priority == Priority::Safety => {
                let (part, saved) = (Part::Latch, &actor.saved[Part::Latch as usize]);
                let (delta, tickets) = (Delta::between(saved, saved), actor.tickets[part as usize]);
                ops.push(Op::State { slot: from.slot, part, delta, tickets, whole: None });
                author = Author::Latch;
            }
            _ => {}
        }
        let terms =
            Terms { priority, deadline, release: Span::ZERO, backdate: Span::ZERO, report_success: true };
        let send = Effect::Send { ticket: Alarm::ticket(key), letter, terms };
        self.compile_effect(&send, sender, author, self.now, &mut ops);
        self.log_together(ops, 0);
    }

    /// Takes over the alarm that this message hands over, if it is such a message. It is never refused for load.
    pub(in crate::leader) fn adopt_alarm(&mut self, id: MessageId, message: &Message) -> bool {
        if message.sender != HANDED_BY
            || message.kind != HAND_OVER
            || matches!(id.stream.party, Party::Client(_))
        {
            return false;
        }
        let alarm = postcard::from_bytes::<Alarm>(&message.payload).ok();
        let alarm = alarm.filter(|alarm| self.own_recipient(alarm) == Some(message.target));
        let Some(alarm) = alarm.filter(|_| self.state.actors.contains_key(&message.target)) else {
            let reason: Reason = self.state.absence(message.target);
            self.refuse(id, message, reason);
            return true;
        };
        let status = Status::Delivered { from: self.now.upper, until: self.now.lower };
        let mut ops = vec![Op::Reject { stream: id.stream, count: 1, status }];
        if alarm.member_of.is_none_or(|set| self.is_member(set, message)) {
            ops.push(Op::Alarm(AlarmChange::Raise(Box::new(alarm))));
        }
        self.log_together(ops, 0);
        self.report(id.stream, id.seq..id.seq + 1, self.outcome_needed(message.expires()));
        true
    }
}
