//! A stop on a link whose clock sample is so old that drift would make it seem expired.

use super::{Haste, Net};
use crate::{Lane, NodeId, Peer, Span, Transmit};

/// A stop waits for a fresh clock sample if drift may have added this much doubt.
const DOUBT_MAX: Span = Span::millis(3);
/// A peer that cannot answer may still hear, so the stop then leaves without one.
const PATIENCE: Span = Span::millis(6);

impl Net {
    /// When a safety frame should leave for this node. Asks for a sample if it has to wait.
    pub(super) fn warm_up(&mut self, node: NodeId, haste: Haste) -> Haste {
        let (to, now, drift_ppm) = (Peer::Node(node), self.now(), self.drift_ppm());
        let Some(link) = self.links.get_mut(&to).filter(|link| link.is_open()) else { return haste };
        if (now - link.sampled).ppm(4 * drift_ppm) < DOUBT_MAX {
            return haste;
        }
        if link.pinged <= link.heard && now - link.pinged > PATIENCE {
            link.pinged = now;
            let bytes = link.greeting(now, drift_ppm);
            self.transmits.push_back(Transmit::Envelope { to, lane: Lane::Safety, bytes });
        }
        Haste { by: haste.by.max(link.pinged + PATIENCE), ..haste }
    }
}
