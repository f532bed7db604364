//! The files in which replicas keep the older records of [topics](crate::topics), and what they say of them.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use crate::{Blob, disk::TopicFile, io::PartRequest};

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
