//! How long packets wait in the queues of links. Every wait for an answer follows this, and so does the shedder.
//!
//! Where packets queue, a silent peer is far more likely to be late than lost, and each repeat, copy or takeover
//! lengthens the queue. The receiver of an envelope knows how much longer than at best it took, and says so in its next
//! header. So a process learns of its own link even where it shares that with others, and at no packet's cost.
//!
//! - One slow peer is a reason to act and not to wait, so a sample counts only as far as another peer's agrees.
//! - A thread that loses its core after stamping an envelope makes that look queued. So samples count only beyond what
//!   this process's own ticks have lately been late by. A machine that is short only of processor time has no queue here.
//!
//! No promise rests on this. It only moves repeats, takeovers and refusals.

use std::ops::Range;

use crate::{NodeId, Peer, Priority, Span, shedder::Pressure};

/// Jitter, and what the window itself lets queue.
const USUAL: Span = Span::millis(2);
/// The worst is forgotten in about this time.
const FADES_IN: Span = Span::millis(500);
/// What is beyond this is forgotten sooner, so that all is back to normal within 2 s of any queue.
const LONG: Span = Span::millis(16);
/// A queue has vanished in these ticks without a wait.
const VANISHED_TICKS: Range<u32> = 12..36;
const STANDING_MAX: Span = Span::millis(64);
const PRESENT_FOR: Span = Span::millis(40);
/// Queues recur once they have formed three times in a second, and for as long as one does each second.
const RECURS: Span = Span::secs(2);
/// The shedder has refused all that it can well before this.
const PATH_AFTER: Span = Span::millis(800);
const STALL_FADES_IN: Span = Span::secs(2);
/// The standing queue beyond which each priority gives way.
const BEARABLE: [(Priority, Span); 3] = [
    (Priority::Bulk, Span::micros(2500)),
    (Priority::Normal, Span::millis(4)),
    (Priority::Control, Span::millis(8)),
];
/// However long the queues, a dead peer is noticed in the end.
const QUEUE_MAX: Span = Span::secs(1);

/// The longest wait that two peers have agreed on in this tick. Those that share a link with this one see none.
#[derive(Debug, Default)]
struct Agreed {
    /// The longest of all, and whose it is.
    first: (Span, Option<Peer>),
    second: Span,
    /// How many have spoken, up to two.
    peers: u8,
}

impl Agreed {
    fn observe(&mut self, from: Peer, waited: Span) {
        if self.first.1 != Some(from) {
            self.peers = (self.peers + 1).min(2);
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
    /// A second for each time that a queue has formed, less the time that has passed.
    recurrence: Span,
}

impl Peak {
    fn pass(&mut self, elapsed: Span) {
        let fades_in = if self.remembered > LONG { FADES_IN / 8 } else { FADES_IN };
        self.remembered = faded(self.remembered, elapsed, fades_in);
        self.present = faded(self.present, elapsed, PRESENT_FOR);
        self.recurrence = (self.recurrence - elapsed).max(Span::ZERO);
    }

    fn observe(&mut self, waited: Span) {
        if self.present <= USUAL / 2 && waited > USUAL {
            self.recurrence = (self.recurrence + Span::secs(1)).min(RECURS * 3 / 2);
        }
        (self.present, self.remembered) = (self.present.max(waited), self.remembered.max(waited));
    }

    /// Queues that keep forming, as each stop's does, will form again. One spell says nothing once it is over.
    fn expected(&self) -> Span {
        (if self.recurrence > RECURS { self.remembered } else { self.present } - USUAL).max(Span::ZERO)
    }
}

#[derive(Debug, Default)]
pub(super) struct Queueing {
    /// Of all peers, in either direction.
    any: Agreed,
    /// Of its own envelopes to nodes.
    outgoing: Agreed,
    /// The longest that any one node has seen in this tick.
    by_node: Span,
    /// The latest that its own ticks have been, fading.
    stall: Span,
    to_nodes: Peak,
    /// The word of clients alone moves no takeover and no refusal.
    to_clients: Peak,
    /// The longest that its own window has made the queue, fading.
    backlog: Span,
    /// The mean wait that all its envelopes have, which rises faster than it falls.
    standing: Span,
    /// A wait that has hardly changed for this long.
    steady: (Span, Span),
    /// What no refusal has changed, and so is a longer path and no queue.
    path: Span,
    /// Since a queue has stood: for how many ticks in a row nothing has waited.
    stood_ago: Option<u32>,
}

impl Queueing {
    /// An envelope from or to this node has `waited` so long. The last few to it have all waited for `lasting`.
    pub(super) fn observe_envelope(&mut self, from: NodeId, waited: Span, lasting: Option<Span>) {
        self.any.observe(Peer::Node(from), waited);
        self.by_node = self.by_node.max(waited);
        lasting.into_iter().for_each(|lasting| self.outgoing.observe(Peer::Node(from), lasting));
    }

    /// A client on a wire says how long envelopes to it have waited. A shard whose replicas share a link hears no other word.
    pub(super) fn observe_client(&mut self, from: Peer, ours: Span) {
        self.any.observe(from, ours);
    }

    /// The window knows of a queue before any peer can.
    pub(super) fn observe_backlog(&mut self, backlog: Span) {
        self.backlog = self.backlog.max(backlog - self.stall);
    }

    /// `elapsed` is the time since the last, which is longer if the process has rested.
    pub(super) fn observe_tick(&mut self, late: Span, elapsed: Span, tick: Span) {
        self.stall = faded(self.stall, elapsed, STALL_FADES_IN).max(late.min(self.stall * 2 + tick));
        self.backlog =
            faded(self.backlog, elapsed, if self.backlog > LONG { FADES_IN / 8 } else { FADES_IN });
        let is_told = self.outgoing.peers > 1;
        let [any, outgoing, by_node] =
            [self.any.take(), self.outgoing.take(), std::mem::take(&mut self.by_node)]
                .map(|waited| (waited - self.stall * 2).max(Span::ZERO));
        for (peak, waited) in [(&mut self.to_nodes, any.min(by_node)), (&mut self.to_clients, any)] {
            // One hiccup counts for at most two ticks.
            let waited = waited.min(peak.remembered * 2 + tick * 2).min(QUEUE_MAX);
            peak.pass(elapsed);
            peak.observe(waited);
        }
        if is_told {
            let (wait, lasted) = self.steady;
            let is_steady = (outgoing - wait).max(wait - outgoing) <= USUAL + wait / 32;
            self.steady = if is_steady { (wait, lasted + elapsed) } else { (outgoing, Span::ZERO) };
            if self.steady.1 > PATH_AFTER && outgoing > USUAL {
                self.path = self.path.max(outgoing + USUAL / 2);
            } else if outgoing < self.path / 2 {
                self.path = outgoing;
            }
        }
        let sample = (outgoing - self.path).clamp(Span::ZERO, STANDING_MAX).min(self.standing * 2 + tick);
        self.standing = faded(self.standing, elapsed - tick, FADES_IN);
        self.standing += (sample - self.standing) / if sample > self.standing { 8 } else { 16 };
        self.stood_ago = match sample > USUAL / 4 {
            true => (self.stood_ago.is_some() || self.stands()).then_some(0),
            false => self.stood_ago.map(|ticks| ticks + 1).filter(|ticks| *ticks < VANISHED_TICKS.end),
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

    /// The same for a hop to a client.
    pub(super) fn longest_to_clients(&self) -> Span {
        self.longest().max(self.to_clients.expected())
    }

    pub(super) fn pressures(&self) -> impl Iterator<Item = Pressure> {
        let queued = BEARABLE.iter().filter(|_| self.standing > USUAL / 4);
        queued.map(|&(reaches, bearable)| Pressure::of(self.standing, bearable, reaches))
    }

    /// Whether a queue that stood has just gone altogether. Refusals leave some, so its cause was another and is over.
    pub(super) fn has_vanished(&self) -> bool {
        self.stood_ago.is_some_and(|ticks| VANISHED_TICKS.contains(&ticks))
    }

    /// Whether peers have lately seen packets wait, as they would if the window's forecast is right.
    pub(super) fn is_seen(&self) -> bool {
        self.to_clients.remembered > USUAL
    }

    /// Whether its own packets all wait for longer than the window would let them.
    pub(super) fn stands(&self) -> bool {
        self.standing > USUAL
    }
}

/// What is left of something that loses its whole in about `over`.
pub(super) fn faded(span: Span, elapsed: Span, over: Span) -> Span {
    Span((span.0 as f64 * (1.0 - elapsed.0.clamp(0, over.0) as f64 / over.0 as f64)) as i64)
}

#[cfg(test)]
mod tests {
    use super::*;

    const TICK: Span = Span::millis(10);

    /// For so many ticks, each this `late`, the first `slow` of three nodes see waits of 12 ms both ways.
    fn run(queueing: &mut Queueing, ticks: u32, slow: u32, late: Span) -> (Span, bool) {
        for _ in 0..ticks {
            for node in 0..3 {
                let waited = Span::millis(12) * i64::from(node < slow);
                queueing.observe_envelope(NodeId(node), waited, Some(waited));
            }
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
    fn queues_that_keep_forming_are_expected_to_form_again() {
        let mut queueing = Queueing::default();
        for _ in 0..3 {
            run(&mut queueing, 1, 3, Span::ZERO);
            run(&mut queueing, 15, 0, Span::ZERO);
        }
        assert!(queueing.longest() > Span::millis(5));
        assert_eq!(run(&mut queueing, 100, 0, Span::ZERO), (Span::ZERO, false));
    }

    #[test]
    fn a_wait_that_never_changes_is_a_longer_path() {
        assert_eq!(run(&mut Queueing::default(), 100, 3, Span::ZERO), (Span::millis(10), false));
    }

    #[test]
    fn the_word_of_clients_alone_delays_only_what_is_repeated_to_them() {
        let mut queueing = Queueing::default();
        (0..2).for_each(|id| queueing.observe_client(Peer::Client(crate::ClientId(id)), Span::millis(12)));
        queueing.observe_tick(Span::ZERO, TICK, TICK);
        assert_eq!((queueing.longest(), queueing.longest_to_clients()), (Span::ZERO, Span::millis(10)));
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
