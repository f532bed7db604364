//! What one rule remembers about one key, and how each form reads and changes it.
//!
//! An upper limit runs on the upper clock from the start of the earlier turn to the end of the later
//! one. A lower limit runs on the lower clock from the end of the earlier turn to the start of the
//! later one. Where two turns overlap, the reading that permits less is taken.

use std::{borrow::Cow, hash::BuildHasher, sync::Arc};

use rustc_hash::FxBuildHasher;
use serde::{Deserialize, Serialize};

use super::{
    Cells, Date, Touch, UNREADABLE,
    demand::Demands,
    interlock::{HOLDERS_BYTES_MAX, Holders, SAFETY_HOLDERS_BYTES_MAX},
    keys::NOBODY,
    permits::RulePermits,
    rule::{Form, KEY_BYTES_MAX, Key, Recurring, Requires, Role, Rule, RuleId},
};
use tidegate_base::{ActorId, LowerTime, Moment, ShardId, Span, UpperTime};

/// What a full list of permits or demands takes.
const LIST_BYTES_MAX: usize = 1300;
/// What the [dates](super::dates) beside one cell take.
const DATES_BYTES_MAX: usize = 256;

#[derive(Clone, Debug, PartialEq, Eq, Hash, PartialOrd, Ord, Serialize, Deserialize)]
pub struct CellKey {
    pub shard: ShardId,
    /// The actor whose gates this cell can open or close.
    pub slot: u32,
    pub rule: RuleId,
    pub key: Arc<str>,
}

impl CellKey {
    pub fn actor(&self) -> ActorId {
        ActorId { shard: self.shard, slot: self.slot }
    }

    /// Two cells that share one only cost each other time.
    pub fn fingerprint(&self) -> u64 {
        FxBuildHasher.hash_one(self)
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Cell {
    due: UpperTime,
    /// Shared with the copies that undo a change or go into a snapshot.
    memory: Arc<Memory>,
}

impl Cell {
    /// When [`Rules::due`](super::Rules::due) wants to see this cell.
    pub fn due(&self) -> UpperTime {
        self.due
    }

    /// When it may raise an alarm.
    pub fn lapses(&self) -> UpperTime {
        match &*self.memory {
            Memory::Demands(demands) if demands.is_open() => self.due,
            _ => UpperTime::NEVER,
        }
    }

    /// Whether it is an interlock's, and has a place taken.
    pub fn is_closed(&self) -> bool {
        matches!(&*self.memory, Memory::Holders(holders) if holders.count() > 0)
    }

    /// A date that is to be kept `until` then.
    pub fn of_date(date: Date, until: LowerTime, now: Moment) -> Self {
        let left = (until != LowerTime::NEVER).then(|| until - now.lower);
        // The upper clock gets there first. The margin saves looking twice.
        let due = left.map_or(UpperTime::NEVER, |left| now.upper + left + left / 100 + Span::millis(1));
        Self { due, memory: Arc::new(Memory::Date(Box::new(date), until)) }
    }

    pub fn date(&self) -> Option<&Date> {
        self.kept_date().map(|(date, _)| date)
    }

    /// With the time until which it is kept.
    pub fn kept_date(&self) -> Option<(&Date, LowerTime)> {
        if let Memory::Date(date, until) = &*self.memory { Some((date, *until)) } else { None }
    }

    /// When its first open demand was opened.
    pub(super) fn armed(&self) -> Option<UpperTime> {
        if let Memory::Demands(demands) = &*self.memory { demands.armed() } else { None }
    }

    pub fn has_permits(&self) -> bool {
        matches!(*self.memory, Memory::RulePermits(_))
    }

    /// Whether dropping it could let a message through, or lose an alarm.
    pub fn binds(&self) -> bool {
        match &*self.memory {
            Memory::Demands(demands) => demands.is_open(),
            Memory::Latest { .. } => true,
            Memory::Holders(_) | Memory::RulePermits(_) | Memory::Date(..) => self.is_closed(),
        }
    }

    /// In whose names an interlock is closed.
    pub(super) fn holder_names(&self) -> impl Iterator<Item = &str> {
        self.holders().into_iter().flat_map(Holders::names)
    }

    pub(super) fn without_holder(&self, name: &str) -> Self {
        let mut cell = self.clone();
        if let Memory::Holders(holders) = Arc::make_mut(&mut cell.memory) {
            holders.remove(name);
        }
        cell
    }

    pub(super) fn holders(&self) -> Option<&Holders> {
        if let Memory::Holders(holders) = &*self.memory { Some(holders) } else { None }
    }

    /// Of an interlock's stops whose keys could not be read: whether all have been undone for the `other` key.
    pub(super) fn is_lifted_for(&self, other: Option<&Self>) -> bool {
        self.holders().is_some_and(|holders| holders.have_opened(other.and_then(Self::holders)))
    }

    pub(super) fn uncounted(&self) -> Self {
        let mut cell = self.clone();
        if let Memory::Holders(holders) = Arc::make_mut(&mut cell.memory) {
            holders.mark_uncounted();
        }
        cell
    }

    /// Of two versions of an interlock that have heard the same turns, but since different times: all that either holds,
    /// or the later of two dates.
    pub fn joined(&self, other: Option<&Self>) -> Self {
        let (mut cell, Some(other)) = (self.clone(), other) else { return self.clone() };
        match (Arc::make_mut(&mut cell.memory), &*other.memory) {
            (Memory::Holders(holders), Memory::Holders(others)) => holders.join(others),
            (Memory::Date(date, _), Memory::Date(its, _)) => {
                let ended = |date: &Date| date.unknown_to(None).map(|turn| turn.ended.upper);
                if ended(its) > ended(date) {
                    date.clone_from(its);
                }
            }
            _ => {}
        }
        Self { due: cell.due.max(other.due), ..cell }
    }

    /// Its main times, with those that tend to move together next to each other.
    pub fn times_mut(&mut self) -> impl Iterator<Item = &mut i64> {
        // Holders can be too many to copy, and have hardly any times.
        let memory = (!matches!(*self.memory, Memory::Holders(_))).then(|| Arc::make_mut(&mut self.memory));
        let [first, second, third] = match memory {
            Some(Memory::RulePermits(permits)) => permits.times_mut(),
            Some(Memory::Demands(demands)) => demands.times_mut(),
            Some(Memory::Latest { started, ended }) => [Some(&mut ended.0), Some(&mut started.0), None],
            Some(Memory::Holders(_) | Memory::Date(..)) | None => [None, None, None],
        };
        [Some(&mut self.due.0), first, second, third].into_iter().flatten()
    }

    /// One that falls due then, for tests.
    #[doc(hidden)]
    pub fn due_at(due: UpperTime) -> Self {
        Self {
            due,
            memory: Arc::new(Memory::Latest { started: due - Span::secs(1), ended: LowerTime(due.0 / 3) }),
        }
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
enum Memory {
    RulePermits(RulePermits),
    Demands(Demands),
    Holders(Holders),
    /// The last turn that started a wait or a cycle.
    Latest {
        started: UpperTime,
        ended: LowerTime,
    },
    Date(Box<Date>, LowerTime),
}

/// The times of a turn that counts.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Timing {
    pub sent: Moment,
    pub started: Moment,
    pub ended: Moment,
}

/// A turn may run if it ends by the upper time; or else it may be worth asking at the lower one.
pub(super) type Verdict = Result<UpperTime, LowerTime>;

/// A cell after a change.
pub(super) struct Updated {
    pub cell: Option<Cell>,
    /// Whether a demand has turned out unmet.
    pub alarm: bool,
}

impl Rule {
    /// No less than one turn adds to the log through this rule.
    pub(super) fn bytes_max(&self) -> usize {
        let cell = 2 * KEY_BYTES_MAX
            + DATES_BYTES_MAX
            + match &self.form {
                Form::Interlock { paired_by: Key::Constant, .. } => 0,
                Form::Interlock { .. } if self.sees_safety => SAFETY_HOLDERS_BYTES_MAX,
                Form::Interlock { .. } => HOLDERS_BYTES_MAX,
                Form::Demand { otherwise, .. } => LIST_BYTES_MAX + otherwise.bytes(),
                Form::Requires(_) => LIST_BYTES_MAX,
                _ => 0,
            };
        // What it replaces may be logged too.
        let cell = if self.opens_by_time() { 2 * cell } else { cell };
        let is_keyed = self.patterns.iter().any(|(_, pattern)| pattern.key != Key::Constant);
        if self.sees_safety && is_keyed { 2 * cell } else { cell }
    }

    /// A cell, without the permits that a full stop, or a revocation with an unreadable key, has put in doubt.
    pub(super) fn trusted<'a>(&self, cells: &'a Cells, key: &CellKey) -> Option<Cow<'a, Cell>> {
        let cell = cells.get(key)?;
        match (&self.form, &*cell.memory) {
            (Form::Recurring(_), &Memory::Latest { started, .. }) if Some(started) <= cells.stopped_at() => {
                None
            }
            (Form::Requires(limits), Memory::RulePermits(permits)) => {
                let stopped = cells.stopped_at().filter(|_| limits.within.or(limits.sent_within).is_some());
                let blanket =
                    self.sees_safety.then(|| cells.get(&CellKey { key: UNREADABLE.clone(), ..*key }));
                let revoked = match blanket.flatten().map(|cell| &*cell.memory) {
                    Some(Memory::RulePermits(blanket)) => blanket.revoked(),
                    _ => None,
                };
                Some(match stopped.max(revoked).and_then(|time| permits.after(time)) {
                    Some(rest) => {
                        Cow::Owned(Cell { due: cell.due, memory: Arc::new(Memory::RulePermits(rest)) })
                    }
                    None => Cow::Borrowed(cell),
                })
            }
            _ => Some(Cow::Borrowed(cell)),
        }
    }

    /// The cell with its demands due, if some are from before a full outage of unknown length.
    pub(super) fn overdue(&self, cell: &Cell, cells: &Cells) -> Option<Cell> {
        let (Form::Demand { within, .. }, Memory::Demands(demands)) = (&self.form, &*cell.memory) else {
            return None;
        };
        let lost_at = cells.time_lost_at()?;
        Some(Cell { due: lost_at, memory: Arc::new(Memory::Demands(demands.due_by(*within, lost_at)?)) })
    }

    /// The cell with its first demand due under the present limit, if that is shorter than it was.
    pub(super) fn due_sooner(&self, cell: &Cell) -> Option<Cell> {
        let (Form::Demand { within, .. }, Memory::Demands(demands)) = (&self.form, &*cell.memory) else {
            return None;
        };
        demands.first_due(*within).filter(|&due| due < cell.due).map(|due| Cell { due, ..cell.clone() })
    }

    pub(super) fn verdict(&self, cell: Option<&Cell>, touch: &Touch, now: Moment) -> Verdict {
        match (&self.form, cell.map(|cell| &*cell.memory)) {
            (_, Some(Memory::Holders(holders)))
                if touch.role == Role::Starts && !holders.has_room_for(&touch.holder, HOLDERS_BYTES_MAX) =>
            {
                Err(LowerTime::NEVER)
            }
            _ if touch.role != Role::Gated => Ok(UpperTime::NEVER),
            (Form::Requires(limits), Some(Memory::RulePermits(permits))) => permits.verdict(limits, now),
            (Form::Recurring(cycle), Some(&Memory::Latest { started, ended })) => {
                cycle.verdict(started, ended, now)
            }
            (Form::Requires(_) | Form::Recurring(_), _) => Err(LowerTime::NEVER),
            (Form::Separation { at_least }, Some(&Memory::Latest { ended, .. }))
                if now.lower < ended + *at_least =>
            {
                Err(ended + *at_least)
            }
            (Form::Interlock { at_most, .. }, Some(Memory::Holders(holders)))
                if holders.count() >= u64::from(at_most.unwrap_or(1)) =>
            {
                Err(LowerTime::NEVER)
            }
            _ => Ok(UpperTime::NEVER),
        }
    }

    /// Of a cell that lets a message by: whether a safety turn may have opened it only since then. A new permit may as
    /// well have renewed one, so that counts only where the openings are not known.
    pub(super) fn has_let_go_since(&self, cell: &Cell, time: UpperTime, knows_openings: bool) -> bool {
        match &*cell.memory {
            Memory::Holders(holders) => holders.was_closed_since(time),
            Memory::RulePermits(permits) => {
                !knows_openings && self.sees_safety && permits.are_all_after(time)
            }
            Memory::Demands(_) | Memory::Latest { .. } | Memory::Date(..) => false,
        }
    }

    pub(super) fn separation_ends(&self, cell: &Cell) -> Option<LowerTime> {
        match (&self.form, &*cell.memory) {
            (&Form::Separation { at_least }, &Memory::Latest { ended, .. }) => Some(ended + at_least),
            _ => None,
        }
    }

    pub(super) fn record(&self, cell: Option<Cell>, role: Role, holder: &str, turn: &Timing) -> Updated {
        let Some(mut memory) =
            cell.map(|cell| Arc::unwrap_or_clone(cell.memory)).or_else(|| self.blank(role))
        else {
            return Updated { cell: None, alarm: false };
        };
        let mut alarm = false;
        match (&self.form, &mut memory, role) {
            (Form::Requires(limits), Memory::RulePermits(permits), _) => {
                permits.record(limits, role, turn, self.sees_safety);
            }
            (Form::Demand { within, .. }, Memory::Demands(demands), _) => {
                alarm = demands.record(*within, role, turn, self.sees_safety);
            }
            (Form::Interlock { at_most, .. }, Memory::Holders(holders), _) => {
                holders.record(at_most.is_some(), role, holder, turn, self.sees_safety);
                self.undo_default_stop(holders, role, turn);
            }
            (_, Memory::Latest { started, ended }, Role::Starts) if turn.ended.lower >= *ended => {
                (*started, *ended) = (turn.started.upper, turn.ended.lower);
            }
            _ => {}
        }
        Updated { cell: self.keep(memory, turn.ended), alarm }
    }

    /// The cell after a turn that other limits may have permitted, if the present ones would use up no permit for it.
    pub(super) fn spend_under_other_limits(&self, mut cell: Cell, turn: &Timing) -> Cell {
        if let Form::Requires(limits @ Requires { once: true, .. }) = &self.form
            && let Memory::RulePermits(permits) = Arc::make_mut(&mut cell.memory)
        {
            permits.spend_unknown(limits, turn);
        }
        cell
    }

    /// An interlock's cell after a turn that its further cell has recorded, and that `is_closed` now.
    pub(super) fn record_more(&self, cell: Cell, role: Role, is_closed: bool, turn: &Timing) -> Updated {
        let mut memory = Arc::unwrap_or_clone(cell.memory);
        if let Memory::Holders(holders) = &mut memory {
            holders.note_more(is_closed, turn);
            self.undo_default_stop(holders, role, turn);
        }
        Updated { cell: self.keep(memory, turn.ended), alarm: false }
    }

    fn undo_default_stop(&self, holders: &mut Holders, role: Role, turn: &Timing) {
        let is_by_sender = matches!(self.form, Form::Interlock { paired_by: Key::Sender, .. });
        if role == Role::Ends && is_by_sender && self.sees_safety {
            holders.record(false, role, NOBODY, turn, true);
        }
    }

    pub(super) fn review(&self, cell: &Cell, now: Moment) -> Updated {
        let mut memory = Memory::clone(&cell.memory);
        let alarm = match (&self.form, &mut memory) {
            (Form::Demand { within, .. }, Memory::Demands(demands)) => demands.lapse(*within, now.upper),
            _ => false,
        };
        Updated { cell: self.keep(memory, now), alarm }
    }

    fn blank(&self, role: Role) -> Option<Memory> {
        match self.form {
            _ if role == Role::Gated => None,
            Form::Requires(_) => Some(Memory::RulePermits(RulePermits::default())),
            Form::Demand { .. } => Some(Memory::Demands(Demands::default())),
            Form::Interlock { .. } => Some(Memory::Holders(Holders::default())),
            Form::Separation { .. } | Form::Recurring(_) => {
                Some(Memory::Latest { started: UpperTime::LONG_AGO, ended: LowerTime::LONG_AGO })
            }
            Form::Terms(_) | Form::Atomic { .. } => None,
        }
    }

    /// Drops what can no longer matter, and says when to look again.
    fn keep(&self, mut memory: Memory, now: Moment) -> Option<Cell> {
        let due = match (&self.form, &mut memory) {
            (Form::Requires(limits), Memory::RulePermits(permits)) => permits.prune(limits, now),
            (Form::Demand { within, .. }, Memory::Demands(demands)) => demands.next(*within, now.upper),
            (Form::Interlock { .. }, Memory::Holders(holders)) => holders.prune(now.upper),
            (Form::Separation { at_least }, &mut Memory::Latest { ended, .. }) => {
                let left = ended + *at_least - now.lower;
                // The upper clock gets there first. The margin saves looking twice.
                (left > Span::ZERO).then(|| now.upper + left + left / 100 + Span::millis(1))
            }
            (Form::Recurring(cycle), &mut Memory::Latest { started, ended }) => {
                let age = now.since(Moment { upper: started, lower: ended });
                (age.width() < cycle.open_for).then(|| now.upper + age.most.max(Span::secs(60)))
            }
            _ => None,
        };
        due.map(|due| Cell { due, memory: Arc::new(memory) })
    }
}

impl Recurring {
    /// Only the part of a window that is certain is open, so windows narrow as their anchor ages.
    fn verdict(&self, anchor_started: UpperTime, anchor_ended: LowerTime, now: Moment) -> Verdict {
        let first = anchor_ended + self.offset;
        if now.lower < first {
            return Err(first);
        }
        let cycles = self.every * ((now.lower - first).0 / self.every.0);
        let closes = anchor_started + self.offset + cycles + self.open_for;
        if now.upper < closes { Ok(closes) } else { Err(first + cycles + self.every) }
    }
}
