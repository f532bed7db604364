//! Checks that a step [leaves out](super::shards) no replica to which another's input has given urgent work.
//!
//! Replicas have slow timers that name no wake-up, and that any step may find due. So those that are not stirred run
//! before the inputs until they have nothing to do, and again after the step. They must then find nothing.

use super::{Node, shards::Shards};
use crate::{Instant, host::Host, shard::Shard};

#[derive(Default)]
pub(super) struct Audit {
    /// When they last ran ahead of the inputs for the next step.
    cleared_at: Option<Instant>,
}

impl Node {
    /// For a simulator. From now on a step that fails this check panics.
    #[doc(hidden)]
    pub fn audit_steps(&mut self) {
        self.audit = Some(Audit::default());
    }
}

impl Audit {
    #[cold]
    pub(super) fn before_input(&mut self, host: &mut Host, shards: &mut Shards) {
        if self.cleared_at.replace(host.net.now()) != Some(host.net.now()) {
            shards.for_each_unstirred(|shard| while finds_urgent_work(host, shard) {});
        }
    }

    #[cold]
    pub(super) fn after_step(&mut self, host: &mut Host, shards: &mut Shards) {
        self.cleared_at = None;
        shards.for_each_unstirred(|shard| {
            assert!(!finds_urgent_work(host, shard), "a step has left out {:?}, which had work", shard.id)
        });
    }
}

fn finds_urgent_work(host: &mut Host, shard: &mut Shard) -> bool {
    let owed = |host: &Host| (host.net.urgent_frames, host.jobs.len(), host.writes.next_wake());
    let before = owed(host);
    shard.work(host);
    shard.flush(host);
    shard.acknowledge(host);
    before != owed(host)
}
