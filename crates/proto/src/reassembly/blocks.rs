//! Finds the parts of a snapshot that a replica already has, from an earlier fetch of this snapshot or another.
//!
//! Both are cut where their own bytes say, so a change moves only the cuts beside it. The source lists its blocks'
//! lengths and hashes in an *index*. A block is reused only if its hash is listed, so the earlier bytes may be
//! anything.

use fastcdc::v2020::FastCDC;
use rustc_hash::FxHashMap;

use super::assembly::Assembly;
use crate::Rope;

/// The index takes about 0.4% of the snapshot.
const BLOCK_BYTES: usize = 4 << 10;
const BLOCK_BYTES_MAX: usize = 4 * BLOCK_BYTES;
/// A rope is copied and cut this much at a time.
const STRETCH_BYTES: usize = 64 * BLOCK_BYTES_MAX;

/// The length, and then the first half of the BLAKE3 hash.
type Name = [u8; 18];

fn blocks(bytes: &[u8]) -> impl Iterator<Item = &[u8]> {
    FastCDC::new(bytes, BLOCK_BYTES / 4, BLOCK_BYTES, BLOCK_BYTES_MAX)
        .map(|it| &bytes[it.offset..][..it.length])
}

fn name_of(block: &[u8]) -> Name {
    let mut name = Name::default();
    name[..2].copy_from_slice(&(block.len() as u16).to_le_bytes());
    name[2..].copy_from_slice(&blake3::hash(block).as_bytes()[..16]);
    name
}

pub(crate) fn index(snapshot: &Rope) -> Vec<u8> {
    let (mut index, mut offset) = (Vec::new(), 0);
    while offset < snapshot.len() {
        // A block that begins later might be cut short by the stretch's end.
        let (stretch, until) =
            (snapshot.read(offset, STRETCH_BYTES + BLOCK_BYTES_MAX), offset + STRETCH_BYTES);
        for block in blocks(&stretch) {
            if offset < until {
                index.extend(name_of(block));
                offset += block.len();
            }
        }
    }
    index
}

/// Fills in each block of the index that is among the earlier bytes.
pub(crate) fn reuse(assembly: &mut Assembly, index: &[u8], earlier: &[u8]) {
    let known: FxHashMap<_, _> = blocks(earlier).map(|block| (name_of(block), block)).collect();
    let (names, mut offset): (&[Name], _) = (index.as_chunks().0, 0);
    for name in names {
        known.get(name).into_iter().for_each(|block| assembly.reuse(offset, block));
        offset += usize::from(u16::from_le_bytes([name[0], name[1]]));
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::net::download::Pacer;

    /// How many bytes of `new` are fetched.
    fn fetched(new: &[u8], earlier: &[u8]) -> usize {
        let (mut assembly, mut count) = (Assembly::new(new.len()).unwrap(), 0);
        reuse(&mut assembly, &index(&new.to_vec().into()), earlier);
        while let Some((_, range)) = assembly.next(&mut Pacer::default(), |_| Some((1, 5000))) {
            assert_eq!(assembly.whole_part(), &new[..range.start]);
            count += range.len();
            assembly.handle_chunk(range.start, &new[range]);
        }
        assert!(assembly.is_whole() && assembly.into_bytes() == new);
        count
    }

    #[test]
    fn only_what_changed_or_never_came_is_fetched() {
        let mut old = vec![0; 3_000_000];
        blake3::Hasher::new().finalize_xof().fill(&mut old);
        assert_eq!(
            [&old[..], &[], &[0; 99_999]].map(|earlier| fetched(&old, earlier)),
            [0, old.len(), old.len()]
        );
        assert!((1_000_000..1_000_000 + BLOCK_BYTES_MAX).contains(&fetched(&old, &old[..2_000_000])));
        let mut new = old.clone();
        for at in (1..=10).map(|tenth| tenth * 290_000) {
            new.insert(at, 7);
        }
        assert!((10..20 * BLOCK_BYTES_MAX).contains(&fetched(&new, &old)));
    }
}
