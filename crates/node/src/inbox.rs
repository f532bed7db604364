//! How other threads reach a node's I/O thread.

use std::sync::{Arc, mpsc};

use tidegate_link::NodeKeys;
use tidegate_proto::{Blob, DiskRoom, JobResult, Lane, Peer, ShardId, Span, observe::Trouble};
use tidegate_store::Event;

use crate::{Error, Status, alarm::Alarm, layouts::Renewal, restoring::Read};

/// What other threads tell the I/O thread.
pub(crate) enum Notice {
    /// With how long the disk took, if that says something about it.
    Synced(Vec<(ShardId, u64)>, Option<Span>),
    Compacted {
        shard: ShardId,
        index: u64,
        had_room: bool,
    },
    Stashed(ShardId),
    Room(DiskRoom),
    Read(Read),
    Job(JobResult),
    /// The monitor has found something about a job that is still out.
    Sighting,
    Status(mpsc::Sender<Status>),
    Keys(NodeKeys),
    Layout(Box<Renewal>),
    /// On the host's clock.
    ReadableUntil(tidegate_proto::Instant),
    LayoutRemark(Option<String>),
    LayoutWords(Vec<(Peer, Blob)>),
    Trouble(Trouble, String),
    Resign,
    Shutdown,
    Stop(Result<(), Error>),
}

#[derive(Clone)]
pub(crate) struct Inbox {
    pub(crate) notices: mpsc::Sender<Notice>,
    pub(crate) alarm: Arc<Alarm>,
}

impl Inbox {
    /// Has no effect on a node that has stopped.
    pub(crate) fn post(&self, lane: Lane, notice: Notice) {
        if self.notices.send(notice).is_ok() {
            self.alarm.ring(lane);
        }
    }
}

impl Notice {
    pub(crate) fn of_disk(event: Event) -> (Lane, Self) {
        match event {
            Event::Synced { lane, writes, took } => (lane, Self::Synced(writes, took.map(Span::from))),
            Event::Compacted { shard, index, had_room } => {
                (Lane::Lazy, Self::Compacted { shard, index, had_room })
            }
            Event::Stashed(shard) => (Lane::Lazy, Self::Stashed(shard)),
            Event::Room(room) => (Lane::Lazy, Self::Room(room)),
            Event::Failed(error) => (Lane::Prompt, Self::Stop(Err(Error::Disk(error.into())))),
        }
    }
}
