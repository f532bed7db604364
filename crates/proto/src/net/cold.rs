//! A message on a link whose clock sample is so old that drift would make it seem expired.

use super::{Net, SendBy, link::Link, sampling::FRESH_FOR};
use crate::{Instant, Lane, NodeId, Peer, Span, Transmit, wire::Party};

/// A stop waits for a fresh clock sample if drift may have added this much doubt.
const DOUBT_MAX: Span = Span::millis(3);
/// A peer that cannot answer may still hear, so the stop then leaves without one.
const PATIENCE: Span = Span::millis(6);

/// Beyond a round trip.
const ASK_AGAIN_AFTER: Span = Span::millis(1);

impl Link {
    /// An older request says nothing of the peer today: it may have been lost in a fault that is long over.
    fn awaits_sample(&self, now: Instant) -> bool {
        self.pinged > self.heard && now - self.pinged < FRESH_FOR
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
        let silent = now - link.heard;
        if silent < FRESH_FOR * 2 || silent.ppm(4 * drift_ppm) < slack() / if is_short { 2 } else { 4 } {
            return false;
        } else if !link.awaits_sample(now) {
            link.pinged = now;
        } else if now - link.pinged >= self.step.tick {
            // A peer that does not answer may still hear.
            return false;
        } else if now - link.offered < link.width.unwrap_or_default() + ASK_AGAIN_AFTER + queues {
            return true;
        }
        let bytes = link.greeting(now, drift_ppm);
        self.transmits.push_back(Transmit::Envelope { to: peer, lane: Lane::Prompt, bytes });
        true
    }

    /// When a safety frame should leave for this node. Asks for a sample if it has to wait.
    pub(super) fn warm_up(&mut self, node: NodeId, send_by: SendBy) -> SendBy {
        let (to, now, drift_ppm) = (Peer::Node(node), self.now(), self.drift_ppm());
        let Some(link) = self.links.get_mut(&to).filter(|link| link.is_open()) else { return send_by };
        if (now - link.sampled).ppm(4 * drift_ppm) < DOUBT_MAX {
            return send_by;
        }
        if !link.awaits_sample(now) && now - link.pinged > PATIENCE {
            link.pinged = now;
            let bytes = link.greeting(now, drift_ppm);
            self.transmits.push_back(Transmit::Envelope { to, lane: Lane::Safety, bytes });
        }
        SendBy { at: send_by.at.max(link.pinged + PATIENCE), ..send_by }
    }
}
