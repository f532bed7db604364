//! What each handler declares, and what it has really been taking.
//!
//! An ordinary handler has one estimate for all actors of its type. A safety handler has one for each actor, since a
//! zone's stops come together, and one slow machine must not get those of its neighbours refused. One that has been
//! far over its budget is *slow*: slow ones together reserve only a small part of their worker beyond that.

use rustc_hash::FxHashMap;

use crate::{
    ActorType, BYTE_BUDGET_DEFAULT, Kind, Part, Program, Span,
    job::{BatchActor, LARGE_STATE_BYTES, PlannedTurn, SaveTime},
    leader::context::View,
    state::shrink,
};

/// The runtime's own share of a turn on the worker.
const OVERHEAD: Span = Span(400);
const OVERHEAD_IN_RUN: Span = Span(50);
/// For turns that declare no budget.
const DEFAULT_BUDGET: Span = Span::micros(2);
/// Saving a kibibyte of a type's state takes this long until it has been timed.
const KIB_SAVED_GUESS: Span = Span::micros(3);
/// The mean time of a save is taken over about this much saving.
const SAVES_AVERAGED: Span = Span::millis(16);
/// The worst recent estimate of a save is forgotten in about this many fades.
const WORST_SAVE_FADES: i64 = 32;
/// A safety handler is slow if it has been over its budget by more than this, which cold caches do not explain.
const SLOW_FROM: Span = Span::micros(100);

/// What one turn is planned with.
#[derive(Clone, Copy, Debug, Default)]
pub(in crate::leader) struct Cost {
    pub time: Span,
    /// The part of that which its handler has lately left unused, in nanoseconds.
    pub spare_nanos: u32,
    /// That it writes and sends.
    pub bytes: u32,
    /// To serialize its actor's state, if that is large, compare it with the last and keep it.
    pub saving: Span,
    /// For a slow safety handler, the part of `time` that is over its budget.
    pub excess_micros: u32,
}

impl Cost {
    pub(super) fn excess(self) -> Span {
        Span::micros(self.excess_micros.into())
    }

    #[inline]
    pub(in crate::leader) fn spare(self) -> Span {
        Span(self.spare_nanos.into())
    }

    /// Its time, for a turn of a run.
    #[inline]
    pub(in crate::leader) fn in_run(self) -> Span {
        self.time - OVERHEAD + OVERHEAD_IN_RUN
    }

    /// For a turn that shares another's save.
    pub(super) fn riding(self) -> Self {
        Self { saving: Span::ZERO, ..self }
    }

    /// For a member of a group, which shares no save and holds its actor throughout.
    pub(in crate::leader) fn alone(self) -> Self {
        Self { time: self.time + self.saving, ..self.riding() }
    }
}

#[derive(Clone, Copy, Debug)]
struct Handler {
    part: Option<Part>,
    budget: Cost,
    measured: Cost,
    /// Whether it has run since the estimates last faded.
    seen: bool,
}

impl Handler {
    fn is_over_budget(&self) -> bool {
        self.measured.time > self.budget.time || self.measured.bytes > self.budget.bytes
    }
}

/// What saving a kibibyte of one type's state takes.
///
/// A plan must hold for all the saves up to a deadline together. So it goes by the mean over about that much saving, and
/// not by the worst of a few saves, which grows with how many there are.
#[derive(Clone, Copy, Debug, Default)]
struct KibSaved {
    /// It does not fade, since an idle worker takes a turn whatever this is.
    mean: Span,
    /// How much saving the mean rests on, up to [`SAVES_AVERAGED`], and how many saves that took.
    timed: (Span, i64),
    /// Turns are planned with this recent worst of the mean, since a burst may begin with colder caches than the last
    /// one ended with.
    worst: Span,
}

impl KibSaved {
    fn is_settled(&self) -> bool {
        self.timed.0 >= SAVES_AVERAGED
    }

    fn planned(&self) -> Span {
        if self.is_settled() { self.worst } else { self.mean.max(KIB_SAVED_GUESS * 2) }
    }

    /// A thread that was preempted looks like a slow save, so one counts for at most three times the mean.
    fn observe(&mut self, SaveTime { took, bytes }: SaveTime) {
        let most = if self.timed.1 == 0 { KIB_SAVED_GUESS * 4 } else { self.mean * 3 };
        let each = (took * 1024 / bytes as i64).min(most).max(least_saving(1024));
        let weight = (self.mean * bytes as i64 / 1024).min(SAVES_AVERAGED / 2);
        let mut change = (each - self.mean) * weight.0 / SAVES_AVERAGED.0;
        if !self.is_settled() {
            self.timed = (self.timed.0 + weight, self.timed.1 + 1);
            change = (each - self.mean) / self.timed.1;
        }
        self.mean += change;
        if self.is_settled() {
            self.worst = self.worst.max(self.mean);
        }
    }
}

#[derive(Debug, Default)]
pub(in crate::leader) struct Costs {
    handlers: FxHashMap<(ActorType, Kind), Handler>,
    /// By slot, the safety handlers that have lately been over their budgets.
    slow_stops: FxHashMap<(u32, Kind), Handler>,
    /// Some handler has been logging several times more than it declares.
    watches_bytes: bool,
    kib_saved: FxHashMap<ActorType, KibSaved>,
}

/// What it takes at best to serialize a state of this size, compare it with the last and keep it.
pub(in crate::leader) fn least_saving(bytes: usize) -> Span {
    Span(bytes as i64 / 3)
}

impl Costs {
    /// Stands for turns that have no message.
    pub(in crate::leader) const OTHER: Kind = Kind(0);

    /// The part that handles this kind, if any does, and the cost to plan with.
    #[inline]
    pub(in crate::leader) fn plan(&mut self, view: View, slot: u32, kind: Kind) -> (Option<Part>, Cost) {
        let actor_type = view.state.actor_type(slot);
        let known = self.handlers.get(&(actor_type, kind)).copied();
        let Handler { part, budget, mut measured, .. } =
            known.unwrap_or_else(|| self.meet(&**view.host.program, actor_type, kind));
        let mut excess_micros = 0;
        if part == Some(Part::Latch) {
            measured = self.slow_stops.get(&(slot, kind)).map_or(budget, |own| own.measured);
            if measured.time > budget.time + SLOW_FROM {
                excess_micros = u32::try_from((measured.time - budget.time).0 / 1_000).unwrap_or(u32::MAX);
            }
        }
        let body = view.state.actors.get(&slot).filter(|_| part != Some(Part::Latch));
        let saving = self.saving(actor_type, body.map_or(0, |it| it.saved[Part::Body as usize].len()));
        let (time, bytes) = (budget.time.max(measured.time) + OVERHEAD, budget.bytes.max(measured.bytes));
        // A stop's batch goes by budgets alone.
        let spare = if part == Some(Part::Latch) { Span::ZERO } else { budget.time - measured.time };
        let spare_nanos = spare.0.clamp(0, u32::MAX.into()) as u32;
        (part, Cost { time, spare_nanos, bytes, saving, excess_micros })
    }

    #[inline]
    fn saving(&self, actor_type: ActorType, bytes: usize) -> Span {
        if bytes <= LARGE_STATE_BYTES {
            return Span::ZERO;
        }
        self.kib_saved.get(&actor_type).map_or(KIB_SAVED_GUESS, KibSaved::planned) * bytes as i64 / 1024
    }

    #[inline]
    pub(in crate::leader) fn observe_save(&mut self, batch_actor: &BatchActor) {
        if let Some(time) = batch_actor.save_time {
            self.kib_saved.entry(batch_actor.actor_type).or_default().observe(time);
        }
    }

    #[cold]
    fn meet(&mut self, program: &dyn Program, actor_type: ActorType, kind: Kind) -> Handler {
        let spec = program.handler(actor_type, kind);
        let bytes = u32::try_from(program.byte_budget(actor_type, kind)).unwrap_or(u32::MAX);
        let budget = Cost { time: spec.map_or(DEFAULT_BUDGET, |spec| spec.budget), bytes, ..Cost::default() };
        let handler = Handler { part: spec.map(|spec| spec.part), budget, measured: budget, seen: false };
        // Unknown kinds come from senders, who must not be able to fill this table.
        if spec.is_some() || kind == Self::OTHER {
            self.handlers.insert((actor_type, kind), handler);
        }
        handler
    }

    /// Changes the estimate that this actor's turns of this kind are planned with.
    #[inline]
    fn revise(
        &mut self,
        actor: &BatchActor,
        kind: Kind,
        change: impl FnOnce(&mut Handler),
    ) -> Option<Handler> {
        let shared = self.handlers.get_mut(&(actor.actor_type, kind))?;
        if shared.part != Some(Part::Latch) {
            change(shared);
            return Some(*shared);
        }
        let key = (actor.actor.slot, kind);
        let known = self.slow_stops.get(&key).copied();
        let mut own = known.unwrap_or(*shared);
        change(&mut own);
        if known.is_some() || own.is_over_budget() {
            self.slow_stops.insert(key, own);
        }
        Some(own)
    }

    /// A thread that was preempted looks like a slow handler, so no one turn moves the estimate far.
    /// Gives the budget, if one was declared.
    pub(in crate::leader) fn observe(&mut self, actor: &BatchActor, kind: Kind, took: Span) -> Option<Span> {
        let Handler { part, budget, .. } =
            self.revise(actor, kind, |Handler { budget, measured, seen, .. }| {
                let limit = measured.time.max(budget.time) * 4 + Span::micros(5);
                measured.time += (took.min(limit) - measured.time) / 8;
                *seen = true;
            })?;
        part.map(|_| budget.time)
    }

    /// One actor's turns in a batch have logged this much. Large turns that are rare soon leave the estimate again.
    #[inline]
    pub(in crate::leader) fn observe_bytes(
        &mut self,
        actor: &BatchActor,
        turns: &[PlannedTurn],
        bytes: usize,
    ) {
        if bytes <= BYTE_BUDGET_DEFAULT * turns.len() && !self.watches_bytes {
            return;
        }
        for turn in turns {
            let kind = turn.cause.kind().unwrap_or(Self::OTHER);
            let revised = self.revise(actor, kind, |Handler { budget, measured, .. }| {
                let before = measured.bytes.max(budget.bytes) as usize;
                measured.bytes =
                    ((before * 7 + (bytes / turns.len()).min(before * 64 + BYTE_BUDGET_DEFAULT)) / 8) as u32;
            });
            self.watches_bytes |= revised.is_some_and(|it| it.measured.bytes / 4 > it.budget.bytes);
        }
    }

    /// An estimate so high that everything is refused would never be measured again.
    pub(in crate::leader) fn fade(&mut self) {
        for Handler { budget, measured, seen, .. } in
            self.handlers.values_mut().chain(self.slow_stops.values_mut())
        {
            if !std::mem::take(seen) {
                (measured.time, measured.bytes) =
                    (budget.time.max(measured.time * 3 / 4), measured.bytes / 4 * 3);
            }
        }
        self.slow_stops.retain(|_, own| own.is_over_budget());
        shrink(&mut self.slow_stops);
        let mut all = self.handlers.values().chain(self.slow_stops.values());
        self.watches_bytes = all.any(|it| it.measured.bytes / 4 > it.budget.bytes);
        self.kib_saved.values_mut().for_each(|it| it.worst += (it.mean - it.worst) / WORST_SAVE_FADES);
    }
}
