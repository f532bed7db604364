//! Keeps the processes from before a restore apart from those after it.
//!
//! Both messages of a handshake name their sender's restore, and no session opens unless the two agree. A client takes
//! that of the first node that answers it, and a later one only while it has nothing from the earlier.

use std::{
    collections::{BTreeMap, BTreeSet},
    fmt,
    str::FromStr,
};

use serde::{Deserialize, Serialize};
use tidegate_proto::{Cluster, NodeId};

use crate::Digest;

/// The last restore that a cluster has had. The later of two is the greater, and the default stands for none.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct RestoreId {
    pub number: u64,
    /// Tells machines apart that were given the same number and different backups.
    pub backup: u32,
    /// The backup's [numbering](Self::numbering_of).
    pub numbering: u32,
}

impl RestoreId {
    /// A digest of what the numbers in a client's messages mean.
    pub fn numbering_of(Cluster { step, shards, endpoints, sets, changing_sets, .. }: &Cluster) -> u32 {
        Digest::of(&(step, shards, endpoints, sets, changing_sets)).brief() as u32
    }
}

impl fmt::Display for RestoreId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}-{:08x}{:08x}", self.number, self.numbering, self.backup)
    }
}

impl FromStr for RestoreId {
    type Err = std::num::ParseIntError;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let (number, rest) = text.split_once('-').unwrap_or_default();
        let rest = u64::from_str_radix(rest, 16)?;
        Ok(Self { number: number.parse()?, backup: rest as u32, numbering: (rest >> 32) as u32 })
    }
}

/// The nodes that have answered with a later restore than this process's.
///
/// Only a Reply counts, since it comes from the address at which this process knows that node. A Hello may be from a
/// trial restore on other machines.
#[derive(Default)]
pub(crate) struct LaterRestores(BTreeMap<RestoreId, BTreeSet<NodeId>>);

impl LaterRestores {
    pub(crate) fn note(&mut self, restore: RestoreId, node: NodeId) {
        self.0.entry(restore).or_default().insert(node);
    }

    pub(crate) fn latest(&self, witnesses: usize) -> Option<(&RestoreId, &BTreeSet<NodeId>)> {
        self.0.iter().rfind(|(_, nodes)| nodes.len() >= witnesses)
    }
}
