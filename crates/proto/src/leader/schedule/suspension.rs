//! Takes messages that cannot run off their worker's plan, and books them again once they can.
//!
//! The plan assumes that a booking can run from its release. One that waits for a rule or a hung handler would fill
//! the time before its deadline while the worker is idle. Freed late, it would take the time that others were promised.
//!
//! So such a message, and all behind it in its queue, are *suspended*: they keep their order and their deadlines, but
//! have no booking. None starts before it has been *resumed*. It is then due at the first time from its own on at which
//! it passes admission's test. If that is after its deadline, it runs only in time that nothing else needs.
//!
//! The suspended messages of a queue are always its last ones. A queue is suspended from its back and resumed from its
//! front, both in slices. That begins as soon as its first message is woken, since a busy worker may not come to it for
//! a long time. If it is still held then, none of its booked time has passed yet.
//!
//! A member that waits for its group holds up its queue too, and its shard cannot tell for how long. What follows it
//! keeps its bookings until the wait has used up their slack, and is then suspended until the member has run.

use std::collections::{BTreeMap, VecDeque};

use super::{
    ActorKey, Item, Queue, Schedule, Stage,
    lines::Awaited,
    placing::{TimeClaim, first_fit},
    plan::Need,
    shares::Rank,
};
use crate::{Part, Reason, Span, UpperTime, meter::Slice, net::Step};

/// What suspending a message takes, beside what its worker's plan counts.
const SUSPEND_COST: usize = 4;
/// The messages that one tick resumes ahead of their turns. Their queue may well be held again before the next.
const RESUMED_MAX: usize = 512;
/// To give this many their own deadlines back costs about as much as to resume one.
const REPAID_PER_RESUMED: usize = 16;
/// The members whose queues one tick looks at.
const WATCHED_MAX: usize = 128;
/// Of the members that follow such a one, only this many are looked through.
const FOLLOWERS_MAX: usize = 32;
/// Admission allows for this much of a wait for a group.
const USUAL_WAIT: Span = Span::millis(40);

/// Of one queue.
#[derive(Debug, Default)]
pub(super) struct Suspension {
    /// Its first suspended message, and what they all take.
    pub first: Option<u64>,
    pub takes: Span,
    /// This one and those before it may have been lent the deadline of a message that has gone.
    pub unpaid: Option<u64>,
    /// Otherwise they are being resumed.
    is_held: bool,
    /// Whether the queue is in each list of [`Suspensions`].
    is_suspending: bool,
    is_resuming: bool,
    /// The rule that last held it.
    rule: Option<Box<Reason>>,
    /// The member whose group holds it. That one keeps its booking, and only its end frees the queue.
    member: Option<u64>,
}

#[derive(Debug, Default)]
pub(super) struct Suspensions {
    /// How many queues have a [`Suspension`].
    pub queues: usize,
    suspending: VecDeque<Queue>,
    resuming: VecDeque<Queue>,
    /// Lines that have been opened, and may have suspended messages far back.
    pub lines: VecDeque<Awaited>,
    /// Actors whose queues are all to be suspended, each with the last item that has been looked at.
    actors: Vec<(u32, Option<ActorKey>)>,
    /// Members that have been up for their turns, and since when.
    pub members: BTreeMap<u64, UpperTime>,
    /// The first that the next tick looks at.
    next_member: u64,
}

impl Schedule {
    fn suspension(&mut self, queue: Queue) -> Option<&mut Suspension> {
        self.queues.get_mut(&queue)?.suspension.as_deref_mut()
    }

    /// An ordinary message is up for its turn, and cannot run for some time.
    pub(in crate::leader) fn suspend(&mut self, number: u64) {
        self.hold_queue(number, None);
    }

    fn hold_queue(&mut self, number: u64, member: Option<u64>) {
        let item = self.items.get(number).filter(|item| item.part == Part::Body && item.message().is_some());
        let Some((item, queue)) = item.and_then(|item| Some((item, item.queue()?))) else { return };
        let ends = self.queues.get_mut(&queue).expect("a message is in its queue");
        self.suspensions.queues += usize::from(ends.suspension.is_none());
        let suspension = ends.suspension.get_or_insert_default();
        (suspension.is_held, suspension.member) = (true, member);
        if item.is_held_by_rule() && suspension.rule != item.held_by {
            suspension.rule.clone_from(&item.held_by);
        }
        if !std::mem::replace(&mut suspension.is_suspending, true) {
            self.suspensions.suspending.push_back(queue);
        }
    }

    /// None of this actor's ordinary messages can.
    pub(in crate::leader) fn suspend_actor(&mut self, slot: u32) {
        self.suspensions.actors.push((slot, None));
    }

    /// A member is up for its turn, and has only its group to wait for.
    pub(in crate::leader) fn watch_member(&mut self, now: UpperTime, number: u64) {
        self.suspensions.members.entry(number).or_insert(now);
    }

    fn look_behind_members(&mut self, now: UpperTime, tick: Span) {
        let Suspensions { members, next_member, .. } = &mut self.suspensions;
        let mut rest = members.range(*next_member..).map(|(&number, &since)| (number, since));
        let slice = Vec::from_iter(rest.by_ref().take(WATCHED_MAX));
        *next_member = rest.next().map_or(0, |(number, _)| number);
        for (number, since) in slice {
            if now - since > USUAL_WAIT && self.has_used_up_slack(now, tick, number) == Some(true) {
                self.hold_queue(number, Some(number));
            }
        }
    }

    /// Whether the bookings behind a member would soon cost others their time, or get urgent arrivals refused.
    fn has_used_up_slack(&self, now: UpperTime, tick: Span, number: u64) -> Option<bool> {
        let member = self.get(number).filter(|it| !it.is_suspended)?;
        let last = self.last_of(member.queue()?).filter(|it| !it.is_suspended)?;
        // Further members have bookings of their own, and are in nobody's way before those are over.
        let is_kept_waiting = |it: &&Item| !it.is_member() || it.due < now;
        let followers = std::iter::successors(self.get(member.next?), |it| self.get(it.next?));
        let first = followers.take(FOLLOWERS_MAX).chain([last]).find(is_kept_waiting)?;
        let worker = &self.workers[first.place.worker.at()];
        let (plan, due) = (&worker.plan, first.due);
        // A worker that has more urgent turns to run loses nothing by the wait.
        let would_run = first.opens() <= now && worker.ready.peek().is_none_or(|next| next.0.0 >= due);
        let must_start = plan.latest_start(due).min(due) - plan.due_by(due);
        let is_late = must_start < now + tick.min(plan.due_by(last.due));
        Some(would_run && (is_late || plan.is_tight(now, due, last.due)))
    }

    /// Call it once in each step. True if another should follow at once.
    #[inline]
    pub(in crate::leader) fn tend_suspensions(
        &mut self,
        now: UpperTime,
        Step { on_tick, tick, .. }: Step,
    ) -> bool {
        let has_more = |it: &Suspensions| !it.suspending.is_empty() || !it.actors.is_empty();
        if on_tick && !self.suspensions.members.is_empty() {
            self.look_behind_members(now, tick);
        }
        if has_more(&self.suspensions) {
            self.suspend_slice(now);
        }
        if on_tick && !self.suspensions.lines.is_empty() {
            self.wake_from_lines();
        }
        if on_tick && !self.suspensions.resuming.is_empty() {
            self.resume_slice(now);
        }
        has_more(&self.suspensions)
    }

    fn suspend_slice(&mut self, now: UpperTime) {
        let slice = Slice::begin();
        while slice.takes(SUSPEND_COST) {
            if let Some(&queue) = self.suspensions.suspending.front() {
                if self.suspend_next(queue).is_none() {
                    self.suspensions.suspending.pop_front();
                    self.suspension(queue).into_iter().for_each(|it| it.is_suspending = false);
                }
            } else if let Some((slot, after)) = self.suspensions.actors.pop() {
                let Some(key @ (.., number)) = self.of_actor(slot, after).next() else { continue };
                self.suspensions.actors.push((slot, Some(key)));
                // One that waits for its release loses nothing yet, and nothing would wake it before then.
                if self.get(number).is_some_and(|item| self.is_next(item) && item.opens() <= now) {
                    self.suspend(number);
                }
            } else {
                return;
            }
        }
    }

    /// Suspends the last message of a held queue that still has a booking.
    fn suspend_next(&mut self, queue: Queue) -> Option<()> {
        let ends = self.queues.get_mut(&queue)?;
        let suspension = ends.suspension.as_deref_mut().filter(|it| it.is_held)?;
        let number = suspension.first.map_or(Some(ends.last), |first| self.items.get(first)?.previous)?;
        let item = self
            .items
            .get_mut(number)
            .filter(|item| item.is_waiting() && suspension.member != Some(number))?;
        let worker = &mut self.workers[item.place.worker.at()];
        let was_awaited = worker.cancel(number, item) && worker.is_awaited(item);
        (suspension.first, suspension.takes) = (Some(number), suspension.takes + item.place.takes);
        item.is_suspended = true;
        if item.place.guest_until.is_some() {
            self.send_home(number);
            if let Some(item) = self.items.get_mut(number).filter(|item| item.stage == Stage::Ready) {
                self.workers[item.place.worker.at()].list(number, item);
            }
        }
        if was_awaited {
            self.open_line(Awaited::Rigid);
        }
        Some(())
    }

    fn is_next(&self, item: &Item) -> bool {
        item.is_waiting()
            && !item.previous.and_then(|previous| self.get(previous)).is_some_and(Item::is_waiting)
    }

    /// Has dispatch look at an item, unless another waits ahead of it.
    pub(in crate::leader) fn wake_if_next(&mut self, number: u64) {
        if self.get(number).is_some_and(|item| self.is_next(item)) {
            self.wake(number);
        }
    }

    /// An item has been woken, so what held its queue may have let go.
    #[inline]
    pub(super) fn note_woken(&mut self, number: u64) {
        if self.suspensions.queues > 0 {
            self.begin_resuming(number);
        }
    }

    #[inline(never)]
    fn begin_resuming(&mut self, number: u64) {
        let Some(queue) = self.get(number).filter(|item| self.is_next(item)).and_then(Item::queue) else {
            return;
        };
        self.let_go(queue);
        self.resume_rest_later(queue);
    }

    /// False if the queue still waits for a member.
    fn let_go(&mut self, queue: Queue) -> Option<bool> {
        let suspension = self.queues.get_mut(&queue)?.suspension.as_deref_mut()?;
        suspension.is_held &= suspension.member.is_some_and(|member| self.items.contains(member));
        Some(!suspension.is_held)
    }

    /// A line would otherwise let each go only when the worker comes to the one before.
    fn wake_from_lines(&mut self) {
        let mut left = RESUMED_MAX / 2;
        while left > 0
            && let Some(line) = self.suspensions.lines.pop_front()
        {
            if self.advance_line(line) {
                self.suspensions.lines.push_back(line);
                left -= 1;
            }
        }
    }

    /// A message that was just taken could join a batch that takes `ahead` so far. True if it has to wait for others
    /// first. It is then ready again, or will be woken when the member before it has ended.
    #[inline]
    pub(in crate::leader) fn resume(&mut self, now: UpperTime, number: u64, ahead: Span) -> bool {
        self.suspensions.queues > 0 && self.resume_queue(now, number, ahead).is_some()
    }

    #[inline(never)]
    fn resume_queue(&mut self, now: UpperTime, number: u64, ahead: Span) -> Option<()> {
        let item = self.get(number)?;
        let (queue, due, is_suspended) = (item.queue()?, item.due, item.is_suspended);
        if !self.let_go(queue)? {
            return is_suspended.then_some(());
        } else if is_suspended {
            self.resume_next(now, queue, ahead);
        }
        self.resume_rest_later(queue);
        let item = self.items.get_mut(number).filter(|item| item.due > due)?;
        self.workers[item.place.worker.at()].list(number, item);
        Some(())
    }

    fn resume_slice(&mut self, now: UpperTime) {
        for _ in Slice::begin().of(SUSPEND_COST, 0..RESUMED_MAX) {
            let Some(queue) = self.suspensions.resuming.pop_front() else { return };
            self.suspension(queue).into_iter().for_each(|it| it.is_resuming = false);
            if (0..REPAID_PER_RESUMED).any(|_| self.repay_next(queue).is_none()) {
                self.resume_next(now, queue, Span::ZERO);
            }
            self.resume_rest_later(queue);
        }
    }

    /// Leaves a message only what its successor lends it. A loan that outlived its lender would have a whole backlog
    /// resumed as overdue, and at that lender's priority.
    fn repay_next(&mut self, queue: Queue) -> Option<()> {
        let suspension = self.queues.get_mut(&queue)?.suspension.as_deref_mut()?;
        let number = suspension.unpaid.take()?;
        let lent =
            self.items.get(number)?.next.and_then(|next| self.items.get(next)).map(|it| (it.due, it.rank()));
        let item = self.items.get_mut(number).filter(|it| it.is_suspended)?;
        let own = (item.message()?.1.message.expires() - item.place.early, Rank::Bulk);
        let (due, lent_by) = lent.filter(|lent| lent.0 < own.0).unwrap_or(own);
        suspension.unpaid = item.previous;
        // A member is due when its group is booked.
        if item.due < due && !item.is_member() {
            (item.due, item.lent_by) = (due, lent_by);
            if item.stage == Stage::Ready {
                self.workers[item.place.worker.at()].list(number, item);
            }
        }
        Some(())
    }

    /// Lists a queue that is no longer held, or ends its suspension if all its messages have their bookings.
    fn resume_rest_later(&mut self, queue: Queue) {
        let Some(ends) = self.queues.get_mut(&queue) else { return };
        let Some(suspension) = ends.suspension.as_deref_mut().filter(|it| !it.is_held) else { return };
        if suspension.first.is_none() {
            ends.suspension = None;
            self.suspensions.queues -= 1;
        } else if !std::mem::replace(&mut suspension.is_resuming, true) {
            self.suspensions.resuming.push_back(queue);
        }
    }

    /// Books the first suspended message of a queue that is no longer held.
    fn resume_next(&mut self, now: UpperTime, queue: Queue, ahead: Span) -> Option<()> {
        let suspension = self.queues.get_mut(&queue)?.suspension.as_deref_mut().filter(|it| !it.is_held)?;
        let number = suspension.first?;
        let previous = self.items.get(number)?.previous.and_then(|previous| self.items.get(previous));
        let rank = self.items.get(number)?.rank();
        // A less urgent predecessor may have been put off beyond its deadline, but is gone by then.
        let gone_by = |it: &Item| match it.message().filter(|_| it.rank() > rank) {
            Some((_, inbound)) => it.due.min(inbound.message.expires()),
            None => it.due,
        };
        let earliest = previous.filter(|it| it.is_waiting()).map_or(UpperTime::LONG_AGO, gone_by);
        let item = self.items.get_mut(number)?;
        let (worker, takes) = (&mut self.workers[item.place.worker.at()], item.place.takes);
        let wanted = item.due.max(earliest);
        let opens =
            item.place.rigidity.as_ref().map(|it| it.surely_starts(wanted - worker.plan.stretched(takes)));
        let need = Need { rank, due: wanted, takes, ahead, rigid: opens.zip(Some(Span::ZERO)) };
        let due = first_fit(worker, now, need).unwrap_or(wanted);
        (suspension.first, suspension.takes) = (item.next, suspension.takes - takes);
        item.is_suspended = false;
        if std::mem::replace(&mut item.due, due) < due {
            item.held_behind = suspension.rule.clone().or(item.held_behind.take());
            if item.stage == Stage::Ready {
                worker.list(number, item);
            }
        }
        worker.book(now, number, item);
        Some(())
    }

    /// Whether a new message would miss behind the suspended ones of its queue, even if they could all run at once.
    #[inline]
    pub(super) fn is_behind_too_many(&self, now: UpperTime, claim: &TimeClaim) -> bool {
        let suspension = || self.queues.get(&claim.queue)?.suspension.as_deref();
        let pad = || self.worker_of(claim.queue.slot()).plan.shares.pad(claim.priority);
        self.suspensions.queues > 0
            && suspension().is_some_and(|it| now + pad().of(it.takes) > claim.due.max(now))
    }

    pub(super) fn check_suspensions(&self) {
        let mut queues = 0;
        for (&queue, ends) in &self.queues {
            let (mut first, mut takes) = (None, Span::ZERO);
            for (number, item) in self.forwards(queue).skip_while(|(_, item)| !item.is_suspended) {
                let is_off_the_plan = item.is_suspended && item.booking.is_none() && item.is_waiting();
                assert!(is_off_the_plan, "item {number} follows a suspended one");
                (first, takes) = (first.or(Some(number)), takes + item.place.takes);
            }
            let kept = ends.suspension.as_ref().map_or((None, Span::ZERO), |it| (it.first, it.takes));
            assert_eq!(kept, (first, takes), "a queue has miscounted its suspended messages");
            queues += usize::from(ends.suspension.is_some());
        }
        assert_eq!(self.suspensions.queues, queues);
        assert!(
            self.suspensions.members.keys().all(|&it| self.items.contains(it)),
            "a watched member has gone"
        );
    }
}
