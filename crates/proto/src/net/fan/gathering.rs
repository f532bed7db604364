//! A relay keeps a zone's answers to a wide stop back until it has them all, and passes each on once.
//!
//! The sender reads every zone's answers on one thread, and each packet costs it far more than the answers in it.

use std::collections::VecDeque;

use rustc_hash::FxHashMap;

use super::{WAY_LASTS, WAYS_MAX, words::Answer};
use crate::{
    Instant, Peer, ShardId, Span, Ticket,
    net::frame::{StreamId, Submit},
    wire::Party,
};

/// The first answer waits for the last for a quarter of the stop's time, within these bounds. The last may never come.
const WAIT_MIN: Span = Span::micros(750);
const WAIT_MAX: Span = Span::millis(4);
/// A sender that hears nothing of a zone for much longer than this and two round trips takes it for dead.
const HEARD_WITHIN: Span = Span::millis(6);

/// The latest comes last.
#[derive(Debug, Default)]
pub(super) struct Gatherings(VecDeque<Gathering>);

/// For the stops that one sender has last had passed on.
#[derive(Debug)]
struct Gathering {
    sender: Peer,
    began: Instant,
    expires: Instant,
    unanswered: Vec<StreamId>,
    /// Whether each actor's brake has been passed on, and how many have not.
    brakes: FxHashMap<(ShardId, Ticket, u32), bool>,
    unbraked: usize,
    has_answer: bool,
}

impl Gatherings {
    /// This frame is being passed on.
    pub(super) fn expect(&mut self, now: Instant, sender: Peer, submit: &Submit) {
        self.0.retain(|it| if it.sender == sender { it.began == now } else { now - it.began < WAY_LASTS });
        if self.0.back().is_none_or(|it| it.sender != sender) {
            self.0.drain(..self.0.len().saturating_sub(WAYS_MAX - 1));
            let (unanswered, brakes, unbraked, has_answer) = Default::default();
            self.0.push_back(Gathering {
                sender,
                began: now,
                expires: now,
                unanswered,
                brakes,
                unbraked,
                has_answer,
            });
        }
        let (Some(gathering), Party::Shard(shard)) = (self.0.back_mut(), submit.stream.to) else { return };
        gathering.unanswered.push(submit.stream);
        if let Some(last) = submit.items.last() {
            gathering.expires = now + (last.message.expires() - submit.stamp.moment.upper);
        }
        for (item, &ticket) in submit.items.iter().zip(&submit.tickets) {
            let is_new = gathering.brakes.insert((shard, ticket, item.message.target), false).is_none();
            gathering.unbraked += usize::from(is_new);
        }
    }

    /// By when an answer is to leave for this sender. `None` if another replica has said the same.
    pub(super) fn take(
        &mut self,
        now: Instant,
        (sender, round_trip): (Peer, Span),
        answer: &Answer,
    ) -> Option<Instant> {
        let Some(gathering) = self.0.iter_mut().rfind(|it| it.sender == sender) else {
            return Some(now + WAIT_MIN);
        };
        let is_last = match *answer {
            Answer::Receipt(ref receipt) => {
                let awaited = gathering.unanswered.len();
                gathering.unanswered.retain(|stream| *stream != receipt.stream);
                awaited > 0 && gathering.unanswered.is_empty()
            }
            Answer::Braked { shard, ticket, slot } => {
                match gathering.brakes.get_mut(&(shard, ticket, slot)) {
                    Some(true) => return None,
                    Some(is_told) => {
                        (*is_told, gathering.unbraked) = (true, gathering.unbraked - 1);
                        gathering.unbraked == 0
                    }
                    None => false,
                }
            }
        };
        let left = gathering.expires - now;
        let mut wait = if left > Span::ZERO { (left / 4).min(WAIT_MAX) } else { WAIT_MAX };
        if !std::mem::replace(&mut gathering.has_answer, true) {
            wait = wait.min(gathering.began + HEARD_WITHIN + round_trip - now);
        }
        Some(if is_last { now } else { now + wait.max(WAIT_MIN) })
    }
}
