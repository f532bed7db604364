//! Which nodes, actors, sets and endpoints a cluster has, and where each actor lives.
//!
//! A [`Plan`] lists them, in code or from a cluster file. Entries are placed in order, each among the
//! nodes before it, so appending never moves or renumbers anything.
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
mod placement;
mod plan;
pub(crate) mod record;
pub(crate) mod seeds;
mod spelling;
pub(crate) mod strays;
pub(crate) mod upgrade;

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
pub use plan::{Actors, Endpoints, Members, Node, Plan, PlanError, Retired};
pub use record::RecordError;
pub(crate) use seeds::seeds_in;
use tidegate_node::{
    layout::{Head, Texts, Version, handshake_digest},
    link::Network,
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

    /// What a client needs to reach the nodes. Peers refuse each other if their layouts differ in anything that cannot
    /// change while they run.
    pub fn network(&self) -> Network {
        Network { cluster: handshake_digest(self.cluster()), ..self.places() }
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
            ..self.clone()
        }
    }

    /// This layout as it was before the addition that is being built, if there is one.
    pub(crate) fn before_building(&self) -> Option<Self> {
        let directory = Directory::new(self.cluster().before_building()?.into()).into();
        Some(Self { directory, ..self.clone() })
    }

    /// The node of this name.
    pub fn node(&self, name: &str) -> Result<NodeId, Unknown> {
        let found = (0..).zip(&self.cluster().nodes).find(|(_, node)| node.name == name);
        found.map(|(id, _)| NodeId(id)).ok_or_else(|| Unknown::new("node", name))
    }
}
