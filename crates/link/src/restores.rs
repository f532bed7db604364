//! Keeps the processes from before a restore apart from those after it.
//!
//! Both messages of a handshake name the restore that their sender is from, and two nodes open no session unless they
//! agree. A client, or a node that has no data yet, has no restore of its own and follows the one that *prevails*.

use std::{collections::BTreeMap, fmt, str::FromStr};

use serde::{Deserialize, Serialize};
use tidegate_base::NodeId;

/// One node may have been restored by mistake, and can serve nothing alone. So it takes this many to overrule others.
const WITNESSES: usize = 2;

/// The last restore that a cluster has had. The later of two is the greater, and the default stands for none.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct RestoreId {
    /// The time of the restore, in seconds since 1970.
    pub number: u64,
    /// Tells machines apart that were given the same number and different backups.
    pub backup: u32,
}

impl fmt::Display for RestoreId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}-{:08x}", self.number, self.backup)
    }
}

impl FromStr for RestoreId {
    type Err = std::num::ParseIntError;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let (number, backup) = text.split_once('-').unwrap_or_default();
        Ok(Self { number: number.parse()?, backup: u32::from_str_radix(backup, 16)? })
    }
}

/// Which restore a process is from.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Descent {
    pub restore: RestoreId,
    /// It has data from that restore, which makes it a *witness*. Otherwise it only follows other nodes.
    pub has_data: bool,
}

/// What each node last said of its restore.
///
/// Only a Reply counts, since it comes from the address at which this process knows that node. A Hello may be from a
/// trial restore on other machines.
#[derive(Default)]
pub struct HeardRestores(BTreeMap<NodeId, Descent>);

impl HeardRestores {
    pub(crate) fn note(&mut self, node: NodeId, descent: Descent) {
        self.0.insert(node, descent);
    }

    pub(crate) fn forget(&mut self, node: NodeId) {
        self.0.remove(&node);
    }

    /// What these nodes have said.
    #[must_use]
    pub fn among(&self, counts: impl Fn(NodeId) -> bool) -> Self {
        Self(self.0.iter().filter(|it| counts(*it.0)).map(|(&node, &descent)| (node, descent)).collect())
    }

    /// The latest restore that has enough witnesses, or else the latest of those that have the most.
    pub fn prevailing(&self) -> Option<RestoreId> {
        let mut witnesses = BTreeMap::<RestoreId, usize>::new();
        for descent in self.0.values() {
            *witnesses.entry(descent.restore).or_default() += usize::from(descent.has_data);
        }
        witnesses.into_iter().max_by_key(|&(restore, count)| (count.min(WITNESSES), restore)).map(|it| it.0)
    }

    /// A later restore than this one, if it has enough witnesses to have replaced it.
    pub fn replacing(&self, own: RestoreId) -> Option<RestoreId> {
        let witnesses = |restore| self.0.values().filter(|it| it.has_data && it.restore == restore).count();
        self.prevailing().filter(|&later| later > own && witnesses(later) >= WITNESSES)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn id(number: u64) -> RestoreId {
        RestoreId { number, backup: 0 }
    }

    fn heard(nodes: &[(u64, bool)]) -> HeardRestores {
        let descents = nodes.iter().map(|&(number, has_data)| Descent { restore: id(number), has_data });
        HeardRestores((0..).map(NodeId).zip(descents).collect())
    }

    #[test]
    fn two_restored_nodes_prevail_over_any_number_that_were_left_out() {
        let heard = heard(&[(0, true), (0, true), (0, true), (7, true), (7, true)]);
        assert_eq!((heard.prevailing(), heard.replacing(id(0))), (Some(id(7)), Some(id(7))));
        assert_eq!(heard.replacing(id(7)), None);
    }

    #[test]
    fn one_node_that_is_restored_alone_overrules_nobody_even_with_an_empty_follower() {
        let heard = heard(&[(7, true), (7, true), (9, true), (9, false)]);
        assert_eq!((heard.prevailing(), heard.replacing(id(7))), (Some(id(7)), None));
    }

    #[test]
    fn empty_nodes_follow_the_only_one_that_has_data() {
        assert_eq!(heard(&[(0, false), (0, false), (7, true)]).prevailing(), Some(id(7)));
        assert_eq!(heard(&[(9, false), (7, true)]).prevailing(), Some(id(7)));
    }
}
