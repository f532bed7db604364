//! How a simulator asks components whether their invariants hold. A real node never asks.

/// A scan may look at about this many things for each step, on average.
const PER_STEP: usize = 16;

/// One of the checks that follow a node's steps.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Check {
    step: u64,
}

impl Check {
    pub(crate) fn after(step: u64) -> Self {
        Self { step }
    }

    /// Whether to scan this many things now. A few are scanned after every step, and many less often, so that a
    /// backlog does not make a simulation quadratic.
    pub(crate) fn scans(self, count: usize) -> bool {
        self.step.is_multiple_of((count / PER_STEP + 1).next_power_of_two() as u64)
    }
}
