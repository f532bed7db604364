//! A node's note of the machines that are parked, which outlives its data. So a restore or a loss unparks none.
//!
//! # Why it is safe
//!
//! The note gains each parking that a replica here has, and drops one only on the word of the shard's leader. While no
//! replica here has it, the node tells that leader. The leader parks the machine again, unless it has been unparked since
//! the shard last lost turns, and answers once that is committed.

use std::collections::{BTreeMap, BTreeSet};

use super::Node;
use crate::{ActorId, Instant, Moment, Peer, ShardId, Span, host::Host, operations::Operation, shard::Shard};

const TELL_EVERY: Span = Span::millis(100);

#[derive(Default)]
pub(super) struct Parkings {
    noted: BTreeSet<ActorId>,
    is_unsaved: bool,
    /// Whether a replica here has had a commit in this run. Until then an empty note would say more than the node knows.
    is_informed: bool,
    /// Each replica's [`Shard::last_hold`] when its parkings were last read.
    read_at: BTreeMap<ShardId, Moment>,
    /// `None` while the replicas have all that is noted.
    tell_at: Option<Instant>,
}

impl Parkings {
    pub(super) fn is_idle(&self) -> bool {
        self.tell_at.is_none()
    }

    /// Call it on each tick.
    pub(super) fn tend(&mut self, host: &mut Host, shards: &[Shard]) {
        for shard in shards.iter().filter(|it| it.is_seated()) {
            if !self.is_informed && shard.has_commit() {
                (self.is_informed, self.is_unsaved) = (true, true);
            }
            if let Some(last) = shard.last_hold()
                && self.read_at.insert(shard.id, last) != Some(last)
            {
                let parked = shard.parked().map(|slot| ActorId { shard: shard.id, slot });
                parked.for_each(|actor| self.is_unsaved |= self.noted.insert(actor));
            }
        }
        let now = host.net.now();
        if self.tell_at.is_some_and(|at| now < at) {
            return;
        }
        // The node's layout may be older than its note.
        let listed = self.noted.iter().filter(|&&actor| host.net.cluster.actor(actor).is_some());
        let lacked = Vec::from_iter(listed.filter(|&&actor| !has_parked(shards, actor)));
        self.tell_at = (!lacked.is_empty()).then_some(now + TELL_EVERY);
        for actors in lacked.chunk_by(|a, b| a.shard == b.shard) {
            let (shard, slots) = (actors[0].shard, Vec::from_iter(actors.iter().map(|it| it.slot)));
            for node in host.net.replicas(shard) {
                host.send_operation(Peer::Node(node), shard, Operation::WereParked(slots.clone()));
            }
        }
    }

    pub(super) fn hear_leader(&mut self, shards: &[Shard], shard: ShardId, slots: &[u32]) {
        let settled = slots.iter().map(|&slot| ActorId { shard, slot }).filter(|&it| !has_parked(shards, it));
        settled.for_each(|actor| self.is_unsaved |= self.noted.remove(&actor));
        self.read_at.remove(&shard);
    }
}

fn has_parked(shards: &[Shard], actor: ActorId) -> bool {
    shards.iter().any(|it| it.id == actor.shard && it.is_seated() && it.is_parked(actor.slot))
}

impl Node {
    /// Gives it what [`poll_parkings`](Self::poll_parkings) last gave an earlier run. Call it before any input.
    pub fn recall_parkings(&mut self, noted: BTreeSet<ActorId>) {
        self.parkings.noted = noted;
    }

    /// The parked machines, once it first knows them and whenever they have changed. Keep them where no restore replaces them.
    #[inline]
    pub fn poll_parkings(&mut self) -> Option<BTreeSet<ActorId>> {
        std::mem::take(&mut self.parkings.is_unsaved).then(|| self.parkings.noted.clone())
    }
}
