//! Measures how fast this process can send, from envelopes that it sends anyway.
//!
//! Receivers say how much longer than at best envelopes took. The host's queue is first in, first out, so all that was
//! ahead had left by then. That is a lower bound on the link's rate, and until bursts queue as the rate says, it is the
//! best that two recent samples agree on.
//!
//! From then on the link is the *limit*, and the rate falls while envelopes wait longer than the window expects, and
//! rises while they wait less. On a link of its own that finds the link's rate. On one that it shares, it finds a share
//! at which the common queue stays short. Loss changes nothing.
//!
//! A neighbour's stop fills a shared link for a moment, whatever this process sends. So while some of its own bursts
//! find the link *idle*, no queue counts as standing, and a long wait lowers the rate no more than a short one.

use super::departures::Departure;
use crate::{Instant, Span};

const DATAGRAM_BYTES: usize = 1400;
const DATAGRAM_OVERHEAD: usize = 60;
/// What is assumed until probes have shown more, and the least that is ever assumed.
const FIRST_RATE: Rate = Rate::datagrams_per_second(2_700.0);
const LEAST_RATE: Rate = Rate::datagrams_per_second(200.0);
/// About 230 Mbit/s. What seems to limit a faster link is mostly the sender's own thread, which pacing would only
/// hold up further.
const FAST_RATE: Rate = Rate::datagrams_per_second(20_000.0);
/// A delay is measured from the best recent one, which includes a small datagram's own time.
const DELAY_UNSEEN: Span = Span::micros(250);
/// A shorter queue is lost in the noise, and says nothing of whether the link is the limit.
const TELLING_QUEUE: Span = Span::micros(900);
/// Nor does a smaller burst show a rate.
const TELLING_DATAGRAMS: u64 = 8;
/// Until the link has shown its limit, one sample alone may raise the rate this many times.
const TRIAL_GROWTH: f64 = 4.0;
/// A round that met no queue raises the rate of datagrams, and of bytes, to so many times what was sent. A peer's first
/// words can hide a queue, and a rate of bytes that is too high shows only in a flood, where it delays stops.
const UNQUEUED_GROWTH: (f64, f64) = (2.0, 4.0 / 3.0);
/// Samples are judged together, in rounds of at least this long and this many.
const ROUND: Span = Span::millis(8);
const ROUND_SAMPLES_MIN: i64 = 2;
/// Each round that queues as expected adds one to the trust in the limit, and any other takes one away.
const TRUST_MAX: u32 = 5;
const TRUST_SURE: u32 = 2;
/// Envelopes should wait this much less than expected, or the least error would let a queue grow.
const LEANS_BY: Span = Span::micros(250);
/// The rate changes by its whole for a surprise of this much, of which a sample counts only so much.
const WHOLE_SURPRISE: Span = Span::millis(25);
const SURPRISE_MAX: Span = Span::millis(4);
/// It counts only this much for so long after the link was found idle.
const IDLE_SURPRISE_MAX: Span = Span::millis(1);
const IDLE_FOR: Span = Span::millis(500);
/// A longer queue is more than a moment, and ends that.
const BURST_MAX: Span = Span::millis(30);
/// A busy sender on a fast link is that late now and then, whatever it sends, but not for so many rounds.
const SPELL_ROUNDS_MAX: u32 = 20;
/// What the link has carried is measured over at least this long.
const CARRIED_OVER: Span = Span::millis(20);
/// A standing queue cuts the rate to the first so many times that, though not below [`LEAST_SHARE`]. Nothing cuts it
/// below the second, since a long queue is still reported well after the rate is low enough.
const OF_CARRIED: (f64, f64) = (1.25, 0.75);
const LEAST_SHARE: Rate = Rate::datagrams_per_second(800.0);
/// After a queue has stood, the link stays the limit for so many times as long, up to this.
const CROWDED_TIMES: i64 = 5;
const CROWDED_MAX: Span = Span::millis(500);

#[derive(Clone, Copy, Debug, Default)]
pub(in crate::net) struct Traffic {
    pub datagrams: u64,
    pub bytes: u64,
}

impl Traffic {
    pub(in crate::net) fn of(bytes: usize) -> Self {
        let datagrams = bytes.div_ceil(DATAGRAM_BYTES);
        Self { datagrams: datagrams as u64, bytes: (bytes + datagrams * DATAGRAM_OVERHEAD) as u64 }
    }

    pub(super) fn plus(self, more: Self) -> Self {
        Self { datagrams: self.datagrams + more.datagrams, bytes: self.bytes + more.bytes }
    }

    pub(super) fn since(self, earlier: Self) -> Self {
        Self { datagrams: self.datagrams - earlier.datagrams, bytes: self.bytes - earlier.bytes }
    }
}

/// Nanoseconds for each. A link may be short of either.
#[derive(Clone, Copy, Debug)]
pub(in crate::net) struct Rate {
    datagram: f64,
    byte: f64,
}

impl Rate {
    const fn datagrams_per_second(count: f64) -> Self {
        Self { datagram: 1e9 / count, byte: 1e9 / count / (DATAGRAM_BYTES + DATAGRAM_OVERHEAD) as f64 }
    }

    fn shown_by(traffic: Traffic, took: Span) -> Self {
        let each = |count: u64| took.0 as f64 / count.max(1) as f64;
        Self { datagram: each(traffic.datagrams), byte: each(traffic.bytes) }
    }

    fn best(self, other: Self) -> Self {
        Self { datagram: self.datagram.min(other.datagram), byte: self.byte.min(other.byte) }
    }

    fn times(self, factor: f64) -> Self {
        Self { datagram: self.datagram / factor, byte: self.byte / factor }
    }

    fn worst(self, other: Self) -> Self {
        Self { datagram: self.datagram.max(other.datagram), byte: self.byte.max(other.byte) }
    }

    pub(in crate::net) fn time(self, traffic: Traffic) -> Span {
        Span((traffic.datagrams as f64 * self.datagram).max(traffic.bytes as f64 * self.byte) as i64)
    }

    /// The part of that time which is beyond a small datagram's, and so shows as a wait.
    pub(in crate::net) fn wait(self, time: Span) -> Span {
        (time - Span(self.datagram as i64)).max(Span::ZERO)
    }

    pub(in crate::net) fn bytes_in(self, span: Span) -> usize {
        (span.0 as f64 / self.byte.max(self.datagram / DATAGRAM_BYTES as f64)) as usize
    }
}

/// What the window keeps to.
#[derive(Clone, Copy, Debug)]
pub(in crate::net) struct Pace {
    pub rate: Rate,
    /// The rate is below [`FAST_RATE`].
    pub is_slow: bool,
    /// Bursts queue as the rate says, however fast it is.
    pub has_queued: bool,
    /// Both are so. Otherwise the link may be far faster.
    pub is_limit: bool,
    /// It is the limit, and envelopes wait about as long as the window says that they will.
    pub is_sure: bool,
    /// More samples are not worth their packets.
    pub is_settled: bool,
}

impl Default for Pace {
    fn default() -> Self {
        Gauge::default().pace()
    }
}

/// A moment, and all that had been sent before it.
pub(super) type TrafficMark = (Instant, Traffic);

/// How long one envelope waited.
#[derive(Clone, Copy, Debug)]
pub(super) struct Sample {
    pub at_most: Span,
    /// With no jitter.
    pub waited: Span,
    /// By how much longer than expected, as far as a queue is the only explanation. Less than zero if it was early.
    pub surprise: Span,
    /// Some peer is on this side of the link.
    pub is_shared: bool,
}

/// Sums over the samples that were expected to queue.
#[derive(Debug, Default)]
struct Round {
    count: i64,
    expected: Span,
    waited: Span,
    /// Where datagrams took the time, and where bytes did.
    surprises: [Span; 2],
    /// Of the surprises in full.
    queued: Span,
    /// The best rate at which any was sent.
    sent: Option<Rate>,
}

#[derive(Debug)]
pub(super) struct Gauge {
    rate: Rate,
    /// What the last few samples showed.
    shown: [Rate; 3],
    /// What the link has lately carried, and when the envelope left from which that is measured next.
    carried: [Rate; 3],
    left: Option<TrafficMark>,
    /// Whether that envelope had met a queue, and the one before it.
    were_queued: [bool; 2],
    trust: u32,
    /// For how much longer the link is the limit because a queue has stood.
    crowded_for: Span,
    round: Round,
    judged_at: Instant,
    /// The mean surprise of the last round, and how many in a row have had a great one.
    queued: Span,
    late_rounds: u32,
    /// When a burst on a shared link last met no queue, not even its own. `None` once that is long ago.
    idle_at: Option<Instant>,
}

impl Default for Gauge {
    fn default() -> Self {
        Self {
            rate: FIRST_RATE,
            shown: [LEAST_RATE; 3],
            carried: [LEAST_RATE; 3],
            left: None,
            were_queued: [false; 2],
            trust: 0,
            crowded_for: Span::ZERO,
            round: Round::default(),
            judged_at: Instant::LONG_AGO,
            queued: Span::ZERO,
            late_rounds: 0,
            idle_at: None,
        }
    }
}

impl Gauge {
    pub(super) fn pace(&self) -> Pace {
        let (is_slow, is_crowded) = (self.is_slow(), self.crowded_for > Span::ZERO);
        let (has_queued, is_sure) = (self.trust > 0 || is_crowded, self.trust >= TRUST_SURE && is_slow);
        let is_settled = is_sure && self.late_rounds == 0 || is_crowded;
        Pace { rate: self.rate, is_slow, has_queued, is_limit: has_queued && is_slow, is_sure, is_settled }
    }

    fn is_limit(&self) -> bool {
        self.pace().is_limit
    }

    fn is_slow(&self) -> bool {
        self.rate.byte > FAST_RATE.byte
    }

    pub(super) fn pass(&mut self, elapsed: Span) {
        self.crowded_for = (self.crowded_for - elapsed).max(Span::ZERO);
    }

    pub(super) fn forget_spell(&mut self) {
        if self.trust < TRUST_SURE {
            (self.rate, self.trust, self.crowded_for) = (self.rate.best(FIRST_RATE), 0, Span::ZERO);
        }
    }

    /// A queue has stood for this long.
    pub(super) fn note_standing(&mut self, elapsed: Span) {
        self.crowded_for = (self.crowded_for + elapsed.min(ROUND * 2) * CROWDED_TIMES).min(CROWDED_MAX);
        self.fall_to_carried();
    }

    /// Behind a queue, no more is to be had than gets through, however fast bursts used to leave.
    fn fall_to_carried(&mut self) {
        if self.idle_at.is_some()
            || !self.were_queued[1] && self.crowded_for < CARRIED_OVER * CROWDED_TIMES * 3 / 2
        {
            // The link may have been idle for most of the time that was measured.
            return;
        }
        let rate = self.rate.worst(
            self.carried().times(OF_CARRIED.0).best(self.shown[0].worst(self.shown[1])).best(LEAST_SHARE),
        );
        if rate.datagram > self.rate.datagram * 2.0 {
            self.trust = self.trust.min(1);
        }
        self.rate = rate;
    }

    fn carried(&self) -> Rate {
        self.carried.into_iter().fold(LEAST_RATE, Rate::best)
    }

    pub(super) fn observe(&mut self, now: Instant, departure: &Departure, sample: Sample) {
        let Departure { sent: (sent_at, total), follows, expected, .. } = *departure;
        let (run, is_telling) = (total.since(follows[1].1), expected >= TELLING_QUEUE);
        self.idle_at.take_if(|at| now - *at >= IDLE_FOR || sample.surprise > BURST_MAX);
        let is_late = sample.surprise > TELLING_QUEUE;
        self.note_left((sent_at + expected + sample.surprise, total), is_late);
        if is_late || is_telling || run.datagrams >= TELLING_DATAGRAMS {
            let left = sent_at + sample.at_most + DELAY_UNSEEN;
            let [step, run] =
                follows.map(|(began, before)| Rate::shown_by(total.since(before), left - began));
            let shown = step.best(run);
            // One peer may think too little of a delay, if all that it has had lately was queued.
            let agreed = self.shown.into_iter().fold(self.rate.times(TRIAL_GROWTH), Rate::best);
            self.shown = [shown, self.shown[0], self.shown[1]];
            if !self.is_limit() {
                self.rate = self.rate.best(shown.worst(agreed));
            }
        }
        if !is_telling {
            return;
        }
        if sample.is_shared && sample.at_most * 4 < expected {
            self.idle_at = Some(now);
        }
        if sample.waited >= TELLING_QUEUE {
            self.trust = self.trust.max(1);
        }
        let most = if self.idle_at.is_some() { IDLE_SURPRISE_MAX } else { SURPRISE_MAX };
        // Each sharer may keep one datagram in the queue, so small shares grow while large ones shrink.
        let allowed = if sample.is_shared { Span(self.rate.datagram as i64) } else { Span::ZERO };
        let surprise = (sample.surprise + LEANS_BY - allowed).clamp(Span::ZERO - SURPRISE_MAX, most);
        let times = [run.datagrams as f64 * self.rate.datagram, run.bytes as f64 * self.rate.byte];
        let round = &mut self.round;
        for (sum, time) in round.surprises.iter_mut().zip(times) {
            // Where both are near their limits, it cannot tell which of them was met.
            if time * if surprise > Span::ZERO { 1.25 } else { 2.0 } >= times[0].max(times[1]) {
                *sum += surprise;
            }
        }
        let sent = Rate::shown_by(run, sent_at + expected + DELAY_UNSEEN - follows[1].0);
        round.sent = Some(round.sent.map_or(sent, |best| best.best(sent)));
        round.count += 1;
        round.queued += sample.surprise;
        round.expected += expected;
        round.waited += sample.waited.min(expected * 2);
        if round.count >= ROUND_SAMPLES_MIN && now - self.judged_at >= ROUND {
            // A process that is seldom told anything must not change its share much more slowly than its neighbours.
            let is_rare = now - std::mem::replace(&mut self.judged_at, now) >= ROUND * 2;
            self.judge_round(1 + i64::from(is_rare));
        }
    }

    fn note_left(&mut self, (at, total): TrafficMark, is_late: bool) {
        let (began, before) = *self.left.get_or_insert((at, total));
        if at - began >= CARRIED_OVER && total.datagrams > before.datagrams {
            self.carried =
                [Rate::shown_by(total.since(before), at - began), self.carried[0], self.carried[1]];
            (self.left, self.were_queued) = (Some((at, total)), [is_late, self.were_queued[0]]);
        }
    }

    fn judge_round(&mut self, weight: i64) {
        let Round { count, expected, waited, surprises, queued, sent } = std::mem::take(&mut self.round);
        let before = std::mem::replace(&mut self.queued, queued / count);
        self.late_rounds = if self.queued > SURPRISE_MAX { self.late_rounds + 1 } else { 0 };
        if waited * 2 < expected {
            self.trust = self.trust.saturating_sub(if waited * 5 < expected { 2 } else { 1 });
            self.pass(ROUND * 2);
        } else if self.queued < TELLING_QUEUE * 2 {
            self.trust = (self.trust + 1).min(TRUST_MAX);
        }
        if self.late_rounds > if self.is_slow() { 2 } else { SPELL_ROUNDS_MAX } {
            self.fall_to_carried();
        }
        if !self.is_limit() {
            // Steady traffic with no bursts shows no more than its own rate, however much more would fit.
            let trial = sent.filter(|_| waited * 5 < expected).map_or(LEAST_RATE, |sent| Rate {
                datagram: sent.datagram / UNQUEUED_GROWTH.0,
                byte: sent.byte / UNQUEUED_GROWTH.1,
            });
            self.rate = self
                .rate
                .best(trial.worst(self.shown.into_iter().fold(LEAST_RATE, Rate::best).times(TRIAL_GROWTH)));
        } else if self.late_rounds == 0 || self.queued >= before {
            let [datagram, byte] =
                surprises.map(|sum| 1.0 + (sum * weight / count).0 as f64 / WHOLE_SURPRISE.0 as f64);
            let rate = Rate { datagram: self.rate.datagram * datagram, byte: self.rate.byte * byte };
            let least = self.rate.worst(self.carried().times(OF_CARRIED.1)).best(LEAST_RATE);
            self.rate = rate.worst(Rate::datagrams_per_second(1e9 / rate.datagram)).best(least);
        }
    }
}
