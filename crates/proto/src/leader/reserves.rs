//! The one test of whether the workers have time for a message, and what it keeps free for higher priorities.
//!
//! **Why what is accepted ends in time.** Turns run by earliest deadline. If one missed, then some span that ends at
//! its deadline would hold more work than time, counting the work that opens and falls due within that span. A span
//! that begins now is checked against all bookings ([`Demand`]). One that begins later holds only held messages and
//! what waits behind them, and is checked against those ([`Rigid`]). Turns are not interrupted, so a new message is
//! tested from when the running batch ends, a held one opens one short turn late, and a long turn is planned among
//! the held ones and passes none that it would make late. Each acceptance checks all that is due later again.
//!
//! **Why a higher priority finds room.** A priority may fill only its share of the time up to each deadline, of what
//! higher ones have lately left. Its backlog therefore still ends in time while they go on at that rate, or rise by
//! the rest of the share. If they rise further they are refused, and then so is all below, until there is room.

use rustc_hash::FxHashMap;

use super::{
    agenda::OwnPlan,
    demand::{Capacity, Demand},
    rigid::{Rigid, Stretch},
    tempo::Tempo,
    workers::LONG_TURN,
};
use crate::{Priority, Span, UpperTime, state::shrink};

/// What each priority may fill of the time that higher ones leave, in thousandths. Not even control has it all,
/// since there are gaps between batches, and timers and reports are never refused. Safety has its own worker.
const SHARE: [i64; 4] = [900, 820, 740, 620];
/// Higher priorities are taken to leave at least this many thousandths.
const LEFT_MIN: i64 = 50;
/// A channel with little waiting may go further by one part in this many, so that a greedy sender cannot starve it.
const MODEST_ONE_IN: i64 = 20;
/// For about this long, a priority's demand is remembered.
const MEMORY: Span = Span::millis(250);
/// For this long after a priority is refused for want of the workers' time, all below are.
const PRESSURE_LASTS: Span = Span::millis(100);
/// The fixed part of a reserve. Control and normal traffic may each take one part in this many of a worker from
/// deadlines that are far off, however full they are. The shares leave more than that free.
const RESERVED_ONE_IN: i64 = 32;
const FAR_OFF: Span = Span::millis(500);
/// Messages keep coming, and bar a long turn, if two have come within this many times its length, and this long.
const BAR_TURNS: i64 = 100;
const BAR_LASTS: Span = Span::secs(2);
/// Windows are noted for this long after a long turn was offered, so that other shards do not pay for it.
const WATCH_LASTS: Span = Span::secs(60);

/// The time that a message asks for.
pub(super) struct Claim {
    pub slot: u32,
    pub priority: Priority,
    /// When a worker can take it.
    pub free: UpperTime,
    pub expires: UpperTime,
    /// From its release to its deadline, as it was sent.
    pub window: Span,
    pub cost: Span,
    /// Booked work that must now be done before it.
    pub ahead: Span,
    /// If it is rigid: when it can surely start, and how much of `ahead` is rigid too.
    pub rigid: Option<(UpperTime, Span)>,
    /// Its channel has little waiting.
    pub is_modest: bool,
}

/// The work that one part's workers already have.
pub(super) struct Booked<'a> {
    pub demand: &'a Demand,
    /// The actor's part of that, if there are several workers.
    pub own: Option<&'a OwnPlan>,
    pub rigid: &'a Rigid,
    pub tempo: &'a Tempo,
    pub workers: i64,
}

/// A long turn keeps its actor from all other turns, and the other long turns from their worker.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Place {
    Actor(u32),
    LongWorker,
}

/// The narrowest window that a place has lately been asked for, and the last two times that it was.
#[derive(Debug)]
struct Narrowest {
    window: Span,
    at: [UpperTime; 2],
}

/// What is kept free of a shard's workers, or of one actor. Arrays are by priority.
#[derive(Debug)]
struct Reserve {
    /// The work that has lately been asked for, refused or not, and when that last faded.
    asked: [Span; 4],
    faded_at: UpperTime,
    shares: [i64; 4],
    /// Until when it is refused, since a higher one was.
    shut_until: [UpperTime; 4],
    /// When the fixed part of its reserve will be whole again.
    drawn_until: [UpperTime; 4],
}

#[derive(Debug, Default)]
pub(super) struct Reserves {
    workers: Reserve,
    /// Only with several workers.
    actors: FxHashMap<u32, Reserve>,
    windows: FxHashMap<(Place, Priority), Narrowest>,
    watches_until: Option<UpperTime>,
}

impl Default for Reserve {
    fn default() -> Self {
        let never = [UpperTime::LONG_AGO; 4];
        Self {
            asked: Default::default(),
            faded_at: UpperTime::LONG_AGO,
            shares: SHARE,
            shut_until: never,
            drawn_until: never,
        }
    }
}

impl Reserve {
    fn fade(&mut self, now: UpperTime, workers: i64) {
        let elapsed = (now - self.faded_at).min(MEMORY);
        if elapsed < MEMORY / 10 {
            return;
        }
        self.faded_at = now;
        let mut left = 1000;
        for ((share, asked), fixed) in self.shares.iter_mut().zip(&mut self.asked).zip(SHARE).skip(1) {
            let lately = (*asked).min(MEMORY * workers) / (MEMORY.0 / 1000);
            *share = fixed * left.max(LEFT_MIN) / 1000;
            left -= lately.0 / workers;
            *asked = lately * ((MEMORY - elapsed).0 / 1000);
        }
    }

    fn share(&self, claim: &Claim) -> i64 {
        let share = self.shares[claim.priority as usize];
        share + if claim.is_modest { share / MODEST_ONE_IN } else { 0 }
    }

    /// Whether a message ends in time, and lets all that is due later do so, within its priority's share.
    #[inline(always)]
    fn admits(
        &mut self,
        now: UpperTime,
        claim: &Claim,
        demand: &Demand,
        tempo: &Tempo,
        workers: i64,
    ) -> bool {
        let &Claim { priority, free, expires, cost, ahead, .. } = claim;
        let share = self.share(claim);
        let fits = now >= self.shut_until[priority as usize]
            && (demand.is_slack(free, expires, cost) || {
                let own =
                    if priority == Priority::Safety { share } else { tempo.discount(share, expires - free) };
                demand.fits(free, expires, cost, ahead, Capacity(own * workers))
                    && (demand.displaces(free, expires, cost, Capacity(share * workers)))
                        .is_none_or(|deadline| deadline > free + FAR_OFF && self.draw(now, priority, cost))
            });
        // Its own turn counts when it runs, so that a burst is not taken for a rate.
        self.asked[priority as usize] += if fits { ahead } else { cost };
        // One that has lost most of its time on the way was not refused for want of a worker.
        if !fits && priority != Priority::Safety && expires - now > claim.window / 4 {
            self.shut_until[priority as usize + 1..].fill(now + PRESSURE_LASTS);
        }
        fits
    }

    fn draw(&mut self, now: UpperTime, priority: Priority, cost: Span) -> bool {
        let drawn_until = &mut self.drawn_until[priority as usize];
        let after = now.max(*drawn_until) + cost * RESERVED_ONE_IN;
        let covered = priority != Priority::Bulk && after <= now + FAR_OFF;
        if covered {
            *drawn_until = after;
        }
        covered
    }
}

/// What a rigid turn is planned to take, whatever its priority.
pub(super) fn padded(cost: Span) -> Span {
    Capacity(SHARE[Priority::Control as usize]).time_for(cost)
}

impl Reserves {
    /// In thousandths.
    pub(super) fn share(&self, priority: Priority) -> i64 {
        self.workers.shares[priority as usize]
    }

    /// Call it on each tick.
    pub(super) fn fade(&mut self, now: UpperTime, workers: i64) {
        self.workers.fade(now, workers);
    }

    pub(super) fn tidy(&mut self, now: UpperTime) {
        self.watches_until.take_if(|until| *until <= now);
        self.windows.retain(|_, it| now - it.at[1] < BAR_LASTS);
        self.actors.retain(|_, reserve| now - reserve.faded_at < BAR_LASTS);
        shrink(&mut self.windows);
        shrink(&mut self.actors);
    }

    /// A turn is starting.
    #[inline]
    pub(super) fn spend(&mut self, slot: u32, priority: Priority, cost: Span) {
        self.workers.asked[priority as usize] += cost;
        if let Some(reserve) = self.actors.get_mut(&slot) {
            reserve.asked[priority as usize] += cost;
        }
    }

    /// Whether to accept a message.
    #[inline]
    pub(super) fn admits(&mut self, now: UpperTime, claim: &Claim, booked: &Booked) -> bool {
        // None of these says that the workers are short of time, so they put no pressure on other messages.
        let is_blocked = (claim.cost > LONG_TURN || self.watches_until.is_some())
            && self.is_barred(now, claim)
            || claim.free + claim.cost > claim.expires
            || claim.rigid.is_some()
                && !fits_rigid(claim, self.workers.share(claim), booked.rigid, booked.workers)
            || booked.own.is_some_and(|own| !self.actor_admits(now, claim, own, booked));
        !is_blocked && self.workers.admits(now, claim, booked.demand, booked.tempo, booked.workers)
    }

    fn actor_admits(&mut self, now: UpperTime, claim: &Claim, own: &OwnPlan, booked: &Booked) -> bool {
        // At worst its actor gets a worker only once the others' turns that are due by then have all been started.
        let others = booked.demand.due_by(claim.expires) - own.demand.due_by(claim.expires);
        let reserve = self.actors.entry(claim.slot).or_default();
        reserve.fade(now, 1);
        let start = claim.free + padded(others) / booked.workers;
        own.demand.fits(
            start,
            claim.expires,
            claim.cost,
            claim.ahead,
            Capacity(SHARE[Priority::Control as usize]),
        ) && fits_rigid(claim, reserve.share(claim), &own.rigid, 1)
            && reserve.admits(now, claim, &own.demand, booked.tempo, 1)
    }

    /// Notes a message's window, and says whether its turn would take over half of a higher priority's.
    #[cold]
    fn is_barred(&mut self, now: UpperTime, &Claim { slot, priority, window, cost, .. }: &Claim) -> bool {
        let (is_long, mut is_barred) = (cost > LONG_TURN, false);
        if priority == Priority::Safety {
            return false;
        } else if is_long {
            self.watches_until = Some(now + WATCH_LASTS);
        }
        for place in [Place::Actor(slot)].into_iter().chain(is_long.then_some(Place::LongWorker)) {
            if priority != Priority::Bulk {
                let noted = self
                    .windows
                    .entry((place, priority))
                    .or_insert(Narrowest { window, at: [UpperTime::LONG_AGO; 2] });
                if window <= noted.window * 5 / 4 {
                    *noted = Narrowest { window: window.min(noted.window), at: [noted.at[1], now] };
                }
            }
            let keeps_coming = |it: &Narrowest| now - it.at[0] < (cost * BAR_TURNS).min(BAR_LASTS);
            let bars = |&higher: &Priority| {
                self.windows.get(&(place, higher)).is_some_and(|it| keeps_coming(it) && cost > it.window / 2)
            };
            is_barred |= is_long && Priority::ALL[1..priority as usize].iter().any(bars);
        }
        is_barred
    }
}

/// The rigid bookings are padded as control's, so a lower priority leaves the end of its window free.
fn fits_rigid(claim: &Claim, share: i64, rigid: &Rigid, workers: i64) -> bool {
    let Some((opens, ahead)) = claim.rigid else { return true };
    let (opens, most) = (opens.max(claim.free), SHARE[Priority::Control as usize]);
    let spare = claim.expires - opens - claim.cost - ahead;
    if spare < Span::ZERO {
        return false;
    }
    let takes = padded(claim.cost + ahead);
    let latest_start = opens + spare / most * share.min(most);
    rigid.fits(claim.free, claim.expires, Stretch::of(opens, latest_start + takes, takes, workers))
}

/// When a timer should be due, so that it makes nothing miss that was accepted. If some of that is late already,
/// the workers are slower than planned, and a timer is not made to wait for them.
pub(super) fn timer_due(now: UpperTime, due: UpperTime, cost: Span, booked: &Booked) -> UpperTime {
    if booked.demand.is_slack(now, due, cost) {
        return due;
    }
    let crowded = |share: i64| {
        let own = booked.own.and_then(|own| own.demand.last_displaced(now, due, cost, Capacity(share)));
        own.max(booked.demand.last_displaced(now, due, cost, Capacity(share * booked.workers)))
    };
    match crowded(SHARE[0]) {
        Some(last) if crowded(1000).is_none() => last + (last - now) / 8,
        _ => due,
    }
}
