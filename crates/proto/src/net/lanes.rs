//! Whether each of a link's lanes gets through. A firewall may pass only some ports, and an unused lane shows nothing.

use super::{CONNECT_EVERY, Net, frame::Frame, link::LANES};
use crate::{Lane, NodeId, Peer, Span, Transmit};

/// A lane that has brought nothing for this long is asked for.
const ASK_AFTER: Span = Span::millis(1500);
const ASK_EVERY: Span = Span(CONNECT_EVERY.0 * 4);

impl Net {
    /// Has a fellow replica send on the lanes on which it has been quiet.
    pub(crate) fn try_lanes(&mut self, node: NodeId) {
        let (now, to) = (self.now(), Peer::Node(node));
        let Some(link) = self.links.get_mut(&to).filter(|link| link.is_open()) else { return };
        let quiet = link.heard_on.map(|heard| now - heard >= ASK_AFTER);
        if quiet.contains(&true) && now - link.lanes_asked >= ASK_EVERY {
            // The first question can wait for company.
            let is_first = now - link.lanes_asked >= ASK_AFTER && !quiet[Lane::Lazy as usize];
            link.lanes_asked = now;
            let lane = if is_first { Lane::Lazy } else { Lane::Prompt };
            self.send(to, self.step.at_once(lane), Frame::TryLanes(quiet));
        }
    }

    /// An envelope of its own for each, since a queued one could ride along on another lane.
    pub(super) fn show_lanes(&mut self, to: Peer, wanted: [bool; 3]) {
        let (now, drift_ppm) = (self.now(), self.drift_ppm());
        let Some(link) = self.links.get_mut(&to) else { return };
        for lane in LANES.into_iter().filter(|&lane| wanted[lane as usize]) {
            let bytes = link.header(now, drift_ppm, lane).to_vec();
            self.transmits.push_back(Transmit::Envelope { to, lane, bytes });
        }
    }

    /// The lanes on which a node has not been heard for this long.
    pub(crate) fn silent_lanes(&self, node: NodeId, span: Span) -> Vec<Lane> {
        let link = self.links.get(&Peer::Node(node));
        let is_silent =
            |&lane: &Lane| link.is_none_or(|link| self.now() - link.heard_on[lane as usize] > span);
        LANES.into_iter().filter(is_silent).collect()
    }
}
