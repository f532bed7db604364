//! Safety messages cannot wait for room in an interlock's cell, so their holders go on in a chain of further cells.
//!
//! # Why it is safe
//!
//! A cell is closed while the next in its chain is, so gates need look only at the first. A turn goes to the cell that
//! its holder has closed, if there is one, so nobody has two closed. All that it changes counts together.

use std::iter::successors;

use super::{
    Cell, CellKey, Cells, Change, KEY_BYTES_MAX, Role, Rule, Timing, Touch,
    cell::Updated,
    interlock::{Holders, SAFETY_HOLDERS_BYTES_MAX},
};

/// A further cell's key starts with its depth in this many bytes, so no message has that key.
const PREFIX: usize = KEY_BYTES_MAX + 1;

impl CellKey {
    /// Part of the disk format.
    fn further(&self, depth: usize) -> Self {
        Self { key: format!("{depth:\0<PREFIX$}{}", self.key).into(), ..*self }
    }

    pub(super) fn is_further(&self) -> bool {
        self.key.len() >= PREFIX
    }
}

/// One touch's way down its chain.
pub(super) struct Chain<'a> {
    pub rule: &'a Rule,
    pub touch: &'a Touch,
    pub turn: &'a Timing,
    pub cells: &'a Cells,
    /// Those of this turn so far. Further cells' are added.
    pub changes: &'a mut Vec<Change>,
}

impl Chain<'_> {
    /// Gives what becomes of the `cell` at this depth. The first has depth 0.
    pub(super) fn record(&mut self, cell: Option<Cell>, depth: usize) -> Updated {
        let Touch { role, ref holder, .. } = *self.touch;
        match cell {
            Some(cell) if cell.holders().is_some_and(|holders| self.passes_by(holders, depth)) => {
                let before = self.further(depth + 1).cloned();
                let after = self.record(before.clone(), depth + 1).cell;
                let is_closed = after.as_ref().is_some_and(Cell::is_closed);
                if after != before {
                    self.changes.push(Change::Set(self.touch.cell.further(depth + 1), after));
                }
                self.rule.record_more(cell, role, is_closed, self.turn)
            }
            cell => self.rule.record(cell, role, holder, self.turn),
        }
    }

    fn passes_by(&self, holders: &Holders, depth: usize) -> bool {
        let Touch { role, ref holder, .. } = *self.touch;
        let mut chain = successors(Some((holders, depth)), |&(holders, depth)| {
            Some((holders.has_more().then(|| self.further(depth + 1))??.holders()?, depth + 1))
        });
        let lacks_room = || self.rule.sees_safety && !holders.has_room_for(holder, SAFETY_HOLDERS_BYTES_MAX);
        role != Role::Gated
            && match chain.position(|(holders, _)| holders.is_held_by(holder)) {
                Some(distance) => distance > 0,
                None => role == Role::Starts && lacks_room(),
            }
    }

    fn further(&self, depth: usize) -> Option<&Cell> {
        super::dates::changed(self.cells, self.changes, &self.touch.cell.further(depth))
    }
}
