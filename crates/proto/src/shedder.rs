//! The one controller that refuses work while a process is short of processor time or of its link.
//!
//! A message that fails costs more than one that is delivered: it is logged, repeated, and reported through two logs. So
//! the excess must be refused where it is sent, before any of that, and soon enough that no queue builds up.
//!
//! Each resource says on every tick how far its queue is beyond what is bearable. The shedder adds up the worst of those
//! into one level, which passes through a range for bulk, one for normal traffic and one for control. In its range a
//! priority is refused in a growing share of ticks, and its heaviest kinds first. Whole ticks are refused, since that
//! saves whole packets and entries.
//!
//! Leaders add what they see. A refusal for want of a worker's time or of credit *bars* the lower priorities from all
//! of the node's shards, and messages that the node has made late are a pressure on them ([`lateness`]).
//!
//! # Why it is safe
//!
//! It only chooses what is refused, which any message may be before it is accepted. It never reaches a safety message.

mod lateness;

use smallvec::SmallVec;

use self::lateness::Lateness;
use crate::{Address, Instant, Kind, Letter, Priority, Span, Terms, wire::StreamKey};

/// Of each priority's part of the level.
const RANGE: i32 = 1000;
/// Where bulk's range begins. A brief queue does not lift the level this far.
const GRACE: i32 = 200;
/// What the sum gains in 10 ms at an excess of 100%.
const RISE: i32 = 10;
/// What it loses in 10 ms while nothing queues, at least and for each second of that. A refusal shows in the queue only
/// some ticks later, so a quicker fall would make the level swing. A slower one keeps it up on a host with bursts.
const FALL: i32 = 12;
const FALL_EACH_SECOND: i32 = 25;
/// A longer queue, or a longer time between ticks, raises the level no faster.
const EXCESS_MAX: i32 = 800;
/// In the range of control the sum rises and falls about equally fast, or a stall each second would keep it there.
const CONTROL_EXCESS_MAX: i32 = 150;
const ELAPSED_MAX: Span = Span::millis(30);
/// For this long after a priority was refused, or held back for want of credit, every lower one is.
pub(crate) const BARS_FOR: Span = Span::millis(100);
/// A message weighs as much as this many bytes more than its payload.
const MESSAGE_WEIGHT: u64 = 256;
/// Weights fade in about this time.
const WEIGHS_FOR: Span = Span::secs(1);
/// Each kind of control message keeps this much, since refusing so little would free nothing.
const CONTROL_KEPT: u64 = 50 * MESSAGE_WEIGHT;
/// What has arrived has been paid for, and costs as much again to refuse. So a process refuses all its own sends of a
/// priority in this much of the range, and arrivals only in the rest.
const OWN_RANGE: i32 = 700;
/// A further kind takes the place of the lightest.
const KINDS_MAX: usize = 64;
/// Steps of this size, near the golden ratio, spread the refused ticks evenly.
const DRAW_STEP: i32 = 617;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Resource {
    Processor,
    Link,
}

/// What one resource asks of the shedder.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Pressure {
    /// By how many percent its queue is beyond what is bearable. It is -100 where nothing queues.
    pub excess: i32,
    /// The most urgent priority that may be refused for it.
    pub reaches: Priority,
}

impl Pressure {
    pub(crate) const NONE: Self = Self { excess: -100, reaches: Priority::Bulk };

    pub(crate) fn of(queue: Span, bearable: Span, reaches: Priority) -> Self {
        Self { excess: ((queue.0 - bearable.0) * 100 / bearable.0).min(i32::MAX.into()) as i32, reaches }
    }
}

/// What a process does not send in one tick.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Embargo {
    /// The least urgent priority of which anything is sent.
    affordable: Priority,
    /// The kinds of that priority that are not.
    heavy: SmallVec<[Kind; 4]>,
}

impl Embargo {
    pub(crate) const NONE: Self = Self { affordable: Priority::Bulk, heavy: SmallVec::new_const() };

    #[inline]
    pub(crate) fn refuses(&self, priority: Priority, kind: Kind) -> bool {
        priority > self.affordable || priority == self.affordable && self.heavy.contains(&kind)
    }
}

#[derive(Debug)]
pub(crate) struct Shedder {
    /// Of the excess over time.
    sum: i32,
    /// That and the present excess.
    level: i32,
    /// When an excess last held the sum up, and whose.
    pressed_at: Instant,
    short_of: Resource,
    /// Where in its range a priority is refused in this tick.
    draw: i32,
    /// What has lately been sent or refused, of each kind.
    weights: Vec<(Priority, Kind, u64)>,
    /// When it was last in the range of control, and of normal traffic or above.
    reached: [Instant; 2],
    embargo: Embargo,
    acceptable: Priority,
    /// By priority, until when it is barred.
    barred_until: [Instant; 4],
    pub lateness: Lateness,
    /// In how many it has refused, by [`Resource`].
    pub shedding_ticks: [u64; 2],
}

impl Default for Shedder {
    fn default() -> Self {
        Self {
            level: 0,
            sum: 0,
            pressed_at: Instant::LONG_AGO,
            short_of: Resource::Processor,
            draw: 0,
            weights: Vec::new(),
            reached: [Instant::LONG_AGO; 2],
            embargo: Embargo::NONE,
            acceptable: Priority::Bulk,
            barred_until: [Instant::LONG_AGO; 4],
            lateness: Lateness::default(),
            shedding_ticks: [0; 2],
        }
    }
}

/// The level above which some of a priority is refused.
fn start_of(priority: Priority) -> i32 {
    GRACE + RANGE * (Priority::Bulk as i32 - priority as i32)
}

impl Shedder {
    /// `elapsed` is the time since the last tick.
    pub(crate) fn observe_tick(
        &mut self,
        now: Instant,
        elapsed: Span,
        processor: impl IntoIterator<Item = Pressure>,
        link: impl IntoIterator<Item = Pressure>,
    ) {
        let late = self.lateness.end_tick(elapsed);
        let moved = |excess: i32| {
            let calm = (now - self.pressed_at).min(Span::secs(2)).0 / 1_000_000;
            let excess = match self.sum > start_of(Priority::Control) {
                true => excess.min(CONTROL_EXCESS_MAX),
                false => excess,
            };
            let (rate, during) = match excess > 0 {
                true => (RISE, elapsed.min(ELAPSED_MAX)),
                false => (FALL.max(calm as i32 * FALL_EACH_SECOND / 1000), elapsed.min(Span::secs(2))),
            };
            self.sum + (during.0 / 1000 * i64::from(excess * rate) / 1_000_000) as i32
        };
        let (mut sum, mut level, mut pressed_at) = (0, 0, self.pressed_at);
        let mut strongest = (0, self.short_of);
        let processor =
            processor.into_iter().chain(late).chain([Pressure::NONE]).map(|it| (Resource::Processor, it));
        let link = link.into_iter().map(|it| (Resource::Link, it));
        for (resource, Pressure { excess, reaches }) in processor.chain(link) {
            let (excess, top) = (excess.clamp(-100, EXCESS_MAX), start_of(reaches) + RANGE);
            let asked = moved(excess).min(top).max(moved(-100));
            let with_excess = (asked + excess).min(top);
            (sum, level) = (sum.max(asked), level.max(asked).max(with_excess));
            if excess > 0 && self.sum <= top && with_excess > strongest.0 {
                (pressed_at, strongest) = (now, (with_excess, resource));
            }
        }
        (self.sum, self.level, self.pressed_at, self.short_of) = (sum, level, pressed_at, strongest.1);
        if self.level == 0 && self.weights.is_empty() && !self.is_shedding() {
            return;
        }
        let fades = elapsed.min(WEIGHS_FOR).0 as u64 / 1000;
        self.weights.retain_mut(|(.., weight)| {
            *weight -= (*weight * fades).div_ceil(WEIGHS_FOR.0 as u64 / 1000);
            *weight >= MESSAGE_WEIGHT / 2
        });
        self.draw = (self.draw + DRAW_STEP) % RANGE;
        self.decide(now);
        self.shedding_ticks[self.short_of as usize] += u64::from(self.is_shedding());
    }

    /// What it refused for has ended at once, so this tick takes back far more than usual, until this priority passes.
    pub(crate) fn relent(&mut self, priority: Priority) {
        self.sum = (self.sum - RANGE / 5).max(self.sum.min(start_of(priority) - GRACE));
    }

    fn decide(&mut self, now: Instant) {
        let mut priority = Priority::Bulk;
        for (higher, reached) in [Priority::Control, Priority::Normal].into_iter().zip(&mut self.reached) {
            if self.level > start_of(higher) {
                *reached = now;
            }
            if now - *reached <= BARS_FOR {
                priority = priority.min(higher);
            }
        }
        let depth = self.level - start_of(priority);
        let next = [Priority::Safety, Priority::Control, Priority::Normal][priority as usize - 1];
        if priority == Priority::Control {
            (self.embargo, self.acceptable) = (self.embargo_on(priority, depth, CONTROL_KEPT), priority);
            return;
        }
        let (own, arrivals) = (depth * RANGE / OWN_RANGE, (depth - OWN_RANGE) * RANGE / (RANGE - OWN_RANGE));
        self.embargo = if own >= RANGE {
            Embargo { affordable: next, ..Embargo::NONE }
        } else {
            self.embargo_on(priority, own, 0)
        };
        self.acceptable = if arrivals > self.draw { next } else { priority };
    }

    /// At this `depth` in its range, each kind of a priority may send only so much. Heavier ones pass in fewer ticks.
    fn embargo_on(&self, priority: Priority, depth: i32, kept: u64) -> Embargo {
        let kinds = || self.weights.iter().filter(|it| it.0 == priority);
        let heaviest = kinds().map(|it| it.2).max().unwrap_or(0);
        let allowed = (heaviest * (RANGE - depth) as u64).max(kept * RANGE as u64);
        let heavy = kinds().filter(|it| it.2 * (self.draw + 1) as u64 > allowed).map(|it| it.1).collect();
        Embargo { affordable: priority, heavy }
    }

    /// Weights matter only once something queues, and cost nothing until then.
    #[inline]
    pub(crate) fn is_weighing(&self) -> bool {
        self.level > 0
    }

    /// These are offered, whether or not they are then refused.
    pub(crate) fn weigh(&mut self, letters: &[Letter], terms: &Terms) {
        let letters = if self.is_weighing() { letters } else { &[] };
        for letter in letters.iter().filter(|it| matches!(it.to, Address::Actor(_))) {
            self.add_weight(terms.priority, letter.kind, letter.payload.len());
        }
    }

    pub(crate) fn add_weight(&mut self, priority: Priority, kind: Kind, bytes: usize) {
        let weight = MESSAGE_WEIGHT + bytes as u64;
        if let Some(known) = self.weights.iter_mut().find(|it| (it.0, it.1) == (priority, kind)) {
            known.2 += weight;
        } else if self.weights.len() < KINDS_MAX {
            self.weights.push((priority, kind, weight));
        } else if let Some(lightest) = self.weights.iter_mut().min_by_key(|it| it.2) {
            *lightest = (priority, kind, weight);
        }
    }

    pub(crate) fn is_shedding(&self) -> bool {
        self.level > GRACE || self.embargo != Embargo::NONE
    }

    pub(crate) fn refuses_control(&self) -> bool {
        self.sum > start_of(Priority::Control)
    }

    /// For want of which it refuses.
    pub(crate) fn short_of(&self) -> Resource {
        self.short_of
    }

    pub(crate) fn embargo(&self) -> &Embargo {
        &self.embargo
    }

    /// A leader has refused this priority for want of a worker's time, or held it back for want of credit.
    pub(crate) fn note_refusal(&mut self, now: Instant, priority: Priority) {
        self.barred_until[priority as usize + 1..].fill(now + BARS_FOR);
    }

    /// Whether a higher priority has lately been refused, so that no leader may accept this one.
    #[inline]
    pub(crate) fn bars(&self, now: Instant, priority: Priority) -> bool {
        now < self.barred_until[priority as usize]
    }

    /// Whether this tick refuses what arrives on this stream. A reply ends work that is already done, so it passes.
    #[inline]
    pub(crate) fn refuses_arrival(&self, stream: StreamKey, priority: Priority) -> bool {
        priority > self.acceptable && !stream.brings_replies()
    }

    /// The least urgent priority that is taken from other processes in this tick. Control always is.
    #[inline]
    pub(crate) fn acceptable(&self) -> Priority {
        self.acceptable
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const TICK: Span = Span::millis(10);
    /// Each kind's priority, and how many of it are offered in a tick.
    const KINDS: [(Priority, usize); 5] = [
        (Priority::Bulk, 40),
        (Priority::Normal, 20),
        (Priority::Control, 30),
        (Priority::Control, 10),
        (Priority::Control, 0),
    ];

    /// A resource that carries so much in a tick, and queues the rest.
    #[derive(Default)]
    struct Bench {
        shedder: Shedder,
        now: Span,
        queue: usize,
    }

    impl Bench {
        /// Gives the kinds that passed.
        fn tick(&mut self, pressure: Pressure) -> [bool; 5] {
            self.now += TICK;
            self.shedder.observe_tick(Instant(self.now.0), TICK, [pressure], []);
            std::array::from_fn(|kind| {
                let (priority, count) = KINDS[kind];
                // The last kind is sent in every fourth tick.
                let count = count.max(usize::from(self.now.0 % (TICK.0 * 4) == 0));
                (0..count).for_each(|_| self.shedder.add_weight(priority, Kind(kind as u32), 0));
                !self.shedder.embargo().refuses(priority, Kind(kind as u32))
            })
        }

        fn run(&mut self, ticks: usize, capacity: usize) -> Vec<[bool; 5]> {
            let tick = |_| {
                let queue = TICK * self.queue as i64 / capacity as i64;
                let passed = self.tick(Pressure::of(queue, TICK * 2, Priority::Control));
                let sent: usize =
                    KINDS.iter().zip(passed).map(|(kind, passed)| kind.1 * usize::from(passed)).sum();
                self.queue = (self.queue + sent).saturating_sub(capacity);
                passed
            };
            (0..ticks).map(tick).collect()
        }
    }

    /// The percentage of each kind that passes, once it has settled.
    fn settled(capacity: usize) -> [usize; 5] {
        let ticks = Bench::default().run(1_500, capacity);
        std::array::from_fn(|kind| ticks[500..].iter().filter(|it| it[kind]).count() / 10)
    }

    #[test]
    fn it_refuses_only_the_excess_and_the_least_important_first() {
        assert_eq!(settled(100), [100; 5]);
        assert!(matches!(settled(80), [45..=50, 100, 100, 100, 100]), "{:?}", settled(80));
        assert!(matches!(settled(50), [0, 45..=50, 100, 100, 100]), "{:?}", settled(50));
    }

    #[test]
    fn the_heaviest_kinds_of_control_give_way_first_and_a_rare_one_never() {
        assert!(matches!(settled(28), [0, 0, 55..=60, 100, 100]), "{:?}", settled(28));
        assert!(matches!(settled(10), [0, 0, 12..=18, 40..=52, 100]), "{:?}", settled(10));
        assert_eq!(settled(1)[4], 100);
    }

    #[test]
    fn all_is_back_within_two_seconds_and_no_lower_priority_within_100_ms_of_a_refusal() {
        let mut bench = Bench::default();
        let mut ticks = bench.run(300, 1);
        assert_eq!(bench.shedder.acceptable(), Priority::Control);
        ticks.extend((0..190).map(|_| bench.tick(Pressure::NONE)));
        assert!(!bench.shedder.is_shedding() && bench.shedder.acceptable() == Priority::Bulk);
        for (higher, lower) in [(1, 0), (2, 1)] {
            assert!(!ticks.windows(11).any(|it| !it[0][higher] && it.iter().any(|it| it[lower])));
        }
    }

    #[test]
    fn it_names_the_resource_that_raised_it_until_it_refuses_no_more() {
        let (strong, weak) = (
            Pressure { excess: 300, reaches: Priority::Normal },
            Pressure { excess: 50, reaches: Priority::Bulk },
        );
        let mut shedder = Shedder::default();
        for (processor, link, short_of) in
            [(weak, strong, Resource::Link), (strong, weak, Resource::Processor)]
        {
            (0..200).for_each(|_| shedder.observe_tick(Instant(0), TICK, [processor], [link]));
            shedder.observe_tick(Instant(0), TICK, [weak], [weak]);
            assert_eq!((shedder.is_shedding(), shedder.short_of()), (true, short_of));
        }
        assert_eq!(shedder.shedding_ticks, [201; 2]);
    }

    #[test]
    fn a_pressure_refuses_nothing_beyond_its_reach() {
        let (mut bench, pressure) = (Bench::default(), Pressure { excess: 10_000, reaches: Priority::Bulk });
        assert!((0..500).all(|_| bench.tick(pressure)[1..] == [true; 4]));
        assert!(!bench.tick(pressure)[0] && bench.shedder.acceptable() == Priority::Normal);
    }
}
