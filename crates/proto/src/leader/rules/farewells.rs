//! A retired actor's cells at the owners of shared rules go with it, if no other actor can touch them.
//!
//! # Why it is safe
//!
//! The actor stays among those that are leaving until each owner has committed the removal, so any leader asks again.
//! An owner removes nothing while a pass for the cell is out, and the actor will use no later one.

use std::collections::VecDeque;

use rustc_hash::FxHashMap;

use super::{RuleGate, across};
use crate::{
    ActorId, Instant, ShardId, Span,
    leader::{
        context::{Context, View},
        schedule::Schedule,
    },
    rules::{
        CellKey,
        across::{Action, Farewell, RuleMessage},
    },
    state::Op,
};

const REPEAT_AFTER: Span = Span::millis(50);
/// The actors for which one tick asks.
const SLICE: usize = 128;

#[derive(Default)]
pub(super) struct Farewells {
    /// By slot, the cells whose owners have not answered.
    unanswered: FxHashMap<u32, Vec<CellKey>>,
    /// When to ask for each of those actors, the soonest first.
    due: VecDeque<(Instant, u32)>,
}

impl RuleGate {
    pub(in crate::leader) fn begin_farewell(&mut self, view: View, slot: u32) {
        let cells = self.own_shared_cells(view.actor(slot), view.state.actor_type(slot));
        if !cells.is_empty() {
            self.farewells.unanswered.insert(slot, cells);
            self.farewells.due.push_front((Instant::LONG_AGO, slot));
        }
    }

    /// Whether an owner may still have a cell of this retired actor.
    pub(in crate::leader) fn awaits_farewell(&self, slot: u32) -> bool {
        self.farewells.unanswered.contains_key(&slot)
    }

    pub(in crate::leader) fn tend_farewells(&mut self, cx: &mut Context, schedule: &mut Schedule) {
        let (Farewells { unanswered, due }, now) = (&mut self.farewells, cx.host.net.now());
        for _ in 0..SLICE {
            let Some(&(at, slot)) = due.front().filter(|it| it.0 <= now) else { return };
            due.pop_front();
            let Some(cells) = unanswered.get(&slot) else { continue };
            due.push_back((now + REPEAT_AFTER, slot));
            let ask = |cell: &CellKey| {
                Action::Vouch(cell.shard, RuleMessage::Farewell(Farewell::Ask, slot, cell.clone()))
            };
            across::perform(cx, schedule, cells.iter().map(ask), at != Instant::LONG_AGO);
        }
    }

    pub(super) fn handle_farewell(
        &mut self,
        cx: &mut Context,
        schedule: &mut Schedule,
        from: ShardId,
        (word, slot, cell): (Farewell, u32, CellKey),
    ) {
        match word {
            Farewell::Ask => remove(cx, schedule, ActorId { shard: from, slot }, cell),
            Farewell::Done => {
                let Some(cells) = self.farewells.unanswered.get_mut(&slot) else { return };
                cells.retain(|it| *it != cell);
                if cells.is_empty() {
                    self.farewells.unanswered.remove(&slot);
                }
            }
        }
    }
}

fn remove(cx: &mut Context, schedule: &mut Schedule, retired: ActorId, cell: CellKey) {
    if cx.state().loans.values().any(|loan| loan.cells().any(|lent| *lent == cell)) {
        return;
    }
    // Even if there is none, since a deposed leader might not know of it, but cannot commit this.
    cell.with_its_revocation().into_iter().for_each(|key| cx.log.record(Op::Cell { key, cell: None }));
    let done = RuleMessage::Farewell(Farewell::Done, retired.slot, cell);
    across::perform(cx, schedule, [Action::Vouch(retired.shard, done)], false);
}
