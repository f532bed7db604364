//! Tells a queue from all else that delays an envelope.
//!
//! Each header says how much longer than at best the receiver's latest envelope took. So a process learns of its own
//! link even where it shares that with others, and at no packet's cost. Four other things look like a queue:
//!
//! - *Jitter* lets later envelopes overtake earlier ones, and changes from one to the next on the same way.
//! - A *longer [way](super::way)* delays each envelope by the same.
//! - One *slow peer* is a reason to act and not to wait, so a sample counts only as far as another peer's agrees.
//! - A *thread that loses its core* after stamping an envelope makes that look queued. So samples count only beyond what
//!   this process's own ticks have lately been late by.
//!
//! What is left is the [queue](super::queueing) that timers allow for. Only the part that is
//! [of this process's making](super::bottleneck) sets the [window](crate::net::window)'s rate, and refuses work.

use super::{departures::Departure, gauge::Sample, queueing::faded};
use crate::{
    Instant, Peer, Span,
    net::{Net, frame::WAIT_UNIT},
};

/// Any wire has this much jitter, and all who use a wait allow for it.
const JITTER_USUAL: Span = Span::micros(600);
/// Jitter is judged over about this many samples, or this long.
const JITTER_SAMPLES: i64 = 32;
const JITTER_FADES_IN: Span = Span::secs(4);
/// That judgement wanders by half, which beyond this much jitter is enough to pass for a queue.
const JITTER_HEAVY: Span = Span::micros(2500);
/// A queue of this many times the jitter is beyond any such error. It must also be this long, since jitter that has just
/// begun is judged far too low. The link is then known to be narrow for that long.
const PROOF_TIMES: i64 = 4;
const PROOF_MIN: Span = Span::millis(20);
const PROOF_LASTS: Span = Span::secs(5);
/// A process that has heard from only one peer for this long has no other to ask.
const ALONE_AFTER: Span = Span::millis(200);
/// An envelope that left so much earlier says nothing of a queue that a flood has made since.
const OUTDATED_AFTER: Span = Span::millis(3);
/// A link queues for now if two peers have been this much surprised this lately.
const SURPRISE: Span = Span::millis(2);
const SURPRISED_FOR: Span = Span::millis(30);
/// A greater surprise corrects the window's forecast.
const LATE_BY: Span = Span::millis(1);

/// By how much an envelope waited longer than the window expected.
#[derive(Clone, Copy, Debug)]
struct Surprise {
    from: Peer,
    sent: Instant,
    told: Instant,
    by: Span,
}

impl Surprise {
    fn join(self, last: &mut [Option<Self>; 2]) {
        *last = [Some(self), if last[0].is_some_and(|it| it.from == self.from) { last[1] } else { last[0] }];
    }
}

#[derive(Debug, Default)]
pub(super) struct Waits {
    /// The means of how much a way's wait rose, of how much it dropped, and of how far envelopes were overtaken.
    unevenness: [Span; 3],
    /// The last surprise, and the last of another peer.
    last: [Option<Surprise>; 2],
    /// The same for those of over [`SURPRISE`].
    last_great: [Option<Surprise>; 2],
    /// The last peer that was found beside the link.
    beside: Option<Peer>,
    /// When a queue last stood out from heavy jitter.
    proved_at: Option<Instant>,
}

impl Waits {
    /// The range of an even jitter that would look like this.
    fn jitter(&self) -> Span {
        let [rise, drop, overtaken] = self.unevenness;
        (rise.min(drop).min(overtaken) * 6 - JITTER_USUAL).max(Span::ZERO)
    }

    /// The most of any one wait that may be jitter.
    pub(super) fn jitter_max(&self) -> Span {
        self.jitter() * 2
    }

    /// How much of a wait is no evidence of a queue, while packets lately meet this `queue`.
    fn allowance(&mut self, now: Instant, queue: Span) -> Span {
        let jitter = self.jitter();
        let error = ((jitter - JITTER_HEAVY) * 2).clamp(Span::ZERO, jitter);
        if error > Span::ZERO && queue > (jitter * PROOF_TIMES).max(PROOF_MIN) {
            self.proved_at = Some(now);
        }
        if self.proved_at.is_some_and(|at| now - at <= PROOF_LASTS) { jitter } else { jitter + error }
    }

    fn observe_change(&mut self, change: Span) {
        for (mean, sample) in self.unevenness.iter_mut().zip([change, Span::ZERO - change]) {
            *mean = averaged(*mean, sample, JITTER_SAMPLES);
        }
    }

    /// An envelope has arrived this long after one that left later. Such word is rare, so it counts for more.
    pub(super) fn observe_overtaken(&mut self, by: Span) {
        self.unevenness[2] =
            averaged(self.unevenness[2], by, JITTER_SAMPLES / if by > Span::ZERO { 2 } else { 1 });
    }

    /// Gives as much of a surprise as another sample bears out: one from about the same time if there is any, and one
    /// from another peer if there is any.
    fn agree(&mut self, now: Instant, from: Peer, sent: Instant, surprise: Span) -> (Span, Option<Span>) {
        let word = Surprise { from, sent, told: now, by: surprise };
        let bears_out = |other: Surprise| surprise.min(other.by.max(JITTER_USUAL));
        let before = self.last[0].unwrap_or(Surprise { by: Span::ZERO, ..word });
        word.join(&mut self.last);
        if surprise > SURPRISE {
            word.join(&mut self.last_great);
        }
        let other = self.last[1].filter(|it| now - it.told < ALONE_AFTER);
        (
            bears_out(other.filter(|it| sent - it.sent < OUTDATED_AFTER).unwrap_or(before)),
            other.map(bears_out),
        )
    }

    pub(super) fn pass(&mut self, elapsed: Span) {
        self.unevenness = self.unevenness.map(|it| faded(it, elapsed, JITTER_FADES_IN));
    }

    fn is_alone(&self, now: Instant) -> bool {
        self.last[1].is_none_or(|it| now - it.told >= ALONE_AFTER)
    }

    /// Only then does it mean anything that one peer's wait could all be jitter.
    fn others_queue_beyond_jitter(&self, now: Instant) -> bool {
        let is_beyond = |it: &Surprise| it.by > SURPRISE + self.jitter_max();
        self.others_queue(now) && self.last_great.iter().flatten().all(is_beyond)
    }

    pub(super) fn others_queue(&self, now: Instant) -> bool {
        self.last_great[1].is_some_and(|it| now - it.told < SURPRISED_FOR)
    }
}

/// One hiccup counts for little.
fn averaged(mean: Span, sample: Span, samples: i64) -> Span {
    mean + (sample.clamp(Span::ZERO, mean * 8 + SURPRISE * 2) - mean) / samples
}

impl Net {
    /// Takes a peer's word on how long an envelope to it has waited.
    pub(in crate::net) fn hear_of_wait(&mut self, from: Peer, (number, units): ([u8; 2], u16)) {
        let (now, number, told) = (self.now(), u16::from_le_bytes(number), WAIT_UNIT * i64::from(units));
        let (Some(link), Some(departure)) =
            (self.links.get_mut(&from), self.congestion.departures.untold(from, number))
        else {
            return;
        };
        let (told, jitter_max) =
            ((told - departure.held).max(Span::ZERO), self.congestion.waits.jitter_max());
        let own_delay = self.congestion.queueing.own_delay();
        link.way.note_word(departure.sent.0, told - own_delay - jitter_max, departure.own_max);
        if matches!(from, Peer::Client(_)) {
            // A client's radio may be slower at any time, and its word must not move what all traffic depends on.
            return self
                .congestion
                .queueing
                .observe_wait(from, if self.is_near(from) { told - jitter_max } else { Span::ZERO });
        }
        let expected = departure.expected;
        let waited = link.way.queued(now, told, expected, jitter_max);
        link.way
            .compare(told - own_delay - jitter_max, self.congestion.waits.others_queue_beyond_jitter(now));
        if link.way.is_beside() {
            self.congestion.waits.beside = Some(from);
        }
        let (bottleneck, is_alone) = (&mut self.congestion.bottleneck, self.congestion.waits.is_alone(now));
        if link.way.climbs(departure.sent.0, told - own_delay - departure.own_max, jitter_max) {
            bottleneck.observe_climb(now, from, is_alone);
        }
        let is_beside = link.way.is_beside() && bottleneck.is_shared(now);
        if let Some(place) = departure.place.filter(|_| !is_beside)
            && let Some(last) = link.way.last.replace((place, told))
        {
            bottleneck.compare(now, last, (place, told));
        }
        let own_max = if bottleneck.may_be_full(now) { waited } else { waited.min(departure.own_max) };
        // Neighbours would outvote the few peers that see a queue, until they are known to be beside it.
        let is_limited = self.window.is_limit() || self.congestion.queueing.stands();
        if is_beside && is_limited || !link.way.has_waited() && self.congestion.waits.others_queue(now) {
            return;
        }
        let change = waited - expected - std::mem::replace(&mut link.way.surprise, waited - expected);
        // One that never waits may be beside the queue, and overtakes with no jitter.
        let trip = link.best_trip.filter(|_| link.way.has_waited());
        let overtaken = trip.and_then(|trip| self.congestion.departures.note_wait(number, waited, trip));
        self.congestion.waits.observe_change(change);
        overtaken.into_iter().for_each(|by| self.congestion.waits.observe_overtaken(by));
        self.congestion.queueing.observe_wait(from, waited - jitter_max);
        let surprise = waited - expected;
        let beyond_own = surprise - own_delay.min(surprise.max(Span::ZERO));
        let (surprise, agreed) = self.congestion.waits.agree(now, from, departure.sent.0, beyond_own);
        let jitter = self.congestion.waits.allowance(now, self.congestion.queueing.borne_out());
        let without_jitter =
            |surprise: Span| (surprise - jitter).min(own_max - expected).max(Span::ZERO - expected);
        // A client is seldom what fills a link, and its radio or its route may be slower at any time.
        if let (Some(agreed), Peer::Node(_)) = (agreed, self.me) {
            self.congestion.queueing.observe_surprise(without_jitter(agreed));
        }
        let sample = Sample {
            at_most: waited,
            waited: (waited - jitter).clamp(Span::ZERO, own_max),
            surprise: without_jitter(surprise),
            is_shared: self.is_shared(),
        };
        self.pace_by(&departure, sample);
    }

    pub(super) fn pace_by(&mut self, departure: &Departure, sample: Sample) {
        let now = self.now();
        if !departure.may_overtake {
            self.congestion.gauge.observe(now, departure, sample);
            self.window.note_sample(now);
            self.window.keep_to(now, self.congestion.gauge.pace());
        }
        if sample.surprise > LATE_BY && self.window.is_limit() {
            let left = departure.sent.0 + departure.expected + sample.surprise;
            self.window.correct(now, left, self.congestion.departures.behind(departure));
        }
    }

    /// Whether other nodes are on this side of the narrow link.
    pub(crate) fn is_shared(&self) -> bool {
        self.congestion.bottleneck.is_shared(self.now())
    }

    /// A peer that meets no queue is a neighbour only if most peers do. Otherwise the few that wait are slow themselves.
    pub(super) fn judge_sharing(&mut self) {
        let now = self.now();
        let Some(beside) = self.congestion.waits.beside.and_then(|it| self.links.get(&it)) else { return };
        if !beside.way.is_beside() {
            self.congestion.waits.beside = None;
        } else if self.congestion.queueing.is_seen()
            && beside.way.has_long_been_unqueued(now)
            && self.congestion.bottleneck.poll_sharing(now)
        {
            let wired =
                self.links.iter().filter(|(peer, _)| matches!(peer, Peer::Node(_)) || self.is_near(**peer));
            let votes = wired.filter_map(|(_, link)| link.way.is_queued_unlike(&beside.way));
            if votes.map(|is_queued| if is_queued { 1 } else { -1 }).sum::<i32>() >= 0 {
                self.congestion.bottleneck.note_shared(now);
            }
        }
    }
}
