//! What one worker keeps free for higher priorities, and whom it shuts out.
//!
//! A priority may fill only its share of the time up to each deadline, of what higher ones have lately left. Its
//! backlog therefore still ends in time while they go on at that rate, or rise by the rest of the share. If they rise
//! further they are refused, and then so is all below, until there is room.

use crate::{Priority, Span, UpperTime};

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
/// For this long after a priority is refused for want of the worker's time, all below are.
const PRESSURE_LASTS: Span = Span::millis(100);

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
    shut_until: [UpperTime; 4],
}

impl Shares {
    pub(super) fn new(stretch: Pad) -> Self {
        let (asked, shut_until) = (Default::default(), [UpperTime::LONG_AGO; 4]);
        let mut shares = Self { asked, shares: SHARE, pads: [stretch; 4], shut_until };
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

    #[inline(always)]
    pub(super) fn is_open_to(&self, now: UpperTime, rank: Rank) -> bool {
        now >= self.shut_until[rank as usize]
    }

    /// Accepted work counts when it runs, so that a burst is not taken for a rate.
    #[inline(always)]
    pub(super) fn ask(&mut self, rank: Rank, work: Span) {
        self.asked[rank as usize] += work;
    }

    pub(super) fn refuse(&mut self, now: UpperTime, rank: Rank, work: Span) {
        self.ask(rank, work);
        self.shut_until[rank as usize + 1..].fill(now + PRESSURE_LASTS);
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
