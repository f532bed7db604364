//! Finds a new item its worker: a message only if it passes the test there, and what is owed in any case.

use super::{
    LONG_TURN, START_UP, Schedule, WAKE_UP,
    bars::is_barred,
    costs::Cost,
    dear_stops::DEAR_STOP,
    item::{Item, Queue, Rigidity, Work, WorkerPlace},
    lending::LENT_MAX,
    plan::{AT_ONCE_MAX, Need},
    shares::OWED,
    speed::STRETCH_MIN,
    worker::{UNDONE_MAX, Worker, WorkerId},
};
use crate::{Part, Priority, Span, UpperTime, net::Step};

/// What is owed waits up to about this many doublings of a millisecond.
const POSTPONEMENTS_MAX: u32 = 24;
/// A sender leaves one part in this many of its own backlog free, so that it is refused before a modest one is.
const GREED_ONE_IN: i64 = 16;
/// Safety handlers may reserve this part of their worker beyond their budgets, which is saved up for this long.
const EXCESS_ONE_IN: i64 = 4;
const EXCESS_SAVED_FOR: Span = Span::millis(20);
/// A stop that does not fit is booked for at least this long after its deadline.
const TRIED_BEHIND: Span = Span::secs(1);
/// A rigid turn tries this many times to be due by.
const GAPS_TRIED: i64 = 8;
/// With more work ready than this, the next batch has little room, and deadlines must decide who gets it.
const BOOKED_BESIDE_MAX: Span = Span::millis(1);
/// Plain messages cannot wait for a long loan, so even all of them together must leave a queue too short for one.
const QUEUED_AHEAD_MAX: usize = LENT_MAX / 2;
/// A stop does not wait for this many of its sender's messages, however brief they are.
pub(in crate::leader) const HURRIED_MAX: usize = 2048;

/// The time that a message asks for.
#[derive(Clone, Copy, Debug)]
pub(in crate::leader) struct TimeClaim {
    pub queue: Queue,
    pub priority: Priority,
    /// The latest that its release can come.
    pub opens: UpperTime,
    pub due: UpperTime,
    /// From its release to its deadline, as it was sent.
    pub window: Span,
    pub cost: Cost,
    /// False if it has so little time that it will be promised nothing.
    pub is_promised: bool,
    /// The node has lately refused a higher priority.
    pub is_barred: bool,
    /// For how long a member of a group that is ahead of it may keep it waiting.
    pub group_wait: Span,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(in crate::leader) enum Unfit {
    /// It would miss by this much on an idle worker.
    TooShort(Span),
    /// Other work is in the way, and it is a stop or was promised nothing.
    Hurried,
    /// Its priority has no more of the worker's time, so no lower one may have any.
    Full,
    /// It lacks something that lower priorities do not take from it.
    Overloaded,
}

/// What a new item's queue asks of it.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Behind {
    /// Predecessors that are due later, and the rigid ones among them.
    pub ahead: Span,
    pub rigid_ahead: Span,
    /// When those will all have been released.
    pub cleared: Option<UpperTime>,
    rigidity: Option<Rigidity>,
    /// The last is waiting on its actor's own worker.
    is_at_home: bool,
}

impl Behind {
    /// Counts a predecessor that is due later.
    pub(super) fn add(&mut self, now: UpperTime, group_wait: Span, item: &Item) {
        let rigidity = item.place.rigidity.as_deref();
        let cleared = rigidity.map_or(now, |it| it.opens.max(now))
            + if item.is_member() { group_wait } else { Span::ZERO };
        self.cleared = self.cleared.max(Some(cleared));
        if item.booking.is_some() || item.is_suspended {
            self.ahead += item.place.takes;
            self.rigid_ahead += rigidity.map_or(Span::ZERO, |_| item.place.takes);
        }
    }
}

impl Schedule {
    /// The one test. If it gives a place, [`insert`](Self::insert) must follow before any other change.
    #[inline]
    pub(in crate::leader) fn place(
        &mut self,
        now: UpperTime,
        step: Step,
        claim: &TimeClaim,
    ) -> Result<WorkerPlace, Unfit> {
        if claim.priority == Priority::Safety && (claim.cost.time > DEAR_STOP || !self.dear_stops.is_empty())
        {
            return self.place_beside_dear_stops(now, step, claim);
        }
        self.place_on_worker(now, step, claim)
    }

    #[inline(always)]
    pub(super) fn place_on_worker(
        &mut self,
        now: UpperTime,
        step: Step,
        claim: &TimeClaim,
    ) -> Result<WorkerPlace, Unfit> {
        let (lent, early, rides, ref claim) = self.as_booked(now, claim);
        if lent > LENT_MAX || self.is_behind_too_many(now, claim) {
            return Err(Unfit::Overloaded);
        }
        let (takes, is_safety) = (self.speed.takes(claim.cost), claim.priority == Priority::Safety);
        let id = if is_safety { WorkerId::SAFETY } else { WorkerId::FIRST };
        let worker = &self.workers[id.at()];
        // If it would be in time behind all else, neither its queue nor the others' deadlines matter.
        let is_easy = (is_safety || !self.uses_homes && takes <= LONG_TURN)
            && claim.opens <= now
            && !worker.plan.has_rigid()
            && fits_behind_all(worker, now, claim, takes);
        if is_easy {
            return Ok(WorkerPlace { worker: id, takes, early, rides, ..WorkerPlace::default() });
        }
        self.place_among_others(now, step, claim, (takes, rides), None)
            .map(|place| WorkerPlace { early: early + place.early, ..place })
    }

    /// What a message takes, if the next batch can have it and it needs no booking. It must end in time behind all
    /// that is booked and `ahead` more, so it passes the test too.
    #[inline]
    pub(in crate::leader) fn place_at_once(
        &self,
        now: UpperTime,
        step: Step,
        claim: &TimeClaim,
        ahead: Span,
    ) -> Option<Span> {
        let (takes, worker) = (self.speed.takes(claim.cost), &self.workers[WorkerId::FIRST.at()]);
        let fits = self.is_nearly_idle()
            && self.is_at_first_worker(claim.queue.slot())
            && ahead + takes <= LONG_TURN.min(step.tick / 2)
            && claim.cost.saving == Span::ZERO
            && self.last_of(claim.queue).is_none_or(|last| {
                last.place.rigidity.is_none()
                    && last.held_by.is_none()
                    && !last.is_suspended
                    && self.length(claim.queue) <= QUEUED_AHEAD_MAX
            })
            && fits_behind_all(
                worker,
                now,
                claim,
                takes + ahead + ahead.min(UNDONE_MAX) + ahead / GREED_ONE_IN,
            );
        fits.then_some(takes)
    }

    /// Whether one worker has all short turns, and its next batch can take all that are ready.
    #[inline]
    pub(in crate::leader) fn is_nearly_idle(&self) -> bool {
        let plan = &self.workers[WorkerId::FIRST.at()].plan;
        self.has_one_short_worker()
            && (plan.total() <= BOOKED_BESIDE_MAX || plan.loose() <= BOOKED_BESIDE_MAX)
    }

    /// Whether unbooked work that is due then may start now, ahead of what is ready, if it takes this long.
    pub(in crate::leader) fn lets_pass(
        &self,
        now: UpperTime,
        due: UpperTime,
        rank: Priority,
        takes: Span,
    ) -> bool {
        let worker = &self.workers[WorkerId::FIRST.at()];
        let ends = worker.free_at(now) + worker.plan.shares.pad(rank).of(takes + AT_ONCE_MAX);
        self.next_up(WorkerId::FIRST).is_some_and(|next| due < next.due)
            && worker.fits(now, &Need { rank, due: ends, takes, ahead: Span::ZERO, rigid: None })
    }

    /// For a message that takes no place: keeps long turns from making its like late.
    #[inline]
    pub(in crate::leader) fn note_window(
        &mut self,
        now: UpperTime,
        slot: u32,
        priority: Priority,
        window: Span,
    ) {
        if self.uses_homes {
            self.bars.note(now, slot, priority, window);
            self.workers[WorkerId::FIRST.at()].narrowest[priority as usize].note(now, window);
        }
    }

    /// How many a message would lend to, how early it is booked, whether it shares a save, and its claim then.
    #[inline(always)]
    fn as_booked(&mut self, now: UpperTime, claim: &TimeClaim) -> (usize, Span, bool, TimeClaim) {
        if claim.cost.excess_micros > 0 {
            return self.as_slow_stop(now, claim);
        }
        let is_large = claim.cost.saving > Span::ZERO;
        let (rides, shift) = if is_large { self.share_save(now, claim) } else { (false, Span::ZERO) };
        let cost = if rides { claim.cost.riding() } else { claim.cost };
        let claim = TimeClaim { due: claim.due - shift, cost, ..*claim };
        let (lent, early) = self.loan(now, &claim);
        (lent, shift + early, rides, TimeClaim { due: claim.due - early, ..claim })
    }

    /// Slow safety handlers are booked with all that they take, while their excess is a small part of the worker's
    /// time. Beyond that one is booked with its budget, and just behind the stops that came with it, the slowest last.
    #[cold]
    fn as_slow_stop(&mut self, now: UpperTime, claim: &TimeClaim) -> (usize, Span, bool, TimeClaim) {
        let excess = claim.cost.excess();
        let (takes_worker, until) =
            (excess <= LONG_TURN, now.max(self.excess_until) + excess * EXCESS_ONE_IN);
        if takes_worker && until <= now + EXCESS_SAVED_FOR {
            self.excess_until = until;
            return (0, Span::ZERO, false, *claim);
        }
        let late = excess / 64 + if takes_worker { WAKE_UP } else { Span::ZERO };
        let cost = Cost { time: claim.cost.time - excess, ..claim.cost };
        (0, Span::ZERO - late, false, TimeClaim { cost, ..*claim })
    }

    /// With `counted`, its queue is not looked at.
    #[inline(never)]
    pub(super) fn place_among_others(
        &mut self,
        now: UpperTime,
        step: Step,
        claim: &TimeClaim,
        (takes, rides): (Span, bool),
        counted: Option<Behind>,
    ) -> Result<WorkerPlace, Unfit> {
        // Only its handler must end by its deadline.
        let is_large = claim.priority != Priority::Safety && takes > LONG_TURN;
        let grace = if is_large { self.speed.in_pieces(claim.cost) } else { Span::ZERO };
        let claim = &TimeClaim { due: claim.due + grace, ..*claim };
        let &TimeClaim { queue, priority: rank, due, window, .. } = claim;
        let (slot, is_safety) = (queue.slot(), rank == Priority::Safety);
        let (is_long, behind) =
            (!is_safety && takes > LONG_TURN, counted.unwrap_or_else(|| self.behind(now, claim)));
        let rigidity = rigidity(now, step, claim, is_long, &behind);
        let alone = STRETCH_MIN.of(takes);
        let opens =
            rigidity.map_or(now, |it| it.surely_starts(due - alone)).max(behind.cleared.unwrap_or(now));
        let short_by = opens.max(now + START_UP) + alone - due;
        if short_by > Span::ZERO {
            return Err(Unfit::TooShort(short_by));
        }
        let greed = (takes * self.length(queue) as i64).min(self.backlog_at_most(slot)) / GREED_ONE_IN;
        let need = Need {
            rank,
            due,
            takes,
            ahead: behind.ahead + greed,
            rigid: rigidity.map(|_| (opens, behind.rigid_ahead)),
        };
        let admits = |worker: &Worker, need: &Need| {
            !(claim.is_barred || is_long && is_barred(&worker.narrowest, now, rank, takes))
                && worker.fits(now, need)
        };
        let mut early = if is_long { self.earlier_gap(claim, opens, &need, admits) } else { Span::ZERO };
        let (due, need) = (due - early, Need { due: due - early, ..need });
        let choices = match is_safety {
            true => smallvec::smallvec![(WorkerId::SAFETY, None)],
            false if self.is_barred_by_actor(now, claim, takes) => return Err(Unfit::Overloaded),
            false => self
                .choices(now, slot, (is_long, !behind.is_at_home && !rides), |worker| admits(worker, &need)),
        };
        let choose = |need: Need| {
            let due = |until: Option<UpperTime>| until.map_or(need.due, |until| until.min(need.due));
            choices
                .iter()
                .copied()
                .find(|&(id, until)| admits(&self.workers[id.at()], &Need { due: due(until), ..need }))
        };
        let mut chosen = choose(need);
        if chosen.is_none() && rigidity.is_some() && !is_long {
            let mut gaps = self.gaps(claim.queue, opens, due).filter(|&early| early >= takes);
            let found = gaps.find_map(|early| Some((early, choose(Need { due: due - early, ..need })?)));
            (early, chosen) = found.map_or((early, None), |(early, choice)| (early, Some(choice)));
        }
        if chosen.is_none() && is_safety {
            return self.place_behind_stops(now, claim, need);
        }
        // It lacks no resource if it only waits too long for its own sender's held message.
        let is_held_up = chosen.is_none() && behind.rigidity.is_some_and(|it| it.opens > claim.opens);
        if is_held_up
            && choose(Need { rigid: need.rigid.map(|(_, ahead)| (claim.opens, ahead)), ..need }).is_some()
        {
            return Err(Unfit::Hurried);
        }
        let asked = chosen.as_ref().map_or(&choices[..], std::slice::from_ref);
        for &(id, _) in asked.iter().filter(|_| claim.is_promised) {
            // Short turns get round the long ones of other actors, as guests.
            let notes_window = is_long || !self.takes_long_turns(id);
            let worker = &mut self.workers[id.at()];
            if notes_window && !is_safety {
                worker.narrowest[rank as usize].note(now, window);
            }
            match chosen {
                Some(_) => worker.plan.shares.ask(rank, behind.ahead),
                None if id != choices[choices.len() - 1].0 && choices[0].1.is_some() => {}
                None => worker.plan.shares.ask(rank, takes / asked.len() as i64),
            }
        }
        let (worker, guest_until) =
            chosen.ok_or(if claim.is_promised { Unfit::Full } else { Unfit::Hurried })?;
        Ok(WorkerPlace {
            worker,
            takes,
            is_long,
            guest_until,
            rigidity: rigidity.map(Box::new),
            early,
            rides,
            is_best_effort: false,
        })
    }

    /// A stop that does not fit behind the others is tried all the same, since handlers seldom take their whole budgets.
    /// It is booked so late that it is in no accepted one's way.
    #[cold]
    fn place_behind_stops(
        &self,
        now: UpperTime,
        claim: &TimeClaim,
        need: Need,
    ) -> Result<WorkerPlace, Unfit> {
        let (worker, takes) = (WorkerId::SAFETY, need.takes);
        let stops = &self.workers[worker.at()];
        let due = first_fit(stops, now, Need { due: need.due + TRIED_BEHIND, ..need });
        let due = due.filter(|_| stops.plan.total() <= claim.window).ok_or(Unfit::Hurried)?;
        Ok(WorkerPlace {
            worker,
            takes,
            early: need.due - due,
            is_best_effort: true,
            ..WorkerPlace::default()
        })
    }

    /// Rigid bookings are planned by deadline, so a long turn may fit only among earlier ones. Gives by how much.
    fn earlier_gap(
        &self,
        claim: &TimeClaim,
        opens: UpperTime,
        need: &Need,
        admits: impl Fn(&Worker, &Need) -> bool,
    ) -> Span {
        let home = self.home_of(claim.queue.slot()).map(|home| &self.workers[home.worker.at()]);
        let fits = |&early: &Span| {
            let admits = |worker: &Worker| admits(worker, &Need { due: need.due - early, ..*need });
            match home.filter(|it| it.is_for_long_turns) {
                Some(home) => admits(home),
                None => self.workers.iter().filter(|it| it.is_for_long_turns).any(admits),
            }
        };
        self.gaps(claim.queue, opens, need.due).find(fits).unwrap_or_default()
    }

    /// By how much a rigid turn may try to be due earlier. It lends nothing to its queue.
    fn gaps(&self, queue: Queue, opens: UpperTime, due: UpperTime) -> impl Iterator<Item = Span> {
        let from = self.backwards(queue).next().map_or(opens, |(_, last)| last.due.max(opens));
        let most = (due - from).max(Span::ZERO);
        (0..GAPS_TRIED).map(move |at| most * at / GAPS_TRIED)
    }

    fn is_barred_by_actor(&mut self, now: UpperTime, claim: &TimeClaim, takes: Span) -> bool {
        let is_long = takes > LONG_TURN;
        if !is_long && (self.long_turn_at == UpperTime::LONG_AGO || !self.uses_homes) {
            return false;
        }
        let narrowest = self.bars.note(now, claim.queue.slot(), claim.priority, claim.window);
        is_long && is_barred(narrowest, now, claim.priority, takes)
    }

    fn behind(&self, now: UpperTime, claim: &TimeClaim) -> Behind {
        let mut behind = self.behind_last(now, claim.queue);
        for (_, item) in self.backwards(claim.queue) {
            if item.due <= claim.due || now + behind.ahead > claim.due {
                break;
            }
            behind.add(now, claim.group_wait, item);
        }
        behind
    }

    /// What the last of the queue asks, whenever that is due.
    pub(super) fn behind_last(&self, now: UpperTime, queue: Queue) -> Behind {
        let last = self.backwards(queue).next().map(|(_, item)| item).filter(|item| item.is_waiting());
        let rigidity = last.and_then(|last| last.place.rigidity.as_deref().copied());
        Behind {
            rigidity: rigidity.filter(|it| it.has_long || it.opens > now),
            is_at_home: last.is_some_and(|last| last.place.guest_until.is_none()),
            ..Behind::default()
        }
    }

    /// For a message that was accepted already, by an earlier leader.
    pub(in crate::leader) fn place_anyway(
        &mut self,
        now: UpperTime,
        step: Step,
        claim: &TimeClaim,
    ) -> WorkerPlace {
        let (_, early, rides, ref claim) = self.as_booked(now, claim);
        let takes = self.speed.takes(claim.cost);
        if claim.priority == Priority::Safety {
            return WorkerPlace { worker: WorkerId::SAFETY, takes, early, ..WorkerPlace::default() };
        }
        let (is_long, behind) = (takes > LONG_TURN, self.behind_last(now, claim.queue));
        let rigidity = rigidity(now, step, claim, is_long, &behind).map(Box::new);
        let worker = self.choices(now, claim.queue.slot(), (is_long, false), |_| true)[0].0;
        WorkerPlace { worker, takes, is_long, rigidity, early, rides, ..WorkerPlace::default() }
    }

    /// Lends a queue this deadline, if that breaks no promise.
    pub(in crate::leader) fn hurry(&mut self, now: UpperTime, queue: Queue, due: UpperTime) {
        let later = self.backwards(queue).take_while(|(_, item)| item.due > due).take(HURRIED_MAX);
        let (count, ahead) =
            later.fold((0, Span::ZERO), |(count, sum), (_, item)| (count + 1, sum + item.place.takes));
        let need = Need { rank: OWED, due, takes: ahead, ahead: Span::ZERO, rigid: None };
        if count < HURRIED_MAX && self.worker_of(queue.slot()).fits(now, &need) {
            let last = self.backwards(queue).next().map(|(number, _)| number);
            self.lend(now, last, due);
        }
    }

    /// What is owed cannot be refused, so it is due at the first time from its own on that breaks no promise.
    pub(super) fn place_owed(&mut self, now: UpperTime, item: &mut Item, opens: Option<(UpperTime, Step)>) {
        let rides = self.owed_rides(item);
        let takes = self.speed.takes(if rides { item.full_cost().riding() } else { item.full_cost() });
        if item.part == Part::Latch {
            return item.place = WorkerPlace { worker: WorkerId::SAFETY, takes, ..WorkerPlace::default() };
        }
        let last = item.queue().and_then(|queue| self.backwards(queue).next()).map(|(_, last)| last);
        let is_long = takes > LONG_TURN;
        let may_visit = !rides && last.is_none_or(|last| last.place.guest_until.is_some());
        // It must not lend an earlier time to one that has had to wait.
        let is_overdue = item.due < now;
        let wanted = last.filter(|_| !is_overdue).map_or(item.due, |last| last.due.max(item.due));
        let opens = opens.filter(|&(at, _)| at > now);
        for (id, until) in self.choices(now, item.slot, (is_long, may_visit), |_| true) {
            let worker = &mut self.workers[id.at()];
            let is_report = !is_overdue && matches!(item.work, Work::PendingReport { .. });
            let kept = if is_report { worker.kept_from(now, takes) } else { UpperTime::NEVER };
            let (goes_first, latest) = (is_overdue || kept <= now, wanted.max(kept));
            let is_rigid = is_long || opens.is_some() && !worker.plan.has_room_at_once(takes);
            let rigidity = is_rigid.then(|| Rigidity {
                opens: opens.map_or(now, |(at, _)| at),
                // Its alarm is not set by its deadline, and is never put off to a later tick.
                alarm: opens.map(|(_, step)| Step { tick: Span::ZERO, ..step }),
                has_long: is_long,
            });
            // However much is owed, it leaves others every second moment.
            let wanted = if goes_first { wanted } else { wanted.max(now + worker.plan.owed * 2) };
            let rigid = rigidity.map(|it| (it.surely_starts(wanted), Span::ZERO));
            let need = Need { rank: OWED, due: wanted, takes, ahead: Span::ZERO, rigid };
            let due = match goes_first || self.speed.is_failing() {
                true => wanted,
                false => first_fit(worker, now, need).unwrap_or_else(|| first_end(worker, now, need)),
            };
            // A burst of reports waits for more of their own time, and not for a full worker's whole backlog.
            let due = due.min(latest);
            if due == latest && is_report {
                worker.take_kept(now, takes);
            }
            if until.is_none_or(|until| due <= until) {
                item.due = due;
                item.place = WorkerPlace {
                    worker: id,
                    takes,
                    is_long,
                    guest_until: until,
                    rigidity: rigidity.map(Box::new),
                    rides,
                    ..WorkerPlace::default()
                };
                return self.workers[id.at()].plan.shares.ask(OWED, takes);
            }
        }
    }
}

/// Whether a message may join, and would end in time behind all that is booked if it took this long.
#[inline(always)]
fn fits_behind_all(worker: &Worker, now: UpperTime, claim: &TimeClaim, takes: Span) -> bool {
    let (plan, rank) = (&worker.plan, claim.priority);
    !claim.is_barred
        && plan.ends_by(worker.free_at(now), rank, takes + plan.total() / GREED_ONE_IN) + claim.group_wait
            <= claim.due
}

fn rigidity(
    now: UpperTime,
    step: Step,
    claim: &TimeClaim,
    is_long: bool,
    behind: &Behind,
) -> Option<Rigidity> {
    if claim.priority == Priority::Safety || claim.opens <= now && !is_long && behind.rigidity.is_none() {
        return None;
    }
    let opens = behind.rigidity.map_or(now, |it| it.opens).max(claim.opens);
    Some(Rigidity {
        opens,
        // One that is promised nothing needs no allowance for a late start.
        alarm: (opens > now && claim.is_promised).then_some(step),
        has_long: is_long || behind.rigidity.is_some_and(|it| it.has_long),
    })
}

/// If nothing else were booked.
fn first_end(worker: &Worker, now: UpperTime, need: Need) -> UpperTime {
    let starts = need.rigid.map_or(now, |(opens, _)| opens).max(worker.free_at(now));
    need.due.max(starts + worker.plan.stretched(need.takes))
}

/// At most about twice as far off as it need be.
pub(super) fn first_fit(worker: &Worker, now: UpperTime, need: Need) -> Option<UpperTime> {
    let first = first_end(worker, now, need);
    let stride = need.takes.max(Span::millis(1));
    let mut dues = (0..POSTPONEMENTS_MAX).map(|tries| first + stride * ((1 << tries) - 1));
    dues.find(|&due| worker.fits(now, &Need { due, ..need }))
}
