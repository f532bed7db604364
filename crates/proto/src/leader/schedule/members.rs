//! A group's member needs its worker within its booking, and no long turn may begin just before that.

use super::{
    BATCH_MIN, INTERNAL, START_UP, Schedule,
    item::{Item, Rigidity, Stage, WorkerPlace},
    placing::TimeClaim,
    plan::Need,
    shares::OWED,
};
use crate::{Span, UpperTime};

/// Each try is twice as much later as the last.
const TRIES_MAX: u32 = 16;
/// Of a member's predecessors, only this many are looked at one by one.
const COUNTED_MAX: usize = 64;

impl Schedule {
    /// About the first time from `from` on, within `width` of which a member's turn makes nothing late.
    pub(in crate::leader) fn first_room(
        &self,
        now: UpperTime,
        number: u64,
        from: UpperTime,
        width: Span,
    ) -> UpperTime {
        let Some(item) = self.get(number) else { return from };
        let (worker, takes) = (&self.workers[item.place.worker.at()], item.place.takes);
        // A long turn ahead of it must also fit between the held messages.
        let before = item.previous.and_then(|it| self.get(it)?.place.rigidity.as_deref());
        let rigid = before.filter(|it| it.has_long).map(|it| (it.opens.max(now), Span::ZERO));
        let is_cleared = |&start: &UpperTime| {
            let ahead = self.ahead_of(item, start);
            ahead == Span::ZERO
                || worker.fits(now, &Need { rank: OWED, due: start, takes: ahead, ahead: Span::ZERO, rigid })
        };
        let fits = |&start: &UpperTime| {
            let due = start + width.max(worker.plan.stretched(takes));
            // It is booked already, and counts again only where it would move ahead.
            let takes = if due + takes * 2 < item.due { takes } else { Span::ZERO };
            // The word to go may come at the last moment.
            let rigid = self.uses_homes.then(|| (due - worker.plan.stretched(item.place.takes), Span::ZERO));
            item.due <= due || worker.fits(now, &Need { rank: OWED, due, takes, ahead: Span::ZERO, rigid })
        };
        let starts = (0..TRIES_MAX).map(|tries| from + Span::millis((1 << tries) - 1));
        starts.filter(is_cleared).find(fits).map_or(from, |start| start.min(item.due - width).max(from))
    }

    /// No less than the work before an item in its queue that is due after this time.
    fn ahead_of(&self, item: &Item, time: UpperTime) -> Span {
        let before = std::iter::successors(Some(item), |it| self.get(it.previous?)).skip(1);
        let mut later = before.take_while(|it| it.due > time && it.booking.is_some());
        // A member has its own booking, but a loan passes through it to the messages before it.
        let messages = later.by_ref().take(COUNTED_MAX).filter(|it| !it.is_member());
        let ahead = messages.fold(Span::ZERO, |sum, it| sum + it.place.takes);
        let plan = &self.workers[item.place.worker.at()].plan;
        later
            .next()
            .filter(|it| !it.is_member())
            .map_or(ahead, |next| ahead + (plan.due_by(next.due) - plan.due_by(time)))
    }

    /// Whether this much work of a member's group could go ahead of all that is due before that member.
    pub(in crate::leader) fn can_go_first(&self, now: UpperTime, number: u64, work: Span) -> bool {
        let Some(item) = self.get(number) else { return true };
        let worker = &self.workers[item.place.worker.at()];
        // Its group's other members are due when it is.
        now.max(worker.busy_until) + worker.plan.stretched(work)
            <= worker.plan.latest_start_before((item.due, 0))
    }

    /// Whether this is an accepted message that can wait, and would make other work late by running now.
    /// `along` is the work ahead of it in its queue.
    pub(in crate::leader) fn should_keep_its_place(&self, now: UpperTime, number: u64, along: Span) -> bool {
        self.get(number).is_some_and(|item| {
            let worker = &self.workers[item.place.worker.at()];
            let ends = now.max(worker.busy_until) + worker.plan.stretched(along + item.place.takes);
            item.message().is_some_and(|(_, it)| it.is_promised())
                && ends + worker.plan.due_by(now) > worker.plan.latest_start(now + Span(1))
                && ends + worker.plan.due_by(item.due) <= item.due
        })
    }

    /// By when a member that has been told to go can be due, from `wanted` on. It passes only what can wait.
    pub(in crate::leader) fn soonest(&self, now: UpperTime, number: u64, wanted: UpperTime) -> UpperTime {
        let is_in_the_way = |item: &&Item| !self.can_go_first(now, number, item.place.takes);
        let Some(item) = self.get(number).filter(is_in_the_way) else { return wanted };
        let (worker, takes) = (&self.workers[item.place.worker.at()], item.place.takes);
        // Its group holds actors meanwhile, so it may use the margin that arrivals must leave.
        let free = now.max(worker.busy_until);
        let first = wanted.max(free + worker.plan.stretched(takes));
        let dues = (0..TRIES_MAX).map(|tries| first + takes.max(START_UP) * ((1 << tries) - 1));
        let need = |due| Need { rank: OWED, due, takes, ahead: Span::ZERO, rigid: None };
        // In a plan that is late anyway, nothing bounds its wait, and a brief turn adds little.
        let is_late = || !worker.plan.fits(free, &Need { takes: Span::ZERO, ..need(item.due) });
        let last = || if takes <= BATCH_MIN && is_late() { wanted } else { item.due };
        dues.take_while(|&due| due < item.due)
            .find(|&due| worker.plan.fits(free, &need(due)))
            .unwrap_or_else(last)
    }

    /// Books a message earlier by the time that its actor's holds may take, so that later arrivals leave it that.
    /// It lends nothing to its queue. Its worker must have time for all that is due by its deadline, and this besides.
    pub(in crate::leader) fn allow_for_holds(&self, claim: &TimeClaim, place: &mut WorkerPlace, delay: Span) {
        if place.rigidity.is_none() && claim.cost.saving == Span::ZERO {
            let last = self.backwards(claim.queue).next();
            place.early = place.early.max(last.map_or(delay, |(_, last)| delay.min(claim.due - last.due)));
        }
    }

    /// Lets a member be due as late as this, if it and its queue allow. One that stayed due at a booking that is over
    /// would go ahead of all else, and make its worker's whole plan look late.
    pub(in crate::leader) fn postpone(&mut self, now: UpperTime, number: u64, until: UpperTime) {
        let next = self.get(number).and_then(|item| self.get(item.next?));
        let until = next.map_or(until, |next| next.due.min(until));
        let Some(item) = self.items.get_mut(number).filter(|item| item.is_waiting()) else { return };
        let limits = [item.message().map(|(_, it)| it.message.expires()), item.place.guest_until];
        let due = limits.into_iter().flatten().fold(until, UpperTime::min);
        if due <= item.due {
            return;
        }
        let worker = &mut self.workers[item.place.worker.at()];
        let was_booked = worker.cancel(number, item);
        item.due = due;
        if was_booked {
            worker.book(now, number, item);
        }
        if item.stage == Stage::Ready {
            worker.list(number, item);
        }
    }

    /// Moves a member's claim on its worker into this time.
    pub(in crate::leader) fn pin(&mut self, now: UpperTime, number: u64, from: UpperTime, until: UpperTime) {
        if let Some(item) = self.items.get_mut(number).filter(|_| self.uses_homes) {
            let worker = &mut self.workers[item.place.worker.at()];
            let was_booked = worker.cancel(number, item);
            let has_long = item.place.rigidity.as_ref().is_some_and(|it| it.has_long);
            let opens = from.min(item.due - item.place.takes);
            item.place.rigidity = Some(Box::new(Rigidity { opens, alarm: None, has_long }));
            if was_booked {
                worker.book(now, number, item);
            }
        }
        self.lend(now, Some(number), until);
    }

    /// When an item's worker must begin for all that is due after that item to end in time.
    pub(in crate::leader) fn latest_start_for_later(&self, item: &Item) -> UpperTime {
        let plan = &self.workers[item.place.worker.at()].plan;
        plan.latest_start(item.due + Span(1)) - plan.due_by(item.due)
    }

    /// When this actor's worker must begin its held messages and long turns.
    pub(in crate::leader) fn rigid_must_start(&self, slot: u32) -> UpperTime {
        self.worker_of(slot).plan.rigid_must_start()
    }

    /// Until when a long turn keeps a member's worker. A batch of short ones can be cut short.
    pub(in crate::leader) fn long_turn_until(&self, number: u64) -> UpperTime {
        let worker = self.get(number).map(|item| &self.workers[item.place.worker.at()]);
        worker.filter(|it| it.long_turn_of.is_some()).map_or(UpperTime::LONG_AGO, |it| it.busy_until)
    }

    /// What those of an actor's long timers take that must begin before then.
    pub(in crate::leader) fn long_timers_take(&self, slot: u32, before: UpperTime) -> Span {
        if !self.uses_homes {
            return Span::ZERO;
        }
        let owed = self.of_actor(slot, Some((slot, UpperTime::NEVER, INTERNAL))).take(COUNTED_MAX);
        let long = owed.filter_map(|it| self.get(it.2)).filter(|it| it.is_long() && it.is_waiting());
        let takes = long.filter_map(|it| Some(self.allowance(it)).filter(|&takes| it.due - takes < before));
        takes.fold(Span::ZERO, |sum, it| sum + it)
    }

    pub(in crate::leader) fn share_a_worker(&self, numbers: [u64; 2]) -> bool {
        let [one, other] = numbers.map(|number| self.get(number).map(|item| item.place.worker));
        one == other
    }
}
