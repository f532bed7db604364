//! What each handler declares, and what it has really been taking.

use rustc_hash::FxHashMap;

use crate::{ActorType, Kind, Part, Program, Span};

/// The runtime's own share of a turn on the worker.
const OVERHEAD: Span = Span(400);
/// For turns that declare no budget.
const DEFAULT_BUDGET: Span = Span::micros(2);

#[derive(Clone, Copy, Debug)]
struct Cost {
    part: Option<Part>,
    budget: Span,
    measured: Span,
    /// Whether it has run since the estimates last faded.
    seen: bool,
}

#[derive(Debug, Default)]
pub(super) struct Costs(FxHashMap<(ActorType, Kind), Cost>);

/// What it takes to serialize a state of this size, compare it with the last and keep it, once in each batch.
pub(super) fn saving(bytes: usize) -> Span {
    Span(bytes as i64 / 3)
}

impl Costs {
    /// Stands for turns that have no message.
    pub(super) const OTHER: Kind = Kind(0);

    /// The part that handles this kind, if any does, and the time to plan with.
    pub(super) fn plan(
        &mut self,
        program: &dyn Program,
        actor_type: ActorType,
        kind: Kind,
    ) -> (Option<Part>, Span) {
        let cost = self.0.get(&(actor_type, kind)).copied().unwrap_or_else(|| {
            let handler = program.handler(actor_type, kind);
            let budget = handler.map_or(DEFAULT_BUDGET, |handler| handler.budget);
            let cost =
                Cost { part: handler.map(|handler| handler.part), budget, measured: budget, seen: false };
            // Unknown kinds come from senders, who must not be able to fill this table.
            if handler.is_some() || kind == Self::OTHER {
                self.0.insert((actor_type, kind), cost);
            }
            cost
        });
        (cost.part, cost.budget.max(cost.measured) + OVERHEAD)
    }

    /// A thread that was preempted looks like a slow handler, so no one turn moves the estimate far.
    /// Gives the budget, if one was declared.
    pub(super) fn observe(&mut self, actor_type: ActorType, kind: Kind, took: Span) -> Option<Span> {
        let cost = self.0.get_mut(&(actor_type, kind))?;
        let limit = cost.measured.max(cost.budget) * 4 + Span::micros(5);
        cost.measured += (took.min(limit) - cost.measured) / 8;
        cost.seen = true;
        cost.part.map(|_| cost.budget)
    }

    /// An estimate so high that everything is refused would never be measured again.
    pub(super) fn fade(&mut self) {
        for cost in self.0.values_mut().filter(|cost| cost.measured > cost.budget) {
            if !std::mem::take(&mut cost.seen) {
                cost.measured = cost.measured * 3 / 4;
            }
        }
    }
}
