//! What a node keeps on its disk.

use std::sync::Arc;

use tidegate_link::Digest;
use tidegate_proto::Blob;

use crate::{Extent, Version, version::encode, words::Ballot};

#[derive(Clone, Debug, Default)]
pub struct Stored {
    /// The newest version that it knows to be agreed.
    pub agreed: Option<Version>,
    /// Until there is one, the files that it runs.
    pub first: Option<Version>,
    pub(crate) promised: Ballot,
    pub(crate) accepted: Option<(Ballot, Version)>,
}

type Parts = Arc<[Blob]>;
type Fields = (Option<Parts>, Option<Parts>, Ballot, Option<(Ballot, Parts)>);

impl Stored {
    /// Without its vote, for a copy that outlives the data directory.
    #[must_use]
    pub fn copy(&self) -> Self {
        Self { agreed: self.agreed.clone(), ..Self::default() }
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
        let [agreed, first] =
            [&self.agreed, &self.first].map(|it| it.as_ref().map(|version| version.parts().clone()));
        let fields: Fields = (agreed, first, self.promised, accepted);
        let bytes = encode(&fields);
        encode(&(Digest::of(&bytes), bytes))
    }

    /// `None` if it is damaged.
    pub fn decode(file: &[u8]) -> Option<Self> {
        let (digest, bytes): (Digest, Blob) = postcard::from_bytes(file).ok()?;
        let (agreed, first, promised, accepted): Fields =
            postcard::from_bytes(Some(&bytes).filter(|bytes| Digest::of(bytes) == digest)?).ok()?;
        let whole =
            |parts: Parts| Version::from_parts(parts).filter(|it| it.parts().len() == Extent::Whole as usize);
        let agreed = agreed.map_or(Some(None), |parts| whole(parts).map(Some))?;
        let accepted = accepted.map_or(Some(None), |(ballot, parts)| Some(Some((ballot, whole(parts)?))))?;
        Some(Self { agreed, first: first.and_then(whole), promised, accepted })
    }
}
