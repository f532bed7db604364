//! The part of a snapshot that a replica has fetched so far.
//!
//! It has no checksum, and may hold anything: the node checks each block that it reuses. When the snapshot is
//! installed, this file becomes it, and only the rest is written.

use tidegate_base::{Rope, ShardId};

use crate::{DiskError, disk::Directory, reserve::WhenFull};

/// The start of the file, as far as this run has written and synced it.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Stashed {
    length: usize,
    checksum: u32,
}

pub(crate) fn name(shard: ShardId) -> String {
    format!("shard-{}.part", shard.0)
}

impl Stashed {
    pub(crate) fn is_empty(self) -> bool {
        self.length == 0
    }

    /// Writes over what is there, so that an earlier fetch's later bytes stay. With no bytes, it removes the file.
    /// It gives up on a full disk, and what follows a gap is dropped.
    pub(crate) fn add(
        self,
        directory: &Directory,
        shard: ShardId,
        offset: usize,
        bytes: &[u8],
    ) -> Result<Self, DiskError> {
        let before = if offset == 0 { Self::default() } else { self };
        if !bytes.is_empty() {
            if offset != before.length {
                return Ok(before);
            }
            let directory = directory.when_full(WhenFull::Fails);
            let write = directory.resume(&name(shard), offset).and_then(|mut draft| {
                draft.append(bytes)?;
                draft.sync()?;
                if offset == 0 { directory.sync() } else { Ok(()) }
            });
            if !write.as_ref().is_err_and(DiskError::is_full) {
                let mut checksum = crc32fast::Hasher::new_with_initial(before.checksum);
                checksum.update(bytes);
                return write.map(|()| Self { length: offset + bytes.len(), checksum: checksum.finalize() });
            }
        }
        directory.remove(&name(shard)).map(|()| Self::default())
    }

    /// How many of the snapshot's first bytes the file has.
    pub(crate) fn part_of(self, snapshot: &Rope) -> usize {
        let (mut checksum, mut left) = (crc32fast::Hasher::new(), self.length);
        for piece in snapshot.pieces() {
            let piece = &piece[..left.min(piece.len())];
            checksum.update(piece);
            left -= piece.len();
        }
        if left == 0 && checksum.finalize() == self.checksum { self.length } else { 0 }
    }
}
