//! When a replica repeats what a gateway has not answered.
//!
//! Copies that leave together share a radio's fade, so there a repeat must follow soon. On a wire a packet is almost
//! never lost, only queued, and a needless repeat queues ahead of the stop's own receipts. Only the gateway can tell the
//! two apart: it says when a repeat was the first copy that it got.
//!
//! On a wire a gateway answers a trip and its command in one datagram, to the follower that sent the trip. That passes
//! all its gateways' answers on to the leader in one. They come on the lazy lane, where they wake nobody. If one is lost
//! the leader repeats its command, and the answer to a repeat goes straight back and is read at once.

use rustc_hash::FxHashSet;

use crate::{EndpointId, Instant, Span, net::Net};

pub(super) const SOON: Span = Span::millis(3);
/// How long a gateway on a wire keeps a trip's answer back for the command.
pub(crate) const ANSWER_WAITS: Span = Span::micros(2500);
/// Leaves a stop of 20 ms room for a repeat.
pub(super) const WAIT_MAX: Span = Span::millis(9);
pub(super) const SLOWLY: Span = Span::millis(100);
/// Where links queue, the wait for a gateway's answer doubles only this often.
const DOUBLINGS_MAX: u32 = 2;
/// A link that has lost a packet is called lossy for this long.
const LOSSY_FOR: Span = Span::secs(60);
/// A gateway that has ignored this many copies is probably gone.
const QUICK_REPEATS_MAX: u32 = 16;
/// One in this many quick copies also goes on another lane. The first of those leaves within a stop's 20 ms.
const OTHER_LANE_EVERY: u32 = 4;

/// What queues add to the wait for a gateway's answer to something that has been sent this many times before.
pub(super) fn back_off(net: &Net, tries: u32) -> Span {
    net.gateway_queue() * (4 << tries.min(DOUBLINGS_MAX))
}

/// On a crowded host an answer is late because a replica has yet to read it, and a repeat would make it later.
pub(super) const WAIT_IN_A_CROWD: Span = Span::millis(40);

/// What has just been sent to a gateway.
#[derive(Clone, Copy, Debug)]
pub(super) enum Sent {
    /// A trip, or the command of one. Other replicas brake the machine too.
    Tripped,
    Untripped,
    /// It can no longer be on time.
    Late,
}

impl Sent {
    /// Whether it is repeated only slowly, once it has been sent this many times before.
    pub(super) fn is_slow(self, tries: u32) -> bool {
        matches!(self, Self::Late) || tries >= QUICK_REPEATS_MAX
    }

    /// Whether so many copies have had no answer that the safety lane may be the fault.
    pub(super) fn needs_other_lane(self, tries: u32) -> bool {
        tries > 0 && self.is_slow(tries) || (tries + 1).is_multiple_of(OTHER_LANE_EVERY)
    }
}

#[derive(Debug, Default)]
pub(crate) struct Answers {
    /// How long answers have lately taken.
    smoothed: Span,
    lossy: FxHashSet<EndpointId>,
}

impl Answers {
    pub(super) fn observe(&mut self, took: Span) {
        self.smoothed += (took.min(WAIT_MAX) - self.smoothed) / 8;
    }

    pub(crate) fn note_link(&mut self, endpoint: EndpointId, is_lossy: bool) {
        if is_lossy {
            self.lossy.insert(endpoint)
        } else {
            self.lossy.remove(&endpoint)
        };
    }

    pub(super) fn is_lossy(&self, endpoint: EndpointId) -> bool {
        self.lossy.contains(&endpoint)
    }

    /// How long to wait for the answer to something that can still be on time.
    pub(super) fn patience(&self, endpoint: EndpointId) -> Span {
        if self.lossy.contains(&endpoint) { SOON } else { (self.smoothed * 5 / 2).clamp(SOON, WAIT_MAX) }
    }

    /// The same for anything, once it has been sent this many times before.
    pub(super) fn repeat_after(
        &self,
        is_crowded: bool,
        endpoint: EndpointId,
        tries: u32,
        sent: Sent,
    ) -> Span {
        match sent {
            _ if sent.is_slow(tries) => SLOWLY,
            Sent::Tripped if is_crowded && !self.lossy.contains(&endpoint) => WAIT_IN_A_CROWD,
            Sent::Tripped if tries == 0 && !self.lossy.contains(&endpoint) => WAIT_MAX,
            _ => self.patience(endpoint),
        }
    }
}

/// What a gateway knows of its link's losses.
#[derive(Debug, Default)]
pub(crate) struct Losses {
    /// When a repeat came whose first copy has not. Through another replica it may only have overtaken that.
    suspected: Option<Instant>,
    lost: Option<Instant>,
}

impl Losses {
    pub(crate) fn observe(&mut self, now: Instant, is_new: bool, is_repeat: bool) {
        self.lost = self.last_loss(now);
        match (is_new, is_repeat) {
            (true, true) => self.suspected = Some(now),
            (false, false) => self.suspected = None,
            _ => {}
        }
    }

    pub(crate) fn are_recent(&self, now: Instant) -> bool {
        self.last_loss(now).is_some_and(|at| now - at < LOSSY_FOR)
    }

    fn last_loss(&self, now: Instant) -> Option<Instant> {
        self.suspected.filter(|&at| now - at > SLOWLY).or(self.lost)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_repeat_shows_a_loss_only_if_the_first_copy_never_comes() {
        let (mut losses, at) = (Losses::default(), |millis| Instant(0) + Span::millis(millis));
        losses.observe(at(0), true, true);
        losses.observe(at(2), false, false);
        assert!(!losses.are_recent(at(500)));
        losses.observe(at(1000), true, true);
        losses.observe(at(1500), false, false);
        assert!(losses.are_recent(at(2000)) && !losses.are_recent(at(62_000)));
    }

    #[test]
    fn slow_answers_delay_a_repeat_except_on_a_link_that_loses() {
        let (mut answers, [wire, radio]) = (Answers::default(), [0, 1].map(EndpointId));
        answers.note_link(radio, true);
        (0..50).for_each(|_| answers.observe(Span::millis(5)));
        assert_eq!([wire, radio].map(|endpoint| answers.patience(endpoint)), [WAIT_MAX, SOON]);
    }
}
