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
    /// The sender has a seat, and has found every file on its disk under this version of the seats.
    Whole(u32),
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

/// What a replica knows of its directory.
#[derive(Default)]
pub(crate) struct OnDisk {
    pub files: BTreeSet<TopicFile>,
    /// The directory has these names too, but reading them has failed.
    pub failing: BTreeSet<TopicFile>,
    /// Where the scrub goes on, unless its pass is over.
    pub scrub_from: Option<TopicFile>,
    /// A pass has ended since the node started.
    pub is_scrubbed: bool,
}

/// What a job has done on the disk.
pub(crate) struct Tended {
    /// `None` if the directory could not be read.
    pub on_disk: Option<OnDisk>,
    /// A file that had counted could not be read.
    pub found_damage: bool,
    pub survey: Option<Survey>,
    /// Why not all was written.
    pub refusal: Option<String>,
}

/// How the disk compares with a state's list.
pub(crate) struct Survey {
    /// The oldest that it lacks, in order, and how many more.
    pub lacking: (Vec<TopicFile>, usize),
    /// The list's edition, if the disk has nothing else.
    pub swept_for: Option<u64>,
}
