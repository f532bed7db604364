//! What the cells were that time alone can open. No turn dates such an opening, so a late timer is judged by the cell
//! as it stood when its slack ended.
//!
//! Nothing here is logged. Where that cell is no longer known, a later one stands in for it. Its new permits and its
//! new anchor are from after that time, so they let nothing by.

use std::collections::VecDeque;

use rustc_hash::FxHashMap;

use crate::{
    Moment, Span,
    rules::{Cell, CellKey, Cells, Change, Form, Rule, Rules, Touch},
};

/// The changes that are remembered, of all cells together.
const CHANGES_MAX: usize = 4096;

#[derive(Debug, Default)]
pub(crate) struct FormerCells {
    /// Each with the moment at which it was replaced, the oldest first.
    cells: FxHashMap<CellKey, VecDeque<(Moment, Option<Cell>)>>,
    order: VecDeque<CellKey>,
}

impl FormerCells {
    /// Call it before these changes are applied.
    pub(crate) fn note(&mut self, rules: &Rules, cells: &Cells, changes: &[Change], now: Moment) {
        for change in changes {
            let Change::Set(key, _) = change else { continue };
            let Some(rule) = rules.rule(key.rule).filter(|it| it.opens_by_time() && !key.is_date()) else {
                continue;
            };
            let former = rule.trusted(cells, key).map(|cell| cell.into_owned());
            self.cells.entry(key.clone()).or_default().push_back((now, former));
            self.order.push_back(key.clone());
            if self.order.len() > CHANGES_MAX {
                self.forget_oldest();
            }
        }
    }

    fn forget_oldest(&mut self) {
        let Some(key) = self.order.pop_front() else { return };
        let all = self.cells.get_mut(&key).expect("each change is listed under its key");
        all.pop_front();
        if all.is_empty() {
            self.cells.remove(&key);
        }
    }

    /// Whether such a cell held the message `then`.
    pub(in crate::rules) fn held_at(
        &self,
        (rule, touch): (&Rule, &Touch),
        cells: &Cells,
        then: Moment,
    ) -> bool {
        let (none, time) = (VecDeque::new(), then.upper);
        let all = self.cells.get(&touch.cell).unwrap_or(&none);
        let at = all.partition_point(|(replaced, _)| replaced.upper <= time);
        let (until, cell) = all.get(at).map_or((then, cells.get(&touch.cell)), |it| (it.0, it.1.as_ref()));
        // The two clocks drift apart, so the lower one is read from the nearest changes.
        let mut then = until + (time - until.upper);
        if let Some((since, _)) = at.checked_sub(1).map(|before| &all[before]) {
            then.lower = then.lower.max(since.lower);
        }
        rule.verdict(cell, touch, then).is_err()
    }
}

impl Rule {
    pub(in crate::rules) fn opens_by_time(&self) -> bool {
        match self.form {
            Form::Requires(limits) => limits.at_least > Span::ZERO,
            Form::Recurring(_) => true,
            _ => false,
        }
    }
}
