//! Refuses an actor's excess sends in the job that makes them.
//!
//! A refusal that goes through the log costs as much as a send, so shedding would free nothing. Here the
//! actor hears of it straight after the turn that sent, and both turns count together or not at all.

use crate::{
    Address, Clock, Input, Instant, Outcome, Priority, Reason, Report, Span, Turn, UpperTime,
    job::{Batch, guarded},
    program::Effect,
    stream::{MESSAGE_OVERHEAD, StreamKey, check_terms, throttle::Refusers},
};

/// What a shard could still send when a batch started. Whatever passes is judged again as it is logged.
#[derive(Debug)]
pub(crate) struct SendBudget {
    /// The least urgent priority that there is processor time for.
    pub affordable: Priority,
    /// While the link is short or loses much, how many more bytes of control, normal and bulk messages it takes.
    pub bytes: Option<[usize; 3]>,
    /// And how much time a message needs to get out. Its payload would otherwise be logged only to be refused.
    pub shortest: Option<Span>,
    /// How many more messages each throttled stream takes for the actors that are refusing.
    pub streams: Vec<(StreamKey, u64, Refusers)>,
    pub retry_after: Span,
    pub shards: u32,
}

impl SendBudget {
    /// `tried` has the full streams that this actor has had its one try at. A modest sender may pass there.
    fn refuses(&mut self, effect: &Effect, tried: &mut Vec<StreamKey>) -> bool {
        let Effect::Send { letter, terms, .. } = effect else { return false };
        let Address::Actor(to) = letter.to else { return false };
        let checked = check_terms(letter, terms, Span::ZERO);
        // A sender that has fallen behind sends much that is overdue already.
        let is_sound = matches!(checked, Ok(()) | Err(Reason::DeadlineTooShort { .. }));
        if to.shard.0 >= self.shards || !is_sound {
            return false;
        } else if terms.priority > self.affordable {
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
            if bytes[terms.priority as usize - 1] == 0 {
                return true;
            }
            // No lower priority takes what a higher one has left.
            for left in &mut bytes[terms.priority.min(Priority::Normal) as usize - 1..] {
                *left = left.saturating_sub(letter.payload.len() + MESSAGE_OVERHEAD);
            }
        }
        let stream = StreamKey::to_actor(to, letter, terms);
        let Some((_, room, _)) = self.streams.iter_mut().find(|it| it.0 == stream && it.2.include(to.slot))
        else {
            return false;
        };
        if *room > 0 {
            *room -= 1;
            return false;
        }
        let has_tried = tried.contains(&stream);
        if !has_tried {
            tried.push(stream);
        }
        has_tried
    }
}

impl Batch {
    /// Reports the sends of the turn just run that are over the budget, until `cut_off`. What the reports' own turns
    /// send is left alone, so that an actor that always tries again cannot spin here.
    pub(crate) fn shed_sends(&mut self, at: usize, clock: &dyn Clock, now: &mut Instant, cut_off: Instant) {
        let (Some(own), actor) = (self.turns[at].end.effects_mut().cloned(), self.turns[at].batch_actor)
        else {
            return;
        };
        for sent in own {
            let (Some(budget), actor) = (&mut self.send_budget, &mut self.actors[actor]) else { return };
            if !actor.may_shed || actor.closed || actor.spoiled || *now > cut_off {
                return;
            } else if budget.refuses(&self.effects[sent], &mut actor.tried) {
                let reason = Reason::Overloaded { retry_after: budget.retry_after };
                self.refuse_in_job(at, sent, reason, clock, now);
            }
        }
    }

    /// Takes a send out of the turn whose effects are the last, and runs the turn that reports that.
    pub(crate) fn refuse_in_job(
        &mut self,
        at: usize,
        sent: usize,
        reason: Reason,
        clock: &dyn Clock,
        now: &mut Instant,
    ) {
        let Self { timeline, actors, turns, effects, slot_allocator, .. } = self;
        let (planned, started, first) = (&mut turns[at], *now, effects.len());
        let batch_actor = &mut actors[planned.batch_actor];
        let may_shed = batch_actor.may_shed && !batch_actor.closed && !batch_actor.spoiled;
        let (Some(live), Effect::Send { ticket, letter, terms }, true) =
            (&mut batch_actor.live, &effects[sent], may_shed)
        else {
            return;
        };
        let (ticket, to, kind) = (*ticket, letter.to, letter.kind);
        let shed = Effect::Shed { to, kind, terms: *terms, reason: reason.clone() };
        let Effect::Send { letter, .. } = std::mem::replace(&mut effects[sent], shed) else { return };
        let (outcome, payload) = (Outcome::Refused(reason), Some(letter.payload));
        let report = Report { ticket, to, kind, outcome, payload, held: Span::ZERO };
        let mut turn = Turn {
            actor: batch_actor.actor,
            now: timeline.at(started),
            limit: UpperTime::NEVER,
            started,
            latch: &batch_actor.latch,
            clock,
            next_ticket: &mut batch_actor.tickets,
            slot_allocator,
            effects,
        };
        let result = guarded(|| live.run(Input::Report(&report), &mut turn));
        (*now, batch_actor.shed_at) = (clock.now(), started);
        if result.is_err() {
            (batch_actor.spoiled, batch_actor.shedding_failed) = (true, true);
        } else if effects.len() > first {
            batch_actor.note_effects(&effects[first..]);
            effects.insert(first, Effect::NextTurn { started });
        }
        planned.shedding += *now - started;
        planned.end.effects_mut().into_iter().for_each(|own| own.end = effects.len());
    }
}
