//! A client that hears no node reads its layout again. All the nodes that it knows may have been replaced.

use std::{
    sync::Arc,
    thread::{self, JoinHandle},
};

use futures_lite::future::block_on;
use tidegate_node::{layout::Head, link::ClientKey};
use tidegate_proto::{self as proto, Instant, Span};

use crate::Layout;

const LOOK_EVERY: Span = Span::secs(2);

type Reading = (Layout, Arc<Head>);

pub(super) struct Rereading {
    layout: Layout,
    key: ClientKey,
    look_at: Option<Instant>,
    /// Files and names can take seconds, which the I/O thread does not have.
    reader: Option<JoinHandle<Option<Reading>>>,
}

impl Rereading {
    pub(super) fn new(layout: Layout, key: ClientKey) -> Self {
        Self { layout, key, look_at: None, reader: None }
    }

    /// It needs no wake-ups of its own, since a client keeps calling nodes that are silent.
    pub(super) fn step(&mut self, client: &proto::Client, now: Instant) {
        if now < *self.look_at.get_or_insert(now + LOOK_EVERY) {
            return;
        }
        self.look_at = None;
        if self.reader.is_none() && self.layout.source().is_some() && client.nodes_connected() == 0 {
            let (old, key) = (self.layout.clone(), self.key.clone());
            let read = move || read_if_changed(&old, &key);
            self.reader = thread::Builder::new().name("tidegate-layout".into()).spawn(read).ok();
        }
    }

    pub(super) fn take(&mut self) -> Option<Arc<Head>> {
        let head;
        (self.layout, head) = self.reader.take_if(|it| it.is_finished())?.join().ok()??;
        Some(head)
    }
}

/// A file that has not changed may be older than what the client has learned since.
fn read_if_changed(old: &Layout, key: &ClientKey) -> Option<Reading> {
    let new = block_on(Layout::open(old.source()?, key)).ok()?;
    let [before, after] = [old, &new].map(|it| it.draft(&Default::default()).head().clone());
    (before.can_become(&after) && before.content() != after.content()).then_some((new, after))
}
