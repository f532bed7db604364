//! Earliest deadline first: fills batches with the turns that may run now.

use std::sync::Arc;

use super::{
    Leading,
    log::UNIT_BYTES_MAX,
    schedule::{Awaited, Shift, Stage, Work, WorkerId, saving},
    workers::{Class, Running},
};
use crate::{
    ActorId, Blob, Instant, Job, Lane, LowerTime, Part, Pool, Reason, Span, UpperTime,
    cache::{Prefetch, fetch},
    job::{Batch, BatchActor, Cause, PlannedTurn, Task, TurnEnd},
    rules::Mark,
    time::parting,
};

/// A batch of tiny turns stays brief, so that the node can run it on its own thread.
pub(super) const BATCH_TURNS_MAX: usize = 256;
/// By [`Pool`]. With more, the next batch would wait for the log for longer than any plan allows.
const BATCH_BYTES_MAX: [u32; 2] = [128 << 10, 1 << 20];
/// The worker rests between batches, so those of patient planning work are long. They stay short for a
/// while after any that was not.
const PATIENT_BATCH: Span = Span::millis(10);
const PRESSED_FOR: Span = Span::millis(20);
/// Items looked at for one batch, however few of them can run.
const CONSIDERED_MAX: usize = 1280;

#[derive(Default)]
struct Draft {
    actors: Vec<BatchActor>,
    /// For each actor, whether it takes no other turn.
    exclusive: Vec<bool>,
    /// The cells of its turns.
    marks: Vec<Mark>,
    /// For each actor, the most that rules will log for its safety turns. All of that goes in one entry.
    rule_bytes: Vec<usize>,
    turns: Vec<PlannedTurn>,
    rounds: Vec<(u64, u32)>,
    /// The actors whose turns go ahead of a provisional one, and that member.
    ahead: Vec<(usize, u64)>,
    /// Of its turns, and of saving its actors.
    cost: Span,
    saving: Span,
    /// For how long its turns were booked.
    takes: Span,
    /// That they may log.
    bytes: u32,
    /// The earliest deadline of its messages. Their outcomes wait for its end.
    expires: Option<UpperTime>,
    class: Option<Class>,
    first_due: Option<UpperTime>,
    full: bool,
    /// A stop from a batch that did not come back. Its neighbours cannot wait for it, so it takes no worker.
    isolated: bool,
    /// Items that could run, but not in this batch.
    later: Vec<u64>,
}

impl Draft {
    fn with_room(turns: usize) -> Self {
        Self {
            actors: Vec::with_capacity(turns),
            exclusive: Vec::with_capacity(turns),
            rule_bytes: Vec::with_capacity(turns),
            turns: Vec::with_capacity(turns),
            ..Self::default()
        }
    }
}

/// A turn that may start.
struct Cleared {
    cause: Cause,
    until: UpperTime,
    limit: UpperTime,
    round: Option<u32>,
}

impl Leading<'_> {
    pub(super) fn dispatch(&mut self) {
        while self.leader.agenda.has_ready(Part::Latch)
            && self.leader.agenda.is_free(WorkerId::SAFETY)
            && self.start_batch(Part::Latch, WorkerId::SAFETY)
        {}
        let (schedule, step) = (&self.leader.agenda, self.host.net.step);
        self.leader.eager = schedule.has_ready(Part::Body)
            && (self.leader.eager || step.on_tick || schedule.is_pressed(self.now.upper, step.tick));
        // One worker's batch can wake items of another.
        while self.dispatch_ordinary() && self.leader.eager {}
    }

    /// False if there was nothing to start.
    fn dispatch_ordinary(&mut self) -> bool {
        let mut has_started = false;
        for worker in self.leader.agenda.workers_of(Part::Body) {
            if !self.leader.agenda.is_free(worker) {
            } else if !self.leader.eager || self.leader.agenda.ready(worker) == 0 {
                self.leader.agenda.rest(worker);
            // A stop is back in microseconds, and meanwhile its actors' whole backlog would only be set aside.
            } else if self.leader.agenda.is_free(WorkerId::SAFETY)
                && self.has_log_room()
                && !self.leader.rules.is_catching_up()
            {
                has_started |= self.start_batch(Part::Body, worker);
                self.leader.eager = self.leader.agenda.has_ready(Part::Body);
            }
        }
        has_started
    }

    /// False if there was nothing to start.
    fn start_batch(&mut self, part: Part, worker: WorkerId) -> bool {
        let room = self.leader.agenda.ready(worker).min(BATCH_TURNS_MAX);
        let (mut draft, job) = (Draft::with_room(room), self.leader.jobs_started + 1);
        let mut considered = 0;
        self.prefetch_turns(worker);
        while !draft.full && !self.is_long_enough(&draft, worker) {
            let Some(number) = self.leader.agenda.take(worker) else { break };
            self.consider(number, job, &mut draft);
            considered += 1;
            if considered == CONSIDERED_MAX {
                self.leader.unfinished = true;
                break;
            }
        }
        draft.later.iter().for_each(|&number| self.leader.agenda.wake(number));
        let more = self.leader.agenda.ready(worker) > 0;
        let (Some(class), Some(first_due)) = (draft.class, draft.first_due) else {
            self.leader.agenda.rest(worker);
            return false;
        };
        let (now, cancelled) = (self.host.net.now(), Arc::default());
        let patience = match class {
            Class::Safety => Span::millis(2) + Span::micros(30) * draft.turns.len() as i64,
            _ => ((first_due - self.now.upper) / 4).clamp(Span::millis(10), Span::millis(25)),
        };
        self.leader.jobs_started = job;
        let redone = self.plan_redos(job, &mut draft);
        if !draft.isolated {
            let long_turn_of = (class == Class::Long).then(|| draft.actors[0].actor.slot);
            let is_backlog = class == Class::Short
                && (more || self.leader.intake.has_waiting())
                && self.is_long_enough(&draft, worker);
            self.leader.agenda.occupy(
                self.now.upper,
                worker,
                Shift { job, takes: draft.takes, long_turn_of, is_backlog },
            );
        }
        draft.cost += draft.saving;
        let may_shed = part == Part::Body && draft.actors.iter().any(|batch_actor| batch_actor.may_shed);
        let bytes = self.link_budget();
        let send_budget = may_shed.then(|| self.leader.outbound.send_budget(&self.host.net, bytes)).flatten();
        self.leader.jobs.push(Running {
            may_shed: send_budget.is_some(),
            number: job,
            class,
            items: draft.turns.iter().map(|turn| turn.item).collect(),
            slots: draft.actors.iter().map(|batch_actor| batch_actor.actor.slot).collect(),
            rounds: draft.rounds,
            started: now,
            watched: (now, Span::ZERO),
            cost: draft.cost,
            overdue_at: now + draft.cost * 2 + patience + self.host.net.lag(),
            cancelled: Arc::clone(&cancelled),
        });
        let batch = Batch {
            send_budget,
            piece_pace: self.leader.agenda.piece_pace(self.leader.staging.turn_bytes()),
            term: self.leader.leadership.term,
            number: job,
            part,
            program: self.host.program.clone(),
            timeline: self.leader.timeline,
            cancelled,
            slot_allocator: self.slot_allocator(),
            actors: draft.actors,
            turns: draft.turns,
            redone,
            effects: Vec::with_capacity(room),
        };
        self.host.jobs.push_back(Job {
            shard: self.leader.shard,
            lane: if class == Class::Safety { Lane::Safety } else { Lane::Prompt },
            cost: draft.cost,
            background: class == Class::Long
                || self.leader.pool == Pool::Planning && more && draft.cost > Job::BRIEF,
            task: Task::Turns(batch),
        });
        true
    }

    fn prefetch_turns(&self, worker: WorkerId) {
        for item in self.leader.agenda.upcoming(worker, BATCH_TURNS_MAX) {
            fetch(item);
            self.leader.actors.get(&item.slot).into_iter().for_each(fetch);
            self.state
                .actors
                .get(&item.slot)
                .into_iter()
                .flat_map(|actor| &actor.saved)
                .for_each(Blob::prefetch);
        }
    }

    /// Has each provisional turn that others go ahead of run again after them. Gives the actors of those others.
    fn plan_redos(&mut self, job: u64, draft: &mut Draft) -> Vec<usize> {
        let plan = |(ahead, item): (usize, u64)| {
            let member =
                self.leader.agenda.get(item).expect("nothing ends a provisional turn during dispatch");
            let (slot, (id, inbound)) = (member.slot, member.message().expect("a member is a message"));
            let (from, until) = (id.stream.party.address(inbound.message.sender), inbound.message.expires());
            let (cause, batch_actor) =
                (Cause::Message { from, inbound: inbound.clone() }, draft.actors.len());
            let (limit, end, shedding) =
                (self.standing_limit(from, &inbound.message), TurnEnd::NotRun, Span::ZERO);
            draft.turns.push(PlannedTurn { item, batch_actor, cause, until, limit, end, shedding });
            draft.rounds.extend(self.round_of(item).map(|round| (item, round)));
            draft.actors.push(self.batch_actor(slot, Part::Body, job, batch_actor));
            ahead
        };
        std::mem::take(&mut draft.ahead).into_iter().map(plan).collect()
    }

    fn is_long_enough(&self, draft: &Draft, worker: WorkerId) -> bool {
        let shortest = Span::millis(if self.leader.pool == Pool::Planning { 2 } else { 1 });
        if draft.turns.len() >= BATCH_TURNS_MAX
            || draft.bytes >= BATCH_BYTES_MAX[self.leader.pool as usize]
            || self.leader.agenda.must_make_way(self.now.upper, worker, draft.takes)
        {
            return true;
        } else if draft.cost.max(draft.saving) < shortest {
            return false;
        }
        let slack = draft.expires.map_or(Span::ZERO, |expires| expires - self.now.upper);
        self.leader.pool == Pool::Equipment
            || self.host.net.now() - self.leader.pressed_at < PRESSED_FOR
            || draft.cost.max(draft.saving) >= (slack / 6).min(PATIENT_BATCH)
    }

    /// Adds an item to the batch, or leaves it blocked with someone to wake it.
    fn consider(&mut self, number: u64, job: u64, draft: &mut Draft) {
        let Some(cleared) = self.clear(number, job) else { return };
        let Some(item) = self.leader.agenda.get(number) else { return };
        let (slot, part, cost, takes, due) = (item.slot, item.part, item.cost, item.takes(), item.due);
        let (expires, bytes) = (item.message().map(|_| due), item.bytes());
        let class = match part {
            Part::Latch => Class::Safety,
            Part::Body if item.is_long() => Class::Long,
            Part::Body => Class::Short,
        };
        let rule_bytes = if part == Part::Latch { self.rule_bytes(item) } else { 0 };
        let marks = item.footprint.as_ref().map_or_else(Vec::new, |footprint| footprint.marks.clone());
        // A resume is judged on the stops that are logged, so none may be ahead of it in its batch.
        let is_resume = part == Part::Latch
            && item.work.seen().is_some_and(|(_, message)| self.is_resume(slot, message.kind));
        if class == Class::Long && self.leader.agenda.yields(self.now.upper, &self.leader.timeline, number) {
            return;
        }
        let actor = self.occupancy(slot);
        let alone = class == Class::Long || actor.suspect_turns[part as usize] > 0;
        let batch_actor = (actor.job[part as usize] == Some(job)).then_some(actor.batch_actor);
        let overtaken = actor.provisional.filter(|_| part == Part::Body);
        // A gate is judged on the cells as they are now, and a provisional turn must be undoable alone.
        let shares_badly = |batch_actor: usize| {
            draft.exclusive[batch_actor]
                || is_resume
                || cleared.round.is_some()
                || marks.iter().any(|mark| draft.marks.iter().any(|other| mark.clashes_with(*other)))
                || draft.rule_bytes[batch_actor] + rule_bytes > UNIT_BYTES_MAX
        };
        if alone && !draft.turns.is_empty() || batch_actor.is_some_and(shares_badly) {
            draft.full |= alone;
            return draft.later.push(number);
        }
        let batch_actor = batch_actor.unwrap_or_else(|| {
            draft.actors.push(self.batch_actor(slot, part, job, draft.actors.len()));
            draft.saving += saving(draft.actors[draft.actors.len() - 1].saved.len());
            draft.exclusive.push(cleared.round.is_some());
            if let Some((member, item)) = overtaken.and_then(|it| Some((it, self.leader.agenda.get(it)?))) {
                draft.ahead.push((draft.actors.len() - 1, member));
                (draft.cost, draft.takes) = (draft.cost + item.cost, draft.takes + item.takes());
            }
            draft.rule_bytes.push(0);
            draft.actors.len() - 1
        });
        if alone {
            let suspect = &mut self.occupancy(slot).suspect_turns[part as usize];
            *suspect = suspect.saturating_sub(1);
            draft.isolated = class == Class::Safety;
        }
        draft.marks.extend(marks);
        draft.rule_bytes[batch_actor] += rule_bytes;
        draft.rounds.extend(cleared.round.map(|round| (number, round)));
        let Cleared { cause, until, limit, .. } = cleared;
        let (end, shedding) = (TurnEnd::NotRun, Span::ZERO);
        draft.actors[batch_actor].may_shed &= !draft.exclusive[batch_actor];
        draft.turns.push(PlannedTurn { item: number, batch_actor, cause, until, limit, end, shedding });
        (draft.cost, draft.class, draft.full) = (draft.cost + cost, Some(class), alone);
        draft.first_due.get_or_insert(due);
        draft.expires = draft.expires.into_iter().chain(expires).min();
        (draft.takes, draft.bytes) = (draft.takes + takes, draft.bytes.saturating_add(bytes));
        self.leader.agenda.start(number, Stage::Running);
    }

    fn batch_actor(&mut self, slot: u32, part: Part, job: u64, at: usize) -> BatchActor {
        let (stored, actor) = (&self.state.actors[&slot], self.leader.actors.entry(slot).or_default());
        let (saved, version) = (stored.saved[part as usize].clone(), stored.version(part));
        (actor.job[part as usize], actor.batch_actor) = (Some(job), at);
        actor.stopped_at = (part == Part::Latch).then(|| actor.stopped_at.unwrap_or(self.host.net.now()));
        BatchActor {
            actor: ActorId { shard: self.leader.shard, slot },
            actor_type: stored.actor_type,
            live: actor.live[part as usize].take().filter(|(of, _)| *of == version).map(|(_, live)| live),
            saved,
            version,
            latch: stored.saved[Part::Latch as usize].clone(),
            latch_version: stored.latch_version,
            tickets: stored.tickets[part as usize],
            timers: Vec::new(),
            delta: None,
            whole: None,
            spoiled: false,
            ran: false,
            suspects: 0,
            closed: false,
            retires: false,
            sends_stop: false,
            sent_bytes: 0,
            // If a batch hangs, its turns are tried one to a job. The one that hangs then must be the one to blame.
            may_shed: !actor.fails_reports && actor.suspect_turns[part as usize] == 0,
            shed_at: Instant::LONG_AGO,
            shedding_failed: false,
            tried: Vec::new(),
        }
    }

    /// Whether an item may start now, in this job.
    fn clear(&mut self, number: u64, job: u64) -> Option<Cleared> {
        let mut item = self.leader.agenda.get(number)?;
        if let Some(debt) = item.debt() {
            item = self.take_owed(number, debt).then(|| self.leader.agenda.get(number))??;
        }
        let (slot, part, work) = (item.slot, item.part, item.work.clone());
        let previous = item.previous.and_then(|previous| self.leader.agenda.get(previous));
        let behind = previous.is_some_and(|previous| previous.stage != Stage::Running);
        if let Work::Message { id, inbound } = &work {
            if inbound.message.expires() <= self.now.upper {
                self.expire(number);
                return None;
            } else if part == Part::Body
                && super::admission::stops::is_fenced(self.state, *id, &inbound.message)
            {
                // A member that had voted lost its turn to a stalled vote, not to the safety message.
                let retried = self.round_of(number).is_some_and(|round| round > 0);
                self.miss(number, if retried { Reason::VotesMissing } else { Reason::Superseded });
                return None;
            } else if part == Part::Latch && self.crosses_stop(&inbound.message) {
                self.miss(number, Reason::Superseded);
                return None;
            } else if !behind && inbound.message.opens() > self.now.lower {
                self.wake_at(number, inbound.message.opens(), inbound.message.expires());
                return None;
            }
        }
        if behind || self.is_paused_for_crashes(number) {
            return None;
        }
        let Some(started) = self.state.actors.get(&slot).map(|actor| actor.started) else {
            self.dismiss(number);
            return None;
        };
        if !self.leader.staging.is_idle() {
            self.make_way_from_staged(number);
        }
        let sets_timers = self.state.added.timer_lists.contains_key(&slot);
        let is_alarmed = self.leader.owed.holds(slot);
        let actor = self.occupancy(slot);
        let is_taken = actor.job[part as usize].is_some_and(|other| other != job);
        let is_held = part == Part::Body && actor.provisional.is_some();
        let mut waits = is_taken || actor.is_stuck(part);
        if part == Part::Body {
            // An ordinary turn that starts after a stop has arrived sees that stop, unless it was sent first.
            let behind_stop = (is_alarmed || actor.stops.first().is_some_and(|&stop| stop < number))
                && !matches!(work, Work::Start);
            waits |= !started && !matches!(work, Work::Start)
                || actor.job[Part::Latch as usize].is_some()
                || behind_stop
                || sets_timers;
        }
        if waits
            || is_held && !self.may_go_ahead(number)
            || part == Part::Latch && (self.is_early_resume(number) || !self.make_way_for(slot, number))
        {
            if is_held && let Some(item) = self.leader.agenda.get_mut(number) {
                // A rule that held it may have let go, which only a free actor can show.
                let is_promised = item.message().is_some_and(|(_, it)| it.is_promised());
                item.held_by.take_if(|_| is_promised);
                self.leader.participant.stir(slot);
            }
            if is_taken && part == Part::Body {
                self.leader.agenda.wait_in_line(Awaited::Actor(slot), number);
            } else {
                self.occupancy(slot).parked.push(number);
            }
            return None;
        }
        let is_member = work.seen().is_some_and(|(_, message)| message.group.is_some());
        let Some(limit) = self.pass_gate(number, part, &work) else {
            self.wake_stops(slot);
            self.leader.participant.stir(slot);
            return None;
        };
        let round = if is_member { Some(self.clear_member(number)?) } else { None };
        if !is_member
            && part == Part::Body
            && self.leader.participant.has_groups(slot)
            && self.yields_to_group(number)
        {
            return None;
        }
        let until = work.seen().map_or(limit, |(_, message)| limit.min(message.expires()));
        Some(Cleared { cause: self.cause_of(number, slot, work)?, until, limit, round })
    }

    /// The alarm waits for a tick if that leaves the message, and those behind it, time enough.
    pub(super) fn wake_at(&mut self, number: u64, at: LowerTime, expires: UpperTime) {
        let wait = at - self.now.lower;
        if let Some(item) = self.leader.agenda.get(number).filter(|_| wait < expires - self.now.upper) {
            let left = item.due
                - self.leader.agenda.allowance(item)
                - self.now.upper
                - wait
                - parting(wait, self.host.net.drift_ppm());
            // A member is woken when its group is told to go.
            let is_member =
                item.message().is_some_and(|(_, it)| it.message.group.is_some() && it.message.opens() == at);
            let exact = !self.host.net.step.is_lazy(left) && !is_member;
            self.leader.agenda.set_alarm(number, self.leader.timeline.when_lower(at), exact);
        }
    }
}
