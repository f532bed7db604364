//! Runs: the [packed](crate::wire::Packed) messages of busy streams, which one job takes straight from their frames.
//!
//! What other messages pay one by one is paid once for each actor of a run, or once for each of its streams.
//!
//! # Why it is safe
//!
//! A run is a guess. Its messages stay in the intake, and nothing is logged or said of them until one entry has the
//! states and effects of its first so many turns, and moves each stream's end past exactly those. So a leader that ends
//! before then has only lost frames, which their senders repeat.
//!
//! A run takes each stream in order, and only messages that are sound and that have nothing to wait for. It begins
//! on a free worker, and occupies that like any batch. It goes ahead of what is ready only if that is due later, and the
//! plan has time for both. While it is out, its streams are not looked at, and its actors are in its job.
//!
//! If a turn fails, the job is slow, or a stop or a rule comes between, no turn of it counts. The messages are then
//! unpacked and admitted one by one, as if there had been no run. So a run decides no failure, and promises nothing.
//! Only a turn that [crashes](super::crashes) leaves a mark in the log.

use std::{
    ops::Range,
    sync::{Arc, atomic::Ordering},
};

use super::{Draft, Executor, Running};
use crate::{
    ActorType, Instant, Job, Kind, Span, UpperTime,
    job::run::{Run, RunPlan, RunTurn},
    leader::{
        context::View,
        schedule::{Cost, Schedule, WorkerId, least_saving},
    },
    state::{DirectMap, Op, State},
    stream::{MESSAGE_OVERHEAD, MessageId, PACKED_MIN, StreamKey},
};

/// No longer than a batch that the node's own thread runs, and for as short as any batch may be beside a rigid booking.
const TAKES_MAX: Span = Job::BRIEF;
const TAKES_BESIDE_RIGID: Span = Span::micros(500);
/// With a dearer handler, too few turns would fit.
const TURN_MAX: Span = Span(TAKES_BESIDE_RIGID.0 / PACKED_MIN as i64);
/// One such turn must not take a run far past its bytes.
const TURN_BYTES_MAX: u32 = 4 << 10;
/// What it takes to seat an actor, and to log its state.
const ACTOR_TAKES: Span = Span(300);
const TURNS_MAX: usize = 4096;
/// What an actor's state is expected to log, and to take to save, until a run has shown that.
const ACTOR_BYTES_GUESS: usize = 256;
const SAVING_GUESS: Span = Span::micros(1);
/// Packed messages wait this long for a run to begin. Then those that are short of time must compete for the worker.
const WAIT_MAX: Span = Span::millis(2);
/// So many runs in a row may come to nothing. After each further one there is none for twice as long, up to a limit.
const LOST_TOLERATED: u32 = 2;
const PAUSE_DOUBLINGS_MAX: u32 = 7;

#[derive(Debug)]
pub(in crate::leader) struct Runner {
    /// The streams whose next message is packed, as this step has found them. Each with the end of its quota.
    offers: Vec<(StreamKey, u64)>,
    /// Since when there have been some, and no run.
    waiting_since: Instant,
    gives_way_until: Instant,
    paused_until: Instant,
    /// How many in a row have not counted.
    lost: u32,
    out: Option<Out>,
    /// Those whose jobs may yet crash, each with its job and its actors' slots. Each keeps a thread, which bounds them.
    written_off: Vec<(u64, Arc<RunPlan>, Vec<u32>)>,
    /// What an actor's state has lately taken of the log, and to save.
    actor_bytes: usize,
    saving: Span,
    /// It follows what runs get through, since to seat an actor for nothing costs as much as a few turns.
    turns_max: usize,
    /// How many the last was planned with.
    last_turns: usize,
    /// By slot, each actor's place in the draft. It is kept for its memory.
    seats: DirectMap<u32, u16>,
}

#[derive(Debug)]
struct Out {
    job: u64,
    plan: Arc<RunPlan>,
    /// Empty once it can no longer count.
    streams: Vec<StreamKey>,
    /// From when it is slow.
    until: Instant,
}

/// A run that is being planned. Until it starts, nothing else knows of it.
pub(in crate::leader) struct RunDraft {
    pub plan: RunPlan,
    seats: DirectMap<u32, u16>,
    actors: Vec<Seat>,
    /// The streams and kinds that it has met, and the place of the last.
    classes: Vec<(StreamKey, Kind)>,
    class: usize,
    handlers: Vec<(ActorType, Kind, Span)>,
    cost: Span,
    /// With its actors' part.
    takes: Span,
    takes_max: Span,
    saving: Span,
    turns_max: usize,
    actors_max: usize,
    bytes_max: usize,
    expires: UpperTime,
    pub is_full: bool,
}

#[derive(Clone, Copy)]
struct Seat {
    slot: u32,
    actor_type: ActorType,
    /// A bit for each class that may be delivered to it.
    vetted: u64,
}

/// The messages of one stream among some turns of a run.
pub(in crate::leader) struct Stretch {
    pub stream: StreamKey,
    pub range: Range<u64>,
    pub expires: UpperTime,
    pub longest_deadline: Span,
    pub bytes: usize,
}

impl Default for Runner {
    fn default() -> Self {
        Self {
            offers: Vec::new(),
            waiting_since: Instant::NEVER,
            paused_until: Instant::LONG_AGO,
            gives_way_until: Instant::LONG_AGO,
            lost: 0,
            out: None,
            written_off: Vec::new(),
            actor_bytes: ACTOR_BYTES_GUESS,
            saving: SAVING_GUESS,
            turns_max: TURNS_MAX,
            last_turns: 0,
            seats: DirectMap::default(),
        }
    }
}

impl Runner {
    /// Whether a turn of this cost is cheap enough for a run.
    #[inline]
    pub(in crate::leader) fn may_take(cost: Cost) -> bool {
        cost.saving == Span::ZERO && cost.in_run() <= TURN_MAX && cost.bytes <= TURN_BYTES_MAX
    }

    /// Whether offers have just waited too long for the worker.
    pub(in crate::leader) fn has_given_way(&self, now: Instant) -> bool {
        now < self.gives_way_until
    }

    /// The streams that this step has offered so far.
    #[inline]
    pub(in crate::leader) fn offered(&self) -> impl ExactSizeIterator<Item = StreamKey> {
        self.offers.iter().map(|it| it.0)
    }

    pub(in crate::leader) fn is_paused(&self, now: Instant) -> bool {
        now < self.paused_until
    }

    /// A stream waits for the next run, which may take its messages below `end`.
    pub(in crate::leader) fn offer(&mut self, stream: StreamKey, end: u64) {
        if self.offers.iter().all(|it| it.0 != stream) {
            self.offers.push((stream, end));
        }
    }

    /// Call it once in each step. The most urgent come first.
    #[inline]
    pub(in crate::leader) fn take_offers(&mut self, now: Instant) -> Option<Vec<(StreamKey, u64)>> {
        self.waiting_since =
            if self.offers.is_empty() { Instant::NEVER } else { self.waiting_since.min(now) };
        (!self.offers.is_empty()).then(|| std::mem::take(&mut self.offers))
    }

    /// For a step in which the worker is theirs.
    pub(in crate::leader) fn end_wait(&mut self) {
        self.waiting_since = Instant::NEVER;
    }

    /// For a step in which the worker has other work. True if the offers can wait no longer.
    pub(in crate::leader) fn gives_way(&mut self, now: Instant, tick: Span) -> bool {
        let has_waited = now - self.waiting_since >= WAIT_MAX;
        if has_waited {
            (self.waiting_since, self.gives_way_until) = (Instant::NEVER, now + tick);
        }
        has_waited
    }

    #[inline]
    pub(in crate::leader) fn next_wake(&self) -> Instant {
        self.slow_from().min(self.waiting_since + WAIT_MAX)
    }

    #[inline]
    pub(in crate::leader) fn slow_from(&self) -> Instant {
        self.out.as_ref().map_or(Instant::NEVER, |out| out.until)
    }

    /// Whether a run that may yet count has this stream's next messages.
    #[inline]
    pub(in crate::leader) fn holds(&self, stream: StreamKey) -> bool {
        self.out.as_ref().is_some_and(|out| out.streams.contains(&stream))
    }

    /// A job has ended. If it was a run, gives its plan and whether it may still count.
    pub(in crate::leader) fn end(&mut self, job: u64) -> Option<(Arc<RunPlan>, bool)> {
        self.written_off.retain(|(own, ..)| *own != job);
        self.out.take_if(|out| out.job == job).map(|out| (out.plan, !out.streams.is_empty()))
    }

    /// If this job is a run: its turn at this place, with that one's message and slot. `job` is none if it was written off.
    pub(super) fn turn_of(
        &self,
        number: u64,
        job: Option<&Running>,
        place: usize,
    ) -> Option<(RunTurn, MessageId, u32)> {
        let out = self
            .out
            .as_ref()
            .filter(|out| out.job == number)
            .zip(job)
            .map(|(out, job)| (&out.plan, &job.slots));
        let written_off =
            || self.written_off.iter().find(|it| it.0 == number).map(|(_, plan, slots)| (plan, slots));
        let (plan, slots) = out.or_else(written_off)?;
        let turn = plan.turns.get(place)?;
        Some((*turn, plan.id_of(turn), *slots.get(usize::from(turn.batch_actor))?))
    }

    pub(in crate::leader) fn note_lost(&mut self, now: Instant, tick: Span) {
        self.lost += 1;
        if let Some(doublings) = self.lost.checked_sub(LOST_TOLERATED + 1) {
            self.paused_until = now + tick * (1 << doublings.min(PAUSE_DOUBLINGS_MAX));
        }
    }

    pub(in crate::leader) fn note_counted(&mut self) {
        self.lost = 0;
    }

    /// The states of so many actors took this much of the log.
    pub(super) fn observe(&mut self, run: &Run, actors: usize, bytes: usize) {
        if let Some(each) = bytes.checked_div(actors) {
            self.actor_bytes = each.max((self.actor_bytes + each) / 2);
            // A thread that was preempted looks like a slow save, so no one run moves the estimate far.
            let took = ((run.saved - run.ended) / actors as i64).min(self.saving * 4 + SAVING_GUESS);
            self.saving = (self.saving + (took - self.saving) / 4).min(TURN_MAX / 2);
        }
        self.turns_max = match run.ran < run.plan.turns.len() {
            true => run.ran.max(self.turns_max / 2).max(PACKED_MIN),
            false => (run.ran + run.ran / 4 + 1).clamp(self.turns_max, TURNS_MAX),
        };
    }

    /// `bytes_max` is what one entry should have of it.
    pub(in crate::leader) fn draft(&mut self, view: View, schedule: &Schedule, bytes_max: usize) -> RunDraft {
        let now = view.now.upper;
        let is_awaited = schedule.must_make_way(now, &schedule.pace(now, WorkerId::FIRST), TAKES_MAX);
        self.seats.clear();
        RunDraft {
            plan: RunPlan {
                frames: Vec::new(),
                turns: Vec::with_capacity(self.turns_max.min(self.last_turns * 3 / 2)),
            },
            seats: std::mem::take(&mut self.seats),
            actors: Vec::new(),
            classes: Vec::new(),
            class: 0,
            handlers: Vec::new(),
            cost: Span::ZERO,
            takes: Span::ZERO,
            takes_max: if is_awaited { TAKES_BESIDE_RIGID } else { TAKES_MAX },
            saving: self.saving,
            turns_max: self.turns_max,
            // Only a run can lower the estimate again.
            actors_max: (bytes_max / self.actor_bytes.max(Op::OVERHEAD)).max(1),
            bytes_max,
            expires: UpperTime::NEVER,
            is_full: false,
        }
    }
}

impl RunDraft {
    /// For how long the turns so far keep the worker.
    #[inline]
    pub(in crate::leader) fn takes(&self) -> Span {
        self.takes
    }

    #[inline]
    pub(in crate::leader) fn has_seated(&self, slot: u32) -> bool {
        self.seats.contains_key(&slot)
    }

    /// Adds a turn, whose actor and handler it fills in. False if it is full, or the message must be admitted alone.
    /// `vet` is asked once for each stream, kind and actor, and gives the cost if such messages may run.
    #[inline(always)]
    pub(in crate::leader) fn add(
        &mut self,
        (stream, slot): (StreamKey, u32),
        mut turn: RunTurn,
        vet: impl FnOnce() -> Option<(ActorType, usize, Cost)>,
    ) -> bool {
        if self.classes.get(self.class) != Some(&(stream, turn.kind)) && !self.find_class((stream, turn.kind))
        {
            return false;
        }
        let seat = self.seats.get(&slot).copied();
        let vetted = seat.filter(|&at| self.actors[usize::from(at)].vetted >> self.class & 1 == 1);
        let Some(seat) = vetted.or_else(|| self.seat(slot, seat, turn.kind, vet()?)) else { return false };
        let own = (self.actors[usize::from(seat)].actor_type, turn.kind);
        let handler = self.handlers.iter().position(|it| (it.0, it.1) == own).expect("it has been vetted");
        let cost = self.handlers[handler].2;
        self.is_full = self.takes + cost > self.takes_max || self.plan.turns.len() >= self.turns_max;
        if !self.is_full {
            (turn.batch_actor, turn.handler) = (seat, handler as u16);
            (self.cost, self.takes) = (self.cost + cost, self.takes + cost);
            self.expires = self.expires.min(turn.expires());
            self.plan.turns.push(turn);
        }
        !self.is_full
    }

    fn find_class(&mut self, class: (StreamKey, Kind)) -> bool {
        let known = self.classes.iter().position(|it| *it == class);
        self.is_full = known.is_none() && self.classes.len() == u64::BITS as usize;
        if !self.is_full {
            self.class = known.unwrap_or(self.classes.len());
            self.classes.extend(known.is_none().then_some(class));
        }
        !self.is_full
    }

    #[inline]
    fn seat(
        &mut self,
        slot: u32,
        known: Option<u16>,
        kind: Kind,
        (actor_type, state_bytes, cost): (ActorType, usize, Cost),
    ) -> Option<u16> {
        if !Runner::may_take(cost) {
            return None;
        }
        if known.is_none() {
            let takes = self.takes + ACTOR_TAKES + self.saving.max(least_saving(state_bytes));
            self.is_full = self.actors.len() >= self.actors_max || takes + cost.in_run() > self.takes_max;
            if self.is_full {
                return None;
            }
            self.takes = takes;
            self.seats.insert(slot, self.actors.len() as u16);
            self.actors.push(Seat { slot, actor_type, vetted: 0 });
        }
        let seat = known.unwrap_or(self.actors.len() as u16 - 1);
        self.actors[usize::from(seat)].vetted |= 1 << self.class;
        if self.handlers.iter().all(|it| (it.0, it.1) != (actor_type, kind)) {
            self.handlers.push((actor_type, kind, cost.in_run()));
        }
        Some(seat)
    }
}

impl Executor {
    /// Fetches what it takes to seat an actor.
    #[inline]
    pub(in crate::leader) fn prefetch_actor(&self, state: &State, slot: u32) {
        self.actors.prefetch(slot);
        state.actors.prefetch(slot);
    }

    /// Makes a batch of it, which must be started next.
    pub(in crate::leader) fn seat_run(&mut self, view: View, schedule: &Schedule, run: RunDraft) -> Draft {
        let RunDraft { plan, seats, actors, handlers, cost, takes, bytes_max, expires, .. } = run;
        (self.runner.seats, self.runner.last_turns) = (seats, plan.turns.len());
        let run = Run {
            plan: Arc::new(plan),
            bytes_max,
            actor_bytes: self.runner.actor_bytes,
            ran: 0,
            has_failed: false,
            began: Instant::NEVER,
            ended: Instant::NEVER,
            saved: Instant::NEVER,
            took: vec![(Span::ZERO, 0); handlers.len()],
        };
        self.draft_run(view, schedule, run, actors.iter().map(|it| it.slot), (cost, takes, expires))
    }

    pub(super) fn note_run(&mut self, job: u64, plan: &Arc<RunPlan>, until: Instant) {
        let mut streams = Vec::from_iter(plan.frames.iter().map(|frame| frame.first.stream));
        streams.sort_unstable();
        streams.dedup();
        self.runner.out = Some(Out { job, plan: plan.clone(), streams, until });
    }

    /// The run that is out will not count, and its streams are free again. Gives its plan.
    pub(in crate::leader) fn call_off_run(&mut self) -> Option<Arc<RunPlan>> {
        let out = self.runner.out.as_mut()?;
        (out.streams, out.until) = (Vec::new(), Instant::NEVER);
        let job = self.jobs.iter().filter(|job| job.number == out.job);
        job.for_each(|job| job.cancelled.store(true, Ordering::Relaxed));
        Some(out.plan.clone())
    }

    /// Like [`Runner::end`], for a job that is still running.
    pub(in crate::leader) fn write_off_run(&mut self, job: &Running) -> Option<(Arc<RunPlan>, bool)> {
        let (plan, may_count) = self.runner.end(job.number)?;
        self.runner.written_off.push((job.number, plan.clone(), job.slots.clone()));
        Some((plan, may_count))
    }
}

/// For some first turns of a run.
pub(in crate::leader) fn stretches(plan: &RunPlan, turns: &[RunTurn]) -> Vec<Stretch> {
    let mut all = Vec::<Stretch>::new();
    for turns in turns.chunk_by(|a, b| a.frame == b.frame) {
        let MessageId { stream, seq } = plan.id_of(&turns[0]);
        let at = all.iter().position(|it| it.stream == stream).unwrap_or_else(|| {
            let (expires, longest_deadline) = (UpperTime::NEVER, Span::ZERO);
            all.push(Stretch { stream, range: seq..seq, expires, longest_deadline, bytes: 0 });
            all.len() - 1
        });
        let stretch = &mut all[at];
        assert_eq!(stretch.range.end, seq, "a run takes each stream in order");
        stretch.range.end += turns.len() as u64;
        for turn in turns {
            stretch.expires = stretch.expires.min(turn.expires());
            stretch.longest_deadline = stretch.longest_deadline.max(turn.deadline);
            stretch.bytes += usize::from(turn.length) + MESSAGE_OVERHEAD;
        }
    }
    all
}
