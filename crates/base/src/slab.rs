//! Bytes that stay the same through many snapshots. A store knows them by their hash, and writes them once.

use std::{
    ops::Deref,
    sync::{Arc, OnceLock},
};

use serde::{Deserialize, Deserializer, Serialize, Serializer};

/// Part of the disk format.
pub type SlabHash = [u8; 16];

#[derive(Clone, Debug, Default)]
pub struct Slab(Arc<(Vec<u8>, OnceLock<SlabHash>)>);

impl Slab {
    /// The first snapshot that has it works this out, off the node's own thread.
    pub fn hash(&self) -> SlabHash {
        *self.0.1.get_or_init(|| *blake3::hash(self).as_bytes().first_chunk().expect("a hash has 32 bytes"))
    }

    /// For one that is still being filled. Copies the bytes first if they are shared.
    pub fn make_mut(&mut self) -> &mut Vec<u8> {
        let (bytes, hash) = Arc::make_mut(&mut self.0);
        hash.take();
        bytes
    }
}

impl Deref for Slab {
    type Target = [u8];
    fn deref(&self) -> &[u8] {
        &self.0.0
    }
}

impl AsRef<[u8]> for Slab {
    fn as_ref(&self) -> &[u8] {
        self
    }
}

impl From<Vec<u8>> for Slab {
    fn from(bytes: Vec<u8>) -> Self {
        Self(Arc::new((bytes, OnceLock::new())))
    }
}

impl Serialize for Slab {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_bytes(self)
    }
}

impl<'de> Deserialize<'de> for Slab {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        <&[u8]>::deserialize(deserializer).map(|bytes| bytes.to_vec().into())
    }
}
