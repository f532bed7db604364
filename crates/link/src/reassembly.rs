//! Putting one lane's envelopes back together, in bounded memory.

use std::collections::{BTreeSet, hash_map::Entry};

use rustc_hash::FxHashMap;
use tidegate_proto::{ENVELOPE_BYTES_MAX, Instant, Span};

use crate::datagram::Dropped;

/// Beyond this, the sender that holds the most loses its oldest incomplete envelope.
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

#[derive(Default)]
pub(crate) struct Reassembly {
    partial: FxHashMap<Name, Partial>,
    by_age: BTreeSet<(Instant, Name)>,
    charged_bytes: usize,
    charged_to: FxHashMap<Sender, usize>,
    pub(crate) given_up: u64,
}

impl Reassembly {
    /// The replay window lets no piece in twice, so counting bytes shows when an envelope is whole.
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
        let partial = self.partial.entry(name).or_insert_with(|| {
            self.by_age.insert((now, name));
            self.charged_bytes += piece.total + BOOKKEEPING_BYTES;
            *self.charged_to.entry(sender).or_default() += piece.total + BOOKKEEPING_BYTES;
            Partial {
                sender,
                bytes: Vec::with_capacity(piece.total),
                total: piece.total,
                missing: piece.total,
                began: now,
            }
        });
        let end = piece.offset + piece.bytes.len();
        let outcome = match partial.missing.checked_sub(piece.bytes.len()) {
            Some(missing) if end <= partial.total => {
                // Pieces mostly come in order, and then nothing need be zeroed first.
                if piece.offset == partial.bytes.len() {
                    partial.bytes.extend_from_slice(piece.bytes);
                } else {
                    partial.bytes.resize(partial.total, 0);
                    partial.bytes[piece.offset..end].copy_from_slice(piece.bytes);
                }
                partial.missing = missing;
                Ok((missing == 0).then(|| self.remove(name)))
            }
            _ => Err(Dropped::Malformed),
        };
        self.trim(now);
        outcome
    }

    pub(crate) fn trim(&mut self, now: Instant) {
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
