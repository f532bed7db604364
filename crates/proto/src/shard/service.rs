//! Whether this replica is in a quorum that serves. That gives its word weight against another history's.
//!
//! A process that wakes from a pause finds old packets in its sockets, so a moment of contact shows nothing.

use super::{Shard, feed::IDLE_HEARTBEAT};
use crate::{Instant, NodeId, Role, Span, host::Host, net::frame::Leadership, replication::Seats};

const LOOK_EVERY: Span = Span::millis(100);
/// A longer gap between looks means that this node was away.
const LOOK_HOLDS: Span = Span::millis(400);
const STEADY_AFTER: Span = Span::secs(1);
const STALLED_AFTER: Span = Span::secs(1);
/// How often it asks about other seats, or for leave to erase its log.
const ASK_EVERY: Span = Span::millis(250);

#[derive(Debug)]
pub(super) struct Service {
    looked_at: Instant,
    in_touch_since: Instant,
    /// The last entry that was committed, and since when it has led with later ones waiting.
    committed: (u64, Instant),
    compared_at: Instant,
    asked_to_leave_at: Instant,
}

impl Service {
    pub(super) fn new(now: Instant) -> Self {
        Self {
            looked_at: now,
            in_touch_since: now,
            committed: (0, now),
            compared_at: Instant::LONG_AGO,
            asked_to_leave_at: now,
        }
    }

    pub(super) fn is_stalled(&self) -> bool {
        self.looked_at - self.committed.1 >= STALLED_AFTER
    }
}

impl Shard {
    pub(super) fn tend_service(&mut self, host: &mut Host) {
        let now = host.net.now();
        self.replica.set_serving(host.net.serves(self.id));
        if now - self.service.looked_at < LOOK_EVERY {
            return;
        }
        let is_in_touch = match self.replica.role() {
            Role::Leader => self.replica.others().any(|node| self.is_in_quorum(now, node)),
            Role::Follower => {
                now - self.following.heard_at < IDLE_HEARTBEAT * 4 + self.failover.pace().further_silence()
            }
            Role::Recovering => false,
        };
        let service = &mut self.service;
        let was_away = now - std::mem::replace(&mut service.looked_at, now) > LOOK_HOLDS;
        if was_away || !is_in_touch {
            service.in_touch_since = now;
        }
        let committed = self.replica.committed();
        let waits = self.leader.is_some() && committed < self.replica.log().last().index;
        if was_away || !waits || committed != service.committed.0 {
            service.committed = (committed, now);
        }
        if let Some(node) = self.replica.leader().filter(|_| now - service.in_touch_since >= STEADY_AFTER) {
            let leader = Leadership { term: self.replica.term(), node };
            host.net.note_service(self.id, leader, self.replica.seats(), now + LOOK_HOLDS);
        }
        if now - service.asked_to_leave_at >= ASK_EVERY {
            service.asked_to_leave_at = now;
            if !self.learning.keeps_copy(now) {
                self.replica.ask_to_leave();
            }
            self.replica.ask_rivals();
        }
    }

    pub(super) fn is_in_quorum(&self, now: Instant, node: NodeId) -> bool {
        let is_healthy = self.replica.progress(node).is_some_and(|it| it.synced.is_some());
        is_healthy && self.replica.rank(node).is_some_and(|rank| self.feed.is_listening(now, rank))
    }

    /// A route does not say which history its seats are from. Their members do.
    pub(super) fn check_route(&mut self, host: &Host, seats: Seats, is_firsthand: bool) {
        let (now, own) = (host.net.now(), self.replica.seats());
        let is_news = seats.version() > own.version() || is_firsthand && seats != own;
        if is_news && now - self.service.compared_at >= ASK_EVERY {
            self.service.compared_at = now;
            seats
                .seated()
                .filter(|&node| node != host.id())
                .for_each(|node| self.replica.compare_seats(node));
        }
    }
}
