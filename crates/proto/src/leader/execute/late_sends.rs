//! Sends whose reports were due before their own turn counted.
//!
//! Such a report cannot lie in the mailbox while its actor is held, since nothing of the turn exists yet. But it has
//! waited just the same, and says so in [`Report::held`](crate::Report::held).

use rustc_hash::FxHashMap;

use crate::{Moment, Span, Ticket, UpperTime, state::Op};

/// By actor and ticket: how long it had been due when its turn counted, and when that was.
#[derive(Default)]
pub(in crate::leader) struct LateSends(FxHashMap<(u32, Ticket), (Span, UpperTime)>);

impl LateSends {
    /// These changes of an actor's turns, which began then, are about to count.
    pub(in crate::leader) fn note(&mut self, now: Moment, slot: u32, began: UpperTime, ops: &[Op]) {
        let mut note = |ticket, late: Span| {
            if late > Span::ZERO {
                self.0.insert((slot, ticket), (late, now.upper));
            }
        };
        for op in ops {
            match op {
                Op::Send { posts, .. } => {
                    posts.iter().for_each(|(_, sent)| note(sent.ticket, now.lower - sent.message.expired()))
                }
                // It was refused as it was sent.
                Op::Notify { notice, .. } => note(notice.ticket, now.upper - began),
                _ => {}
            }
        }
    }

    #[inline]
    pub(in crate::leader) fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub(in crate::leader) fn held(&self, slot: u32, ticket: Ticket) -> Span {
        self.0.get(&(slot, ticket)).map_or(Span::ZERO, |(late, _)| *late)
    }

    /// Those that counted before then have had their first reports.
    pub(in crate::leader) fn forget_before(&mut self, then: UpperTime) {
        if !self.0.is_empty() {
            self.0.retain(|_, (_, counted)| *counted >= then);
        }
    }
}
