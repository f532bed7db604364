//! The small part of a version, which has all that can change in a running process.

use std::{collections::BTreeSet, net::SocketAddr, sync::Arc};

use serde::{Deserialize, Serialize};
use tidegate_link::{Digest, Network};
use tidegate_proto::{Cluster, NodeId, NodeSpec, Settings};

use crate::{growing::Grown, line::Forks};

/// The formats that a cluster speaks and writes. A process takes no version of another level.
pub const LEVEL: u16 = 1;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Head {
    pub level: u16,
    /// The first is 1.
    pub number: u32,
    pub parent: Option<Digest>,
    pub name: String,
    /// For processes that have no cluster file.
    pub mtu: usize,
    pub settings: Settings,
    pub nodes: Vec<NodeEntry>,
    /// Names of client keys. Each version has all of its parent's.
    pub revoked: BTreeSet<String>,
    /// Of what each rules file says, however it is laid out. A second is replacing the first.
    pub rules: Vec<Digest>,
    /// Of each thing that it [remembers](crate::past::Past).
    pub(crate) past: BTreeSet<Digest>,
    /// Of the version's other parts: the actors, the cluster file and the rules files.
    pub(crate) parts: [Digest; 3],
    /// These follow the rest, but for those at the end that are empty.
    #[serde(skip)]
    pub(crate) grown: Grown,
    #[serde(skip)]
    pub(crate) forks: Forks,
    /// The number of the last version for which every node had to restart, or zero.
    #[serde(skip)]
    pub(crate) full_stop: u32,
}

/// The rules of a version, and its step of growth. A shard takes either up only with a new term.
pub type Enforced = (Vec<Digest>, u32);

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct NodeEntry {
    pub spec: NodeSpec,
    /// With a host name, where that led when the version was made.
    pub address: SocketAddr,
    pub host: Option<String>,
    /// The places that it has been moved from.
    pub former: BTreeSet<String>,
    pub is_retired: bool,
    /// Stored heads have a flag here that nothing reads.
    pub(crate) unused: bool,
}

impl NodeEntry {
    /// Its address as the cluster file has it.
    pub fn place(&self) -> String {
        place(self.host.as_ref(), self.address)
    }
}

fn place(host: Option<&String>, address: SocketAddr) -> String {
    host.cloned().unwrap_or_else(|| address.to_string())
}

impl Head {
    pub fn in_service(&self) -> impl Iterator<Item = NodeId> + '_ {
        self.entries().filter(|(_, entry)| !entry.is_retired).map(|(node, _)| node)
    }

    pub fn entries(&self) -> impl Iterator<Item = (NodeId, &NodeEntry)> {
        (0..).map(NodeId).zip(&self.nodes)
    }

    /// Whether a node is at this address, as a cluster file would have it, or has been moved from there.
    pub fn has_place(&self, place: &str) -> bool {
        self.nodes.iter().any(|entry| entry.place() == place || entry.former.contains(place))
    }

    /// Two clusters cannot, so this tells a version of the same cluster from a neighbour's.
    pub fn shares_a_place_with(&self, other: &Self) -> bool {
        let knows = |one: &Self, other: &Self| other.nodes.iter().any(|entry| one.has_place(&entry.place()));
        knows(self, other) || knows(other, self)
    }

    /// Of all that the files mean.
    pub fn content(&self) -> Digest {
        Digest::of(&(self.intent(), self.mtu, Vec::from_iter(self.nodes.iter().map(NodeEntry::place))))
    }

    /// Likewise, but for the addresses and the MTU, in which machines may see one network differently.
    pub fn intent(&self) -> Digest {
        let nodes = Vec::from_iter(self.nodes.iter().map(|entry| (&entry.spec, entry.is_retired)));
        Digest::of(&(self.fixed(), &self.settings, nodes, &self.rules))
    }

    pub fn enforced(&self) -> Enforced {
        (self.rules.clone(), self.growth().step)
    }

    /// Of its actors, and of what a process keeps from its start to its end.
    pub fn fixed(&self) -> Digest {
        Digest::of(&(&self.name, self.settings.with_live(&Settings::default()), self.parts[0]))
    }

    /// Whether it has the nodes of `earlier`, under the same numbers.
    pub fn has_nodes_of(&self, earlier: &Self) -> bool {
        self.nodes.len() >= earlier.nodes.len()
            && self.nodes.iter().zip(&earlier.nodes).all(|(new, old)| new.spec == old.spec)
    }

    /// Whether a node that runs this can take all of `next` with no restart.
    pub fn can_become(&self, next: &Self) -> bool {
        next.extends(self) && next.has_nodes_of(self) && next.full_stop == self.full_stop
    }

    /// Whether it has the rules and the actors of the agreed version.
    pub fn may_serve_for(&self, agreed: &Self) -> bool {
        self.rules == agreed.rules && self.fixed() == agreed.fixed()
    }

    /// Whether nodes that have either can serve together.
    pub fn shares_rules_with(&self, other: &Self) -> bool {
        self.rules == other.rules || self.rules.iter().any(|file| other.rules.contains(file))
    }

    /// Whether a process could use it.
    pub(crate) fn is_sound(&self) -> bool {
        self.level == LEVEL && self.network().check().is_ok() && self.in_service().next().is_some()
    }

    /// A cluster with this version's nodes and live settings. It is the same one if nothing differs.
    pub fn renew(&self, cluster: &Arc<Cluster>) -> Arc<Cluster> {
        let mut nodes = Vec::from_iter(self.nodes.iter().map(|entry| entry.spec.clone()));
        nodes.extend(cluster.nodes.iter().skip(self.nodes.len()).cloned());
        let retired = self.entries().filter(|(_, entry)| entry.is_retired).map(|(node, _)| node).collect();
        let settings = cluster.settings.with_live(&self.settings);
        if (&nodes, &retired, &settings) == (&cluster.nodes, &cluster.retired, &cluster.settings) {
            return cluster.clone();
        }
        Arc::new(Cluster { nodes, retired, settings, ..Cluster::clone(cluster) })
    }

    /// Its addresses, with no digest.
    pub fn network(&self) -> Network {
        let (nodes, host_names, cluster) = Default::default();
        let mut network = Network { nodes, host_names, mtu: self.mtu, cluster };
        self.readdress(&[], &mut network);
        network
    }

    /// Gives a process that knows these nodes the addresses of those that are new, or have moved. Any other address
    /// stays, since it may be that machine's own way to the node.
    pub fn readdress(&self, known: &[NodeSpec], network: &mut Network) {
        for (at, (node, entry)) in self.entries().enumerate() {
            if at == network.nodes.len() {
                network.nodes.push(entry.address);
            }
            let own = || place(network.host_names.get(&node), network.nodes[at]);
            if known.get(at).is_none_or(|spec| spec.name != entry.spec.name)
                || !entry.former.is_empty() && entry.former.contains(&own())
            {
                network.nodes[at] = entry.address;
                network.host_names.remove(&node);
                network.host_names.extend(entry.host.clone().map(|host| (node, host)));
            }
        }
    }
}
