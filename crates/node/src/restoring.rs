//! Reads large planning shards while the node already serves its equipment.

use tidegate_proto::{Lane, Restored, Restorer, ShardId, StoredShard};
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

impl Reading {
    pub(crate) fn run(self) -> Result<Read, Error> {
        let Self { unread, restorer } = self;
        let whole = unread.read_start().and_then(|start| restorer.restore(start, unread.read_entries()));
        let (restored, damaged) = match whole {
            Err(damage @ DiskError::Damaged(_)) => {
                let shard = unread.outline().shard;
                tracing::warn!("{damage}; this replica of shard {} starts empty", shard.0);
                (restorer.restore(StoredShard { shard, ..StoredShard::default() }, []), Some(shard))
            }
            whole => (whole, None),
        };
        Ok(Read { restored: restored.map_err(|error| Error::Disk(error.into()))?, damaged })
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
