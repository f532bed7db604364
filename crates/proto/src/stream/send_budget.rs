//! What a shard can still send, for a job to refuse the rest by.

use super::{check_terms, report_book::ReportBook, throttle::Leeway};
use crate::{
    Address, Letter, Priority, Reason, Span, Terms, UpperTime,
    program::Effect,
    shedder::Embargo,
    wire::{MESSAGE_OVERHEAD, StreamKey},
};

/// What a shard could still send when a batch started. Whatever passes is judged again as it is logged.
#[derive(Debug)]
pub(crate) struct SendBudget {
    pub embargo: Embargo,
    /// While the link is short or loses much, how many more bytes of control, normal and bulk messages it takes.
    pub bytes: Option<[usize; 3]>,
    /// And how much time a message needs to get out. Its payload would otherwise be logged only to be refused.
    pub shortest: Option<Span>,
    /// Those that are throttled.
    pub streams: Vec<(StreamKey, Leeway)>,
    pub reports: ReportBook,
    pub report_bound: Span,
    pub retry_after: Span,
    pub shards: u32,
}

impl SendBudget {
    /// `tried` has the full streams that this actor has had its one try at. A modest sender may pass there.
    pub(crate) fn refuses(
        &mut self,
        effect: &Effect,
        started: UpperTime,
        asker: Option<Address>,
        tried: &mut Vec<StreamKey>,
    ) -> bool {
        let Effect::Send { letter, terms, .. } = effect else { return false };
        let expires = || started + (terms.deadline - terms.backdate.max(Span::ZERO));
        self.has_no_room(letter, terms, asker, tried)
            || matches!(letter.to, Address::Actor(to) if to.shard.0 < self.shards)
                && check_terms(letter, terms, Span::ZERO).is_ok()
                && !self.reports.book(self.report_bound, terms.priority, terms.deadline, expires())
    }

    fn has_no_room(
        &mut self,
        letter: &Letter,
        terms: &Terms,
        asker: Option<Address>,
        tried: &mut Vec<StreamKey>,
    ) -> bool {
        let Address::Actor(to) = letter.to else { return false };
        let checked = check_terms(letter, terms, Span::ZERO);
        // A sender that has fallen behind sends much that is overdue already.
        let is_sound = matches!(checked, Ok(()) | Err(Reason::DeadlineTooShort { .. }));
        let is_reply = asker == Some(letter.to);
        if to.shard.0 >= self.shards || !is_sound {
            return false;
        } else if self.embargo.refuses(terms.priority, letter.kind) && !is_reply {
            return true;
        } else if terms.priority == Priority::Safety {
            return false;
        } else if self
            .shortest
            .is_some_and(|it| terms.backdate > Span::ZERO && terms.deadline - terms.backdate < it)
        {
            return true;
        } else if checked.is_err() {
            return false;
        }
        if let Some(bytes) = &mut self.bytes {
            if bytes[terms.priority as usize - 1] == 0 && !is_reply {
                return true;
            }
            // No lower priority takes what a higher one has left.
            for left in &mut bytes[terms.priority.min(Priority::Normal) as usize - 1..] {
                *left = left.saturating_sub(letter.payload.len() + MESSAGE_OVERHEAD);
            }
        }
        let mut stream = StreamKey::to_actor(to, letter, terms);
        if is_reply {
            stream.track = stream.track.for_reply();
        }
        let limits = |it: &&mut (StreamKey, Leeway)| it.0 == stream && it.1.refusers.include(to.slot);
        let Some((_, Leeway { messages, spare, .. })) = self.streams.iter_mut().find(limits) else {
            return false;
        };
        if *messages > 0 {
            *messages -= 1;
            return false;
        } else if *spare == 0 || tried.contains(&stream) {
            return true;
        }
        *spare -= 1;
        tried.push(stream);
        false
    }
}
