//! How long this shard's part of a round has lately taken.

use super::Present;
use crate::{
    Span, UpperTime,
    group::{Booking, GroupMembership, Speeds},
};

/// Until a commit has been timed.
const COMMIT_GUESS: Span = Span::micros(1_500);
/// A link's measure grows while it is quiet, so a longer one than this many commits is not believed.
const ROUND_TRIP_COMMITS_MAX: i64 = 3;
/// An estimate so high that every group is refused would never be measured again, so it fades over this long.
const FADES_IN: Span = Span::secs(4);

/// An estimate that lies above about four samples in five.
#[derive(Clone, Copy, Debug, Hash)]
struct Estimate {
    value: Span,
    at: UpperTime,
}

impl Estimate {
    /// It fades towards `usual` if it is above that.
    fn get(self, now: UpperTime, usual: Span) -> Span {
        let left = (FADES_IN - (now - self.at)).clamp(Span::ZERO, FADES_IN).0 / (FADES_IN.0 / 64);
        self.value.min(usual + (self.value - usual) / 64 * left)
    }

    /// One stall says little of what is to come, so a sample counts as at most `step` above the estimate.
    fn observe(&mut self, now: UpperTime, usual: Span, sample: Span, step: Span) {
        let value = self.get(now, usual).max(Span::ZERO);
        let error = (sample - value).min(step);
        *self = Self { value: value + error / if error > Span::ZERO { 4 } else { 16 }, at: now };
    }
}

#[derive(Clone, Debug, Hash)]
pub(super) struct Pace {
    commit: Estimate,
    /// Of narrow, wide and ordered groups.
    overruns: [Estimate; 3],
}

impl Default for Pace {
    fn default() -> Self {
        let guess = |value| Estimate { value, at: UpperTime::LONG_AGO };
        Self { commit: guess(COMMIT_GUESS), overruns: [guess(Span::ZERO); 3] }
    }
}

fn class(membership: &GroupMembership) -> usize {
    if membership.ordered { 2 } else { usize::from(membership.is_wide()) }
}

impl Pace {
    pub(super) fn speeds(&self, at: &Present, membership: &GroupMembership, round_trip: Span) -> Speeds {
        let now = at.now.upper;
        let commit = self.commit.get(now, COMMIT_GUESS);
        // The best round trip is known. A commit takes a usual one and a sync.
        let hop = (round_trip.min(commit * ROUND_TRIP_COMMITS_MAX) / 2).max(commit.min(round_trip * 3) / 3);
        let (hop, commit) = (hop + at.link_queue, commit.max(at.link_queue * 2));
        Speeds { hop, commit, overrun: self.overruns[class(membership)].get(now, Span::ZERO).max(Span::ZERO) }
    }

    pub(super) fn observe_commit(&mut self, now: UpperTime, took: Span) {
        self.commit.observe(now, COMMIT_GUESS, took, self.commit.get(now, COMMIT_GUESS));
    }

    pub(super) fn observe_hold(
        &mut self,
        now: UpperTime,
        membership: &GroupMembership,
        booking: &Booking,
        took: Span,
    ) {
        let over = took - (booking.length - booking.overrun);
        self.overruns[class(membership)].observe(now, Span::ZERO, over, booking.spare);
    }
}
