//! Routes the arrivals that have [ids](crate::leader::send_ids).

use super::Router;
use crate::{
    Reason,
    leader::{
        admission,
        context::Context,
        send_ids::{self, Sighting},
    },
    state::{IdChange, Op},
    stream::{Message, MessageId},
};

impl Router {
    /// Answers a repeat, or refuses what has no room for its id. False if the message goes on to be admitted.
    pub(super) fn answer_by_id(&mut self, cx: &mut Context, id: MessageId, message: &mut Message) -> bool {
        let MessageId { stream, seq } = id;
        let answer = match self.sighting(cx, id, message) {
            Ok(Sighting::First) => return false,
            Ok(Sighting::Delivered(status)) => Op::Answer { stream, count: 1, status },
            Ok(Sighting::Waiting(first, status)) => Op::Id(IdChange::Repeat { stream, first, status }),
            Err(reason) => {
                self.refuse(cx, id, message, reason);
                return true;
            }
        };
        self.admit_plain_before(cx, id);
        self.record(cx, answer);
        cx.log.report(stream, seq..seq + 1, admission::refusal_needed(cx, message));
        true
    }

    fn sighting(
        &mut self,
        cx: &mut Context,
        id: MessageId,
        message: &mut Message,
    ) -> Result<Sighting, Reason> {
        let send_id = send_ids::scope(cx.view(), id.stream.party, message)?;
        if self.executor.plain.ids().contains(&send_id.name) {
            self.admit_plain(cx);
        }
        let unlogged = self.staging.arriving().chain(self.lenders.iter().map(|it| it.message()));
        send_ids::look_up(cx.view(), (send_id, message), unlogged, self.executor.plain.ids().len())
    }
}
