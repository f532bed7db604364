//! Why a node or client did not start, or stopped.

use std::{io, net::SocketAddr, path::PathBuf, sync::Arc};

#[derive(Clone, Debug, thiserror::Error)]
pub enum Error {
    #[error(transparent)]
    Setup(Arc<tidegate_link::SetupError>),
    #[error("the cluster has {nodes} nodes, but {addresses} addresses")]
    Addresses { nodes: usize, addresses: usize },
    #[error("cannot listen on UDP {address}: {cause}")]
    Listen { address: SocketAddr, cause: Arc<io::Error> },
    #[error(transparent)]
    Open(Arc<tidegate_store::OpenError>),
    #[error(transparent)]
    Start(Arc<tidegate_proto::StartError>),
    #[error("stopped, since it can no longer store what it accepts: {0}")]
    Disk(Arc<tidegate_store::DiskError>),
    #[error("stopped, since {} was removed, emptied or unmounted; restore it, and start the node again", .0.display())]
    Vanished(PathBuf),
    #[error(
        "{} has the layout of a cluster with this name and key, but with none of its addresses. Give this cluster \
         another `name` or its own `--layouts`, or delete that directory if its cluster is gone for good", .0.display()
    )]
    ForeignLayout(PathBuf),
    #[error(
        "cannot read /proc/sys/kernel/random/boot_id, without which a restart loses waiting messages: {0}; \
         mount all of /proc, and under systemd remove `ProcSubset=pid`"
    )]
    NoBoot(Arc<io::Error>),
    #[error(
        "the cluster has been restored from a backup, and {directory} is from before that. Its data is untouched. Run \
         `restore` here with the same file and `--id {number}`, or start the node with an empty directory if two other \
         replicas of each of its shards are restored. If that restore was a mistake, stop the restored nodes and delete \
         {directory}/{record}",
        directory = directory.display(), number = restore.number, record = tidegate_store::Replacement::LEFT_OUT_RECORD
    )]
    LeftOut { directory: PathBuf, restore: tidegate_link::RestoreId },
    #[error(
        "stopped, since its layout was left by restore {0}, which the other nodes are not from. That may have been the \
         trial of a backup. Start the node again, and it takes their layout"
    )]
    LayoutOfOtherRestore(tidegate_link::RestoreId),
    #[error("cannot {action}: {cause}")]
    System { action: &'static str, cause: Arc<io::Error> },
    #[error("stopped, since a handler {0}; that turn has failed, and the node can be started again")]
    Crashed(&'static str),
    #[error("stopped by a panic; its message is on standard error")]
    Panicked,
}

impl Error {
    pub(crate) fn system<E: Into<io::Error>>(action: &'static str) -> impl FnOnce(E) -> Self {
        move |cause| Self::System { action, cause: Arc::new(cause.into()) }
    }

    pub(crate) fn setup(error: impl Into<tidegate_link::SetupError>) -> Self {
        Self::Setup(Arc::new(error.into()))
    }
}
