//! When a stream's receipts must not wait for company, since its sender would run out of window.
//!
//! Hurrying them costs a commit between ticks, and so five wake-ups. A stream that is slow enough needs none: the receipts
//! that ride with ticks open its window as quickly as it fills.

use crate::{Instant, Span, net::Step};

/// Receipts that gather have reached their sender by then.
const ANSWERED_WITHIN: Span = Span::millis(500);
/// A stream with this much at once has bursts or large payloads, whose receipts may queue for longer on a narrow link.
const BURST_BYTES: usize = 32 << 10;

/// What has been pulled since receipts were last hurried, less what other receipts have answered meanwhile.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct WindowUse {
    bytes: usize,
    /// When that was last taken off.
    reckoned_at: Instant,
}

impl WindowUse {
    /// True if these further bytes of a shard use up half of the window.
    pub(super) fn fills(&mut self, now: Instant, bytes: usize, window: usize) -> bool {
        let since = (now - std::mem::replace(&mut self.reckoned_at, now)).clamp(Span::ZERO, ANSWERED_WITHIN);
        let since = if bytes < BURST_BYTES { since } else { Span::ZERO };
        let answered = window / 2 * since.0 as usize / ANSWERED_WITHIN.0 as usize;
        self.bytes = self.bytes.saturating_sub(answered) + bytes;
        let fills = self.bytes >= window / 2;
        if fills {
            self.bytes = 0;
        }
        fills
    }

    /// True each time that a client has used a quarter within one tick. Receipts that waited for the tick would hold such a
    /// client to less than its receiver can take.
    pub(super) fn fills_within_tick(&mut self, step: Step, bytes: usize, window: usize) -> bool {
        let afresh = Self { bytes: 0, reckoned_at: step.now };
        if step.now - self.reckoned_at > step.tick {
            *self = afresh;
        }
        self.bytes += bytes;
        let fills = self.bytes >= window / 4;
        if fills {
            *self = afresh;
        }
        fills
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_stream_that_could_stall_is_hurried_and_then_before_its_window_is_full() {
        const WINDOW: usize = 128 << 10;
        let ticks_unanswered = (ANSWERED_WITHIN.0 / Span::millis(10).0) as usize;
        for each_tick in [100, 1_300, 1_500, 2_700, 4_000, 30_000] {
            let (mut used, mut hurries, mut ticks) = (WindowUse::default(), 0, 0);
            for tick in 0..10_000 {
                ticks += 1;
                assert!(each_tick * ticks.min(ticks_unanswered) <= WINDOW, "{each_tick} stalls");
                if used.fills(Instant(0) + Span::millis(10) * tick, each_tick, WINDOW) {
                    (hurries, ticks) = (hurries + 1, 0);
                }
            }
            assert_eq!(hurries > 0, each_tick * ticks_unanswered > WINDOW / 2, "{each_tick}");
        }
    }
}
