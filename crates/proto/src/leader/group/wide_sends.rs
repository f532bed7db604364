//! An actor hears that its wide group is delivered only when no member can run again.
//!
//! The first member's outcome speaks for the group, but another that lacks the verdict may still be
//! [redone](crate::leader::redo). So that outcome is kept out of the log until every member has one, or is past its deadline.

use rustc_hash::{FxHashMap, FxHashSet};

use crate::{
    Ticket,
    state::{Outgoing, Reports, State},
    stream::{MessageId, Status},
};

/// The first of some neighbours in a stream, their number, and what became of them.
pub(in crate::leader) type Settled = (MessageId, u32, Status);

#[derive(Debug, Default)]
struct WideSend {
    unsettled: FxHashSet<MessageId>,
    success: Option<Settled>,
}

/// By sender and ticket.
#[derive(Debug, Default)]
pub(in crate::leader) struct WideSends(FxHashMap<(u32, Ticket), WideSend>);

impl WideSends {
    pub(in crate::leader) fn note_sent(
        &mut self,
        id: MessageId,
        Outgoing { message, ticket, .. }: &Outgoing,
    ) {
        if message.group.as_ref().is_some_and(|group| group.is_wide()) {
            self.0.entry((message.sender, *ticket)).or_default().unsettled.insert(id);
        }
    }

    /// Takes out the successes that must wait, and adds those that need wait no longer, if it `knows_all` members.
    pub(in crate::leader) fn filter(
        &mut self,
        state: &State,
        settled: Vec<Settled>,
        knows_all: bool,
    ) -> Vec<Settled> {
        if self.0.is_empty() {
            return settled;
        }
        let mut passed = Vec::new();
        for (first, count, status) in settled {
            let run = |from: u64, end: u64| {
                (from < end).then(|| (MessageId { seq: from, ..first }, (end - from) as u32, status.clone()))
            };
            let (mut from, end) = (first.seq, first.seq + u64::from(count));
            for seq in first.seq..end {
                let Some(Some(sent)) = state.outbox.item(first.stream, seq) else { continue };
                let Outgoing { message, ticket, reports } = &sent.outgoing;
                if let Some(send) = self.0.get_mut(&(message.sender, *ticket))
                    && send.unsettled.remove(&MessageId { seq, ..first })
                    && *reports == Reports::All
                    && matches!(status, Status::Delivered { .. })
                {
                    passed.extend(run(from, seq));
                    (send.success, from) = (run(seq, seq + 1), seq + 1);
                }
            }
            passed.extend(run(from, end));
        }
        passed.extend(
            self.0
                .extract_if(|_, send| knows_all && send.unsettled.is_empty())
                .filter_map(|(_, it)| it.success),
        );
        passed
    }
}
