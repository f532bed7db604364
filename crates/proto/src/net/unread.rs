//! Whether a node has got through its sockets. A busy shell reads only a slice of each lane in a step.

use crate::{Instant, Lane};

/// A shell that is behind with a lane reads it at least in every second step.
const READING_STEPS: u8 = 3;

/// By lane: when the last envelope that was read had arrived, and after how many more steps with none the lane is empty.
#[derive(Debug, Default)]
pub(crate) struct Reading([(Instant, u8); 3]);

impl Reading {
    pub(super) fn note_envelope(&mut self, lane: Lane, arrived: Instant) {
        self.0[lane as usize] = (arrived, READING_STEPS);
    }

    pub(super) fn begin_step(&mut self) {
        self.0.iter_mut().for_each(|(_, steps)| *steps = steps.saturating_sub(1));
    }

    /// Whether envelopes that had arrived by then may still be unread.
    pub(crate) fn is_short_of(&self, at: Instant) -> bool {
        self.0.iter().any(|&(arrived, steps)| steps > 0 && arrived < at)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_lane_is_behind_until_a_later_envelope_is_read_there_or_none_is() {
        let mut reading = Reading::default();
        reading.note_envelope(Lane::Safety, Instant(9));
        assert!(!reading.is_short_of(Instant(9)));
        reading.note_envelope(Lane::Lazy, Instant(5));
        assert!(reading.is_short_of(Instant(9)) && !reading.is_short_of(Instant(5)));
        let steps = [0; 3].map(|_| {
            reading.begin_step();
            reading.is_short_of(Instant(9))
        });
        assert_eq!(steps, [true, true, false]);
    }
}
