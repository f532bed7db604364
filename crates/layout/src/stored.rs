//! What a node keeps on its disk.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tidegate_link::Digest;
use tidegate_proto::Blob;

use crate::{Extent, Head, Version, version::encode, words::Ballot};

#[derive(Clone, Debug, Default)]
pub struct Stored {
    /// The newest version that it knows to be agreed.
    pub agreed: Option<Version>,
    /// The node's own files, as they were when a version last matched or overruled them.
    pub(crate) files: Option<Files>,
    pub(crate) promised: Ballot,
    pub(crate) accepted: Option<(Ballot, Version)>,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Files {
    content: Digest,
    intent: Digest,
}

impl Files {
    pub(crate) fn of(head: &Head) -> Self {
        Self { content: head.content(), intent: head.intent() }
    }
}

type Parts = Arc<[Blob]>;
type Fields = (Option<Parts>, Option<Files>, Ballot, Option<(Ballot, Parts)>);

impl Stored {
    /// The agreed version, unless the node's files have been edited since. Files that are merely old change nothing.
    pub fn overruling(&self, files: &Version) -> Option<&Version> {
        let adds_nothing =
            |agreed: &Version| self.edit(files, agreed).head().content() == agreed.head().content();
        self.agreed
            .as_ref()
            .filter(|agreed| self.files == Some(Files::of(files.head())) || adds_nothing(agreed))
    }

    /// What the node's files would make of the agreed version. If they last said all that it does, nothing in them is
    /// left over, so they may also bring back what a command has replaced.
    pub fn edit(&self, files: &Version, agreed: &Version) -> Version {
        if self.files == Some(Files::of(agreed.head())) {
            files.after(agreed)
        } else {
            files.as_edit_of(agreed)
        }
    }

    /// Whether these are the files that the node last had.
    pub fn has_seen(&self, files: &Head) -> bool {
        self.files == Some(Files::of(files))
    }

    /// Without its vote, for a copy that outlives the data directory.
    #[must_use]
    pub fn copy(&self) -> Self {
        Self { agreed: self.agreed.clone(), files: self.files, ..Self::default() }
    }

    /// This, unless the copy is newer.
    #[must_use]
    pub fn or_newer(self, copy: Self) -> Self {
        if copy.agreed.as_ref().map(Version::id) > self.agreed.as_ref().map(Version::id) {
            copy
        } else {
            self
        }
    }

    pub fn encode(&self) -> Blob {
        let accepted = self.accepted.as_ref().map(|(ballot, version)| (*ballot, version.parts().clone()));
        let agreed = self.agreed.as_ref().map(|version| version.parts().clone());
        let fields: Fields = (agreed, self.files, self.promised, accepted);
        let bytes = encode(&fields);
        encode(&(Digest::of(&bytes), bytes))
    }

    /// `None` if it is damaged.
    pub fn decode(file: &[u8]) -> Option<Self> {
        let (digest, bytes): (Digest, Blob) = postcard::from_bytes(file).ok()?;
        let (agreed, files, promised, accepted): Fields =
            postcard::from_bytes(Some(&bytes).filter(|bytes| Digest::of(bytes) == digest)?).ok()?;
        let whole =
            |parts: Parts| Version::from_parts(parts).filter(|it| it.parts().len() == Extent::Whole as usize);
        let agreed = agreed.map_or(Some(None), |parts| whole(parts).map(Some))?;
        let accepted = accepted.map_or(Some(None), |(ballot, parts)| Some(Some((ballot, whole(parts)?))))?;
        Some(Self { agreed, files, promised, accepted })
    }
}
