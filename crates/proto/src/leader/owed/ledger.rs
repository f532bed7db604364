//! What a leader knows of the work that its shard owes, beyond what is logged: which of it is on the schedule, how
//! often it has failed, and when the other timers ring.
//!
//! Nothing here can lose work, since a new leader starts from the log alone. Its job is to keep every step short:
//! a timer reaches the schedule only just before it rings, and only while few others wait there unseen.

use rustc_hash::FxHashMap;

use super::calendar::Calendar;
use crate::{
    Address, LowerTime, Part, Span, Ticket, UpperTime,
    invariants::Check,
    leader::schedule::{Item, Schedule},
    state::{State, TimerId},
    tables::buckets::BUCKETS,
};

/// By [`Part`], the most timers that may be on the schedule before dispatch has looked at them. A stop can wait
/// behind those of the latch.
const FRESH_MAX: [usize; 2] = [2048, 32];
const FIRST_RETRY: Span = Span::millis(10);
/// By [`Part`].
const RETRY_MAX: [Span; 2] = [Span::secs(10), Span::millis(500)];

/// One turn that the runtime owes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(in crate::leader) enum Debt {
    /// An actor's first turn.
    Start {
        slot: u32,
    },
    PendingReport {
        slot: u32,
        seq: u64,
    },
    /// The hooks `joined` and `unanswered` are timers too.
    Timer(TimerId),
    Alarm {
        key: u64,
    },
}

#[derive(Debug, Default)]
struct Entry {
    /// Its item. An alarm that is out has none.
    number: Option<u64>,
    failures: u32,
    /// Its part, if it is a timer that dispatch has not looked at.
    fresh: Option<Part>,
    /// The actor whose ordinary turns wait for it.
    holds: Option<u32>,
    /// The send that it reports as unconfirmed for now.
    unconfirmed: Option<Sending>,
    /// That send's final report is owed too, or has counted.
    is_outdated: bool,
}

/// By its actor's slot, its ticket and its recipient.
pub(super) type Sending = (u32, Ticket, Address);

#[derive(Debug, Default)]
pub(super) struct Ledger {
    entries: FxHashMap<Debt, Entry>,
    /// By [`Part`].
    calendars: [Calendar; 2],
    /// By [`Part`], the number of the fresh ones.
    fresh: [usize; 2],
    /// How many safety alarms each actor is owed.
    holds: FxHashMap<u32, u32>,
    /// The reports that say for now that a send is unconfirmed.
    unconfirmed: FxHashMap<Sending, Debt>,
    /// For each actor's part, the timer that has been put off furthest: the end of its slack, and when it is due instead.
    put_off: FxHashMap<(u32, Part), (UpperTime, UpperTime)>,
    /// The next bucket of the log's timers to read. A new leader reads them all at once, in slices.
    unread: usize,
    /// Later readings only clear away the timers of actors that have retired.
    is_rereading: bool,
    wants_rereading: bool,
}

impl Ledger {
    pub(super) fn number(&self, debt: Debt) -> Option<u64> {
        self.entries.get(&debt)?.number
    }

    /// It is on the schedule under this number, or with none it has left it for now.
    pub(super) fn place(&mut self, debt: Debt, number: Option<u64>) {
        self.entries.entry(debt).or_default().number = number;
    }

    pub(super) fn place_timer(&mut self, id: TimerId, number: u64, part: Part) {
        self.fresh[part as usize] += 1;
        let entry = Entry { number: Some(number), fresh: Some(part), ..Entry::default() };
        self.entries.insert(Debt::Timer(id), entry);
    }

    /// A timer whose slack `ends` then is due only later.
    pub(super) fn put_off(&mut self, actor: (u32, Part), ends: UpperTime, due: UpperTime) {
        let known = self.put_off.entry(actor).or_insert((ends, due));
        if known.1 < due {
            *known = (ends, due);
        }
    }

    /// When a timer whose slack `ends` then is due, if it is to pass none of its actor's earlier ones.
    pub(super) fn in_order(&self, actor: (u32, Part), ends: UpperTime) -> UpperTime {
        self.put_off.get(&actor).filter(|earlier| earlier.0 <= ends).map_or(ends, |it| it.1.max(ends))
    }

    pub(super) fn clear_put_off(&mut self, actor: (u32, Part)) {
        self.put_off.remove(&actor);
    }

    pub(super) fn forget_put_off(&mut self, now: UpperTime) {
        self.put_off.retain(|_, (_, due)| now < *due);
    }

    /// Dispatch has looked at it. Whatever it waits for now must not keep other timers off the schedule.
    pub(super) fn seen(&mut self, debt: Debt) {
        let fresh = self.entries.get_mut(&debt).and_then(|entry| entry.fresh.take());
        self.uncount(fresh);
    }

    fn uncount(&mut self, fresh: Option<Part>) {
        fresh.into_iter().for_each(|part| self.fresh[part as usize] -= 1);
    }

    /// The log no longer has it. Gives its item.
    pub(super) fn settle(&mut self, debt: Debt) -> Option<u64> {
        let entry = self.entries.remove(&debt)?;
        self.uncount(entry.fresh);
        entry.unconfirmed.and_then(|send| self.unconfirmed.remove(&send));
        if let Some(slot) = entry.holds
            && let Some(count) = self.holds.remove(&slot).filter(|&count| count > 1)
        {
            self.holds.insert(slot, count - 1);
        }
        entry.number
    }

    /// Call it for each of an actor's reports, in their order. Gives the item of a failed one that this outdates.
    pub(super) fn note_report(&mut self, debt: Debt, send: Sending, is_final: bool) -> Option<u64> {
        if !is_final {
            self.entries.entry(debt).or_default().unconfirmed = Some(send);
            self.unconfirmed.insert(send, debt);
        } else if let Some(entry) = self.unconfirmed.get(&send).and_then(|it| self.entries.get_mut(it)) {
            entry.is_outdated = true;
            return entry.number.filter(|_| entry.failures > 0);
        }
        None
    }

    /// Whether it is a report that has failed, and that its send's final one may have passed.
    pub(super) fn is_outdated(&self, debt: Debt) -> bool {
        self.entries.get(&debt).is_some_and(|entry| entry.is_outdated && entry.failures > 0)
    }

    /// Counts a failed try. Gives how many there have been, and how long the next should wait.
    pub(super) fn fail(&mut self, debt: Debt, part: Part) -> (u32, Span) {
        let failures = &mut self.entries.entry(debt).or_default().failures;
        *failures = failures.saturating_add(1);
        (*failures, (FIRST_RETRY * (1 << (*failures - 1).min(20))).min(RETRY_MAX[part as usize]))
    }

    pub(super) fn reports(&self) -> usize {
        self.entries.keys().filter(|debt| matches!(debt, Debt::PendingReport { .. })).count()
    }

    pub(super) fn failures(&self, debt: Debt) -> u32 {
        self.entries.get(&debt).map_or(0, |entry| entry.failures)
    }

    /// This actor's ordinary turns wait until the debt is settled.
    pub(super) fn hold(&mut self, debt: Debt, slot: u32) {
        if self.entries.entry(debt).or_default().holds.replace(slot).is_none() {
            *self.holds.entry(slot).or_default() += 1;
        }
    }

    pub(super) fn holds(&self, slot: u32) -> bool {
        self.holds.contains_key(&slot)
    }

    pub(super) fn calendar(&mut self, part: Part) -> &mut Calendar {
        &mut self.calendars[part as usize]
    }

    /// Whether the schedule has room for a timer that rings then. Half of the room is kept for those that are due.
    pub(super) fn has_room(&self, part: Part, rings: LowerTime, now: LowerTime) -> bool {
        self.fresh[part as usize] < FRESH_MAX[part as usize] / if rings <= now { 1 } else { 2 }
    }

    /// When the first timer that is not on the schedule rings.
    pub(super) fn first(&self, part: Part) -> Option<LowerTime> {
        self.calendars[part as usize].first()
    }

    /// Timers usually reach the schedule at a tick, well before this.
    pub(super) fn next_wake(&self) -> Option<LowerTime> {
        let next = |part| self.first(part).filter(|&rings| self.has_room(part, rings, rings));
        [Part::Body, Part::Latch].into_iter().filter_map(next).min()
    }

    /// The next timer for the schedule, if one rings by `horizon` and there is room.
    pub(super) fn poll(&mut self, part: Part, now: LowerTime, horizon: LowerTime) -> Option<TimerId> {
        self.first(part).filter(|&rings| rings <= horizon && self.has_room(part, rings, now))?;
        self.calendar(part).pop()
    }

    pub(super) fn reread(&mut self) {
        self.wants_rereading = true;
    }

    /// Whether some timer may be neither here nor on the schedule.
    pub(super) fn is_resuming(&self) -> bool {
        !self.is_rereading && self.unread <= BUCKETS
    }

    pub(super) fn check_invariants(&self, check: Check, state: &State, schedule: &Schedule) {
        for part in [Part::Body, Part::Latch] {
            let first = self.calendars[part as usize].find_first();
            assert_eq!(self.first(part), first, "the first timer to ring is known");
        }
        let is_set = |id| state.timers.get(&id).is_some() && self.number(Debt::Timer(id)).is_none();
        assert!(
            schedule.plain_timers.booked().all(|it| is_set(it.id)),
            "a plain timer is set, and has no item"
        );
        if !check.scans(self.entries.len()) {
            return;
        }
        let (mut fresh, mut holds) = ([0; 2], 0);
        for (debt, entry) in &self.entries {
            let is_logged = match *debt {
                Debt::Timer(id) => state.timers.get(&id).is_some(),
                Debt::Alarm { key } => state.added.alarms.contains_key(&key),
                // These go with an actor that retires, and leave here when it is cleared away.
                Debt::Start { .. } | Debt::PendingReport { .. } => true,
            };
            assert!(is_logged, "{debt:?} is not owed in the log");
            let is_scheduled = |number| schedule.get(number).and_then(Item::debt) == Some(*debt);
            assert!(entry.number.is_none_or(is_scheduled), "{debt:?} has lost its item");
            entry.fresh.into_iter().for_each(|part| fresh[part as usize] += 1);
            holds += u32::from(entry.holds.is_some());
        }
        assert_eq!((fresh, holds), (self.fresh, self.holds.values().sum()), "the ledger's sums are right");
    }

    pub(super) fn next_bucket(&mut self) -> Option<usize> {
        if self.unread > BUCKETS && std::mem::take(&mut self.wants_rereading) {
            (self.unread, self.is_rereading) = (0, true);
        }
        let at = Some(self.unread).filter(|&at| at <= BUCKETS)?;
        self.unread += 1;
        // It has resumed only once the last bucket's timers have been entered.
        (at < BUCKETS).then_some(at)
    }
}
