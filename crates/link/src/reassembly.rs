//! Putting one lane's envelopes back together, in bounded memory.

use std::collections::{BTreeSet, hash_map::Entry};

use rustc_hash::FxHashMap;
use tidegate_base::{ENVELOPE_BYTES_MAX, Instant, Span};

use crate::datagram::Dropped;

/// Beyond this, the sender that holds the most loses its oldest incomplete envelope. The latest is not counted.
const BYTES_MAX: usize = 16 << 20;
/// What an incomplete envelope is charged on top of its length.
const BOOKKEEPING_BYTES: usize = 256;
const PATIENCE: Span = Span::secs(1);

pub(crate) struct Piece<'a> {
    /// The counter of the envelope's first piece.
    pub(crate) envelope: u32,
    pub(crate) total: usize,
    pub(crate) offset: usize,
    pub(crate) bytes: &'a [u8],
}

/// A session's serial number, which is never used again, and the envelope within it.
type Name = (u64, u32);

/// A node's session, or all the sessions of one client key.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(crate) enum Sender {
    Node { session: u64 },
    Key(usize),
}

struct Partial {
    sender: Sender,
    bytes: Vec<u8>,
    total: usize,
    missing: usize,
    began: Instant,
}

impl Partial {
    /// True if that makes it whole. The replay window lets no piece in twice, so counting bytes shows that.
    fn add(&mut self, piece: &Piece) -> Result<bool, Dropped> {
        let end = piece.offset + piece.bytes.len();
        let missing = self.missing.checked_sub(piece.bytes.len()).filter(|_| end <= self.total);
        self.missing = missing.ok_or(Dropped::Malformed)?;
        // Pieces mostly come in order, and then nothing need be zeroed first.
        if piece.offset == self.bytes.len() {
            self.bytes.extend_from_slice(piece.bytes);
        } else {
            self.bytes.resize(self.total, 0);
            self.bytes[piece.offset..end].copy_from_slice(piece.bytes);
        }
        Ok(self.missing == 0)
    }
}

#[derive(Default)]
pub(crate) struct Reassembly {
    /// The one that was begun last. An envelope's pieces mostly come together, and then it is never filed in the maps.
    latest: Option<(Name, Partial)>,
    partial: FxHashMap<Name, Partial>,
    by_age: BTreeSet<(Instant, Name)>,
    charged_bytes: usize,
    charged_to: FxHashMap<Sender, usize>,
    pub(crate) given_up: u64,
}

impl Reassembly {
    /// Gives the envelope, if this piece makes it whole.
    pub(crate) fn add(
        &mut self,
        now: Instant,
        session: u64,
        sender: Sender,
        piece: Piece,
    ) -> Result<Option<Vec<u8>>, Dropped> {
        if piece.total > ENVELOPE_BYTES_MAX {
            return Err(Dropped::Malformed);
        }
        let name = (session, piece.envelope);
        if let Some(partial) = self.partial.get_mut(&name) {
            return Ok(partial.add(&piece)?.then(|| self.remove(name)));
        } else if self.latest.as_ref().is_some_and(|(latest, _)| *latest != name) {
            self.trim(now);
        }
        let (_, partial) = self.latest.get_or_insert_with(|| {
            let total = piece.total;
            (name, Partial { sender, bytes: Vec::with_capacity(total), total, missing: total, began: now })
        });
        let is_whole = partial.add(&piece)?;
        Ok(self.latest.take_if(|_| is_whole).map(|(_, whole)| whole.bytes))
    }

    pub(crate) fn trim(&mut self, now: Instant) {
        if let Some((name, partial)) = self.latest.take() {
            self.by_age.insert((partial.began, name));
            self.charged_bytes += partial.total + BOOKKEEPING_BYTES;
            *self.charged_to.entry(partial.sender).or_default() += partial.total + BOOKKEEPING_BYTES;
            self.partial.insert(name, partial);
        }
        while let Some(&(began, name)) = self.by_age.first()
            && (self.charged_bytes > BYTES_MAX || now - began > PATIENCE)
        {
            self.remove(if now - began > PATIENCE { name } else { self.oldest_of_fullest().unwrap_or(name) });
            self.given_up += 1;
        }
    }

    fn oldest_of_fullest(&self) -> Option<Name> {
        let (&fullest, _) = self.charged_to.iter().max_by_key(|&(_, bytes)| bytes)?;
        self.by_age.iter().map(|&(_, name)| name).find(|name| self.partial[name].sender == fullest)
    }

    fn remove(&mut self, name: Name) -> Vec<u8> {
        let partial = self.partial.remove(&name).expect("both maps hold the same names");
        self.by_age.remove(&(partial.began, name));
        self.charged_bytes -= partial.total + BOOKKEEPING_BYTES;
        if let Entry::Occupied(mut charged) = self.charged_to.entry(partial.sender) {
            *charged.get_mut() -= partial.total + BOOKKEEPING_BYTES;
            if *charged.get() == 0 {
                charged.remove();
            }
        }
        partial.bytes
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    #[test]
    fn incomplete_envelopes_are_bounded_in_bytes_and_in_time() {
        let mut reassembly = Reassembly::default();
        for envelope in 0..1000 {
            let piece = Piece { envelope, total: ENVELOPE_BYTES_MAX, offset: 0, bytes: &[1] };
            assert_eq!(reassembly.add(Instant(0), 1, Sender::Key(1), piece), Ok(None));
            assert!(reassembly.partial.len() * ENVELOPE_BYTES_MAX <= BYTES_MAX);
        }
        reassembly.trim(Instant(0) + PATIENCE * 2);
        assert_eq!((reassembly.partial.len(), reassembly.charged_bytes, reassembly.given_up), (0, 0, 1000));
    }

    proptest! {
        /// A client has a key, but may be broken.
        #[test]
        fn pieces_that_contradict_each_other_are_survived(
            pieces in prop::collection::vec((0..3_u32, 0..40_usize, 0..40_usize, 0..20_usize), 0..50)
        ) {
            let mut reassembly = Reassembly::default();
            for (envelope, total, offset, len) in pieces {
                let piece = Piece { envelope, total, offset, bytes: &vec![1; len] };
                let _ = reassembly.add(Instant(0), 1, Sender::Key(1), piece);
            }
            reassembly.trim(Instant::NEVER);
            prop_assert_eq!((reassembly.charged_bytes, reassembly.charged_to.len()), (0, 0));
        }
    }
}
