//! Finding that a member is gone, so that the other two can go on as a pair.
//!
//! A leader that lacks a follower's acknowledgements hails it, and asks the other follower to do the same. A
//! node answers unless its disk hangs. So one that is dead, deaf, cut off or unable to write looks the same. A
//! wrong verdict costs no promise, since it only leads to a change of seats.

use super::Shard;
use crate::{Instant, NodeId, Peer, Span, host::Host, operations::Operation, state::Op};

/// A member is out once its leader has had no sign of it for this long...
pub(super) const OUT_AFTER: Span = Span::secs(1);
/// ...and the other follower has hailed it in vain for this long.
const HAILED_FOR: Span = Span::millis(500);
const HAIL_AFTER: Span = Span::millis(250);
/// A longer gap between a node's looks means that it was away itself, or has not had this role.
const GAP_MAX: Span = Span::millis(450);

#[derive(Debug)]
pub(super) struct Absence {
    /// By rank: since when it has given no sign while it was watched, and when it was last watched.
    watches: [(Instant, Instant); 3],
}

impl Absence {
    pub(super) fn new() -> Self {
        Self { watches: [(Instant::LONG_AGO, Instant::LONG_AGO); 3] }
    }

    fn hear(&mut self, now: Instant, rank: usize) {
        self.watches[rank].0 = now;
    }

    /// Gives how long it has been silent.
    fn watch(&mut self, now: Instant, rank: usize) -> Span {
        let (since, watched) = &mut self.watches[rank];
        if now - std::mem::replace(watched, now) > GAP_MAX {
            *since = now;
        }
        now - *since
    }
}

impl Shard {
    pub(super) fn hear_member(&mut self, now: Instant, node: NodeId) {
        self.replica.rank(node).into_iter().for_each(|rank| self.membership.absence.hear(now, rank));
    }

    /// A leader's part.
    pub(super) fn look_for_absence(&mut self, host: &mut Host) {
        for node in self.replica.others() {
            if self.silence_of(host, node) >= HAIL_AFTER + host.net.crowd_delay() {
                self.hail(host, node);
                for other in self.replica.others().filter(|&other| other != node) {
                    host.send_operation(Peer::Node(other), self.id, Operation::Missing(node));
                }
            }
        }
    }

    /// The other follower's part.
    pub(super) fn handle_missing(&mut self, host: &mut Host, leader: NodeId, node: NodeId) {
        self.hail(host, node);
        if self.silence_of(host, node) >= HAILED_FOR {
            host.send_operation(Peer::Node(leader), self.id, Operation::Gone(node));
        }
    }

    pub(super) fn handle_gone(&mut self, host: &mut Host, witness: NodeId, node: NodeId) {
        if self.leader.is_some()
            && self.silence_of(host, node) >= OUT_AFTER
            && self.in_step(host).contains(&witness)
            && !self.replica.is_changing_seats()
            && let Some(seats) = self.replica.seats().vacate(node)
        {
            self.record(host, Op::Seats(seats));
        }
    }

    fn silence_of(&mut self, host: &Host, node: NodeId) -> Span {
        let rank = self.replica.rank(node).filter(|_| node != host.id());
        rank.map_or(Span::ZERO, |rank| self.membership.absence.watch(host.net.now(), rank))
    }

    pub(super) fn hail(&self, host: &mut Host, node: NodeId) {
        host.send_operation(Peer::Node(node), self.id, Operation::Hail);
        host.net.doubt(node);
    }
}
