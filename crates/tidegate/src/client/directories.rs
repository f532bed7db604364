//! The names in a client's layout, to which `apply` adds while it runs.

use std::sync::Arc;

use crate::Directory;

/// Each is kept for the life of the client, since [`Client::directory`](super::Client::directory) has lent it out.
pub(super) struct Directories(boxcar::Vec<Arc<Directory>>);

impl Directories {
    pub(super) fn new(first: Arc<Directory>) -> Arc<Self> {
        Arc::new(Self(boxcar::vec![first]))
    }

    pub(super) fn latest(&self) -> &Arc<Directory> {
        // Only the I/O thread adds one, so all that are counted are there.
        &self.0[self.0.count() - 1]
    }

    pub(super) fn add(&self, next: Arc<Directory>) {
        self.0.push(next);
    }
}
