//! What a node asks of its shell.

use crate::{
    Job, Pool, ShardId,
    io::{Lane, Snapshot, Transmit, Write},
};

/// An action for a node's shell.
#[derive(Debug)]
#[allow(clippy::large_enum_variant, reason = "a box would cost each job an allocation")]
pub enum Output {
    Transmit(Transmit),
    /// Writes of one shard take effect in order. Once this one and those before it are synced, call
    /// [`Node::handle_synced`](crate::Node::handle_synced); the latest `number` of a shard covers all.
    /// The lane says how soon the answer is needed.
    Write {
        shard: ShardId,
        pool: Pool,
        number: u64,
        lane: Lane,
        write: Write,
    },
    /// Off the urgent path, store this snapshot; then the shard's entries up to it may be dropped.
    /// It covers only committed entries. Answer with [`Node::handle_compacted`](crate::Node::handle_compacted),
    /// as also for a [`Write::Install`].
    Compact {
        shard: ShardId,
        snapshot: Snapshot,
    },
    /// Off the urgent path, put these bytes into the shard's [`StoredShard::stash`], or empty that if there are
    /// none. Answer with [`Node::handle_stashed`](crate::Node::handle_stashed), even if there was no room.
    Stash {
        shard: ShardId,
        pool: Pool,
        offset: usize,
        bytes: Vec<u8>,
    },
    /// Start this at once, however many others are running: the node limits their number, and
    /// writes off any that hangs. Give the result to [`Node::handle_job`](crate::Node::handle_job).
    Job(Job),
}
