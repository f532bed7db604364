//! Which jobs and syncs the I/O thread does itself, and in what order.

use tidegate_proto::{Instant, Job, Lane, Span};
use tidegate_store::BriefWrite;

/// Handing a job to another thread costs two wake-ups, and moves its data between caches. So the I/O
/// thread runs jobs up to this cost itself, and reads its sockets again once it has run this much.
const INLINE_COST_MAX: Span = Job::BRIEF;
/// Handlers that block come in rows, and a few such waits in a row would get the node deposed.
const WARY_FOR: Span = Span::millis(250);

/// Work that should be brief, though it may not return.
#[allow(clippy::large_enum_variant, reason = "a box would cost each batch an allocation")]
pub(crate) enum InlineTask {
    Job(Job),
    Write(BriefWrite),
}

#[derive(Default)]
pub(crate) struct InlineTasks {
    jobs: Vec<Job>,
    writes: Vec<BriefWrite>,
    /// Of the jobs that this cycle has run.
    cost: Span,
    /// The last task was for a stop.
    pub(crate) is_hurried: bool,
    /// Only safety jobs may begin now. Others have been waiting since then.
    pub(crate) is_held: bool,
    held_since: Option<Instant>,
    /// Until then only safety jobs are run here.
    wary_until: Option<Instant>,
}

impl InlineTasks {
    /// Gives back a job that needs a thread of its own. With no standby, that is every job.
    pub(crate) fn offer(&mut self, now: Instant, job: Job, has_standby: bool) -> Option<Job> {
        let is_wary = self.wary_until.is_some_and(|until| now < until) && job.lane() != Lane::Safety;
        if job.is_background() || job.cost() > INLINE_COST_MAX || is_wary || !has_standby {
            return Some(job);
        }
        self.jobs.push(job);
        None
    }

    pub(crate) fn take_jobs(&mut self) -> Vec<Job> {
        std::mem::take(&mut self.jobs)
    }

    /// A handler has kept this thread for far longer than was planned.
    pub(crate) fn note_overrun(&mut self, now: Instant) {
        self.wary_until = Some(now + WARY_FOR);
    }

    pub(crate) fn add_writes(&mut self, writes: impl IntoIterator<Item = BriefWrite>) {
        self.writes.extend(writes);
    }

    /// Writes come first, and then the most urgent job, if this cycle has time for it.
    pub(crate) fn next(&mut self) -> Option<InlineTask> {
        if !self.writes.is_empty() {
            return Some(InlineTask::Write(self.writes.remove(0)));
        }
        let most_urgent = (0..self.jobs.len()).min_by_key(|&at| self.jobs[at].lane());
        let job = self.jobs.remove(most_urgent.filter(|&at| self.has_time_for(&self.jobs[at]))?);
        // Even a job that costs nothing is charged, so that every cycle ends.
        self.cost += job.cost().max(INLINE_COST_MAX / 16);
        self.is_hurried = job.lane() == Lane::Safety;
        Some(InlineTask::Job(job))
    }

    /// Says whether jobs are left for the next.
    pub(crate) fn end_cycle(&mut self) -> bool {
        self.cost = Span::ZERO;
        self.held_since.take_if(|_| self.jobs.is_empty());
        !self.jobs.is_empty()
    }

    /// For how long the jobs that are left have been held, if they still are.
    pub(crate) fn held_for(&mut self, now: Instant) -> Option<Span> {
        self.is_held.then(|| now - *self.held_since.get_or_insert(now))
    }

    fn has_time_for(&self, job: &Job) -> bool {
        match job.lane() {
            Lane::Safety => self.cost + job.cost() <= INLINE_COST_MAX * 2,
            _ => self.cost + job.cost() <= INLINE_COST_MAX && !self.is_held,
        }
    }
}
