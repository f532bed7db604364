//! The jobs that are out, and what to do about one that does not come back.

use std::sync::{
    Arc,
    atomic::{AtomicBool, Ordering},
};

use super::{
    Leader, Leading,
    owed::Again,
    schedule::{Awaited, LONG_TURN, Stage, Work},
};
use crate::{
    Instant, Live, Part, Reason, Span,
    job::{Batch, PlannedTurn},
};

/// By [`Part`], a turn without a deadline is written off once the node has run for this long beside it.
const HUNG_AFTER: [Span; 2] = [Span::secs(10), Span::millis(100)];
/// A longer gap between two steps is the node's own pause, and not a handler's hang.
const STEP_TICKS_MAX: i64 = 3;
/// An actor with this many threads stuck in it gets no more.
const HUNG_MAX: usize = 3;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Class {
    Safety,
    Short,
    Long,
}

#[derive(Debug)]
pub(super) struct Running {
    pub number: u64,
    pub class: Class,
    pub items: Vec<u64>,
    pub slots: Vec<u32>,
    /// The round of each item that is a member of a group.
    pub rounds: Vec<(u64, u32)>,
    /// It may also run the reports of sends that it refuses, so even a lone turn may not be to blame.
    pub may_shed: bool,
    pub started: Instant,
    /// When it was last looked at, and for how long the node has run since it started.
    pub watched: (Instant, Span),
    pub cost: Span,
    /// Until then it counts as occupying a worker.
    pub overdue_at: Instant,
    pub cancelled: Arc<AtomicBool>,
}

impl Running {
    pub(super) fn part(&self) -> Part {
        if self.class == Class::Safety { Part::Latch } else { Part::Body }
    }

    pub(super) fn round_of(&self, item: u64) -> Option<u32> {
        self.rounds.iter().find(|(member, _)| *member == item).map(|(_, round)| *round)
    }

    fn is_overdue(&self) -> bool {
        self.overdue_at == Instant::NEVER
    }
}

/// What the leader knows of one actor beyond its state. Arrays of two are by [`Part`].
#[derive(Default)]
pub(super) struct Occupancy {
    /// The job that has it.
    pub job: [Option<u64>; 2],
    /// Its actor in the batch that is being filled, if that has it.
    pub batch_actor: usize,
    /// Its deserialized state, and the version that this stands for.
    pub live: [Option<(u64, Box<dyn Live>)>; 2],
    /// Items to wake when anything about it changes.
    pub parked: Vec<u64>,
    /// Its safety messages.
    pub stops: Vec<u64>,
    /// When a safety turn was first dispatched beside the ordinary job that has it.
    pub stopped_at: Option<Instant>,

    /// The member for whose verdict it waits.
    pub provisional: Option<u64>,
    /// If other turns may go ahead of that member's, the era in which it first ran.
    pub redoable_in: Option<u32>,
    /// This many more turns run one to a job, to find one that hangs.
    pub suspect_turns: [u32; 2],
    /// Its reports each need a turn that can fail alone.
    pub fails_reports: bool,
    /// Its jobs that were written off and have not returned.
    pub hung: Vec<(u64, Part)>,
}

impl Occupancy {
    pub(super) fn is_stuck(&self, part: Part) -> bool {
        self.hung.iter().filter(|(_, hung)| *hung == part).count() >= HUNG_MAX
    }
}

impl Leader {
    pub(super) fn next_overdue_job(&self) -> Instant {
        let safety = self.jobs.iter().filter(|job| job.class == Class::Safety);
        safety.map(|job| job.overdue_at).min().unwrap_or(Instant::NEVER)
    }

    /// A job of one stop that should have returned by now.
    pub(crate) fn overdue_stop(&self) -> Option<u64> {
        self.jobs.iter().find(|job| job.class == Class::Safety && job.is_overdue()).map(|job| job.number)
    }

    pub(crate) fn has_jobs(&self) -> bool {
        !self.jobs.is_empty()
    }

    /// Whether a batch is out that was started at `since`, and should be back by `until`.
    pub(crate) fn expects_batch(&self, since: Instant, until: Instant) -> bool {
        self.jobs
            .iter()
            .any(|job| job.class == Class::Short && job.started == since && job.started + job.cost < until)
    }
}

impl Leading<'_> {
    pub(super) fn occupancy(&mut self, slot: u32) -> &mut Occupancy {
        self.leader.actors.entry(slot).or_default()
    }

    /// Work has come that cannot wait for a tick, so long batches end with the turn that they are in.
    pub(super) fn press(&mut self) {
        (self.leader.eager, self.leader.pressed_at) = (true, self.host.net.now());
        self.cut_short(LONG_TURN * 5 / 4);
    }

    pub(super) fn cut_short(&self, longer_than: Span) {
        let lasts = |job: &&Running| job.class == Class::Short && job.cost > longer_than;
        self.leader.jobs.iter().filter(lasts).for_each(|job| job.cancelled.store(true, Ordering::Relaxed));
    }

    pub(super) fn runs_alone(&self, item: u64) -> bool {
        self.leader.jobs.iter().any(|job| job.items == [item])
    }

    pub(super) fn watch_jobs(&mut self) {
        let (now, mut at) = (self.host.net.now(), 0);
        while let Some(job) = self.leader.jobs.get_mut(at) {
            let gap = (now - job.watched.0).min(self.host.net.step.tick * STEP_TICKS_MAX);
            job.watched = (now, job.watched.1 + gap);
            if job.overdue_at <= now {
                job.overdue_at = Instant::NEVER;
                self.leader.agenda.release(job.number);
                self.leader.eager = true;
            }
            // Of several turns, any may be the one that hangs. A lone one may take until its deadline.
            let hopeless = match job.items[..] {
                [item] => self.leader.agenda.get(item).is_none_or(|item| {
                    item.message().is_none() && job.watched.1 > HUNG_AFTER[job.part() as usize] + job.cost
                }),
                _ => true,
            };
            if job.is_overdue() && hopeless {
                let job = self.leader.jobs.remove(at);
                self.write_off(&job);
            } else {
                at += 1;
            }
        }
    }

    fn write_off(&mut self, job: &Running) {
        job.cancelled.store(true, Ordering::Relaxed);

        self.host.counters.abandoned_jobs += 1;
        if let ([item], [slot]) = (&job.items[..], &job.slots[..])
            && !job.may_shed
        {
            let hung = &mut self.occupancy(*slot).hung;
            hung.push((job.number, job.part()));
            // One more try could leave the actor without a thread. Only an alarm is worth that.
            let is_last = hung.len() + 1 >= HUNG_MAX
                && !self.leader.agenda.get(*item).is_some_and(|item| matches!(item.work, Work::Alarm { .. }));
            let again = if is_last { Again::Never } else { Again::Later };
            self.fail_turn(*item, Reason::HandlerFailed("it did not return".into()), again);
        }
        for &item in &job.items {
            if let Some(slot) = self.leader.agenda.get(item).map(|item| item.slot) {
                self.occupancy(slot).suspect_turns[job.part() as usize] += 1;
            }
        }
        self.put_back_running(&job.items);
        job.slots.iter().for_each(|&slot| self.vacate(slot, job.part()));
    }

    /// A job that was written off has come back after all.
    pub(super) fn forgive(&mut self, batch: &Batch) {
        for (at, batch_actor) in batch.actors.iter().enumerate() {
            let is_slow = |turn: &PlannedTurn| turn.batch_actor == at && turn.end.took() > LONG_TURN;
            let actor = self.occupancy(batch_actor.actor.slot);
            actor.hung.retain(|(hung, _)| *hung != batch.number);
            if !batch.turns.iter().any(is_slow) {
                actor.suspect_turns[batch.part as usize] = 0;
            }
            self.unpark(batch_actor.actor.slot);
        }
    }

    /// Those of these items whose turns were not logged may be tried again.
    pub(super) fn put_back_running(&mut self, items: &[u64]) {
        for &number in items {
            if self.leader.agenda.get(number).is_some_and(|item| item.stage == Stage::Running) {
                self.leader.agenda.put_back(self.now.upper, number);
                self.leader.eager = true;
            }
        }
    }

    /// No job has this part of the actor any more.
    pub(super) fn vacate(&mut self, slot: u32, part: Part) {
        let actor = self.occupancy(slot);
        actor.job[part as usize] = None;
        if !actor.parked.is_empty() {
            self.unpark(slot);
        }
        if part == Part::Body {
            self.leader.eager |= self.leader.agenda.open_line(Awaited::Actor(slot));
        }
    }

    pub(super) fn unpark(&mut self, slot: u32) {
        for number in std::mem::take(&mut self.occupancy(slot).parked) {
            self.leader.agenda.wake(number);
            self.leader.eager = true;
        }
    }
}
