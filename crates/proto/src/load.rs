//! How short of processor time this process is, and whom it refuses because of that.
//!
//! There is one level of pressure. It rises on each tick in which the node's own thread is *short*: it never rests,
//! or it keeps waiting for a core on a host that has none to spare. Otherwise it falls. As it rises the node
//! refuses ever more bulk, and then normal traffic. So the level settles where cores
//! are just spare again, and stops, control and reports, which are never refused here, have what is left.
//!
//! Late wake-ups alone prove nothing: a virtual machine has them with every core idle, and refusing would not help.
//! But whatever their cause, the node promises nothing that they would make it miss.

use crate::{Priority, Span};

/// One stall says little, so no wake-up counts as later than this.
const WAIT_MAX: Span = Span::millis(4);
/// A stop needs half a dozen wake-ups on each of many nodes, so it is late long before they average a millisecond.
const WAIT_LONG: Span = Span::micros(350);
/// The average remembers about this many ticks.
const WAIT_TICKS: i64 = 16;
/// A thread that sleeps for less than this share of the time cannot absorb a burst.
const RESTS_ONE_IN: i64 = 10;
/// A host has cores to spare while this many thousandths of one are idle, times the root of their number. Queues
/// are then about as short on any size of host.
const SPARE: i64 = 300;
/// With fewer turns than this in that many ticks, the load is somebody else's, and refusing would not help.
const TURNS_MIN: usize = 256;
const TURNS_TICKS: usize = 32;

/// A late tick or job counts for at most twice the worst so far and this much more, so that one pause says little.
const STALL_STEP: Span = Span::millis(10);
const STALL_MAX: Span = Span::millis(100);
/// The worst is forgotten in about this many ticks.
const STALL_TICKS: i64 = 256;
/// A turn waits for a tick, a step and a job, and each can be as late.
const STALLS_A_TURN: i64 = 3;
/// A node that is short of processor time has none with which to catch up after an everyday stall.
const SHORT_SLIP: Span = Span::millis(15);
/// Every plan bears this much.
const SLIP_USUAL: Span = Span::millis(5);

/// Between two of these levels, ever more of a priority is refused.
const SHEDS_BULK: [i32; 2] = [20, 120];
/// The gap takes the level over 100 ms to fall through, so no bulk is accepted just after normal traffic was refused.
const SHEDS_NORMAL: [i32; 2] = [150, 250];
const RISE: i32 = 3;
/// The thread says every two ticks whether it has rested, and those two take some of this back.
const RESTLESS_RISE: i32 = 12;
/// It falls faster from higher up, so nodes that share a host come to the same level.
const FALLS_FASTER_FROM: i32 = SHEDS_BULK[1];

#[derive(Debug, Default)]
pub(crate) struct Load {
    /// The waits of this tick's wake-ups, and their number.
    waits: (Span, i64),
    /// The average of recent ticks.
    wait: Span,
    /// The longest that a job has waited for a core since the last tick.
    job_wait: Span,
    /// The worst of that, and of how late a tick was, in recent ticks.
    stall: Span,
    /// As last measured while it was waiting.
    is_host_full: bool,
    /// In about the last [`TURNS_TICKS`].
    turns: usize,
    level: i32,
    /// Where in its range a priority is refused in this tick.
    draw: i32,
}

impl Load {
    pub(crate) fn observe_wake_up(&mut self, overslept: Span) {
        self.waits = (self.waits.0 + overslept.min(WAIT_MAX), self.waits.1 + 1);
    }

    pub(crate) fn observe_rest(&mut self, slept: Span, during: Span) {
        if slept * RESTS_ONE_IN < during {
            self.shift(if self.turns >= TURNS_MIN { RESTLESS_RISE } else { 0 });
        }
    }

    /// `idle` is the sum over the host's `cores` that this process may use.
    pub(crate) fn observe_idle(&mut self, idle: Span, during: Span, cores: u32) {
        let thousandths = idle.0 / (during.0 / 1000).max(1);
        self.is_host_full = thousandths.saturating_pow(2) < SPARE * SPARE * i64::from(cores);
    }

    pub(crate) fn observe_turns(&mut self, count: usize) {
        self.turns += count;
    }

    /// A job was out for this much longer than its plan allows.
    pub(crate) fn observe_job(&mut self, waited: Span) {
        self.job_wait = self.job_wait.max(waited);
    }

    /// A thread that has not slept since the last tick was kept waiting if this one is much too `late`.
    pub(crate) fn observe_tick(&mut self, late: Span) {
        let (sum, count) = std::mem::take(&mut self.waits);
        let unslept = if late >= WAIT_MAX { WAIT_MAX } else { Span::ZERO };
        self.wait += (if count > 0 { sum / count } else { unslept } - self.wait) / WAIT_TICKS;
        let stall =
            late.max(std::mem::take(&mut self.job_wait)).min(self.stall * 2 + STALL_STEP).min(STALL_MAX);
        self.stall = stall.max(self.stall - self.stall / STALL_TICKS);
        self.turns -= self.turns.div_ceil(TURNS_TICKS);
        self.is_host_full &= self.is_waiting();
        let is_short = self.is_host_full && self.turns >= TURNS_MIN;
        self.shift(if is_short { RISE } else { -1 - i32::from(self.level > FALLS_FASTER_FROM) });
        self.draw = (self.draw + 61) % (SHEDS_BULK[1] - SHEDS_BULK[0]);
    }

    /// Whether its wake-ups are late, so that each is worth sharing and the host's idle time worth measuring.
    pub(crate) fn is_waiting(&self) -> bool {
        self.wait > WAIT_LONG
    }

    /// How much later than planned a turn may start, if the thread goes on losing its core as it lately has. `None` on a
    /// calm machine.
    #[inline]
    pub(crate) fn slip(&self) -> Option<Span> {
        let least = if self.level > SHEDS_BULK[0] { SHORT_SLIP } else { Span::ZERO };
        Some((self.stall * STALLS_A_TURN).max(least)).filter(|&slip| slip > SLIP_USUAL)
    }

    fn shift(&mut self, by: i32) {
        self.level = (self.level + by).clamp(0, SHEDS_NORMAL[1] + SHEDS_BULK[0]);
    }

    /// The least urgent priority that there is time for in this tick.
    #[inline]
    pub(crate) fn affordable(&self) -> Priority {
        match self.level - self.draw {
            level if level <= SHEDS_BULK[0] => Priority::Bulk,
            level if level <= SHEDS_NORMAL[0] => Priority::Normal,
            _ => Priority::Control,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const TICK: Span = Span::millis(10);

    /// Each tick has that many turns and one wake-up, on a host with this many of its four cores idle.
    /// Gives what was affordable in each.
    fn run(load: &mut Load, ticks: usize, turns: usize, late: Span, idle_cores: i64) -> Vec<Priority> {
        let tick = |_| {
            load.observe_turns(turns);
            load.observe_wake_up(late);
            if load.is_waiting() {
                load.observe_idle(TICK * idle_cores, TICK, 4);
            }
            load.observe_tick(late);
            load.affordable()
        };
        (0..ticks).map(tick).collect()
    }

    fn refuses_nothing(affordable: &[Priority]) -> bool {
        affordable.iter().all(|&it| it == Priority::Bulk)
    }

    #[test]
    fn a_stall_now_and_then_refuses_nothing() {
        let mut load = Load::default();
        for _ in 0..100 {
            assert!(refuses_nothing(&run(&mut load, 20, 16, Span::ZERO, 0)));
            assert!(refuses_nothing(&run(&mut load, 1, 16, Span::secs(1), 0)));
        }
    }

    #[test]
    fn turns_may_slip_by_more_after_each_stall_and_by_nothing_once_it_is_calm() {
        let mut load = Load::default();
        run(&mut load, 100, 16, Span::millis(1), 1);
        assert_eq!(load.slip(), None);
        run(&mut load, 1, 16, Span::secs(10), 1);
        assert!(load.slip().is_some_and(|slip| slip < Span::millis(40)));
        run(&mut load, 3, 16, Span::millis(40), 1);
        assert_eq!(load.slip(), Some(Span::millis(120)));
        run(&mut load, 1_000, 16, Span::ZERO, 1);
        assert_eq!(load.slip(), None);
    }

    #[test]
    fn late_wake_ups_refuse_nothing_while_cores_are_idle() {
        assert!(refuses_nothing(&run(&mut Load::default(), 1_000, 16, TICK, 1)));
    }

    #[test]
    fn a_quiet_node_on_a_full_host_refuses_nothing() {
        assert!(refuses_nothing(&run(&mut Load::default(), 1_000, 1, TICK, 0)));
    }

    #[test]
    fn a_full_host_refuses_bulk_and_then_normal_traffic_and_takes_them_back_in_order() {
        let mut load = Load::default();
        let mut seen = run(&mut load, 120, 16, Span::millis(1), 0);
        assert_eq!(seen[100..], [Priority::Control; 20]);
        seen.extend(run(&mut load, 250, 16, Span::ZERO, 0));
        assert!(refuses_nothing(&seen[350..]) && !load.is_waiting());
        let is_inverted =
            |ticks: &[Priority]| ticks[0] == Priority::Control && ticks.contains(&Priority::Bulk);
        assert!(!seen.windows(11).any(is_inverted));
    }

    #[test]
    fn a_thread_that_never_rests_refuses_although_other_cores_are_idle() {
        let mut load = Load::default();
        for _ in 0..50 {
            run(&mut load, 2, 1_000, Span::ZERO, 3);
            load.observe_rest(Span::ZERO, TICK * 2);
        }
        assert_eq!((load.affordable(), load.is_waiting()), (Priority::Control, false));
        assert_eq!(load.slip(), Some(SHORT_SLIP));
    }
}
