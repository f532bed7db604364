//! Whether this node's handlers are far slower than they declare.
//!
//! Its heartbeats are on time, so no follower would take over. It cannot tell a slow machine from a slow program,
//! and a follower runs no handlers to find out. So it gives another node a try, for ever longer.

use crate::{Instant, Span};

/// A turn is slow if it takes this many budgets, and then some for cold caches.
const SLOW_BUDGETS: i64 = 8;
const COLD: Span = Span::micros(100);
/// A preempted thread slows one turn. So slow ones must lead the others by this many...
const LEAD: u32 = 4;
/// ...and have lost this much time, beyond a tenth of what has passed.
const LOST_MAX: Span = Span::millis(10);
const STOP_LOSS_MAX: Span = Span::millis(1);
const REST: Span = Span::secs(10);
const REST_MAX: Span = Span::secs(640);

#[derive(Debug)]
pub(crate) struct HandlerSpeed {
    lead: u32,
    was_stop_slow: bool,
    lost: Span,
    slow_at: Instant,
    rest: Span,
    rested_at: Instant,
}

impl Default for HandlerSpeed {
    fn default() -> Self {
        let never = Instant::LONG_AGO;
        Self {
            lead: 0,
            was_stop_slow: false,
            lost: Span::ZERO,
            slow_at: never,
            rest: Span::ZERO,
            rested_at: never,
        }
    }
}

impl HandlerSpeed {
    #[inline]
    pub(crate) fn observe(&mut self, now: Instant, budget: Span, took: Span) {
        if took <= budget * SLOW_BUDGETS + COLD {
            self.lead = self.lead.saturating_sub(1);
            return;
        }
        self.lead = (self.lead + 1).min(LEAD * 2);
        // One stall counts for little, however long it is.
        let lost = (took - budget).min(LOST_MAX / 2);
        self.lost = ((self.lost - (now - self.slow_at - took).max(Span::ZERO) / 10).max(Span::ZERO) + lost)
            .min(LOST_MAX);
        self.slow_at = now;
        if self.lead >= LEAD && self.lost == LOST_MAX {
            self.stand_aside(now);
        }
    }

    /// Whether a stop's turn took far too long. Stops are too rare and too urgent to wait for a third such.
    pub(crate) fn observe_stop(
        &mut self,
        now: Instant,
        budget: impl FnOnce() -> Option<Span>,
        took: Span,
    ) -> bool {
        let is_slow =
            took > STOP_LOSS_MAX && budget().is_some_and(|it| took > it * SLOW_BUDGETS + STOP_LOSS_MAX);
        if std::mem::replace(&mut self.was_stop_slow, is_slow) && is_slow {
            self.stand_aside(now);
        }
        is_slow
    }

    fn stand_aside(&mut self, now: Instant) {
        if !self.is_slow(now) {
            let is_relapse = now - self.rested_at < self.rest;
            self.rest = if is_relapse { (self.rest * 2).min(REST_MAX) } else { REST };
            self.rested_at = now + self.rest;
        }
    }

    pub(crate) fn is_slow(&self, now: Instant) -> bool {
        now < self.rested_at
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const BUDGET: Span = Span::micros(50);

    fn is_slow_after(gap: Span, times: impl IntoIterator<Item = Span>) -> bool {
        let (mut speed, mut now) = (HandlerSpeed::default(), Instant(0));
        for took in times {
            now += gap + took;
            speed.observe(now, BUDGET, took);
        }
        speed.is_slow(now)
    }

    #[test]
    fn only_turns_that_are_mostly_slow_and_lose_much_time_count() {
        assert!(is_slow_after(Span::ZERO, [BUDGET * 100; 4]));
        assert!(is_slow_after(Span::millis(1), [BUDGET * 20; 20]));
        assert!(!is_slow_after(Span::millis(100), [BUDGET * 20; 1000]));
        let stalls = [Span::secs(1), Span::millis(5), BUDGET, BUDGET].into_iter().cycle().take(1000);
        assert!(!is_slow_after(Span::ZERO, stalls));
    }
}
