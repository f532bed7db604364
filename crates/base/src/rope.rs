//! Bytes in pieces, so that a snapshot can share the actors' states instead of copying them.

use std::{borrow::Cow, fmt, hash::Hash, sync::Arc};

use bytes::Bytes;
use postcard::ser_flavors::Flavor;
use rustc_hash::FxHashMap;
use serde::Serialize;

use crate::{Blob, Slab, SlabHash};

/// A smaller blob is cheaper to copy than to share.
const SHARED_BYTES_MIN: usize = 1 << 10;
const COPIED_BYTES: usize = 64 << 10;

/// Immutable bytes that need not be in one place.
#[derive(Clone, Default)]
pub struct Rope(Arc<[(usize, Piece)]>);

/// A part of a [`Rope`].
#[derive(Clone)]
pub struct Piece {
    bytes: Bytes,
    /// If it is a [`Slab`].
    pub hash: Option<SlabHash>,
}

impl std::ops::Deref for Piece {
    type Target = [u8];
    fn deref(&self) -> &[u8] {
        &self.bytes
    }
}

#[derive(Clone, Copy)]
enum Shared<'a> {
    Blob(&'a Blob),
    Slab(&'a Slab),
}

impl Rope {
    /// A value's postcard. Wherever that holds one of these blobs or slabs, it is shared.
    pub fn encoding<'a>(
        value: &impl Serialize,
        blobs: impl Iterator<Item = &'a Blob>,
        slabs: impl Iterator<Item = &'a Slab>,
    ) -> Self {
        let large = blobs.filter(|blob| blob.len() >= SHARED_BYTES_MIN);
        let blobs = large.map(|blob| (blob.as_ptr_range(), Shared::Blob(blob)));
        let shared = blobs.chain(slabs.map(|slab| (slab.as_ptr_range(), Shared::Slab(slab)))).collect();
        let twister = Twister { shared, pieces: Vec::new(), copied: Vec::new() };
        postcard::serialize_with_flavor(value, twister).expect("the protocol's own types always encode")
    }

    pub fn len(&self) -> usize {
        self.0.last().map_or(0, |(start, piece)| start + piece.len())
    }

    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }

    pub fn pieces(&self) -> impl Iterator<Item = &[u8]> {
        self.0.iter().map(|(_, piece)| &piece[..])
    }

    /// How many of its bytes are those of slabs.
    pub fn slab_bytes(&self) -> usize {
        self.0.iter().filter(|(_, piece)| piece.hash.is_some()).map(|(_, piece)| piece.len()).sum()
    }

    /// Each can be freed once it is dropped, unless the rope has been cloned.
    pub fn into_pieces(self) -> Vec<Piece> {
        self.0.iter().map(|(_, piece)| piece.clone()).collect()
    }

    /// A copy, unless it is one piece.
    pub fn whole(&self) -> Cow<'_, [u8]> {
        match &self.0[..] {
            [(_, only)] => Cow::Borrowed(only),
            _ => Cow::Owned(self.read(0, self.len())),
        }
    }

    /// Up to `length` bytes from `offset` on.
    pub fn read(&self, offset: usize, length: usize) -> Vec<u8> {
        let first = self.0.partition_point(|(start, piece)| start + piece.len() <= offset);
        let mut bytes = Vec::with_capacity(length);
        for (start, piece) in self.0[first..].iter().take_while(|(start, _)| *start < offset + length) {
            bytes.extend_from_slice(
                &piece[offset.saturating_sub(*start)..piece.len().min(offset + length - start)],
            );
        }
        bytes
    }
}

struct Twister<'a> {
    shared: FxHashMap<std::ops::Range<*const u8>, Shared<'a>>,
    pieces: Vec<Piece>,
    /// Since the last piece.
    copied: Vec<u8>,
}

impl Twister<'_> {
    fn end_copy(&mut self) {
        if !self.copied.is_empty() {
            self.pieces.push(Piece { bytes: Bytes::copy_from_slice(&self.copied), hash: None });
            self.copied.clear();
        }
    }
}

impl Flavor for Twister<'_> {
    type Output = Rope;

    fn try_push(&mut self, byte: u8) -> postcard::Result<()> {
        self.copied.push(byte);
        Ok(())
    }

    fn try_extend(&mut self, bytes: &[u8]) -> postcard::Result<()> {
        if bytes.len() >= SHARED_BYTES_MIN
            && let Some(&shared) = self.shared.get(&bytes.as_ptr_range())
        {
            self.end_copy();
            self.pieces.push(match shared {
                Shared::Blob(blob) => Piece { bytes: Bytes::from_owner(blob.clone()), hash: None },
                Shared::Slab(slab) => {
                    Piece { bytes: Bytes::from_owner(slab.clone()), hash: Some(slab.hash()) }
                }
            });
        } else {
            self.copied.extend_from_slice(bytes);
            if self.copied.len() >= COPIED_BYTES {
                self.end_copy();
            }
        }
        Ok(())
    }

    fn finalize(mut self) -> postcard::Result<Rope> {
        self.end_copy();
        Ok(Rope::from_iter(self.pieces))
    }
}

impl AsRef<[u8]> for Blob {
    fn as_ref(&self) -> &[u8] {
        self
    }
}

impl From<Vec<u8>> for Rope {
    fn from(bytes: Vec<u8>) -> Self {
        Self::from_iter([Piece { bytes: bytes.into(), hash: None }])
    }
}

impl FromIterator<Piece> for Rope {
    fn from_iter<I: IntoIterator<Item = Piece>>(pieces: I) -> Self {
        let placed =
            |end: &mut usize, piece: Piece| Some((std::mem::replace(end, *end + piece.len()), piece));
        Self(pieces.into_iter().scan(0, placed).collect())
    }
}

impl PartialEq for Rope {
    fn eq(&self, other: &Self) -> bool {
        self.whole() == other.whole()
    }
}

impl Eq for Rope {}

impl Hash for Rope {
    fn hash<H: std::hash::Hasher>(&self, state: &mut H) {
        self.whole().hash(state);
    }
}

impl fmt::Debug for Rope {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "<{} bytes>", self.len())
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn it_reads_as_the_plain_encoding_and_shares_large_blobs(
            lengths in prop::collection::vec(prop_oneof![0usize..20, 1000usize..3000], 0..8),
            offset in 0usize..9000,
            length in 0usize..5000,
        ) {
            let blobs: Vec<Blob> = lengths.iter().map(|&n| Vec::from_iter((0..n).map(|at| at as u8)).into()).collect();
            let (rope, plain) = (Rope::encoding(&blobs, blobs.iter(), [].into_iter()), postcard::to_stdvec(&blobs).unwrap());
            prop_assert_eq!(&rope.whole()[..], &plain[..]);
            prop_assert_eq!(rope.read(offset, length), Vec::from_iter(plain.into_iter().skip(offset).take(length)));
            for blob in blobs.iter().filter(|blob| blob.len() >= SHARED_BYTES_MIN) {
                prop_assert!(rope.pieces().any(|piece| piece.as_ptr() == blob.as_ptr()));
            }
        }
    }
}
