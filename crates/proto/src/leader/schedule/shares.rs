//! What one worker keeps free for higher priorities.
//!
//! A priority may fill only its share of the time up to each deadline, of what higher ones have lately left. Its
//! backlog therefore still ends in time while they go on at that rate, or rise by the rest of the share. If they rise
//! further they are refused, and then the [shedder](crate::shedder) bars all below on the whole node.

use crate::{Priority, Span};

/// Whose view of a worker's time a sum is. The first keeps nothing free: it is the view of dispatch, of safety
/// messages on their own worker, and of what the runtime owes. The others are the ordinary priorities.
pub(super) type Rank = Priority;
pub(super) const OWED: Rank = Priority::Safety;

/// The unit of shares and pads.
pub(super) const WHOLE: i64 = 1024;
/// What each rank may fill of the time that those above it leave.
const SHARE: [i64; 4] = [WHOLE, WHOLE, WHOLE * 80 / 100, WHOLE * 64 / 100];
/// Higher ranks are taken to leave at least this much. Control is left more, since what is owed can wait for it.
const LEFT_MIN: [i64; 4] = [WHOLE, WHOLE * 2 / 3, WHOLE / 20, WHOLE / 20];
/// For about this long, demand and speed are remembered.
pub(super) const MEMORY: Span = Span::millis(250);

/// The time that a piece of work takes up in one rank's view, for each unit of its cost.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Pad(pub i64);

impl Pad {
    #[inline(always)]
    pub(super) fn of(self, work: Span) -> Span {
        Span(work.0.saturating_mul(self.0) / WHOLE)
    }
}

/// Arrays are by rank.
#[derive(Debug)]
pub(super) struct Shares {
    /// The work that has lately been asked for, refused or not.
    asked: [Span; 4],
    shares: [i64; 4],
    pads: [Pad; 4],
}

impl Shares {
    pub(super) fn new(stretch: Pad) -> Self {
        let mut shares = Self { asked: Default::default(), shares: SHARE, pads: [stretch; 4] };
        shares.fade(Span::ZERO, stretch);
        shares
    }

    #[inline(always)]
    pub(super) fn pad(&self, rank: Rank) -> Pad {
        self.pads[rank as usize]
    }

    /// In thousandths.
    pub(super) fn share(&self, rank: Rank) -> i64 {
        self.shares[rank as usize] * 1000 / WHOLE
    }

    /// Accepted work counts when it runs, so that a burst is not taken for a rate.
    #[inline(always)]
    pub(super) fn ask(&mut self, rank: Rank, work: Span) {
        self.asked[rank as usize] += work;
    }

    /// `stretch` is what the worker takes for each unit of cost.
    pub(super) fn fade(&mut self, elapsed: Span, stretch: Pad) {
        let mut left = WHOLE;
        for rank in 0..SHARE.len() {
            let lately = self.asked[rank].min(MEMORY);
            self.shares[rank] = SHARE[rank] * left.max(LEFT_MIN[rank]) / WHOLE;
            self.pads[rank] = Pad(stretch.0 * WHOLE / self.shares[rank]);
            left -= lately.0 * WHOLE / MEMORY.0;
            self.asked[rank] = faded(lately, elapsed);
        }
    }
}

pub(super) fn faded(sum: Span, elapsed: Span) -> Span {
    Pad((MEMORY - elapsed.min(MEMORY)).0 * WHOLE / MEMORY.0).of(sum)
}
