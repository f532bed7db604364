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
/// So is one with a silent replica, which may be the one that should send the first trip.
const DOUBTED_FOR: Span = Span::secs(3);
/// A gateway that has ignored this many copies is probably gone.
const QUICK_REPEATS_MAX: u32 = 16;
/// One in this many quick copies also goes on another lane. The first of those leaves within a stop's 20 ms.
const OTHER_LANE_EVERY: u32 = 4;
/// Fewer gateways may well all be silent by chance.
const SILENT_MIN: usize = 4;
/// Answers to words that queued together come within this time.
const ANSWERS_APART: Span = Span::millis(1);
/// A repeat that is held this long still comes within a command's grace.
const HELD_MAX: Span = Span::millis(35);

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

    /// What queues add to the wait for an answer to something that has been sent this many times before.
    pub(super) fn back_off(&self, net: &Net, endpoint: EndpointId, tries: u32) -> Span {
        let queue = if self.is_lossy(endpoint) { net.gateway_queue() } else { net.past_gateway_queue() };
        queue * (4 << tries.min(DOUBLINGS_MAX))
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

/// Holds back the repeats to gateways on wires while none of them answers.
///
/// Losses strike some gateways, and a queue all. So one repeat asks for the rest, which follow once any has answered.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Silence {
    answered_at: Option<Instant>,
    holds_until: Option<Instant>,
}

impl Silence {
    pub(super) fn note_answer(&mut self, now: Instant) {
        self.answered_at = Some(now);
        self.holds_until = self.holds_until.min(Some(now + ANSWERS_APART));
    }

    /// What first left at `sent` is repeated to one of so many gateways that are `awaited`.
    pub(super) fn note_repeat(&mut self, now: Instant, sent: Instant, awaited: usize) {
        if awaited >= SILENT_MIN && self.answered_at < Some(sent) {
            self.holds_until = Some(now + SOON * 2);
        }
    }

    /// When to repeat what first left at `sent`, and is otherwise `due`.
    pub(super) fn delay(&self, due: Instant, sent: Option<Instant>) -> Instant {
        self.holds_until.zip(sent).map_or(due, |(until, sent)| due.max(until.min(sent + HELD_MAX)))
    }
}

/// What a gateway knows of its link's losses.
#[derive(Debug, Default)]
pub(crate) struct Losses {
    /// When a repeat came whose first copy has not. Through another replica it may only have overtaken that.
    suspected: Option<Instant>,
    lost: Option<Instant>,
    /// When a call was first repeated since replicas have been silent, and when last.
    silent: Option<(Instant, Instant)>,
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

    pub(crate) fn note_silence(&mut self, now: Instant) {
        let first = self.silent.filter(|&(_, last)| now - last < DOUBTED_FOR).map_or(now, |(first, _)| first);
        self.silent = Some((first, now));
    }

    /// The answer was only in a queue.
    pub(crate) fn excuse_silence(&mut self) {
        self.silent = None;
    }

    /// The last replica that owed an answer has answered the call of this time. If that was no repeat, nothing was lost.
    pub(crate) fn note_all_heard(&mut self, asked: Instant) {
        self.silent.take_if(|(first, _)| asked < *first);
    }

    pub(crate) fn are_recent(&self, now: Instant) -> bool {
        self.last_loss(now).is_some_and(|at| now - at < LOSSY_FOR)
            || self.silent.is_some_and(|(_, at)| now - at < DOUBTED_FOR)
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
    fn replicas_that_were_only_late_show_no_loss() {
        let at = |millis| Instant(0) + Span::millis(millis);
        for (asked, is_lossy) in [(0, false), (100, true), (400, true)] {
            let mut losses = Losses::default();
            [100, 400].into_iter().for_each(|repeat| losses.note_silence(at(repeat)));
            losses.note_all_heard(at(asked));
            assert_eq!(losses.are_recent(at(500)), is_lossy);
        }
    }

    #[test]
    fn one_repeat_asks_for_all_silent_gateways_until_any_answers() {
        let (mut silence, at) = (Silence::default(), |millis| Instant(0) + Span::millis(millis));
        silence.note_repeat(at(9), at(0), 3);
        assert_eq!(silence.delay(at(9), Some(at(0))), at(9));
        silence.note_repeat(at(9), at(0), 6);
        assert_eq!([Some(at(0)), None].map(|sent| silence.delay(at(9), sent)), [at(15), at(9)]);
        silence.note_answer(at(10));
        silence.note_repeat(at(11), at(0), 6);
        assert_eq!(silence.delay(at(9), Some(at(0))), at(11));
    }

    #[test]
    fn slow_answers_delay_a_repeat_except_on_a_link_that_loses() {
        let (mut answers, [wire, radio]) = (Answers::default(), [0, 1].map(EndpointId));
        answers.note_link(radio, true);
        (0..50).for_each(|_| answers.observe(Span::millis(5)));
        assert_eq!([wire, radio].map(|endpoint| answers.patience(endpoint)), [WAIT_MAX, SOON]);
    }
}
