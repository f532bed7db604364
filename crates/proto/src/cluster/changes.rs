//! The steps in which a serving cluster changes its actors, sets and rules, and what each change has left on record.
//!
//! A step begins only once every shard has finished the one before, so two shards are at most one step apart.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use super::{Cluster, ShardSpec};
use crate::{ActorId, EndpointId, SetId, ShardId};

const STEPS: u32 = 4;

/// Which step of a change a cluster is at. A change passes over those that it has no use for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Phase {
    /// New shards start, new actors take only safety messages, and the old rules and the new both hold.
    Build = 1,
    /// Senders address old and new members. Shards then log that a sender of an earlier step may leave one out.
    Fence,
    /// What is new is stopped and then runs. Leavers are out of their sets, but still take a late sender's stop.
    Activate,
    /// Retired actors are gone, and no change is under way.
    Settled,
}

impl Phase {
    pub fn of(step: u32) -> Self {
        [Self::Settled, Self::Build, Self::Fence, Self::Activate][(step % STEPS) as usize]
    }

    /// This phase's step in the change that is under way at `step`, or else in the next.
    pub fn step_near(self, step: u32) -> u32 {
        step - step % STEPS + self as u32
    }
}

/// All changes so far, with the one under way. So a shard that has been restored can take any number of steps at once.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Changes {
    /// The actors that the first version lacked, and the step from which each runs.
    pub added: BTreeMap<ActorId, u32>,
    /// The step at which each is gone. It keeps its slot, and its name unless it was withdrawn before it ran.
    pub retired: BTreeMap<ActorId, u32>,
    /// The step at which an actor last became a listed member of a set.
    pub joined: BTreeMap<(ActorId, SetId), u32>,
    /// The step at which an endpoint last became some actor's own.
    pub owned: BTreeMap<EndpointId, u32>,
    /// The step from which senders address the latest actors that each set has gained.
    pub fences: BTreeMap<SetId, u32>,
    /// Those whom the latest change puts in a set or takes out of one, as members or as candidates.
    pub moving: BTreeSet<(SetId, ActorId)>,
}

impl Cluster {
    pub fn phase(&self) -> Phase {
        Phase::of(self.step)
    }

    pub fn is_retired(&self, actor: ActorId) -> bool {
        self.changes.retired.get(&actor).is_some_and(|&step| step <= self.step || self.is_withdrawn(actor))
    }

    fn is_withdrawn(&self, actor: ActorId) -> bool {
        self.actor(actor).is_some_and(|spec| spec.name.is_empty())
    }

    /// Whether it was withdrawn, or has gone with its zone. Any other may have spawned actors, whatever it lists.
    pub fn is_shard_retired(&self, shard: ShardId) -> bool {
        let Some(spec) = self.shard(shard).filter(|it| !it.actors.is_empty()) else { return false };
        let actors = || (0..spec.actors.len() as u32).map(|slot| ActorId { shard, slot });
        actors().all(|it| self.changes.retired.contains_key(&it))
            && (actors().all(|it| self.is_withdrawn(it)) || self.nodes_near(shard).is_empty())
    }

    pub fn shards_in_service(&self) -> impl Iterator<Item = (ShardId, &ShardSpec)> {
        (0..).map(ShardId).zip(&self.shards).filter(|&(shard, _)| !self.is_shard_retired(shard))
    }

    /// Whether it is new, and may have yet to start. No other shard waits for it, since it has had no ordinary turn.
    pub(crate) fn is_being_built(&self, shard: ShardId) -> bool {
        let first = self.changes.added.get(&ActorId { shard, slot: 0 });
        self.phase() == Phase::Build && first.is_some_and(|&step| step > self.step)
    }

    /// Whether a sender that is at this step may lack some of the set's actors.
    pub fn is_fenced(&self, set: SetId, step: u32) -> bool {
        self.changes.fences.get(&set).is_some_and(|&fence| step < fence)
    }

    /// Whether a change that is under way puts the actor in the set, or takes it out.
    pub fn is_moving(&self, set: SetId, actor: ActorId) -> bool {
        self.phase() != Phase::Settled && self.changes.moving.contains(&(set, actor))
    }

    /// All for which that is so.
    pub fn moving(&self, set: SetId) -> impl Iterator<Item = ActorId> + '_ {
        let all = self.changes.moving.range((set, ActorId { shard: ShardId(0), slot: 0 })..);
        all.take_while(move |it| it.0 == set && self.phase() != Phase::Settled).map(|it| it.1)
    }

    /// Whether each number of a shard, an actor or an endpoint in `older` means the same here.
    pub fn extends(&self, older: &Self) -> bool {
        fn begins<T>(new: &[T], old: &[T], is_same: impl Fn(&T, &T) -> bool) -> bool {
            new.len() >= old.len() && new.iter().zip(old).all(|(new, old)| is_same(new, old))
        }
        let has_actors = |new: &ShardSpec, old: &ShardSpec| {
            (new.pool, new.members) == (old.pool, old.members)
                && begins(&new.actors, &old.actors, |new, old| new.name == old.name || new.name.is_empty())
        };
        begins(&self.shards, &older.shards, has_actors)
            && begins(&self.endpoints, &older.endpoints, |new, old| new.name == old.name)
    }
}
