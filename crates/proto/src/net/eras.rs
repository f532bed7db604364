//! The latest [`Era`] that this process can have heard of, however indirectly.
//!
//! # Why it is safe
//!
//! Any client may carry a cause from a shard that is cut to one that is not, so a node must take a later cut from it. But
//! one that could name any cut could use the numbers up. So each cut has a *proof*, which only nodes can make, and which
//! they give first to the operator who plans it. A node sends the proof to each client that has not yet named that cut, and
//! a client likewise to each node. So a correct client can always prove its cut, and no other can begin one.

use crate::{Era, Peer, wire::NamedEra};

/// Makes the proofs of cuts, from a secret that all nodes have and no client has.
pub trait Notary: Send {
    fn prove(&self, cut: u32) -> u64;

    /// Whether any node may have made this proof.
    fn accepts(&self, cut: u32, proof: u64) -> bool {
        self.prove(cut) == proof
    }
}

#[derive(Default)]
pub(crate) struct Eras {
    latest: NamedEra,
    /// Only a node has one.
    notary: Option<Box<dyn Notary>>,
}

impl Eras {
    #[inline]
    pub(crate) fn latest(&self) -> Era {
        self.latest.era
    }

    pub(crate) fn set_notary(&mut self, notary: Box<dyn Notary>) {
        self.latest.proof = notary.prove(self.latest.era.cut);
        self.notary = Some(notary);
    }

    pub(crate) fn prove(&self, cut: u32) -> Option<u64> {
        self.notary.as_ref().map(|notary| notary.prove(cut))
    }

    /// What to tell a peer that has itself named `their_cut`.
    #[inline]
    pub(super) fn word_for(&self, to: Peer, their_cut: u32) -> NamedEra {
        let needs_proof =
            their_cut < self.latest.era.cut && (self.notary.is_none() || matches!(to, Peer::Client(_)));
        NamedEra { proof: if needs_proof { self.latest.proof } else { 0 }, ..self.latest }
    }

    #[inline]
    pub(super) fn hear(&mut self, from: Peer, named @ NamedEra { era, proof }: NamedEra) {
        let is_proven = || self.notary.as_ref().is_some_and(|notary| notary.accepts(era.cut, proof));
        if era > self.latest.era
            && (era.cut == self.latest.era.cut || matches!(from, Peer::Node(_)) || is_proven())
        {
            self.enter(named);
        }
    }

    /// A node makes its own proof.
    pub(crate) fn enter(&mut self, NamedEra { era, proof }: NamedEra) {
        if era.cut > self.latest.era.cut {
            self.latest.proof = self.prove(era.cut).unwrap_or(proof);
        }
        self.latest.era = self.latest.era.max(era);
    }

    /// For a node, which has this from a log.
    pub(crate) fn recall(&mut self, era: Era) {
        self.enter(NamedEra { era, proof: 0 });
    }

    pub(crate) fn end(&mut self, era: Era) {
        self.recall(Era { commits: era.commits.saturating_add(1), ..era });
    }

    /// The last era of a cut cannot end, so it proves nothing.
    pub(crate) fn is_in(&self, era: Era) -> bool {
        self.latest.era == era && era.commits < u32::MAX
    }
}
