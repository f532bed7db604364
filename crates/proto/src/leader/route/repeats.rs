//! Routes the arrivals that have [ids](crate::leader::send_ids).

use std::sync::Arc;

use super::Router;
use crate::{
    Reason, SendId,
    leader::{
        admission::{self, Vetted, claims, stops},
        context::Context,
        schedule::{Cost, TimeClaim, placeholders},
        send_ids::{self, Sighting},
    },
    state::{IdChange, Op},
    stream::{Inbound, Message, MessageId},
};

impl Router {
    /// Answers a repeat, or refuses what has no room for its id. False if the message goes on to be admitted.
    pub(super) fn answer_by_id(&mut self, cx: &mut Context, id: MessageId, message: &mut Message) -> bool {
        let MessageId { stream, seq } = id;
        match self.sighting(cx, id, message) {
            Ok(Sighting::First) => return false,
            Ok(Sighting::Delivered(status)) => {
                self.admit_plain_before(cx, id);
                self.record(cx, Op::Answer { stream, count: 1, status });
                cx.log.report(stream, seq..seq + 1, admission::refusal_needed(cx, message));
            }
            Ok(Sighting::Waiting(first, inbound)) => self.admit_repeat(cx, id, message, (first, &inbound)),
            Err(reason) => self.refuse(cx, id, message, reason),
        }
        true
    }

    /// Gives a repeat its [place](placeholders) in its sender's order. It takes no time, so no load refuses it.
    fn admit_repeat(
        &mut self,
        cx: &mut Context,
        id: MessageId,
        repeat: &Message,
        (first, waiting): (MessageId, &Inbound),
    ) {
        let (party, priority) = (id.stream.party, id.stream.track.priority());
        if !self.resume_ahead_of(cx, party, repeat, u64::MAX) {
            let retry_after = cx.host.net.cluster.settings.retry_after();
            return self.refuse(cx, id, repeat, Reason::IdPending { retry_after });
        }
        let message = placeholders::message(repeat.sender, (first, &waiting.message));
        let (cost, hindrances) = (Cost::default(), self.hindrances(cx, &message, priority));
        let claim = claims::claim(cx.view(), id, &message, Vetted { priority, cost }, hindrances);
        let claim = TimeClaim { is_promised: false, ..claim };
        let place = self.schedule.place_anyway(cx.now.upper, cx.host.net.step, &claim);
        let inbound = Inbound::new((party, message), priority, waiting.best_effort, (cx.now.lower, false));
        let (inbound, number) = (Arc::new(inbound), cx.state().next_arrival());
        let is_passed = stops::is_fenced(cx.state(), id, &inbound.message)
            || send_ids::is_fenced(cx.view(), first, &waiting.message);

        // The two changes must be in one entry.
        cx.log.make_room(2 * Op::OVERHEAD + inbound.message.bytes());
        cx.log.append(Op::Id(IdChange::Follow { repeat: id, first }));
        self.schedule.insert(cx.now.upper, number, (id, inbound.clone()), cost, place);
        self.log(cx, Op::Admit { stream: id.stream, messages: smallvec::smallvec![Some(inbound)] });

        let Some(own) = self.schedule.get(number) else { return };
        let (first, item) = placeholders::resolve(cx.state(), &self.schedule, (number, own));
        let is_held = item.is_held_by_rule() || item.opens() > cx.now.upper;
        if is_passed {
            // Dispatch supersedes it.
            self.schedule.wake(first);
        } else if is_held && own.previous.is_none() {
            self.schedule.suspend(number);
        }
    }

    /// For a safety message whose client has sent ids.
    #[cold]
    pub(super) fn fence_ids(&mut self, cx: &mut Context, id: MessageId, message: &Message, reach: SendId) {
        let sender = (reach == SendId::OF_OTHER_SENDERS).then_some(message.sender);
        self.admit_plain(cx);
        self.call(cx, |_, cx| send_ids::fence(cx, (id.stream.party, sender), message.target));
    }

    /// Lets the messages behind a repeat go.
    pub(super) fn on_repeat_decided(&mut self, cx: &mut Context, id: MessageId, arrival: Option<u64>) {
        cx.log.report(id.stream, id.seq..id.seq + 1, cx.now.upper);
        let Some(item) = arrival.and_then(|number| self.schedule.remove(number)) else { return };
        if let Some(due) = item.next.and_then(|next| Some(self.schedule.get(next)?.due)) {
            self.start_unless_lazy(cx, due);
        }
        self.participant.stir(item.slot);
        self.wake_stops(cx, item.slot);
    }

    fn sighting(
        &mut self,
        cx: &mut Context,
        id: MessageId,
        message: &mut Message,
    ) -> Result<Sighting, Reason> {
        let send_id = send_ids::scope(cx.view(), id.stream.party, message)?;
        // A repeat's placeholder is an item, and so must follow the plain messages that came before it.
        if self.executor.plain.ids().contains(&send_id.name)
            || cx.state().waiting_with(&send_id.name).is_some()
        {
            self.admit_plain(cx);
        }
        let look_up = |router: &Self, cx: &Context| {
            let unlogged = router.staging.arriving().chain(router.lenders.iter().map(|it| it.message()));
            send_ids::look_up(cx.view(), (send_id, message), unlogged, router.executor.plain.ids().len())
        };
        match look_up(self, cx) {
            Err(Reason::IdsFull { .. }) if self.call(cx, |_, cx| send_ids::make_room(cx)) => {
                look_up(self, cx)
            }
            sighting => sighting,
        }
    }
}
