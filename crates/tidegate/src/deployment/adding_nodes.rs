//! What `apply` does for further nodes, for a program whose layout is made in code.

use std::{path::Path, thread, time::Instant};

use tidegate_node::{
    NodeHandle, host_now,
    layout::{Amendment, Progress, Texts, Version},
};
use tidegate_proto::Cluster;

use super::{Deployment, Error};
use crate::{Client, Layout, millis, secs};

const PATIENCE: std::time::Duration = secs(20);

impl Deployment {
    /// Has the cluster of this running node agree on the further nodes that `layout` has at its end, and on nothing else in
    /// it. It waits up to 20 s for the votes. Gives how many are new to this deployment.
    pub fn add_nodes(&mut self, node: &NodeHandle, _data_dir: &Path, layout: Layout) -> Result<usize, Error> {
        let began = Instant::now();
        loop {
            let (agreed, keys) = node.layout_view().read().ok_or_else(|| Error::unreachable(None))?;
            if let Some(parent) = agreed {
                let Some(version) = with_nodes_of(&parent, &layout)? else { break };
                let cluster = parent.cluster().ok_or_else(Error::unreadable_layout)?;
                let client =
                    Client::start(&layout.following(parent.head(), cluster), keys.own_client_key("a node")?)?;
                let mut amendment = Amendment::new(host_now(), fastrand::u64(..), parent, version);
                client.run_errand(&mut amendment, |it| {
                    matches!(it.progress(), Progress::Agreed(_) | Progress::Overtaken)
                        || began.elapsed() > PATIENCE
                });
            }
            if began.elapsed() > PATIENCE {
                return Err(Error::Unreachable("too few nodes have voted".into()));
            }
            thread::sleep(millis(fastrand::u64(50..200)));
        }
        let known = std::mem::replace(&mut self.layout, layout).addresses().len();
        Ok(self.layout.addresses().len().saturating_sub(known))
    }
}

/// `None` if the parent has them all.
fn with_nodes_of(parent: &Version, layout: &Layout) -> Result<Option<Version>, Error> {
    let (head, files) = (parent.head(), layout.draft(&Texts::default()));
    if head.has_nodes_of(files.head()) {
        return Ok(None);
    } else if !files.head().has_nodes_of(head) {
        return Err(Error::Unreachable("this layout does not begin with its nodes".into()));
    }
    let (agreed, texts) = parent.cluster().zip(parent.texts()).ok_or_else(Error::unreadable_layout)?;
    let mut cluster = Cluster { nodes: layout.cluster().nodes.clone(), ..Cluster::clone(&agreed) };
    cluster.retired.extend(layout.cluster().retired.iter().filter(|it| it.0 as usize >= head.nodes.len()));
    let mut network = head.network();
    files.head().readdress(&agreed.nodes, &mut network);
    Ok(Some(
        Version::draft(&head.name, &cluster, &network, &Texts { cluster: None, ..texts }).applied_to(parent),
    ))
}
