//! Keeps what a replica has fetched of a snapshot, so that the next fetch need not bring it again.
//!
//! It goes to the disk as it comes, for this node's next run. It stays in memory if its source goes away.

use std::ops::Range;

/// A smaller piece is not worth a sync or an index.
const PIECE_BYTES_MIN: usize = 256 << 10;
const PIECE_BYTES_MAX: usize = 1 << 20;
/// A disk that is slower than the link falls behind. Its pieces are copies, so they must not pile up.
const UNSAVED_PIECES_MAX: u32 = 4;

#[derive(Default)]
pub(super) struct Stash {
    /// From a fetch that broke off.
    earlier: Vec<u8>,
    /// How much of the present fetch the disk has been given, and in how many pieces it has yet to save that.
    given: usize,
    unsaved: u32,
    /// About what it takes on the disk.
    file_bytes: usize,
}

impl Stash {
    pub(super) fn new(earlier: Vec<u8>) -> Self {
        Self { file_bytes: earlier.len(), earlier, ..Self::default() }
    }

    pub(super) fn file_bytes(&self) -> usize {
        self.file_bytes
    }

    pub(super) fn is_empty(&self) -> bool {
        self.file_bytes == 0 && self.earlier.is_empty()
    }

    pub(super) fn is_worth_an_index(&self) -> bool {
        self.earlier.len() >= PIECE_BYTES_MIN
    }

    /// Keeps the longer, and gives back the other.
    pub(super) fn keep(&mut self, fetched: Vec<u8>) -> Vec<u8> {
        if fetched.len() > self.earlier.len() {
            std::mem::replace(&mut self.earlier, fetched)
        } else {
            fetched
        }
    }

    /// A fetch begins, and takes the earlier bytes.
    pub(super) fn begin(&mut self) -> Vec<u8> {
        self.given = 0;
        std::mem::take(&mut self.earlier)
    }

    /// What to give the disk now, when the fetch has got this far.
    pub(super) fn poll(&mut self, fetched: usize) -> Option<Range<usize>> {
        let piece = self.given..fetched.min(self.given + PIECE_BYTES_MAX);
        (piece.len() >= PIECE_BYTES_MIN && self.unsaved < UNSAVED_PIECES_MAX).then(|| {
            (self.given, self.unsaved) = (piece.end, self.unsaved + 1);
            self.file_bytes = self.file_bytes.max(piece.end);
            piece
        })
    }

    pub(super) fn handle_saved(&mut self) {
        self.unsaved = self.unsaved.saturating_sub(1);
    }

    /// The file becomes the snapshot, if this fetch has added to it.
    pub(super) fn handle_install(&mut self) {
        if self.given > 0 {
            self.file_bytes = 0;
        }
    }

    /// Gives the earlier bytes. The caller has the file removed.
    pub(super) fn clear(&mut self) -> Vec<u8> {
        (self.file_bytes, self.unsaved) = (0, self.unsaved + 1);
        self.begin()
    }
}
