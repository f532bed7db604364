//! The bytes of a segment: one checksummed frame for each batch of records.

use serde::{Deserialize, Serialize};
use tidegate_base::{Blob, Entry};

use crate::disk::{AlignedBuffer, BLOCK};

const MAGIC: [u8; 4] = *b"TGLF";
/// Magic, then the length and the CRC-32 of the records.
pub(crate) const HEADER_BYTES: usize = 12;
/// The most that encoding adds to the bytes of a record: five numbers and a tag.
pub(crate) const RECORD_OVERHEAD: usize = 51;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Record {
    pub(crate) lineage: u64,
    pub(crate) serial: u64,
    pub(crate) change: Change,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) enum Change {
    Entry(Entry),
    Meta(Blob),
    /// Of no shard: the encoded [`Reach`] of each when the frame was begun.
    Witness(Blob),
}

/// A lineage, and the serial of a record of it that is durable.
pub(crate) type Reach = (u64, u64);

impl Record {
    pub(crate) fn witness(durable: &[Reach]) -> Self {
        let bytes = postcard::to_extend(durable, Vec::new()).expect("plain data");
        Self { lineage: 0, serial: 0, change: Change::Witness(bytes.into()) }
    }

    /// `None` unless it is a witness.
    pub(crate) fn testimony(&self) -> Option<Vec<Reach>> {
        let Change::Witness(bytes) = &self.change else { return None };
        Some(postcard::from_bytes(bytes).unwrap_or_default())
    }

    /// An upper bound on its encoded size.
    pub(crate) fn size(&self) -> usize {
        let (Change::Entry(Entry { bytes, .. }) | Change::Meta(bytes) | Change::Witness(bytes)) =
            &self.change;
        bytes.len() + RECORD_OVERHEAD
    }
}

/// The most that their frame can take.
pub(crate) fn room_for(records: &[Record]) -> usize {
    (HEADER_BYTES + records.iter().map(Record::size).sum::<usize>()).next_multiple_of(BLOCK)
}

/// One frame, padded to whole blocks.
pub(crate) fn encode<'a>(records: &[Record], buffer: &'a mut AlignedBuffer) -> &'a [u8] {
    let frame = buffer.first(room_for(records));
    let (header, body) = frame.split_at_mut(HEADER_BYTES);
    let mut length = 0;
    for record in records {
        length += postcard::to_slice(record, &mut body[length..]).expect("size() is an upper bound").len();
    }
    header[..4].copy_from_slice(&MAGIC);
    header[4..8].copy_from_slice(&u32::try_from(length).expect("a frame is under 4 GiB").to_le_bytes());
    header[8..].copy_from_slice(&crc32fast::hash(&body[..length]).to_le_bytes());
    body[length..].fill(0);
    &frame[..(HEADER_BYTES + length).next_multiple_of(BLOCK)]
}

/// Calls `found` for each record of each intact frame, old or new, and tells it whether an unreadable
/// block came earlier in the segment.
pub(crate) fn scan(segment: &[u8], mut found: impl FnMut(Record, bool)) {
    let (mut at, mut after_unreadable) = (0, false);
    while at < segment.len() {
        let Some(mut body) = intact_body(&segment[at..]) else {
            after_unreadable = true;
            at += BLOCK;
            continue;
        };
        at += (HEADER_BYTES + body.len()).next_multiple_of(BLOCK);
        while let Ok((record, rest)) = postcard::take_from_bytes(body) {
            found(record, after_unreadable);
            body = rest;
        }
    }
}

/// A segment's first sector always begins a frame, whole or torn. So this is false only after damage.
pub(crate) fn begins(segment: &[u8]) -> bool {
    segment.starts_with(&MAGIC)
}

fn intact_body(bytes: &[u8]) -> Option<&[u8]> {
    let (length, bytes) = bytes.strip_prefix(&MAGIC)?.split_first_chunk()?;
    let (checksum, bytes) = bytes.split_first_chunk()?;
    let body = bytes.get(..u32::from_le_bytes(*length) as usize)?;
    (crc32fast::hash(body) == u32::from_le_bytes(*checksum)).then_some(body)
}
