//! Logs what a batch of turns did, or lets them vanish.

use std::ops::Range;

use super::{
    Executor, Failed,
    compile::Compiler,
    jobs::{self, Class, Running},
    plain, spawns,
};
use crate::{
    Address, Instant, Letter, Part, Reason, Span,
    cache::{AHEAD_MAX, Prefetch, fetch},
    job::{Batch, PlannedTurn, TurnEnd, run::Run},
    leader::{
        context::{Context, View},
        group::Participant,
        log::{LogWriter, UNIT_BYTES_MAX},
        owed::Again,
        rules::RuleGate,
        schedule::{Costs, LONG_TURN, Schedule, Work},
        staged::{HeldActor, Staging},
    },
    program::Effect,
    state::{Op, State},
    stream::{MessageId, Outbound, Status, StreamKey},
};

/// A unit that has grown beyond this is not kept for the next batch.
const SPARE_OPS_MAX: usize = 64;

/// One actor's turns in a batch, as changes.
#[derive(Default)]
pub(super) struct Unit {
    pub slot: u32,
    pub items: Vec<u64>,
    pub ops: Vec<Op>,
    pub delivered: Vec<(MessageId, Status)>,
    /// The outcomes of messages that failed between its turns.
    pub failed: Vec<Op>,
    /// The most that rules will add to its entry.
    pub rule_bytes: usize,
    /// The round, if it is a group member's provisional turn.
    pub round: Option<u32>,
}

/// Units that go into one entry. There, neighbours in a stream share one outcome, whichever actors they were for.
pub(in crate::leader) struct Bundle {
    ops: Vec<Op>,
    delivered: Vec<(MessageId, Status)>,
    /// They must follow the rest in its entry.
    pub failed: Vec<Op>,
    bytes: usize,
}

/// What a batch has to log.
#[derive(Default)]
struct Changes {
    bundles: Vec<Bundle>,
    /// Each is too large for an entry.
    large: Vec<Unit>,
    /// Each may be, with what rules remember of it.
    heavy: Vec<Unit>,
}

impl Unit {
    /// Apart from what rules add.
    pub(super) fn bytes(&self) -> usize {
        self.ops.iter().chain(&self.failed).map(Op::bytes).sum::<usize>()
            + Op::OVERHEAD * self.delivered.len()
    }
}

impl Changes {
    /// The unit takes `own` bytes, and its batch has about so many `ops`. A small unit keeps its buffers for the next.
    fn add(&mut self, (unit, own): (&mut Unit, usize), (ops, turns): (usize, usize), bundle_bytes: usize) {
        if own > UNIT_BYTES_MAX || unit.round.is_none() && own + unit.rule_bytes > UNIT_BYTES_MAX {
            unit.ops.extend(decisions(std::mem::take(&mut unit.delivered)));
            return if own > UNIT_BYTES_MAX { &mut self.large } else { &mut self.heavy }
                .push(std::mem::take(unit));
        }
        let own = own + unit.rule_bytes;
        if self.bundles.last().is_none_or(|bundle| bundle.bytes + own > bundle_bytes) {
            let room = |all: usize| all.min(UNIT_BYTES_MAX / Op::OVERHEAD);
            self.bundles.push(Bundle {
                ops: Vec::with_capacity(room(ops)),
                delivered: Vec::with_capacity(room(turns)),
                failed: Vec::new(),
                bytes: 0,
            });
        }
        let bundle = self.bundles.last_mut().expect("there is one now");
        bundle.ops.append(&mut unit.ops);
        bundle.delivered.append(&mut unit.delivered);
        if !unit.failed.is_empty() {
            bundle.failed.append(&mut unit.failed);
        }
        bundle.bytes += own;
    }
}

/// A batch that has come back, while its turns become changes.
pub(in crate::leader) struct Returned {
    job: Running,
    /// Its turns are sorted by actor.
    batch: Batch,
    redos: Vec<PlannedTurn>,
    bundle_bytes: usize,
    /// The first turn of the next actor.
    next: usize,
    unit: Unit,
    changes: Changes,
    /// Other turns have taken the room for the actors that it spawned.
    is_crowded_out: bool,
}

/// The components that turns are judged and compiled by.
pub(in crate::leader) struct Lent<'a> {
    pub schedule: &'a mut Schedule,
    pub costs: &'a mut Costs,
    pub outbound: &'a mut Outbound,
    pub rules: &'a RuleGate,
    pub participant: &'a Participant,
}

impl Returned {
    pub(in crate::leader) fn job(&self) -> u64 {
        self.job.number
    }

    pub(in crate::leader) fn slot_of(&self, batch_actor: u16) -> u32 {
        self.job.slots[usize::from(batch_actor)]
    }

    /// Learns from the mean time of each handler in a run.
    pub(in crate::leader) fn observe_run(&self, cx: &mut Context, costs: &mut Costs, run: &Run) {
        cx.host.net.load.observe_turns(run.ran);
        for (handler, &(took, count)) in (0..).zip(&run.took).filter(|(_, it)| it.1 > 0) {
            let turn = run.plan.turns.iter().find(|it| it.handler == handler).expect("it has run");
            let (actor, mean) = (&self.batch.actors[usize::from(turn.batch_actor)], took / count.into());
            if let Some(budget) = costs.observe(actor, turn.kind, mean) {
                cx.host.handlers.observe(cx.host.net.now(), budget, mean);
            }
        }
    }

    /// Whether each handler has returned in time.
    pub(in crate::leader) fn has_run_all(&self) -> bool {
        self.batch.turns.iter().all(|turn| matches!(turn.end, TurnEnd::Ran { .. }))
    }

    /// Takes out the outcomes of its `count` plain messages, if all are delivered and the batch fits one entry.
    pub(in crate::leader) fn take_plain(&mut self, state: &State, count: usize) -> bool {
        let Changes { bundles, heavy, large } = &mut self.changes;
        let ([Bundle { delivered, .. }], [], []) = (&mut bundles[..], &heavy[..], &large[..]) else {
            return false;
        };
        let is_admitted = |(id, _): &mut (MessageId, Status)| id.seq < state.inbox.end(id.stream);
        let admitted: Vec<_> = delivered.extract_if(.., is_admitted).collect();
        let are_all = delivered.len() == count;
        if are_all {
            delivered.clear();
        }
        delivered.extend(admitted);
        are_all
    }

    /// The next actor's turns.
    #[inline]
    pub(in crate::leader) fn next_actor(&mut self) -> Option<Range<usize>> {
        let (first, turns) = (self.next, &self.batch.turns[self.next..]);
        self.next += turns.chunk_by(|a, b| a.batch_actor == b.batch_actor).next()?.len();
        Some(first..self.next)
    }

    /// The item of this turn, if its job passed it over as expired.
    #[inline]
    pub(in crate::leader) fn expired(&self, at: usize) -> Option<u64> {
        let turn = &self.batch.turns[at];
        matches!(turn.end, TurnEnd::Expired).then_some(turn.item)
    }

    /// The actor of a long turn, and when that began.
    pub(in crate::leader) fn long_turn(&self) -> Option<(u32, Instant)> {
        (self.job.class == Class::Long).then(|| (self.job.slots[0], self.job.started))
    }

    /// Changes that may need an entry of their own, each with the items that they deliver. A stop's cannot wait to be
    /// logged in pieces.
    pub(in crate::leader) fn take_heavy(&mut self) -> impl Iterator<Item = (Vec<Op>, Vec<u64>)> + use<> {
        let Changes { heavy, large, .. } = &mut self.changes;
        if self.batch.part == Part::Latch {
            heavy.append(large);
        }
        std::mem::take(heavy).into_iter().map(|unit| (unit.ops, unit.items))
    }

    pub(in crate::leader) fn take_bundles(&mut self) -> Vec<Bundle> {
        std::mem::take(&mut self.changes.bundles)
    }
}

impl Bundle {
    /// Makes room for it in the open entry, and gives what is to be appended.
    pub(in crate::leader) fn fit(self, log: &mut LogWriter) -> impl Iterator<Item = Op> + use<> {
        self.ops.iter().for_each(|op| log.state().prefetch(op));
        log.make_room_deciding(self.bytes, self.delivered.iter().map(|(id, _)| *id));
        self.ops.into_iter().chain(decisions(self.delivered))
    }
}

impl Executor {
    /// Adds one actor's turns to the changes. False if they may not count.
    #[inline]
    pub(in crate::leader) fn compile_turns(
        &mut self,
        cx: &mut Context,
        lent: Lent,
        returned: &mut Returned,
        turns: Range<usize>,
    ) -> bool {
        let Returned { job, batch, redos, bundle_bytes, unit, changes, is_crowded_out, .. } = returned;
        let (Lent { schedule, costs, outbound, rules, participant }, turns) = (lent, &batch.turns[turns]);
        let batch_actor = &mut batch.actors[turns[0].batch_actor];
        costs.observe_save(batch_actor);
        // From a handler's first failure on, a job undoes each alone, so its actor's turns can still share one.
        let is_first_failure = (batch_actor.failed_kind.is_some() || batch_actor.is_wary)
            && self.note_failure(cx.host.net.now(), batch_actor, turns.len());
        if batch_actor.suspects > 0 && !is_first_failure {
            self.occupancy(batch_actor.actor.slot).suspect_turns[batch.part as usize] = batch_actor.suspects;
        }
        if batch_actor.shedding_failed {
            self.occupancy(batch_actor.actor.slot).fails_reports = true;
        }
        let mut compiler = Compiler { executor: self, job, schedule, rules, participant, outbound };
        let redo = batch.redone.iter().position(|&ahead| ahead == turns[0].batch_actor).map(|at| &redos[at]);
        let spawns = |turn: &PlannedTurn| matches!(&turn.end, TurnEnd::Ran { effects, .. } if spawns::count(&batch.effects[effects.clone()]) > 0);
        if !(*is_crowded_out && turns.iter().chain(redo).any(spawns))
            && compiler.may_count(cx, batch_actor, turns)
            && compiler.compile(cx, batch_actor, turns, &batch.effects, unit).is_some()
            && redo.is_none_or(|redo| {
                compiler.add_redo(cx, &mut batch.actors[redo.batch_actor], redo, &batch.effects, unit)
            })
        {
            let bytes = unit.bytes();
            if !unit.failed.is_empty() && bytes + unit.rule_bytes > UNIT_BYTES_MAX {
                let actor = self.occupancy(unit.slot);
                (actor.live[Part::Body as usize], actor.suspect_turns[Part::Body as usize]) =
                    (None, turns.len() as u32);
                return false;
            }
            costs.observe_bytes(&batch.actors[turns[0].batch_actor], turns, bytes);
            if let TurnEnd::Ran { started, .. } = turns[0].end
                && cx.host.net.now() - started > LONG_TURN
                && bytes <= UNIT_BYTES_MAX
            {
                self.late_sends.note(cx.now, unit.slot, cx.timeline.at(started).upper, &unit.ops);
            }
            let ops = batch.actors.len().min(batch.turns.len()) + batch.effects.len();
            changes.add((unit, bytes), (ops, batch.turns.len()), *bundle_bytes);
            return true;
        }
        false
    }

    /// All that a run's turns change, and its size, if they may all count.
    pub(in crate::leader) fn compile_run(
        &mut self,
        cx: &mut Context,
        Lent { schedule, costs, outbound, rules, participant }: Lent,
        returned: &mut Returned,
        run: &Run,
    ) -> Option<(Vec<Op>, usize)> {
        let (mut actors, mut bytes) = (0, 0);
        for actor in returned.batch.actors.iter().filter(|it| it.ran) {
            // An ordinary turn is ordered before a stop that it did not see, so it must have begun before it.
            if self.actors.get(&actor.actor.slot)?.stopped_at.is_some_and(|at| at < run.ended) {
                return None;
            }
            (actors, bytes) = (actors + 1, bytes + Op::OVERHEAD + actor.delta.as_ref()?.bytes());
        }
        self.runner.observe(run, actors, bytes);
        let mut are_all_in = true;
        while are_all_in && let Some(turns) = returned.next_actor() {
            let lent = Lent { schedule, costs, outbound, rules, participant };
            are_all_in = self.compile_turns(cx, lent, returned, turns);
        }
        let Changes { mut bundles, large, heavy } = std::mem::take(&mut returned.changes);
        if !are_all_in || !large.is_empty() || !heavy.is_empty() {
            return None;
        }
        let (mut ops, mut bytes) = bundles.pop().map_or_else(Default::default, |it| (it.ops, it.bytes));
        ops.reserve(actors);
        for state in returned.batch.actors.iter_mut().filter_map(|it| self.take_state(it, Part::Body, true)) {
            bytes += state.bytes();
            ops.push(state);
        }
        let recorded =
            returned.batch.turns.iter().fold(Span::ZERO, |sum, it| sum + it.end.took() + it.shedding);
        cx.host.counters.handler_time[cx.pool as usize] += run.ended - run.began - recorded;
        Some((ops, bytes))
    }

    /// The actors that a run has not reached are as they were, and need not be loaded again.
    pub(in crate::leader) fn keep_unrun(&mut self, returned: &mut Returned) {
        for actor in returned.batch.actors.iter_mut().filter(|it| !it.ran) {
            if let Some(occupancy) = self.actors.get_mut(&actor.actor.slot) {
                occupancy.live[Part::Body as usize] = actor.live.take().map(|live| (actor.version, live));
            }
        }
    }
}

impl Executor {
    /// `None` for a batch that had been written off.
    pub(in crate::leader) fn take_back(
        &mut self,
        cx: &mut Context,
        schedule: &mut Schedule,
        outbound: &Outbound,
        staging: &Staging,
        mut batch: Batch,
        bundle_bytes: usize,
    ) -> Option<Returned> {
        let Some(job) = self.take_job(batch.number) else {
            self.plain.take_first_number(batch.number);
            self.forgive(cx, schedule, &batch);
            return None;
        };
        cx.host.net.load.observe_turns(batch.turns.len());
        batch.weigh_sends(&mut cx.host.net.shedder);
        if job.class == Class::Short && batch.turns.iter().all(|turn| turn.end.took() <= LONG_TURN) {
            let waited = cx.host.net.now() - job.started - job.cost * 2;
            cx.host.net.load.observe_job(waited);
            schedule.note_wait(cx.now.upper, job.number, cx.host.net.now() - job.started - job.likely);
        }
        prefetch_batch(cx.view(), schedule, outbound, &batch);
        let redos = batch.turns.split_off(batch.turns.len() - batch.redone.len());
        if !batch.turns.is_sorted_by_key(|turn| turn.batch_actor) {
            batch.turns.sort_by_cached_key(|turn| turn.batch_actor as u32);
        }
        let (changes, unit, next) = (Changes::default(), std::mem::take(&mut self.spare_unit), 0);
        let is_crowded_out = !self.spawns.fit(cx.state(), staging, spawns::count(&batch.effects));
        Some(Returned { job, batch, redos, bundle_bytes, next, unit, changes, is_crowded_out })
    }

    /// Gives its plain turns the numbers of their items, if they have been admitted.
    pub(in crate::leader) fn renumber(&mut self, Returned { job, batch, changes, .. }: &mut Returned) {
        let Some(first) = self.plain.take_first_number(job.number) else { return };
        let units = changes.heavy.iter_mut().chain(&mut changes.large).flat_map(|unit| &mut unit.items);
        let numbers = batch.turns.iter_mut().map(|turn| &mut turn.item).chain(&mut job.items).chain(units);
        numbers.for_each(|number| plain::renumber(number, first));
    }

    /// Frees the worker, and the actors whose turns have been logged. Gives those that are to be logged in pieces.
    pub(in crate::leader) fn release_job(
        &mut self,
        cx: &mut Context,
        schedule: &mut Schedule,
        Returned { job, batch, changes, unit, .. }: Returned,
    ) -> Vec<(Vec<Op>, HeldActor)> {
        if unit.ops.is_empty() && unit.ops.capacity() <= SPARE_OPS_MAX {
            self.spare_unit = unit;
        }
        let staged = changes.large;
        staged.iter().flat_map(|unit| &unit.items).for_each(|&item| schedule.await_log(item));
        let sends = batch.effects.iter().filter(|effect| matches!(effect, Effect::Send { .. })).count();
        schedule.expect_reports(sends);
        schedule.release(job.number);
        let mut done = job.items;
        done.retain(|item| {
            plain::place_of(*item).is_none() && !staged.iter().any(|unit| unit.items.contains(item))
        });
        jobs::put_back_running(cx, schedule, &done);
        for &slot in job.slots.iter().filter(|&&slot| staged.iter().all(|unit| unit.slot != slot)) {
            self.vacate(cx, schedule, slot, batch.part);
        }
        let since = cx.now.upper;
        staged
            .into_iter()
            .map(|Unit { slot, items, ops, round, .. }| (ops, HeldActor { slot, items, round, since }))
            .collect()
    }
}

fn prefetch_batch(view: View, schedule: &Schedule, outbound: &Outbound, batch: &Batch) {
    let items = batch.turns.iter().map(|turn| turn.item).take_while(|&it| plain::place_of(it).is_none());
    items.filter_map(|item| schedule.get(item)).for_each(fetch);
    batch.actors.iter().for_each(|batch_actor| batch_actor.saved.prefetch());
    let streams = batch.effects.iter().take(AHEAD_MAX).filter_map(|effect| match effect {
        Effect::Send { letter: letter @ Letter { to: Address::Actor(to), .. }, terms, .. } => {
            Some(StreamKey::to_actor(*to, letter, terms))
        }
        _ => None,
    });
    for stream in streams.clone() {
        outbound.prefetch_stream(stream);
        view.state.outbox.prefetch(stream);
    }
    for stream in streams {
        outbound.prefetch_end(stream);
        view.state.outbox.prefetch_end(stream);
    }
}

/// Learns from how a turn went, and gives it if it failed.
#[inline]
pub(in crate::leader) fn review_turn(
    cx: &mut Context,
    schedule: &Schedule,
    costs: &mut Costs,
    returned: &Returned,
    at: usize,
) -> Option<Failed> {
    let turn = &returned.batch.turns[at];
    let batch_actor = &returned.batch.actors[turn.batch_actor];
    let kind = turn.cause.kind().unwrap_or(Costs::OTHER);
    if let TurnEnd::Ran { .. } | TurnEnd::Overran { .. } = turn.end
        && let Some(budget) = costs.observe(batch_actor, kind, turn.end.took() + turn.shedding)
    {
        cx.host.handlers.observe(cx.host.net.now(), budget, turn.end.took());
    }
    match &turn.end {
        TurnEnd::NotRun | TurnEnd::Expired | TurnEnd::Ran { .. } | TurnEnd::FailedAfterOthers(_) => None,
        TurnEnd::Overran { took } => {
            let item = schedule.get(turn.item)?;
            let is_to_blame = *took > jobs::time_allowed(item.cost) && returned.job.overrun.is_proven();
            let fails = match item.message() {
                Some((_, inbound)) => turn.until == inbound.message.expires() && is_to_blame,
                // It would be given a fresh deadline at once, and overrun that too.
                None => matches!(item.work, Work::Alarm { .. }),
            };
            let why = || format!("it took {took:?} and passed the deadline").into();
            let reason = if is_to_blame { Reason::HandlerFailed(why()) } else { Reason::Expired };
            fails.then_some(Failed { item: turn.item, reason, again: Again::Later })
        }
        TurnEnd::Failed(error) => {
            cx.host.counters.failed_turns += 1;
            Some(Failed {
                item: turn.item,
                reason: Reason::HandlerFailed(error.clone()),
                again: Again::Later,
            })
        }
    }
}

fn decisions(mut delivered: Vec<(MessageId, Status)>) -> Vec<Op> {
    delivered.sort_unstable_by(|(a, _), (b, _)| {
        if a.stream == b.stream { a.seq.cmp(&b.seq) } else { a.stream.cmp(&b.stream) }
    });
    let mut ops = Vec::new();
    for (id, status) in delivered {
        if let Some(Op::Decide { first, count, status: shared }) = ops.last_mut()
            && (first.stream, first.seq + u64::from(*count)) == (id.stream, id.seq)
            && shared.absorb(&status)
        {
            *count += 1;
        } else {
            ops.push(Op::Decide { first: id, count: 1, status });
        }
    }
    ops
}
