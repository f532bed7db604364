//! Logs what a batch of turns did, or lets them vanish.

use std::{ops::Range, sync::Arc};

use super::{
    Leading,
    log::UNIT_BYTES_MAX,
    owed::Again,
    schedule::{Costs, Item, Work},
    staged::HeldActor,
    workers::{Class, Running},
};
use crate::{
    Address, Instant, Part, Reason,
    cache::{Prefetch, fetch},
    history,
    job::{Batch, BatchActor, PlannedTurn, TurnEnd},
    program::Effect,
    rules::Gate,
    state::{Author, FragmentQueue, Life, Op, Provisional},
    stream::{Message, MessageId, Status, StreamKey},
};

/// One actor's turns in a batch, as changes.
#[derive(Default)]
struct Unit {
    slot: u32,
    items: Vec<u64>,
    ops: Vec<Op>,
    delivered: Vec<(MessageId, Status)>,
    /// The most that rules will add to its entry.
    rule_bytes: usize,
    /// The round, if it is a group member's provisional turn.
    round: Option<u32>,
}

/// Units that go into one entry. There, neighbours in a stream share one outcome, whichever actors they were for.
struct Bundle {
    ops: Vec<Op>,
    delivered: Vec<(MessageId, Status)>,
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
    fn bytes(&self) -> usize {
        self.ops.iter().map(Op::bytes).sum::<usize>() + Op::OVERHEAD * self.delivered.len()
    }
}

impl Changes {
    /// Leaves a small unit its buffers, for the next.
    fn add(&mut self, unit: &mut Unit, turns: usize, bundle_bytes: usize) {
        let own = unit.bytes();
        if own > UNIT_BYTES_MAX || unit.round.is_none() && own + unit.rule_bytes > UNIT_BYTES_MAX {
            unit.ops.extend(decisions(std::mem::take(&mut unit.delivered)));
            return if own > UNIT_BYTES_MAX { &mut self.large } else { &mut self.heavy }
                .push(std::mem::take(unit));
        }
        let own = own + unit.rule_bytes;
        if self.bundles.last().is_none_or(|bundle| bundle.bytes + own > bundle_bytes) {
            let room = turns.min(UNIT_BYTES_MAX / Op::OVERHEAD / 2);
            self.bundles.push(Bundle {
                ops: Vec::with_capacity(room),
                delivered: Vec::with_capacity(room),
                bytes: 0,
            });
        }
        let bundle = self.bundles.last_mut().expect("there is one now");
        bundle.ops.append(&mut unit.ops);
        bundle.delivered.append(&mut unit.delivered);
        bundle.bytes += own;
    }
}

impl Leading<'_> {
    pub(crate) fn handle_batch(&mut self, mut batch: Batch) {
        let Some(at) = self.leader.jobs.iter().position(|job| job.number == batch.number) else {
            return self.forgive(&batch);
        };
        let job = self.leader.jobs.remove(at);

        self.host.net.load.observe_turns(batch.turns.len());
        self.prefetch_batch(&batch);
        let redos = batch.turns.split_off(batch.turns.len() - batch.redone.len());
        batch.turns.sort_by_cached_key(|turn| turn.batch_actor as u32);
        let (mut changes, mut unit) = (Changes::default(), Unit::default());
        let bundle_bytes = self.bundle_bytes(batch.part);
        for turns in batch.turns.chunk_by(|a, b| a.batch_actor == b.batch_actor) {
            let batch_actor = &mut batch.actors[turns[0].batch_actor];
            turns.iter().for_each(|turn| self.review(batch_actor, turn));
            if batch_actor.suspects > 0 {
                self.occupancy(batch_actor.actor.slot).suspect_turns[batch.part as usize] =
                    batch_actor.suspects;
            }
            if batch_actor.shedding_failed {
                self.occupancy(batch_actor.actor.slot).fails_reports = true;
            }
            let redo =
                batch.redone.iter().position(|&ahead| ahead == turns[0].batch_actor).map(|at| &redos[at]);
            if self.may_count(&job, batch_actor, turns)
                && self.compile(&job, batch_actor, turns, &batch.effects, &mut unit).is_some()
                && redo.is_none_or(|redo| {
                    self.add_redo(&job, &mut batch.actors[redo.batch_actor], redo, &batch.effects, &mut unit)
                })
            {
                let actor_type = batch.actors[turns[0].batch_actor].actor_type;
                self.leader.costs.observe_bytes(actor_type, turns, unit.bytes());
                changes.add(&mut unit, batch.turns.len(), bundle_bytes);
            }
        }
        let mut staged = changes.large;
        if batch.part == Part::Latch {
            changes.heavy.append(&mut staged);
        }
        changes.heavy.into_iter().for_each(|unit| self.log_deliveries(unit.ops, &unit.items));
        for (at, Bundle { ops, delivered, bytes }) in changes.bundles.into_iter().enumerate() {
            if at > 0 && bundle_bytes < UNIT_BYTES_MAX {
                self.with_log(|_, log, _| log.seal_early());
            }
            ops.iter().for_each(|op| self.state.prefetch(op));
            self.with_log(|_, log, _| log.make_room_deciding(bytes, delivered.iter().map(|(id, _)| *id)));
            ops.into_iter().chain(decisions(delivered)).for_each(|op| self.log(op));
        }
        staged.iter().flat_map(|unit| &unit.items).for_each(|&item| self.leader.agenda.await_log(item));
        let sends = batch.effects.iter().filter(|effect| matches!(effect, Effect::Send { .. })).count();
        self.leader.agenda.expect_reports(sends);
        self.leader.agenda.release(job.number);
        let began = self.leader.timeline.at(job.started).upper;
        if job.class == Class::Long {
            self.note_held(job.slots[0], began);
        }
        let mut done = job.items;
        done.retain(|item| !staged.iter().any(|unit| unit.items.contains(item)));
        self.put_back_running(&done);
        for &slot in job.slots.iter().filter(|&&slot| staged.iter().all(|unit| unit.slot != slot)) {
            self.vacate(slot, batch.part);
        }
        for Unit { slot, items, ops, round, .. } in staged {
            self.leader.eager |= self.leader.staging.add_turns(
                &mut self.leader.agenda,
                ops,
                HeldActor { slot, items, round, since: self.now.upper },
            );
        }
        if batch.part == Part::Body {
            self.with_log(|leader, log, host| {
                if host.net.window.is_short() && log.open_bytes() > host.net.window.size() / 2 {
                    log.seal();
                } else if leader.intake.has_waiting() {
                    log.seal_before_next_batch();
                }
            });
        }
    }

    /// Its turns' last piece has been logged.
    pub(super) fn finish_turns(&mut self, ops: Vec<Op>, HeldActor { slot, items, round, since }: HeldActor) {
        self.note_held(slot, since);
        if items.iter().all(|&item| self.leader.agenda.get(item).is_some() && self.round_of(item) == round) {
            let assemble = Op::Assemble { queue: FragmentQueue::Turns, whole: Some(ops) };
            self.log_deliveries(vec![assemble], if round.is_none() { &items } else { &[] });
        } else {
            routed!(self, cx => self.leader.staging.drop_pieces(&mut cx.log));
        }
        self.put_back_running(&items);
        self.vacate(slot, Part::Body);
    }

    /// Frees the actor of an accepted message from a turn that is being logged, if that can wait no longer.
    pub(super) fn make_way_from_staged(&mut self, number: u64) {
        let undone = routed!(self, cx => self.leader.staging.give_way(cx, &mut self.leader.agenda, number));
        if let Some(HeldActor { slot, since, .. }) = undone {
            self.note_held(slot, since);
            self.occupancy(slot).live[Part::Body as usize] = None;
            self.vacate(slot, Part::Body);
        }
    }

    fn prefetch_batch(&self, batch: &Batch) {
        batch.turns.iter().filter_map(|turn| self.leader.agenda.get(turn.item)).for_each(fetch);
        batch.actors.iter().for_each(|batch_actor| batch_actor.saved.prefetch());
        for effect in &batch.effects {
            if let Effect::Send { letter, terms, .. } = effect
                && let Address::Actor(to) = letter.to
            {
                let stream = StreamKey::to_actor(to, letter, terms);
                letter.payload.prefetch();
                self.leader.outbound.prefetch(stream, 0);
                self.state.outbox.prefetch_end(stream);
            }
        }
    }

    /// Adds the provisional turn that was run again after a unit's turns. They cannot count without it.
    fn add_redo(
        &mut self,
        job: &Running,
        batch_actor: &mut BatchActor,
        turn: &PlannedTurn,
        effects: &[Effect],
        unit: &mut Unit,
    ) -> bool {
        let (slot, turns, mut redo) = (batch_actor.actor.slot, std::slice::from_ref(turn), Unit::default());
        let stands = self.occupancy(slot).provisional == Some(turn.item)
            && self.may_count(job, batch_actor, turns)
            && self.compile(job, batch_actor, turns, effects, &mut redo).is_some()
            && unit.bytes() + unit.rule_bytes + redo.bytes() <= UNIT_BYTES_MAX;
        if stands {
            unit.ops.append(&mut redo.ops);
        } else {
            let actor = self.occupancy(slot);
            (actor.redoable_in, actor.live[Part::Body as usize]) = (None, None);
        }
        stands
    }

    /// Learns from how a turn went, and acts on one that failed.
    fn review(&mut self, batch_actor: &BatchActor, turn: &PlannedTurn) {
        let kind = turn.cause.kind().unwrap_or(Costs::OTHER);
        if let TurnEnd::Ran { .. } | TurnEnd::Overran { .. } = turn.end
            && let Some(budget) =
                self.leader.costs.observe(batch_actor.actor_type, kind, turn.end.took() + turn.shedding)
        {
            self.host.handlers.observe(self.host.net.now(), budget, turn.end.took());
        }
        match &turn.end {
            TurnEnd::NotRun | TurnEnd::Ran { .. } => {}
            TurnEnd::Overran { took } => {
                let is_to_blame = |item: &Item| match item.message() {
                    Some((_, inbound)) => turn.until == inbound.message.expires() && *took > item.cost * 2,
                    // It would be given a fresh deadline at once, and overrun that too.
                    None => matches!(item.work, Work::Alarm { .. }),
                };
                if self.leader.agenda.get(turn.item).is_some_and(is_to_blame) {
                    let why = format!("it took {took:?} and passed the deadline").into();
                    self.fail_turn(turn.item, Reason::HandlerFailed(why), Again::Later);
                }
            }
            TurnEnd::Failed(error) => {
                self.host.counters.failed_turns += 1;
                self.fail_turn(turn.item, Reason::HandlerFailed(error.clone()), Again::Later);
            }
        }
    }

    /// Whether the world still is as these turns assumed.
    fn may_count(&self, job: &Running, batch_actor: &BatchActor, turns: &[PlannedTurn]) -> bool {
        // An ordinary turn is ordered before a stop that it did not see, so it must have begun before it.
        let stopped_at = self.leader.actors.get(&batch_actor.actor.slot).and_then(|actor| actor.stopped_at);
        let stopped_at = stopped_at.filter(|_| job.part() == Part::Body).unwrap_or(Instant::NEVER);
        let stands = |turn: &PlannedTurn| {
            let TurnEnd::Ran { started, ended, .. } = turn.end else { return true };
            let Some(item) = self.leader.agenda.get(turn.item) else { return false };
            let gate_holds = match item.work.seen().zip(item.footprint.as_deref()) {
                Some(((from, message), footprint)) if stopped_at != Instant::NEVER => {
                    let (subject, at) = (self.subject_from(from, message), self.leader.timeline.at(started));
                    let gate = self.leader.rules.gate(&self.state.cells, &subject, footprint, at);
                    matches!(gate, Gate::Open { until } if until >= self.leader.timeline.at(ended).upper)
                }
                _ => true,
            };
            started <= stopped_at
                && gate_holds
                && job.round_of(turn.item).is_none_or(|round| self.round_of(turn.item) == Some(round))
        };
        // An actor can retire while a safety turn of its own is out.
        let retired = job.part() == Part::Latch && !self.state.actors.contains_key(&batch_actor.actor.slot);
        batch_actor.delta.is_some()
            && !retired
            && batch_actor.shed_at <= stopped_at
            && turns.iter().all(stands)
    }

    fn compile(
        &mut self,
        job: &Running,
        batch_actor: &mut BatchActor,
        turns: &[PlannedTurn],
        effects: &[Effect],
        unit: &mut Unit,
    ) -> Option<()> {
        let (slot, part, round) = (batch_actor.actor.slot, job.part(), job.round_of(turns[0].item));
        let state = Op::State {
            slot,
            part,
            delta: batch_actor.delta.take()?,
            tickets: batch_actor.tickets,
            whole: batch_actor.whole.take(),
        };
        // Bytes that are shared cannot be patched in place.
        (batch_actor.saved, batch_actor.latch) = Default::default();
        // A turn that may yet be undone must not leave its object.
        self.occupancy(slot).live[part as usize] =
            batch_actor.live.take().filter(|_| round.is_none()).map(|live| (batch_actor.version + 1, live));
        (unit.slot, unit.round, unit.rule_bytes) = (slot, round, 0);
        unit.items.clear();
        unit.delivered.clear();
        unit.ops.clear();
        unit.ops.push(state);
        let author =
            if part == Part::Latch { Author::Latch } else { Author::Body { saw: batch_actor.latch_version } };
        for turn in turns {
            let TurnEnd::Ran { started, ended, effects: Range { start, end } } = turn.end else { continue };
            self.host.counters.handler_time[self.leader.pool as usize] += ended - started + turn.shedding;
            let (started, ended) = (self.leader.timeline.at(started), self.leader.timeline.at(ended));
            unit.items.push(turn.item);
            unit.rule_bytes += self.rule_bytes(self.leader.agenda.get(turn.item)?);
            let item = self.leader.agenda.get_mut(turn.item)?;
            item.ran = Some((started, ended));
            let effects = &effects[start..end];
            let renews = |fired: u64| {
                effects.iter().any(|effect| matches!(effect, Effect::SetTimer { key, .. } if *key == fired))
            };
            unit.ops.extend(Self::call_off(slot, effects));
            match item.work {
                Work::Message { id, .. } => {
                    unit.delivered.push((id, Status::Delivered { from: started.upper, until: ended.lower }))
                }
                Work::Timer { key, .. } if renews(key) => {}
                _ => unit.ops.extend(item.debt().map(Self::settling)),
            }
            let (mut at, first_op, is_ruled) = (started, unit.ops.len(), item.footprint.is_some());
            if is_ruled && matches!(unit.ops.last(), Some(Op::Send { .. })) {
                // Keeps its sends apart from those of the turn before.
                unit.ops.push(Op::Nothing);
            }
            for effect in effects {
                if let Effect::NextTurn { started } = effect {
                    at = self.leader.timeline.at(*started);
                }
                self.compile_effect(effect, slot, author, at, &mut unit.ops);
            }
            if is_ruled {
                self.guard_commands(turn.item, &unit.ops[first_op..]);
            }
            if part == Part::Latch || batch_actor.sends_stop {
                self.finish_commands(self.leader.agenda.get(turn.item)?, author, &mut unit.ops, first_op);
            }
            if part == Part::Latch || history::is_recorded(&self.host.rules, &turn.cause) {
                let (whose, age) =
                    ((batch_actor.actor, part == Part::Latch), |it: &Message| ended.since(it.sent).most);
                unit.ops.extend(history::note_turn(self.host, self.state, whose, &turn.cause, age));
            }
            if batch_actor.retires && effects.iter().any(|effect| matches!(effect, Effect::Retire)) {
                unit.ops.push(Op::Life { slot, life: Life::Retire });
            }
            if let Some(round) = round {
                let (first, status) = unit.delivered.pop()?;
                unit.ops.push(Op::Decide { first, count: 1, status });
                let turn =
                    Arc::new(Provisional { round, started, ended, ops: std::mem::take(&mut unit.ops) });
                unit.ops.push(Op::Provisional { id: first, turn });
            }
        }
        Some(())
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
