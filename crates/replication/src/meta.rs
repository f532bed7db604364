//! What a replica keeps on disk beside its log.

use serde::{Deserialize, Serialize};

use super::{Ancestry, Replica, Seats, Unsynced};
use tidegate_base::{Blob, NodeId, Position, StoredShard, Write, codec};

/// Tells a backup's shard from a copied directory's, until the shard keeps a note of its own.
const NOTE_OF_BACKUP: &[u8] = b"backup";

pub(super) struct Meta {
    pub epoch: u64,
    pub seats: Seats,
    pub since_4: Since4,
    pub since_5: Since5,
    /// Follows the rest, unless 0.5.0 or an earlier release wrote it. See [`tenure`](super::tenure).
    pub tenure: Option<Seats>,
    /// From 0.6.0 on: the store found its directory to be a copy, and the replica has seen no commit since.
    pub is_copy: bool,
    pub since_8: Since8,
    /// From 0.8.0 on: the stem of the election that took this disk for part of a restore. See
    /// [`Replica::may_lack_commits`].
    pub weighed_in: Option<u64>,
    /// From 0.8.0 on: the stems of its votes before the last that it has had no entry of, though the last candidate had.
    pub earlier_votes: Vec<u64>,
}

/// Follows the rest from state version 4 on.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(super) struct Since4 {
    /// It started empty or damaged, or is new to the shard, and has neither caught up nor voted in a first start.
    pub blank: bool,
    /// The shard's own bytes.
    pub note: Blob,
    /// The log was committed up to here, and those entries were written before this.
    pub committed: u64,
}

/// Follows the rest from state version 5 on.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(super) struct Since5 {
    /// Its node has been replaced or reseated since the log was written, and it has not caught up.
    pub outdated: bool,
    /// Of the log on disk, as in its [`Ancestry`]. They are written before the entries that follow them.
    pub ends: Vec<Position>,
    /// Of an entry that was committed with these seats in force.
    pub proven: Ancestry,
}

/// Follows the rest from state version 8 on.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(super) struct Since8 {
    /// It has been a [learner](super::learner) under these seats or the last, and has not served since. The store takes
    /// this off a disk that may have lost a write.
    pub has_only_learned: bool,
    /// The stem of the last election of all members in which it voted.
    pub voted_in: u64,
}

impl Meta {
    pub(super) fn read(stored: &StoredShard, first: [NodeId; 3]) -> Self {
        let base = stored.snapshot.as_ref().map_or(0, |snapshot| snapshot.position.index);
        let older = Since4 { blank: base == 0 && stored.entries.is_empty(), ..Since4::default() };
        // Bytes that cannot be read count as an old disk, which recovery allows for.
        let seats = Seats::first(first);
        let unread = Self {
            epoch: 0,
            seats,
            since_4: older.clone(),
            since_5: Since5::default(),
            tenure: Some(seats),
            is_copy: false,
            since_8: Since8::default(),
            weighed_in: None,
            earlier_votes: Vec::new(),
        };
        Self::decode(&stored.meta, older).unwrap_or(unread)
    }

    fn decode(bytes: &[u8], older: Since4) -> Option<Self> {
        let ((epoch, seats), rest): ((_, Seats), _) = postcard::take_from_bytes(bytes).ok()?;
        let (since_4, rest) = postcard::take_from_bytes(rest).unwrap_or((older, &[]));
        // An earlier release changed seats only in a shard that had run.
        let proven = if seats.version() > 0 { Ancestry::made_up() } else { Ancestry::default() };
        let older = || Since5 { proven, ..Since5::default() };
        let (since_5, rest) = postcard::take_from_bytes(rest).unwrap_or_else(|_| (older(), &[]));
        let (tenure, rest) = postcard::take_from_bytes(rest).unwrap_or((Some(seats), &[]));
        let (is_copy, rest) = postcard::take_from_bytes(rest).unwrap_or((false, &[]));
        let (since_8, rest) = postcard::take_from_bytes(rest).unwrap_or_default();
        let (weighed_in, rest) = postcard::take_from_bytes(rest).unwrap_or_default();
        let earlier_votes = postcard::from_bytes(rest).unwrap_or_default();
        Some(Self { epoch, seats, since_4, since_5, tenure, is_copy, since_8, weighed_in, earlier_votes })
    }

    fn encode(&self) -> Blob {
        let Self { epoch, seats, since_4, since_5, tenure, is_copy, since_8, weighed_in, earlier_votes } =
            self;
        codec::exactly(&(epoch, seats, since_4, since_5, tenure, is_copy, since_8, weighed_in, earlier_votes))
    }

    pub(super) fn write(&self) -> Write {
        Write::Meta(self.encode())
    }
}

impl Replica {
    /// The shard's own bytes beside the log. They go when the log does.
    pub fn note(&self) -> &Blob {
        &self.kept.note
    }

    /// Whether its disk is a copy of a directory. Those of other shards may then be of other moments.
    pub fn is_copied_directory(&self) -> bool {
        self.is_copy && self.kept.note[..] != *NOTE_OF_BACKUP
    }

    pub fn keep_note(&mut self, note: Blob) {
        self.kept.note = note;
        self.write_meta(Unsynced::Index(0), self.term.epoch());
    }

    /// Writes down how far the log is committed, so that the next start need not be able to undo those entries.
    pub fn note_commit(&mut self) {
        self.kept.committed = self.committed;
        self.write_meta(Unsynced::Index(0), self.term.epoch());
    }

    pub(super) fn write_meta(&mut self, what: Unsynced, epoch: u64) {
        self.renew_tenure();
        let (since_4, since_5) = (self.kept.clone(), self.history.clone());
        let Self { seats, tenure, is_copy, past: since_8, weighed_in, .. } = *self;
        let earlier_votes = self.earlier_votes.clone();
        self.write(
            what,
            Meta { epoch, seats, since_4, since_5, tenure, is_copy, since_8, weighed_in, earlier_votes }
                .write(),
        );
    }
}

/// The [`StoredShard::meta`] of a shard that is restored from a backup of its log up to `last`.
pub fn meta_of_restored(last: Position, seats: Seats, is_seated: bool) -> Blob {
    let meta = Meta {
        epoch: last.term.epoch(),
        seats,
        since_4: Since4 { blank: !is_seated, note: NOTE_OF_BACKUP.into(), ..Since4::default() },
        since_5: Since5 { proven: Ancestry::up_to(last, &[]), ..Since5::default() },
        tenure: is_seated.then_some(seats),
        is_copy: true,
        since_8: Since8::default(),
        weighed_in: None,
        earlier_votes: Vec::new(),
    };
    meta.encode()
}

/// How far a shard with this [`StoredShard::meta`] knows its log to be committed.
pub fn noted_commit(meta: &Blob) -> u64 {
    Meta::decode(meta, Since4::default()).map_or(0, |meta| meta.since_4.committed)
}

/// What a store makes of a shard's [`StoredShard::meta`] when it finds that writes after it were lost.
pub fn mark_damaged(meta: &Blob) -> Blob {
    let Some(mut decoded) = Meta::decode(meta, Since4::default()) else { return meta.clone() };
    (decoded.since_4.blank, decoded.since_8.has_only_learned, decoded.weighed_in) = (true, false, None);
    decoded.encode()
}

/// What a store makes of a shard's [`StoredShard::meta`] when it finds that its directory is a copy.
pub fn mark_copy(meta: &Blob) -> Blob {
    let Some(mut decoded) = Meta::decode(meta, Since4::default()) else { return meta.clone() };
    (decoded.is_copy, decoded.since_8.has_only_learned, decoded.weighed_in) = (true, false, None);
    decoded.encode()
}
