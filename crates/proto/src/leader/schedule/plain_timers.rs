//! Plain timers, which go from a short list straight into the batch of the tick in which they ring.
//!
//! A timer is plain if no rule or deadline concerns it, it can wait for a tick, its turn is brief, and its actor has
//! no item. Its time is booked as if it were due at once. One that cannot join that batch, or whose turn does not
//! count, becomes an item under the number that it has had from the start.

use super::{Cost, Schedule, WorkerId, plan::Booking, shares::OWED};
use crate::{Instant, Moment, Span, UpperTime, state::TimerId};

#[derive(Clone, Copy, Debug)]
pub(in crate::leader) struct PlainTimer {
    pub id: TimerId,
    pub number: u64,
    pub cost: Cost,
    /// Of its worker's time.
    pub takes: Span,
    pub rings: Instant,
    /// When its slack ends.
    pub due: UpperTime,
}

/// When its turn started and ended, once that is being logged.
type Ran = Option<(Moment, Moment)>;

/// They are few, since little time can be booked at once.
#[derive(Debug, Default)]
pub(in crate::leader) struct PlainTimers {
    waiting: Vec<PlainTimer>,
    /// The first to run is the last. It is empty between steps.
    rung: Vec<PlainTimer>,
    running: Vec<(PlainTimer, Ran)>,
}

impl PlainTimers {
    #[inline]
    pub(in crate::leader) fn has(&self, id: TimerId) -> bool {
        self.booked().any(|it| it.id == id) || self.running.iter().any(|(it, _)| it.id == id)
    }

    pub(in crate::leader) fn booked(&self) -> impl Iterator<Item = &PlainTimer> {
        self.waiting.iter().chain(&self.rung)
    }

    /// Call it on each tick.
    #[inline]
    pub(in crate::leader) fn ring(&mut self, now: Instant) {
        self.rung.extend(self.waiting.extract_if(.., |it| it.rings <= now));
        self.rung.sort_unstable_by_key(|it| std::cmp::Reverse((it.due, it.number)));
    }

    /// The most urgent that has rung.
    #[inline]
    pub(in crate::leader) fn next(&self) -> Option<&PlainTimer> {
        self.rung.last()
    }

    pub(in crate::leader) fn rung(&self) -> &[PlainTimer] {
        &self.rung
    }

    #[inline]
    pub(in crate::leader) fn has_running(&self) -> bool {
        !self.running.is_empty()
    }

    #[inline]
    pub(in crate::leader) fn is_running(&self, number: u64) -> bool {
        self.running.iter().any(|(it, _)| it.number == number)
    }

    /// Gives the timer, if this is the turn of a plain one.
    #[inline]
    pub(in crate::leader) fn note_turn(&mut self, number: u64, ran: (Moment, Moment)) -> Option<TimerId> {
        let (timer, noted) = self.running.iter_mut().find(|(it, _)| it.number == number)?;
        *noted = Some(ran);
        Some(timer.id)
    }

    pub(in crate::leader) fn take_running(&mut self) -> Vec<(PlainTimer, Ran)> {
        std::mem::take(&mut self.running)
    }
}

impl Schedule {
    /// False if it must be an item.
    #[inline]
    pub(in crate::leader) fn add_plain_timer(&mut self, timer: PlainTimer) -> bool {
        let PlainTimer { id, number, cost, takes, due, .. } = timer;
        let is_plain = self.is_nearly_idle()
            && cost.saving == Span::ZERO
            && self.workers[WorkerId::FIRST.at()].plan.has_room_at_once(takes)
            && self.home_of(id.0).is_none();
        if is_plain {
            let plan = &mut self.workers[WorkerId::FIRST.at()].plan;
            plan.owed += takes;
            plan.book(due, (due, number), takes, None);
            self.plain_timers.waiting.push(timer);
        }
        is_plain
    }

    #[inline]
    fn cancel_plain(&mut self, takes: Span) {
        let plan = &mut self.workers[WorkerId::FIRST.at()].plan;
        plan.owed = plan.owed - takes;
        plan.cancel(Default::default(), takes, Booking::AtOnce);
    }

    /// The next that has rung joins a batch.
    #[inline]
    pub(in crate::leader) fn start_plain_timer(&mut self) {
        let timer = self.plain_timers.rung.pop().expect("one has rung");
        self.cancel_plain(timer.takes);
        self.start_at_once(OWED, timer.takes);
        self.plain_timers.running.push((timer, None));
    }

    /// The log no longer has this timer. False if it was not plain.
    #[inline]
    pub(in crate::leader) fn remove_plain_timer(&mut self, id: TimerId) -> bool {
        let running = &mut self.plain_timers.running;
        match running.iter().position(|(it, _)| it.id == id) {
            Some(at) => _ = running.swap_remove(at),
            None => return !self.take_plain_timers(|it| it.id == id).is_empty(),
        }
        true
    }

    /// Ends the bookings of those that have not started, and that are `wanted`.
    pub(in crate::leader) fn take_plain_timers(
        &mut self,
        wanted: impl Fn(&PlainTimer) -> bool,
    ) -> Vec<PlainTimer> {
        let PlainTimers { waiting, rung, .. } = &mut self.plain_timers;
        let taken = [waiting, rung].into_iter().flat_map(|list| list.extract_if(.., |it| wanted(it)));
        let taken: Vec<_> = taken.collect();
        taken.iter().for_each(|it| self.cancel_plain(it.takes));
        taken
    }
}
