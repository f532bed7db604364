//! The change between two serialized states: a list of (bytes kept, bytes dropped, bytes inserted).

use serde::{Deserialize, Deserializer, Serialize, Serializer};
use smallvec::SmallVec;

use super::realign;
use crate::{
    Blob,
    cache::{Prefetch, fetch},
    codec::{self, Reader},
};

/// Equal stretches shorter than this cost more to describe than to repeat.
const BLOCK: usize = 8;
/// Long equal stretches are passed over in steps of this many blocks.
const STRIDE: usize = 8;
/// A larger change is not worth making in place, where it must be copied to be undone.
const PATCH_BYTES_MAX: usize = 2 << 10;
/// A larger change may be a small one that has moved what follows it.
const ALIGNED_BYTES_MAX: usize = 256;

/// The usual one needs no allocation.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Delta<Bytes = SmallVec<[u8; 64]>>(Bytes);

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
    #[serde(with = "small")]
    keep: usize,
    #[serde(with = "small")]
    drop: usize,
    #[serde(serialize_with = "as_bytes")]
    insert: &'a [u8],
}

/// No state has 4 GiB, and the codec is quicker with a short number.
mod small {
    use serde::{Deserialize, Deserializer, Serializer};

    pub(super) fn serialize<S: Serializer>(bytes: &usize, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_u32(*bytes as u32)
    }

    pub(super) fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<usize, D::Error> {
        u32::deserialize(deserializer).map(|bytes| bytes as usize)
    }
}

fn as_bytes<S: Serializer>(bytes: &&[u8], serializer: S) -> Result<S::Ok, S::Error> {
    serializer.serialize_bytes(bytes)
}

impl Delta {
    pub(crate) fn between(old: &[u8], new: &[u8]) -> Self {
        if let Some(delta) = Self::aligned(old, new, ALIGNED_BYTES_MAX) {
            return delta;
        }
        let mut moved = Self::default();
        realign::compare(old, new, |keep, drop, insert| moved.push(&Edit { keep, drop, insert }));
        // One that keeps the length is applied in place, which is worth some bytes.
        let allowance = if old.len() == new.len() { moved.bytes() / 2 } else { 0 };
        Self::aligned(old, new, moved.bytes() + allowance).unwrap_or(moved)
    }

    /// Compares only bytes that are equally far from the start. `None` if that takes more than `bytes_max`.
    fn aligned(old: &[u8], new: &[u8], bytes_max: usize) -> Option<Self> {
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
            // A difference this long is too much already.
            let until = if equal { blocks } else { blocks.min(from + bytes_max / BLOCK + 1) };
            (from..until).find(|&at| (old_blocks[at] == new_blocks[at]) != equal).unwrap_or(blocks)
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
                if delta.bytes() + new.len() > bytes_max {
                    return None;
                }
                if old != new {
                    delta.push(&Edit { keep, drop: old.len(), insert: new });
                }
                return Some(delta);
            }
            delta.push(&Edit { keep, drop: (end - start) * BLOCK, insert: &new[start * BLOCK..end * BLOCK] });
            if delta.bytes() > bytes_max {
                return None;
            }
            at = end;
        }
    }

    fn push(&mut self, edit: &Edit<'_>) {
        codec::append(edit, &mut self.0);
    }

    pub(crate) fn borrowed(&self) -> Delta<&[u8]> {
        Delta(&self.0)
    }

    pub(crate) fn is_patch(&self) -> bool {
        self.borrowed().is_patch()
    }

    pub(crate) fn apply(&self, state: &mut Blob) -> Option<()> {
        self.borrowed().apply(state)
    }

    pub(crate) fn bytes(&self) -> usize {
        self.0.len()
    }
}

impl<'a> Delta<&'a [u8]> {
    pub(super) fn lying_in(bytes: &'a [u8]) -> Self {
        Self(bytes)
    }

    /// `None` stands for the rest, if that is malformed.
    #[inline]
    fn edits(&self) -> impl Iterator<Item = Option<Edit<'a>>> {
        let mut reader = Reader::new(self.0);
        std::iter::from_fn(move || (!reader.rest().is_empty()).then(|| reader.read().ok()))
    }

    /// Whether it is small, and touches only its own bytes.
    pub(crate) fn is_patch(&self) -> bool {
        self.0.len() <= PATCH_BYTES_MAX && self.keeps_length()
    }

    /// The bytes of the old state that go.
    pub(super) fn dropped(&self) -> Option<usize> {
        self.edits().try_fold(0usize, |sum, edit| sum.checked_add(edit?.drop))
    }

    pub(super) fn keeps_length(&self) -> bool {
        self.edits().all(|edit| edit.is_some_and(|edit| edit.drop == edit.insert.len()))
    }

    pub(super) fn prefetch(&self, state: &Blob) {
        state.prefetch();
        let first = Reader::new(self.0).read::<u32>().ok().and_then(|keep| state.get(keep as usize));
        first.into_iter().for_each(fetch);
    }

    /// Applies a [patch](Self::is_patch), and gives the one that leads back. That has the same edits, with the old bytes.
    pub(super) fn exchange(&self, state: &mut Blob) -> Option<Delta> {
        let (mut back, mut reader, mut end) = (SmallVec::from_slice(self.0), Reader::new(self.0), 0);
        while !reader.rest().is_empty() {
            let Edit { keep, insert, .. } = reader.read().ok()?;
            let (read, length) = (self.0.len() - reader.rest().len(), insert.len());
            end += keep + length;
            let place = state.make_mut().get_mut(end - length..end)?;
            back[read - length..read].copy_from_slice(place);
            place.copy_from_slice(insert);
        }
        Some(Delta(back))
    }

    /// The change that leads back to `old`.
    pub(crate) fn reverse(&self, mut old: &[u8]) -> Option<Delta> {
        let mut back = Delta::default();
        for edit in self.edits() {
            let edit = edit?;
            let (insert, rest) = old.get(edit.keep..)?.split_at_checked(edit.drop)?;
            back.push(&Edit { keep: edit.keep, drop: edit.insert.len(), insert });
            old = rest;
        }
        Some(back)
    }

    /// `None` if this is not a change to `state`, which may then be half changed.
    pub(crate) fn apply(&self, state: &mut Blob) -> Option<()> {
        let mut end = 0;
        for edit in self.edits() {
            let Edit { keep, drop, insert } = edit?;
            if drop != insert.len() {
                // What has been patched so far is only replaced again.
                *state = self.spliced(state)?;
                break;
            }
            end += keep + drop;
            state.make_mut().get_mut(end - drop..end)?.copy_from_slice(insert);
        }
        Some(())
    }

    fn spliced(&self, mut old: &[u8]) -> Option<Blob> {
        let inserted: usize = self.edits().flatten().map(|edit| edit.insert.len()).sum();
        let mut new = Blob::zeroed(old.len().checked_sub(self.dropped()?)? + inserted);
        let mut rest = new.make_mut();
        for Edit { keep, drop, insert } in self.edits().flatten() {
            for bytes in [old.get(..keep)?, insert] {
                rest.split_off_mut(..bytes.len())?.copy_from_slice(bytes);
            }
            old = old.get(keep.checked_add(drop)?..)?;
        }
        rest.copy_from_slice(old);
        Some(new)
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn applying_it_gives_the_new_state(
            old in prop_oneof![prop::collection::vec(0u8..2, 0..200), prop::collection::vec(0u8..3, 0..3000)],
            splices in prop::collection::vec((prop_oneof![0usize..200, 0usize..3000], 0usize..20, prop::collection::vec(0u8..2, 0..20)), 0..4),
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
                delta.borrowed().reverse(&old).unwrap().apply(&mut state).unwrap();
                prop_assert_eq!(&state[..], &old[..]);
            }
            if delta.is_patch() {
                let mut state = shared.clone();
                let back = delta.borrowed().exchange(&mut state).unwrap();
                prop_assert_eq!((&state[..], back.0), (&new[..], delta.borrowed().reverse(&old).unwrap().0));
            }
            prop_assert_eq!(&shared[..], &old[..]);
        }
    }

    /// Tables of 50,000 slots: varied, nearly empty, repetitive, and text.
    fn tables() -> [Vec<Vec<u8>>; 4] {
        let noise =
            |slot: u64| slot.wrapping_mul(0x9e37_79b9_7f4a_7c15).rotate_left(23).wrapping_mul(slot | 1);
        let slots: [&dyn Fn(u64) -> Vec<u8>; 4] = [
            &|slot| postcard::to_stdvec(&(noise(slot) % 40_000)).unwrap(),
            &|slot| if noise(slot) % 101 == 0 { vec![1, slot as u8] } else { vec![0] },
            &|slot| vec![1, 2, (slot % 7) as u8],
            &|slot| format!("container {:07} at rest;", noise(slot) % 1_000_000).into_bytes(),
        ];
        slots.map(|slot| (0..50_000).map(slot).collect())
    }

    #[test]
    fn changes_that_move_the_rest_cost_about_their_own_size() {
        for (kind, table) in tables().into_iter().enumerate() {
            let check = |what: &str, bytes_max: usize, change: &dyn Fn(&mut Vec<Vec<u8>>)| {
                let mut changed = table.clone();
                change(&mut changed);
                let (old, new) = (table.concat(), changed.concat());
                let (delta, mut state) = (Delta::between(&old, &new), Blob::from(old));
                delta.apply(&mut state).unwrap();
                assert!(state[..] == new[..]);
                assert!(delta.bytes() <= bytes_max, "{what} in table {kind}: {} bytes", delta.bytes());
            };
            for updates in [2, 3, 10, 100] {
                for start in [0, 77, 301] {
                    check("updates", 256.max(updates * 48), &|table| {
                        for at in 0..updates {
                            table[start + at * (49_000 / updates)] =
                                vec![200 + at as u8 % 50; 1 + at * 2 % 5];
                        }
                    });
                }
            }
            check("a queue that keeps its length", 300, &|table| table.rotate_left(1));
            check("a slot that moves", 300, &|table| table[100..40_000].rotate_right(1));
            check("a long cut", 300, &|table| {
                table.drain(1000..9000);
                table[30_000].push(9);
            });
            check("a long insertion", 5400, &|table| {
                table.insert(1000, (0..5000u32).map(|n| (n * n / 7) as u8).collect());
                table[30_000].push(9);
            });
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
