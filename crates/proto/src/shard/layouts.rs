//! When a leader takes up the layout that its node has got.

use std::sync::Arc;

use super::Shard;
use crate::{Span, host::Host, job::Task};

/// A leader whose workers are never all idle for this long hands over, since a new term takes the layout up too.
const BETWEEN_TURNS_WITHIN: Span = Span::secs(2);

impl Shard {
    /// Whether it leads at a step, or under rules, that the node has left.
    pub(crate) fn has_old_layout(&self, host: &Host) -> bool {
        self.leader.as_ref().map(|leader| &leader.layout).is_some_and(|own| {
            !Arc::ptr_eq(&own.rules, host.rules()) || own.cluster.step != host.net.cluster.step
        })
    }

    /// Whether the log is at a later step than the node, which then must not lead.
    pub(super) fn lacks_layout(&self, host: &Host) -> bool {
        self.state.added.stepping().begun > host.net.cluster.step
    }

    /// Call it on each of a leader's ticks. True if it must hand over to be rid of an old layout.
    pub(super) fn watch_layout(&mut self, host: &Host) -> bool {
        let (now, is_old) = (host.net.now(), self.has_old_layout(host));
        let leader = self.leader.as_mut().filter(|_| is_old);
        leader.is_some_and(|it| now - *it.outdated_at.get_or_insert(now) >= BETWEEN_TURNS_WITHIN)
    }

    #[inline]
    pub(super) fn tend_layout(&mut self, host: &mut Host) {
        if self.leader.as_ref().is_some_and(|it| it.outdated_at.is_some() && it.router.is_between_turns()) {
            self.follow_layout(host);
        }
    }

    #[cold]
    fn follow_layout(&mut self, host: &mut Host) {
        // Otherwise the leader's death would leave a stop to wait until a follower had fetched the layout.
        let has_heir = self.replica.others().any(|node| {
            !host.net.has_older_layout(node)
                && self.replica.rank(node).is_some_and(|rank| self.feed.is_listening(host.net.now(), rank))
        });
        if !has_heir || !self.may_change_program(host) {
            return;
        }
        let Some(leader) = &mut self.leader else { return };
        leader.outdated_at = None;
        host.counters.layout_steps += 1;
        let old = std::mem::replace(&mut leader.layout, host.layout());
        let actors = self.lead(host).map(|(router, ref mut cx)| router.follow_layout(cx));
        self.start_in_background(host, Task::Discard(Box::new((old, actors))));
    }
}
