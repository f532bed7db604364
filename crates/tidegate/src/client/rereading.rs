//! A client that hears no node reads its layout again. All the nodes that it knows may have been replaced.

use std::thread::{self, JoinHandle};

use futures_lite::future::block_on;
use tidegate_node::link::ClientKey;
use tidegate_proto::{self as proto, Instant, NodeId, Span};

use crate::Layout;

const LOOK_EVERY: Span = Span::secs(2);

pub(super) struct Rereading {
    layout: Layout,
    key: ClientKey,
    look_at: Option<Instant>,
    /// Files and names can take seconds, which the I/O thread does not have.
    reader: Option<JoinHandle<Option<Layout>>>,
}

impl Rereading {
    pub(super) fn new(layout: Layout, key: ClientKey) -> Self {
        Self { layout, key, look_at: None, reader: None }
    }

    /// It needs no wake-ups of its own, since a client keeps calling nodes that are silent.
    pub(super) fn step(&mut self, client: &mut proto::Client, now: Instant) {
        if let Some(Ok(Some(newer))) = self.reader.take_if(|it| it.is_finished()).map(JoinHandle::join) {
            add_nodes(client, &newer);
        }
        if now < *self.look_at.get_or_insert(now + LOOK_EVERY) {
            return;
        }
        self.look_at = None;
        if self.reader.is_none() && self.layout.source().is_some() && client.nodes_connected() == 0 {
            let (old, key) = (self.layout.clone(), self.key.clone());
            let read = move || block_on(Layout::open(old.source()?, &key)).ok().filter(|it| it.extends(&old));
            self.reader = thread::Builder::new().name("tidegate-layout".into()).spawn(read).ok();
        }
    }
}

fn add_nodes(client: &mut proto::Client, layout: &Layout) {
    let cluster = layout.cluster();
    for (id, (spec, &address)) in (0..).map(NodeId).zip(cluster.nodes.iter().zip(layout.addresses())) {
        // A name that was not found is looked up again with the next reading.
        if !address.ip().is_unspecified() || cluster.retired.contains(&id) {
            client.add_node(id, spec.clone(), address);
        }
    }
}
