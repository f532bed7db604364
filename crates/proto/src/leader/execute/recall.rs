//! Takes a batch back from a worker that has no core, while the node's own thread has one.
//!
//! A worker can queue for far longer than that thread, and the plan allows for neither. So a batch that has not begun is
//! recalled before an accepted message would miss. Nothing of it has run, so that wastes no work and blames no handler.
//! For a moment, batches then stay so brief that the node runs them itself.

use super::{
    Executor,
    jobs::{Class, Running},
};
use crate::{
    Job,
    leader::{
        context::View,
        schedule::{LONG_TURN, Schedule},
    },
};

/// A batch is recalled for a message that is due within so many ticks, and batches stay brief for as long.
const AHEAD_TICKS: i64 = 2;

impl Executor {
    /// Call it on each tick. [`abandon`](Self::abandon) must follow.
    pub(in crate::leader) fn poll_recall(&mut self, view: View, schedule: &mut Schedule) -> Option<Running> {
        let (net, ahead) = (&view.host.net, view.host.net.step.tick * AHEAD_TICKS);
        let is_stranded = |job: &Running| {
            job.class == Class::Short
                && job.items.len() > 1
                && !self.plain.is_in(job.number)
                && job.likely > Job::BRIEF
                && net.now() - job.started > LONG_TURN
                && !job.overrun.has_begun()
                && schedule.awaits_job(job.number, &job.slots, view.now.upper + ahead + net.load.stall())
        };
        let job = self.jobs.remove(self.jobs.iter().position(is_stranded)?);
        schedule.release(job.number);
        self.brief_until = net.now() + ahead;
        Some(job)
    }
}
