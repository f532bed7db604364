//! Whether each of a link's lanes gets through. A firewall may pass only some ports, and an unused lane shows nothing.

use super::{
    CONNECT_EVERY, Net,
    frame::{Frame, Header},
    link::{LANES, Link},
};
use crate::{Lane, NodeId, Peer, Span, Transmit};

/// A lane that has brought nothing for this long is asked for.
const ASK_AFTER: Span = Span::millis(1500);
const ASK_EVERY: Span = Span(CONNECT_EVERY.0 * 4);
const ANSWER_WITHIN: Span = Span::secs(1);

impl Net {
    /// Has a fellow replica send on the lanes on which it has been quiet.
    pub(crate) fn try_lanes(&mut self, node: NodeId) {
        let (now, to) = (self.now(), Peer::Node(node));
        if to == self.me {
            return;
        }
        let link = self.links.get_or_insert_with(to, Link::new);
        let quiet = link.heard_on.map(|heard| now - heard >= ASK_AFTER);
        if !quiet.contains(&true) {
            link.asked_in_vain = Span::ZERO;
        } else if now - link.lanes_asked >= ASK_EVERY {
            let since = now - std::mem::replace(&mut link.lanes_asked, now);
            link.asked_in_vain = if since < ASK_AFTER { link.asked_in_vain + since } else { Span::ZERO };
            if !link.is_open() {
                return self.keep_warm(node);
            }
            // The first question can wait for company.
            let lane =
                if since >= ASK_AFTER && !quiet[Lane::Lazy as usize] { Lane::Lazy } else { Lane::Prompt };
            self.send(to, self.step.at_once(lane), Frame::TryLanes(quiet));
        }
    }

    /// Whether it has had the time to answer for its quiet lanes. Until then their silence shows nothing.
    pub(crate) fn has_tried_lanes(&self, node: NodeId) -> bool {
        self.links.get(&Peer::Node(node)).is_some_and(|link| link.asked_in_vain >= ANSWER_WITHIN)
    }

    pub(super) fn show_lanes(&mut self, to: Peer, wanted: [bool; 3]) {
        for lane in LANES.into_iter().filter(|&lane| wanted[lane as usize]) {
            self.send_alone(to, lane, None);
        }
    }

    /// Sends an envelope on this very lane, if the link is open. A queued frame could ride along on another lane.
    pub(crate) fn send_alone(&mut self, to: Peer, lane: Lane, frame: Option<&Frame>) {
        let (now, drift_ppm) = (self.now(), self.drift_ppm());
        let Some(link) = self.links.get_mut(&to).filter(|link| link.is_open()) else { return };
        let mut bytes = link.header(now, drift_ppm, lane).to_vec();
        match frame {
            Some(frame) => crate::codec::append(frame, &mut bytes),
            None => Header::mark_as_routine(&mut bytes),
        }
        self.transmits.push_back(Transmit::Envelope { to, lane, bytes });
    }

    /// Sends an envelope on the prompt lane, unless one has left there `within` this time.
    pub(crate) fn open_prompt_lane(&mut self, node: NodeId, within: Span) {
        let to = Peer::Node(node);
        if self.links.get(&to).is_some_and(|link| self.now() - link.prompt_sealed >= within) {
            self.send_alone(to, Lane::Prompt, None);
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
