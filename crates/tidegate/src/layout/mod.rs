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
mod seeds;

use std::{
    collections::BTreeMap,
    net::SocketAddr,
    path::{Path, PathBuf},
    sync::Arc,
};

pub(crate) use build::check_plain_name;
pub use file::ClusterFile;
pub use placement::Placement;
pub use plan::{Actors, Endpoints, Members, Node, Plan, PlanError};
pub use record::RecordError;
pub(crate) use seeds::seeds_in;
use tidegate_node::link::{Digest, Network};
use tidegate_proto::{Cluster, NodeId};

use crate::{Directory, Unknown};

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

    /// What a client needs to reach the nodes. Peers whose layouts differ refuse each other, unless one only
    /// has more nodes at the end, with no actors. That is how a node is added to a running cluster.
    pub fn network(&self) -> Network {
        let mut shared = Cluster::clone(self.cluster());
        let last_used = shared.shards.iter().flat_map(|shard| shard.members).max();
        shared.nodes.truncate(last_used.map_or(0, |node| node.0 as usize + 1));
        let cluster = Digest::of(&shared);
        Network {
            nodes: self.addresses.to_vec(),
            host_names: self.host_names.clone(),
            mtu: self.mtu,
            cluster,
            rules: Default::default(),
        }
    }

    pub(crate) fn source(&self) -> Option<&Path> {
        self.source.as_deref()
    }

    /// Whether it differs from `earlier` at most by further nodes, with no actors.
    pub(crate) fn extends(&self, earlier: &Self) -> bool {
        (&self.name, self.mtu, self.network().cluster)
            == (&earlier.name, earlier.mtu, earlier.network().cluster)
            && (0..).map(NodeId).zip(&*earlier.addresses).all(|(node, address)| {
                match earlier.host_name(node) {
                    Some(name) => self.host_name(node) == Some(name),
                    None => self.addresses.get(node.0 as usize) == Some(address),
                }
            })
            && self.cluster().nodes.starts_with(&earlier.cluster().nodes)
    }

    /// The node of this name.
    pub fn node(&self, name: &str) -> Result<NodeId, Unknown> {
        let found = (0..).zip(&self.cluster().nodes).find(|(_, node)| node.name == name);
        found.map(|(id, _)| NodeId(id)).ok_or_else(|| Unknown::new("node", name))
    }
}
