//! A snapshot's [slabs](tidegate_base::Slab) lie in *volumes*, which its successors share. Its own file has the rest.
//!
//! # Why it is safe
//!
//! A volume is written once, and synced before any checkpoint names it. It is removed only after a checkpoint that no
//! longer does. A new snapshot takes effect only if all the older volumes that it shares are still named.

use std::{
    collections::{BTreeMap, BTreeSet, HashMap},
    sync::Arc,
};

use serde::{Deserialize, Serialize};
use tidegate_base::{Piece, Rope, ShardId, SlabHash};

use crate::checkpoint::random;

/// Fewer new bytes than this stay in the snapshot's file for now, so that volumes are few.
const VOLUME_BYTES_MIN: usize = if cfg!(test) { 2 << 10 } else { 256 << 10 };
/// A volume stays for as long as any of its slabs, so it is ended at about this size.
const VOLUME_BYTES: usize = if cfg!(test) { 4 << 10 } else { 4 << 20 };

/// Where one slab is.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
struct Extent {
    hash: SlabHash,
    volume: u64,
    offset: usize,
    length: usize,
    /// It belongs after so many bytes of the snapshot's file.
    after: usize,
}

/// The slabs that one snapshot's file lacks, in order.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Shelf {
    extents: Arc<[Extent]>,
    volumes: Arc<BTreeSet<u64>>,
}

/// A snapshot, parted into files.
pub(crate) struct Shelved {
    pub(crate) shelf: Shelf,
    pub(crate) new_volumes: Vec<(String, Rope)>,
    pub(crate) rest: Rope,
}

fn name(shard: ShardId, volume: u64) -> String {
    format!("shard-{}.{volume:016x}.volume", shard.0)
}

impl Shelf {
    pub(crate) fn is_empty(&self) -> bool {
        self.extents.is_empty()
    }

    pub(crate) fn files(&self, shard: ShardId) -> impl Iterator<Item = String> {
        self.volumes.iter().map(move |&volume| name(shard, volume))
    }

    /// Parts the next snapshot. Unless `may_add`, it makes no new volume.
    pub(crate) fn next(&self, shard: ShardId, snapshot: Rope, may_add: bool) -> Shelved {
        let known: HashMap<_, _> = self.extents.iter().map(|extent| (extent.hash, extent)).collect();
        let pieces = snapshot.into_pieces();
        let new = pieces.iter().filter(|piece| piece.hash.is_some_and(|hash| !known.contains_key(&hash)));
        let adds = may_add && new.map(|piece| piece.len()).sum::<usize>() >= VOLUME_BYTES_MIN;
        let (mut extents, mut rest, mut after) = (Vec::new(), Vec::new(), 0);
        let (mut volumes, mut volume, mut offset) = (BTreeMap::<u64, Vec<Piece>>::new(), 0, VOLUME_BYTES);
        for piece in pieces {
            match piece.hash.map(|hash| known.get(&hash).ok_or(hash)) {
                Some(Ok(&&extent)) => extents.push(Extent { after, ..extent }),
                Some(Err(hash)) if adds => {
                    if offset >= VOLUME_BYTES {
                        (volume, offset) = (random(), 0);
                    }
                    extents.push(Extent { hash, volume, offset, length: piece.len(), after });
                    offset += piece.len();
                    volumes.entry(volume).or_default().push(piece);
                }
                _ => {
                    after += piece.len();
                    rest.push(piece);
                }
            }
        }
        let named = |(volume, pieces)| (name(shard, volume), Rope::from_iter(pieces));
        Shelved {
            shelf: Self {
                volumes: Arc::new(extents.iter().map(|it| it.volume).collect()),
                extents: extents.into(),
            },
            new_volumes: volumes.into_iter().map(named).collect(),
            rest: Rope::from_iter(rest),
        }
    }

    /// Puts the slabs back among the bytes of the snapshot's file. `None` if they do not fit.
    pub(crate) fn join<E>(
        &self,
        shard: ShardId,
        mut bytes: Vec<u8>,
        read: impl Fn(&str) -> Result<Vec<u8>, E>,
    ) -> Result<Option<Vec<u8>>, E> {
        // In place, since a large state may not fit in memory twice.
        let (mut end, mut shift) = (bytes.len(), self.extents.iter().map(|it| it.length).sum());
        bytes.reserve_exact(shift);
        bytes.resize(end + shift, 0);
        let mut places = BTreeMap::<u64, Vec<_>>::new();
        for extent in self.extents.iter().rev() {
            if extent.after > end {
                return Ok(None);
            }
            bytes.copy_within(extent.after..end, extent.after + shift);
            (end, shift) = (extent.after, shift - extent.length);
            places.entry(extent.volume).or_default().push((end + shift, extent));
        }
        for (volume, places) in places {
            let volume = read(&name(shard, volume))?;
            for (at, &Extent { offset, length, .. }) in places {
                let Some(slab) = volume.get(offset..offset + length) else { return Ok(None) };
                bytes[at..at + length].copy_from_slice(slab);
            }
        }
        Ok(Some(bytes))
    }
}
