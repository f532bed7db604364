//! The files in which replicas keep the older records of [topics](crate::topics), and what they say of them.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use crate::{Blob, ShardId, history::WallTime, io::PartRequest};

/// Consecutive records of one topic. A time tells them from those that had their numbers before a restore.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, PartialOrd, Ord, Serialize, Deserialize)]
pub struct TopicFile {
    /// The number of its first record, among all of the shard's.
    pub first: u64,
    /// The number after that of its last, and that one's time.
    pub next: u64,
    pub at: WallTime,
    pub bytes: u64,
}

/// A node's disk, for those files. Only background jobs make the calls that wait, and one at a time changes a shard's.
pub trait TopicDisk: Send + Sync {
    /// As the node started. This call does not wait.
    fn had_files(&self, shard: ShardId) -> bool;

    /// Each is durable.
    fn list(&self, shard: ShardId) -> Result<Vec<TopicFile>, String>;

    /// `None` if it is missing or damaged.
    fn read(&self, shard: ShardId, file: TopicFile) -> Result<Option<Vec<u8>>, String>;

    /// Returns once it is durable. A full disk is an error.
    fn write(&self, shard: ShardId, file: TopicFile, rows: &[u8]) -> Result<(), String>;

    fn remove(&self, shard: ShardId, file: TopicFile) -> Result<(), String>;
}

/// Between the nodes of one shard.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum FileWord {
    /// To the leader: the sender has synced these unfiled files.
    Holds(Vec<TopicFile>),
    AskWhole,
    /// The sender has a seat, and lacks no file.
    Whole,
    Copy(TopicFile, CopyWord),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum CopyWord {
    Open,
    Ready,
    Lacks,
    Fetch(PartRequest),
    Part(PartRequest, Blob),
}

/// What a job has done on the disk.
pub(crate) struct Tended {
    /// `None` if the directory could not be read.
    pub on_disk: Option<BTreeSet<TopicFile>>,
    pub survey: Option<Survey>,
    /// Why not all was written.
    pub refusal: Option<String>,
}

/// How the disk compares with a state's list.
pub(crate) struct Survey {
    /// The oldest that it lacks, in order, and how many more.
    pub lacking: (Vec<TopicFile>, usize),
    /// That state had every entry that counted.
    pub is_current: bool,
    /// The list's edition, if the disk has nothing else.
    pub swept_for: Option<u64>,
}
