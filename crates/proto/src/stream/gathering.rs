//! How long a stream's messages, or its receipts, wait to share one frame.
//!
//! A frame costs both ends and their followers more than a message in it does. Frames that linger on a link share a
//! packet, but stay as many. So some of that time is spent earlier, while more can still join the frame. It leaves
//! no later than it would have had to.

use super::{Party, StreamKey};
use crate::{
    Instant, Lane, Span,
    net::{SendBy, Step},
};

/// Waiting longer would save little more.
const TICKS_MAX: i64 = 8;
/// This much makes frames that are large enough, and keeps a burst far from any stream's window.
const BYTES_MAX: usize = 48 << 10;
/// With fewer messages in a tick there is little to share, and a quiet program should not wait for nothing.
const BUSY_PER_TICK: i64 = 2;

/// All streams of one priority leave together, so none overtakes its own earlier frames, and a tick looks at none
/// that still waits.
#[derive(Debug, Default)]
pub(crate) struct Gathering([Round; 4]);

#[derive(Debug)]
struct Round {
    began: Instant,
    ends: Instant,
    messages: i64,
    bytes: usize,
    /// Of the round before.
    was_busy: bool,
    rests_until: Instant,
}

impl Default for Round {
    fn default() -> Self {
        Self {
            began: Instant::LONG_AGO,
            ends: Instant::NEVER,
            messages: 0,
            bytes: 0,
            was_busy: false,
            rests_until: Instant::LONG_AGO,
        }
    }
}

impl Gathering {
    /// Clients are few, and a program may be waiting.
    pub(crate) fn is_for(stream: StreamKey) -> bool {
        matches!(stream.party, Party::Shard(_))
    }

    /// Counts messages that join a stream's next frame.
    pub(crate) fn count(&mut self, stream: StreamKey, messages: u64, bytes: usize) {
        let round = &mut self.0[stream.track.priority() as usize];
        round.messages += messages as i64;
        round.bytes += bytes;
    }

    /// That frame must be on the wire by then. The last quarter of its time is left for sharing a packet.
    pub(crate) fn limit(&mut self, step: Step, stream: StreamKey, send_by: SendBy) {
        let round = &mut self.0[stream.track.priority() as usize];
        let longest = step.tick * TICKS_MAX;
        let waits = send_by.lane == Lane::Lazy
            && round.was_busy
            && round.rests_until <= step.now
            && round.bytes < BYTES_MAX
            && step.now - round.began < longest * 2;
        let wait = if waits { ((send_by.at - step.now) / 4 * 3).min(longest) } else { Span::ZERO };
        round.ends = round.ends.min(step.now + wait);
    }

    /// This stream is limited by its window, so its sender waits for each receipt and judges the receiver's pace by them.
    pub(crate) fn rest(&mut self, step: Step, stream: StreamKey) {
        let round = &mut self.0[stream.track.priority() as usize];
        (round.ends, round.rests_until) = (step.now, step.now + step.tick * TICKS_MAX * 2);
    }

    /// Which priorities cannot wait for another tick. They begin to gather afresh.
    pub(crate) fn take_due(&mut self, step: Step, is_hurried: bool) -> [bool; 4] {
        self.0.each_mut().map(|round| {
            let is_due = round.ends < if is_hurried { Instant::NEVER } else { step.now + step.period };
            if is_due {
                let was_busy = step.tick * round.messages >= (step.now - round.began) * BUSY_PER_TICK;
                *round =
                    Round { began: step.now, was_busy, rests_until: round.rests_until, ..Round::default() };
            }
            is_due
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Priority, ShardId, stream::Track};

    /// The most ticks that a message waits, with this many a tick, of this size, that may linger this long.
    fn longest_wait(per_tick: u64, bytes: usize, linger: Span) -> i64 {
        let stream =
            StreamKey { party: Party::Shard(ShardId(0)), track: Track::of(Priority::Bulk, Span::ZERO) };
        let (mut gathering, mut oldest, mut longest) = (Gathering::default(), None, 0);
        for count in 0..100 {
            let tick = Span::millis(10);
            let step = Step { on_tick: true, ..Step::first(Instant(0) + tick * count, tick) };
            gathering.count(stream, per_tick, bytes * per_tick as usize);
            gathering.limit(step, stream, step.within(linger));
            let since = *oldest.get_or_insert(count);
            if gathering.take_due(step, false)[Priority::Bulk as usize] {
                (longest, oldest) = (longest.max(count - since), None);
            }
        }
        longest
    }

    #[test]
    fn only_small_frames_of_a_busy_shard_wait_and_never_past_their_time() {
        let long = Span::millis(400);
        assert_eq!(longest_wait(5, 100, long), TICKS_MAX);
        assert_eq!(longest_wait(5, 100, Span::millis(35)), 2);
        assert_eq!(longest_wait(5, 100, Span::millis(12)), 0);
        assert_eq!(longest_wait(1, 100, long), 0);
        assert_eq!(longest_wait(50, 1000, long), 0);
    }
}
