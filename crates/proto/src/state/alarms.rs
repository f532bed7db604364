//! The alarms that a shard owes: one for each recipient, from the lapse of a demand until its turn counts.
//!
//! An alarm for an actor of another shard is *handed over*: that shard logs it as its own to owe, and only then
//! is it forgotten here. So at every moment some log holds it. The time of its raising goes with it, and no try
//! changes that.

use serde::{Deserialize, Serialize};

use super::{Event, Events, Likeness, Op, PendingReport, State, StopTurn};
use crate::{
    ActorId, Address, Blob, Kind, LowerTime, Moment, Priority, Reason, SetId, ShardId, Span, Ticket,
    UpperTime,
    history::WallTime,
    rules::{Armed, RuleId},
    sets::Stopper,
    stream::{Epoch, Message, MessageId, Party, Status},
    wire::line::Line,
};

/// Tickets from here on name an alarm. No actor's own sends get this far.
const FIRST_TICKET: u64 = 1 << 63;
const KEYS: u64 = 1 << 62;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Alarm {
    /// In whose name it is sent.
    pub from: ActorId,
    pub to: Address,
    pub via: Via,
    pub kind: Kind,
    pub payload: Blob,
    pub priority: Priority,
    /// Of each try.
    pub deadline: Span,
    pub sort: AlarmSort,
}

/// The set to which an alarm is sent. Part of the disk format: releases up to 0.7.0 wrote the first two as an `Option`.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) enum Via {
    NoSet,
    /// It is void unless its recipient is a member when it reaches that one's shard.
    Dynamic(SetId),
    /// A resume is void if its recipient has left the set by then.
    Fixed(SetId),
}

impl Via {
    pub(crate) fn set(self) -> Option<SetId> {
        match self {
            Self::NoSet => None,
            Self::Dynamic(set) | Self::Fixed(set) => Some(set),
        }
    }

    pub(crate) fn dynamic(self) -> Option<SetId> {
        if let Self::Dynamic(set) = self { Some(set) } else { None }
    }
}

/// Part of the disk format. Releases up to 0.7.0 wrote the first two as a `bool`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) enum AlarmSort {
    Rule,
    /// It stands for a stop that its recipient has missed, and is from nobody.
    DefaultStop,
    /// It is such a stop as its holder sent it.
    Replay {
        from: Stopper,
        since: WallTime,
    },
}

/// Alarms that are alike share a row, so a recipient that is away for long costs no more memory.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct OwedAlarm {
    pub alarm: Alarm,
    pub times: u32,
    /// How many of those are in an outbox, whose outcomes decide what happens next.
    pub out: u32,
}

/// When an alarm was raised, once or more. The upper clock has its demand's lapse, and the lower one its logging.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Raisings {
    pub first: Moment,
    pub last: Moment,
    pub times: u32,
}

impl Raisings {
    pub(crate) fn once(at: Moment) -> Self {
        Self { first: at, last: at, times: 1 }
    }
}

/// Goes with a row of alarms. One that an earlier release raised has the default, and so is older than any stop.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Origin {
    /// Tells the row from earlier ones with its key.
    pub born: LowerTime,
    /// How many of its times have been settled since.
    pub settled: u64,
    pub first: Moment,
    pub last: Moment,
}

/// How many times of another shard's row this one has taken over.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Adoption {
    pub from: ShardId,
    pub born: LowerTime,
    pub count: u64,
}

/// The last alarm that was a safety command on a line. The line itself does not say when that was raised, nor keep the
/// commands before it.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct LineCauses {
    pub key: u64,
    pub raised: UpperTime,
    /// The latest cause of any other command.
    pub others: UpperTime,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum AlarmChange {
    /// Only in the logs of state versions up to 4.
    Raise(Box<Alarm>),
    /// The same entry sends it.
    Out(u64),
    /// One of its times is settled.
    Done(u64),
    RaiseAt(Box<(Alarm, Raisings)>),
    Adopted(u64, Option<Adoption>),
    /// An alarm's safety command is about to hide the line's last.
    Ordered(Line, LineCauses),
    /// When the first and the last of the raisings that follow were armed.
    Armed(u64, [Armed; 2]),
    /// Its turn's command closes the trip of this message, which its sender sent in this epoch.
    Trip(u64, (MessageId, Epoch)),
    /// Its recipient has come to life.
    Wake(u64),
    /// A trip's stop has had a turn, so no replay is owed for a like one that was given before.
    StopRan(StopTurn),
}

impl Alarm {
    /// The message that hands an alarm to its recipient's shard. It is from no actor, so it has no place in any
    /// actor's send order.
    pub(crate) const HAND_OVER: Kind = Kind(crate::name_hash("tidegate/alarm"));
    pub(crate) const HANDED_BY: u32 = u32::MAX - 1;

    #[inline]
    pub(crate) fn is_hand_over(id: MessageId, message: &Message) -> bool {
        (message.sender, message.kind) == (Self::HANDED_BY, Self::HAND_OVER)
            && !matches!(id.stream.party, Party::Client(_))
    }

    /// The alarm that this message hands over, if it is such a message.
    pub(crate) fn handed_over(id: MessageId, message: &Message) -> Option<Self> {
        let payload = Self::is_hand_over(id, message).then_some(&message.payload)?;
        postcard::take_from_bytes(payload).ok().map(|(alarm, _)| alarm)
    }

    /// As its handler and the rules see it.
    pub(crate) fn sender(&self) -> Address {
        match &self.sort {
            AlarmSort::Rule => Address::Actor(self.from),
            AlarmSort::DefaultStop => Stopper::Nobody.address(),
            AlarmSort::Replay { from, .. } => from.address(),
        }
    }

    pub(crate) fn is_replay(&self) -> bool {
        matches!(self.sort, AlarmSort::Replay { .. })
    }

    /// Whether it makes up for a stop that its recipient has missed.
    pub(crate) fn is_missed_stop(&self) -> bool {
        self.sort != AlarmSort::Rule
    }

    pub(crate) fn raise(self, raisings: Raisings) -> Op {
        Op::Alarm(AlarmChange::RaiseAt(Box::new((self, raisings))))
    }

    pub(crate) fn raise_armed(self, armed: [Armed; 2], raisings: Raisings) -> [Op; 2] {
        [Op::Alarm(AlarmChange::Armed(self.key(), armed)), self.raise(raisings)]
    }

    pub(crate) fn key(&self) -> u64 {
        RuleId::of(self).0 % KEYS
    }

    pub(crate) fn ticket(key: u64) -> Ticket {
        Ticket(FIRST_TICKET + key)
    }

    pub(crate) fn key_of(ticket: Ticket) -> Option<u64> {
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
    pub(crate) fn alarm_origin(&self, key: u64) -> Origin {
        self.added.alarm_origins.get(&key).copied().unwrap_or_default()
    }

    /// When the next of its times to be tried was raised, at the earliest.
    pub(crate) fn raised(&self, key: u64) -> Moment {
        if self.is_last_time(key) { self.alarm_origin(key).last } else { self.alarm_origin(key).first }
    }

    /// Likewise for its arming.
    pub(crate) fn armed(&self, key: u64) -> Armed {
        self.added
            .alarms_armed
            .get(&key)
            .map_or(Armed::Unknown, |armed| armed[usize::from(self.is_last_time(key))])
    }

    fn is_last_time(&self, key: u64) -> bool {
        self.added.alarms.get(&key).is_some_and(|owed| owed.times <= owed.out.saturating_add(1))
    }

    /// Whether an alarm was armed after the causes of all the line's safety commands, or by the turn of the last.
    pub(crate) fn follows_line(&self, line: Line, key: u64, armed: Armed) -> bool {
        let last = self.last_issued(line).map(|(_, issued)| &issued.command.outgoing);
        let is_own = |it: &super::Outgoing| Armed::Here(it.message.sent.upper) == armed;
        let since = armed.earliest().unwrap_or(UpperTime::LONG_AGO);
        match last.is_some_and(is_own) {
            true => self.hidden_cause(line, key) <= Some(since),
            false => self.last_cause(line, key) <= since,
        }
    }

    /// When the cause of a line's latest safety command came: the end of a turn, or the raising of another alarm.
    pub(crate) fn last_cause(&self, line: Line, key: u64) -> UpperTime {
        let last = self.last_issued(line).map(|(_, issued)| &issued.command);
        let turn = last.filter(|it| Alarm::key_of(it.outgoing.ticket).is_none()).map(|it| it.ended.upper);
        turn.max(self.hidden_cause(line, key)).unwrap_or(UpperTime::LONG_AGO)
    }

    fn hidden_cause(&self, line: Line, key: u64) -> Option<UpperTime> {
        self.added
            .line_causes
            .get(&line)
            .map(|it| if it.key == key { it.others } else { it.others.max(it.raised) })
    }

    pub(super) fn apply_alarm(&mut self, index: u64, change: &AlarmChange, events: &mut Events<'_>) {
        match *change {
            AlarmChange::Raise(ref alarm) => self.raise_alarm(index, alarm, 1, events),
            AlarmChange::RaiseAt(ref raised) => {
                let (ref alarm, Raisings { first, last, times }) = **raised;
                let key = alarm.key();
                let origin = match self.added.alarms.contains_key(&key) {
                    true => Origin { last, ..self.alarm_origin(key) },
                    false => Origin { born: first.lower, settled: 0, first, last },
                };
                self.added.alarm_origins.set(index, key, Some(origin));
                self.raise_alarm(index, alarm, times, events);
            }
            AlarmChange::Armed(key, [first, last]) => {
                let old = || self.added.alarms_armed.get(&key).map_or(Armed::Unknown, |old| old[0]);
                let first = if self.added.alarms.contains_key(&key) { old() } else { first };
                self.added.alarms_armed.set(index, key, Some([first, last]));
            }
            AlarmChange::Trip(key, trip) => {
                self.added.alarm_trips.set(index, key, Some(trip));
                self.stop_of(key).into_iter().for_each(|it| self.added.owed_turns.set(index, it, Some(key)));
            }
            AlarmChange::StopRan(turn) => self.note_stop_turn(index, turn),
            AlarmChange::Wake(key) => events.emit(|| Event::AlarmOwed { key, failed: None }),
            AlarmChange::Adopted(key, adoption) => self.added.adoptions.set(index, key, adoption),
            AlarmChange::Ordered(line, causes) => self.added.line_causes.set(index, line, Some(causes)),
            AlarmChange::Out(key) => {
                self.edit_alarm(index, key, |owed| owed.out = owed.out.saturating_add(1))
            }
            AlarmChange::Done(key) => {
                let stop = self.stop_of(key).filter(|&it| self.owed_turn(it) == Some(key));
                self.edit_alarm(index, key, |owed| {
                    (owed.times, owed.out) = (owed.times - 1, owed.out.saturating_sub(1))
                });
                if let Some(&origin) = self.added.alarm_origins.get(&key) {
                    let left = Origin { settled: origin.settled + 1, ..origin };
                    self.added.alarm_origins.set(
                        index,
                        key,
                        self.added.alarms.contains_key(&key).then_some(left),
                    );
                }
                if !self.added.alarms.contains_key(&key) {
                    self.added.alarms_armed.set(index, key, None);
                    self.added.alarm_trips.set(index, key, None);
                    stop.into_iter().for_each(|it| self.added.owed_turns.set(index, it, None));
                }
                self.disown_stand_in(index, super::Owing::Alarm(key));
                events.emit(|| Event::AlarmDone { key });
            }
        }
    }

    /// The stop whose trip this alarm's turn closes.
    fn stop_of(&self, key: u64) -> Option<Likeness> {
        self.added.alarm_trips.get(&key).and_then(|_| Likeness::of_alarm(&self.added.alarms.get(&key)?.alarm))
    }

    fn raise_alarm(&mut self, index: u64, alarm: &Alarm, more: u32, events: &mut Events<'_>) {
        let key = alarm.key();
        let old = self.added.alarms.get(&key);
        let (times, out) = old.map_or((more, 0), |old| (old.times.saturating_add(more), old.out));
        self.added.alarms.set(index, key, Some(OwedAlarm { alarm: alarm.clone(), times, out }));
        events.emit(|| Event::AlarmOwed { key, failed: None });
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
                return events.emit(|| Event::AlarmOwed { key, failed: Some(status.clone()) });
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

#[cfg(test)]
mod tests {
    use super::*;
    use crate::codec::exactly;

    #[test]
    fn the_sorts_of_earlier_releases_keep_their_bytes() {
        assert_eq!(
            [AlarmSort::Rule, AlarmSort::DefaultStop].map(|it| exactly(&it)),
            [false, true].map(|it| exactly(&it))
        );
        assert_eq!(
            [Via::NoSet, Via::Dynamic(SetId(300))].map(|it| exactly(&it)),
            [None, Some(SetId(300))].map(|it| exactly(&it))
        );
    }
}
