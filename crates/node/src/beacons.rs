//! Keeps nodes that are set up anew, with a cluster file that lacks later nodes, from starting their shards again.
//!
//! # Why it is safe
//!
//! No first start happens without the first node in service of the file: it is in the shard's zone, or else an informant.
//! In any older file that is the present first node in service, or one before it. The cluster's last nodes keep sending
//! those a [`Beacon`], and one that has no layout listens before it starts. It then starts from the sender as its seed.
//!
//! Nodes that no sender can reach have nothing by which to tell themselves from a new cluster.

use std::{
    net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr, ToSocketAddrs, UdpSocket},
    sync::mpsc::{self, RecvTimeoutError},
    thread,
    time::{Duration, Instant},
};

use tidegate_layout::{Head, Version};
use tidegate_link::{Beacon, NodeKeys, lane_address};
use tidegate_proto::{Cluster, Lane, NodeId};

use crate::{
    Error,
    sys::{Rank, Socket, spawn},
};

const SENDERS: usize = 3;
const SEND_EVERY: Duration = Duration::from_millis(200);
const LISTEN_FOR: Duration = Duration::from_millis(500);
const LOOK_EVERY: Duration = Duration::from_millis(20);
/// So many are sent before the layout and the names are read again.
const SENT_ALIKE: u32 = 25;
/// No cluster file has fewer.
const NODES_MIN: u32 = 3;

/// The address of a node that has more nodes than this cluster, if `me` is the one to listen for that.
pub(crate) fn listen(socket: &mut Socket, cluster: &Cluster, me: NodeId, keys: &NodeKeys) -> Option<String> {
    (0..).map(NodeId).find(|node| !cluster.retired.contains(node)).filter(|&first| first == me)?;
    let began = Instant::now();
    loop {
        let (is_last_look, may_have_more) = (began.elapsed() >= LISTEN_FOR, socket.receive());
        while let Some(inbound) = socket.take() {
            if let Some(beacon) =
                Beacon::decode(inbound.datagram, keys).filter(|it| it.nodes > cluster.nodes.len())
            {
                return Some(beacon.address);
            }
        }
        if is_last_look {
            return None;
        } else if !may_have_more {
            thread::sleep(LOOK_EVERY);
        }
    }
}

/// Sends until `layout` gives none, or the result is dropped. That takes any new keys.
pub(crate) fn start(
    me: NodeId,
    mut keys: NodeKeys,
    layout: impl Fn() -> Option<Version> + Send + 'static,
) -> Result<Option<mpsc::Sender<NodeKeys>>, Error> {
    if me.0 < NODES_MIN {
        return Ok(None);
    }
    let (giver, given) = mpsc::channel();
    spawn("tidegate-beacon", Rank::Background, move || {
        while let Some(version) = layout() {
            let round = Round::new(version.head(), me, &keys);
            for _ in 0..if round.is_some() { SENT_ALIKE } else { 1 } {
                round.iter().for_each(Round::send);
                match given.recv_timeout(SEND_EVERY * if round.is_some() { 1 } else { SENT_ALIKE }) {
                    Ok(new) => keys = new,
                    Err(RecvTimeoutError::Timeout) => {}
                    Err(RecvTimeoutError::Disconnected) => return,
                }
            }
        }
    })?;
    Ok(Some(giver))
}

struct Round {
    socket: UdpSocket,
    datagram: Vec<u8>,
    listeners: Vec<SocketAddr>,
}

impl Round {
    /// `None` unless this node is among the senders.
    fn new(head: &Head, me: NodeId, keys: &NodeKeys) -> Option<Self> {
        let in_service = Vec::from_iter(head.in_service());
        in_service.iter().rev().take(SENDERS).find(|&&it| it == me)?;
        let own = &head.nodes[me.0 as usize];
        let datagram = Beacon { nodes: head.nodes.len(), address: own.place() }.encode(keys).ok()?;
        let any: IpAddr =
            if own.address.is_ipv4() { Ipv4Addr::UNSPECIFIED.into() } else { Ipv6Addr::UNSPECIFIED.into() };
        // A name may lead to the new host.
        let listeners = head.entries().filter(|&(node, _)| node <= in_service[0] && node != me);
        let listeners = listeners.flat_map(|(_, entry)| entry.place().to_socket_addrs()).flatten().collect();
        Some(Self { socket: UdpSocket::bind((any, 0)).ok()?, datagram, listeners })
    }

    fn send(&self) {
        self.listeners
            .iter()
            .for_each(|&to| _ = self.socket.send_to(&self.datagram, lane_address(to, Lane::Lazy)));
    }
}
