//! Names the verdict that holds a message, so that all which it holds can wait together.

use super::{CellKey, Cells, Footprint, Gate, Rules, Touch, UNREADABLE};
use tidegate_base::{LowerTime, Moment};

pub struct Obstacle<'a> {
    /// Messages for which this is equal are held or let go together.
    pub verdict: (&'a CellKey, std::mem::Discriminant<super::Role>, &'a str),
    /// The fingerprint of the cell that it rests on.
    pub cell: u64,
    pub retry: LowerTime,
}

impl Rules {
    /// The first verdict that holds a message whatever else it touches.
    pub fn obstacle<'a>(&self, cells: &Cells, footprint: &'a Footprint, now: Moment) -> Option<Obstacle<'a>> {
        let holds = |touch: &'a Touch| {
            let Gate::Closed { retry, .. } = self.judge(cells, std::slice::from_ref(touch), now) else {
                return None;
            };
            let verdict = (&touch.cell, std::mem::discriminant(&touch.role), &*touch.holder);
            Some(Obstacle { verdict, cell: touch.cell.fingerprint(), retry })
        };
        footprint.binding.iter().filter(|touch| touch.cell.key != *UNREADABLE).find_map(holds)
    }
}
