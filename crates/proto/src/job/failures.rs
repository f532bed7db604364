//! Keeps a turn that fails from undoing its actor's other turns in the batch.
//!
//! A failure may leave the state half changed, and the state is saved only after the actor's last turn. To run the
//! others again takes time that no plan has. So once a handler has failed, a small state is also saved before each of
//! its turns, and a further failure only goes back to that.

use std::panic::{AssertUnwindSafe, catch_unwind};

use super::{Batch, BatchActor, Cause, TurnEnd, guarded};
use crate::{Kind, Part, Span};

/// What saving a byte of a small state takes, at most.
const BYTE_SAVED: Span = Span(3);
/// Of the eighth that every plan adds to a turn, half may go to that save. This many bytes are always worth it.
const SAVE_ONE_IN: i64 = 16;
const BYTES_ALWAYS: usize = 128;

/// An actor as it was before a turn.
pub(super) struct Savepoint {
    /// None if no turn has changed it in this batch.
    state: Option<Vec<u8>>,
    tickets: u64,
    timers: usize,
    sent_bytes: usize,
    effects: usize,
}

impl Batch {
    /// The kind of this turn, if it is an ordinary message whose actor can be saved in a small part of its time.
    fn cheap_to_undo(&self, at: usize, planned: Span) -> Option<Kind> {
        let (turn, actor) = (&self.turns[at], &self.actors[self.turns[at].batch_actor]);
        let saving = BYTE_SAVED * actor.saved.len().saturating_sub(BYTES_ALWAYS) as i64;
        let is_cheap = self.part == Part::Body
            && self.redone.is_empty()
            && matches!(turn.cause, Cause::Message { .. })
            && saving <= planned / self.turns.len() as i64 / SAVE_ONE_IN
            // A failure cannot be logged with turns that go in pieces.
            && actor.sent_bytes <= self.piece_pace.unit_bytes / 2;
        turn.cause.kind().filter(|_| is_cheap)
    }

    #[cold]
    pub(super) fn savepoint(&self, at: usize, planned: Span) -> Option<Savepoint> {
        let (kind, actor) = (self.cheap_to_undo(at, planned)?, &self.actors[self.turns[at].batch_actor]);
        if actor.spoiled || actor.closed || !self.failing.as_ref()?.contains(&(actor.actor_type, kind)) {
            return None;
        }
        let mut state = None;
        if actor.ran {
            let (live, bytes) = (actor.live.as_ref()?, state.insert(Vec::new()));
            guarded(|| live.save_after(&actor.saved, bytes)).ok()?;
        }
        let &BatchActor { tickets, ref timers, sent_bytes, .. } = actor;
        Some(Savepoint { state, tickets, timers: timers.len(), sent_bytes, effects: self.effects.len() })
    }

    /// For the turn just run.
    #[cold]
    pub(super) fn contain_failure(
        &mut self,
        at: usize,
        planned: Span,
        follows_others: bool,
        savepoint: Option<Savepoint>,
    ) {
        let batch_actor = self.turns[at].batch_actor;
        if !self.actors[batch_actor].ran {
            // Its state could not be loaded.
            return;
        }
        self.actors[batch_actor].failed_kind = self.cheap_to_undo(at, planned);
        let is_undone = savepoint.and_then(|it| self.go_back(batch_actor, it)).is_some();
        match &mut self.turns[at].end {
            _ if !follows_others => {}
            TurnEnd::Failed(error) if is_undone => {
                self.turns[at].end = TurnEnd::FailedAfterOthers(std::mem::take(error))
            }
            _ => self.try_alone(at),
        }
    }

    fn go_back(&mut self, batch_actor: usize, to: Savepoint) -> Option<()> {
        let actor = &mut self.actors[batch_actor];
        let state = to.state.as_deref().unwrap_or(&actor.saved);
        let live = guarded(|| self.program.load(actor.actor, actor.actor_type, Part::Body, state)).ok()?;
        let spoiled = actor.live.replace(live);
        // Dropping it runs the user's code too.
        _ = catch_unwind(AssertUnwindSafe(|| drop(spoiled)));
        (actor.ran, actor.tickets, actor.sent_bytes) = (to.state.is_some(), to.tickets, to.sent_bytes);
        (actor.spoiled, actor.closed, actor.retires, actor.sends_stop) = (false, false, false, false);
        actor.timers.truncate(to.timers);
        self.effects.truncate(to.effects);
        Some(())
    }
}
