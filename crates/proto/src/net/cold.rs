//! A message on a link whose clock sample is so old that drift would make it seem expired.

use super::{
    Net, Step,
    frame::{Frame, Path},
    link::Link,
    sampling::{FRESH_FOR, WARM_FOR},
};
use crate::{Instant, Lane, NodeId, Peer, Span, Transmit, wire::Party};

/// A stop waits for a fresh clock sample if drift may have added this much doubt.
const DOUBT_MAX: Span = Span::millis(3);
/// A peer that cannot answer may still hear, so the stop then leaves without one.
const PATIENCE: Span = Span::millis(6);

/// A link that is kept fresh is never this long without a sample, or without a request for one.
const COLD_AFTER: Span = Span(FRESH_FOR.0 * 2);
/// The peer may have ended the session. It says so, a handshake follows, and then the sample. One is to spare.
const ROUND_TRIPS_TO_REOPEN: i64 = 4;
/// Beyond a round trip.
const ASK_AGAIN_AFTER: Span = Span::millis(1);

impl Link {
    /// An older request says nothing of the peer today: it may have been lost in a fault that is long over.
    fn awaits_sample(&self, now: Instant) -> bool {
        self.pinged > self.timed && now - self.pinged < FRESH_FOR
    }

    pub(super) fn note_ping(&mut self, now: Instant) {
        if now - std::mem::replace(&mut self.pinged, now) >= COLD_AFTER {
            self.hailed = now;
        }
    }

    /// By when a peer that is well has answered the first request after a pause, however slow the link. The wait is
    /// never longer than a fresh sample is worth.
    fn first_answer_by(&self, now: Instant, drift_ppm: u32) -> Instant {
        let round_trips = self.width.unwrap_or_default() * ROUND_TRIPS_TO_REOPEN;
        self.hailed + round_trips.min((now - self.timed).ppm(drift_ppm))
    }

    /// When to repeat the request for a sample without which a stop would seem expired.
    pub(super) fn asks_again_at(&self) -> Instant {
        if self.cold_until <= self.offered || self.doomed_at < self.pinged || !self.has_frames(Lane::Safety) {
            return Instant::NEVER;
        }
        self.offered + self.width.unwrap_or_default() + ASK_AGAIN_AFTER
    }

    /// Takes an envelope for a clock sample, unless it is left over from a pause of this process. Such a one is as old
    /// as the pause, and would have messages leave with all the doubt that has grown since. True if it was taken.
    pub(super) fn take_sample(&mut self, step: Step, lane: Lane, unread: Span) -> bool {
        let now = step.now;
        let is_late = unread > if lane == Lane::Lazy { DOUBT_MAX + step.tick * 2 } else { DOUBT_MAX };
        let is_answer = || self.awaits_sample(now) && now - unread >= self.pinged;
        if is_late && now - self.timed >= COLD_AFTER && !is_answer() {
            return false;
        }
        (self.timed, self.cold_until) = (now, Instant::LONG_AGO);
        if lane != Lane::Lazy {
            self.sampled = now;
        }
        true
    }
}

impl Net {
    /// Whether a link has been silent for so long that drift has eaten a good part of this slack.
    /// If so, a fresh sample has been asked for.
    pub(crate) fn needs_sample(&mut self, party: Party, slack: impl FnOnce() -> Span) -> bool {
        let (now, drift_ppm) = (self.now(), self.drift_ppm());
        let (is_short, queues) = (self.window.is_short(), self.back_off(1));
        let Some(peer) = self.peer_of(party) else { return false };
        let Some(link) = self.links.get_mut(&peer).filter(|link| link.is_open()) else { return false };
        let silent = now - link.timed;
        if silent < COLD_AFTER || silent.ppm(4 * drift_ppm) < slack() / if is_short { 2 } else { 4 } {
            return false;
        } else if !link.awaits_sample(now) {
            link.note_ping(now);
        } else if now >= link.first_answer_by(now, drift_ppm).max(link.pinged + self.step.tick) {
            // A peer that does not answer may still hear.
            return false;
        } else if now - link.offered < link.width.unwrap_or_default() + ASK_AGAIN_AFTER + queues {
            return true;
        }
        let bytes = link.greeting(now, drift_ppm);
        self.transmits.push_back(Transmit::Envelope { to: peer, lane: Lane::Prompt, bytes });
        true
    }

    /// Asks for a sample if a stop to this node needs one. The link then holds its safety frames, whoever hurries them.
    pub(super) fn warm_up(&mut self, node: NodeId, frame: &Frame) {
        let (to, now, drift_ppm) = (Peer::Node(node), self.now(), self.drift_ppm());
        let Some(link) = self.links.get_mut(&to).filter(|link| link.is_open()) else { return };
        if (now - link.sampled).ppm(4 * drift_ppm) < DOUBT_MAX {
            return;
        }
        let ((slack, is_new), round_trip) = (slack_of(frame), link.width.unwrap_or_default());
        // Where the sample is only as old as was meant, a stop pays with a little of its slack and not with a round trip.
        let silent = now - link.sampled;
        if link.is_seldom_sampled && silent < WARM_FOR && silent.ppm(2 * drift_ppm) < slack / 4 {
            return;
        }
        // A request that is open may have been lost in a cut that has just ended.
        let is_doomed = is_new && (now - link.timed).ppm(2 * drift_ppm) > slack / 2;
        let is_first =
            (is_doomed || !link.awaits_sample(now) && now - link.pinged > PATIENCE) && link.cold_until <= now;
        if is_first {
            link.note_ping(now);
            let bytes = link.greeting(now, drift_ppm);
            self.transmits.push_back(Transmit::Envelope { to, lane: Lane::Safety, bytes });
        }
        if is_doomed {
            link.doomed_at = now;
        }
        let answered_by =
            link.first_answer_by(now, drift_ppm).max(link.pinged + PATIENCE * (1 + i64::from(is_doomed)));
        // A trip needs no sample, so the stop leaves while it can still brake in time.
        let until = answered_by.min(now + (slack - round_trip).min(slack / 2)).max(link.pinged + PATIENCE);
        if link.cold_until <= now || is_new && until < link.cold_until {
            link.cold_until = until;
        }
    }
}

/// The time that a frame's last message has left, and whether it is being sent for the first time.
fn slack_of(frame: &Frame) -> (Span, bool) {
    let submit = match frame {
        Frame::Submit(submit) => submit,
        Frame::Fan(fan) if let Some(submit) = fan.submit() => submit,
        _ => return (Span::ZERO, false),
    };
    let packed = || submit.packed.as_ref()?.records().last().map(|it| it.sent.upper + it.deadline);
    let expires = submit.items.last().map(|item| item.message.expires()).or_else(packed);
    let left = expires.map(|expires| expires - submit.stamp.moment.upper);
    (left.unwrap_or_default(), left.is_some() && submit.path == Path::All)
}
