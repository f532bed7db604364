//! What a node tells a client that knows only its address.

use std::{
    collections::{BTreeMap, BTreeSet},
    net::SocketAddr,
};

use serde::{Deserialize, Serialize};
use tidegate_link::Network;
use tidegate_proto::{Cluster, NodeId};

/// All that a client needs of the cluster file. A later release may only add fields at the end.
#[derive(Serialize, Deserialize)]
pub struct Published {
    pub name: String,
    pub cluster: Cluster,
    pub retired: BTreeSet<NodeId>,
    pub addresses: Vec<SocketAddr>,
    pub host_names: BTreeMap<NodeId, String>,
    pub mtu: usize,
}

impl Published {
    pub(crate) fn encode(name: &str, cluster: &Cluster, network: &Network) -> Vec<u8> {
        let (fields, mut bytes) =
            ((name, cluster, &cluster.retired, &network.nodes, &network.host_names, network.mtu), Vec::new());
        tidegate_proto::append_postcard(&fields, &mut bytes).expect("a layout is plain data");
        bytes
    }
}
