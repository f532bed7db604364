//! Refuses an actor's excess sends in the job that makes them.
//!
//! A refusal that goes through the log costs as much as a send, so shedding would free nothing. Here the
//! actor hears of it straight after the turn that sent, and both turns count together or not at all.

use crate::{
    Address, Clock, Input, Instant, Outcome, Priority, Reason, Report, Span, Turn, UpperTime,
    job::{Batch, guarded},
    net::Affordable,
    program::Effect,
    stream::{MESSAGE_OVERHEAD, StreamKey, check_terms, throttle::Refusers},
};

/// What a shard could still send when a batch started. Whatever passes is judged again as it is logged.
#[derive(Debug)]
pub(crate) struct SendBudget {
    pub affordable: Affordable,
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
        } else if !self.affordable.allows(terms.priority, terms.deadline - terms.backdate) {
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
        let Self { send_budget: Some(send_budget), timeline, actors, turns, effects, slot_allocator, .. } =
            self
        else {
            return;
        };
        let (planned, began) = (&mut turns[at], *now);
        let (batch_actor, Some(own)) = (&mut actors[planned.batch_actor], planned.end.effects_mut()) else {
            return;
        };
        for sent in own.clone() {
            if !batch_actor.may_shed || batch_actor.closed || *now > cut_off {
                break;
            } else if !send_budget.refuses(&effects[sent], &mut batch_actor.tried) {
                continue;
            }
            let (Some(live), Effect::Send { ticket, letter, terms }) =
                (&mut batch_actor.live, &effects[sent])
            else {
                continue;
            };
            let (ticket, to, kind, terms) = (*ticket, letter.to, letter.kind, *terms);
            let shed = Effect::Shed { to, kind, terms, retry_after: send_budget.retry_after };
            let Effect::Send { letter, .. } = std::mem::replace(&mut effects[sent], shed) else { continue };
            let outcome = Outcome::Refused(Reason::Overloaded { retry_after: send_budget.retry_after });
            let report =
                Report { ticket, to, kind, outcome, payload: Some(letter.payload), held: Span::ZERO };
            let (started, first) = (*now, effects.len());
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
                break;
            } else if effects.len() > first {
                batch_actor.note_effects(&effects[first..]);
                effects.insert(first, Effect::NextTurn { started });
            }
        }
        (own.end, planned.shedding) = (effects.len(), *now - began);
    }
}
