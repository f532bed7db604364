//! A follower applies an entry where it lies.
//!
//! The changes that plain messages make are read field by field, and go to the same functions that apply an [`Op`].

use std::sync::Arc;

use smallvec::SmallVec;

use super::{Author, Delta, Events, Op, Record, State, Unreadable};
use crate::{
    Part,
    cache::read_bytes_through,
    codec::Reader,
    stream::{Inbound, MessageId, Status},
};

/// The first bytes of these variants of [`Op`].
const FLOOR: u8 = 2;
const ADMIT: u8 = 3;
const ANSWER: u8 = 4;
const DECIDE: u8 = 5;
const STATE: u8 = 8;
const SEND: u8 = 10;
const SETTLE: u8 = 11;
/// What follows [`SEND`] for an ordinary turn.
const BODY: u8 = 0;
/// A state is fetched into the cache up to this many changes before it is patched.
const PATCHES_AHEAD: usize = 32;
const SETTLES_AHEAD: usize = 16;

impl Op {
    pub(crate) const ADMIT: u8 = ADMIT;
}

/// Changes to bodies that have been read. No other plain change looks at a body, so they can wait.
type Patches<'a> = SmallVec<[(u32, Delta<&'a [u8]>, u64); PATCHES_AHEAD]>;

impl State {
    /// Gives about how many messages that touched.
    pub(crate) fn apply_entry(&mut self, index: u64, bytes: &[u8]) -> Result<usize, Unreadable> {
        read_bytes_through(bytes);
        let mut reader = Reader::new(bytes);
        let Record { now, ops: count, .. } = reader.read::<Record<usize>>()?;
        self.set_time(index, now);
        self.changed_at = now.upper;
        let (mut messages, mut patches) = (0, Patches::new());
        let mut left = count;
        while left > 0 {
            if reader.rest().first() == Some(&SETTLE) {
                messages += self.settle_next(index, &mut reader, &mut left)?;
            } else {
                messages += self.apply_next(index, &mut reader, &mut patches)?;
                left -= 1;
            }
        }
        self.patch(index, &mut patches)?;
        self.witness(index, bytes);
        Ok(messages)
    }

    #[inline]
    fn apply_next<'a>(
        &mut self,
        index: u64,
        reader: &mut Reader<'a>,
        patches: &mut Patches<'a>,
    ) -> Result<usize, Unreadable> {
        let events = &mut Events(None);
        match *reader.rest() {
            [FLOOR, ..] => {
                let (_, stream, floor): (u8, _, _) = reader.read()?;
                self.raise_floor(index, stream, floor)?;
            }
            [ADMIT, ..] => {
                let (_, stream, count): (u8, _, usize) = reader.read()?;
                let messages = (0..count).map(|_| reader.read::<Option<Arc<Inbound>>>());
                self.admit(index, stream, messages, events)?;
            }
            [ANSWER, ..] => {
                let (_, stream, count, status): (u8, _, u32, Status) = reader.read()?;
                self.answer(index, stream, count, &status)?;
                return Ok(Op::Answer { stream, count, status }.messages());
            }
            [DECIDE, ..] => {
                let (_, first, count, status): (u8, MessageId, u32, Status) = reader.read()?;
                self.decide(index, first, count, &status, events);
                return Ok(count as usize);
            }
            [STATE, ..] => {
                let (_, slot, part, delta, tickets): (u8, _, _, _, _) = reader.read()?;
                let delta = Delta::lying_in(delta);
                if part == Part::Latch {
                    self.save(index, (slot, part), delta, None, tickets)?;
                    return Ok(0);
                }
                if patches.len() == PATCHES_AHEAD {
                    self.patch(index, patches)?;
                }
                self.actors.prefetch(slot);
                patches.push((slot, delta, tickets));
            }
            [SEND, BODY, ..] => {
                let (_, author, whole): (u8, Author, bool) = reader.read()?;
                if whole {
                    self.send(index, author, whole, reader.read()?, events)?;
                } else {
                    for _ in 0..reader.read::<usize>()? {
                        let (stream, outgoing) = reader.read()?;
                        self.post(index, author, false, stream, outgoing, events);
                    }
                }
            }
            _ => {
                let op: Op = reader.read()?;
                if !matches!(op, Op::Timer { .. } | Op::Id(_) | Op::Topic(_)) {
                    self.patch(index, patches)?;
                }
                self.apply(index, &op, events)?;
                return Ok(op.messages());
            }
        }
        Ok(0)
    }

    /// Applies the next few changes that settle, of those that are `left`. Their messages have gone cold, so all are
    /// fetched first. Gives their number.
    fn settle_next(
        &mut self,
        index: u64,
        reader: &mut Reader,
        left: &mut usize,
    ) -> Result<usize, Unreadable> {
        let mut settled = SmallVec::<[(u8, MessageId, u32, Status); SETTLES_AHEAD]>::new();
        while settled.len() < SETTLES_AHEAD.min(*left) && reader.rest().first() == Some(&SETTLE) {
            settled.push(reader.read()?);
            self.outbox.prefetch(settled[settled.len() - 1].1.stream);
        }
        *left -= settled.len();
        for &(_, MessageId { stream, seq }, count, _) in &settled {
            self.outbox.prefetch_places(stream, seq..seq.saturating_add(count.into()));
        }
        for &(_, MessageId { stream, seq }, count, _) in &settled {
            self.outbox.prefetch_items(stream, seq, count);
        }
        let mut messages = 0;
        for &(_, first, count, ref status) in &settled {
            self.settle(index, first, count, status, &mut Events(None));
            messages += count as usize;
        }
        Ok(messages)
    }

    fn patch(&mut self, index: u64, patches: &mut Patches<'_>) -> Result<(), Unreadable> {
        // Their rows have had time to arrive, and say where their bytes are.
        for (slot, delta, _) in patches.iter() {
            self.actors
                .get(slot)
                .into_iter()
                .for_each(|actor| delta.prefetch(&actor.saved[Part::Body as usize]));
        }
        patches
            .drain(..)
            .try_for_each(|(slot, delta, tickets)| self.save(index, (slot, Part::Body), delta, None, tickets))
    }
}

#[cfg(test)]
mod tests {
    use smallvec::smallvec;

    use super::*;
    use crate::{
        Blob, LowerTime, Moment, Priority, Reason, ShardId, Span, Ticket, UpperTime, codec,
        state::{Actor, Outgoing, Reports},
        stream::{Message, Party, StreamKey, Track},
    };

    #[test]
    fn walking_an_entry_equals_applying_its_changes_and_any_cut_one_is_unreadable() {
        let stream =
            StreamKey { party: Party::Shard(ShardId(300)), track: Track::of(Priority::Bulk, Span::ZERO) };
        let message = Message { sender: 0, payload: vec![7; 200].into(), ..Message::tombstone() };
        let inbound = Arc::new(Inbound {
            message: message.clone(),
            priority: Priority::Bulk,
            best_effort: false,
            keeps_its_time: false,
            claimed_age: Span::millis(3),
        });
        let post = |reports| (stream, Outgoing { message: message.clone(), ticket: Ticket(9), reports });
        let posts = vec![post(Reports::Failures), post(Reports::All), post(Reports::Failures)];
        let (at, delivered) =
            (|seq| MessageId { stream, seq }, Status::Delivered { from: UpperTime(1), until: LowerTime(2) });
        let delta = Delta::between(&Blob::default(), &[1, 2, 3]);
        let ops = vec![
            Op::Admit {
                stream,
                messages: smallvec![Some(inbound.clone()), Some(inbound.clone()), Some(inbound)],
            },
            Op::Decide { first: at(0), count: 2, status: delivered.clone() },
            Op::Answer { stream, count: 2, status: delivered.clone() },
            Op::Floor { stream, floor: 1 },
            Op::State { slot: 0, part: Part::Body, delta, tickets: 4, whole: None },
            Op::Send { author: Author::Body { saw: 0 }, whole: false, posts: posts.clone() },
            Op::Send { author: Author::Body { saw: 0 }, whole: true, posts: posts.clone() },
            Op::Send { author: Author::Latch, whole: false, posts },
            Op::Settle { first: at(0), count: 3, status: delivered },
            Op::Settle { first: at(5), count: 1, status: Status::missed(Reason::Expired) },
        ];
        let tags = Vec::from_iter(ops.iter().map(|op| codec::exactly(op)[0]));
        assert_eq!(tags, [ADMIT, DECIDE, ANSWER, FLOOR, STATE, SEND, SEND, SEND, SETTLE, SETTLE]);
        assert_eq!(codec::exactly(&ops[4])[1], BODY);

        let mut empty = State::default();
        empty.actors.set(0, 0, Some(Actor::default()));
        let (mut applied, mut walked) = (empty.clone(), empty.clone());
        applied.set_time(1, Moment::default());
        ops.iter().for_each(|op| applied.apply(1, op, &mut Events(None)).unwrap());
        let entry = codec::exactly(&Record { changes_seats: false, now: Moment::default(), ops });
        assert_eq!(walked.apply_entry(1, &entry).unwrap(), 6);
        assert_eq!(walked.encode(), applied.encode());
        assert_eq!((walked.outbox[&stream].len(), walked.notices[&0].len()), (6, 2));
        assert!((0..entry.len()).all(|end| empty.clone().apply_entry(1, &entry[..end]).is_err()));
    }
}
