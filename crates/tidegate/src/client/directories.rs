//! The names in a client's layout, which change while it runs.

use std::sync::{Arc, Mutex, MutexGuard};

use tidegate_proto::Cluster;

use crate::Directory;

pub(super) struct Directories {
    latest: Mutex<Latest>,
    /// Those that the program has borrowed for the life of the client.
    lent: boxcar::Vec<Arc<Directory>>,
}

struct Latest {
    current: Arc<Directory>,
    /// Its place among those that are lent.
    place: Option<usize>,
    /// For the cluster that the client is about to take.
    next: Option<Arc<Directory>>,
}

impl Directories {
    pub(super) fn new(current: Arc<Directory>) -> Arc<Self> {
        Arc::new(Self {
            latest: Mutex::new(Latest { current, place: None, next: None }),
            lent: boxcar::Vec::new(),
        })
    }

    pub(super) fn current(&self) -> Arc<Directory> {
        self.latest().current.clone()
    }

    pub(super) fn lend(&self) -> &Directory {
        let Latest { current, place, .. } = &mut *self.latest();
        &self.lent[*place.get_or_insert_with(|| self.lent.push(current.clone()))]
    }

    /// Spares the I/O thread the time that a directory takes to build.
    pub(super) fn prepare(&self, cluster: &Arc<Cluster>) {
        let next = Arc::new(Directory::new(cluster.clone()));
        self.latest().next = Some(next);
    }

    /// The client can now send to all that this cluster has.
    pub(super) fn replace(&self, cluster: &Arc<Cluster>) -> Arc<Directory> {
        let mut latest = self.latest();
        let current = latest.next.take().unwrap_or_else(|| Directory::new(cluster.clone()).into());
        *latest = Latest { current: current.clone(), place: None, next: None };
        current
    }

    fn latest(&self) -> MutexGuard<'_, Latest> {
        self.latest.lock().expect("nothing panics under this lock")
    }
}
