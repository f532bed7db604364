//! Gives the shard to another replica when stops' handlers take milliseconds too long here, or do not return.
//!
//! The leader is alive and says so, so no follower takes over. It cannot tell its own machine's fault from the
//! handler's, but another machine is the waiting stops' best chance in either case. Handing over is always safe: a
//! turn that ends under an old term does not count.

use super::Shard;
use crate::{
    Instant, Part, Span, Term,
    host::Host,
    job::{Batch, PlannedTurn, TurnEnd},
};

/// A job must be seen overdue twice, this far apart. After a pause of the whole node it is back by then.
const CONFIRMED_AFTER: Span = Span::millis(2);
/// A handler that is slow everywhere must be left to finish somewhere.
const NEW_LEADER_FOR: Span = Span::millis(100);
const RELUCTANT_FOR: Span = Span::secs(10);

#[derive(Debug, Default)]
pub(super) struct StuckStops {
    /// The job that is overdue, and when that was first seen.
    overdue: Option<(u64, Instant)>,
    /// A job has just come back after far too long, with turns that it had no time for.
    was_cut_off: bool,
    /// The job for which it last handed over, until that returns. So a handler that hangs moves the shard only once.
    left_behind: Option<(Term, u64, Instant)>,
}

impl StuckStops {
    fn poll(&mut self, now: Instant, job: Option<u64>) -> bool {
        self.overdue = job.map(|job| self.overdue.filter(|(seen, _)| *seen == job).unwrap_or((job, now)));
        let is_confirmed = self.overdue.is_some_and(|(_, since)| now - since >= CONFIRMED_AFTER);
        (std::mem::take(&mut self.was_cut_off) || is_confirmed) && self.left_behind.is_none()
    }

    /// Whether the shard should not come back yet.
    pub(super) fn is_reluctant(&self, now: Instant) -> bool {
        self.left_behind.is_some_and(|(.., at)| now - at < RELUCTANT_FOR)
    }
}

impl Shard {
    pub(super) fn leave_if_stuck(&mut self, host: &mut Host) {
        let (now, term) = (host.net.now(), self.replica.term());
        let job = self.leader.as_ref().and_then(|leader| leader.router.overdue_stop());
        if self.stuck.poll(now, job)
            && let Some(successor) = self.keen_successor(now, NEW_LEADER_FOR)
        {
            self.tail.set_draining(true);
            self.seal(host);
            if self.replica.hand_over(successor) {
                host.counters.hand_overs += 1;
                self.stuck.left_behind = job.map(|job| (term, job, now));
            }
        }
    }

    /// Sees those that come back too late to count, too.
    pub(super) fn time_stops(&mut self, host: &mut Host, batch: &Batch) {
        if batch.part != Part::Latch {
            return;
        }
        self.stuck.left_behind.take_if(|&mut (term, job, _)| (term, job) == (batch.term, batch.number));
        let has_run = |turn: &&PlannedTurn| matches!(turn.end, TurnEnd::Ran { .. } | TurnEnd::Overran { .. });
        let (program, mut was_slow) = (host.program().clone(), false);
        for turn in batch.turns.iter().filter(has_run) {
            let actor_type = batch.actors[turn.batch_actor].actor_type;
            let budget = || Some(program.handler(actor_type, turn.cause.kind()?)?.budget);
            was_slow |= host.handlers.observe_stop(host.net.now(), budget, turn.end.took());
        }
        self.stuck.was_cut_off |= was_slow
            && batch.term == self.replica.term()
            && batch.turns.iter().any(|turn| matches!(turn.end, TurnEnd::NotRun));
    }
}
