//! Choosing a shard's three nodes.

use std::collections::BTreeSet;

use rustc_hash::FxHashMap;
use serde::Deserialize;
use tidegate_proto::{NodeId, NodeSpec};

/// How a shard's two followers are chosen. Either way they are in its home's zone if that has three
/// nodes, and in different failure domains if the zone has three.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Placement {
    /// A zone is cut into cells of three nodes (ten make 3 + 3 + 4) that replicate among themselves. A
    /// node then replicates with two peers, not four, so more shares a packet.
    #[default]
    Triples,
    /// The next two nodes of the zone follow, so a failed node's neighbours differ.
    Ring,
}

/// The replicas of a shard whose home is `home`, in order of rank. There must be three nodes.
pub(super) fn replicas(
    placement: Placement,
    nodes: &[NodeSpec],
    shunned: &BTreeSet<NodeId>,
    zone: &[NodeId],
    home: NodeId,
) -> [NodeId; 3] {
    let domain = |node: NodeId| nodes[node.0 as usize].domain.as_deref();
    let ring = interleave_domains(zone, domain);
    let cell = match placement {
        Placement::Triples => cell_of(&ring, home),
        Placement::Ring => &ring,
    };
    let mut chosen = vec![home];
    let mut choose = |candidates: &mut dyn Iterator<Item = NodeId>, apart: bool| {
        for node in candidates {
            let shares_domain = |other: &NodeId| domain(node).is_some() && domain(*other) == domain(node);
            if chosen.len() == 3 {
                break;
            } else if !(chosen.contains(&node) || apart && chosen.iter().any(shares_domain)) {
                chosen.push(node);
            }
        }
    };
    // Staying in the zone comes before staying apart: a zone that is cut off must keep its quorum.
    for apart in [true, false] {
        choose(&mut after(cell, home).chain(after(&ring, home)), apart);
    }
    let count = nodes.len() as u32;
    let others = || (1..count).map(|step| NodeId((home.0 + step) % count));
    for apart in [true, false] {
        choose(&mut others().filter(|node| !shunned.contains(node)), apart);
    }
    choose(&mut others(), false);
    [chosen[0], chosen[1], chosen[2]]
}

/// Every domain's first node, then every domain's second, and so on, so that neighbours differ.
fn interleave_domains<'a>(zone: &[NodeId], domain: impl Fn(NodeId) -> Option<&'a str>) -> Vec<NodeId> {
    let mut seen = FxHashMap::<&str, (usize, NodeId)>::default();
    let mut ranked = Vec::new();
    for &node in zone {
        let rank = domain(node).map_or((0, node), |name| {
            *seen.entry(name).and_modify(|(round, _)| *round += 1).or_insert((0, node))
        });
        ranked.push((rank, node));
    }
    ranked.sort_unstable();
    ranked.into_iter().map(|(_, node)| node).collect()
}

/// Cells of three, with any nodes left over added to the last cells.
fn cell_of(ring: &[NodeId], home: NodeId) -> &[NodeId] {
    let cells = (ring.len() / 3).max(1);
    let mut rest = ring;
    for left in (2..=cells).rev() {
        let cell;
        (cell, rest) = rest.split_at(rest.len() / left);
        if cell.contains(&home) {
            return cell;
        }
    }
    rest
}

fn after(ring: &[NodeId], home: NodeId) -> impl Iterator<Item = NodeId> {
    ring.iter().copied().cycle().skip_while(move |&node| node != home).skip(1).take(ring.len() - 1)
}
