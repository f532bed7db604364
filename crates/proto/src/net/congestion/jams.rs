//! What gives way where stops fill a link for many milliseconds at a time.
//!
//! All nodes of a zone answer a stop at once. If they share a link, each sends too little for its [window](crate::net::window)
//! to hold anything back, and hears of the common queue only once that has passed. So where packets have lately
//! queued, what does not brake a machine waits by the clock: it merges meanwhile, and the next stop's trips pass it.
//!
//! The mean queue of such a link is short, so it refuses little. But each packet that is on the link when two stops meet
//! makes the second later. So a queue that takes much of a stop's time presses on the shedder by itself.
//!
//! No promise rests on this. It only refuses, and delays frames, each for a bounded time.

use crate::{
    Instant, Lane, NodeId, Peer, Priority, Span,
    net::{Net, SendBy, frame::Frame},
    shedder::Pressure,
    wire::gateway::ToGateway,
};

/// The vouchers of a node's three replicas come within this time.
const VOUCHER_WAIT_MAX: Span = Span::micros(1500);
/// Leaves a command time for a long queue, before its gateway asks for the default stop.
const WAIT_MAX: Span = Span::millis(25);
const JAMMED_FROM: Span = Span::millis(4);
/// A stop's trips and commands have left the link by then.
const STOP_LASTS: Span = Span::millis(30);
/// A node that has passed on no stop for this long refuses nothing for their sake.
const STOPS_WITHIN: Span = Span::secs(1);
/// Each priority gives way after a queue of this length.
const THREATS: [(Priority, Span); 2] =
    [(Priority::Bulk, Span::millis(8)), (Priority::Normal, Span::millis(14))];
/// For this long, at this excess. The shedder then needs over a second to let everything through again.
const THREAT_LASTS: Span = Span::millis(500);
const THREAT_EXCESS: i32 = 400;
const THREATENED_HOP: Span = Span::millis(6);

#[derive(Debug)]
pub(super) struct Jams {
    /// When this node last sent a trip.
    tripped_at: Instant,
    /// When the queue last reached each of the [`THREATS`].
    threatened_at: [Instant; 2],
}

impl Default for Jams {
    fn default() -> Self {
        Self { tripped_at: Instant::LONG_AGO, threatened_at: [Instant::LONG_AGO; 2] }
    }
}

impl Jams {
    pub(super) fn note_trip(&mut self, now: Instant) {
        self.tripped_at = now;
    }

    pub(super) fn pressures(&self, now: Instant) -> impl Iterator<Item = Pressure> + use<> {
        let lasting =
            THREATS.into_iter().zip(self.threatened_at).filter(move |(_, at)| now - *at < THREAT_LASTS);
        lasting.map(|((reaches, _), _)| Pressure { excess: THREAT_EXCESS, reaches })
    }

    /// What a group should allow on each hop, since its words may meet the next stop.
    pub(super) fn planned_queue(&self, now: Instant) -> Span {
        self.pressures(now).next().map_or(Span::ZERO, |_| THREATENED_HOP)
    }
}

impl Net {
    /// Notes, on each tick, whether the queue of a shared link threatens stops.
    pub(super) fn judge_jams(&mut self) {
        if self.has_tripped_into_queue(STOPS_WITHIN) {
            let (now, queue) = (self.now(), self.gateway_queue());
            let reached = self
                .congestion
                .jams
                .threatened_at
                .iter_mut()
                .zip(THREATS)
                .filter(|(_, (_, from))| queue > *from);
            reached.for_each(|(at, _)| *at = now);
        }
    }

    /// Whether it has so lately sent a trip on a shared link, on which stops make queues.
    fn has_tripped_into_queue(&self, within: Span) -> bool {
        self.now() - self.congestion.jams.tripped_at < within
            && self.own_gateway_queue() > Span::ZERO
            && !self.load.is_waiting()
            && self.is_shared()
    }

    /// The longest queue towards gateways in the last seconds, as far as sending less would shorten it. Holding a frame
    /// back for noise would only make it later still.
    pub(in crate::net) fn own_gateway_queue(&self) -> Span {
        self.congestion.bottleneck.own_part(self.now(), self.past_gateway_queue())
    }

    /// When a frame should leave for a client.
    pub(in crate::net) fn behind_trips(&mut self, send_by: SendBy, frame: &Frame) -> SendBy {
        if matches!(frame, Frame::ToGateway(it) if matches!(it.word, ToGateway::Trips(_))) {
            self.congestion.jams.note_trip(self.now());
        }
        let queue = self.own_gateway_queue();
        // Waits for a core can pass for a queue.
        if queue <= Span::ZERO || self.load.is_waiting() {
            return send_by;
        }
        let wait = match (send_by.lane, frame) {
            (Lane::Safety, Frame::Receipt(_)) => (queue / 4).min(VOUCHER_WAIT_MAX),
            (Lane::Prompt, Frame::Receipt(it)) if it.stream.track.is_safety() => queue,
            (_, Frame::Braked { .. }) => queue,
            _ => return send_by,
        };
        SendBy { at: send_by.at + wait.min(WAIT_MAX), ..send_by }
    }

    /// Whether its envelopes now meet a long queue that others have made, or that a stop is making before any peer can
    /// say so. All that is less urgent than a control message sits that out.
    pub(in crate::net) fn is_jammed(&self) -> bool {
        self.congestion.waits.others_queue(self.now())
            && self.congestion.bottleneck.own_part(self.now(), self.gateway_queue()) > JAMMED_FROM
            || self.has_tripped_into_queue(STOP_LASTS)
    }

    /// Whether a node's overdue answer is probably in a queue: packets have lately queued, and it has ignored no ping.
    pub(in crate::net) fn is_only_late(&self, node: NodeId) -> bool {
        self.past_gateway_queue() > Span::ZERO
            && self.suspects.get(&Peer::Node(node)).is_none_or(|it| self.now() - it.since < self.patience())
    }
}
