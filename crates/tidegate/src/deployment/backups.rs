//! Whether a backup fits a deployment, by the checks that a node makes of its data as it starts.

use std::path::Path;

use tidegate_node::{
    Record, host_now,
    layout::{Stored, Version},
};
use tidegate_proto::{Misfit, Node, NodeId, StoredShard};

use super::{Deployment, Error};
use crate::layout::{RecordError, record};

impl Deployment {
    /// What a node that keeps the `stored` layout is to note beside the shards of a backup with this version. Fails if
    /// this deployment numbers anything differently. `file` is only for errors.
    pub(crate) fn records_of_backup(
        &self,
        version: &Version,
        stored: &Stored,
        file: &Path,
    ) -> Result<Vec<Record>, Error> {
        let cluster = version.cluster().ok_or_else(Error::unreadable_layout)?;
        // The nodes that agreed on a later version have vetted its rules, and the backup's need not fit the program.
        let is_newest = stored.agreed.as_ref().is_none_or(|it| it.head().may_serve_for(version.head()));
        let own = || {
            Self::of_version(self.layout.following(version.head(), cluster.clone()), &self.app, version, true)
        };
        let rules = is_newest.then(own).and_then(Result::ok).map(|it| it.rules);
        let present = (&**self.layout.cluster(), &*self.rules);
        Ok(record::of_backup(file, (&cluster, rules.as_deref()), present, self.program.manifest().digest())?)
    }

    /// Fails unless this node could run on this shard of a backup. As at a start, the program that the shard last ran
    /// passes even if it does not fit, and this gives the reason.
    pub(crate) fn examine(
        &self,
        id: NodeId,
        shard: StoredShard,
        file: &Path,
    ) -> Result<Option<Misfit>, Error> {
        let (cluster, program) = (self.layout.cluster().clone(), self.program.clone());
        let node = Node::new(host_now(), id, cluster, self.rules.clone(), program, vec![shard]);
        let mut node = node.map_err(|why| tidegate_node::Error::Start(why.into()))?;
        match node.examine() {
            Some(misfit) if !node.has_adopted_program() => {
                Err(RecordError::Misfit { directory: file.into(), misfit }.into())
            }
            misfit => Ok(misfit),
        }
    }
}
