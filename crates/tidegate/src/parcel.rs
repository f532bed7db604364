//! One send, encoded. Actors, sessions and clients all send through this.

use std::sync::Arc;

use tidegate_proto::{
    ActorId, Address, Blob, Cluster, Kind, Letter, Priority, SetId, Ticket, Together, name_hash,
};

use crate::{
    CodecError, Directory, Group, Json, Message, Set, Terms,
    payload::{self, Format, Thread},
    tally::Ledger,
};

pub(crate) enum Parcel<'a> {
    One(Letter),
    Copies {
        /// The set, and the cluster in which it has these members.
        of: (&'a Arc<Cluster>, SetId),
        to: &'a [ActorId],
        kind: Kind,
        payload: Blob,
    },
    /// For a dynamic set, whose recipients only the protocol knows.
    Members {
        set: SetId,
        kind: Kind,
        payload: Blob,
    },
    Group {
        letters: Vec<Letter>,
        together: Together,
    },
}

/// A turn or a client.
pub(crate) trait Outlet {
    fn letters(&mut self, letters: impl Iterator<Item = Letter>, together: Together, terms: Terms) -> Ticket;
    fn members(&mut self, set: SetId, kind: Kind, payload: &[u8], terms: Terms) -> Ticket;
    fn copies(
        &mut self,
        of: (&Arc<Cluster>, SetId),
        to: &[ActorId],
        message: (Kind, Blob),
        terms: Terms,
    ) -> Ticket;
}

impl<'a> Parcel<'a> {
    pub(crate) fn one<M: Message>(
        to: Address,
        message: &M,
        thread: Option<Thread>,
    ) -> Result<Self, CodecError> {
        payload::letter(to, message, thread).map(Self::One)
    }

    pub(crate) fn json(to: Address, message: Json<'_>, thread: Option<Thread>) -> Result<Self, CodecError> {
        payload::json_letter(to, message, thread).map(Self::One)
    }

    pub(crate) fn broadcast<M: Message>(
        directory: &'a Directory,
        set: Set,
        message: &M,
    ) -> Result<Self, CodecError> {
        Self::for_set(directory, set, message.kind(), payload::encode(message, Format::Postcard, None)?)
    }

    pub(crate) fn broadcast_json(
        directory: &'a Directory,
        set: Set,
        message: Json<'_>,
    ) -> Result<Self, CodecError> {
        Self::for_set(directory, set, Kind(name_hash(message.kind)), payload::encode_json(message, None)?)
    }

    fn for_set(directory: &'a Directory, set: Set, kind: Kind, payload: Blob) -> Result<Self, CodecError> {
        if directory.cluster().dynamic_sets.contains_key(&set.0) {
            Ok(Self::Members { set: set.0, kind, payload })
        } else if directory.cluster().growth.has_removed(set.0) {
            // With no recipient, it would pass for a success.
            Err(CodecError::new("this set has been taken out of the layout"))
        } else {
            Ok(Self::Copies {
                of: (directory.cluster(), set.0),
                to: directory.addressees(set),
                kind,
                payload,
            })
        }
    }

    /// For a client. A stop that no shard can answer would pass for a success.
    pub(crate) fn answerable(self, terms: Terms) -> Result<Self, CodecError> {
        match self {
            Self::Copies { to: [], .. } if terms.0.priority == Priority::Safety => {
                Err(CodecError::new("this set has no members, so a safety message would reach nobody"))
            }
            parcel => Ok(parcel),
        }
    }

    pub(crate) fn group(Group { letters, together }: Group) -> Result<Self, CodecError> {
        match letters? {
            // It would never have an outcome.
            letters if letters.is_empty() => Err(CodecError::new("a group needs at least one member")),
            letters => Ok(Self::Group { letters, together }),
        }
    }

    /// Somewhere to keep a client's reports on this send.
    pub(crate) fn ledger(&self, recipients: impl FnOnce(SetId) -> usize) -> Ledger {
        match self {
            Self::One(_) => Ledger::new(1),
            Self::Copies { to, .. } => Ledger::new(to.len()),
            Self::Members { set, .. } => Ledger::new(recipients(*set)),
            Self::Group { letters, .. } => Ledger::for_group(letters.len()),
        }
    }

    #[inline]
    pub(crate) fn hand_over(self, outlet: &mut impl Outlet, terms: Terms) -> Ticket {
        match self {
            Self::One(letter) => outlet.letters(std::iter::once(letter), Together::Independent, terms),
            Self::Copies { of, to, kind, payload } => outlet.copies(of, to, (kind, payload), terms),
            Self::Members { set, kind, payload } => outlet.members(set, kind, &payload, terms),
            Self::Group { letters, together } => outlet.letters(letters.into_iter(), together, terms),
        }
    }
}
