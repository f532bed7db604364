//! The *era*: a logical clock that every envelope carries. Its high half is the number of the latest
//! [backup's cut](crate::backup), and its low half counts the commits of wide groups since then.
//!
//! # Why it is safe
//!
//! Any client may carry a cause from a shard that is cut to one that is not, so a node must take a later cut from it.
//! But a client that could name any cut could use the numbers up. So each cut has a *proof*, which only nodes can make,
//! and which they give first to the operator who plans it. A node sends the proof to each client that has not yet named
//! that cut, and a client likewise to each node. So a correct client can always prove its cut, and none can begin one.

use std::fmt;

use serde::{
    Deserialize, Deserializer, Serialize, Serializer,
    de::{Error, SeqAccess, Visitor},
};

use crate::{Notary, Peer};

pub(crate) fn cut_of(era: u64) -> u32 {
    (era >> u32::BITS) as u32
}

/// Whether its count of commits is used up.
fn is_last_of_cut(era: u64) -> bool {
    era as u32 == u32::MAX
}

/// The latest era that this process can have heard of, however indirectly.
#[derive(Default)]
pub(crate) struct Eras {
    latest: NamedEra,
    /// Only a node has one.
    notary: Option<Box<dyn Notary>>,
}

impl Eras {
    #[inline]
    pub(crate) fn latest(&self) -> u64 {
        self.latest.era
    }

    #[inline]
    pub(crate) fn latest_cut(&self) -> u32 {
        self.latest.cut()
    }

    pub(crate) fn set_notary(&mut self, notary: Box<dyn Notary>) {
        self.latest.proof = notary.prove(self.latest_cut());
        self.notary = Some(notary);
    }

    pub(crate) fn rotated_out(&self) -> Vec<u64> {
        self.notary.as_ref().map_or_else(Vec::new, |notary| notary.rotated_out())
    }

    pub(crate) fn prove(&self, cut: u32) -> Option<u64> {
        self.notary.as_ref().map(|notary| notary.prove(cut))
    }

    /// What to tell a peer that has itself named `their_cut`.
    #[inline]
    pub(super) fn word_for(&self, to: Peer, their_cut: u32) -> NamedEra {
        let needs_proof =
            their_cut < self.latest_cut() && (self.notary.is_none() || matches!(to, Peer::Client(_)));
        NamedEra { proof: if needs_proof { self.latest.proof } else { 0 }, ..self.latest }
    }

    #[inline]
    pub(super) fn hear(&mut self, from: Peer, named: NamedEra) {
        let is_proven = || self.notary.as_ref().is_some_and(|it| it.accepts(named.cut(), named.proof));
        if named.era > self.latest.era
            && (named.cut() == self.latest_cut() || matches!(from, Peer::Node(_)) || is_proven())
        {
            self.enter(named);
        }
    }

    /// For the client that has planned this cut.
    pub(crate) fn begin_cut(&mut self, cut: u32, proof: u64) {
        self.enter(NamedEra { era: u64::from(cut) << u32::BITS, proof });
    }

    /// For a node, which has this era from a log.
    pub(crate) fn recall(&mut self, era: u64) {
        self.enter(NamedEra { era, proof: 0 });
    }

    /// A node makes its own proof.
    fn enter(&mut self, named: NamedEra) {
        if named.cut() > self.latest_cut() {
            self.latest.proof = self.prove(named.cut()).unwrap_or(named.proof);
        }
        self.latest.era = self.latest.era.max(named.era);
    }

    /// A wide group has committed in this era.
    pub(crate) fn end(&mut self, era: u64) {
        self.recall(era + u64::from(!is_last_of_cut(era)));
    }

    /// The last era of a cut cannot end, so it proves nothing.
    pub(crate) fn is_in(&self, era: u64) -> bool {
        self.latest.era == era && !is_last_of_cut(era)
    }
}

/// An era as an envelope names it.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct NamedEra {
    pub era: u64,
    /// Of its cut, or 0 if the receiver needs none. Before the first cut it takes no byte.
    pub proof: u64,
}

impl NamedEra {
    pub(super) fn cut(self) -> u32 {
        cut_of(self.era)
    }
}

impl Serialize for NamedEra {
    #[inline]
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        if self.cut() == 0 {
            self.era.serialize(serializer)
        } else {
            (self.era, self.proof).serialize(serializer)
        }
    }
}

impl<'de> Deserialize<'de> for NamedEra {
    #[inline]
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_tuple(2, Fields)
    }
}

struct Fields;

impl<'de> Visitor<'de> for Fields {
    type Value = NamedEra;

    fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("an era, and after a cut its proof")
    }

    #[inline]
    fn visit_seq<A: SeqAccess<'de>>(self, mut fields: A) -> Result<NamedEra, A::Error> {
        let mut next = || fields.next_element::<u64>()?.ok_or_else(|| A::Error::invalid_length(0, &self));
        let era = next()?;
        Ok(NamedEra { era, proof: if cut_of(era) == 0 { 0 } else { next()? } })
    }
}
