//! What a client knows of the cluster's layout, and its errands about that.

use std::sync::Arc;

use tidegate_node::{
    ClientHandle,
    layout::{Errand, Mail},
};
use tidegate_proto::{Cluster, Lane, NodeId};

use super::Client;
use crate::{Layout, millis};

/// Drives an errand on the caller's task until `is_over`.
pub(crate) async fn run_errand<T, E: Errand>(
    handle: &ClientHandle<T>,
    errand: &mut E,
    mut is_over: impl FnMut(&E) -> bool,
) {
    loop {
        let mut mail = Mail::new();
        errand.advance(handle.now(), &mut mail);
        let words = handle.exchange_words(Some(mail));
        if is_over(errand) {
            return drop(handle.exchange_words(None));
        }
        words.iter().for_each(|(from, word)| errand.hear(handle.now(), *from, word));
        if words.is_empty() {
            async_io::Timer::after(millis(2)).await;
        }
    }
}

impl Client {
    /// The cluster as the client has it now. It follows each change that `apply` makes.
    pub fn layout(&self) -> Layout {
        let connection = self.connection();
        let (cluster, heads) = connection.handle.layout();
        let agreed = heads.agreed.iter().chain(&heads.reread);
        agreed.fold(connection.layout.clone(), |layout, head| layout.following(head, cluster.clone()))
    }

    /// How the layout that it was given differs from the agreed one, in all that it has followed.
    pub(crate) fn differences(&self) -> Vec<tidegate_node::layout::Change> {
        let (connection, texts) = (self.connection(), Default::default());
        let Some(agreed) = connection.handle.layout().1.agreed else { return Vec::new() };
        let is_from_file = connection.layout.source().is_some_and(|it| crate::layout::seeds_in(it).is_none());
        if is_from_file { agreed.changes_to(connection.layout.draft(&texts).head()) } else { Vec::new() }
    }

    pub(crate) fn cluster(&self) -> Arc<Cluster> {
        self.connection().handle.layout().0
    }

    pub(crate) fn nodes_in_service(&self) -> Vec<NodeId> {
        let cluster = self.cluster();
        (0..cluster.nodes.len() as u32).map(NodeId).filter(|node| !cluster.retired.contains(node)).collect()
    }

    /// Whether the node has been heard in the last four seconds.
    #[cfg(feature = "cli")]
    pub(crate) fn hears(&self, node: NodeId) -> bool {
        self.with_protocol(Lane::Lazy, |client, _| client.hears(node))
    }

    pub(crate) fn lacks_layout(&self) -> bool {
        self.with_protocol(Lane::Lazy, |client, _| client.lacks_layout())
    }

    pub(crate) fn run_errand<E: Errand>(&self, errand: &mut E, is_over: impl FnMut(&E) -> bool) {
        futures_lite::future::block_on(run_errand(&self.connection().handle, errand, is_over));
    }
}
