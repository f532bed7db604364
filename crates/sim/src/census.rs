//! Counts datagrams by what they carry.
//!
//! With `SIM_CENSUS=FILE` a world writes one line to that file for each second, sender, receiver, lane and mix of frames,
//! with the number of datagrams. `SIM_CENSUS_NODES=10,11` counts those nodes apart from the others.

use std::{collections::BTreeMap, fmt::Write, path::PathBuf};

use tidegate_proto::{Cluster, Lane, NodeId, Peer, Span, frame_names};

use crate::{
    link::{Body, Packet},
    network::datagrams,
};

/// A process, and whether it is a gateway.
pub(crate) type End = (Peer, bool);

pub(crate) struct Census {
    path: PathBuf,
    apart: Vec<NodeId>,
    counts: BTreeMap<(i64, [&'static str; 3], Lane, String), usize>,
}

impl Census {
    pub(crate) fn from_environment() -> Option<Self> {
        let apart = std::env::var("SIM_CENSUS_NODES").unwrap_or_default();
        let apart = apart.split(',').filter_map(|number| number.parse().ok()).map(NodeId).collect();
        Some(Self { path: std::env::var_os("SIM_CENSUS")?.into(), apart, counts: BTreeMap::new() })
    }

    pub(crate) fn count(&mut self, now: Span, cluster: &Cluster, ends: [End; 2], packet: &Packet) {
        let [from, to] = ends.map(|end| match end {
            (Peer::Node(node), _) if self.apart.contains(&node) => "apart",
            (Peer::Node(_), _) => "node",
            (Peer::Client(_), true) => "gateway",
            (Peer::Client(_), false) => "client",
        });
        let distance = match ends {
            [(Peer::Node(a), _), (Peer::Node(b), _)] if cluster.zone_name(a) == cluster.zone_name(b) => {
                "zone"
            }
            [(Peer::Node(_), _), (Peer::Node(_), _)] => "far",
            _ => "-",
        };
        let carries = match &packet.body {
            Body::Envelope(bytes) => Vec::from_iter(frame_names(bytes)).join("+"),
            _ => "Handshake".into(),
        };
        let key = (now.0 / Span::secs(1).0, [from, to, distance], packet.lane, carries);
        *self.counts.entry(key).or_default() += datagrams(packet.bytes());
    }
}

impl Drop for Census {
    fn drop(&mut self) {
        let mut text = String::new();
        for ((second, ends, lane, carries), count) in &self.counts {
            _ = writeln!(text, "{second}\t{}\t{lane:?}\t{carries}\t{count}", ends.join("\t"));
        }
        if let Err(error) = std::fs::write(&self.path, text) {
            eprintln!("SIM_CENSUS: cannot write to {}: {error}", self.path.display());
        }
    }
}
