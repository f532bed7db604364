//! A client that hears no node asks its seeds again. All the nodes that it knows may have been replaced.

use std::{
    sync::Arc,
    thread::{self, JoinHandle},
};

use futures_lite::future::block_on;
use tidegate_node::{layout::Head, link::ClientKey};
use tidegate_proto::{self as proto, Instant, Span};

use crate::Layout;

const ASK_EVERY: Span = Span::secs(2);

type Found = (Layout, Arc<Head>);

pub(super) struct Reseeding {
    layout: Layout,
    key: ClientKey,
    ask_at: Option<Instant>,
    /// Files and names can take seconds, which the I/O thread does not have.
    asker: Option<JoinHandle<Option<Found>>>,
}

impl Reseeding {
    pub(super) fn new(layout: Layout, key: ClientKey) -> Self {
        Self { layout, key, ask_at: None, asker: None }
    }

    /// It needs no wake-ups of its own, since a client keeps calling nodes that are silent.
    pub(super) fn step(&mut self, client: &proto::Client, now: Instant) {
        if now < *self.ask_at.get_or_insert(now + ASK_EVERY) {
            return;
        }
        self.ask_at = None;
        if self.asker.is_none() && self.layout.source().is_some() && client.nodes_connected() == 0 {
            let (old, key) = (self.layout.clone(), self.key.clone());
            let ask = move || {
                let new = block_on(old.fetch_if_moved(&key))?;
                let head = new.draft(&Default::default()).head().clone();
                Some((new, head))
            };
            self.asker = thread::Builder::new().name("tidegate-seeds".into()).spawn(ask).ok();
        }
    }

    pub(super) fn take(&mut self) -> Option<Arc<Head>> {
        let head;
        (self.layout, head) = self.asker.take_if(|it| it.is_finished())?.join().ok()??;
        Some(head)
    }
}
