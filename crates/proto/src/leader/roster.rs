//! The groups that want one actor: which of them may say that it is ready, and whether one more fits.
//!
//! A member *stands* (says that it is ready) only if no rival goes first, and steps back if one turns up. Standing
//! holds nobody, so a group runs only when all its actors are free for it.
//!
//! Smaller groups go first, since they fill the gaps that a larger one leaves while it gathers its actors. Equals
//! go by their own windows, so shards agree without a common clock, to within the error of a send time. A group
//! that has used half of its slack waits only for those that have begun, and all others wait for it.
//!
//! Whole-or-nothing does not rest on any of this. Two groups that start together all the same cost a round, and
//! every wait here has a limit, so a group that is stuck elsewhere stops no other.

use crate::{Priority, Span, UpperTime, group::GroupId};

/// Shards may disagree on a rank by less than half of this.
const TIE: Span = Span::millis(2);
/// A group with a long window lets shorter ones pass until this long before its deadline.
const RANKED_WITHIN: Span = Span::millis(250);
/// A rival that has stood or run for this much longer than its hold is taken to be stuck.
const LAPSE: Span = Span::millis(50);
/// A rival also waits for its other actors, and the more so the longer the queue. Deep in one, it counts as this
/// many holds.
const STRETCH_MAX: i64 = 10;
/// The percentage of its window for which a new member may have to wait. The rest is for higher priorities.
const WAIT_SHARE: [i64; 4] = [100, 100, 80, 64];

#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum Standing {
    /// It is not released, or waits for something that is not a group.
    Away,
    Waiting,
    Ready,
    /// Its group has been told to go.
    Begun,
}

/// A member's claim on its actor.
#[derive(Clone, Copy, Debug)]
pub(super) struct Booking {
    pub group: GroupId,
    pub size: u16,
    /// It goes by ticks, so it would never find all its actors free of smaller groups. It stands beside them.
    pub is_slow: bool,
    pub rank: UpperTime,
    pub opens: UpperTime,
    /// If the group stands any later, its turns may not end in time.
    pub last_start: UpperTime,
    /// For how long it keeps other groups from the actor.
    pub hold: Span,
}

impl Booking {
    pub(super) fn rank(closes: UpperTime, window: Span) -> UpperTime {
        closes - (window * 7 / 8).min(RANKED_WITHIN)
    }

    /// From then on it goes before every rival that has more time and has not begun.
    fn hurries_at(&self) -> UpperTime {
        self.opens + (self.last_start - self.opens) / 2
    }

    /// Of two that have both begun, the one that keeps its actors. A larger group costs more to run again.
    pub(super) fn outweighs(&self, other: &Self) -> bool {
        (other.size, self.group) < (self.size, other.group)
    }

    /// Near the edge of a tie neither goes first, so that two shards never make two groups wait for each other.
    fn goes_before(&self, other: &Self) -> bool {
        let lead = other.rank - self.rank;
        if self.size != other.size {
            self.size < other.size && !other.is_slow
        } else if self.group < other.group {
            lead > Span::ZERO - TIE / 2
        } else {
            lead > TIE
        }
    }
}

#[derive(Clone, Copy, Debug)]
struct Place {
    number: u64,
    booking: Booking,
    standing: Standing,
    since: UpperTime,
}

impl Place {
    /// Until when another member waits for this one, which has begun. If this will not be over in time, the wait
    /// ends early, since it may be in the middle of a long turn when it is asked to let go.
    fn last_call(&self, other: &Booking) -> UpperTime {
        let is_over = self.since + self.booking.hold <= other.last_start;
        if is_over {
            other.last_start
        } else {
            other.hurries_at().max(other.last_start - self.booking.hold / 4)
        }
    }

    /// Until when, at most, it keeps another member from standing.
    fn blocks(&self, other: &Booking, now: UpperTime) -> Option<UpperTime> {
        let lapses = match self.standing {
            Standing::Away => return None,
            Standing::Waiting => UpperTime::NEVER,
            Standing::Ready | Standing::Begun => self.since + self.booking.hold + LAPSE,
        };
        let until = if self.standing == Standing::Begun {
            self.last_call(other)
        } else if self.booking.hurries_at() <= now || self.booking.goes_before(other) {
            other.hurries_at()
        } else {
            return None;
        };
        Some(until.min(lapses)).filter(|&until| now < until)
    }
}

/// Sorted by rank.
#[derive(Debug, Default)]
pub(super) struct Roster(Vec<Place>);

impl Roster {
    pub(super) fn len(&self) -> usize {
        self.0.len()
    }

    pub(super) fn numbers(&self) -> impl Iterator<Item = u64> {
        self.0.iter().map(|place| place.number)
    }

    pub(super) fn booking(&self, number: u64) -> Option<Booking> {
        self.0.iter().find(|place| place.number == number).map(|place| place.booking)
    }

    /// When a member asks the one that holds the actor to let go.
    pub(super) fn last_call(&self, holder: u64, waiting: &Booking) -> UpperTime {
        let holder = self.0.iter().find(|place| place.number == holder);
        holder.map_or(waiting.last_start, |holder| holder.last_call(waiting))
    }

    fn position(&self, booking: &Booking) -> usize {
        self.0.partition_point(|place| place.booking.rank <= booking.rank)
    }

    /// Gives the number of rivals that it may have to wait for.
    pub(super) fn add(&mut self, number: u64, booking: Booking) -> usize {
        let at = self.position(&booking);
        self.0.insert(at, Place { number, booking, standing: Standing::Away, since: booking.opens });
        self.0[..at].iter().filter(|place| place.booking.last_start > booking.opens).count()
    }

    pub(super) fn remove(&mut self, number: u64) {
        self.0.retain(|place| place.number != number);
    }

    /// Gives the standing that it had.
    pub(super) fn set(&mut self, number: u64, standing: Standing, now: UpperTime) -> Option<Standing> {
        let place = self.0.iter_mut().find(|place| place.number == number)?;
        if place.standing != standing {
            place.since = now;
        }
        Some(std::mem::replace(&mut place.standing, standing))
    }

    /// If this member must not stand now, when to ask again at the latest.
    pub(super) fn blocked_until(&self, number: u64, now: UpperTime) -> Option<UpperTime> {
        let booking = self.booking(number)?;
        self.0.iter().filter(|rival| rival.number != number).find_map(|rival| rival.blocks(&booking, now))
    }

    /// The members that stand, and must step back for this one.
    pub(super) fn displaced_by(&self, number: u64, now: UpperTime) -> Vec<u64> {
        let Some(first) = self.0.iter().find(|place| place.number == number) else { return Vec::new() };
        let standing = self.0.iter().filter(|it| it.number != number && it.standing == Standing::Ready);
        standing.filter(|it| first.blocks(&it.booking, now).is_some()).map(|it| it.number).collect()
    }

    /// Whether a new member, and all that it would go before, can be expected to start in time.
    pub(super) fn fits(&self, new: &Booking, priority: Priority, now: UpperTime) -> bool {
        let (ahead, behind) = self.0.split_at(self.position(new));
        let mut queue = Queue { free: now, depth: 0 };
        ahead.iter().for_each(|place| _ = queue.serve(&place.booking));
        let mut without = queue;
        let wait = queue.serve(new) - new.opens;
        wait <= (new.last_start - new.opens) / 100 * WAIT_SHARE[priority as usize]
            && behind.iter().all(|Place { booking, .. }| {
                let (before, after) = (without.serve(booking), queue.serve(booking));
                after <= booking.last_start.max(before)
            })
    }
}

/// The forecast of an actor's groups, one after another.
#[derive(Clone, Copy)]
struct Queue {
    free: UpperTime,
    /// How many have run since the actor was last free of groups.
    depth: i64,
}

impl Queue {
    /// Gives the start.
    fn serve(&mut self, booking: &Booking) -> UpperTime {
        if self.free <= booking.opens {
            (self.free, self.depth) = (booking.opens, 0);
        }
        let start = self.free;
        let end = start + booking.hold * (self.depth - 2).clamp(1, STRETCH_MAX);
        // However long it waits, it starts by its last start. Those behind it need their own holds even so.
        self.free = end.min(booking.last_start.max(start) + booking.hold);
        self.depth += 1;
        start
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{ActorId, Address, ShardId, Term, Ticket};

    const START: UpperTime = UpperTime(0);

    fn booking(ticket: u64, opens: Span, window_ms: i64) -> Booking {
        let from = Address::Actor(ActorId { shard: ShardId(0), slot: 0 });
        let (opens, window, hold) = (START + opens, Span::millis(window_ms), Span::millis(4));
        Booking {
            group: GroupId { ticket: Ticket(ticket), from, term: Term(0) },
            size: 3,
            is_slow: false,
            rank: Booking::rank(opens + window, window),
            opens,
            last_start: opens + window - hold,
            hold,
        }
    }

    fn waiting(bookings: [Booking; 2]) -> Roster {
        let mut roster = Roster::default();
        for (number, booking) in (0..).zip(bookings) {
            roster.add(number, booking);
            roster.set(number, Standing::Waiting, START);
        }
        roster
    }

    #[test]
    fn shards_whose_clocks_disagree_never_make_two_groups_wait_for_each_other() {
        let waits = |gap_us, number| {
            let roster = waiting([booking(0, Span::ZERO, 100), booking(1, Span::micros(gap_us), 100)]);
            roster.blocked_until(number, START).is_some()
        };
        for gap_us in (-5_000..5_000).step_by(50) {
            assert!([-950, 0, 950].iter().all(|error| !(waits(gap_us, 0) && waits(gap_us + error, 1))));
        }
        assert!(waits(-3_000, 0) && waits(3_000, 1) && waits(0, 1));
    }

    #[test]
    fn a_larger_group_lets_smaller_ones_pass_for_half_of_its_slack() {
        let large = Booking { size: 20, ..booking(0, Span::ZERO, 100) };
        let roster = waiting([large, booking(1, Span::millis(20), 100)]);
        let waits =
            |at_ms| [0, 1].map(|number| roster.blocked_until(number, START + Span::millis(at_ms)).is_some());
        assert_eq!([waits(30), waits(50)], [[true, false], [false, true]]);
    }

    #[test]
    fn a_rival_that_is_stuck_elsewhere_is_passed() {
        let mut roster = waiting([booking(0, Span::ZERO, 1_000), booking(1, Span::millis(5), 1_000)]);
        roster.set(0, Standing::Ready, START);
        let until = roster.blocked_until(1, START).unwrap();
        assert!(until < START + Span::millis(60));
        assert_eq!(roster.blocked_until(1, until), None);
    }

    #[test]
    fn a_roster_that_is_full_for_bulk_has_room_for_control() {
        let (mut roster, new) = (Roster::default(), booking(0, Span::ZERO, 1_000));
        let mut fill = |priority| {
            while roster.fits(&new, priority, START) && roster.len() < 1_000 {
                roster.add(roster.len() as u64, new);
            }
            roster.len()
        };
        let (bulk, control) = (fill(Priority::Bulk), fill(Priority::Control));
        assert!(10 < bulk && bulk < control && control < 250, "{bulk}, {control}");
    }
}
