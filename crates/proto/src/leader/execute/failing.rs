//! The handlers that have lately failed, for which a job saves the state before each turn.
//!
//! A small state is saved so for seconds. A large one is only for its actor's next few turns, which costs no more than to
//! run them one to a job.

use super::Executor;
use crate::{
    ActorType, Instant, Kind, Part, Span,
    job::{BatchActor, FailingHandlers, LARGE_STATE_BYTES},
    leader::context::View,
    stream::Message,
};

const REMEMBERED_FOR: Span = Span::secs(10);
const WARY_TURNS: u32 = 64;
/// What saving a byte of a small state takes, at most.
const BYTE_SAVED: Span = Span(3);

/// Each with its last failure.
#[derive(Default)]
pub(super) struct Failing(Vec<((ActorType, Kind), Instant)>);

impl Failing {
    #[inline]
    pub(super) fn list(&mut self, now: Instant) -> Option<Box<FailingHandlers>> {
        self.0.retain(|&(_, failed)| now - failed < REMEMBERED_FOR);
        (!self.0.is_empty()).then(|| Box::new(self.0.iter().map(|&(handler, _)| handler).collect()))
    }
}

impl Executor {
    /// For an actor that had so many `turns` in a batch. True if one of them failed, and only the next batch will undo
    /// such a failure alone.
    #[cold]
    pub(super) fn note_failure(&mut self, now: Instant, actor: &BatchActor, turns: usize) -> bool {
        let wary_turns = &mut self.occupancy(actor.actor.slot).wary_turns;
        *wary_turns = wary_turns.saturating_sub(turns as u32);
        let Some(kind) = actor.failed_kind else { return false };
        let is_large = actor.saved.len() > LARGE_STATE_BYTES;
        if is_large {
            *wary_turns = WARY_TURNS;
        }
        let (handler, Failing(all)) = ((actor.actor_type, kind), &mut self.failing);
        let count = all.len();
        all.retain(|&(other, _)| other != handler);
        all.push((handler, now));
        all.len() > count || is_large && !actor.is_wary
    }

    #[inline]
    pub(in crate::leader) fn has_failing(&self) -> bool {
        !self.failing.0.is_empty()
    }

    /// What the save before this message's turn takes. `saving` is that of a large state.
    #[cold]
    pub(in crate::leader) fn savepoint_takes(&self, view: View, message: &Message, saving: Span) -> Span {
        let Failing(all) = &self.failing;
        let actor = view.state.actors.get(&message.target);
        let actor =
            actor.filter(|it| all.iter().any(|&(handler, _)| handler == (it.actor_type, message.kind)));
        match actor.map(|it| it.saved[Part::Body as usize].len()) {
            Some(bytes @ ..=LARGE_STATE_BYTES) => BYTE_SAVED * bytes as i64,
            Some(_) if self.actors.get(&message.target).is_some_and(|it| it.wary_turns > 0) => saving,
            _ => Span::ZERO,
        }
    }
}
