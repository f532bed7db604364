//! Which nodes, actors, sets and endpoints a cluster has, and where each actor lives.
//!
//! A [`Plan`] lists them, in code or from a cluster file. Entries are placed in order, each among the
//! nodes before it. Once a cluster has run, each name keeps its number and its place.
//!
//! ```
//! use tidegate::layout::{Actors, Node, Plan};
//!
//! let mut plan = Plan::default();
//! for n in 0..3 {
//!     plan.node(Node::new(format!("edge-{n}"), ([127, 0, 0, 1], 7100 + 3 * n).into()).zone("quay"));
//! }
//! plan.actors(Actors::new("crane", 4).equipment().zone("quay").set("quay-equipment"));
//! let layout = plan.build()?;
//! assert!(layout.directory().actor("crane/3").is_ok());
//! # Ok::<(), tidegate::layout::PlanError>(())
//! ```

mod address;
mod build;
mod file;
pub(crate) mod first;
mod placement;
mod plan;
pub(crate) mod record;
pub(crate) mod seeds;

use std::{
    collections::BTreeMap,
    net::SocketAddr,
    path::{Path, PathBuf},
    sync::Arc,
};

pub(crate) use build::check_plain_name;
pub use file::ClusterFile;
pub(crate) use file::{meaning_of, texts_of};
pub use placement::Placement;
pub use plan::{Actors, Endpoints, Members, Node, Plan, PlanError};
pub use record::RecordError;
pub(crate) use seeds::seeds_in;
use tidegate_node::{
    layout::{Head, Texts, Version},
    link::{Digest, Network},
};
use tidegate_proto::{Cluster, NodeId};

use crate::{Directory, Unknown};

/// Where the nodes' key file and data are, unless something says otherwise.
pub(crate) const KEYS: &str = "keys/cluster.key";
pub(crate) const DATA: &str = "data";

/// A checked plan, with every actor placed. Cheap to clone.
#[derive(Clone, Debug)]
pub struct Layout {
    directory: Arc<Directory>,
    addresses: Arc<[SocketAddr]>,
    host_names: BTreeMap<NodeId, String>,
    mtu: usize,
    name: String,
    /// What [`open`](Self::open) would read it from again, unless it was made in code.
    source: Option<PathBuf>,
    /// Unless it came from the nodes.
    plan: Option<Arc<Plan>>,
    /// If it did.
    kinship: Option<Digest>,
}

impl Layout {
    /// The cluster's name.
    pub fn name(&self) -> &str {
        &self.name
    }

    /// What the protocol needs to know.
    pub fn cluster(&self) -> &Arc<Cluster> {
        self.directory.cluster()
    }

    /// Actors, sets and endpoints by name.
    pub fn directory(&self) -> &Arc<Directory> {
        &self.directory
    }

    /// The first of each node's three ports, by node number. It is unspecified if its host name was not found.
    pub fn addresses(&self) -> &[SocketAddr] {
        &self.addresses
    }

    /// The `host:port` of a node that is given by name.
    pub fn host_name(&self, node: NodeId) -> Option<&str> {
        self.host_names.get(&node).map(String::as_str)
    }

    /// What a client needs to reach the nodes. They refuse one whose numbers may mean other things.
    pub fn network(&self) -> Network {
        let cluster = self.kinship.unwrap_or_else(|| self.draft(&Texts::default()).head().kinship());
        Network { cluster, ..self.places() }
    }

    /// What it would make of a cluster that has got to this version.
    pub(crate) fn draft_after(&self, parent: &Version, texts: &Texts) -> Result<Version, crate::Error> {
        let plan = self.plan.clone().ok_or(crate::Error::NoPlan)?;
        let parent = parent.target().ok_or_else(crate::Error::unreadable_layout)?;
        Ok(build::build(plan, Some((&parent, &self.addresses)))?.draft(texts).written_as(&self.draft(texts)))
    }

    /// With this machine's own ways to the nodes that its file lists.
    #[cfg(feature = "cli")]
    pub(crate) fn at_addresses_of(mut self, file: &Self) -> Self {
        let mut addresses = self.addresses.to_vec();
        let pairs = (0..).map(NodeId).zip(self.directory.cluster().nodes.iter().zip(&file.cluster().nodes));
        for (node, _) in pairs.filter(|(_, (running, listed))| running.name == listed.name) {
            addresses[node.0 as usize] = file.addresses[node.0 as usize];
            self.host_names.remove(&node);
            self.host_names.extend(file.host_name(node).map(|name| (node, name.into())));
        }
        Self { addresses: addresses.into(), ..self }
    }

    pub(crate) fn source(&self) -> Option<&Path> {
        self.source.as_deref()
    }

    /// What it would be as a cluster's first version.
    pub(crate) fn draft(&self, texts: &Texts) -> Version {
        Version::draft(&self.name, self.cluster(), &self.places(), texts)
    }

    /// Its network, without the digest.
    fn places(&self) -> Network {
        Network {
            nodes: self.addresses.to_vec(),
            host_names: self.host_names.clone(),
            mtu: self.mtu,
            cluster: Default::default(),
        }
    }

    /// This layout as a process has it that has gone on to `head`, which comes with this cluster.
    pub(crate) fn following(&self, head: &Head, cluster: Arc<Cluster>) -> Self {
        let mut network = self.places();
        head.readdress(&self.cluster().nodes, &mut network);
        network.nodes.truncate(cluster.nodes.len());
        let is_same = Arc::ptr_eq(&cluster, self.cluster());
        Self {
            directory: if is_same { self.directory.clone() } else { Directory::new(cluster).into() },
            addresses: network.nodes.into(),
            host_names: network.host_names,
            plan: None,
            kinship: Some(head.kinship()),
            ..self.clone()
        }
    }

    /// The node of this name.
    pub fn node(&self, name: &str) -> Result<NodeId, Unknown> {
        let found = (0..).zip(&self.cluster().nodes).find(|(_, node)| node.name == name);
        found.map(|(id, _)| NodeId(id)).ok_or_else(|| Unknown::new("node", name))
    }
}
