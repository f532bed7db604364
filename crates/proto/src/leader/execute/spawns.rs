//! Keeps a shard within its limit of living actors.
//!
//! Jobs run side by side, and each may spawn into all the room that there was at its start. So the room is counted again
//! when one returns. If it has gone, the turns that spawned vanish, and on their next run are told so.

use crate::{
    SHARD_ACTORS_MAX,
    leader::staged::Staging,
    program::Effect,
    state::{Life, Op, State},
};

#[derive(Default)]
pub(super) struct Spawns {
    /// Turns that may yet count have lately taken the room. Only then is it worth counting theirs for each job.
    is_contested: bool,
}

impl Spawns {
    /// How many actors a job that starts now may spawn.
    pub(super) fn room(&mut self, state: &State, staging: &Staging) -> usize {
        let promised = if self.is_contested { promised(state, staging) } else { 0 };
        self.is_contested = promised > 0;
        SHARD_ACTORS_MAX.saturating_sub(state.actors.len() + promised)
    }

    /// Whether there is still room for this many.
    pub(super) fn fit(&mut self, state: &State, staging: &Staging, count: usize) -> bool {
        let fits = count == 0 || state.actors.len() + promised(state, staging) + count <= SHARD_ACTORS_MAX;
        self.is_contested |= !fits;
        fits
    }
}

pub(super) fn count(effects: &[Effect]) -> usize {
    effects.iter().filter(|effect| matches!(effect, Effect::Spawn { .. })).count()
}

/// By turns that are provisional, or are being logged in pieces.
fn promised(state: &State, staging: &Staging) -> usize {
    state.provisionals.values().flat_map(|turn| &turn.ops).chain(staging.turn_ops()).map(spawned_by).sum()
}

fn spawned_by(op: &Op) -> usize {
    match op {
        Op::Life { life: Life::Spawn { .. }, .. } => 1,
        Op::Provisional { turn, .. } => turn.ops.iter().map(spawned_by).sum(),
        _ => 0,
    }
}
