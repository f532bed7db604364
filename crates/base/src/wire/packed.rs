//! Many messages of one stream as one piece of bytes, which a leader can run where they lie.
//!
//! Each message is a record of numbers in little-endian order:
//!
//! | bytes | what |
//! |---|---|
//! | 1 | twice the number of its predecessors, plus 1 if it has terms |
//! | 2, 4 | the payload's length, and the target |
//! | 4, 4 | when it was sent, on each clock, from the frame's base |
//! | 4, 4, 8 | its terms: sender, kind and deadline. Without them it has those of the record before. |
//! | 1, 8 | for each predecessor, its track and number |
//! | | the payload |

use serde::{Deserialize, Deserializer, Serialize, de::Error};

use super::{INLINE_BYTES_MAX, MESSAGE_OVERHEAD, Message, Track};
use crate::{Blob, Kind, Moment, Span};

/// Fewer messages gain nothing from being packed, or from running together.
pub const PACKED_MIN: usize = 24;

/// A frame of messages ends once it has this much.
pub const FRAME_BYTES_MAX: usize = 24 << 10;

const HEAD_BYTES: usize = 15;
const TERMS_BYTES: usize = 16;
const PREDECESSOR_BYTES: usize = 9;

/// It has at least one message, and all its records are whole.
#[derive(Clone, Debug, Serialize)]
pub struct Packed {
    pub base: Moment,
    count: u16,
    bytes: Blob,
}

#[derive(Clone, Copy, Debug, Default, PartialEq)]
struct Terms {
    sender: u32,
    kind: u32,
    deadline: Span,
}

/// A place between two records.
#[derive(Clone, Copy, Debug, Default)]
pub struct Cursor {
    at: usize,
    terms: Terms,
}

/// A message with no release, second time, group or id.
#[derive(Clone, Copy, Debug)]
pub struct Record<'a> {
    pub sender: u32,
    pub target: u32,
    pub kind: Kind,
    pub sent: Moment,
    pub deadline: Span,
    pub payload: &'a [u8],
    after: &'a [u8],
}

impl<'a> Record<'a> {
    /// With no predecessors.
    #[inline]
    pub fn new(
        (sender, target, kind): (u32, u32, Kind),
        (sent, deadline): (Moment, Span),
        payload: &'a [u8],
    ) -> Self {
        Self { sender, target, kind, sent, deadline, payload, after: &[] }
    }

    #[inline]
    pub fn of(message: &'a Message) -> Self {
        let &Message { sender, target, kind, ref payload, sent, deadline, .. } = message;
        Self::new((sender, target, kind), (sent, deadline), payload)
    }

    /// What it takes of its sender's memory.
    #[inline]
    pub fn bytes(&self) -> usize {
        self.payload.len() + MESSAGE_OVERHEAD
    }

    /// Its channel's last message on each other track, unless known to have arrived.
    #[inline]
    pub fn after(&self) -> impl Iterator<Item = (Track, u64)> {
        let all = self.after.as_chunks::<PREDECESSOR_BYTES>().0.iter();
        all.map(|&[track, ref seq @ ..]| (Track::numbered(track), u64::from_le_bytes(*seq)))
    }

    #[inline]
    pub fn message(&self) -> Message {
        let Self { sender, target, kind, sent, deadline, payload, .. } = *self;
        let (payload, release, given_after) = (payload.into(), Span::ZERO, Span::ZERO);
        Message {
            sender,
            target,
            kind,
            payload,
            sent,
            deadline,
            release,
            given_after,
            group: None,
            send_id: None,
        }
    }
}

impl Cursor {
    /// Where the last record's payload ends.
    pub fn offset(self) -> usize {
        self.at
    }
}

#[inline(always)]
fn field<const N: usize>(bytes: &[u8], at: usize) -> [u8; N] {
    *bytes[at..].first_chunk().expect("the layout has that field")
}

impl Packed {
    pub fn count(&self) -> usize {
        self.count.into()
    }

    pub fn bytes(&self) -> &Blob {
        &self.bytes
    }

    /// Moves the cursor past the next record.
    #[inline(always)]
    pub fn read(&self, cursor: &mut Cursor) -> Option<Record<'_>> {
        let (head, mut rest) = self.bytes.get(cursor.at..)?.split_first_chunk::<HEAD_BYTES>()?;
        if head[0] & 1 == 1 {
            let terms;
            (terms, rest) = rest.split_first_chunk::<TERMS_BYTES>()?;
            cursor.terms = Terms {
                sender: u32::from_le_bytes(field(terms, 0)),
                kind: u32::from_le_bytes(field(terms, 4)),
                deadline: Span(i64::from_le_bytes(field(terms, 8))),
            };
        }
        let (after, rest) = rest.split_at_checked(usize::from(head[0] >> 1) * PREDECESSOR_BYTES)?;
        let (payload, rest) = rest.split_at_checked(u16::from_le_bytes(field(head, 1)).into())?;
        cursor.at = self.bytes.len() - rest.len();
        let offset = |at| Span(i32::from_le_bytes(field(head, at)).into());
        let sent = Moment { upper: self.base.upper + offset(7), lower: self.base.lower + offset(11) };
        let (Terms { sender, kind, deadline }, target) = (cursor.terms, u32::from_le_bytes(field(head, 3)));
        Some(Record { sender, target, kind: Kind(kind), sent, deadline, payload, after })
    }

    #[inline]
    pub fn records(&self) -> impl Iterator<Item = Record<'_>> {
        let mut cursor = Cursor::default();
        std::iter::from_fn(move || self.read(&mut cursor))
    }

    /// The place before the record with this number.
    pub fn cursor_at(&self, place: usize) -> Cursor {
        let mut cursor = Cursor::default();
        (0..place).for_each(|_| _ = self.read(&mut cursor));
        cursor
    }

    fn is_whole(&self) -> bool {
        let mut cursor = Cursor::default();
        let is_sound = |record: Record| {
            record.payload.len() <= INLINE_BYTES_MAX && record.after().all(|(track, _)| track.exists())
        };
        (0..self.count).all(|_| self.read(&mut cursor).is_some_and(is_sound))
            && self.count > 0
            && cursor.at == self.bytes.len()
    }
}

impl<'de> Deserialize<'de> for Packed {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let (base, count, bytes) = Deserialize::deserialize(deserializer)?;
        Some(Self { base, count, bytes })
            .filter(Self::is_whole)
            .ok_or_else(|| D::Error::custom("packed messages are malformed"))
    }
}

/// Fills one [`Packed`] after another, and keeps its buffer.
#[derive(Debug, Default)]
pub struct Packer {
    base: Moment,
    count: u16,
    terms: Terms,
    bytes: Vec<u8>,
}

impl Packer {
    /// Whether a record can say all of this message.
    #[inline]
    pub fn takes(message: &Message) -> bool {
        let Message { payload, release, given_after, group, send_id, .. } = message;
        payload.len() <= INLINE_BYTES_MAX
            && (release.0 | given_after.0) == 0
            && group.is_none()
            && send_id.is_none()
    }

    pub fn bytes(&self) -> usize {
        self.bytes.len()
    }

    /// For a message that it [takes](Self::takes), with these predecessors. False if that must begin another frame.
    #[inline]
    pub fn push(&mut self, record: &Record, after: &[(Track, u64)]) -> bool {
        let &Record { sender, target, kind, payload, sent, deadline, .. } = record;
        if self.count == 0 {
            (self.base, self.terms) = (sent, Terms::default());
        }
        let since = sent.since(self.base);
        let (Ok(upper), Ok(lower), Some(count)) =
            (i32::try_from(since.most.0), i32::try_from(since.least.0), self.count.checked_add(1))
        else {
            return false;
        };
        let terms = Terms { sender, kind: kind.0, deadline };
        let mut head = [0; HEAD_BYTES];
        head[0] = (after.len() as u8) << 1 | u8::from(terms != self.terms);
        head[1..3].copy_from_slice(&(payload.len() as u16).to_le_bytes());
        head[3..7].copy_from_slice(&target.to_le_bytes());
        head[7..11].copy_from_slice(&upper.to_le_bytes());
        head[11..].copy_from_slice(&lower.to_le_bytes());
        self.bytes.extend_from_slice(&head);
        if terms != self.terms {
            self.bytes.extend_from_slice(&sender.to_le_bytes());
            self.bytes.extend_from_slice(&kind.0.to_le_bytes());
            self.bytes.extend_from_slice(&deadline.0.to_le_bytes());
        }
        for (track, seq) in after {
            self.bytes.push(track.number() as u8);
            self.bytes.extend_from_slice(&seq.to_le_bytes());
        }
        self.bytes.extend_from_slice(payload);
        (self.count, self.terms) = (count, terms);
        true
    }

    /// Call it after at least one push.
    pub fn finish(&mut self) -> Packed {
        let packed =
            Packed { base: self.base, count: std::mem::take(&mut self.count), bytes: self.bytes[..].into() };
        self.bytes.clear();
        packed
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;
    use crate::{LowerTime, UpperTime, codec};

    fn letters() -> impl Strategy<Value = Vec<(Message, Vec<(Track, u64)>)>> {
        let after =
            prop::collection::vec((prop::sample::select(Vec::from_iter(Track::all())), any::<u64>()), 0..3);
        let fields = (0..3_u32, any::<u32>(), 0..2_u32, -1_000_000_000..1_000_000_000_i64, 0..2_i64);
        let letter = (fields, prop::collection::vec(any::<u8>(), 0..40), after).prop_map(
            |((sender, target, kind, sent, hours), payload, after)| {
                let sent = Moment { upper: UpperTime(sent), lower: LowerTime(sent / 2) };
                let (kind, deadline, payload) = (Kind(kind), Span::secs(hours * 3600), payload.into());
                (Message { sender, target, kind, payload, sent, deadline, ..Message::tombstone() }, after)
            },
        );
        prop::collection::vec(letter, 1..30)
    }

    proptest! {
        #[test]
        fn it_gives_back_what_was_packed_and_refuses_a_wrong_count_or_length(letters in letters(), cut: usize) {
            let mut packer = Packer::default();
            prop_assert!(letters.iter().all(|(message, after)| packer.push(&Record::of(message), after)));
            let (first, _) = &letters[0];
            prop_assert!(!packer.push(&Record { sent: first.sent + Span::secs(3), ..Record::of(first) }, &[]), "too late");
            let read = |packed: &Packed| postcard::from_bytes::<Packed>(&codec::exactly(packed));
            let packed = read(&packer.finish()).unwrap();
            let unpacked = packed.records().map(|it| (it.message(), Vec::from_iter(it.after())));
            prop_assert_eq!(Vec::from_iter(unpacked), letters);
            for count in [packed.count - 1, packed.count + 1] {
                prop_assert!(read(&Packed { count, ..packed.clone() }).is_err(), "{}", count);
            }
            let bytes = packed.bytes[..cut % packed.bytes.len()].into();
            prop_assert!(read(&Packed { bytes, ..packed }).is_err(), "cut short");
        }
    }
}
