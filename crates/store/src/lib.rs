//! A node's disk.
//!
//! Each shard has a *checkpoint*: a file with its meta, its latest entries, and the names of its snapshot and
//! of *stretches* of older entries, as
//! they were after some write. Later writes are *records* in *segments*, which all shards share,
//! so that one sync covers a whole batch.
//!
//! # Why recovery gives only states that the shard really had
//!
//! - A checkpoint is whole or absent: it is synced, and the files that it names too, before it gets its name.
//! - A checkpoint holds a random *lineage* and the *serial* of its last write. A record is replayed
//!   only if it has that lineage and the very next serial. So a lost record ends the replay, and
//!   nothing that a recycled segment held before can pass for new, whatever its bytes.
//! - No serial is used twice in a lineage: an error stops the store, and opening it gives every shard a
//!   checkpoint with a new lineage. That also makes what was recovered durable.
//! - A write is acknowledged once its record or checkpoint is synced, and a segment is reused only
//!   when synced checkpoints cover all its records.
//! - Two frames can be on their way at once. Each holds all of its shards' records that are not durable yet, so
//!   neither leaves a hole if the other is lost. A record that is found twice is the same both times.
//! - Frames start on block boundaries, so a torn write cannot damage an earlier frame.
//!
//! # How it knows that acknowledged writes are lost
//!
//! Each frame says how far every shard was durable when it was begun, and each pool has a roster of its segments. A
//! shard that falls short of the one, and all shards if a segment of the other is gone, are marked as damaged.

mod checkpoint;
mod chore;
mod continuity;
mod credit;
mod disk;
mod error;
mod files;
mod frame;
mod identity;
mod last_stop;
mod layout_file;
mod layouts_owner;
mod lock;
mod log;
mod next_snapshots;
mod opening;
mod pace;
mod pinned;
mod queue;
mod records;
mod recovery;
mod replacement;
mod reserve;
mod room;
mod roster;
mod segments;
mod spares;
mod speed;
mod stash;
mod store;
#[cfg(feature = "tampering")]
mod tampering;
#[cfg(test)]
mod tests;
mod token_files;
mod tokens;
mod topic_files;
mod volumes;
mod writer;

pub use continuity::{Anchor, is_token_of};
pub use disk::{AlignedBuffer, Disk, DiskFile, Mode, RealDisk};
pub use error::{DiskError, OpenError};
pub use files::Unread;
pub use identity::{FORMAT_VERSION, Identity};
pub use layout_file::LayoutFile;
pub use layouts_owner::{LayoutsOwner, Writing};
pub use lock::FileLock;
pub use opening::Opening;
pub use records::Record;
pub use replacement::Replacement;
pub use store::{BACKLOG_BYTES_MAX, Event, Store};
#[cfg(feature = "tampering")]
pub use tampering::{copy_live, damage};
pub use writer::BriefWrite;
