//! Keeps a turn that fails from undoing its actor's other turns in the batch.
//!
//! A failure may leave the state half changed, and the state is saved only after the actor's last turn. To run the
//! others again takes time that no plan has. So once a handler has failed, the state is also saved before each of its
//! turns, and a further failure only goes back to that. [The leader](crate::leader) says for how long, and books it.

use std::panic::{AssertUnwindSafe, catch_unwind};

use super::{Batch, BatchActor, LARGE_STATE_BYTES, TurnEnd, guarded};
use crate::{Kind, Part};

/// About what the log takes for an effect, or for a turn's outcome, beyond its payload.
const LOGGED_BYTES: usize = 128;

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
    /// The kind of this turn, if it is an ordinary one that a savepoint can undo. All reports have one kind.
    fn undoable(&self, at: usize) -> Option<Kind> {
        let kind = self.turns[at].cause.kind().unwrap_or(Kind(0));
        (self.part == Part::Body && self.redone.is_empty()).then_some(kind)
    }

    #[cold]
    pub(super) fn savepoint(&mut self, at: usize) -> Option<Savepoint> {
        let (kind, actor) = (self.undoable(at)?, &mut self.actors[self.turns[at].batch_actor]);
        let is_failing = self.failing.as_ref()?.contains(&(actor.actor_type, kind));
        if actor.spoiled || !is_failing || actor.saved.len() > LARGE_STATE_BYTES && !actor.is_wary {
            return None;
        }
        // A failure cannot be logged with turns that go in pieces, so the rest wait for the next batch.
        let logged = actor.sent_bytes + (self.effects.len() + at) * LOGGED_BYTES;
        actor.closed |= actor.ran && logged > self.piece_pace.unit_bytes * 3 / 4;
        if actor.closed {
            return None;
        }
        let mut state = None;
        if actor.ran {
            let (live, bytes) = (actor.live.as_ref()?, state.insert(Vec::new()));
            guarded(|| live.save_after(&actor.saved, bytes)).ok()?;
        }
        let BatchActor { tickets, ref timers, sent_bytes, .. } = *actor;
        Some(Savepoint { state, tickets, timers: timers.len(), sent_bytes, effects: self.effects.len() })
    }

    /// For the turn just run.
    #[cold]
    pub(super) fn contain_failure(&mut self, at: usize, follows_others: bool, savepoint: Option<Savepoint>) {
        let batch_actor = self.turns[at].batch_actor;
        if !self.actors[batch_actor].ran {
            // Its state could not be loaded.
            return;
        }
        self.actors[batch_actor].failed_kind = self.undoable(at);
        let is_undone = savepoint.and_then(|it| self.go_back(batch_actor, it)).is_some();
        let is_message = self.turns[at].cause.sender().is_some();
        match &mut self.turns[at].end {
            _ if !follows_others => {}
            // Only a message's failure can be logged with the turns that it saw. Any other is tried again after them.
            end if is_undone && !is_message => {
                (*end, self.actors[batch_actor].closed) = (TurnEnd::NotRun, true)
            }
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
