//! How short of processor time this process is, and what it gives up because of that.
//!
//! A stop needs half a dozen wake-ups on each of thirty nodes, so it is late long before a machine is full.
//! The signal is how often the thread wakes late, not by how much, so that one long stall costs nothing.

use crate::{Priority, Reason, Span};

/// A wake-up later than this had to queue for a core.
const QUEUED: Span = Span::micros(500);
/// When more than a few are later than this, messages with 50 ms may begin to miss. But a busy host makes
/// them as late with cores to spare, so until urgent messages keep coming too late, only the second limit counts.
const LATE: Span = Span::micros(900);
const VERY_LATE: Span = Span::micros(2500);
/// Each tick with such a message adds this, and each tick takes one away. One stall harms only a few.
const HARM: u32 = 40;
const HARM_MAX: u32 = 320;
/// Shedding ends the harm, but not its cause.
const WARY_TICKS: u32 = 2000;
/// Nobody knows yet whether a load that has just begun will fit.
const NEW_LOAD_TICKS: u32 = 100;
/// A level holds steady when one wake-up in seven is late.
const RISE: i32 = 24;
const FALL: i32 = 4;
/// By then even the highest level has gone.
const CALM_MAX: i32 = 64;

/// In quarters of a tick.
const BEHIND_MAX: i64 = 10;
/// A thread that sleeps for less than this share of the time cannot absorb a burst, and falls behind.
const RESTS_ONE_IN: i64 = 10;
/// Bulk begins to be refused after five such reports in a row.
const SATURATION_RISE: i32 = 200;
const SATURATION_FALL: i32 = 100;
/// With fewer turns than this in that many ticks, the load is somebody else's, and refusing would not help.
const TRAFFIC_TICKS: usize = 32;
const TURNS_MIN: usize = 256;
const LATENESS_MAX: Span = Span::millis(500);

const CROWDED: i32 = 400;
const CROWDING_MAX: i32 = 1000;
/// From these levels on, ever more bulk is refused, and then normal traffic too.
const SHEDS_BULK: i32 = 1000;
const SHEDS_NORMAL: i32 = 2000;

const LEVEL_MAX: i32 = 3500;

/// What there is processor time to send.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) struct Affordable {
    least_urgent: Priority,
    shortest: Span,
}

impl Affordable {
    pub(crate) const ALL: Self = Self { least_urgent: Priority::Bulk, shortest: Span::ZERO };

    pub(crate) fn allows(self, priority: Priority, time_left: Span) -> bool {
        priority == Priority::Safety
            || priority <= self.least_urgent && time_left.max(Span::ZERO) >= self.shortest
    }
}

#[derive(Debug, Default)]
pub(crate) struct Strain {
    /// How often it queues for a core at all.
    crowding: i32,
    /// How often it queues for long.
    level: i32,
    /// Ticks since the level last rose. The longer the calm, the faster the level falls.
    calm: i32,
    /// Whether an urgent message has come too late in this tick, and in how many before it.
    is_harmed: bool,
    harm: u32,
    wary_ticks: u32,
    /// The same scale, for a thread that has a core to itself and fills it. Waiting for ticks would not help.
    saturation: i32,
    /// How late its recent ticks have been, for whatever reason.
    lateness: Span,
    /// The latest of them, slowly forgotten.
    worst: Span,
    ticks: i32,
    /// Its turns in about the last [`TRAFFIC_TICKS`].
    turns: usize,
}

impl Strain {
    pub(crate) fn observe_wake_up(&mut self, overslept: Span) {
        let step = |limit| match overslept {
            late if late > limit * 4 => RISE * 2,
            late if late > limit => RISE,
            _ => -FALL,
        };
        self.crowding = (self.crowding + step(QUEUED)).clamp(0, CROWDING_MAX);
        self.shift(step(if self.wary_ticks > 0 { LATE } else { VERY_LATE }));
    }

    pub(crate) fn observe_refusal(&mut self, priority: Priority, reason: &Reason) {
        self.is_harmed |= priority <= Priority::Control
            && matches!(reason, Reason::DeadlineTooShort { .. } | Reason::Expired);
    }

    pub(crate) fn observe_turns(&mut self, count: usize) {
        self.turns += count;
    }

    pub(crate) fn observe_rest(&mut self, slept: Span, during: Span) {
        let step = if slept * RESTS_ONE_IN < during { SATURATION_RISE } else { -SATURATION_FALL };
        self.saturation = (self.saturation + step).clamp(0, LEVEL_MAX);
    }

    pub(super) fn observe_tick(&mut self, late: Span, tick: Span) {
        self.ticks = self.ticks.wrapping_add(1);
        self.harm = (self.harm.saturating_sub(1) + HARM * u32::from(std::mem::take(&mut self.is_harmed)))
            .min(HARM_MAX);
        self.wary_ticks = match self.wary_ticks {
            _ if self.harm == HARM_MAX => WARY_TICKS,
            left if !self.has_own_load() => left.saturating_sub(1).max(NEW_LOAD_TICKS),
            left => left.saturating_sub(1),
        };
        self.turns -= self.turns.div_ceil(TRAFFIC_TICKS);
        self.lateness += (late.min(self.lateness * 4 + tick * 2).min(LATENESS_MAX) - self.lateness) / 8;
        self.worst = (self.worst - self.worst / 64).max(late.min(self.worst * 2 + tick / 2).min(tick * 3));
        // A thread that is this far behind seldom gets to sleep, and has few ticks in which to react.
        let behind = late.min(self.lateness * 2).0 * 4 / tick.0;
        self.calm = (self.calm + 1).min(CALM_MAX);
        self.shift(if behind >= 2 {
            RISE * behind.min(BEHIND_MAX) as i32
        } else {
            -1 - self.calm.pow(2) / 14
        });
    }

    /// What to add to any wait for an answer. The neighbours of a process that is short of processor time
    /// probably are too, and then every retry and takeover makes matters worse.
    pub(super) fn lag(&self, tick: Span) -> Span {
        (self.lateness - tick / 8).max(Span::ZERO) * 6
    }

    /// What to add where only ordinary traffic waits. It rises at once, so that a stall of the whole machine
    /// is not met by a storm of retries and takeovers.
    pub(super) fn unease(&self, tick: Span) -> Span {
        (self.worst - tick / 5).max(Span::ZERO) * 8
    }

    pub(super) fn is_high(&self, tick: Span) -> bool {
        self.crowding.max(self.level) >= CROWDED || self.worst > tick / 2
    }

    pub(crate) fn affordable_sends(&self, tick: Span) -> Affordable {
        Affordable { least_urgent: self.affordable(), shortest: self.shortest_affordable(tick) }
    }

    /// With less time left than this, an ordinary message would probably miss. That costs more than a delivery,
    /// so once all else is being refused, these are too.
    fn shortest_affordable(&self, tick: Span) -> Span {
        let is_spent = self.has_own_load() && self.level > SHEDS_NORMAL && self.lateness > tick / 5;
        if is_spent { tick * 2 + self.lateness * 6 } else { Span::ZERO }
    }

    /// The least urgent priority that there is time to send in this tick.
    pub(crate) fn affordable(&self) -> Priority {
        if !self.has_own_load() {
            return Priority::Bulk;
        }
        let draw = self.ticks.wrapping_mul(619).rem_euclid(SHEDS_NORMAL - SHEDS_BULK);
        match self.level.max(self.saturation) - draw {
            level if level <= SHEDS_BULK => Priority::Bulk,
            level if level <= SHEDS_NORMAL => Priority::Normal,
            _ => Priority::Control,
        }
    }

    fn has_own_load(&self) -> bool {
        self.turns >= TURNS_MIN
    }

    fn shift(&mut self, by: i32) {
        if by > 0 {
            self.calm = 0;
        }
        self.level = (self.level + by).clamp(0, LEVEL_MAX);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const TICK: Span = Span::millis(5);

    fn run(strain: &mut Strain, ticks: u32, late: impl Fn(u32) -> Span) {
        for tick in 0..ticks {
            strain.observe_turns(16);
            strain.observe_wake_up(late(tick));
            strain.observe_tick(late(tick), TICK);
        }
    }

    #[test]
    fn a_stall_now_and_then_sheds_nothing() {
        let mut strain = Strain::default();
        for _ in 0..100 {
            run(&mut strain, 21, |tick| if tick == 20 { Span::secs(1) } else { Span::ZERO });
            assert_eq!(strain.affordable(), Priority::Bulk);
        }
    }

    #[test]
    fn a_thread_that_never_rests_sheds_bulk_before_normal_traffic_and_keeps_its_ticks() {
        let (mut strain, mut seen) = (Strain::default(), Vec::new());
        for _ in 0..20 {
            strain.observe_turns(1000);
            strain.observe_rest(Span::ZERO, TICK * 4);
            seen.push(strain.affordable());
        }
        seen.dedup();
        assert_eq!(
            (seen, strain.is_high(TICK)),
            (vec![Priority::Bulk, Priority::Normal, Priority::Control], false)
        );
    }

    #[test]
    fn a_starved_node_refuses_only_the_control_messages_that_would_miss() {
        let mut strain = Strain::default();
        run(&mut strain, 400, |_| TICK * 2);
        let affordable = strain.affordable_sends(TICK);
        assert!(!affordable.allows(Priority::Control, TICK * 8));
        assert!(affordable.allows(Priority::Control, TICK * 20) && affordable.allows(Priority::Safety, TICK));
    }

    #[test]
    fn a_quiet_node_on_a_busy_machine_refuses_nothing() {
        let mut strain = Strain::default();
        for _ in 0..400 {
            strain.observe_turns(1);
            strain.observe_wake_up(TICK);
            strain.observe_tick(TICK, TICK);
            assert_eq!(strain.affordable(), Priority::Bulk);
        }
    }

    #[test]
    fn queueing_for_a_core_sheds_low_priorities_while_it_does_harm() {
        let mut strain = Strain::default();
        run(&mut strain, 100, |_| Span::millis(1));
        assert_ne!(strain.affordable(), Priority::Bulk, "the load is new");
        run(&mut strain, 300, |_| Span::millis(1));
        assert_eq!(strain.affordable(), Priority::Bulk, "it has done no harm");
        strain.observe_refusal(Priority::Control, &Reason::Expired);
        run(&mut strain, 400, |_| Span::millis(1));
        assert_eq!(strain.affordable(), Priority::Bulk, "one failure is soon forgotten");
        for _ in 0..40 {
            strain.observe_refusal(Priority::Control, &Reason::Expired);
            run(&mut strain, 10, |_| Span::millis(1));
        }
        assert_eq!(strain.affordable(), Priority::Control);
        run(&mut strain, 120, |_| Span::ZERO);
        assert_eq!((strain.affordable(), strain.lag(TICK)), (Priority::Bulk, Span::ZERO));
    }
}
