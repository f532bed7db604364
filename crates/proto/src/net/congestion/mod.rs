//! The one owner of all that a process believes about the queues on its links.
//!
//! Each envelope is a [departure](departures), and its receiver says how long it [waited](waits). That word updates the
//! [way](way) to that peer, and then gives three answers:
//!
//! | To | Answer | From |
//! |---|---|---|
//! | timers | how long a packet may wait, for whatever cause | [`queueing`] |
//! | the [window](super::window) | a pace | the [`gauge`] |
//! | the [shedder](crate::shedder) | pressures | the window's use, a standing queue, and [`jams`] |
//!
//! The last two see only the part of a wait that the [`bottleneck`] lays at this process's door.
//!
//! No promise rests on any of this. It only moves repeats, takeovers and refusals.

mod bottleneck;
mod departures;
mod gauge;
mod jams;
mod queueing;
#[cfg(test)]
mod tests;
mod waits;
mod way;

use self::{
    bottleneck::Bottleneck,
    departures::{Departures, Forecast},
    gauge::Gauge,
    jams::Jams,
    queueing::Queueing,
    waits::Waits,
};
pub(super) use self::{
    gauge::{Pace, Traffic},
    queueing::faded,
    way::Way,
};
use super::Net;
use crate::{Instant, Lane, NodeId, Peer, Span};

/// A wire's longest round trip.
const NEAR: Span = Span::millis(3);
const NARROW_QUEUE: Span = Span::millis(4);
pub(super) const BACK_OFF_MAX: Span = Span::secs(1);
/// Word of an envelope comes within this time, beside the queues each way.
const TOLD_WITHIN: Span = Span::millis(150);

#[derive(Debug, Default)]
pub(super) struct Congestion {
    departures: Departures,
    waits: Waits,
    bottleneck: Bottleneck,
    gauge: Gauge,
    queueing: Queueing,
    jams: Jams,
    /// When the latest envelope from a node came, and how long it had waited.
    last_wait: (Instant, Span),
}

impl Congestion {
    /// An envelope from a node, with this number, lane and time of arrival, has `waited` so much longer than at best.
    pub(super) fn observe_arrival(
        &mut self,
        now: Instant,
        (from, way): (Peer, &mut Way),
        (number, lane, at): (u16, Lane, Instant),
        waited: Span,
    ) {
        way.overtaken_by(number, lane, at).into_iter().for_each(|by| self.waits.observe_overtaken(by));
        self.last_wait = (now, waited - self.waits.jitter_max());
        self.queueing.observe_wait(from, self.last_wait.1);
        self.queueing.observe_arrival(waited, self.waits.jitter_max());
    }

    /// The window knows of a queue before any peer can.
    pub(super) fn observe_backlog(&mut self, backlog: Span) {
        self.queueing.observe_backlog(backlog);
    }

    /// Whether peers have lately seen packets wait.
    pub(super) fn is_queue_seen(&self) -> bool {
        self.queueing.is_seen()
    }
}

impl Net {
    /// An envelope leaves, which was stamped at `sealed`. Gives its number.
    pub(super) fn depart(&mut self, to: Peer, lane: Lane, bytes: usize, sealed: Instant) -> u16 {
        let (now, traffic) = (self.now(), Traffic::of(bytes));
        let forecast = Forecast {
            is_clear: self.window.is_clear(now),
            held: now - sealed,
            expected: self.window.count(now, bytes),
            own_max: self.congestion.bottleneck.count(now, traffic),
        };
        if self.is_rate_real() {
            self.congestion.queueing.observe_backlog(self.window.backlog());
        }
        self.congestion.departures.add(now, to, lane, traffic, forecast)
    }

    /// Sums up a tick that is `late`, and came so long after the last.
    pub(super) fn judge_congestion(&mut self, late: Span, elapsed: Span) {
        self.congestion.waits.pass(elapsed);
        self.congestion.queueing.observe_tick(late, elapsed, self.step.tick);
        self.congestion.bottleneck.pass(elapsed);
        self.judge_sharing();
        self.judge_jams();
        if !self.is_rate_real() {
            self.congestion.queueing.forget_backlog();
        }
        let (now, Congestion { gauge, queueing, .. }) = (self.now(), &mut self.congestion);
        if queueing.stands() {
            gauge.note_standing(elapsed);
        }
        if queueing.has_vanished() && !queueing.is_present() {
            gauge.forget_spell();
        }
        if !queueing.is_seen() {
            gauge.pass(elapsed);
        }
        self.window.keep_to(now, gauge.pace());
        if queueing.is_seen() {
            self.window.note_queue();
        }
        self.congestion.departures.forget_before(now - elapsed - TOLD_WITHIN - self.gateway_queue() * 3);
    }

    /// Gives the shedder this tick's pressures.
    pub(super) fn shed(&mut self, elapsed: Span) {
        let (now, Congestion { queueing, jams, .. }) = (self.now(), &self.congestion);
        // A client has no log to keep clear, and its window ranks what it sends.
        let is_node = matches!(self.me, Peer::Node(_));
        let used = self.window.pressures().filter(|_| is_node && queueing.is_seen());
        let of_link = queueing.pressures().chain(used).chain(jams.pressures(now));
        self.shedder.observe_tick(now, elapsed, self.load.pressures(), of_link);
        if let Some(priority) = queueing.lets_back().filter(|_| !self.load.is_short()) {
            self.shedder.relent(priority);
        }
    }

    /// Whether more is offered than the link carries.
    pub(super) fn is_congested(&self) -> bool {
        self.window.is_short() || self.congestion.queueing.stands()
    }

    /// A rate that is left over from a spell of delay must hold up no stop and no takeover.
    pub(super) fn is_rate_real(&self) -> bool {
        self.congestion.gauge.pace().is_sure || self.congestion.queueing.is_present()
    }

    /// How long a packet may now wait in queues on its way. It is zero on a calm link.
    pub(crate) fn link_queue(&self) -> Span {
        self.congestion.queueing.longest()
    }

    /// The same on its way to this node, whose own word may be that the queue is elsewhere.
    pub(crate) fn queue_to(&self, node: NodeId) -> Span {
        let link = self.links.get(&Peer::Node(node));
        if link.is_some_and(|it| it.way.has_long_been_unqueued(self.now())) {
            Span::ZERO
        } else {
            self.link_queue()
        }
    }

    /// Like [`link_queue`](Self::link_queue), or else by the word of the latest envelope alone. A gateway hears too little for two peers to agree.
    pub(crate) fn hinted_queue(&self) -> Span {
        let (at, waited) = self.congestion.last_wait;
        let hint = if self.now() - at < BACK_OFF_MAX { waited - NARROW_QUEUE } else { Span::ZERO };
        self.link_queue().max(hint.min(BACK_OFF_MAX))
    }

    /// Whether the envelope that is being read has come from a node, and has met no queue.
    pub(crate) fn has_come_unqueued(&self) -> bool {
        let (at, waited) = self.congestion.last_wait;
        at == self.now() && waited < queueing::USUAL / 2
    }

    /// The same as [`link_queue`](Self::link_queue) on its way to a gateway.
    pub(crate) fn gateway_queue(&self) -> Span {
        self.congestion.queueing.longest_to_clients()
    }

    /// The longest of that in the last seconds. The next stop may well make the same queue.
    pub(crate) fn past_gateway_queue(&self) -> Span {
        self.gateway_queue().max(self.congestion.queueing.past())
    }

    /// Whether a link is as quick as a wire.
    pub(crate) fn is_near(&self, peer: Peer) -> bool {
        let own_time = if self.window.is_limit() { self.window.time_of(1) * 2 } else { Span::ZERO };
        self.links.get(&peer).and_then(|link| link.best_trip).is_some_and(|trip| trip <= NEAR + own_time)
    }

    pub(crate) fn is_queueing(&self) -> bool {
        self.link_queue() > Span::ZERO
    }

    /// What queues add to the wait for an answer to something that has been sent this many times before.
    pub(crate) fn back_off(&self, tries: u32) -> Span {
        (self.link_queue() * (2 << tries.min(8))).min(BACK_OFF_MAX)
    }

    /// What a plan should allow for the queues on each hop. A narrow link may fill at any moment.
    pub(crate) fn planned_queue(&self) -> Span {
        let is_narrow =
            self.window.is_in_use() && self.congestion.queueing.is_seen() && !self.load.is_waiting();
        let least = (NARROW_QUEUE * i64::from(is_narrow)).max(self.congestion.jams.planned_queue(self.now()));
        (self.link_queue() / 2 + self.congestion.waits.jitter_max() / 4).max(least)
    }
}
