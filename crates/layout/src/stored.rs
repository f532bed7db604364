//! What a node keeps on its disk.

use std::sync::Arc;

use tidegate_link::Digest;
use tidegate_proto::Blob;

use crate::{Extent, Head, Version, version::encode, words::Ballot};

#[derive(Clone, Debug, Default)]
pub struct Stored {
    /// The newest version that it knows to be agreed.
    pub agreed: Option<Version>,
    /// The [content](Head::content) that the node's own files had when a version last matched or overruled them.
    pub(crate) files: Option<Digest>,
    pub(crate) promised: Ballot,
    pub(crate) accepted: Option<(Ballot, Version)>,
}

type Parts = Arc<[Blob]>;
type Fields = (Option<Parts>, Option<Digest>, Ballot, Option<(Ballot, Parts)>);

impl Stored {
    /// The agreed version, unless the node's files have been edited since. Files that are merely old change nothing.
    pub fn overruling(&self, files: &Head) -> Option<&Version> {
        let content = files.content();
        self.agreed
            .as_ref()
            .filter(|agreed| self.files == Some(content) || agreed.head().content() == content)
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
