//! How long a worker's next batch must be, and may be, for dispatch to keep to the plan.
//!
//! A worker gets at most one batch in each step of the node's own thread, and a busy node's steps take milliseconds. The
//! plan takes the worker to be at work meanwhile. So a batch is at least as long as the last one waited for that thread.
//! Otherwise a worker that had fallen behind would get little done in each step, and never catch up.
//!
//! A batch must also end before an accepted message needs the worker, if that is rigid and cannot join it. A timer has
//! been promised nothing, and waits for the batch's usual end.

use super::{BATCH_MIN, LONG_TURN, Schedule, Stage, WorkerId, rigid::Key};
use crate::{Span, UpperTime};

/// A longer wait was a stall, which one batch need not make up for.
const WAITED_MAX: Span = Span::millis(8);
/// After this long, a wait says nothing of the next.
const WAITED_COUNTS_FOR: Span = Span::millis(10);
/// A booking that opens later is in the way of no batch of the usual length.
const AWAITED_WITHIN: Span = Span::millis(15);
/// If none of so many rigid bookings is awaited, the next is taken to be.
const LOOKS_MAX: usize = 256;

/// What the plan asks of one batch.
#[derive(Clone, Copy, Debug)]
pub(in crate::leader) struct Pace {
    worker: WorkerId,
    /// For how long the last batch waited to begin, and to be taken back.
    pub waited: Span,
    /// The most urgent rigid message that was accepted, and that the batch cannot take along.
    awaited: Option<Key>,
}

impl Schedule {
    #[inline]
    pub(in crate::leader) fn pace(&self, now: UpperTime, id: WorkerId) -> Pace {
        let worker = &self.workers[id.at()];
        let (at, waited) = worker.last_wait;
        let waited = if now - at < WAITED_COUNTS_FOR { waited.min(WAITED_MAX) } else { Span::ZERO };
        let awaited = if worker.plan.has_rigid() { self.first_awaited(now, id) } else { None };
        Pace { worker: id, waited, awaited }
    }

    /// Call it before the job is released, for a batch of short turns that was out for this much longer than it ran.
    #[inline]
    pub(in crate::leader) fn note_wait(&mut self, now: UpperTime, job: u64, waited: Span) {
        if let Some(worker) = self.workers.iter_mut().find(|worker| worker.job == Some(job)) {
            worker.last_wait = (now, waited);
        }
    }

    fn first_awaited(&self, now: UpperTime, id: WorkerId) -> Option<Key> {
        let (mut first, mut looks) = (None, 0);
        self.workers[id.at()].plan.any_rigid(now + AWAITED_WITHIN, &mut |number| {
            looks += 1;
            let item = self.get(number).expect("it is booked");
            let is_accepted = item.message().is_some_and(|(_, it)| it.is_promised());
            let is_held = item.stage != Stage::Ready || item.opens() > now || item.is_long();
            first = (is_accepted && is_held || looks > LOOKS_MAX).then_some((item.due, number));
            first.is_some()
        });
        first
    }

    /// Whether one more turn in a batch that is booked for this long could keep the awaited message from its worker.
    #[inline]
    pub(in crate::leader) fn must_make_way(&self, now: UpperTime, pace: &Pace, takes: Span) -> bool {
        let plan = &self.workers[pace.worker.at()].plan;
        pace.awaited.is_some_and(|key| {
            takes >= BATCH_MIN.max(pace.waited)
                && now + plan.stretched(takes + LONG_TURN) > plan.rigid_must_start_for(key)
        })
    }
}
