//! What a short seed adds: links that carry far less than is offered during the storm, and have room again after it.

use std::time::Duration;

use tidegate_scenario::{Capacity, Effect};
use tidegate_sim::Rng;

use super::{
    draw::STORM,
    wide::{WIDE_FROM, between},
};
use crate::simulated::stage::Stage;

/// Seeds from here to the wide ones are short.
pub const SHORT_FROM: u64 = 500_000_000;

/// Everything must be on time this long after the queues have emptied.
const RECOVERY: Duration = Duration::from_secs(2);

#[derive(Debug)]
pub(super) struct ShortLinks(Capacity);

impl ShortLinks {
    pub(super) fn draw(seed: u64) -> Option<Self> {
        let mut rng = Rng::with_seed(!seed).fork();
        let (nodes_per_link, is_by_packets) = ([None, None, Some(2), Some(3)][rng.usize(..4)], rng.bool());
        let nodes = f64::from(nodes_per_link.unwrap_or(1));
        let capacity = Capacity {
            packets_per_s: is_by_packets.then(|| between(&mut rng, 300, 5_000) as f64 * nodes),
            mbit_per_s: (!is_by_packets).then(|| between(&mut rng, 1, 50) as f64 * nodes),
            queue: Some(Duration::from_millis(between(&mut rng, 10, 2_000) as u64)),
            nodes_per_link,
        };
        (SHORT_FROM..WIDE_FROM).contains(&seed).then_some(Self(capacity))
    }

    /// From the end of the storm to the calm.
    pub(super) fn rest(&self) -> Duration {
        self.0.queue.unwrap_or_default() + RECOVERY
    }

    /// Called as the storm begins.
    pub(super) fn begin(&self, stage: &mut Stage) {
        let jitter = self.0.queue.unwrap_or_default();
        // A full queue can lose any packet, so the checker excuses lateness meanwhile, and nothing else.
        let effect = Effect::SlowLink { delay: Duration::ZERO, jitter, loss: 1.0, one_way: false };
        stage.note(effect, (0..stage.scenario().cluster.nodes).collect(), (STORM + jitter).into());
        stage.limit_links(self.0);
    }
}
