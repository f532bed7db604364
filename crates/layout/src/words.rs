//! What processes say to each other about the layout. Any word may be lost, repeated or late.

use serde::{Deserialize, Serialize};
use tidegate_link::Digest;
use tidegate_proto::{Blob, Client, Instant, NodeId, Peer, ShardId};

use crate::{Findings, VersionId, version::encode};

/// Words that are to be sent.
pub type Mail = Vec<(Peer, Word)>;

/// Has a client send these words.
pub fn post(now: Instant, client: &mut Client, mail: &Mail) {
    for (to, word) in mail {
        if let Peer::Node(node) = *to {
            client.send_layout_word(now, node, word.encode());
        }
    }
}

/// Something that a command does with the nodes.
pub trait Errand {
    fn hear(&mut self, now: Instant, from: NodeId, word: &Word);

    /// Call it after any words, and every few milliseconds.
    fn advance(&mut self, now: Instant, mail: &mut Mail);
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Word {
    Ask {
        round: u64,
        request: Request,
    },
    /// Answers any request, once that has been dealt with.
    Answer {
        round: u64,
        stance: Stance,
    },
    Fetch {
        part: Digest,
        offset: usize,
        most: usize,
    },
    Piece {
        part: Digest,
        offset: usize,
        total: usize,
        bytes: Blob,
    },
    /// That piece will come in its turn.
    Queued,
    /// Could the node keep this version, and run it? The `source` can supply it, or else the sender.
    Vet {
        version: Digest,
        source: Option<NodeId>,
    },
    /// An error is for an operator to read.
    Vetted {
        version: Digest,
        verdict: Result<Findings, String>,
    },
    Survey,
    /// Answers a survey with the node's step, and those of its shards that have finished that.
    Finished {
        step: u32,
        shards: Vec<ShardId>,
    },
}

impl Word {
    pub fn encode(&self) -> Blob {
        encode(self)
    }

    pub fn decode(bytes: &[u8]) -> Option<Self> {
        postcard::from_bytes(bytes).ok()
    }

    pub(crate) fn tell(agreed: Option<VersionId>) -> Self {
        Self::Ask { round: 0, request: Request::Learn(agreed) }
    }
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum Request {
    /// This version is agreed, and the sender can supply it. With none, it only asks.
    Learn(Option<VersionId>),
    /// Accept no lower ballot for the version after `parent`.
    Promise { parent: Option<VersionId>, ballot: Ballot },
    /// The `source` can supply it, or else the sender.
    Accept { parent: Option<VersionId>, ballot: Ballot, version: Digest, source: Option<NodeId> },
}

/// Names one attempt to settle the next version.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Ballot {
    pub(crate) count: u32,
    pub(crate) nonce: u64,
}

/// How one node stands.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Stance {
    /// The newest version that it knows to be agreed.
    pub agreed: Option<VersionId>,
    /// The version that it works with. Until one is agreed, that is made of its own files.
    pub running: Digest,
    /// The [intent](crate::Head::intent) of those files, until then.
    pub(crate) first: Option<Digest>,
    /// `None` while its disk lacks any of this.
    pub(crate) vote: Option<Vote>,
    /// It has heard enough others since its start to know that it has forgotten no vote.
    pub(crate) is_sure: bool,
    pub(crate) run: u64,
}

impl Stance {
    /// Whether its disk, had it been old or empty, would by now be as good as any.
    pub fn has_recovered(&self) -> bool {
        self.is_sure && self.vote.is_some()
    }

    /// Whether it has accepted a further version, which may be agreed already or yet come to be.
    pub fn is_undecided(&self) -> bool {
        self.vote.is_some_and(|vote| vote.accepted.is_some())
    }

    pub fn runs_agreed(&self) -> bool {
        self.agreed.is_some_and(|agreed| agreed.digest == self.running)
    }
}

/// On the version after the agreed one.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Vote {
    pub promised: Ballot,
    pub accepted: Option<(Ballot, Digest)>,
}
