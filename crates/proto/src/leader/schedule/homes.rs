//! Which worker has which actor.
//!
//! An actor's turns run one at a time, so while it has any booked they all stay on one worker, its *home*. Each
//! worker's plan can then be tested by itself. An actor with a long turn moves to a worker for long turns, so that
//! others' short turns need not wait, and moves back afterwards. A move tests each booking again.
//!
//! While its home is busy with another actor's long turn, an actor's short turn may be a *guest* of another worker.
//! A guest is due by the time that its home is free, and the home starts no long turn of that actor before then.
//! All of an actor's guests are with one worker, since no plan could see that they wait for each other.
//!
//! A shard with one worker for short turns, and no long ones, only counts each actor's items.

use rustc_hash::FxHashMap;
use smallvec::{SmallVec, smallvec};

use super::{
    START_UP, Schedule,
    item::{Item, Stage},
    lines::Awaited,
    plan::Need,
    shares::OWED,
    worker::{Worker, WorkerId},
};
use crate::{Part, Span, UpperTime, state::shrink};

/// An actor with more items than this does not move to a worker for long turns, and than this not back.
const MOVED_MAX: u32 = 512;
const MOVED_BACK_MAX: u32 = 32;

#[derive(Debug)]
pub(super) struct Home {
    pub worker: WorkerId,
    pub items: u32,
    long_turns: u32,
    pub guests: u32,
    /// The worker that has those, if it has any.
    host: WorkerId,
}

pub(super) type Homes = FxHashMap<u32, Home>;

/// A worker that a new item may be booked on, and until when if that is as a guest.
pub(super) type Choice = (WorkerId, Option<UpperTime>);

impl Schedule {
    pub(super) fn takes_long_turns(&self, worker: WorkerId) -> bool {
        self.workers[worker.at()].is_for_long_turns
    }

    #[inline]
    pub(in crate::leader) fn has_one_short_worker(&self) -> bool {
        self.workers.len() == 3
    }

    /// Whether all that waits for this actor is with the first worker.
    #[inline]
    pub(in crate::leader) fn is_at_first_worker(&self, slot: u32) -> bool {
        !self.uses_homes
            || self.home_of(slot).is_none_or(|home| home.worker == WorkerId::FIRST && home.guests == 0)
    }

    pub(super) fn home_of(&self, slot: u32) -> Option<&Home> {
        self.homes.get(&slot)
    }

    pub(super) fn worker_of(&self, slot: u32) -> &Worker {
        &self.workers[self.home_of(slot).map_or(WorkerId::FIRST, |home| home.worker).at()]
    }

    /// The emptiest first.
    fn pool(&self, now: UpperTime, is_long: bool) -> SmallVec<[Choice; 4]> {
        let count = self.workers.len() as u32 / 2;
        let first = if is_long { 1 + count } else { 1 };
        let mut pool: SmallVec<[Choice; 4]> = (first..first + count).map(|at| (WorkerId(at), None)).collect();
        pool.sort_by_key(|(id, _)| {
            self.workers[id.at()].plan.ends_by(self.workers[id.at()].free_at(now), OWED, Span::ZERO)
        });
        pool
    }

    /// Where to try an ordinary turn, in order. Its actor moves first if it should, but only to a worker that `wants`
    /// the turn. `may_visit` says that it waits for nothing that is booked at its home.
    pub(super) fn choices(
        &mut self,
        now: UpperTime,
        slot: u32,
        (is_long, may_visit): (bool, bool),
        wants: impl Fn(&Worker) -> bool,
    ) -> SmallVec<[Choice; 4]> {
        if is_long {
            (self.long_turn_at, self.uses_homes) = (now, true);
        } else if !self.uses_homes {
            return smallvec![(WorkerId::FIRST, None)];
        }
        let Some(&Home { worker: home, items, long_turns, guests, .. }) = self.homes.get(&slot) else {
            return self.pool(now, is_long);
        };
        if is_long == self.takes_long_turns(home) {
            return smallvec![(home, None)];
        }
        let pool = self.pool(now, is_long);
        if is_long {
            let Some(&(to, _)) = pool.iter().find(|(id, _)| wants(&self.workers[id.at()])) else {
                return pool;
            };
            return smallvec![(
                if items <= MOVED_MAX && self.try_move(now, slot, to) { to } else { home },
                None
            )];
        } else if long_turns + guests == 0 && items <= MOVED_BACK_MAX && self.try_move(now, slot, pool[0].0) {
            return smallvec![pool[0]];
        }
        let Worker { busy_until, long_turn_of, .. } = self.workers[home.at()];
        let visits = may_visit && busy_until > now && long_turn_of.is_some_and(|other| other != slot);
        visits
            .then(|| (self.host_of(now, slot), Some(busy_until)))
            .into_iter()
            .chain([(home, None)])
            .collect()
    }

    /// Where this actor's next guest goes.
    fn host_of(&self, now: UpperTime, slot: u32) -> WorkerId {
        let home = self.home_of(slot).filter(|home| home.guests > 0);
        home.map_or_else(|| self.pool(now, false)[0].0, |home| home.host)
    }

    /// All or nothing. What is running, or due before the new home is free, stays where it is as a guest.
    fn try_move(&mut self, now: UpperTime, slot: u32, to: WorkerId) -> bool {
        let from = self.home_of(slot).expect("only an actor with a home moves").worker;
        let mut numbers: Vec<_> = self.of_actor(slot, None).map(|(.., number)| number).collect();
        numbers.retain(|&number| self.get(number).is_some_and(|item| item.part == Part::Body));
        numbers.sort_unstable();
        let (old, new) = (&self.workers[from.at()], &self.workers[to.at()]);
        let is_running =
            |&number: &u64| self.items.get(number).is_some_and(|item| item.stage == Stage::Running);
        let has_running = numbers.iter().any(is_running);
        let until = if has_running { old.free_at(now) } else { now }.max(new.busy_until);
        let may_stay = self.takes_long_turns(to);
        if has_running && !(may_stay && until + START_UP <= new.free_at(now).max(new.plan.all_must_start())) {
            return false;
        }
        let free = if may_stay { new.free_at(now).max(until + START_UP) } else { new.free_at(now) };
        let stays = |item: &Item| {
            may_stay && (item.stage == Stage::Running || item.booking.is_some() && item.due <= until)
        };
        let (guests, moved): (Vec<_>, Vec<_>) =
            numbers.iter().partition(|&&it| self.items.get(it).is_some_and(stays));
        for (count, &number) in moved.iter().enumerate() {
            let item = self.items.get(number).expect("it was listed");
            let plan = &self.workers[to.at()].plan;
            let takes = item.place.takes;
            let opens =
                item.place.rigidity.as_ref().map(|it| it.surely_starts(item.due - plan.stretched(takes)));
            let need = Need {
                rank: OWED,
                due: item.due,
                takes,
                ahead: Span::ZERO,
                rigid: opens.zip(Some(Span::ZERO)),
            };
            if item.booking.is_some() && !plan.fits(free, &need) {
                moved[..count].iter().for_each(|&number| self.shift(now, number, from));
                return false;
            }
            self.shift(now, number, to);
        }
        let home = self.homes.get_mut(&slot).expect("it has one");
        (home.worker, home.guests, home.host) = (to, guests.len() as u32, from);
        for number in guests {
            self.items.get_mut(number).expect("it was listed").place.guest_until = Some(until);
            self.workers[to.at()].expect_guest(until);
        }
        true
    }

    fn shift(&mut self, now: UpperTime, number: u64, to: WorkerId) {
        let item = self.items.get_mut(number).expect("it was listed");
        let was_booked = self.workers[item.place.worker.at()].cancel(number, item);
        item.place.worker = to;
        if was_booked {
            self.workers[to.at()].book(now, number, item);
        }
        if item.stage == Stage::Ready {
            self.workers[to.at()].list(number, item);
        }
    }

    /// For an item that has just been inserted.
    #[inline(never)]
    pub(super) fn enter_home(&mut self, number: u64) {
        let Some(item) = self.items.get(number) else { return };
        let new =
            Home { worker: item.place.worker, items: 0, long_turns: 0, guests: 0, host: WorkerId::FIRST };
        let home = self.homes.entry(item.slot).or_insert(new);
        (home.items, home.long_turns) = (home.items + 1, home.long_turns + u32::from(item.is_long()));
        if let Some(until) = item.place.guest_until {
            (home.guests, home.host) = (home.guests + 1, item.place.worker);
            self.workers[home.worker.at()].expect_guest(until);
        }
    }

    /// For one that has been removed.
    #[inline(never)]
    pub(super) fn leave_home(&mut self, item: &Item) {
        if item.place.guest_until.is_some() {
            self.end_visit(item.slot);
        }
        let home = self.homes.get_mut(&item.slot).expect("every item has a home");
        (home.items, home.long_turns) = (home.items - 1, home.long_turns - u32::from(item.is_long()));
        if home.items == 0 {
            self.homes.remove(&item.slot);
        }
    }

    /// Makes a short turn a guest, if it is wanted now and its actor has since moved behind another's long turn.
    pub(in crate::leader) fn visit(&mut self, now: UpperTime, number: u64) {
        let may_visit = |it: &&Item| {
            it.is_waiting() && !it.is_long() && it.previous.is_none() && it.place.guest_until.is_none()
        };
        let Some((slot, home)) = self.get(number).filter(may_visit).map(|it| (it.slot, it.place.worker))
        else {
            return;
        };
        let Worker { busy_until, long_turn_of, is_for_long_turns, .. } = self.workers[home.at()];
        if is_for_long_turns && busy_until > now && long_turn_of.is_some_and(|other| other != slot) {
            let host = self.host_of(now, slot);
            self.shift(now, number, host);
            self.items.get_mut(number).expect("it was just there").place.guest_until = Some(busy_until);
            let own = self.homes.get_mut(&slot).expect("every item has a home");
            (own.guests, own.host) = (own.guests + 1, host);
            self.workers[home.at()].expect_guest(busy_until);
        }
    }

    /// Whether it is a short turn that need not wait for the long one that its worker is running.
    pub(in crate::leader) fn could_visit(&self, number: u64) -> bool {
        self.get(number).is_some_and(|item| {
            !item.is_long() && self.workers[item.place.worker.at()].long_turn_of != Some(item.slot)
        })
    }

    /// A guest's turn will not count where it was booked, so it is tried at home. It must have no booking.
    pub(super) fn send_home(&mut self, number: u64) {
        let Some(item) = self.items.get_mut(number) else { return };
        if item.place.guest_until.take().is_some() {
            let slot = item.slot;
            let home = self.end_visit(slot);
            self.items.get_mut(number).expect("it was just there").place.worker = home;
        }
    }

    fn end_visit(&mut self, slot: u32) -> WorkerId {
        let home = self.homes.get_mut(&slot).expect("a guest has a home");
        let (id, worker) = (home.worker, &mut self.workers[home.worker.at()]);
        (home.guests, worker.guests) = (home.guests - 1, worker.guests - 1);
        if worker.guests == 0 {
            worker.guests_until = UpperTime::LONG_AGO;
        }
        self.open_line(Awaited::Rigid);
        id
    }

    pub(super) fn tidy_homes(&mut self, now: UpperTime) {
        /// Homes are used for this long after a long turn, so that other shards do not pay for them.
        const KEPT_FOR: Span = Span::secs(60);
        let is_needless = self.has_one_short_worker() && now - self.long_turn_at > KEPT_FOR;
        let is_plain = |home: &Home| home.worker == WorkerId::FIRST && home.long_turns == 0;
        self.uses_homes = self.uses_homes && !(is_needless && self.homes.values().all(is_plain));
        shrink(&mut self.homes);
    }

    pub(super) fn check_homes(&self) {
        let (homes, mut counted) = (&self.homes, FxHashMap::<u32, [u32; 3]>::default());
        for (number, item) in self.items.iter().filter(|(_, item)| item.part == Part::Body) {
            let (home, is_guest) = (&homes[&item.slot], item.place.guest_until.is_some());
            assert_eq!(item.place.worker != home.worker, is_guest, "item {number} is away from its home");
            assert!(
                !is_guest || item.place.worker == home.host,
                "item {number} is apart from its actor's guests"
            );
            let [items, long_turns, guests] = counted.entry(item.slot).or_default();
            (*items, *long_turns, *guests) =
                (*items + 1, *long_turns + u32::from(item.is_long()), *guests + u32::from(is_guest));
        }
        let kept = homes.iter().map(|(&slot, home)| (slot, [home.items, home.long_turns, home.guests]));
        assert_eq!(kept.collect::<FxHashMap<_, _>>(), counted, "homes have miscounted their items");
    }
}

impl Worker {
    fn expect_guest(&mut self, until: UpperTime) {
        (self.guests, self.guests_until) = (self.guests + 1, self.guests_until.max(until));
    }
}
