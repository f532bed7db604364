//! The two versions by which a running cluster [grows](Growth), and how later ones keep what those have recorded.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use tidegate_link::{Digest, Lineage};
use tidegate_proto::{ActorId, Cluster, Growth, Obstacle, Settings};

use crate::{Head, Version};

/// What a head records of additions. Heads without any have the bytes of 0.7.0.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Grown {
    pub growth: Growth,
    /// Each cluster that this one has grown from, oldest first, and then this one.
    lineage: Vec<Ancestor>,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
struct Ancestor {
    /// Of the version's part.
    actors: Digest,
    handshake: Digest,
}

/// Of all that peers must agree on. It leaves out what a running process can change in any way.
pub fn handshake_digest(cluster: &Cluster) -> Digest {
    let mut shared = cluster.clone();
    let last_used = shared.shards.iter().flat_map(|shard| shard.members).max();
    shared.nodes.truncate(last_used.map_or(0, |node| node.0 as usize + 1));
    shared.settings = shared.settings.with_live(&Settings::default());
    if shared.retirements.is_empty() {
        Digest::of(&shared)
    } else {
        Digest::of(&(&shared, &shared.retirements))
    }
}

impl Grown {
    pub(crate) fn of(growth: &Growth) -> Self {
        Self { growth: growth.clone(), lineage: Vec::new() }
    }
}

impl Head {
    pub fn growth(&self) -> &Growth {
        &self.grown.growth
    }

    /// The actors that must be [pinned](tidegate_proto::Order::Pin) before this version is proposed.
    pub fn to_be_pinned(&self) -> BTreeSet<ActorId> {
        let is_first_step = self.growth().is_building() && self.growth().step == self.number;
        if is_first_step { self.growth().to_be_parked() } else { BTreeSet::new() }
    }

    /// For [`Link::set_lineage`](tidegate_link::Link::set_lineage).
    pub fn lineage(&self) -> Lineage {
        let clusters = self.grown.lineage.iter().map(|it| it.handshake).collect();
        Lineage { clusters, rank: (self.line().brief(), self.number) }
    }

    /// Whether a process that was started with `earlier` can take this one's actors and its fixed settings.
    pub(crate) fn extends(&self, earlier: &Self) -> bool {
        self.has_fixed_settings_of(earlier) && self.has_actors_of(earlier)
    }

    /// Whether it has the same actors, or has grown from those.
    pub fn has_actors_of(&self, earlier: &Self) -> bool {
        self.parts[0] == earlier.parts[0] || self.grown.lineage.iter().any(|it| it.actors == earlier.parts[0])
    }

    /// Whether it lacks a change of actors that led to `earlier`. After a move back, the actors alone do not show that.
    pub(crate) fn has_lost_growth_of(&self, earlier: &Self) -> bool {
        let has_parted =
            self.full_stop == earlier.full_stop && !self.grown.lineage.starts_with(&earlier.grown.lineage);
        earlier.growth().has_grown() && (has_parted || !self.has_actors_of(earlier))
    }

    /// Those that no running process can change, and the name.
    pub fn has_fixed_settings_of(&self, other: &Self) -> bool {
        self.name == other.name && self.settings.with_live(&other.settings) == other.settings
    }

    /// Any change that no running process could follow ends the lineage.
    pub(crate) fn inherit_growth(&mut self, parent: &Self) {
        self.grown = match self.fixed() == parent.fixed() && self.has_nodes_of(parent) {
            true => parent.grown.clone(),
            false => Grown::of(&parent.growth().ended()),
        };
    }
}

impl Version {
    /// What the version after `parent` would record, if it had these actors. `None` unless those differ.
    pub(crate) fn grown_from(&self, parent: &Self) -> Option<Result<Grown, Obstacle>> {
        let (head, old_head) = (self.head(), parent.head());
        let differs = head.parts[0] != old_head.parts[0];
        let (new, old) = differs.then(|| self.cluster().zip(parent.cluster()))??;
        let ancestor =
            |head: &Head, cluster| Ancestor { actors: head.parts[0], handshake: handshake_digest(cluster) };
        let mut lineage = old_head.grown.lineage.clone();
        lineage.extend(lineage.is_empty().then(|| ancestor(old_head, &old)));
        lineage.push(ancestor(head, &new));
        Some(new.growth_from(&old, old_head.number.saturating_add(1)).map(|growth| Grown { growth, lineage }))
    }

    /// Why a running cluster that has `parent` cannot take these actors.
    pub fn obstacle_after(&self, parent: &Self) -> Option<Obstacle> {
        self.grown_from(parent)?.err()
    }

    /// For a command's version, which follows `parent`. It begins to build what it adds.
    pub(crate) fn growing_from(self, parent: &Self) -> Self {
        let (head, old) = (self.head(), parent.head());
        match self.grown_from(parent) {
            Some(Ok(grown)) if head.has_fixed_settings_of(old) && head.has_nodes_of(old) => {
                self.edited(|head| head.grown = grown)
            }
            // Only the rules that it began with are known to fit the earlier actors.
            _ if head.rules != old.rules => self.joined(),
            _ => self,
        }
    }

    /// The same version, but it ends any building.
    pub(crate) fn joined(self) -> Self {
        match self.head().growth().is_building() {
            true => self.edited(|head| head.grown.growth = head.growth().joined(head.number)),
            false => self,
        }
    }
}
