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
        "cannot read /proc/sys/kernel/random/boot_id, without which a restart loses waiting messages: {0}; \
         mount all of /proc, and under systemd remove `ProcSubset=pid`"
    )]
    NoBoot(Arc<io::Error>),
    #[error("cannot {action}: {cause}")]
    System { action: &'static str, cause: Arc<io::Error> },
    #[error("stopped, since a handler {0}; that turn has failed, and the node can be started again")]
    Crashed(&'static str),
    #[error(
        "stopped, since the cluster has been restored without this node; any data that it had is now in {} within its \
         directory, and at its next start it catches up from the others",
        crate::name_before(*.0)
    )]
    LeftBehind(tidegate_link::RestoreId),
    #[error(
        "stopped, since other nodes have been restored from a backup, and too few that share its shards; its data is untouched. \
         Run `restore` here too, with `--id {}`; or, if that restore was a mistake, stop those nodes",
        .0.number
    )]
    Unrestored(tidegate_link::RestoreId),
    #[error(
        "stopped, since the layout that the nodes have agreed on contradicts its files; start it again to run that one"
    )]
    Renumbered,
    #[error(
        "this program cannot run the agreed layout: {0}. Start the one that ran before, and `apply` files that suit both"
    )]
    Unfit(String),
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
