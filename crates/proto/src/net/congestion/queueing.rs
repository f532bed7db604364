//! How long packets wait in the queues of links. Every wait for an answer follows this, and so does the shedder.
//!
//! Where packets queue, a silent peer is far more likely to be late than lost, and each repeat, copy or takeover
//! lengthens the queue. The samples are those that [are a queue](super::waits), as far as that can be told.
//!
//! No promise rests on this. It only moves repeats, takeovers and refusals.

use std::ops::Range;

use crate::{Peer, Priority, Span, shedder::Pressure};

/// Jitter, and what the window itself lets queue.
pub(super) const USUAL: Span = Span::millis(2);
/// The worst is forgotten in about this time.
const FADES_IN: Span = Span::millis(500);
/// What is beyond this is forgotten sooner, so that all is back to normal within 2 s of any queue.
const LONG: Span = Span::millis(16);
/// A queue has vanished in these ticks without a wait.
const VANISHED_TICKS: Range<u32> = 12..36;
/// Stops keep making queues, with pauses between them, so bulk is let back only in these.
const STAYED_AWAY_TICKS: Range<u32> = 62..86;
const UNQUEUED_ENOUGH: u32 = 3;
const STANDS_FROM: Span = Span::micros(1250);
const STANDING_MAX: Span = Span::millis(64);
const PRESENT_FOR: Span = Span::millis(40);
const PAST_FADES_IN: Span = Span::secs(2);
const PAST_MAX: Span = Span::millis(8);
const STALL_FADES_IN: Span = Span::secs(2);
/// The standing queue beyond which each priority gives way.
///
/// All who share a link see the same queue, so this is what makes one node's bulk give way to another's control.
const BEARABLE: [(Priority, Span); 3] = [
    (Priority::Bulk, Span::micros(2500)),
    (Priority::Normal, Span::millis(4)),
    (Priority::Control, Span::millis(8)),
];
/// On a link that is narrow, the window's backlog is at most about this many times the queue that peers see.
const BACKLOG_TIMES_SEEN: i64 = 3;
/// However long the queues, a dead peer is noticed in the end.
const QUEUE_MAX: Span = Span::secs(1);

/// The longest wait that two peers have agreed on in this tick. Those that share a link with this one see none.
#[derive(Debug, Default)]
struct Agreed {
    /// The longest of all, and whose it is.
    first: (Span, Option<Peer>),
    second: Span,
}

impl Agreed {
    fn observe(&mut self, from: Peer, waited: Span) {
        if self.first.1 != Some(from) {
            self.second = self.second.max(waited.min(self.first.0));
        }
        self.first = self.first.max((waited, Some(from)));
    }

    fn take(&mut self) -> Span {
        std::mem::take(self).second
    }
}

/// The longest wait of late.
#[derive(Debug, Default)]
struct Peak {
    /// Of the last few ticks.
    present: Span,
    /// Of about the last half second.
    remembered: Span,
}

impl Peak {
    fn pass(&mut self, elapsed: Span) {
        let fades_in = if self.remembered > LONG { FADES_IN / 8 } else { FADES_IN };
        self.remembered = faded(self.remembered, elapsed, fades_in);
        self.present = faded(self.present, elapsed, PRESENT_FOR);
    }

    fn observe(&mut self, waited: Span) {
        (self.present, self.remembered) = (self.present.max(waited), self.remembered.max(waited));
    }

    fn expected(&self) -> Span {
        (self.present - USUAL).max(Span::ZERO)
    }
}

#[derive(Debug, Default)]
pub(super) struct Queueing {
    /// Of all peers, in either direction.
    any: Agreed,
    /// The sum of this tick's surprises, and their number.
    surprises: (Span, i64),
    /// The longest that any one node has seen in this tick.
    by_node: Span,
    /// How many envelopes in a row have come with no wait.
    unqueued: u32,
    /// The latest that its own ticks have been, fading.
    stall: Span,
    to_nodes: Peak,
    /// The word of clients alone moves no takeover and no refusal.
    to_clients: Peak,
    /// The worst of that, fading slowly.
    past: Span,
    /// The longest that its own window has made the queue, fading.
    backlog: Span,
    /// The mean wait of its envelopes beyond what the window expects, which rises faster than it falls.
    standing: Span,
    /// Since a queue has stood: for how many ticks in a row nothing has waited.
    stood_ago: Option<u32>,
}

impl Queueing {
    /// An envelope from or to a peer has `waited` so long. A shard whose replicas share a link hears only from clients.
    pub(super) fn observe_wait(&mut self, peer: Peer, waited: Span) {
        self.any.observe(peer, waited);
        if matches!(peer, Peer::Node(_)) {
            self.by_node = self.by_node.max(waited);
        }
    }

    /// An envelope from a node has taken this much longer than at best, for whatever reason.
    pub(super) fn observe_arrival(&mut self, waited: Span, jitter_max: Span) {
        self.unqueued = if waited > USUAL / 2 { 0 } else { self.unqueued.saturating_add(1) };
        // The worst of a spell of jitter passes for a queue, and a follower that still allowed for it would lose a stop.
        if self.unqueued >= UNQUEUED_ENOUGH && jitter_max > LONG / 2 {
            (self.to_nodes, self.to_clients, self.backlog) = Default::default();
        }
    }

    pub(super) fn observe_surprise(&mut self, surprise: Span) {
        self.surprises = (self.surprises.0 + surprise, self.surprises.1 + 1);
    }

    /// How much of any wait may be this thread's own doing.
    pub(super) fn own_delay(&self) -> Span {
        self.stall * 2
    }

    /// The window knows of a queue before any peer can.
    pub(super) fn observe_backlog(&mut self, backlog: Span) {
        self.backlog = self.backlog.max(backlog - self.stall);
    }

    pub(super) fn forget_backlog(&mut self) {
        self.backlog = Span::ZERO;
    }

    /// `elapsed` is the time since the last, which is longer if the process has rested.
    pub(super) fn observe_tick(&mut self, late: Span, elapsed: Span, tick: Span) {
        self.stall = faded(self.stall, elapsed, STALL_FADES_IN).max(late.min(self.stall * 2 + tick));
        self.backlog =
            faded(self.backlog, elapsed, if self.backlog > LONG { FADES_IN / 8 } else { FADES_IN });
        let [any, by_node] = [self.any.take(), std::mem::take(&mut self.by_node)]
            .map(|waited| (waited - self.own_delay()).max(Span::ZERO));
        for (peak, waited) in [(&mut self.to_nodes, any.min(by_node)), (&mut self.to_clients, any)] {
            // One hiccup counts for at most two ticks.
            let waited = waited.min(peak.remembered * 2 + tick * 2).min(QUEUE_MAX);
            peak.pass(elapsed);
            peak.observe(waited);
        }
        self.past = faded(self.past, elapsed, PAST_FADES_IN).max(self.to_clients.present.min(PAST_MAX));
        let (sum, count) = std::mem::take(&mut self.surprises);
        self.standing = faded(self.standing, if count == 0 { elapsed } else { elapsed - tick }, FADES_IN);
        let sample = if count == 0 { any } else { (sum / count).max(Span::ZERO) };
        if count > 0 {
            let sample = sample.min(STANDING_MAX).min(self.standing * 2 + tick);
            self.standing += (sample - self.standing) / if sample > self.standing { 8 } else { 16 };
        }
        self.stood_ago = match sample > USUAL / 4 {
            true => (self.stood_ago.is_some() || self.stands()).then_some(0),
            false => self.stood_ago.map(|ticks| ticks + 1).filter(|ticks| *ticks < STAYED_AWAY_TICKS.end),
        };
        if self.has_vanished() {
            self.standing = Span::ZERO;
        }
    }

    /// What one hop may take beyond its best. It rises at once, and is zero on a calm link.
    pub(super) fn longest(&self) -> Span {
        let peers = if self.backlog > USUAL { self.to_nodes.remembered } else { Span::ZERO };
        self.to_nodes.expected().max(self.backlog.max(peers) - USUAL)
    }

    /// As much of that as peers' words bear out. The window's own backlog follows from its guess at the link's rate, and
    /// so is no proof of that guess.
    pub(super) fn borne_out(&self) -> Span {
        self.longest().min(self.to_nodes.remembered * BACKLOG_TIMES_SEEN)
    }

    /// What a hop to a client may take beyond its best.
    pub(super) fn longest_to_clients(&self) -> Span {
        let latest = (self.any.second - self.own_delay()).min(self.to_clients.remembered * 2 + LONG) - USUAL;
        self.longest().max(self.to_clients.expected()).max(latest)
    }

    /// The same over the last seconds, up to a limit.
    pub(super) fn past(&self) -> Span {
        self.past - USUAL
    }

    pub(super) fn pressures(&self) -> impl Iterator<Item = Pressure> {
        let queued = BEARABLE.iter().filter(|_| self.standing > USUAL / 4);
        queued.map(|&(reaches, bearable)| {
            // The mean outlasts a stop's queue by 200 ms, which control should not pay for.
            let is_control = reaches == Priority::Control;
            let queue = if is_control { self.standing.min(self.to_nodes.present) } else { self.standing };
            Pressure::of(queue, bearable, reaches)
        })
    }

    /// Whether a queue that stood has just gone altogether. Refusals leave some, so its cause was another and is over.
    pub(super) fn has_vanished(&self) -> bool {
        self.stood_ago.is_some_and(|ticks| VANISHED_TICKS.contains(&ticks))
    }

    /// The least urgent priority that need no longer be refused, since the queue has gone.
    pub(super) fn lets_back(&self) -> Option<Priority> {
        let has_stayed_away = STAYED_AWAY_TICKS.contains(&self.stood_ago?);
        self.has_vanished().then_some(Priority::Normal).or(has_stayed_away.then_some(Priority::Bulk))
    }

    /// Whether peers have lately seen packets wait, as they would if the window's forecast is right.
    pub(super) fn is_seen(&self) -> bool {
        self.to_clients.remembered > USUAL
    }

    /// The same within the last few ticks.
    pub(super) fn is_present(&self) -> bool {
        self.to_clients.present > USUAL
    }

    /// Whether its own packets all wait for longer than the window would let them.
    pub(super) fn stands(&self) -> bool {
        self.standing > STANDS_FROM
    }
}

/// What is left of something that loses its whole in about `over`.
pub(in crate::net) fn faded(span: Span, elapsed: Span, over: Span) -> Span {
    Span((span.0 as f64 * (1.0 - elapsed.0.clamp(0, over.0) as f64 / over.0 as f64)) as i64)
}

#[cfg(test)]
mod tests {
    use super::*;

    const TICK: Span = Span::millis(10);

    /// For so many ticks, each this `late`, the first `slow` of three nodes see waits of 12 ms.
    fn run(queueing: &mut Queueing, ticks: u32, slow: u32, late: Span) -> (Span, bool) {
        for _ in 0..ticks {
            for node in 0..3 {
                queueing
                    .observe_wait(Peer::Node(crate::NodeId(node)), Span::millis(12) * i64::from(node < slow));
            }
            queueing.observe_surprise(Span::millis(12) * i64::from(slow > 1) - queueing.own_delay());
            queueing.observe_tick(late, TICK, TICK);
        }
        (queueing.longest(), queueing.stands())
    }

    #[test]
    fn a_queue_counts_within_a_few_ticks_and_is_forgotten_once_it_is_over() {
        let mut queueing = Queueing::default();
        assert_eq!(run(&mut queueing, 3, 3, Span::ZERO), (Span::millis(10), true));
        assert_eq!(run(&mut queueing, 15, 0, Span::ZERO), (Span::ZERO, false));
    }

    #[test]
    fn the_word_of_clients_alone_delays_only_what_is_repeated_to_them() {
        let mut queueing = Queueing::default();
        (0..2).for_each(|id| queueing.observe_wait(Peer::Client(crate::ClientId(id)), Span::millis(12)));
        queueing.observe_tick(Span::ZERO, TICK, TICK);
        assert_eq!((queueing.longest(), queueing.longest_to_clients()), (Span::ZERO, Span::millis(10)));
    }

    #[test]
    fn a_backlog_that_no_peer_has_seen_proves_no_queue() {
        let mut queueing = Queueing::default();
        queueing.observe_backlog(Span::millis(30));
        assert_eq!((queueing.longest(), queueing.borne_out()), (Span::millis(28), Span::ZERO));
        run(&mut queueing, 1, 3, Span::ZERO);
        assert_eq!(queueing.borne_out(), queueing.longest());
    }

    #[test]
    fn one_slow_peer_is_no_queue() {
        assert_eq!(run(&mut Queueing::default(), 100, 1, Span::ZERO), (Span::ZERO, false));
    }

    #[test]
    fn a_machine_whose_threads_are_late_has_no_queue() {
        let mut queueing = Queueing::default();
        queueing.observe_tick(Span::millis(6), TICK, TICK);
        queueing.observe_backlog(Span::millis(7));
        assert_eq!(run(&mut queueing, 100, 3, Span::millis(6)), (Span::ZERO, false));
    }
}
