//! Fetches a version from one peer. Parts that have not changed are not fetched again.

use tidegate_link::Digest;
use tidegate_proto::{Blob, Instant, Peer, Span};

use crate::{Extent, Mail, Version, Word, handout::PIECE_BYTES_MAX};

const ASK_AGAIN: Span = Span::millis(100);
/// While it waits for its turn.
const ASK_AGAIN_IN_QUEUE: Span = Span::millis(300);
/// Without a further answer.
const PATIENCE: Span = Span::millis(1500);
/// One datagram.
const PIECE_BYTES_MIN: usize = 1 << 10;

pub(crate) struct Download {
    pub from: Peer,
    pub version: Digest,
    extent: Extent,
    known: Vec<Version>,
    /// Of the parts that are still wanted, the next last. Until the head has come, that is the only one.
    wanted: Vec<Digest>,
    parts: Vec<Blob>,
    bytes: Vec<u8>,
    /// It halves with each piece that is lost, since one lost datagram loses the whole piece.
    most: usize,
    is_unanswered: bool,
    ask_at: Instant,
    ends_at: Instant,
}

pub(crate) enum Fetched {
    NotYet,
    Never,
    Whole(Version),
}

impl Download {
    pub(crate) fn new<'a>(
        now: Instant,
        from: Peer,
        version: Digest,
        extent: Extent,
        known: impl IntoIterator<Item = &'a Version>,
    ) -> Self {
        Self {
            from,
            version,
            extent,
            known: known.into_iter().cloned().collect(),
            wanted: vec![version],
            parts: Vec::new(),
            bytes: Vec::new(),
            most: PIECE_BYTES_MAX,
            is_unanswered: false,
            ask_at: now,
            ends_at: now + PATIENCE,
        }
    }

    pub(crate) fn hear(&mut self, now: Instant, from: Peer, word: &Word) {
        match word {
            _ if from != self.from => return,
            Word::Queued => self.ask_at = now + ASK_AGAIN_IN_QUEUE,
            Word::Piece { part, offset, total, bytes }
                if self.wanted.last() == Some(part) && *offset == self.bytes.len() =>
            {
                self.bytes.extend_from_slice(bytes);
                (self.ask_at, self.most) = (now, PIECE_BYTES_MAX.min(self.most + PIECE_BYTES_MIN));
                if self.bytes.len() >= *total {
                    let whole = Blob::from(std::mem::take(&mut self.bytes));
                    if Digest::of(&whole) != *part {
                        return self.ends_at = now;
                    }
                    self.add(whole);
                }
            }
            _ => return,
        }
        (self.is_unanswered, self.ends_at) = (false, now + PATIENCE);
    }

    fn add(&mut self, part: Blob) {
        self.wanted.pop();
        self.parts.push(part);
        if self.parts.len() == 1
            && let Some(version) = Version::from_parts(self.parts[..].into())
        {
            self.wanted.extend(version.head().parts[..self.extent as usize - 1].iter().rev());
        }
    }

    pub(crate) fn advance(&mut self, now: Instant, mail: &mut Mail) -> Fetched {
        while let Some(&part) = self.wanted.last() {
            if let Some(known) = self.known.iter().find_map(|known| known.part(part, Extent::Whole)) {
                self.add(known.clone());
                continue;
            }
            if self.ends_at <= now {
                return Fetched::Never;
            }
            if self.ask_at <= now {
                if std::mem::replace(&mut self.is_unanswered, true) {
                    self.most = PIECE_BYTES_MIN.max(self.most / 2);
                }
                self.ask_at = now + ASK_AGAIN;
                mail.push((self.from, Word::Fetch { part, offset: self.bytes.len(), most: self.most }));
            }
            return Fetched::NotYet;
        }
        Version::from_parts(self.parts[..].into()).map_or(Fetched::Never, Fetched::Whole)
    }

    pub(crate) fn next_wake(&self) -> Instant {
        self.ask_at.min(self.ends_at)
    }
}

/// Advances a download if there is one, and drops it once it has ended.
pub(crate) fn finish(download: &mut Option<Download>, now: Instant, mail: &mut Mail) -> Option<Version> {
    let version = match download.as_mut()?.advance(now, mail) {
        Fetched::NotYet => return None,
        Fetched::Never => None,
        Fetched::Whole(version) => Some(version),
    };
    *download = None;
    version
}
