//! Bytes that give a payload or a state its size, and show it if the runtime changes one of them.

use std::fmt;

use serde::{Deserialize, Deserializer, Serialize, Serializer, de::Visitor};

/// Its length is prime, so that a piece that is put in the wrong place shows.
static PATTERN: [u8; 4099] = {
    let (mut pattern, mut at, mut state) = ([0; 4099], 0, 1_u32);
    while at < pattern.len() {
        state = state.wrapping_mul(1_664_525).wrapping_add(1_013_904_223);
        pattern[at] = (state >> 24) as u8;
        at += 1;
    }
    pattern
};

/// Takes no memory until it is serialized.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Filler {
    length: usize,
    /// Whether the bytes that it was read from were right. Damage is kept when it is written again.
    pub(crate) intact: bool,
}

impl Filler {
    /// One that takes `bytes` when serialized, its length included, or as near as can be.
    pub(crate) fn taking(bytes: usize) -> Self {
        let prefix = bytes.saturating_sub(1).max(1).ilog2() as usize / 7 + 1;
        Self { length: bytes.saturating_sub(prefix), intact: true }
    }
}

impl Default for Filler {
    fn default() -> Self {
        Self::taking(0)
    }
}

impl Serialize for Filler {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        // Rules read a message's key through JSON, where megabytes of filler would only be in the way.
        if serializer.is_human_readable() {
            return serializer.serialize_unit();
        }
        if let Some(bytes) = PATTERN.get(..self.length).filter(|_| self.intact) {
            return serializer.serialize_bytes(bytes);
        }
        let mut bytes = PATTERN.repeat(self.length / PATTERN.len() + 1);
        bytes[0] ^= u8::from(!self.intact);
        serializer.serialize_bytes(&bytes[..self.length])
    }
}

impl<'de> Deserialize<'de> for Filler {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        struct Bytes;
        impl Visitor<'_> for Bytes {
            type Value = Filler;
            fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
                f.write_str("bytes")
            }
            fn visit_bytes<E>(self, bytes: &[u8]) -> Result<Filler, E> {
                let intact = bytes.chunks(PATTERN.len()).all(|chunk| PATTERN.starts_with(chunk));
                Ok(Filler { length: bytes.len(), intact })
            }
        }
        if deserializer.is_human_readable() {
            return <()>::deserialize(deserializer).map(|()| Self::default());
        }
        deserializer.deserialize_bytes(Bytes)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn takes_the_size_asked_for_and_never_more() {
        for bytes in [1, 2, 50, 128, 129, 130, 1024, 4099, 16_385, 16_386, 100_000, 4 << 20] {
            let taken = postcard::to_stdvec(&Filler::taking(bytes)).unwrap().len();
            assert!(taken <= bytes && taken + 1 >= bytes, "asked for {bytes}, took {taken}");
        }
    }

    #[test]
    fn damage_shows_and_survives_saving() {
        let mut bytes = postcard::to_stdvec(&Filler::taking(10_000)).unwrap();
        assert!(postcard::from_bytes::<Filler>(&bytes).unwrap().intact);
        bytes[9_000] ^= 1;
        let damaged: Filler = postcard::from_bytes(&bytes).unwrap();
        let saved_again = postcard::to_stdvec(&damaged).unwrap();
        assert!(!postcard::from_bytes::<Filler>(&saved_again).unwrap().intact);
    }
}
