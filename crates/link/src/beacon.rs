//! A datagram that needs no session, by which a running cluster tells a machine how many nodes it has.

use serde::{Deserialize, Serialize};
use tidegate_proto::Lane;

use crate::{
    KeyError, NodeKeys,
    crypto::{MAC_BYTES, Purpose},
    datagram::{PREFIX_BYTES, Prefix, Type},
};

/// It is signed and not encrypted. Nodes are never taken off the list, so a replayed one says nothing false.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Beacon {
    pub nodes: usize,
    /// Of its sender, as the cluster file has it.
    pub address: String,
}

impl Beacon {
    pub fn encode(&self, keys: &NodeKeys) -> Result<Vec<u8>, KeyError> {
        let prefix = Prefix { kind: Type::Beacon, lane: Lane::Lazy, session: 0 };
        let mut datagram =
            postcard::to_extend(self, Vec::from(prefix.encode())).expect("a beacon is plain data");
        datagram.extend(keys.current()?.node_key().sign(Purpose::Beacon, &[&datagram]));
        Ok(datagram)
    }

    /// `None` unless a node of this cluster made it.
    pub fn decode(datagram: &[u8], keys: &NodeKeys) -> Option<Self> {
        let (signed, mac) = datagram.split_last_chunk::<MAC_BYTES>()?;
        keys.secrets.iter().find(|secret| secret.node_key().verifies(Purpose::Beacon, &[signed], mac))?;
        postcard::from_bytes(signed.get(PREFIX_BYTES..)?).ok()
    }
}
