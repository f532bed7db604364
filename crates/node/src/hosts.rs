//! Nodes that are known by host names. A name is looked up again only while its node cannot be reached, and never on
//! the I/O thread.

use std::{
    net::{SocketAddr, ToSocketAddrs},
    sync::mpsc,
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
    /// It has no room for a second round, so a slow resolver is asked less.
    rounds: mpsc::SyncSender<Round>,
    found: mpsc::Receiver<(NodeId, Vec<SocketAddr>)>,
    due: Instant,
}

impl Hosts {
    /// `None` if no node has a name. Its thread ends when it is dropped.
    pub(crate) fn start(link: &Link) -> Result<Option<Box<Self>>, Error> {
        if link.network().host_names.is_empty() {
            return Ok(None);
        }
        let ((rounds, asked), (report, found)) = (mpsc::sync_channel::<Round>(0), mpsc::channel());
        spawn("tidegate-hosts", Rank::Background, move || {
            _ = asked.into_iter().flatten().try_for_each(|(node, name)| report.send((node, look_up(&name))));
        })?;
        Ok(Some(Box::new(Self { rounds, found, due: Instant::LONG_AGO })))
    }

    pub(crate) fn tend(&mut self, now: Instant, link: &mut Link) {
        for (node, found) in self.found.try_iter() {
            let known = link.network().nodes[node.0 as usize];
            if let Some(&new) =
                found.iter().find(|it| it.is_ipv4() == known.is_ipv4() && !it.ip().is_unspecified())
                && !found.contains(&known)
            {
                tracing::info!(event = "node_found", host = link.network().host_names[&node], address = %new);
                link.move_node(node, new);
            }
        }
        if self.due <= now {
            self.due = now + LOOK_EVERY;
            let lost = link.take_lost_nodes(now);
            let round: Round =
                lost.into_iter().map(|node| (node, link.network().host_names[&node].clone())).collect();
            if !round.is_empty() {
                _ = self.rounds.try_send(round);
            }
        }
    }
}
