//! The share of each priority's messages that fail for the time that they have waited at this node.
//!
//! Such a message is refused as surely as one that finds no room, so lower priorities must give way to it. Some are late
//! at any load, so only a share beyond what is bearable presses.

use super::Pressure;
use crate::{Priority, Span};

/// One message in this many may be late.
const BEARABLE_ONE_IN: i64 = 200;
/// So may this many besides, since one late tick makes a few late together.
const LATE_MIN: i64 = 4;
/// With fewer messages than this, the load is somebody else's, and refusing would not help.
const MESSAGES_MIN: i64 = 200;
/// Counts fade in about this time.
const COUNTS_FOR: Span = Span::millis(250);
/// Counts are in these parts of a message, so that small ones fade too.
const PARTS: i64 = 1024;

/// Arrays are by priority.
#[derive(Debug, Default)]
pub(crate) struct Lateness {
    late: [i64; 4],
    delivered: [i64; 4],
    /// The node's counters, when they were last seen.
    delivered_in_all: [u64; 4],
}

impl Lateness {
    pub(crate) fn note_late(&mut self, priority: Priority, count: u32) {
        self.late[priority as usize] += i64::from(count) * PARTS;
    }

    /// With how many the node has delivered since it started.
    pub(crate) fn note_delivered(&mut self, in_all: [u64; 4]) {
        let before = std::mem::replace(&mut self.delivered_in_all, in_all);
        (0..in_all.len()).for_each(|at| self.delivered[at] += (in_all[at] - before[at]) as i64 * PARTS);
    }

    /// Gives this tick's pressures.
    pub(super) fn end_tick(&mut self, elapsed: Span) -> impl Iterator<Item = Pressure> + use<> {
        let is_busy = self.late.iter().chain(&self.delivered).sum::<i64>() >= MESSAGES_MIN * PARTS;
        let pressure = |(priority, reaches): (Priority, Priority)| {
            let bearable = self.delivered[priority as usize] / BEARABLE_ONE_IN + LATE_MIN * PARTS;
            let excess = (self.late[priority as usize] - bearable) * 100 / bearable;
            (is_busy && excess > -100)
                .then(|| Pressure { excess: excess.min(i32::MAX.into()) as i32, reaches })
        };
        let pressures =
            [(Priority::Control, Priority::Normal), (Priority::Normal, Priority::Bulk)].map(pressure);
        let kept = (COUNTS_FOR - elapsed.min(COUNTS_FOR)).0 * PARTS / COUNTS_FOR.0;
        self.late.iter_mut().chain(&mut self.delivered).for_each(|count| *count = *count * kept / PARTS);
        pressures.into_iter().flatten()
    }
}
