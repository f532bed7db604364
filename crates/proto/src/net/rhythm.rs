//! How often a node ticks.
//!
//! A message goes by ticks only if its deadline has room for several. Hurrying one takes packets, wake-ups and syncs of
//! its own, while a tick serves all that wait. So a node that often handles short deadlines ticks faster, until they
//! are short no more, and one that seldom does hurries those few. `journal/short-deadlines.md` has the measurements.
//!
//! # Why it is safe
//!
//! The period is never longer than the cluster's tick, on which every timeout and promise rests. A sender never counts
//! on a receiver's period.

use serde::{Deserialize, Serialize};

use crate::{Span, wire::is_tight};

/// A tick that meets a shorter deadline than its period suits adds this to the need, and any other takes one. So the need
/// grows while over one tick in four does, which is about where hurrying costs more than ticking.
const NEED_STEP: u32 = 3;
const NEED_MAX: u32 = 12;
/// The period moves by one part in this many in a tick.
const FALLS_ONE_IN: i64 = 8;
const RISES_ONE_IN: i64 = 24;
/// A period that has just been needed is kept for this many ticks, so that neighbours keep their phases.
const KEPT_FOR_TICKS: u32 = 8;
const SHARES: i64 = 250;

/// A period on the wire, as a share of the tick.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Period(u8);

impl Period {
    const WHOLE: Self = Self(SHARES as u8);
}

#[derive(Debug)]
pub(crate) struct Rhythm {
    tick: Span,
    /// What its own messages need.
    period: Span,
    /// The shortest that they have asked for since the last tick.
    wanted: Span,
    need: u32,
    kept_for_ticks: u32,
    /// The shortest among the leaders that have sent it entries since the last tick, and in the one before.
    followed: [Period; 2],
    pub is_disk_slow: bool,
}

impl Rhythm {
    pub(super) fn new(tick: Span) -> Self {
        Self {
            tick,
            period: tick,
            wanted: tick,
            need: 0,
            kept_for_ticks: 0,
            followed: [Period::WHOLE; 2],
            is_disk_slow: false,
        }
    }

    /// A tick's stages take about this long.
    fn shortest(&self) -> Span {
        self.tick * 2 / 5
    }

    /// It sends or takes an ordinary message with this deadline.
    #[inline]
    pub(crate) fn note_deadline(&mut self, deadline: Span) {
        if is_tight(deadline, self.tick) && !is_tight(deadline, self.shortest()) {
            // The wait for a tick, the commit and an echo take a period each, and the receiver may take a whole tick.
            let period = (deadline / 5).min((deadline - self.tick * 6 / 5) / 3);
            self.wanted = self.wanted.min(period.max(self.shortest()));
        }
    }

    /// A leader's commit takes one of its ticks only if this follower ticks as often.
    pub(crate) fn follow(&mut self, leaders: Period) {
        self.followed[0] = self.followed[0].min(leaders);
    }

    pub(crate) fn for_followers(&self) -> Period {
        Period((self.period.0 * SHARES / self.tick.0) as u8)
    }

    /// No two ticks are further apart than this, unless one is late.
    pub(super) fn period(&self) -> Span {
        self.period
    }

    /// Gives the time to the next tick. More of them would only lengthen the queue of a slow disk.
    pub(super) fn observe_tick(&mut self, keeps_tick: bool) -> Span {
        let keeps_tick = keeps_tick || self.is_disk_slow;
        let wanted = std::mem::replace(&mut self.wanted, self.tick);
        let wanted = if keeps_tick { self.tick } else { wanted };
        self.need = if wanted < self.period {
            NEED_MAX.min(self.need + NEED_STEP)
        } else {
            self.need.saturating_sub(1)
        };
        if self.need == NEED_MAX {
            self.period = wanted.max(self.period - self.period / FALLS_ONE_IN);
        }
        if wanted <= self.period {
            self.kept_for_ticks = KEPT_FOR_TICKS;
        } else if self.kept_for_ticks > 0 {
            self.kept_for_ticks -= 1;
        } else {
            self.period = wanted.min(self.period + self.period / RISES_ONE_IN);
        }
        let followed = self.followed[0].min(self.followed[1]);
        self.followed = [Period::WHOLE, self.followed[0]];
        if keeps_tick || followed >= self.for_followers() {
            self.period
        } else {
            (self.tick * i64::from(followed.0) / SHARES).max(self.shortest())
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const TICK: Span = Span::millis(10);

    /// The period after 200 ticks, of which one in so many meets each of these deadlines.
    fn settled(rhythm: &mut Rhythm, deadlines: &[(usize, i64)]) -> Span {
        for tick in 0..200 {
            let met = deadlines.iter().filter(|(every, _)| tick % every == 0);
            met.for_each(|&(_, millis)| rhythm.note_deadline(Span::millis(millis)));
            rhythm.observe_tick(false);
        }
        rhythm.period()
    }

    #[test]
    fn the_period_suits_the_shortest_deadline_that_is_common_and_returns_to_the_tick() {
        let mut rhythm = Rhythm::new(TICK);
        assert_eq!(settled(&mut rhythm, &[(1, 45)]), TICK);
        assert_eq!(settled(&mut rhythm, &[(1, 40), (3, 30)]), Span::millis(6));
        assert_eq!(settled(&mut rhythm, &[(1, 40), (20, 30)]), Span::millis(8));
        assert_eq!(settled(&mut rhythm, &[(1, 20)]), Span::millis(4));
        assert_eq!(settled(&mut rhythm, &[(20, 20)]), TICK);
    }

    #[test]
    fn no_ticks_are_added_for_a_deadline_that_none_can_serve_nor_on_a_slow_disk() {
        let mut rhythm = Rhythm::new(TICK);
        assert_eq!(settled(&mut rhythm, &[(1, 10)]), TICK);
        rhythm.is_disk_slow = true;
        assert_eq!(settled(&mut rhythm, &[(1, 30)]), TICK);
    }

    #[test]
    fn a_follower_keeps_up_with_its_leader_and_passes_that_on_to_nobody() {
        let (mut leader, mut follower) = (Rhythm::new(TICK), Rhythm::new(TICK));
        let period = settled(&mut leader, &[(1, 30)]);
        follower.follow(leader.for_followers());
        assert_eq!([0; 3].map(|_| follower.observe_tick(false)), [period, period, TICK]);
        assert_eq!(follower.for_followers(), Period::WHOLE);
        follower.follow(Period(0));
        assert_eq!(follower.observe_tick(false), follower.shortest());
    }
}
