//! When a shard needs no ticks, so that its nodes can [rest](crate::net::Rest).
//!
//! Its leader decides that, and says so in each heartbeat. It does so only while nothing falls due before the followers
//! could have replaced it. A stop needs no heartbeat to find that a leader is gone, and a follower that passes any
//! message on expects to hear its leader at once.

use super::Shard;
use crate::{Instant, Span, host::Host, net::frame::Pace, timeouts::RESTING_HEARTBEAT};

/// For the next heartbeat to tell the followers, or for them to miss it and take over.
const NOTICE: Span = Span(RESTING_HEARTBEAT.0 * 3);

impl Shard {
    /// For a leader, whose last work was this long ago.
    pub(super) fn may_rest(&self, host: &Host, unused_for: Span) -> bool {
        let Some(leader) = self.leader.as_ref().filter(|_| unused_for > host.net.rest.after) else {
            return false;
        };
        let (now, last) = (host.net.now(), self.replica.log().last().index);
        let is_in_step = |node| {
            self.replica.progress(node).is_some_and(|it| it.synced >= Some(last))
                && self.replica.rank(node).is_some_and(|rank| self.feed.is_listening(now, rank))
        };
        !self.feed.may_leave()
            && self.replica.others().all(is_in_step)
            && !self.tail.has_open_entry()
            && leader.router.is_idle_until(now + NOTICE, &leader.timeline, &self.state)
    }

    pub(crate) fn may_stop_by(&self, by: Instant) -> bool {
        self.leader.as_ref().is_some_and(|it| it.router.may_stop_by(by, &it.timeline, &self.state))
    }

    /// When it next needs a tick. `None` if it needs each one.
    pub(crate) fn rests_until(&self, host: &Host) -> Option<Instant> {
        // A stop that only this replica has seen must reach its disk within milliseconds.
        if self.snapshots.is_busy()
            || self.filing.is_busy()
            || self.cut.is_some()
            || self.untold.due_at() != Instant::NEVER
        {
            None
        } else if self.leader.is_some() {
            let ranks = self.replica.others().filter_map(|node| self.replica.rank(node));
            let due =
                ranks.map(|rank| self.feed.resting_heartbeat_at(&host.net.rest, rank, self.round_trip(host)));
            due.min().filter(|_| self.feed.pace() == Pace::Resting)
        } else {
            let is_content =
                self.failover.pace() == Pace::Resting && !self.failover.is_watching() && !self.has_gap();
            (is_content || !self.is_member(host)).then_some(Instant::NEVER)
        }
    }
}
