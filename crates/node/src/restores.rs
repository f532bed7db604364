//! Which [restore](tidegate_link::RestoreId) a node's data is from, and what the node does when others have another.
//!
//! A node with no data follows the others. One with data never changes its restore: if the cluster has had a later one,
//! the node stops, and does not start on that data again. Its data may be newer than the backup, so it is kept.
//!
//! No node runs with a layout from a later restore than its own. One that has followed the others back to an earlier
//! restore stops, and its next start leaves that layout out.

use std::{
    path::{Path, PathBuf},
    sync::Arc,
};

use tidegate_layout::Stored;
use tidegate_link::{Descent, Link, RestoreId};
use tidegate_proto::{Node, observe::Trouble};
use tidegate_store::{OpenError, Record, Replacement};

use crate::Error;

const RESTORES_DIFFER: Trouble = Trouble::condition(
    "restores_differ",
    "restore the nodes that were left out, with the same file and `--id`; or, if one node was restored by mistake, \
     start it with an empty directory",
);

/// The restore that this directory is from. Its node may be running.
pub fn restore_of(data_dir: &Path) -> Result<RestoreId, Error> {
    Ok(read(data_dir, Replacement::RESTORE_RECORD)?.unwrap_or_default())
}

/// The same, but `None` for a directory that no node has started on, and which may come to be of any restore.
pub fn settled_restore_of(data_dir: &Path) -> Option<RestoreId> {
    restore_of(data_dir)
        .ok()
        .filter(|&it| it != RestoreId::default() || data_dir.join("identity.toml").exists())
}

/// Without any layout that a node on this directory must not run.
pub fn fit_for(data_dir: &Path, stored: Stored) -> Stored {
    settled_restore_of(data_dir).into_iter().fold(stored, Stored::up_to)
}

/// Says in a directory that it is from this restore.
pub fn restore_record(restore: RestoreId) -> Record {
    Record::new(Replacement::RESTORE_RECORD, format!("{restore}\n"))
}

fn read(data_dir: &Path, name: &'static str) -> Result<Option<RestoreId>, Error> {
    let path = data_dir.join(name);
    if !path.exists() {
        return Ok(None);
    }
    let record = Record::peek(data_dir, name).map_err(|why| Error::Open(Arc::new(why)))?;
    let restore = record.text.trim().parse().ok().filter(|_| record.is_verified);
    restore.map(Some).ok_or_else(|| Error::Open(Arc::new(OpenError::DamagedRecord(path))))
}

pub(crate) struct RestoreWatch {
    data_dir: PathBuf,
    has_data: bool,
    /// The one that the node's agreed layout is from.
    pub(crate) of_layout: RestoreId,
}

impl RestoreWatch {
    /// Fails if the node has once heard that it was left out. Call it before the link is used.
    pub(crate) fn start(
        data_dir: &Path,
        link: &mut Link,
        node: &Node,
        of_layout: RestoreId,
    ) -> Result<Self, Error> {
        if let Some(restore) = read(data_dir, Replacement::LEFT_OUT_RECORD)? {
            return Err(Error::LeftOut { directory: data_dir.into(), restore });
        }
        let (has_data, recorded) = (node.has_data(), restore_of(data_dir)?);
        link.set_descent(Descent {
            restore: if has_data { recorded } else { recorded.max(of_layout) },
            has_data,
        });
        Ok(Self { data_dir: data_dir.into(), has_data, of_layout })
    }

    /// For the start to write, if the node has no data and takes its restore from its layout.
    pub(crate) fn record(&self, link: &Link) -> Option<Record> {
        let restore = link.descent().restore;
        (!self.has_data && restore != RestoreId::default()).then(|| restore_record(restore))
    }

    /// Call it in each cycle. After an error the node must not go on.
    #[inline]
    pub(crate) fn tend(&mut self, link: &mut Link, node: &mut Node) -> Result<(), Error> {
        if !self.has_data && node.has_data() {
            self.has_data = true;
            link.set_descent(Descent { has_data: true, ..link.descent() });
        }
        if let Some((other, theirs)) = link.poll_other_restore() {
            self.hear(link, node, other, theirs)?;
        }
        if !self.has_data && self.of_layout > link.descent().restore {
            return Err(Error::LayoutOfOtherRestore(self.of_layout));
        }
        Ok(())
    }

    #[cold]
    fn hear(
        &self,
        link: &mut Link,
        node: &mut Node,
        other: tidegate_proto::NodeId,
        theirs: Descent,
    ) -> Result<(), Error> {
        // A retired host may be used for anything, such as the trial of a backup.
        let is_in_service = |it| !node.cluster().retired.contains(&it);
        let (own, heard) = (link.descent().restore, link.heard_restores().among(is_in_service));
        if !self.has_data {
            // Another empty node's word is no reason to give a layout up.
            let is_credible =
                |restore| restore >= self.of_layout || theirs == Descent { restore, has_data: true };
            if let Some(restore) = heard.prevailing().filter(|&it| it != own && is_credible(it)) {
                // First, so that no data of that restore is ever on a disk which names another.
                restore_record(restore).rewrite(&self.data_dir).map_err(|why| Error::Disk(Arc::new(why)))?;
                let ended = link.set_descent(Descent { restore, has_data: false });
                ended.into_iter().for_each(|peer| node.handle_session_end(peer));
            }
        } else if let Some(restore) = heard.replacing(own) {
            // Without this it would serve at a later start, if the restored nodes were down or cut off then.
            let record = Record::new(Replacement::LEFT_OUT_RECORD, format!("{restore}\n"));
            if let Err(why) = record.rewrite(&self.data_dir) {
                tracing::error!(%why, "cannot note that this node was left out of a restore");
            }
            return Err(Error::LeftOut { directory: self.data_dir.clone(), restore });
        } else if theirs.has_data && is_in_service(other) {
            let side = |it: RestoreId| match it.number {
                0 => "was never restored".into(),
                _ => format!("is from restore {it}"),
            };
            let name =
                node.cluster().nodes.get(other.0 as usize).map_or("a new node".into(), |it| it.name.clone());
            let detail = format_args!("it {}, and {name} {}", side(own), side(theirs.restore));
            node.report_trouble(RESTORES_DIFFER, detail);
        }
        Ok(())
    }
}
