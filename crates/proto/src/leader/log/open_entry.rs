//! The entry that a leader is filling. A change is encoded as it comes, while it is still in the cache.
//!
//! A few kinds leave a gap that is filled when the entry is sealed, since what follows them can make them shorter.

use std::ops::Range;

use smallvec::SmallVec;

use crate::{
    Blob, Moment, codec,
    rules::{Cell, CellKey},
    state::{Op, PACKED_FROM, Record, State, pack_cells},
    stream::{REJECTED_MAX, Slot, Status, StreamKey},
};

#[derive(Debug, Default)]
pub(super) struct OpenEntry {
    encoded: Vec<u8>,
    /// Each with its place in `encoded`.
    gaps: Vec<(usize, Gap)>,
    /// Of those encoded.
    changes: usize,
    /// No less than it will take.
    bytes: usize,
    cells: usize,
    changes_seats: bool,
    has_pieces: bool,
}

#[derive(Debug)]
enum Gap {
    /// In the usual case one entry both accepts and delivers a message, and need not carry it. Others are taken from
    /// the inbox. A later change of this entry may have amended one there, and does no more when it is applied again.
    Admit { stream: StreamKey, messages: Range<u64> },
    /// More refusals may join it.
    Answer { stream: StreamKey, count: u32, status: Status },
    /// Many are packed together.
    Cell(Box<(CellKey, Option<Cell>)>),
}

impl OpenEntry {
    pub(super) fn is_empty(&self) -> bool {
        self.changes == 0 && self.gaps.is_empty()
    }

    pub(super) fn bytes(&self) -> usize {
        self.bytes
    }

    /// Messages that it would have carried are about to be decided.
    pub(super) fn save_bytes(&mut self, bytes: usize) {
        self.bytes -= bytes;
    }

    /// Call it before the change is applied.
    #[inline]
    pub(super) fn push(&mut self, op: &Op, state: &State) {
        self.bytes += op.bytes();
        let end = self.encoded.len();
        let last = self.gaps.last_mut().filter(|(at, _)| *at == end).map(|(_, gap)| gap);
        let gap = match (last, op) {
            (Some(Gap::Admit { stream, messages }), Op::Admit { stream: same, messages: more })
                if stream == same =>
            {
                messages.end += more.len() as u64;
                return self.bytes -= Op::OVERHEAD;
            }
            (_, &Op::Admit { stream, ref messages }) => {
                let first = state.inbox.end(stream);
                Gap::Admit { stream, messages: first..first + messages.len() as u64 }
            }
            (
                Some(Gap::Answer { stream, count, status }),
                Op::Answer { stream: same, count: more, status: also },
            ) if (&*stream, &*status) == (same, also) && *count + more <= REJECTED_MAX => {
                *count += more;
                return self.bytes -= op.bytes();
            }
            (_, &Op::Answer { stream, count, ref status }) if !matches!(status, Status::Delivered { .. }) => {
                Gap::Answer { stream, count, status: status.clone() }
            }
            (_, Op::Cell { key, cell }) => {
                self.cells += 1;
                Gap::Cell(Box::new((key.clone(), cell.clone())))
            }
            _ => {
                self.changes_seats |= matches!(op, Op::Seats(_));
                self.has_pieces |= matches!(op, Op::Assemble { .. });
                self.changes += 1;
                return codec::append(op, &mut self.encoded);
            }
        };
        self.gaps.push((end, gap));
    }

    /// Leaves it empty.
    pub(super) fn seal(&mut self, now: Moment, state: &State) -> Blob {
        // Pieces can change cells too, and then the order matters.
        if self.cells >= PACKED_FROM && !self.has_pieces {
            self.pack_cells();
        }
        let Self { encoded, gaps, .. } = self;
        let (end, ops) = (encoded.len(), self.changes + gaps.len());
        codec::append(&Record { changes_seats: self.changes_seats, now, ops }, encoded);
        let mut parts = SmallVec::<[_; 64]>::new();
        parts.push(end..encoded.len());
        let mut from = 0;
        for (at, gap) in gaps.drain(..) {
            let start = encoded.len();
            gap.encode(state, encoded);
            parts.extend([std::mem::replace(&mut from, at)..at, start..encoded.len()]);
        }
        parts.push(from..end);
        let entry = Blob::joining(encoded.len(), parts.into_iter().map(|part| &encoded[part]));
        encoded.clear();
        *self = Self { encoded: std::mem::take(encoded), gaps: std::mem::take(gaps), ..Self::default() };
        entry
    }

    fn pack_cells(&mut self) {
        let cells = self.gaps.extract_if(.., |(_, gap)| matches!(gap, Gap::Cell(_)));
        let cells =
            cells.filter_map(|(_, gap)| if let Gap::Cell(change) = gap { Some(*change) } else { None });
        for op in pack_cells(cells.collect()) {
            self.changes += 1;
            codec::append(&op, &mut self.encoded);
        }
    }
}

impl Gap {
    fn encode(self, state: &State, out: &mut Vec<u8>) {
        match self {
            Self::Admit { stream, messages } => {
                codec::append(&(Op::ADMIT, stream, messages.end - messages.start), out);
                let inbox = state.inbox.get(&stream);
                for seq in messages {
                    match inbox.and_then(|inbox| inbox.get(seq)) {
                        Some(Slot::Pending { inbound, .. }) => codec::append(&Some(inbound), out),
                        _ => codec::append(&None::<()>, out),
                    }
                }
            }
            Self::Answer { stream, count, status } => {
                codec::append(&Op::Answer { stream, count, status }, out)
            }
            Self::Cell(change) => codec::append(&Op::Cell { key: change.0, cell: change.1 }, out),
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use smallvec::smallvec;

    use super::*;
    use crate::{
        Priority, Reason, ShardId, Span,
        state::Events,
        stream::{Inbound, Message, MessageId, Party, Track},
    };

    #[test]
    fn it_carries_only_the_messages_that_it_does_not_decide_and_joins_neighbours() {
        let stream =
            StreamKey { party: Party::Shard(ShardId(1)), track: Track::of(Priority::Bulk, Span::ZERO) };
        let inbound = Arc::new(Inbound {
            message: Message::tombstone(),
            priority: Priority::Bulk,
            best_effort: false,
            keeps_its_time: false,
            claimed_age: Span::ZERO,
        });
        let admit = || Op::Admit { stream, messages: smallvec![Some(inbound.clone())] };
        let reject = |count| Op::Answer { stream, count, status: Status::refused(Reason::Expired) };
        let decide = || Op::Decide {
            first: MessageId { stream, seq: 1 },
            count: 1,
            status: Status::missed(Reason::Expired),
        };
        let (mut entry, mut state) = (OpenEntry::default(), State::default());
        for op in [Op::Nothing, admit(), admit(), reject(1), reject(2), Op::Nothing, reject(1), decide()] {
            entry.push(&op, &state);
            state.apply(1, &op, &mut Events(None)).unwrap();
        }
        let both = Op::Admit { stream, messages: smallvec![Some(inbound.clone()), None] };
        let ops = vec![Op::Nothing, both, reject(3), Op::Nothing, reject(1), decide()];
        let expected = codec::exactly(&Record { changes_seats: false, now: Moment::default(), ops });
        assert!(entry.bytes() >= expected.len());
        assert_eq!(entry.seal(Moment::default(), &state)[..], expected[..]);
        assert!(entry.is_empty() && entry.bytes() == 0);
    }
}
