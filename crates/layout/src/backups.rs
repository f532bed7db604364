//! The layout that goes with a backup.

use tidegate_proto::Blob;

use crate::{Extent, Stored, Version, version::encode};

impl Version {
    pub fn to_bytes(&self) -> Blob {
        encode(self.parts())
    }

    /// `None` unless it is whole, and of this release's level.
    pub fn from_bytes(bytes: &[u8]) -> Option<Self> {
        Self::from_parts(postcard::from_bytes(bytes).ok()?)
            .filter(|it| it.parts().len() == Extent::Whole as usize)
    }
}

impl Stored {
    /// What a node that had this keeps after it is restored from a backup with that version. No layout goes back, and no
    /// revoked key returns.
    #[must_use]
    pub fn restored_with(&self, backup: &Version) -> Self {
        self.copy().or_newer(Self { agreed: Some(backup.clone()), ..Self::default() })
    }
}
