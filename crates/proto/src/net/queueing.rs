//! How long packets wait in the queues of links. Every wait for an answer follows this, and so does the shedder.
//!
//! Where packets queue, a silent peer is far more likely to be late than lost, and each repeat, copy or takeover
//! lengthens the queue. The receiver of an envelope knows how much longer than at best it took, and says so in its next
//! header. So a process learns of its own link even where it shares that with others, and at no packet's cost.
//!
//! - One slow peer is a reason to act and not to wait, so a sample counts only as far as another node's agrees.
//! - A thread that loses its core after stamping an envelope makes that look queued. So samples count only beyond what
//!   this process's own ticks have lately been late by. A machine that is short only of processor time has no queue here.
//!
//! No promise rests on this. It only moves repeats, takeovers and refusals.

use crate::{NodeId, Priority, Span, shedder::Pressure};

/// Jitter, and what the window itself lets queue.
const USUAL: Span = Span::millis(2);
/// The worst is forgotten in about this time.
const FADES_IN: Span = Span::millis(500);
const STALL_FADES_IN: Span = Span::secs(2);
/// The standing queue beyond which each priority gives way.
const BEARABLE: [(Priority, Span); 3] = [
    (Priority::Bulk, Span::micros(2500)),
    (Priority::Normal, Span::millis(4)),
    (Priority::Control, Span::millis(8)),
];
/// However long the queues, a dead peer is noticed in the end.
const QUEUE_MAX: Span = Span::secs(1);

/// The longest wait that two nodes have agreed on in this tick.
#[derive(Debug, Default)]
pub(super) struct Agreed {
    worst: Span,
    /// The last sample's node and wait, and the wait of the last from another.
    last: (Option<NodeId>, Span, Span),
}

impl Agreed {
    pub(super) fn observe(&mut self, from: NodeId, waited: Span) {
        let (sender, own, other) = self.last;
        let other = if sender == Some(from) { other } else { own };
        (self.last, self.worst) = ((Some(from), waited, other), self.worst.max(waited.min(other)));
    }

    pub(super) fn take(&mut self) -> Span {
        std::mem::take(&mut self.worst)
    }
}

#[derive(Debug, Default)]
pub(super) struct Queueing {
    incoming: Agreed,
    outgoing: Agreed,
    /// The latest that its own ticks have been, fading.
    stall: Span,
    /// The longest wait in either direction, fading.
    worst: Span,
    /// The mean of its own envelopes' longest wait in each tick, which rises faster than it falls.
    standing: Span,
}

impl Queueing {
    /// An envelope has `waited` so long, and says how long those to its sender have.
    pub(super) fn observe_envelope(&mut self, from: NodeId, waited: Span, ours: Option<Span>) {
        self.incoming.observe(from, waited);
        ours.into_iter().for_each(|ours| self.outgoing.observe(from, ours));
    }

    /// The window knows of a queue before any peer can.
    pub(super) fn observe_backlog(&mut self, backlog: Span) {
        self.worst = self.worst.max(backlog - self.stall);
    }

    /// `elapsed` is the time since the last, which is longer if the process has rested.
    pub(super) fn observe_tick(&mut self, late: Span, elapsed: Span, tick: Span) {
        self.stall = faded(self.stall, elapsed, STALL_FADES_IN).max(late.min(self.stall * 2 + tick));
        let [incoming, outgoing] = [&mut self.incoming, &mut self.outgoing]
            .map(|waits| (waits.take() - self.stall * 2).clamp(Span::ZERO, QUEUE_MAX));
        // Each doubles at most in a tick, so that one hiccup counts for little.
        let sample = incoming.max(outgoing).min(self.worst * 2 + tick / 2);
        self.worst = faded(self.worst, elapsed, FADES_IN).max(sample);
        let sample = outgoing.min(self.standing * 2 + tick);
        self.standing = faded(self.standing, elapsed - tick, FADES_IN);
        self.standing += (sample - self.standing) / if sample > self.standing { 8 } else { 16 };
    }

    /// What one hop may take beyond its best. It rises at once, and is zero on a calm link.
    pub(super) fn longest(&self) -> Span {
        (self.worst - USUAL).max(Span::ZERO)
    }

    pub(super) fn pressures(&self) -> impl Iterator<Item = Pressure> {
        let queued = BEARABLE.iter().filter(|_| self.is_seen());
        queued.map(|&(reaches, bearable)| Pressure::of(self.standing, bearable, reaches))
    }

    /// Whether its own packets wait at all, tick after tick.
    pub(super) fn is_seen(&self) -> bool {
        self.standing > USUAL / 4
    }

    /// Whether they wait for longer than the window would let them.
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
    fn a_queue_counts_within_a_few_ticks_and_is_forgotten_within_a_second() {
        let mut queueing = Queueing::default();
        assert_eq!(run(&mut queueing, 3, 3, Span::ZERO), (Span::millis(10), true));
        assert_eq!(run(&mut queueing, 100, 0, Span::ZERO), (Span::ZERO, false));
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
