//! Nodes that are known by host names. A name is looked up again only while its node cannot be reached, and never on
//! the I/O thread.

use std::{
    collections::BTreeMap,
    net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr, ToSocketAddrs},
    sync::mpsc,
    thread::JoinHandle,
};

use tidegate_link::Link;
use tidegate_proto::{Instant, NodeId, Span};

use crate::{
    Error,
    sys::{Rank, spawn},
};

const LOOK_EVERY: Span = Span::secs(1);

/// The addresses of `host:port`, in an order that is the same everywhere. None, if it cannot be found.
pub fn look_up(name: &str) -> Vec<SocketAddr> {
    let mut found: Vec<_> = name.to_socket_addrs().into_iter().flatten().collect();
    found.sort_unstable();
    found
}

type Round = Vec<(NodeId, String)>;

pub(crate) struct Hosts {
    rounds: mpsc::SyncSender<Round>,
    /// Each answer comes with the name that was looked up.
    found: mpsc::Receiver<(NodeId, Vec<SocketAddr>, String)>,
    due: Instant,
}

impl Hosts {
    /// `None` if no node has a name. Its thread ends when it is dropped.
    pub(crate) fn start(link: &Link) -> Result<Option<Box<Self>>, Error> {
        Self::start_with(link, look_up)
    }

    fn start_with(link: &Link, look_up: fn(&str) -> Vec<SocketAddr>) -> Result<Option<Box<Self>>, Error> {
        if link.network().host_names.is_empty() {
            return Ok(None);
        }
        let ((rounds, asked), (report, found)) = (mpsc::sync_channel::<Round>(1), mpsc::channel());
        spawn("tidegate-hosts", Rank::Background, move || {
            // Each name has its own thread, since one that times out must not hide a node that has moved.
            let mut looking = BTreeMap::<(NodeId, String), JoinHandle<()>>::new();
            for question in asked.into_iter().flatten() {
                if looking.get(&question).is_none_or(JoinHandle::is_finished) {
                    let (report, (node, name)) = (report.clone(), question.clone());
                    let thread = std::thread::Builder::new()
                        .spawn(move || _ = report.send((node, look_up(&name), name)));
                    looking.extend(thread.ok().map(|thread| (question, thread)));
                }
            }
        })?;
        Ok(Some(Box::new(Self { rounds, found, due: Instant::LONG_AGO })))
    }

    pub(crate) fn tend(&mut self, now: Instant, link: &mut Link) {
        for (node, found, name) in self.found.try_iter() {
            // The node may have been given another name, or an address, while this one was looked up.
            if link.network().host_names.get(&node) != Some(&name) {
                continue;
            }
            choose_family(link, &found);
            let known = link.network().nodes[node.0 as usize];
            if let Some(&new) =
                found.iter().find(|it| it.is_ipv4() == known.is_ipv4() && !it.ip().is_unspecified())
                && !found.contains(&known)
            {
                tracing::info!(event = "node_found", host = name, address = %new);
                link.move_node(node, new);
            }
        }
        if self.due <= now {
            self.due = now + LOOK_EVERY;
            let lost = link.take_lost_nodes(now);
            let round: Round = lost
                .into_iter()
                .filter_map(|node| Some((node, link.network().host_names.get(&node)?.clone())))
                .collect();
            if !round.is_empty() {
                _ = self.rounds.try_send(round);
            }
        }
    }
}

/// While no node has been found, the family of their addresses is only a guess.
fn choose_family(link: &mut Link, found: &[SocketAddr]) {
    let nodes = link.network().nodes.clone();
    // IPv4 comes first.
    let Some(first) = found.first().filter(|_| nodes.iter().all(|it| it.ip().is_unspecified())) else {
        return;
    };
    let nowhere: IpAddr =
        if first.is_ipv4() { Ipv4Addr::UNSPECIFIED.into() } else { Ipv6Addr::UNSPECIFIED.into() };
    for (node, address) in (0..).map(NodeId).zip(nodes) {
        link.move_node(node, (nowhere, address.port()).into());
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use tidegate_link::{Network, NodeKeys};
    use tidegate_proto::Transmit;

    use super::*;
    use crate::host_now;

    /// Node 0 starts with no name found, and calls the others until it has found node 2.
    fn finds(look_up: fn(&str) -> Vec<SocketAddr>) -> Network {
        let network = Network {
            nodes: vec![(Ipv4Addr::UNSPECIFIED, 7400).into(); 3],
            host_names: (0..3).map(|n| (NodeId(n), format!("edge-{n}:7400"))).collect(),
            mtu: 1500,
            cluster: Default::default(),
        };
        let mut link = Link::node(NodeId(0), network, NodeKeys::generate()).unwrap();
        let (mut hosts, began) = (Hosts::start_with(&link, look_up).unwrap().unwrap(), host_now());
        while link.network().nodes[2].ip().is_unspecified() {
            assert!(host_now() - began < Span::secs(30), "it was never found");
            (1..3).for_each(|node| link.transmit(host_now(), Transmit::Connect(NodeId(node))));
            hosts.tend(host_now(), &mut link);
            std::thread::sleep(Duration::from_millis(10));
        }
        link.network().clone()
    }

    #[test]
    fn an_answer_for_a_name_that_its_node_no_longer_has_changes_nothing() {
        let network = Network {
            nodes: (1..4).map(|n| ([127, 0, 0, n], 7400).into()).collect(),
            host_names: [(NodeId(2), "new:7400".to_owned())].into(),
            mtu: 1500,
            cluster: Default::default(),
        };
        let mut link = Link::node(NodeId(0), network.clone(), NodeKeys::generate()).unwrap();
        let ((rounds, _asked), (report, found)) = (mpsc::sync_channel(1), mpsc::channel());
        for node in [1, 2].map(NodeId) {
            report.send((node, vec![([127, 0, 0, 9], 7400).into()], "old:7400".into())).unwrap();
        }
        Hosts { rounds, found, due: Instant::LONG_AGO }.tend(host_now(), &mut link);
        assert_eq!(link.network().nodes, network.nodes);
    }

    #[test]
    fn a_name_that_hangs_hides_no_other() {
        finds(|name| {
            if name != "edge-2:7400" {
                std::thread::sleep(Duration::from_secs(3600));
            }
            vec![(Ipv4Addr::LOCALHOST, 7400).into()]
        });
    }

    #[test]
    fn nodes_that_turn_out_to_have_ipv6_addresses_are_found() {
        let network = finds(|_| vec![(Ipv6Addr::LOCALHOST, 7400).into()]);
        assert_eq!(network.check(), Ok(()));
    }
}
