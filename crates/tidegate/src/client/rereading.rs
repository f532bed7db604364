//! A client that hears no node reads its layout again. All the nodes that it knows may have been replaced, or have
//! been restarted with further actors.

use std::{
    sync::Arc,
    thread::{self, JoinHandle},
};

use futures_lite::future::block_on;
use tidegate_node::{
    layout::{Reread, handshake_digest},
    link::{ClientKey, Refusal},
};
use tidegate_proto::{self as proto, Cluster, Instant, Span};

use crate::{Directory, Layout};

const LOOK_EVERY: Span = Span::secs(2);

enum Reading {
    /// Its file or its seeds give other nodes.
    Moved(Layout, Reread),
    /// The nodes have agreed on these additions to that cluster of the client's.
    Grown(Arc<Directory>, Reread, Arc<Cluster>),
}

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
    pub(super) fn step(&mut self, client: &proto::Client, refusal: Option<Refusal>, now: Instant) {
        if now < *self.look_at.get_or_insert(now + LOOK_EVERY) {
            return;
        }
        self.look_at = None;
        let is_refused = refusal == Some(Refusal::Cluster);
        if self.reader.is_none()
            && (is_refused || self.layout.source().is_some())
            && client.nodes_connected() == 0
        {
            let (old, key, own) = (self.layout.clone(), self.key.clone(), client.cluster().clone());
            let read = move || {
                read_if_changed(&old, &key).or_else(|| is_refused.then(|| read_additions(&old, own, &key))?)
            };
            self.reader = thread::Builder::new().name("tidegate-layout".into()).spawn(read).ok();
        }
    }

    /// With the names, if there are further ones.
    pub(super) fn take(&mut self, client: &proto::Client) -> Option<(Reread, Option<Arc<Directory>>)> {
        match self.reader.take_if(|it| it.is_finished())?.join().ok()?? {
            Reading::Moved(layout, reread) => {
                self.layout = layout;
                Some((reread, None))
            }
            // A node may have given it another layout meanwhile.
            Reading::Grown(names, reread, own) => {
                Arc::ptr_eq(&own, client.cluster()).then_some((reread, Some(names)))
            }
        }
    }
}

/// A file that has not changed may be older than what the client has learned since. Its actors may not be agreed.
fn read_if_changed(old: &Layout, key: &ClientKey) -> Option<Reading> {
    let new = block_on(Layout::open(old.source()?, key)).ok()?;
    let [before, head] = [old, &new].map(|it| it.draft(&Default::default()).head().clone());
    let fits = head.has_nodes_of(&before)
        && head.has_fixed_settings_of(&before)
        && new.cluster().growth_from(old.cluster(), 1).is_ok();
    (fits && before.content() != head.content()).then_some(Reading::Moved(new, Reread { head, grown: None }))
}

fn read_additions(old: &Layout, own: Arc<Cluster>, key: &ClientKey) -> Option<Reading> {
    let (new, version) = block_on(old.fetch_standing(key)).ok()?;
    let (head, handshake) = (version.head().clone(), handshake_digest(new.cluster()));
    let fits = own.settings.with_live(&head.settings) == head.settings
        && new.cluster().growth_from(&own, 1).is_ok_and(|it| it.moves_nobody());
    let reread = Reread { head, grown: Some((new.cluster().clone(), handshake)) };
    (fits && handshake != handshake_digest(&own))
        .then(|| Reading::Grown(new.directory().clone(), reread, own))
}
