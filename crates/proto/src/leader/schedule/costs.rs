//! What each handler declares, and what it has really been taking.

use rustc_hash::FxHashMap;

use crate::{ActorType, Kind, Part, Program, Span};

/// The runtime's own share of a turn on the worker.
const OVERHEAD: Span = Span(400);
/// For turns that declare no budget.
const DEFAULT_BUDGET: Span = Span::micros(2);

/// What one turn is planned with.
#[derive(Clone, Copy, Debug, Default)]
pub(in crate::leader) struct Cost {
    pub time: Span,
    /// That it writes and sends.
    pub bytes: u32,
}

#[derive(Clone, Copy, Debug)]
struct Handler {
    part: Option<Part>,
    budget: Cost,
    measured: Cost,
    /// Whether it has run since the estimates last faded.
    seen: bool,
}

#[derive(Debug, Default)]
pub(in crate::leader) struct Costs(FxHashMap<(ActorType, Kind), Handler>);

/// What it takes to serialize a state of this size, compare it with the last and keep it, once in each batch.
pub(in crate::leader) fn saving(bytes: usize) -> Span {
    Span(bytes as i64 / 3)
}

impl Costs {
    /// Stands for turns that have no message.
    pub(in crate::leader) const OTHER: Kind = Kind(0);

    /// The part that handles this kind, if any does, and the cost to plan with.
    #[inline]
    pub(in crate::leader) fn plan(
        &mut self,
        program: &dyn Program,
        actor_type: ActorType,
        kind: Kind,
    ) -> (Option<Part>, Cost) {
        let known = self.0.get(&(actor_type, kind)).copied();
        let Handler { part, budget, measured, .. } =
            known.unwrap_or_else(|| self.meet(program, actor_type, kind));
        (
            part,
            Cost { time: budget.time.max(measured.time) + OVERHEAD, bytes: budget.bytes.max(measured.bytes) },
        )
    }

    #[cold]
    fn meet(&mut self, program: &dyn Program, actor_type: ActorType, kind: Kind) -> Handler {
        let spec = program.handler(actor_type, kind);
        let bytes = u32::try_from(program.byte_budget(actor_type, kind)).unwrap_or(u32::MAX);
        let budget = Cost { time: spec.map_or(DEFAULT_BUDGET, |spec| spec.budget), bytes };
        let handler = Handler { part: spec.map(|spec| spec.part), budget, measured: budget, seen: false };
        // Unknown kinds come from senders, who must not be able to fill this table.
        if spec.is_some() || kind == Self::OTHER {
            self.0.insert((actor_type, kind), handler);
        }
        handler
    }

    /// A thread that was preempted looks like a slow handler, so no one turn moves the estimate far.
    /// Gives the budget, if one was declared.
    pub(in crate::leader) fn observe(
        &mut self,
        actor_type: ActorType,
        kind: Kind,
        took: Span,
    ) -> Option<Span> {
        let Handler { part, budget, measured, seen } = self.0.get_mut(&(actor_type, kind))?;
        let limit = measured.time.max(budget.time) * 4 + Span::micros(5);
        measured.time += (took.min(limit) - measured.time) / 8;
        *seen = true;
        part.map(|_| budget.time)
    }

    /// An estimate so high that everything is refused would never be measured again.
    pub(in crate::leader) fn fade(&mut self) {
        for Handler { budget, measured, seen, .. } in self.0.values_mut() {
            if measured.time > budget.time && !std::mem::take(seen) {
                measured.time = measured.time * 3 / 4;
            }
        }
    }
}
