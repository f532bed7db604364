//! The alarms that a shard owes: one for each recipient, from the lapse of a demand until its turn counts.
//!
//! An alarm for an actor of another shard is *handed over*: that shard logs it as its own to owe, and only then
//! is it forgotten here. So at every moment some log holds it.

use serde::{Deserialize, Serialize};

use super::{Event, Events, PendingReport, State};
use crate::{
    ActorId, Address, Blob, ClientId, Kind, Priority, Reason, SetId, Span, Ticket, rules::RuleId,
    stream::Status, wire::line::DEFAULT_STOP_SENDER,
};

/// Tickets from here on name an alarm. No actor's own sends get this far.
const FIRST_TICKET: u64 = 1 << 63;
const KEYS: u64 = 1 << 62;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Alarm {
    /// In whose name it is sent.
    pub from: ActorId,
    pub to: Address,
    /// It is void unless its recipient is in this set when it reaches that one's shard.
    pub member_of: Option<SetId>,
    pub kind: Kind,
    pub payload: Blob,
    pub priority: Priority,
    /// Of each try.
    pub deadline: Span,
    /// It stands for a stop that its recipient has missed, and is from nobody.
    pub is_default_stop: bool,
}

/// Alarms that are alike share a row, so a recipient that is away for long costs no more memory.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct OwedAlarm {
    pub alarm: Alarm,
    pub times: u32,
    /// How many of those are in an outbox, whose outcomes decide what happens next.
    pub out: u32,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum AlarmChange {
    Raise(Box<Alarm>),
    /// The same entry sends it.
    Out(u64),
    /// One of its times is settled.
    Done(u64),
}

impl Alarm {
    /// As its handler and the rules see it.
    pub(crate) fn sender(&self) -> Address {
        match self.is_default_stop {
            true => Address::Client { client: ClientId(0), sender: DEFAULT_STOP_SENDER },
            false => Address::Actor(self.from),
        }
    }

    fn key(&self) -> u64 {
        RuleId::of(self).0 % KEYS
    }

    pub(crate) fn ticket(key: u64) -> Ticket {
        Ticket(FIRST_TICKET + key)
    }

    pub(super) fn key_of(ticket: Ticket) -> Option<u64> {
        ticket.0.checked_sub(FIRST_TICKET).filter(|&key| key < KEYS)
    }

    /// Tells the actor in whose name it was sent that it will never be delivered.
    pub(crate) fn notice(&self, status: Status) -> PendingReport {
        let Self { to, kind, .. } = *self;
        PendingReport {
            ticket: Ticket::RUNTIME,
            to,
            kind,
            status,
            payload: self.payload.clone(),
            logged: None,
        }
    }
}

impl State {
    pub(super) fn apply_alarm(&mut self, index: u64, change: &AlarmChange, events: &mut Events<'_>) {
        match *change {
            AlarmChange::Raise(ref alarm) => {
                let key = alarm.key();
                let old = self.added.alarms.get(&key);
                let (times, out) = old.map_or((1, 0), |old| (old.times.saturating_add(1), old.out));
                self.added.alarms.set(index, key, Some(OwedAlarm { alarm: (**alarm).clone(), times, out }));
                events.emit(|| Event::AlarmOwed { key, failed: false });
            }
            AlarmChange::Out(key) => {
                self.edit_alarm(index, key, |owed| owed.out = owed.out.saturating_add(1))
            }
            AlarmChange::Done(key) => {
                self.edit_alarm(index, key, |owed| {
                    (owed.times, owed.out) = (owed.times - 1, owed.out.saturating_sub(1))
                });
                events.emit(|| Event::AlarmDone { key });
            }
        }
    }

    /// Takes the outcome of an alarm that was out.
    pub(super) fn hear_of_alarm(&mut self, index: u64, key: u64, status: Status, events: &mut Events<'_>) {
        let Some(owed) = self.added.alarms.get(&key).filter(|_| status.is_final()) else { return };
        match &status {
            Status::Delivered { .. } => {}
            Status::Refused(why) | Status::Missed(why) if is_hopeless(why) => {
                let (slot, notice) = (owed.alarm.from.slot, owed.alarm.notice(status.clone()));
                self.notify(index, slot, notice, events);
            }
            _ => {
                self.edit_alarm(index, key, |owed| owed.out = owed.out.saturating_sub(1));
                return events.emit(|| Event::AlarmOwed { key, failed: true });
            }
        }
        self.apply_alarm(index, &AlarmChange::Done(key), events);
    }

    fn edit_alarm(&mut self, index: u64, key: u64, edit: impl FnOnce(&mut OwedAlarm)) {
        let Some(mut owed) = self.added.alarms.get(&key).filter(|owed| owed.times > 0).cloned() else {
            return;
        };
        edit(&mut owed);
        self.added.alarms.set(index, key, Some(owed).filter(|owed| owed.times > 0));
    }
}

fn is_hopeless(why: &Reason) -> bool {
    matches!(why, Reason::Retired | Reason::NoSuchTarget | Reason::Forbidden | Reason::TooLarge { .. })
}
