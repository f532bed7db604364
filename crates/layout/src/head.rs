//! The small part of a version, which names the others.

use std::{collections::BTreeSet, net::SocketAddr, sync::Arc};

use serde::{Deserialize, Serialize};
use tidegate_link::{Digest, Network};
use tidegate_proto::{Cluster, NodeId, NodeSpec, Phase, Settings};

/// The formats that a cluster speaks and writes. A process takes no version of another level.
pub const LEVEL: u16 = 1;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Head {
    pub level: u16,
    /// The first is 1.
    pub number: u32,
    pub parent: Option<Digest>,
    /// Of the first version's actors. Every later one keeps their numbers.
    pub(crate) origin: Digest,
    /// See [`Cluster::step`].
    pub step: u32,
    pub name: String,
    /// For processes that have no cluster file.
    pub mtu: usize,
    pub settings: Settings,
    pub nodes: Vec<NodeEntry>,
    /// Names of client keys. Each version has all of its parent's.
    pub revoked: BTreeSet<String>,
    /// Of what each rules file says, however it is laid out. During a change there are the old and the new.
    pub rules: Vec<Digest>,
    /// The [intents](Self::intent) of all files that have been applied. A node's files that have one are merely old.
    pub(crate) applied: BTreeSet<u64>,
    /// Of the version's other parts: the actors, those before a change that is under way, the cluster files and the rules.
    pub(crate) parts: [Digest; 4],
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct NodeEntry {
    pub spec: NodeSpec,
    /// With a host name, where that led when the version was made.
    pub address: SocketAddr,
    pub host: Option<String>,
    /// The places that it has been moved from.
    pub former: BTreeSet<String>,
    pub is_retired: bool,
}

impl NodeEntry {
    /// Its address as the cluster file has it.
    pub fn place(&self) -> String {
        place(self.host.as_ref(), self.address)
    }

    /// As an entry of the cluster file. Its names have been checked, and need no escapes.
    pub(crate) fn as_written(&self) -> String {
        let NodeSpec { name, zone, domain } = &self.spec;
        let domain = domain.as_ref().map(|it| format!("domain = \"{it}\"\n")).unwrap_or_default();
        let (place, retired) = (self.place(), if self.is_retired { "retired = true\n" } else { "" });
        format!("\n[[node]]\nname = \"{name}\"\naddress = \"{place}\"\nzone = \"{zone}\"\n{domain}{retired}")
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

    pub fn phase(&self) -> Phase {
        Phase::of(self.step)
    }

    /// Processes that have the same give numbers the same meanings, at whichever steps they are.
    pub fn kinship(&self) -> Digest {
        self.origin
    }

    /// Nodes must also have started with the same `settings`, but for the live ones.
    pub fn kinship_of_nodes(&self, settings: &Settings) -> u64 {
        Digest::of(&(self.origin, settings.with_live(&Settings::default()))).brief()
    }

    /// Of all that files mean, but for the addresses and the MTU, in which machines may see one network differently.
    pub(crate) fn intent(&self) -> Digest {
        let nodes = Vec::from_iter(self.nodes.iter().map(|entry| (&entry.spec, entry.is_retired)));
        Digest::of(&(&self.name, self.parts[0], &self.settings, nodes, &self.rules))
    }

    /// Whether the files with this head, as a first version, have ever been applied.
    pub fn has_applied(&self, files: &Self) -> bool {
        self.applied.contains(&files.intent().brief())
    }

    /// Whether it has the nodes of `earlier`, under the same numbers.
    pub fn has_nodes_of(&self, earlier: &Self) -> bool {
        self.nodes.len() >= earlier.nodes.len()
            && self.nodes.iter().zip(&earlier.nodes).all(|(new, old)| new.spec.name == old.spec.name)
    }

    /// Whether `next` can be a later version of the same cluster.
    pub(crate) fn can_become(&self, next: &Self) -> bool {
        (self.origin, &self.name) == (next.origin, &next.name)
            && (self.step < next.step || self.stepped() == next.stepped())
            && next.has_nodes_of(self)
    }

    /// All that only a further step may change.
    fn stepped(&self) -> (u32, [Digest; 3]) {
        (self.step, [0, 1, 3].map(|part| self.parts[part]))
    }

    /// Whether a process could use it.
    pub(crate) fn is_sound(&self) -> bool {
        self.level == LEVEL && self.network().check().is_ok() && self.in_service().next().is_some()
    }

    /// A cluster with this version's nodes and settings. It is the same one if nothing differs.
    pub fn renew(&self, cluster: &Arc<Cluster>) -> Arc<Cluster> {
        let mut nodes = Vec::from_iter(self.nodes.iter().map(|entry| entry.spec.clone()));
        nodes.extend(cluster.nodes.iter().skip(self.nodes.len()).cloned());
        let retired = self.entries().filter(|(_, entry)| entry.is_retired).map(|(node, _)| node).collect();
        let settings = self.settings.clone();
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
