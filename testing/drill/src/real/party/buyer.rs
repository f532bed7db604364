//! A node's process also plays the operator of the `apply` fault. So a fault that strikes the node strikes the command too.

use std::{
    sync::{Arc, Mutex},
    thread,
};

use keelhaven::Terminal;
use tidegate::{ClientKey, millis, secs};
use tidegate_node::NodeHandle;
use tidegate_proto::Phase;

pub(super) struct Buyer {
    pub id: u32,
    pub node: Arc<NodeHandle>,
    pub terminal: Terminal,
    pub key: ClientKey,
    /// The nodes of each strike so far.
    pub purchases: Arc<Mutex<Vec<Vec<u32>>>>,
}

impl Buyer {
    pub(super) fn run(self) {
        let mut done = 0;
        loop {
            thread::sleep(millis(50));
            let purchases = self.purchases.lock().expect("no panic").clone();
            if purchases.len() == done {
                continue;
            }
            // Each node tries in its turn, since any may be down.
            thread::sleep(secs(2) * self.id);
            let settled = self.node.layout().filter(|version| version.head().phase() == Phase::Settled);
            let Some(cluster) = settled.and_then(|version| version.target()) else { continue };
            match self.terminal.next_change(&cluster, &purchases) {
                Some(change) => _ = change.apply(&self.key, secs(10)).inspect_err(|why| eprintln!("{why}")),
                None => done = purchases.len(),
            }
        }
    }
}
