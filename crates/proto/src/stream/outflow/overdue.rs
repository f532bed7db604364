//! Finds a stream's overdue messages.
//!
//! Their deadlines are in no order. So a long stream notes the earliest of each *block* of numbers, and a search
//! leaves out the blocks in which nothing has expired.

use std::{cmp::Reverse, collections::BTreeMap, ops::Range};

use super::{ASKED_MAX, Flight, Outflow, Told};
use crate::{HORIZON, LowerTime, Moment, Settings, meter, stream::Status};

/// For so long before it gives an outcome up, a sender asks for it often, however large its cluster.
const LAST_CALL: crate::Span = crate::Span::millis(1400);

const BLOCK: u64 = 64;
/// Of the blocks in which nothing can be given up yet, one review looks into this many. It takes the others at their word.
const OPENED_MAX: usize = 32;

/// None of a block's messages expires before these times.
#[derive(Clone, Copy, Debug)]
struct Earliest {
    /// Of those that have had no report, and of those that have had no final one.
    untold: LowerTime,
    unsettled: LowerTime,
}

/// By each block's first number. One that is missing must be looked at.
#[derive(Debug, Default)]
pub(super) struct Blocks(BTreeMap<u64, Earliest>);

/// What one review has found.
struct Overdue {
    given_up: Vec<u64>,
    most: usize,
    opened: usize,
    /// When the first of the others must be.
    give_up_at: LowerTime,
}

impl Outflow {
    fn within(&self, Range { start, end }: Range<u64>) -> impl Iterator<Item = (u64, &Flight)> {
        let aside = self.stragglers().aside.range(start..end).map(|(&seq, flight)| (seq, flight));
        meter::walk(aside.chain((start.max(self.base)..).zip(self.range(start..end))))
    }

    /// Call it after a push.
    pub(super) fn note_last_block(&mut self) {
        if self.end().is_multiple_of(BLOCK) {
            self.note_block(self.end() - BLOCK);
            let needed = self.flights.len() / BLOCK as usize + self.stragglers().aside.len();
            if let Some(mut blocks) = self.blocks.take_if(|it| it.0.len() > 2 * needed) {
                blocks.0.retain(|&first, _| self.within(first..first + BLOCK).next().is_some());
                self.blocks = Some(blocks);
            }
        }
    }

    fn note_block(&mut self, first: u64) {
        let mut earliest = Earliest { untold: LowerTime::NEVER, unsettled: LowerTime::NEVER };
        for (_, flight) in self.within(first..first + BLOCK).filter(|(_, it)| it.told != Told::Final) {
            earliest.unsettled = earliest.unsettled.min(flight.message.expired());
            if flight.told == Told::Nothing {
                earliest.untold = earliest.untold.min(flight.message.expired());
            }
        }
        self.blocks.get_or_insert_default().0.insert(first, earliest);
    }

    /// Of the first block in this range that has a message: its part of the range, and what is noted of it. A stream
    /// that notes nothing is all one block.
    fn first_block(&self, range: Range<u64>) -> Option<(Range<u64>, Option<Earliest>)> {
        let start = self.aside_from(range.start).next().unwrap_or(range.start.max(self.base));
        if start >= range.end {
            return None;
        }
        let Some(blocks) = &self.blocks else { return Some((start..range.end, None)) };
        meter::add(1);
        let first = start - start % BLOCK;
        Some((start..range.end.min(first + BLOCK), blocks.0.get(&first).copied()))
    }

    /// Gives the time at which this range must be looked through again.
    fn look_through(
        &mut self,
        mut range: Range<u64>,
        now: LowerTime,
        settings: &Settings,
        found: &mut Overdue,
    ) -> LowerTime {
        let (mut next, ask_after) = (LowerTime::NEVER, settings.ask_after());
        while let Some((block, earliest)) = self.first_block(range.clone()) {
            range.start = block.end;
            if let Some(Earliest { untold, .. }) = earliest.filter(|it| it.untold > now - ask_after) {
                if untold != LowerTime::NEVER {
                    next = next.min(untold + ask_after);
                }
                continue;
            } else if let Some(give_up_at) =
                earliest.map(|it| it.untold + settings.give_up_after()).filter(|&at| at > now)
            {
                found.opened += 1;
                if found.opened > OPENED_MAX {
                    (found.give_up_at, next) = (found.give_up_at.min(give_up_at), next.min(give_up_at));
                    continue;
                }
            }
            for (seq, flight) in self.within(block.clone()).filter(|(_, flight)| flight.told == Told::Nothing)
            {
                let expired = flight.message.expired();
                if expired + ask_after > now {
                    next = next.min(expired + ask_after);
                } else if expired + settings.give_up_after() > now {
                    found.give_up_at = found.give_up_at.min(expired + settings.give_up_after());
                    next = next.min(found.give_up_at);
                } else if found.given_up.len() == found.most {
                    found.give_up_at = expired + settings.give_up_after();
                    return found.give_up_at;
                } else {
                    found.given_up.push(seq);
                }
            }
            let first = block.start - block.start % BLOCK;
            if self.blocks.is_some() && first + BLOCK <= self.end() {
                self.note_block(first);
            }
        }
        next
    }

    /// Its receiver says when a message was `sent` at the latest. If this shard has lost the time since, its lower clock
    /// lacks the outage, and all the messages up to that one are older by as much.
    #[cold]
    pub(in crate::stream) fn date(&mut self, seq: u64, sent: LowerTime, now: Moment) {
        let Some(own) = self.flight(seq).map(|it| it.message.sent).filter(|_| seq >= self.dated_until) else {
            return;
        };
        if now.since(own).width() < HORIZON || own.lower <= sent {
            return;
        }
        for earlier in self.numbers(self.dated_until..seq + 1) {
            meter::add(1);
            if let Some(flight) = self.flight_mut(earlier).filter(|it| it.is_untold()) {
                flight.message.sent.lower = flight.message.sent.lower - (own.lower - sent);
            }
        }
        (self.dated_until, self.blocks, self.review_at) = (seq + 1, None, self.review_at.min(now.lower));
        if self.has_aside() {
            self.stragglers_mut().review_aside_at = now.lower;
        }
    }

    /// Reports what can wait no longer, or the first `most` of that. True if some outcome should be asked for.
    pub(in crate::stream) fn review(
        &mut self,
        now: LowerTime,
        settings: &Settings,
        most: usize,
        tell: &mut impl FnMut(u64, &Flight, &Status),
    ) -> bool {
        if let Some(it) = &mut self.stragglers {
            it.is_last_call = it.last_words.peek().is_some_and(|first| first.0.0 <= now + LAST_CALL);
        }
        let mut found = Overdue { given_up: Vec::new(), most, opened: 0, give_up_at: LowerTime::NEVER };
        let kept = if now < self.give_up_at { self.give_up_at } else { LowerTime::NEVER };
        if self.stragglers().review_aside_at <= now {
            let next = self.look_through(0..self.base, now, settings, &mut found);
            self.stragglers_mut().review_aside_at = next;
        }
        if self.review_at <= now {
            self.review_at = self.look_through(self.closed..self.end(), now, settings, &mut found);
        }
        let Overdue { given_up, give_up_at, .. } = found;
        let is_overdue = give_up_at != LowerTime::NEVER;
        self.give_up_at = give_up_at.min(kept);
        let left = most - given_up.len();
        for seq in given_up {
            tell(seq, self.mark(seq, Told::Unconfirmed, settings), &Status::Unconfirmed { last: false });
        }
        for _ in 0..left {
            let Some(&Reverse((_, seq))) =
                self.stragglers().last_words.peek().filter(|first| first.0.0 <= now)
            else {
                break;
            };
            self.stragglers_mut().last_words.pop();
            if self.flight(seq).is_some_and(|flight| flight.told == Told::Unconfirmed) {
                tell(seq, self.mark(seq, Told::Final, settings), &Status::Unconfirmed { last: true });
            }
        }
        is_overdue || self.has_unconfirmed()
    }

    /// The first messages below `end` that have left, have no outcome, and have `expired_by` then.
    pub(in crate::stream) fn asks(&self, end: u64, expired_by: LowerTime) -> Vec<Range<u64>> {
        let (mut asks, end) = (Vec::<Range<u64>>::new(), end.min(self.published).min(self.end()));
        let blocks =
            std::iter::successors(self.first_block(0..end), |(last, _)| self.first_block(last.end..end));
        let blocks = blocks.filter(|(_, earliest)| earliest.is_none_or(|it| it.unsettled <= expired_by));
        let is_wanted =
            |(_, it): &(u64, &Flight)| it.told != Told::Final && it.message.expired() <= expired_by;
        for (seq, _) in blocks.flat_map(|(block, _)| self.within(block)).filter(is_wanted).take(ASKED_MAX) {
            match asks.last_mut() {
                Some(last) if last.end == seq => last.end += 1,
                _ => asks.push(seq..seq + 1),
            }
        }
        asks
    }
}
