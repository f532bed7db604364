//! What the cells were that time alone can open. No turn dates such an opening, so a late timer is judged by the cell
//! as it stood when its slack ended.
//!
//! An owner logs them, and so does any leader for an actor whose timer may be overdue. Where that cell is no longer known, a
//! later one stands in for it. Its new permits and its new anchor are from after that time, so they let nothing by,
//! and the reason says that the past is unknown.

use std::collections::VecDeque;

use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

use crate::engine::{Cell, CellKey, Cells, Change, Form, Rule, Rules, Touch};
use tidegate_base::{Moment, Reason, Span, UpperTime};

/// The changes that are remembered, of all cells together.
const CHANGES_MAX: usize = 4096;

/// A cell as it was until it was `replaced`. Part of the disk format.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FormerCell {
    /// Counts the changes that have been logged.
    number: u64,
    key: CellKey,
    replaced: Moment,
    cell: Option<Cell>,
}

impl FormerCell {
    /// Its row in the state, where it takes the place of the oldest.
    pub fn row(&self) -> u16 {
        (self.number % CHANGES_MAX as u64) as u16
    }
}

#[derive(Debug, Default)]
pub struct FormerCells {
    /// Each with the moment at which it was replaced, the oldest first.
    cells: FxHashMap<CellKey, VecDeque<(Moment, Option<Cell>)>>,
    order: VecDeque<CellKey>,
    last_logged: u64,
    /// Changes up to then may be missing.
    forgotten_until: Option<UpperTime>,
}

impl FormerCells {
    /// Takes on what earlier leaders have logged. A full stop has put all from before it in doubt.
    pub fn resume<'a>(
        &mut self,
        logged: impl Iterator<Item = &'a FormerCell>,
        stopped_at: Option<UpperTime>,
    ) {
        let mut logged = Vec::from_iter(logged);
        logged.sort_unstable_by_key(|it| it.number);
        self.last_logged = logged.last().map_or(0, |it| it.number);
        let oldest = logged.first().filter(|it| it.number > 1);
        self.forgotten_until = oldest.map(|it| it.replaced.upper).max(stopped_at);
        for it in logged.into_iter().filter(|it| Some(it.replaced.upper) > stopped_at) {
            self.add(&it.key, it.replaced, it.cell.clone());
        }
    }

    /// Call it before these changes are applied. Gives what to log, if `is_logged`.
    pub fn note(
        &mut self,
        rules: &Rules,
        cells: &Cells,
        changes: &[Change],
        now: Moment,
        is_logged: bool,
    ) -> Vec<FormerCell> {
        let mut logged = Vec::new();
        for change in changes {
            let Change::Set(key, _) = change else { continue };
            let Some(rule) = rules.rule(key.rule).filter(|it| it.opens_by_time() && !key.is_date()) else {
                continue;
            };
            let cell = rule.trusted(cells, key).map(|cell| cell.into_owned());
            if is_logged {
                self.last_logged += 1;
                logged.push(FormerCell {
                    number: self.last_logged,
                    key: key.clone(),
                    replaced: now,
                    cell: cell.clone(),
                });
            }
            self.add(key, now, cell);
        }
        logged
    }

    fn add(&mut self, key: &CellKey, replaced: Moment, cell: Option<Cell>) {
        self.cells.entry(key.clone()).or_default().push_back((replaced, cell));
        self.order.push_back(key.clone());
        if self.order.len() > CHANGES_MAX {
            self.forget_oldest();
        }
    }

    fn forget_oldest(&mut self) {
        let Some(key) = self.order.pop_front() else { return };
        let all = self.cells.get_mut(&key).expect("each change is listed under its key");
        let replaced = all.pop_front().map(|(replaced, _)| replaced.upper);
        self.forgotten_until = self.forgotten_until.max(replaced);
        if all.is_empty() {
            self.cells.remove(&key);
        }
    }

    /// Why the message may not run, if such a cell held it `then` or may have.
    pub(in crate::engine) fn held_at(
        &self,
        (rule, touch): (&Rule, &Touch),
        cells: &Cells,
        then: Moment,
    ) -> Option<Reason> {
        let (none, time) = (VecDeque::new(), then.upper);
        let all = self.cells.get(&touch.cell).unwrap_or(&none);
        let at = all.partition_point(|(replaced, _)| replaced.upper <= time);
        let (until, cell) = all.get(at).map_or((then, cells.get(&touch.cell)), |it| (it.0, it.1.as_ref()));
        // The two clocks drift apart, so the lower one is read from the nearest changes.
        let mut then = until + (time - until.upper);
        if let Some((since, _)) = at.checked_sub(1).map(|before| &all[before]) {
            then.lower = then.lower.max(since.lower);
        }
        let is_known = self.forgotten_until <= Some(time);
        let reason = || if is_known { rule.reason(&touch.cell.key) } else { rule.past_unknown() };
        rule.verdict(cell, touch, then).is_err().then(reason)
    }
}

impl Rule {
    pub(in crate::engine) fn opens_by_time(&self) -> bool {
        match self.form {
            Form::Requires(limits) => limits.at_least > Span::ZERO,
            Form::Recurring(_) => true,
            _ => false,
        }
    }
}
