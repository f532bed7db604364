//! How many arrivals one step looks at, so that the node soon reads its safety socket again.

use crate::{Instant, Span, leader::execute::BATCH_TURNS_MAX, net::Step};

pub(super) const SLICE: usize = 384;
/// Likewise for each safety stream in one pass, whatever the others have used.
pub(super) const SAFETY_SLICE: usize = 512;
/// Weighing a message against groups and a backlog costs about as much as this many more arrivals.
pub(super) const BESIDE_GROUPS: usize = 9;
/// Turning away this many messages that never came costs about as much as one arrival.
pub(super) const EXPIRED_PER_ARRIVAL: usize = 64;
pub(super) const EXPIRED_MAX: u64 = (SLICE * EXPIRED_PER_ARRIVAL) as u64;
/// A step takes only what one batch can run, since an entry need not carry a message that it also delivers. If
/// arrivals have queued for this many ticks it takes a whole slice, so that the excess piles up and is refused.
const KEEPS_STEP_TICKS: i64 = 5;
/// With this much work waiting, nothing is delivered by the entry that admits it anyway.
const PILED_UP: Span = Span::millis(50);

#[derive(Debug, Default)]
pub(super) struct Allowance {
    left: usize,
    takes_slice: bool,
    /// Since when every step has left arrivals waiting.
    behind_since: Option<Instant>,
}

impl Allowance {
    pub(super) fn begin_step(&mut self, step: Step, backlog: Span) {
        let is_behind =
            self.behind_since.is_some_and(|since| step.now - since >= step.tick * KEEPS_STEP_TICKS);
        self.takes_slice = backlog > PILED_UP || is_behind;
        self.left = if self.takes_slice { SLICE } else { BATCH_TURNS_MAX };
    }

    pub(super) fn keeps_to_batches(&self) -> bool {
        !self.takes_slice
    }

    pub(super) fn left(&self) -> usize {
        self.left
    }

    pub(super) fn spend(&mut self, count: usize) {
        self.left = self.left.saturating_sub(count);
    }

    /// True if it has left arrivals waiting.
    pub(super) fn end_step(&mut self, now: Instant) -> bool {
        self.behind_since = (self.left == 0).then(|| self.behind_since.unwrap_or(now));
        self.left == 0
    }
}
