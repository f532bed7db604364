//! Whether a node has got through its sockets. A busy shell reads only a slice of each lane in a step.

use std::ops::Range;

use crate::{Instant, Lane, Span};

/// A shell that is behind with a lane reads it at least in every second step.
const READING_STEPS: u8 = 3;
/// A node is far behind once envelopes have lain unread for this long, and for so many ticks.
const FAR_BEHIND: Span = Span::millis(50);
const FAR_BEHIND_TICKS: i64 = 5;
/// A stall's backlog goes by itself within this time, and a flood's through credit. To read more of a flood only slows
/// its turns.
const PASSES_WITHIN: Span = Span::millis(500);
/// A node that is far behind again this soon has not got over it.
const RETURNS_WITHIN: Span = Span::secs(1);
/// One that stays far behind reads for this part of the envelopes' wait before each step, up to a limit.
const CATCH_UP_ONE_IN: i64 = 4;
const CATCH_UP_MAX: Span = Span::millis(20);

#[derive(Debug, Default)]
pub(crate) struct Reading {
    /// When the last envelope that was read had arrived, and after how many more steps with none the lane is empty.
    lanes: [(Instant, u8); 3],
    /// From the first step to the latest that has found it far behind.
    far_behind: Option<Range<Instant>>,
}

impl Reading {
    pub(super) fn note_envelope(&mut self, lane: Lane, arrived: Instant) {
        self.lanes[lane as usize] = (arrived, READING_STEPS);
    }

    pub(super) fn begin_step(&mut self, now: Instant, tick: Span) {
        if self.long_wait(now, tick).is_some() {
            let so_far = self.far_behind.take().filter(|it| now - it.end < RETURNS_WITHIN);
            self.far_behind = Some(so_far.map_or(now, |it| it.start)..now);
        }
        self.lanes.iter_mut().for_each(|(_, steps)| *steps = steps.saturating_sub(1));
    }

    /// How long ago the envelopes that it has just read arrived, if it is far behind.
    fn long_wait(&self, now: Instant, tick: Span) -> Option<Span> {
        let just_read = self.lanes.iter().filter(|&&(_, steps)| steps == READING_STEPS);
        let waited = just_read.map(|&(arrived, _)| now - arrived).max();
        waited.filter(|&it| it > FAR_BEHIND.max(tick * FAR_BEHIND_TICKS))
    }

    /// For how long to read before the next step. A step on old news repeats what has been answered and campaigns against
    /// leaders that have spoken, which brings more envelopes than one slice takes away.
    pub(crate) fn catch_up_time(&self, now: Instant, tick: Span) -> Span {
        let lasts = |it: &Range<Instant>| it.end - it.start >= PASSES_WITHIN && now - it.end < RETURNS_WITHIN;
        let waited = self.long_wait(now, tick).filter(|_| self.far_behind.as_ref().is_some_and(lasts));
        (waited.unwrap_or_default() / CATCH_UP_ONE_IN).min(CATCH_UP_MAX)
    }

    /// Whether envelopes that had arrived by then may still be unread.
    pub(crate) fn is_short_of(&self, at: Instant) -> bool {
        self.lanes.iter().any(|&(arrived, steps)| steps > 0 && arrived < at)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const TICK: Span = Span::millis(10);

    #[test]
    fn only_a_node_that_stays_far_behind_reads_for_longer() {
        let mut reading = Reading::default();
        let mut step = |at, waited| {
            let now = Instant(0) + Span::millis(at);
            reading.note_envelope(Lane::Lazy, now - Span::millis(waited));
            let time = reading.catch_up_time(now, TICK);
            reading.begin_step(now, TICK);
            time
        };
        let steps =
            [(0, 3000), (500, 100), (510, 100), (520, 60), (530, 40), (900, 60), (2000, 900), (2010, 900)];
        assert_eq!(steps.map(|(at, waited)| step(at, waited)), [0, 0, 20, 15, 0, 15, 0, 0].map(Span::millis));
    }

    #[test]
    fn a_lane_is_behind_until_a_later_envelope_is_read_there_or_none_is() {
        let mut reading = Reading::default();
        reading.note_envelope(Lane::Safety, Instant(9));
        assert!(!reading.is_short_of(Instant(9)));
        reading.note_envelope(Lane::Lazy, Instant(5));
        assert!(reading.is_short_of(Instant(9)) && !reading.is_short_of(Instant(5)));
        let steps = [0; 3].map(|_| {
            reading.begin_step(Instant(9), TICK);
            reading.is_short_of(Instant(9))
        });
        assert_eq!(steps, [true, true, false]);
    }
}
