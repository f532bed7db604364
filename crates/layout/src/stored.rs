//! What a node keeps on its disk.

use std::{collections::BTreeSet, sync::Arc};

use serde::{Deserialize, Serialize};
use tidegate_link::Digest;
use tidegate_proto::Blob;

use crate::{
    Extent, Head, Version,
    version::encode,
    words::{Ballot, Tickets},
};

#[derive(Clone, Debug, Default)]
pub struct Stored {
    /// The newest version that it knows to be agreed.
    pub agreed: Option<Version>,
    /// The last of the node's own files that were in force, or were known to be merely old.
    pub(crate) files: Option<Files>,
    pub(crate) promised: Ballot,
    pub(crate) accepted: Option<(Ballot, Version)>,
    /// Names of revoked keys that the agreed version lacks.
    pub(crate) revoked: BTreeSet<String>,
    /// The greatest that each node is known to have taken.
    pub(crate) tickets: Tickets,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Files {
    content: Digest,
    pub intent: Digest,
}

impl Files {
    pub(crate) fn of(head: &Head) -> Self {
        Self { content: head.content(), intent: head.intent() }
    }
}

type Parts = Arc<[Blob]>;
type Fields = (Option<Parts>, Option<Files>, Ballot, Option<(Ballot, Parts)>);

impl Stored {
    /// Whether these are the files that the node last had.
    pub fn has_seen(&self, files: &Head) -> bool {
        self.files == Some(Files::of(files))
    }

    /// Without its vote, for a copy that outlives the data directory.
    #[must_use]
    pub fn copy(&self) -> Self {
        Self {
            agreed: self.agreed.clone(),
            files: self.files,
            revoked: self.revoked.clone(),
            ..Self::default()
        }
    }

    /// This, unless the copy is newer. It has the revocations of both.
    #[must_use]
    pub fn or_newer(self, copy: Self) -> Self {
        let revoked = self.all_revoked().chain(copy.all_revoked()).cloned().collect();
        let is_newer = copy.agreed.as_ref().map(Version::id) > self.agreed.as_ref().map(Version::id);
        let mut newest =
            Self { revoked, tickets: self.tickets.clone(), ..if is_newer { copy } else { self } };
        newest.drop_agreed_revocations();
        newest
    }

    /// Keeps the greater of each node's two. True if any of these was.
    pub(crate) fn note_tickets(&mut self, tickets: &Tickets) -> bool {
        let greater = Vec::from_iter(tickets.iter().filter(|(node, it)| self.tickets.get(node) < Some(it)));
        self.tickets.extend(greater.iter().copied());
        !greater.is_empty()
    }

    pub(crate) fn all_revoked(&self) -> impl Iterator<Item = &String> {
        self.agreed.iter().flat_map(|version| &version.head().revoked).chain(&self.revoked)
    }

    pub(crate) fn drop_agreed_revocations(&mut self) {
        self.revoked.retain(|name| self.agreed.as_ref().is_none_or(|it| !it.head().revoked.contains(name)));
    }

    pub fn encode(&self) -> Blob {
        let accepted = self.accepted.as_ref().map(|(ballot, version)| (*ballot, version.parts().clone()));
        let agreed = self.agreed.as_ref().map(|version| version.parts().clone());
        let fields: Fields = (agreed, self.files, self.promised, accepted);
        let bytes = encode(&(fields, &self.revoked));
        let older = (Digest::of(&bytes), bytes);
        if self.tickets.is_empty() {
            encode(&older)
        } else {
            encode(&(older, Digest::of(&self.tickets), &self.tickets))
        }
    }

    /// `None` if it is damaged.
    pub fn decode(file: &[u8]) -> Option<Self> {
        let ((digest, bytes), rest): ((Digest, Blob), _) = postcard::take_from_bytes(file).ok()?;
        // Releases before 0.9.0 wrote no tickets.
        let tickets = match rest {
            [] => Tickets::new(),
            _ => postcard::from_bytes::<(Digest, _)>(rest).ok().filter(|(sum, it)| Digest::of(it) == *sum)?.1,
        };
        let ((agreed, files, promised, accepted), rest): (Fields, _) =
            postcard::take_from_bytes(Some(&bytes).filter(|bytes| Digest::of(bytes) == digest)?).ok()?;
        // Release 0.6.0 wrote only the fields, and 0.8.0 a digest after the revocations that nothing reads.
        let revoked = if rest.is_empty() { BTreeSet::new() } else { postcard::take_from_bytes(rest).ok()?.0 };
        let whole =
            |parts: Parts| Version::from_parts(parts).filter(|it| it.parts().len() == Extent::Whole as usize);
        let agreed = agreed.map_or(Some(None), |parts| whole(parts).map(Some))?;
        let accepted = accepted.map_or(Some(None), |(ballot, parts)| Some(Some((ballot, whole(parts)?))))?;
        Some(Self { agreed, files, promised, accepted, revoked, tickets })
    }
}
