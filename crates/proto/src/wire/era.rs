//! The logical clock that every envelope carries. [Backups](crate::backup) and the commits of wide groups advance it.

use std::fmt;

use serde::{
    Deserialize, Deserializer, Serialize, Serializer,
    de::{Error, SeqAccess, Visitor},
};

/// It is encoded as one number, which is as short as `commits` alone until the first backup.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(from = "u64", into = "u64")]
pub struct Era {
    /// The number of the latest backup's cut.
    pub cut: u32,
    /// Counts wide groups' commits since that cut.
    pub commits: u32,
}

impl Era {
    pub(crate) fn of_cut(cut: u32) -> Self {
        Self { cut, commits: 0 }
    }
}

impl From<u64> for Era {
    fn from(number: u64) -> Self {
        Self { cut: (number >> 32) as u32, commits: number as u32 }
    }
}

impl From<Era> for u64 {
    fn from(era: Era) -> Self {
        Self::from(era.cut) << 32 | Self::from(era.commits)
    }
}

/// An era as an envelope names it.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct NamedEra {
    pub era: Era,
    /// Of its cut, or 0 if the receiver needs none. Before the first cut it takes no byte.
    pub proof: u64,
}

impl Serialize for NamedEra {
    #[inline]
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        if self.era.cut == 0 {
            self.era.serialize(serializer)
        } else {
            (self.era, self.proof).serialize(serializer)
        }
    }
}

impl<'de> Deserialize<'de> for NamedEra {
    #[inline]
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_tuple(2, Fields)
    }
}

struct Fields;

impl<'de> Visitor<'de> for Fields {
    type Value = NamedEra;

    fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("an era, and after a cut its proof")
    }

    #[inline]
    fn visit_seq<A: SeqAccess<'de>>(self, mut fields: A) -> Result<NamedEra, A::Error> {
        let mut next = || fields.next_element::<u64>()?.ok_or_else(|| A::Error::invalid_length(0, &self));
        let era = Era::from(next()?);
        Ok(NamedEra { era, proof: if era.cut == 0 { 0 } else { next()? } })
    }
}
