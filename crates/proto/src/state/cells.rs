//! The rules' cells, with the means to undo each change.

use serde::{Deserialize, Serialize};

use crate::{
    UpperTime,
    rules::{Cell, CellKey, Cells},
    tables::journal::{Journal, Journaled},
};

/// The rules' cells, of which there can be too many for a [`Table`] to copy or grow in one step.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct CellTable {
    cells: Cells,
    #[serde(skip)]
    journal: Journal<(CellKey, Option<Cell>)>,
}

impl std::ops::Deref for CellTable {
    type Target = Cells;
    fn deref(&self) -> &Cells {
        &self.cells
    }
}

impl CellTable {
    pub(crate) fn set(&mut self, index: u64, key: CellKey, cell: Option<Cell>) {
        let old = self.cells.put(key.clone(), cell);
        self.journal.note(index, || (key, old));
    }

    pub(crate) fn doubt(&mut self, outages: super::Outages) {
        self.cells.doubt(outages);
    }

    pub(crate) fn set_aside(&mut self, key: CellKey) {
        self.cells.set_aside(key);
    }

    pub(crate) fn take_due(&mut self, now: UpperTime) -> Vec<CellKey> {
        self.cells.take_due(now)
    }
}

impl Journaled for CellTable {
    fn undo(&mut self, index: u64) {
        while let Some((key, old)) = self.journal.pop_after(index) {
            self.cells.put(key, old);
        }
    }

    fn commit(&mut self, index: u64) {
        self.journal.commit(index, |_| {});
    }
}
