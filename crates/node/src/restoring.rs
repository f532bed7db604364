//! Reads large planning shards while the node already serves its equipment.

use tidegate_proto::{Lane, Restored, Restorer, ShardId, StartError, StoredShard};
use tidegate_store::{DiskError, Unread};

use crate::{
    Error,
    inbox::{Inbox, Notice},
    sys::{Rank, spawn},
};

pub(crate) struct Reading {
    pub(crate) unread: Unread,
    pub(crate) restorer: Restorer,
}

/// The store must forget a shard that was damaged, before the replica writes anything.
pub(crate) struct Read {
    pub(crate) restored: Restored,
    pub(crate) damaged: Option<ShardId>,
}

#[derive(Debug, thiserror::Error)]
enum Failure {
    #[error(transparent)]
    Disk(#[from] DiskError),
    #[error(transparent)]
    Start(#[from] StartError),
}

impl Reading {
    pub(crate) fn run(self) -> Result<Read, Error> {
        let Self { unread, restorer } = self;
        let entries = unread.read_entries().map(|entries| entries.map_err(Failure::Disk));
        let whole =
            unread.read_start().map_err(Failure::Disk).and_then(|start| restorer.restore(start, entries));
        let (restored, damaged) = match whole {
            Err(Failure::Disk(damage @ DiskError::Damaged(_))) => {
                let shard = unread.outline().shard;
                tracing::warn!("{damage}; this replica of shard {} starts empty", shard.0);
                (restorer.restore(StoredShard { shard, ..StoredShard::default() }, []), Some(shard))
            }
            whole => (whole, None),
        };
        match restored {
            Ok(restored) => Ok(Read { restored, damaged }),
            Err(Failure::Disk(error)) => Err(Error::Disk(error.into())),
            Err(Failure::Start(error)) => Err(Error::Start(error.into())),
        }
    }

    pub(crate) fn start(self, inbox: Inbox) -> Result<(), Error> {
        spawn("tidegate-read", Rank::Background, move || {
            let read = std::panic::catch_unwind(std::panic::AssertUnwindSafe(|| self.run()));
            let read = read.unwrap_or(Err(Error::Panicked));
            inbox.post(Lane::Prompt, read.map_or_else(|error| Notice::Stop(Err(error)), Notice::Read));
        })
        .map(drop)
    }
}
