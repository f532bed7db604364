//! Routes the messages that lend their deadlines to more predecessors than one step can book again.

use std::task::Poll;

use super::Router;
use crate::{
    Part, Priority, Reason,
    leader::{
        admission::{Vetted, claims, stops},
        context::Context,
        schedule::{Loan, Queue},
    },
    stream::{Message, MessageId, Slot, StreamKey},
};

/// An arrival that is judged again once its loan is made. Its stream waits for it.
#[derive(Debug)]
pub(super) struct Lender {
    id: MessageId,
    message: Message,
    vetted: Vetted,
    loan: Loan,
}

impl Lender {
    pub(super) fn message(&self) -> &Message {
        &self.message
    }
}

impl Router {
    pub(super) fn has_lender(&self, stream: StreamKey) -> bool {
        self.lenders.iter().any(|lender| lender.id.stream == stream)
    }

    /// For a message that has found no place. Bulk gets none, nor a member, whose booking would need a second.
    pub(super) fn long_loan(
        &mut self,
        cx: &Context,
        id: MessageId,
        message: &Message,
        vetted: Vetted,
    ) -> Option<Loan> {
        let may_lend = matches!(vetted.priority, Priority::Control | Priority::Normal)
            && message.group.is_none()
            && claims::has_room(
                cx.view(),
                &self.schedule,
                (id, message),
                vetted.priority,
                self.hindrances(cx, message, vetted.priority),
            );
        may_lend.then(|| self.loan_of(cx, id, message))?
    }

    /// For a message that an earlier leader accepted.
    pub(super) fn inherited_loan(&mut self, cx: &Context, id: MessageId) -> Option<Loan> {
        let Slot::Pending { inbound, .. } = cx.state().inbox.item(id.stream, id.seq)? else { return None };
        let inbound = self.rules.with_present_terms(cx.view(), id, inbound);
        // One that seems to have expired may yet be given its time back.
        (inbound.priority != Priority::Safety && cx.now.upper < inbound.message.expires())
            .then(|| self.loan_of(cx, id, &inbound.message))?
    }

    fn loan_of(&mut self, cx: &Context, id: MessageId, message: &Message) -> Option<Loan> {
        let (party, sender, slot) = (id.stream.party, message.sender, message.target);
        let queue = Queue::Channel { party, sender, slot, part: Part::Body };
        self.schedule.long_loan(queue, claims::opens(cx.view(), message), message.expires())
    }

    pub(super) fn add_lender(
        &mut self,
        cx: &mut Context,
        id: MessageId,
        message: Message,
        vetted: Vetted,
        loan: Loan,
    ) {
        self.lenders.push(Lender { id, message, vetted, loan });
        cx.urgency.again();
    }

    /// Gives the most pressing loan one slice.
    pub(super) fn advance_lenders(&mut self, cx: &mut Context) {
        let Some(at) = (0..self.lenders.len()).min_by_key(|&at| self.lenders[at].message.expires()) else {
            return;
        };
        cx.urgency.again();
        let Lender { id, message, vetted, mut loan } = self.lenders.swap_remove(at);
        let claim =
            claims::claim(cx.view(), id, &message, vetted, self.hindrances(cx, &message, vetted.priority));
        let test = Some((cx.host.net.step, &claim));
        let Poll::Ready(made) = self.schedule.advance_loan(cx.now.upper, &mut loan, test) else {
            return self.add_lender(cx, id, message, vetted, loan);
        };
        self.admission.count_assembled(id.stream);
        let reason = match made {
            _ if !cx.state().actors.contains_key(&message.target) => cx.state().absence(message.target),
            _ if stops::is_superseded(cx.view(), id, &message) => Reason::Superseded,
            Err(unfit) => self.handle_unfit(cx, (id, &message), &claim, unfit),
            Ok(()) => {
                self.judge(cx, id, message, vetted, &[]);
                return;
            }
        };
        self.refuse(cx, id, &message, reason);
    }
}
