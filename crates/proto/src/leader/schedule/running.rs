//! How items leave for a worker and come back, and what keeps dispatch to the plan.

use std::cmp::Reverse;

use smallvec::SmallVec;

use super::{
    START_UP, Schedule, WAKE_UP,
    item::{Item, Stage, Work},
    lines::Awaited,
    placing::first_fit,
    plan::{Need, Plan},
    shares::OWED,
    worker::{Shift, UNDONE_MAX, WorkerId},
};
use crate::{
    Instant, Moment, Part, Priority, Span, Timeline, UpperTime, job::large_turns::PiecePace, wire::GroupId,
};

/// Entries of items that are no longer ready, which one look for the next passes over.
const STALE_MAX: usize = 2048;

/// A long turn does not pass more rigid bookings than this, whatever they are.
const PASSED_MAX: usize = 256;
/// A best-effort message is tested against so many of its sender's later ones, and if it is dear against so many others.
const RIVALS_MAX: usize = 8;
const WORTH_A_SEARCH: Span = Span::micros(100);
/// With this much time left, a group can lose a booking.
const GROUP_SPARES: Span = Span::millis(100);
/// Reports declare no budget. Those that take longer count in full once they are owed.
const REPORT_TAKES: Span = Span::micros(2);

impl Item {
    pub(in crate::leader) fn is_member(&self) -> bool {
        self.message().is_some_and(|(_, inbound)| inbound.message.group.is_some())
    }

    fn group(&self) -> Option<GroupId> {
        let (id, inbound) = self.message()?;
        Some(inbound.message.group.as_ref()?.group(id.stream.party.address(inbound.message.sender)))
    }
}

impl Schedule {
    pub(in crate::leader) fn workers_of(&self, part: Part) -> impl Iterator<Item = WorkerId> + use<> {
        match (part, self.uses_homes) {
            (Part::Latch, _) => 0..1,
            (Part::Body, false) => 1..2,
            (Part::Body, true) => 1..self.workers.len() as u32,
        }
        .map(WorkerId)
    }

    #[inline]
    pub(in crate::leader) fn is_free(&self, id: WorkerId) -> bool {
        let is_running = |number| self.get(number).is_some_and(|item| item.stage == Stage::Running);
        self.workers[id.at()].job.is_none() && !self.workers[id.at()].logging.is_some_and(is_running)
    }

    /// About how many items could start there.
    #[inline]
    pub(in crate::leader) fn ready(&self, id: WorkerId) -> usize {
        self.workers[id.at()].ready.len()
    }

    #[inline]
    pub(in crate::leader) fn has_ready(&self, part: Part) -> bool {
        self.workers_of(part).any(|id| self.ready(id) > 0)
    }

    /// Whether some worker has so much to do that it must not rest until the next tick. With less, whatever can
    /// itself wait for a tick still ends in time.
    #[inline]
    pub(in crate::leader) fn is_pressed(&self, now: UpperTime, tick: Span) -> bool {
        let is_pressed = |plan: &Plan| {
            plan.total() > tick / 2
                && (plan.loose() > tick / 2 || plan.rigid_must_start() < now + tick * 3 / 2)
        };
        self.workers_of(Part::Body).any(|id| is_pressed(&self.workers[id.at()].plan))
    }

    /// This many of those, and mostly urgent ones.
    pub(in crate::leader) fn upcoming(&self, id: WorkerId, count: usize) -> impl Iterator<Item = &Item> {
        self.workers[id.at()].ready.iter().take(count).filter_map(|ready| self.get(ready.0.1))
    }

    /// The item that [`take`](Self::take) would give, if that is plain to see.
    pub(in crate::leader) fn next_up(&self, id: WorkerId) -> Option<&Item> {
        let &Reverse((due, number)) = self.workers[id.at()].ready.peek()?;
        self.get(number).filter(|item| (item.stage, item.due, item.place.worker) == (Stage::Ready, due, id))
    }

    /// Takes a worker's most urgent ready item, which is blocked until it is started or woken again. Unless the batch
    /// `wants_more` of a rule's line, that lets no other item go until [`end_batch`](Self::end_batch).
    #[inline]
    pub(in crate::leader) fn take(&mut self, id: WorkerId, wants_more: bool) -> Option<u64> {
        // A whole backlog may have gone while it was listed.
        for _ in 0..STALE_MAX {
            let Reverse((due, number)) = self.workers[id.at()].ready.pop()?;
            let is_current =
                |item: &&mut Item| (item.stage, item.due, item.place.worker) == (Stage::Ready, due, id);
            let Some(item) = self.items.get_mut(number).filter(is_current) else { continue };
            let Some(line) = item.line.take() else {
                item.stage = Stage::Blocked;
                return Some(number);
            };
            // It may stand in the line twice, and must not be let go again.
            if matches!(line, Awaited::Rule(_)) && !wants_more {
                self.paused_lines.push(line);
            } else {
                self.advance_line(line);
            }
            self.items.get_mut(number)?.stage = Stage::Blocked;
            return Some(number);
        }
        None
    }

    /// No more items are taken for a batch.
    #[inline]
    pub(in crate::leader) fn end_batch(&mut self) {
        while let Some(line) = self.paused_lines.pop() {
            self.advance_line(line);
        }
    }

    /// Ends its booking. Its successor may join it in the same batch.
    #[inline]
    pub(in crate::leader) fn start(&mut self, number: u64, stage: Stage) {
        let Some(item) = self.items.get_mut(number) else { return };
        let worker = &mut self.workers[item.place.worker.at()];
        item.stage = stage;
        let is_timer = matches!(item.work, Work::Timer { .. });
        let (was_booked, next, was_awaited) =
            (worker.cancel(number, item), item.next, worker.is_awaited(item));
        if stage != Stage::Running {
            self.send_home(number);
        } else if let Some((_, inbound)) = item.message() {
            worker.plan.shares.ask(inbound.priority, item.place.takes);
        }
        if was_booked && was_awaited {
            self.open_line(Awaited::Rigid);
        }
        if let Some(next) = next {
            self.wake(next);
        } else if is_timer && stage == Stage::Running {
            self.wake_next_timer(number);
        } else if is_timer {
            self.let_timers_pass(number);
        }
    }

    /// A turn that has no item counts towards its priority's reserve all the same.
    #[inline]
    pub(in crate::leader) fn start_at_once(&mut self, priority: Priority, takes: Span) {
        self.workers[WorkerId::FIRST.at()].plan.shares.ask(priority, takes);
    }

    /// Such a turn has just been given an item.
    pub(in crate::leader) fn adopt_running(&mut self, number: u64, ran: Option<(Moment, Moment)>) {
        let item = self.items.get_mut(number).expect("it was just inserted");
        (item.stage, item.ran) = (Stage::Running, ran);
        self.workers[item.place.worker.at()].cancel(number, item);
    }

    /// Its turn did not count, and may be tried again.
    pub(in crate::leader) fn put_back(&mut self, now: UpperTime, number: u64) {
        let Some(item) = self.items.get(number).filter(|item| !item.is_waiting()) else { return };
        if let Some((_, shift)) = &mut self.workers[item.place.worker.at()].backlog {
            shift.takes = (shift.takes - item.place.takes).max(Span::ZERO);
        }
        let item = self.items.get_mut(number).expect("it was just there");
        let worker = &mut self.workers[item.place.worker.at()];
        item.ran = None;
        if item.is_booked() {
            worker.book(now, number, item);
        }
        worker.list(number, item);
    }

    /// Likewise, but it stays blocked until then.
    pub(in crate::leader) fn put_off(&mut self, now: UpperTime, number: u64, until: Instant) {
        self.put_back(now, number);
        if let Some(item) = self.items.get_mut(number).filter(|item| item.is_waiting()) {
            item.stage = Stage::Blocked;
            self.set_alarm(number, until, true);
        }
    }

    /// A free worker starts a batch.
    pub(in crate::leader) fn occupy(&mut self, now: UpperTime, id: WorkerId, shift: Shift) {
        let worker = &mut self.workers[id.at()];
        let backlog = (shift.is_backlog && id != WorkerId::SAFETY).then_some((now, shift));
        if let Some((began, last)) = std::mem::replace(&mut worker.backlog, backlog) {
            self.speed.observe(last.takes, last.cost, now - began);
        }
        (worker.job, worker.logging, worker.long_turn_of) = (Some(shift.job), None, shift.long_turn_of);
        worker.busy_until = now + worker.plan.stretched(shift.takes);
    }

    /// A free worker has found nothing to start, so the time until its next batch says nothing of its speed.
    #[inline]
    pub(in crate::leader) fn rest(&mut self, id: WorkerId) {
        self.workers[id.at()].backlog = None;
    }

    /// When the most urgent item is due that waits for this job's worker.
    pub(in crate::leader) fn first_due_behind(&self, job: u64) -> Option<UpperTime> {
        let worker = self.workers.iter().find(|worker| worker.job == Some(job))?;
        worker.ready.peek().map(|first| first.0.0)
    }

    /// Whether an accepted message that is due by then waits for this job's worker, or for one of its actors.
    pub(in crate::leader) fn awaits_job(&self, job: u64, slots: &[u32], by: UpperTime) -> bool {
        let worker = self.workers.iter().filter(|worker| worker.job == Some(job));
        let ready = worker.flat_map(|it| it.ready.iter().take(PASSED_MAX)).filter_map(|it| self.get(it.0.1));
        let of_actors = slots.iter().filter_map(|&slot| Some(self.promised(slot).next()?.1));
        ready.chain(of_actors).any(|it| it.due <= by && it.message().is_some() && !it.is_best_effort())
    }

    /// A job has come back, or is so late that another thread takes its worker's place.
    pub(in crate::leader) fn release(&mut self, job: u64) {
        if let Some(worker) = self.workers.iter_mut().find(|worker| worker.job == Some(job)) {
            worker.job = None;
            if worker.logging.is_none() {
                (worker.long_turn_of, worker.busy_until) = (None, UpperTime::LONG_AGO);
            }
        }
    }

    /// Call it before its job is released, for a turn that is to be logged in pieces. If that was planned, its worker
    /// waits for it, and so takes no more of the log than its share.
    pub(in crate::leader) fn await_log(&mut self, number: u64) {
        if let Some(item) = self.items.get(number).filter(|item| item.bytes > self.speed.log.unit_bytes) {
            self.workers[item.place.worker.at()].logging = Some(number);
        }
    }

    /// A worker waits for the log no longer than was planned, since its other turns were promised the time after that.
    /// True if one goes on.
    pub(in crate::leader) fn end_waits_for_log(&mut self, now: UpperTime) -> bool {
        let mut has_ended = false;
        for worker in self.workers.iter_mut().filter(|it| it.job.is_none() && it.busy_until <= now) {
            has_ended |= worker.logging.take().is_some();
        }
        has_ended
    }

    pub(in crate::leader) fn piece_pace(&self, queued_bytes: usize, retry_after: Option<Span>) -> PiecePace {
        let log = self.speed.log;
        PiecePace { unit_bytes: log.unit_bytes as usize, per_kib: log.in_pieces, queued_bytes, retry_after }
    }

    /// Each send that has been logged may need a turn for its report, so that much is kept free as if it were owed.
    pub(in crate::leader) fn expect_reports(&mut self, sends: usize) {
        let short = self.workers.len() / 2;
        for worker in &mut self.workers[1..=short] {
            worker.plan.shares.ask(OWED, REPORT_TAKES * sends as i64 / short as i64);
        }
    }

    /// What the plan allows for an item's turn.
    pub(in crate::leader) fn allowance(&self, item: &Item) -> Span {
        self.workers[item.place.worker.at()].plan.stretched(item.place.takes)
    }

    /// Leaves a long turn that was just taken waiting, if it would make a guest of its actor's late, or a booking
    /// that is due sooner. That one may be stuck, so the wait ends when the long turn must start.
    pub(in crate::leader) fn yields(&mut self, now: UpperTime, timeline: &Timeline, number: u64) -> bool {
        let Some(item) = self.get(number) else { return false };
        let (worker, key, mut passed) = (&self.workers[item.place.worker.at()], (item.due, number), 0);
        // What waits for an actor that this turn's group holds cannot run before this turn has.
        let waits_for_it = |other: &Item| {
            let holds = |it: &Item| it.stage == Stage::Provisional && it.group() == item.group();
            item.group().is_some()
                && self.of_actor(other.slot, None).filter_map(|it| self.get(it.2)).any(holds)
        };
        let mut is_in_the_way = |other| {
            passed += 1;
            // Timers and other groups wait for a member that has been told to go, so it must not wait for them.
            let is_awaited = |it: &Item| !item.is_member() || it.message().is_some() && !it.is_member();
            let is_promised = |it: &Item| !it.is_held_by_rule() && !it.is_best_effort() && is_awaited(it);
            passed > PASSED_MAX
                || self.get(other).is_some_and(|it| is_promised(it) && !waits_for_it(it))
                    && !self.holds_up_timer(number, other)
        };
        let ends = now + START_UP + UNDONE_MAX + worker.plan.shares.pad(OWED).of(item.place.takes);
        let until =
            if self.home_of(item.slot).is_some_and(|home| home.guests > 0) && now < worker.guests_until {
                worker.guests_until
            } else if worker.would_delay(key, ends, &mut is_in_the_way) {
                // A member is due as soon as it could end, and can still wait for one short batch.
                let own = if item.is_member() { item.due - item.place.takes + WAKE_UP } else { now };
                worker.plan.latest_start(item.due).max(own)
            } else {
                return false;
            };
        if now < until {
            self.set_alarm(number, timeline.when_upper(until), true);
            self.wait_in_line(Awaited::Rigid, number);
        }
        now < until
    }

    /// Books a dear timer that was just taken for later, if starting it so late would make an accepted message miss.
    /// A group or a stop can keep it from its own time, and it names no deadline. True if it is ready again.
    pub(in crate::leader) fn puts_off_timer(&mut self, starts: UpperTime, number: u64) -> bool {
        let is_timer =
            |it: &&Item| matches!(it.work, Work::Timer { carried: None, .. }) && !self.speed.is_failing();
        let Some(item) = self.get(number).filter(is_timer) else { return false };
        let (worker, due, takes) = (&self.workers[item.place.worker.at()], item.due, item.place.takes);
        let mut passed = 0;
        let mut is_pushed = |other| {
            passed += 1;
            let is_accepted = |it: &Item| it.message().is_some_and(|(_, it)| it.is_promised());
            let is_late = |it: &Item| due < it.due && it.due < starts + worker.plan.due_by(it.due);
            passed > PASSED_MAX
                || self.get(other).is_some_and(|it| is_accepted(it) && !it.is_member() && is_late(it))
        };
        if !worker.plan.would_push((due, number), starts + self.allowance(item), &mut is_pushed) {
            return false;
        }
        let rigid = item.place.rigidity.as_ref().map(|_| (starts, Span::ZERO));
        let need = Need { rank: OWED, due, takes, ahead: Span::ZERO, rigid };
        self.postpone(starts, number, first_fit(worker, starts, need).unwrap_or(due));
        let has_moved = self.get(number).is_some_and(|it| it.due > due);
        if has_moved {
            self.note_given_way(number);
            self.wake(number);
        }
        has_moved
    }

    /// Whether it is a best-effort message that may end too late behind the turns of a batch that take `ahead`. That would
    /// undo any other turns of its actor there, which has accepted ones.
    #[inline]
    pub(in crate::leader) fn would_spoil_batch(&self, now: UpperTime, ahead: Span, number: u64) -> bool {
        let Some(item) = self.get(number) else { return false };
        let ends = now + super::START_UP + ahead + item.cost;
        item.is_best_effort()
            && item.message().is_some_and(|(_, it)| it.message.expires() < ends)
            && self.promised(item.slot).next().is_some()
    }

    /// Whether it is a best-effort message that would, if it started then, make an accepted one miss, and cannot follow
    /// that one either. The plan had time for both, but a hold, or a stop that undoes a batch, can take that.
    #[inline]
    pub(in crate::leader) fn costs_a_promise(&self, starts: UpperTime, number: u64) -> bool {
        let may_matter = |it: &&Item| it.is_best_effort() && (it.next.is_some() || it.cost > WORTH_A_SEARCH);
        self.get(number).filter(may_matter).is_some_and(|item| self.is_in_the_way(starts, item))
    }

    fn is_in_the_way(&self, starts: UpperTime, item: &Item) -> bool {
        let (worker, mut near) = (&self.workers[item.place.worker.at()], SmallVec::<[_; RIVALS_MAX]>::new());
        let mut note = |number: u64, it: &Item| {
            if let Some((_, inbound)) = it.message().filter(|_| !it.is_best_effort() && !it.is_member()) {
                near.push((inbound.message.expires(), number, it.cost));
            }
        };
        let successors = std::iter::successors(item.next, |&it| self.get(it)?.next).take(RIVALS_MAX);
        let successors = successors.filter_map(|number| Some((number, self.get(number)?)));
        successors
            .take_while(|(_, it)| it.opens() <= starts && !it.is_member())
            .for_each(|(at, it)| note(at, it));
        if let Some((_, own)) = item.message().filter(|_| item.cost > WORTH_A_SEARCH) {
            let mut others = SmallVec::<[u64; 2 * RIVALS_MAX]>::new();
            worker.plan.any_rigid(starts, &mut |number| (others.push(number), others.len() == RIVALS_MAX).1);
            others.extend(worker.ready.iter().take(RIVALS_MAX).map(|it| it.0.1));
            let outlasts = |it: &Item| it.booking.is_some() && own.message.expires() < it.due + item.cost;
            let others = others.into_iter().filter_map(|number| Some((number, self.get(number)?)));
            others.filter(|(_, it)| outlasts(it) && !it.is_held_by_rule()).for_each(|(at, it)| note(at, it));
        }
        near.sort_unstable();
        near.dedup();
        let mut work = Span::ZERO;
        near.into_iter().any(|(expires, _, cost)| {
            work += cost;
            (starts + work..starts + worker.plan.stretched(item.takes() + work)).contains(&expires)
        })
    }

    /// Leaves a best-effort message that was just taken waiting, if starting it so late would make an accepted one late.
    /// It was planned with no allowance for waking. It must not wait for one that may be behind it in its queue.
    /// So does a long member whose word to go comes late, if its group has time to spare.
    pub(in crate::leader) fn is_too_late(
        &mut self,
        starts: UpperTime,
        timeline: &Timeline,
        number: u64,
    ) -> bool {
        let holds_up =
            |it: &Item| it.next.and_then(|next| self.get(next)).is_some_and(|next| next.opens() < it.due);
        let has_time =
            |it: &Item| it.message().is_some_and(|(_, it)| starts + GROUP_SPARES < it.message.expires());
        let may_wait = |it: &&Item| {
            it.is_best_effort() && !holds_up(it) || it.is_member() && it.is_long() && has_time(it)
        };
        let item = self.get(number).filter(|it| it.place.rigidity.is_some() && starts < it.due);
        let Some(item) = item.filter(may_wait) else { return false };
        let (due, plan, mut passed) = (item.due, &self.workers[item.place.worker.at()].plan, 0);
        let (is_member, mut pushed) = (item.is_member(), number);
        let mut is_in_the_way = |other| {
            (passed, pushed) = (passed + 1, other);
            let is_accepted = |it: &Item| {
                !(it.is_member() && item.is_member()) && it.message().is_some_and(|(_, it)| it.is_promised())
            };
            // The bookings that it pushes may all be members', which one with time to spare cannot help by going first.
            let is_pushed = |it: &Item| !item.is_member() || starts + plan.due_by(it.due) > it.due;
            passed > PASSED_MAX
                || self.get(other).is_some_and(|it| is_accepted(it) && !it.is_held_by_rule() && is_pushed(it))
        };
        let is_too_late = plan.would_push((due, number), starts + item.place.takes, &mut is_in_the_way);
        if is_too_late {
            if let Some(pushed) = self.get(pushed).filter(|_| is_member) {
                // A long turn would else wait for this one in its turn.
                self.postpone(starts, number, pushed.due + self.allowance(item));
            }
            self.set_alarm(number, timeline.when_upper(due), true);
            self.wait_in_line(Awaited::Rigid, number);
        }
        is_too_late
    }
}
