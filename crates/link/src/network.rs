//! Where the nodes are, and what peers must agree on.

use std::{collections::BTreeMap, net::SocketAddr, ops::RangeInclusive};

use ring::digest;
use serde::{Deserialize, Serialize};
use tidegate_base::{Lane, NodeId};

pub const MTU_DEFAULT: usize = 1500;
pub const MTU_RANGE: RangeInclusive<usize> = 576..=65_000;
/// In the order of their ports.
pub const LANES: [Lane; 3] = [Lane::Safety, Lane::Prompt, Lane::Lazy];

/// A fingerprint of any settings.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Digest(pub(crate) [u8; 16]);

impl Digest {
    /// As the cluster of a client that has yet to learn it. Any node gives it a session, with no rights.
    pub const UNKNOWN: Self = Self([0xff; 16]);

    /// Its first half.
    pub fn brief(self) -> u64 {
        u128::from_le_bytes(self.0) as u64
    }

    /// The value must serialize alike in every process, so it may hold no `HashMap`.
    pub fn of(value: &(impl Serialize + ?Sized)) -> Self {
        let bytes = postcard::to_stdvec(value).expect("settings are plain data");
        Self(*digest::digest(&digest::SHA256, &bytes).as_ref().first_chunk().expect("32 bytes"))
    }
}

#[derive(Clone, Debug, PartialEq)]
pub struct Network {
    /// Each node's first port, by `NodeId`. It uses the next two as well.
    pub nodes: Vec<SocketAddr>,
    /// The `host:port` of the nodes that have names. Until one is found, its address is unspecified.
    pub host_names: BTreeMap<NodeId, String>,
    /// The largest packet to send, with its IP and UDP headers. Peers need not agree on it.
    pub mtu: usize,
    /// Of what nodes and clients must agree on.
    pub cluster: Digest,
}

#[derive(Debug, PartialEq, thiserror::Error)]
pub enum NetworkError {
    #[error("the MTU must be from {} to {}, not {}", MTU_RANGE.start(), MTU_RANGE.end(), .0)]
    Mtu(usize),
    #[error("a node needs three ports in a row between 1 and 65535, which {0} does not give")]
    Ports(SocketAddr),
    #[error("{0} is no address that others can reach a node at")]
    Unspecified(SocketAddr),
    #[error("a cluster's addresses must be all IPv4 or all IPv6")]
    MixedFamilies,
    #[error("there is no address for node {0}")]
    NoAddress(u32),
}

impl Network {
    pub fn check(&self) -> Result<(), NetworkError> {
        if !MTU_RANGE.contains(&self.mtu) {
            return Err(NetworkError::Mtu(self.mtu));
        }
        let first = self.nodes.first().ok_or(NetworkError::NoAddress(0))?;
        (0..).map(NodeId).zip(&self.nodes).try_for_each(|(node, &address)| match address {
            _ if !(1..=u16::MAX - 2).contains(&address.port()) => Err(NetworkError::Ports(address)),
            _ if address.ip().is_unspecified() && !self.host_names.contains_key(&node) => {
                Err(NetworkError::Unspecified(address))
            }
            _ if address.is_ipv4() != first.is_ipv4() => Err(NetworkError::MixedFamilies),
            _ => Ok(()),
        })
    }

    /// What the IP and UDP headers add to a datagram.
    pub(crate) fn header_bytes(&self) -> usize {
        if self.nodes[0].is_ipv4() { 28 } else { 48 }
    }
}

/// The address of one lane of the node whose first port is `node`.
pub fn lane_address(mut node: SocketAddr, lane: Lane) -> SocketAddr {
    node.set_port(node.port() + lane as u16);
    node
}
