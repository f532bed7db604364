//! Immutable bytes that are cheap to share between the log, the queues and the workers.

use std::{cmp::Ordering, fmt, hash::Hash, ops::Deref};

use serde::{Deserialize, Deserializer, Serialize, Serializer, de::Visitor};
use triomphe::Arc;

use crate::cache::{Prefetch, fetch, fetch_counts};

/// Shared immutable bytes.
// The standard `Arc` takes a locked instruction to learn that it is not shared, which waits for every earlier miss.
#[derive(Clone, Default)]
pub struct Blob(Option<Arc<[u8]>>);

impl Blob {
    pub fn zeroed(length: usize) -> Self {
        Self(Some(std::iter::repeat_n(0, length).collect()))
    }

    /// The parts must have this length in all.
    pub fn joining<'a>(length: usize, parts: impl Iterator<Item = &'a [u8]>) -> Self {
        let mut whole = Self::zeroed(length);
        let mut rest = whole.make_mut();
        for part in parts.filter(|part| !part.is_empty()) {
            rest.split_off_mut(..part.len()).expect("the parts fit").copy_from_slice(part);
        }
        assert!(rest.is_empty());
        whole
    }

    /// Whether both are the very same bytes.
    pub fn is(&self, other: &Self) -> bool {
        self.is_empty() && other.is_empty() || std::ptr::eq(&**self, &**other)
    }

    /// Fetches what sharing and reading it would touch.
    #[inline]
    pub fn prefetch_bytes(&self) {
        self.prefetch();
        fetch(&**self);
    }

    /// Copies the bytes first if they are shared.
    #[inline]
    pub fn make_mut(&mut self) -> &mut [u8] {
        if self.0.as_ref().is_some_and(|bytes| !bytes.is_unique()) {
            *self = Self::from(&**self);
        }
        self.0.as_mut().and_then(Arc::get_mut).unwrap_or_default()
    }
}

impl Prefetch for Blob {
    #[inline]
    fn prefetch(&self) {
        fetch_counts(&**self);
    }
}

impl Deref for Blob {
    type Target = [u8];
    #[inline]
    fn deref(&self) -> &[u8] {
        self.0.as_deref().unwrap_or_default()
    }
}

impl PartialEq for Blob {
    fn eq(&self, other: &Self) -> bool {
        self.is(other) || **self == **other
    }
}

impl Eq for Blob {}

impl PartialOrd for Blob {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl Ord for Blob {
    fn cmp(&self, other: &Self) -> Ordering {
        (**self).cmp(other)
    }
}

impl Hash for Blob {
    fn hash<H: std::hash::Hasher>(&self, state: &mut H) {
        (**self).hash(state);
    }
}

impl From<&[u8]> for Blob {
    #[inline]
    fn from(bytes: &[u8]) -> Self {
        Self((!bytes.is_empty()).then(|| bytes.into()))
    }
}

impl From<Vec<u8>> for Blob {
    fn from(bytes: Vec<u8>) -> Self {
        Self::from(&bytes[..])
    }
}

impl fmt::Debug for Blob {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "<{} bytes>", self.len())
    }
}

impl Serialize for Blob {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_bytes(self)
    }
}

impl<'de> Deserialize<'de> for Blob {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        struct Bytes;
        impl Visitor<'_> for Bytes {
            type Value = Blob;
            fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
                f.write_str("bytes")
            }
            fn visit_bytes<E>(self, bytes: &[u8]) -> Result<Blob, E> {
                Ok(bytes.into())
            }
        }
        deserializer.deserialize_bytes(Bytes)
    }
}
