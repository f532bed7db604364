//! One sender's planned messages, each with all that the records say about it.

use std::ops::Range;

use rayon::prelude::*;
use rustc_hash::FxHashMap;
use tidegate_scenario::Kind;

use crate::{
    Author, Event, MessageId, Nanos, Operation, Outcome, Packed, Part, Plan, Record, Schedule, Violation,
    Why, chains::Dossier, tally::Findings,
};

/// A turn that counts.
#[derive(Clone, Copy)]
pub(crate) struct Turn {
    pub(crate) start: Nanos,
    pub(crate) end: Nanos,
    /// Sorts an actor's turns as its state saw them: by the latch's turns so far, then the body's.
    pub(crate) place: (u32, u32),
    pub(crate) stamp: u32,
}

/// A `Delivered` report.
#[derive(Clone, Copy)]
pub(crate) struct Receipt {
    pub(crate) at: Nanos,
    pub(crate) ago_us: u32,
    pub(crate) waited_us: u32,
}

#[derive(Clone, Default)]
pub(crate) struct Message {
    pub(crate) target: u32,
    /// Its place among the operation's targets.
    pub(crate) rank: u32,
    pub(crate) turn: Option<Turn>,
    pub(crate) has_second_turn: bool,
    pub(crate) has_undone_turn: bool,
    pub(crate) first_report: Option<Nanos>,
    /// How long that then lay in the mailbox of a sender that a group held.
    pub(crate) held: Nanos,
    pub(crate) receipt: Option<Receipt>,
    pub(crate) refused: Option<Why>,
    pub(crate) missed: Option<Why>,
    pub(crate) unconfirmed: bool,
    pub(crate) accepted: bool,
}

pub(crate) struct Entry {
    pub(crate) operation: Operation,
    /// When the turn that sent it began, if that turn counts.
    pub(crate) sent: Option<Nanos>,
    /// Into [`Ledger::messages`], where they are sorted by target.
    pub(crate) messages: Range<usize>,
}

#[derive(Default)]
pub(crate) struct Ledger {
    /// In order of due time, which is the send order of each part.
    pub(crate) entries: Vec<Entry>,
    pub(crate) messages: Vec<Message>,
    /// When each lift's commands were handed over, and their stamps.
    pub(crate) hand_overs: FxHashMap<MessageId, Vec<(Nanos, u32)>>,
    /// The targets that have had each stop as a replay, and the stamps among its fields there.
    pub(crate) replays: FxHashMap<MessageId, Vec<(u32, u32)>>,
    /// Into `entries`, by stream and number.
    index: FxHashMap<u32, Vec<u32>>,
    /// Into `entries`, by the part that sends and the position in its schedule.
    positions: [Vec<u32>; 2],
    /// When a group may have held the sender. Sorted by their start.
    holds: Vec<Range<Nanos>>,
}

impl Ledger {
    pub(crate) fn new(plan: &Plan, sender: u32, dossier: Dossier, findings: &mut Findings) -> Self {
        // In the order of their messages, a busy sender's records miss the cache far less.
        let sorted = || {
            let mut records: Vec<_> = dossier.counted.into_iter().flatten().collect();
            records.par_sort_unstable_by_key(Packed::subject);
            records
        };
        let (mut ledger, records) = rayon::join(|| Self::planned(plan, sender), sorted);
        ledger.holds = dossier.holds;
        ledger.holds.sort_unstable_by_key(|hold| hold.start);
        let mut tickets = FxHashMap::default();
        let mut by_ticket = Vec::new();
        let mut stray = |record: &Record| {
            let example = || format!("{} sent nothing that fits {record:?}", plan.sender_name(sender));
            findings.add(Violation::FalseOutcome, example);
        };
        for record in records.iter().filter_map(Packed::unpack) {
            match record.event {
                Event::Ticket { ticket, message } => drop(tickets.insert(ticket, message)),
                Event::TicketReport { .. } => by_ticket.push(record),
                _ if ledger.enter(plan, &record).is_none() => stray(&record),
                _ => {}
            }
        }
        for record in by_ticket {
            let Event::TicketReport { ticket, target, outcome, waited_us } = record.event else { continue };
            let entered = tickets.get(&ticket).and_then(|&message| {
                let event = Event::Report { message, target, outcome, accepted: false, waited_us };
                ledger.enter(plan, &Record { event, ..record })
            });
            entered.unwrap_or_else(|| stray(&record));
        }
        for record in dossier.undone.iter().filter_map(Packed::unpack) {
            if let (Event::Delivery { message, .. }, Author::Actor(actor, _)) = (record.event, record.author)
            {
                ledger.message(message, actor).map_or_else(|| stray(&record), |it| it.has_undone_turn = true);
            }
        }
        ledger
    }

    fn planned(plan: &Plan, sender: u32) -> Self {
        let (mut ledger, mut targets) = (Self::default(), Vec::new());
        for operation in Schedule::new(plan, sender).all() {
            plan.targets(operation.id, &mut targets);
            let first = ledger.messages.len();
            let message = |(&target, rank)| Message { target, rank, ..Message::default() };
            ledger.messages.extend(targets.iter().zip(0..).map(message));
            ledger.messages[first..].sort_unstable_by_key(|message| message.target);

            let (numbers, number) =
                (ledger.index.entry(operation.id.stream()), operation.id.number() as usize);
            let numbers = numbers.or_default();
            numbers.resize(numbers.len().max(number + 1), u32::MAX);
            numbers[number] = ledger.entries.len() as u32;
            ledger.positions[plan.sending_part(operation.id.traffic()) as usize]
                .push(ledger.entries.len() as u32);
            ledger.entries.push(Entry { operation, sent: None, messages: first..ledger.messages.len() });
        }
        ledger
    }

    /// Each message that ran after a stop to its target, though the turn that sent it began before the
    /// turn that sent that stop.
    pub(crate) fn behind_stops(&self, plan: &Plan) -> Vec<(Operation, u32)> {
        if self.positions[Part::Latch as usize].is_empty() {
            return Vec::new();
        }
        let mut sent: Vec<_> = self.entries.iter().filter_map(|entry| Some((entry.sent?, entry))).collect();
        let part = |entry: &Entry| plan.sending_part(entry.operation.id.traffic());
        sent.sort_by_key(|&(at, entry)| (std::cmp::Reverse(at), part(entry)));
        let (mut next_stops, mut behind) = (FxHashMap::default(), Vec::new());
        for (_, entry) in sent {
            for (target, turn) in
                self.messages[entry.messages.clone()].iter().filter_map(|it| Some((it.target, it.turn?)))
            {
                if part(entry) == Part::Latch {
                    next_stops
                        .entry(target)
                        .and_modify(|place| *place = turn.place.min(*place))
                        .or_insert(turn.place);
                } else if next_stops.get(&target).is_some_and(|&stop| stop < turn.place) {
                    behind.push((entry.operation, target));
                }
            }
        }
        behind
    }

    fn messages_of(&mut self, id: MessageId) -> Option<&mut [Message]> {
        let entry = self.entries.get(*self.index.get(&id.stream())?.get(id.number() as usize)? as usize)?;
        Some(&mut self.messages[entry.messages.clone()])
    }

    fn message(&mut self, id: MessageId, target: u32) -> Option<&mut Message> {
        let messages = self.messages_of(id)?;
        messages.binary_search_by_key(&target, |message| message.target).ok().map(|at| &mut messages[at])
    }

    /// When a report that an actor took at `at` was in its mailbox. The runtime's word for how long a group
    /// held the actor counts only as far as the actor stood still after its last turn in one.
    fn in_mailbox(&self, at: Nanos, held_us: u32) -> Nanos {
        let last = self.holds[..self.holds.partition_point(|hold| hold.start <= at)].last();
        at - last.map_or(0, |hold| (hold.end.min(at) - hold.start).min(Nanos::from(held_us) * 1000))
    }

    /// `None` if the record fits nothing in the plan.
    fn enter(&mut self, plan: &Plan, record: &Record) -> Option<()> {
        let at = record.at;
        match (record.event, record.author) {
            (Event::Sent { first, count }, author) => {
                let part = if let Author::Actor(_, part) = author { part } else { Part::Body };
                let entries = self.positions[part as usize].get(first as usize..)?.get(..count as usize)?;
                entries.iter().for_each(|&entry| self.entries[entry as usize].sent = Some(at));
            }
            (Event::Delivery { message, stamp, .. }, Author::Actor(actor, _)) if message.is_replay() => {
                self.message(message.operation(), actor)?;
                self.replays.entry(message.operation()).or_default().push((actor, stamp));
            }
            (Event::Delivery { message, stamp, took, latch_turns }, Author::Actor(actor, part)) => {
                let number = record.after.length + 1;
                let place = if part == Part::Latch { (number, 0) } else { (latch_turns, number) };
                let message = self.message(message, actor)?;
                let other = message.turn.replace(Turn { start: at, end: at + took, place, stamp });
                message.has_second_turn |= other.is_some();
            }
            (Event::Report { message: id, target, outcome, accepted, waited_us }, author) => {
                let times = (self.in_mailbox(at, waited_us), at);
                self.message(id, target)?.enter_report(times, outcome, accepted, waited_us);
                let is_group = matches!(
                    plan.traffic(id).kind,
                    Kind::Group { gathered: false, .. } | Kind::Sequence { .. }
                );
                // An actor gets one report for a whole group of its own.
                if is_group && matches!(author, Author::Actor(..)) {
                    let others = self.messages_of(id)?.iter_mut().filter(|other| other.target != target);
                    let outcome = match outcome {
                        Outcome::Delivered { .. } => Outcome::Delivered { ago_us: 0 },
                        failure => failure,
                    };
                    others.for_each(|other| other.enter_report(times, outcome, accepted, waited_us));
                }
            }
            (Event::HandOver { message, crane, stamp, .. }, _) => {
                self.message(message, crane)?;
                self.hand_overs.entry(message).or_default().push((at, stamp));
            }
            _ => return None,
        }
        Some(())
    }
}

impl Message {
    pub(crate) fn is_superseded(&self) -> bool {
        self.refused.or(self.missed) == Some(Why::Superseded)
    }

    /// Whether it was reported as refused or missed.
    pub(crate) fn failed(&self) -> bool {
        self.refused.or(self.missed).is_some()
    }

    pub(crate) fn has_contrary_reports(&self) -> bool {
        let (refused, missed) = (self.refused.is_some(), self.missed.is_some());
        self.receipt.is_some() && self.failed() || refused && (missed || self.accepted)
    }

    /// How long its sender waited for `Delivered`. Only a client has a clock of its own to say.
    pub(crate) fn waited(&self, due: Nanos, is_client: bool) -> Option<Nanos> {
        self.receipt.map(|it| if is_client { Nanos::from(it.waited_us) * 1000 } else { it.at - due })
    }

    fn enter_report(
        &mut self,
        (arrived, at): (Nanos, Nanos),
        outcome: Outcome,
        accepted: bool,
        waited_us: u32,
    ) {
        if self.first_report.is_none_or(|first| arrived < first) {
            (self.first_report, self.held) = (Some(arrived), at - arrived);
        }
        self.accepted |= accepted;
        match outcome {
            Outcome::Delivered { ago_us } => {
                if self.receipt.is_none_or(|other| at < other.at) {
                    self.receipt = Some(Receipt { at, ago_us, waited_us });
                }
            }
            Outcome::Refused(why) => self.refused = Some(why),
            Outcome::Missed(why) => self.missed = Some(why),
            Outcome::Unconfirmed => self.unconfirmed = true,
        }
    }
}
