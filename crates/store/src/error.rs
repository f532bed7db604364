//! Why a store cannot open, or cannot go on.

use std::{
    io,
    path::{Path, PathBuf},
};

use tidegate_base::{STATE_VERSION, ShardId};

use crate::{
    BACKLOG_BYTES_MAX, FORMAT_VERSION, Identity,
    identity::{OLDEST_FORMAT_VERSION, OLDEST_STATE_VERSION},
};

/// Ends a store's run. The write that met it is never acknowledged, nor is any later one.
#[derive(Debug, thiserror::Error)]
pub enum DiskError {
    #[error("cannot {action} {}: {cause}", path.display())]
    Io { action: &'static str, path: PathBuf, cause: io::Error },
    #[error("{} is damaged or missing", .0.display())]
    Damaged(PathBuf),
    #[error("the disk is more than {} MiB behind the node's writes", BACKLOG_BYTES_MAX >> 20)]
    Backlog,
    #[error("entry {index} of shard {} does not fit a log with a snapshot at {covered} and its end at {last}", shard.0)]
    Misplaced { shard: ShardId, index: u64, covered: u64, last: u64 },
}

impl DiskError {
    /// Whether a call other than a sync found no space.
    pub(crate) fn is_full(&self) -> bool {
        matches!(self, Self::Io { action, cause, .. } if *action != "sync" && crate::reserve::is_full(cause))
    }
}

#[derive(Debug, thiserror::Error)]
pub enum OpenError {
    #[error("{} is in use by another process; each node needs a directory of its own", .0.display())]
    Locked(PathBuf),
    #[error("{} holds the data of {found}, not of {wanted}", directory.display())]
    Foreign { directory: PathBuf, found: Box<Identity>, wanted: Box<Identity> },
    #[error(
        "{} was written under another cluster key, so the data beside it is another cluster's; give the node its \
         own directory and key. Only if this cluster was given a new key without a rotation, remove the line `keys` \
         from that file",
        .0.display()
    )]
    OtherKeys(PathBuf),
    #[error(
        "{} has disk format {format} and state version {state}, but this build reads only formats \
         {OLDEST_FORMAT_VERSION} to {FORMAT_VERSION} and versions {OLDEST_STATE_VERSION} to {STATE_VERSION}",
        directory.display()
    )]
    Version { directory: PathBuf, format: u32, state: u32 },
    #[error(
        "{} is missing or damaged, so the data beside it could be any node's; restore it, or empty the \
         directory so that the node catches up from its peers",
        .0.display()
    )]
    Unidentified(PathBuf),
    #[error(
        "{} is damaged or missing. The fault is on this node alone, and not in the cluster file or the program. Copy the \
         file from a healthy node; or, while all other nodes are healthy, move this one directory aside, and the \
         node catches up from them",
        .0.display()
    )]
    DamagedRecord(PathBuf),
    #[error(
        "{} is empty, and only a file outside it can tell a new node from one whose volume is missing: {}; let the node \
         write there, or start it with `--layouts`",
        .0.display(), .1
    )]
    Unanchored(PathBuf, DiskError),
    #[error(
        "{path} is where this node last ran before its upgrade, but it was upgraded on an older directory, such as one \
         under a mount point. So the cluster may lack turns that are here. To go back to those, stop every node, mount \
         its volume, mark that as in `echo restored > {path}/created.txt`, and start them. To give them up, or if the \
         other nodes were upgraded on their volumes, move this directory aside",
        path = .0.display()
    )]
    PassedOver(PathBuf),
    #[error(
        "an earlier release has run on this node's data since {} was written, so that directory is out of date. Stop \
         every node, delete that directory on each, and start them again. First delete the data of any node that was \
         added before the cluster went back. Then revoke again the keys that were revoked at that time", .0.display()
    )]
    WentBack(PathBuf),
    #[error("a restore of {} was interrupted; run `restore` again", .0.display())]
    HalfRestored(PathBuf),
    #[error(transparent)]
    Disk(#[from] DiskError),
}

pub(crate) trait Context<T> {
    fn cannot(self, action: &'static str, path: &Path) -> Result<T, DiskError>;
}

impl<T> Context<T> for io::Result<T> {
    fn cannot(self, action: &'static str, path: &Path) -> Result<T, DiskError> {
        self.map_err(|cause| DiskError::Io { action, path: path.into(), cause })
    }
}
