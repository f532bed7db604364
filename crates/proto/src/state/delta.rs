//! The change between two serialized states: a list of (bytes kept, bytes dropped, bytes inserted).

use serde::{Deserialize, Deserializer, Serialize, Serializer};
use smallvec::SmallVec;

use crate::{
    Blob,
    cache::{Prefetch, fetch},
    codec,
};

/// Equal stretches shorter than this cost more to describe than to repeat.
const BLOCK: usize = 8;
/// Long equal stretches are passed over in steps of this many blocks.
const STRIDE: usize = 8;
/// A larger change is not worth making in place, where it must be copied to be undone.
const PATCH_BYTES_MAX: usize = 2 << 10;

/// The usual one needs no allocation.
#[derive(Clone, Debug, Default)]
pub(crate) struct Delta(SmallVec<[u8; 64]>);

impl Serialize for Delta {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_bytes(&self.0)
    }
}

impl<'de> Deserialize<'de> for Delta {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        <&[u8]>::deserialize(deserializer).map(|bytes| Self(SmallVec::from_slice(bytes)))
    }
}

#[derive(Serialize, Deserialize)]
struct Edit<'a> {
    keep: usize,
    drop: usize,
    #[serde(serialize_with = "as_bytes")]
    insert: &'a [u8],
}

fn as_bytes<S: Serializer>(bytes: &&[u8], serializer: S) -> Result<S::Ok, S::Error> {
    serializer.serialize_bytes(bytes)
}

impl Delta {
    pub(crate) fn between(old: &[u8], new: &[u8]) -> Self {
        // Where the length changed, what follows the change lines up from the end.
        let suffix = if old.len() == new.len() {
            0
        } else {
            let same =
                old.rchunks_exact(BLOCK).zip(new.rchunks_exact(BLOCK)).take_while(|(old, new)| old == new);
            same.count() * BLOCK
        };
        let (old, new) = (&old[..old.len() - suffix], &new[..new.len() - suffix]);
        let (old_blocks, new_blocks) = (old.as_chunks::<BLOCK>().0, new.as_chunks::<BLOCK>().0);
        let blocks = old_blocks.len().min(new_blocks.len());
        let run = |from: usize, equal: bool| {
            (from..blocks).find(|&at| (old_blocks[at] == new_blocks[at]) != equal).unwrap_or(blocks)
        };
        let strides = |from: usize| {
            let [old, new] = [old_blocks, new_blocks].map(|blocks| blocks[from..].as_chunks::<STRIDE>().0);
            old.iter().zip(new).take_while(|(old, new)| old == new).count() * STRIDE
        };
        let (mut at, mut delta) = (0, Self::default());
        loop {
            let start = run(at + strides(at), true);
            let end = run(start, false);
            let keep = (start - at) * BLOCK;
            if end == blocks {
                let (old, new) = (&old[start * BLOCK..], &new[start * BLOCK..]);
                if old != new {
                    delta.push(&Edit { keep, drop: old.len(), insert: new });
                }
                return delta;
            }
            delta.push(&Edit { keep, drop: (end - start) * BLOCK, insert: &new[start * BLOCK..end * BLOCK] });
            at = end;
        }
    }

    fn push(&mut self, edit: &Edit<'_>) {
        codec::append(edit, &mut self.0);
    }

    /// `None` stands for the rest, if that is malformed.
    fn edits(&self) -> impl Iterator<Item = Option<Edit<'_>>> {
        let mut rest = &self.0[..];
        std::iter::from_fn(move || {
            let taken = (!rest.is_empty()).then(|| postcard::take_from_bytes(rest).ok())?;
            rest = taken.as_ref().map_or(&[], |(_, rest)| rest);
            Some(taken.map(|(edit, _)| edit))
        })
    }

    /// Whether it is small, and touches only its own bytes.
    pub(crate) fn is_patch(&self) -> bool {
        self.bytes() <= PATCH_BYTES_MAX && self.keeps_length()
    }

    fn keeps_length(&self) -> bool {
        self.edits().all(|edit| edit.is_some_and(|edit| edit.drop == edit.insert.len()))
    }

    pub(super) fn prefetch(&self, state: &Blob) {
        state.prefetch();
        self.edits()
            .flatten()
            .next()
            .and_then(|edit| state.get(edit.keep..)?.get(..edit.drop))
            .into_iter()
            .for_each(fetch);
    }

    /// The change that leads back to `old`. Only for one that keeps the length.
    pub(crate) fn reverse(&self, mut old: &[u8]) -> Option<Self> {
        let mut back = Self::default();
        for edit in self.edits() {
            let edit = edit?;
            let (insert, rest) = old.get(edit.keep..)?.split_at_checked(edit.drop)?;
            back.push(&Edit { insert, ..edit });
            old = rest;
        }
        Some(back)
    }

    /// `None` if this is not a change to `state`, which may then be half changed.
    pub(crate) fn apply(&self, state: &mut Blob) -> Option<()> {
        if !self.keeps_length() {
            *state = self.spliced(state)?;
        } else if !self.0.is_empty() {
            let mut rest = state.make_mut();
            for Edit { keep, drop, insert } in self.edits().flatten() {
                let (changed, after) = rest.get_mut(keep..)?.split_at_mut_checked(drop)?;
                changed.copy_from_slice(insert);
                rest = after;
            }
        }
        Some(())
    }

    fn spliced(&self, mut old: &[u8]) -> Option<Blob> {
        let mut new = Vec::with_capacity(old.len() + self.bytes());
        for edit in self.edits() {
            let Edit { keep, drop, insert } = edit?;
            new.extend_from_slice(old.get(..keep)?);
            new.extend_from_slice(insert);
            old = old.get(keep.checked_add(drop)?..)?;
        }
        new.extend_from_slice(old);
        Some(new.into())
    }

    pub(crate) fn bytes(&self) -> usize {
        self.0.len()
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn applying_it_gives_the_new_state(
            old in prop::collection::vec(0u8..2, 0..200),
            splices in prop::collection::vec((0usize..200, 0usize..20, prop::collection::vec(0u8..2, 0..20)), 0..4),
        ) {
            let mut new = old.clone();
            for (at, dropped, inserted) in splices {
                let at = at.min(new.len());
                new.splice(at..new.len().min(at + dropped), inserted);
            }
            let (delta, shared) = (Delta::between(&old, &new), Blob::from(&old[..]));
            prop_assert_eq!(delta.bytes() == 0, old == new);
            for mut state in [shared.clone(), Blob::from(&old[..])] {
                delta.apply(&mut state).unwrap();
                prop_assert_eq!(&state[..], &new[..]);
            }
            prop_assert_eq!(&shared[..], &old[..]);
        }
    }

    #[test]
    fn a_small_change_to_a_large_state_is_small() {
        let old: Vec<u8> = (0..1u32 << 18).flat_map(u32::to_le_bytes).collect();
        let mut new = old.clone();
        new[10] ^= 1;
        new.insert(500_000, 7);
        assert!(Delta::between(&old, &new).bytes() < 64);
    }
}
