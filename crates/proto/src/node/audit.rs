//! Checks that a step [leaves out](super::shards) no replica to which another's input has given urgent work.
//!
//! Replicas have slow timers that name no wake-up, and that any step may find due. So those that are not stirred run once
//! as time passes, before the inputs, and again after the step. The second time they must find nothing.

use super::Node;
use crate::host::Host;

impl Node {
    /// For a simulator. From now on a step that fails this check panics.
    #[doc(hidden)]
    pub fn audit_steps(&mut self) {
        self.audits_steps = true;
    }

    #[cold]
    pub(super) fn run_unstirred(&mut self, must_be_idle: bool) {
        let host = &mut self.host;
        let owed = |host: &Host| (host.net.urgent_output(), host.jobs.len(), host.writes.next_wake());
        self.shards.for_each_unstirred(|shard| {
            let before = owed(host);
            shard.work(host);
            shard.flush(host);
            shard.acknowledge(host);
            assert!(
                !must_be_idle || before == owed(host),
                "a step has left out {:?}, which had work",
                shard.id
            );
        });
    }
}
