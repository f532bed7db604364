//! A cluster as its operator describes it.

use std::net::SocketAddr;

use serde::Deserialize;
use tidegate_node::link::MTU_DEFAULT;
use tidegate_proto::Settings;

use super::{Layout, Placement, build};

/// A plan cannot be carried out.
#[derive(Clone, Debug, PartialEq, thiserror::Error)]
#[error("{problem}; {fix}")]
pub struct PlanError {
    /// Which entry is wrong, counting from 0; none if it is the plan as a whole.
    pub entry: Option<usize>,
    /// The key that is wrong.
    pub key: &'static str,
    /// What is wrong.
    pub problem: String,
    /// What to do about it.
    pub fix: String,
}

/// A cluster's entries, in order.
#[derive(Clone, Debug)]
pub struct Plan {
    /// Kept with each node's data, so that a node of another cluster cannot start on it.
    pub name: String,
    /// What every node must agree on.
    pub settings: Settings,
    /// How replicas are chosen.
    pub placement: Placement,
    /// The largest IP packet that the network carries.
    pub mtu: usize,
    pub(super) entries: Vec<Entry>,
}

#[derive(Clone, Debug)]
pub(super) enum Entry {
    Node(Node),
    Actors(Actors),
    Set(Members),
    Endpoints(Endpoints),
    Retired(Retired),
}

impl Default for Plan {
    fn default() -> Self {
        Self {
            name: "tidegate".into(),
            settings: Settings::default(),
            placement: Placement::default(),
            mtu: MTU_DEFAULT,
            entries: Vec::new(),
        }
    }
}

impl Plan {
    /// Adds a node. Nodes are numbered from 0 in this order.
    pub fn node(&mut self, node: Node) -> &mut Self {
        self.push(Entry::Node(node))
    }

    /// Adds actors, on the nodes that have been added so far.
    pub fn actors(&mut self, actors: Actors) -> &mut Self {
        self.push(Entry::Actors(actors))
    }

    /// Adds a set, or more members to one.
    pub fn set(&mut self, members: Members) -> &mut Self {
        self.push(Entry::Set(members))
    }

    /// Adds endpoints.
    pub fn endpoints(&mut self, endpoints: Endpoints) -> &mut Self {
        self.push(Entry::Endpoints(endpoints))
    }

    /// Retires actors, endpoints or a zone.
    pub fn retired(&mut self, retired: Retired) -> &mut Self {
        self.push(Entry::Retired(retired))
    }

    /// Checks the plan and places its actors.
    pub fn build(&self) -> Result<Layout, PlanError> {
        build::build(self)
    }

    pub(super) fn push(&mut self, entry: Entry) -> &mut Self {
        self.entries.push(entry);
        self
    }
}

/// One server process.
#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
#[must_use]
pub struct Node {
    pub(super) name: String,
    pub(super) address: super::address::Location,
    #[serde(default = "default_zone")]
    pub(super) zone: String,
    pub(super) domain: Option<String>,
    #[serde(default)]
    pub(super) retired: bool,
}

fn default_zone() -> String {
    "main".into()
}

impl Node {
    /// A node in zone `main`, which listens on this UDP port and the two after it.
    pub fn new(name: impl Into<String>, address: SocketAddr) -> Self {
        Self {
            name: name.into(),
            address: super::address::Location::Ip(address),
            zone: default_zone(),
            domain: None,
            retired: false,
        }
    }

    /// Actors keep their replicas in their own zone, so a zone that is cut off keeps working.
    pub fn zone(self, zone: impl Into<String>) -> Self {
        Self { zone: zone.into(), ..self }
    }

    /// Names the nodes that may fail together with this one, such as its rack.
    pub fn domain(self, domain: impl Into<String>) -> Self {
        Self { domain: Some(domain.into()), ..self }
    }

    /// It is gone for good, so no shard waits for its word. Drain it first.
    pub fn retired(self) -> Self {
        Self { retired: true, ..self }
    }
}

/// Some actors of one type. They are numbered on from the earlier ones of that type.
#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
#[must_use]
pub struct Actors {
    #[serde(rename = "type")]
    pub(super) actor_type: String,
    pub(super) count: u32,
    #[serde(default)]
    pub(super) equipment: bool,
    pub(super) zone: Option<String>,
    pub(super) node: Option<String>,
    #[serde(default)]
    pub(super) sets: Vec<String>,
}

impl Actors {
    /// Planning actors, dealt evenly over all nodes.
    pub fn new(actor_type: impl Into<String>, count: u32) -> Self {
        Self {
            actor_type: actor_type.into(),
            count,
            equipment: false,
            zone: None,
            node: None,
            sets: Vec::new(),
        }
    }

    /// Keeps them apart from planning work. Actors that take safety messages must be equipment.
    pub fn equipment(self) -> Self {
        Self { equipment: true, ..self }
    }

    /// Deals them over this zone's nodes only.
    pub fn zone(self, zone: impl Into<String>) -> Self {
        Self { zone: Some(zone.into()), ..self }
    }

    /// Makes this node the home of them all.
    pub fn node(self, node: impl Into<String>) -> Self {
        Self { node: Some(node.into()), ..self }
    }

    /// Puts them in this set too.
    pub fn set(mut self, set: impl Into<String>) -> Self {
        self.sets.push(set.into());
        self
    }
}

/// Members of a named set.
#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
#[must_use]
pub struct Members {
    pub(super) name: String,
    #[serde(default)]
    pub(super) members: Vec<String>,
    #[serde(default)]
    pub(super) without: Vec<String>,
    pub(super) zone: Option<String>,
    #[serde(default)]
    pub(super) may_join: Vec<String>,
    #[serde(default)]
    pub(super) kept_by: Vec<String>,
}

impl Members {
    /// Each of `members` names an actor or a whole actor type.
    pub fn new(set: impl Into<String>, members: impl IntoIterator<Item = impl Into<String>>) -> Self {
        let members = members.into_iter().map(Into::into).collect();
        let (without, may_join, kept_by) = Default::default();
        Self { name: set.into(), members, without, zone: None, may_join, kept_by }
    }

    /// Takes these actors or types out of the set, as far as earlier entries have put them in.
    pub fn without(self, names: impl IntoIterator<Item = impl Into<String>>) -> Self {
        Self { without: names.into_iter().map(Into::into).collect(), ..self }
    }

    /// Lets these actors, types or fixed sets [join](crate::Context::join) the set while the cluster runs.
    pub fn may_join(self, names: impl IntoIterator<Item = impl Into<String>>) -> Self {
        Self { may_join: names.into_iter().map(Into::into).collect(), ..self }
    }

    /// Keeps the list of a dynamic set's members in the shards of these, instead of its first members'.
    pub fn kept_by(self, names: impl IntoIterator<Item = impl Into<String>>) -> Self {
        Self { kept_by: names.into_iter().map(Into::into).collect(), ..self }
    }

    /// Takes only those whose home is in this zone.
    pub fn zone(self, zone: impl Into<String>) -> Self {
        Self { zone: Some(zone.into()), ..self }
    }
}

/// Names under which programs outside the cluster can attach.
#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
#[must_use]
pub struct Endpoints {
    pub(super) name: String,
    pub(super) from: Option<Vec<String>>,
    pub(super) each: Option<String>,
}

impl Endpoints {
    /// One endpoint. Each of `from` names an actor, a set or an actor type that may send to it.
    pub fn one(name: impl Into<String>, from: impl IntoIterator<Item = impl Into<String>>) -> Self {
        Self { name: name.into(), from: Some(from.into_iter().map(Into::into).collect()), each: None }
    }

    /// `name/7` for `actor_type/7`, for each such actor so far that does not have one yet.
    pub fn each(name: impl Into<String>, actor_type: impl Into<String>) -> Self {
        Self { name: name.into(), from: None, each: Some(actor_type.into()) }
    }
}

/// Actors, endpoints and zones that are gone for good. Their entries stay, since stored data names them by number.
#[derive(Clone, Debug, Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
#[must_use]
pub struct Retired {
    pub(super) actors: Vec<String>,
    pub(super) endpoints: Vec<String>,
    pub(super) zone: Option<String>,
    pub(super) into: Option<String>,
}

impl Retired {
    /// These actors, each named by itself, and their own endpoints.
    pub fn actors(self, names: impl IntoIterator<Item = impl Into<String>>) -> Self {
        Self { actors: names.into_iter().map(Into::into).collect(), ..self }
    }

    /// These endpoints.
    pub fn endpoints(self, names: impl IntoIterator<Item = impl Into<String>>) -> Self {
        Self { endpoints: names.into_iter().map(Into::into).collect(), ..self }
    }

    /// This zone, whose nodes and shards become part of another.
    pub fn zone(self, zone: impl Into<String>, into: impl Into<String>) -> Self {
        Self { zone: Some(zone.into()), into: Some(into.into()), ..self }
    }
}
