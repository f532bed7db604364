//! Decides how much of a wait is a queue of this process's making. The rest is noise, which sending less would not shorten.
//!
//! Of two envelopes on one path, the one with more ahead of it in its burst waits longer by the link's time for the
//! difference. Noise delays either by chance. So the median of such comparisons gives what the link takes for a datagram
//! and for a byte, and that bounds the process's own part of any wait. More counts only while the link may be *full*:
//!
//! - the process uses so much of it, or so much more than usual, that a small error, or a narrower link, would make a queue;
//! - it shares the link with other nodes, whose traffic it cannot count; or
//! - waits keep climbing, as they do behind any link that is offered too much. Noise jumps, and then stays or falls.
//!
//! No promise rests on this. `journal/noise.md` has the measurements.

use std::ops::RangeInclusive;

use super::{
    gauge::Traffic,
    queueing::{USUAL, faded},
};
use crate::{Instant, Peer, Span};

/// The nanoseconds for a datagram and for a byte: at first, and at the least and most.
const FIRST_COSTS: [f32; 2] = [370e3, 250.0];
const COSTS: [RangeInclusive<f32>; 2] = [2e3..=5e6, 0.15..=4e3];
/// A datagram costs as much as so many bytes. A cost that became negligible could not grow back in time.
const BYTES_A_DATAGRAM: RangeInclusive<f32> = 20.0..=14e3;
/// Each comparison moves the costs by this part. After so many that point the same way, each further one adds as much.
const STEP: f32 = 0.015;
const STREAK_BY_CHANCE: i32 = 4;
const STREAK_MAX: i32 = 16;
/// Two envelopes are compared if one has this many times as much ahead of it, and at least two datagrams.
const APART_TIMES: f32 = 1.5;
/// A difference in waits may be this much more than it seems. So small bursts never prove a link wide enough for a flood.
const UNSEEN: Span = Span::micros(100);
/// Its own queue may be this many percent of what the costs say.
const MARGIN: i64 = 150;
/// The longest of those is forgotten in about this time.
const LONGEST_FADES_IN: Span = Span::secs(3);
/// Its use is the mean over about this long. The link may be full from so many percent.
const USE_OVER: Span = Span::millis(100);
const USE_FULL: i64 = 55;
/// Or from so many, if that is this many times its mean over this long. The costs have then not been tried at that load.
const USE_SURGING: i64 = 20;
const SURGE_TIMES: i64 = 2;
const USUAL_OVER: Span = Span::secs(1);
/// Two paths must climb within this time.
const CLIMBS_WITHIN: Span = Span::millis(200);
/// Refusals end a climb but not its cause, so it is remembered for this long.
const CLIMB_COUNTS_FOR: Span = Span::secs(5);
/// While a peer seems to be a neighbour, all paths are polled this often. A shared link is remembered for so long.
const POLLED_EVERY: Span = Span::millis(30);
const SHARED_FOR: Span = Span::secs(2);

/// Where an envelope stands in its burst, in datagrams and bytes.
#[derive(Clone, Copy, Debug)]
pub(super) struct Place {
    ahead: [f32; 2],
    itself: [f32; 2],
}

impl Place {
    pub(super) fn new(ahead: Traffic, itself: Traffic) -> Self {
        Self { ahead: amounts(ahead), itself: amounts(itself) }
    }
}

fn amounts(traffic: Traffic) -> [f32; 2] {
    [traffic.datagrams as f32, traffic.bytes as f32]
}

#[derive(Debug)]
pub(super) struct Bottleneck {
    costs: [f32; 2],
    /// How many of the last comparisons have pointed the same way. Those that raise the costs count up.
    streak: i32,
    /// When all that has been sent will have left, at those costs.
    clear_at: Instant,
    /// The longest that its own queue may lately have been, fading.
    longest: Span,
    /// For how much of about the last [`USE_OVER`] the link was sending for it.
    busy: Span,
    usually_busy: Span,
    /// The last path to climb, and when two last did.
    climber: Option<(Peer, Instant)>,
    climbed_at: Instant,
    polled_at: Instant,
    shared_at: Instant,
}

impl Default for Bottleneck {
    fn default() -> Self {
        Self {
            costs: FIRST_COSTS,
            streak: 0,
            clear_at: Instant::LONG_AGO,
            longest: Span::ZERO,
            busy: Span::ZERO,
            usually_busy: Span::ZERO,
            climber: None,
            climbed_at: Instant::LONG_AGO,
            polled_at: Instant::LONG_AGO,
            shared_at: Instant::LONG_AGO,
        }
    }
}

impl Bottleneck {
    fn nanos(&self, [datagrams, bytes]: [f32; 2]) -> f32 {
        datagrams * self.costs[0] + bytes * self.costs[1]
    }

    /// An envelope leaves. Gives the longest that it can wait behind this process's own.
    pub(super) fn count(&mut self, now: Instant, traffic: Traffic) -> Span {
        let takes = Span(self.nanos(amounts(traffic)) as i64);
        let queue = (self.clear_at - now).clamp(Span::ZERO, USE_OVER) + takes;
        (self.clear_at, self.busy) = (now + queue, self.busy + takes);
        self.longest = self.longest.max(queue * MARGIN / 100);
        queue * MARGIN / 100
    }

    /// Takes two envelopes on one path, with their waits. An error in that path's best time is the same for both.
    pub(super) fn compare(&mut self, now: Instant, one: (Place, Span), other: (Place, Span)) {
        let is_first = self.nanos(one.0.ahead) < self.nanos(other.0.ahead);
        let [(front, front_waited), (back, back_waited)] = if is_first { [one, other] } else { [other, one] };
        if back.ahead[0] < 2.0 || self.nanos(back.ahead) < self.nanos(front.ahead) * APART_TIMES {
            return;
        }
        let takes = |place: Place| self.nanos(place.ahead) + self.nanos(place.itself);
        let way =
            if (back_waited - front_waited + UNSEEN).0 as f32 > takes(back) - takes(front) { 1 } else { -1 };
        self.streak =
            if self.streak * way > 0 { (self.streak + way).clamp(-STREAK_MAX, STREAK_MAX) } else { way };
        // Each cost moves by its share of what lay between the two.
        let apart = [0, 1].map(|it| (back.ahead[it] - front.ahead[it]) * self.costs[it]);
        let steps = way * (self.streak.abs() - STREAK_BY_CHANCE).max(1);
        let step = STEP * steps as f32 / (apart[0].abs() + apart[1].abs());
        let [datagram, byte] = [0, 1].map(|it| self.costs[it] * (1.0 + step * apart[it]));
        let costs =
            [datagram.max(byte * BYTES_A_DATAGRAM.start()), byte.max(datagram / BYTES_A_DATAGRAM.end())];
        let costs = [0, 1].map(|it| costs[it].clamp(*COSTS[it].start(), *COSTS[it].end()));
        let before = std::mem::replace(&mut self.costs, costs);
        if self.streak < -STREAK_BY_CHANCE {
            // What was reckoned at costs that were far too high must not count against the process for seconds.
            let part = (costs[0] / before[0]).max(costs[1] / before[1]).min(1.0);
            let scaled = |span: Span| Span((span.0.max(0) as f32 * part) as i64);
            (self.busy, self.longest) = (scaled(self.busy), scaled(self.longest));
            self.clear_at = now + scaled(self.clear_at - now);
        }
    }

    /// The waits on the path to this peer keep climbing. One peer alone may only be slow.
    pub(super) fn observe_climb(&mut self, now: Instant, peer: Peer, is_alone: bool) {
        let other = self.climber.replace((peer, now));
        if is_alone || other.is_some_and(|(other, at)| other != peer && now - at < CLIMBS_WITHIN) {
            self.climbed_at = now;
        }
    }

    /// Whether it is time to look again whether the link is shared.
    pub(super) fn poll_sharing(&mut self, now: Instant) -> bool {
        let is_due = now - self.polled_at >= POLLED_EVERY && now - self.shared_at >= SHARED_FOR / 4;
        if is_due {
            self.polled_at = now;
        }
        is_due
    }

    pub(super) fn note_shared(&mut self, now: Instant) {
        self.shared_at = now;
    }

    pub(super) fn is_shared(&self, now: Instant) -> bool {
        now - self.shared_at < SHARED_FOR
    }

    pub(super) fn pass(&mut self, elapsed: Span) {
        self.busy = faded(self.busy, elapsed, USE_OVER);
        self.usually_busy = self.busy + faded(self.usually_busy - self.busy, elapsed, USUAL_OVER);
        self.longest = faded(self.longest, elapsed, LONGEST_FADES_IN);
    }

    /// Whether any wait may be a queue that this process adds to.
    pub(super) fn may_be_full(&self, now: Instant) -> bool {
        let most =
            (self.usually_busy * SURGE_TIMES).clamp(USE_OVER * USE_SURGING / 100, USE_OVER * USE_FULL / 100);
        self.busy > most || self.is_shared(now) || now - self.climbed_at < CLIMB_COUNTS_FOR
    }

    /// The part of a recent queue, beyond the usual, that sending less would have shortened.
    pub(super) fn own_part(&self, now: Instant, queue: Span) -> Span {
        if self.may_be_full(now) { queue } else { queue.min(self.longest - USUAL) }
    }
}

#[cfg(test)]
mod tests {
    use proptest::{
        prelude::*,
        test_runner::{RngAlgorithm, TestRng},
    };

    use super::*;

    const NOW: Instant = Instant(0);

    fn burst(count: u64, bytes: usize) -> Traffic {
        (0..count).fold(Traffic::default(), |sum, _| sum.plus(Traffic::of(bytes)))
    }

    /// Shows it bursts of any length and size on a link that `takes` so long, under up to so much noise.
    fn learn(bottleneck: &mut Bottleneck, count: usize, takes: fn(Traffic) -> Span, noise: Span) {
        let mut rng = TestRng::deterministic_rng(RngAlgorithm::ChaCha);
        let mut sample = || {
            let (ahead, itself) =
                (burst(rng.next_u64() % 24, 50 + rng.next_u64() as usize % 1350), Traffic::of(100));
            (Place::new(ahead, itself), takes(ahead.plus(itself)) + Span(i64::from(rng.next_u32()) % noise.0))
        };
        (0..count).for_each(|_| bottleneck.compare(NOW, sample(), sample()));
    }

    /// What it expects 20 datagrams of this size to take, in percent of the truth.
    fn percent(bottleneck: &Bottleneck, bytes: usize, takes: fn(Traffic) -> Span) -> i64 {
        bottleneck.nanos(amounts(burst(20, bytes))) as i64 * 100 / takes(burst(20, bytes)).0
    }

    const BY_DATAGRAMS: fn(Traffic) -> Span = |it| Span::micros(125) * it.datagrams as i64;
    const BY_BYTES: fn(Traffic) -> Span = |it| Span(200) * it.bytes as i64;

    #[test]
    fn it_finds_what_a_link_takes_under_noise_that_is_longer_than_any_queue() {
        for takes in [BY_DATAGRAMS, BY_BYTES] {
            let mut bottleneck = Bottleneck::default();
            learn(&mut bottleneck, 4000, takes, Span::millis(8));
            let percents = [400, 1300].map(|bytes| percent(&bottleneck, bytes, takes));
            assert!(percents.iter().all(|it| (65..175).contains(it)), "{percents:?}");
        }
    }

    #[test]
    fn noise_alone_fills_no_link_and_one_that_narrows_is_soon_found() {
        let mut bottleneck = Bottleneck::default();
        learn(&mut bottleneck, 4000, |_| Span::ZERO, Span::millis(8));
        assert!(bottleneck.count(NOW, burst(300, 500)) < Span::millis(20) && !bottleneck.may_be_full(NOW));
        learn(&mut bottleneck, 300, BY_BYTES, Span::micros(250));
        assert!(percent(&bottleneck, 700, BY_BYTES) > 65);
        bottleneck.count(NOW, burst(600, 700));
        assert!(bottleneck.may_be_full(NOW));
    }
}
