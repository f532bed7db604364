//! What processes say to each other about the layout. Any word may be lost, repeated or late.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use tidegate_link::Digest;
use tidegate_proto::{Blob, Client, Instant, NodeId, Peer, Span};

use crate::{VersionId, version::encode};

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

/// Tells nodes once that a key is revoked. They pass that on with no vote.
pub struct Revocation {
    pub name: String,
    pub nodes: Vec<NodeId>,
}

impl Errand for Revocation {
    fn hear(&mut self, _: Instant, _: NodeId, _: &Word) {}

    fn advance(&mut self, _: Instant, mail: &mut Mail) {
        mail.extend(
            self.nodes.drain(..).map(|node| (Peer::Node(node), Word::Revoked([self.name.clone()].into()))),
        );
    }
}

/// Tells nodes once that their cluster is new. Those that have a layout take no notice.
pub struct Founding(pub Vec<NodeId>);

impl Errand for Founding {
    fn hear(&mut self, _: Instant, _: NodeId, _: &Word) {}

    fn advance(&mut self, _: Instant, mail: &mut Mail) {
        mail.extend(self.0.drain(..).map(|node| (Peer::Node(node), Word::Found)));
    }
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
    /// Could the node keep this version, and start on it? The sender can supply it.
    Vet(Digest),
    Vetted {
        version: Digest,
        objection: Option<String>,
    },
    /// These client keys are shut out, whatever the agreed version says.
    Revoked(BTreeSet<String>),
    /// The sender wants to let clients read. If it `is_borrowing`, the receiver is to get a lease that it can share.
    AskLease {
        round: u64,
        is_borrowing: bool,
    },
    /// Answers that, with what is left of the sender's own lease.
    Lease {
        round: u64,
        stance: Stance,
        /// Whether it has accepted a version after its agreed one, on its disk or not.
        has_accepted: bool,
        left: Span,
    },
    /// An operator says that the cluster is new.
    Found,
    /// The greatest ticket that the sender knows of each node. The receiver answers once it has saved them.
    Tickets(Tickets),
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
    /// The sender can supply it.
    Accept { parent: Option<VersionId>, ballot: Ballot, version: Digest },
}

/// Names one attempt to settle the next version.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Ballot {
    pub(crate) count: u32,
    pub(crate) nonce: u64,
}

/// Each orders the runs of one node, as ballots order proposals.
pub(crate) type Tickets = BTreeMap<NodeId, Ballot>;

/// How one node stands.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Stance {
    /// The newest version that it knows to be agreed.
    pub agreed: Option<VersionId>,
    /// The version that it runs: its own files before any is agreed, and an earlier one while it needs a restart.
    pub running: Digest,
    /// That version is only what its own files say.
    pub(crate) runs_files: bool,
    /// No turn can run there under other rules than those of the agreed version.
    pub has_taken_rules: bool,
    /// The [intent](crate::Head::intent) of the files with which it would found its cluster.
    pub(crate) founding: Option<Digest>,
    /// Of the revocations that it has beyond the agreed version.
    pub(crate) revoked: u64,
    /// Of the [`Tickets`] that it knows.
    pub(crate) tickets: u64,
    /// `None` while its disk lacks any of this.
    pub(crate) vote: Option<Vote>,
    /// It knows that it has forgotten no vote, since it has heard enough others or can trust its disk.
    pub is_sure: bool,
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
