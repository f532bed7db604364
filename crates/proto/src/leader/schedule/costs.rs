//! What each handler declares, and what it has really been taking.

use rustc_hash::FxHashMap;

use crate::{ActorType, BYTE_BUDGET_DEFAULT, Kind, Part, Program, Span, job::PlannedTurn};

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
pub(in crate::leader) struct Costs {
    handlers: FxHashMap<(ActorType, Kind), Handler>,
    /// Some handler has been logging several times more than it declares.
    watches_bytes: bool,
}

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
        let known = self.handlers.get(&(actor_type, kind)).copied();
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
            self.handlers.insert((actor_type, kind), handler);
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
        let Handler { part, budget, measured, seen } = self.handlers.get_mut(&(actor_type, kind))?;
        let limit = measured.time.max(budget.time) * 4 + Span::micros(5);
        measured.time += (took.min(limit) - measured.time) / 8;
        *seen = true;
        part.map(|_| budget.time)
    }

    /// One actor's turns in a batch have logged this much. Large turns that are rare soon leave the estimate again.
    #[inline]
    pub(in crate::leader) fn observe_bytes(
        &mut self,
        actor_type: ActorType,
        turns: &[PlannedTurn],
        bytes: usize,
    ) {
        if bytes <= BYTE_BUDGET_DEFAULT * turns.len() && !self.watches_bytes {
            return;
        }
        for turn in turns {
            let kind = turn.cause.kind().unwrap_or(Self::OTHER);
            let Some(Handler { budget, measured, .. }) = self.handlers.get_mut(&(actor_type, kind)) else {
                continue;
            };
            let before = measured.bytes.max(budget.bytes) as usize;
            measured.bytes =
                ((before * 7 + (bytes / turns.len()).min(before * 64 + BYTE_BUDGET_DEFAULT)) / 8) as u32;
            self.watches_bytes |= measured.bytes / 4 > budget.bytes;
        }
    }

    /// An estimate so high that everything is refused would never be measured again.
    pub(in crate::leader) fn fade(&mut self) {
        for Handler { budget, measured, seen, .. } in self.handlers.values_mut() {
            if !std::mem::take(seen) {
                *measured =
                    Cost { time: budget.time.max(measured.time * 3 / 4), bytes: measured.bytes / 4 * 3 };
            }
        }
        self.watches_bytes = self.handlers.values().any(|it| it.measured.bytes / 4 > it.budget.bytes);
    }
}
