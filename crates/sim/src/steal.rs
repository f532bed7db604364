//! The time that a hypervisor takes from a virtual machine.
//!
//! The shapes are fitted to 200 real hosts (journal/stolen-time.md). Each host has spells, each spell has its own share
//! of stolen time, and that share comes as short freezes of the whole host. Its packets may stay held for longer.

use std::ops::Range;

use tidegate_proto::Span;

use crate::Rng;

/// The share of freezes that are longer than some time falls with this power of it.
const TAIL: f64 = 3.5;
const LINK_TAIL: f64 = 2.7;

/// How a hypervisor treats each host. Hosts are struck independently.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Steal {
    /// The share of all time that is stolen, and of the worst spells. Most spells have far less than the mean.
    pub mean: f64,
    pub most: f64,
    /// The mean length of a spell.
    pub spell: Span,
    /// The mean length of a freeze. One in a thousand is fifteen times as long.
    pub freeze: Span,
    /// For how long after a freeze, on average, no packet passes yet. One in a thousand is twenty times as long.
    pub link: Span,
}

impl Steal {
    /// As measured on busy cloud hosts.
    pub const CLOUD: Self = Self {
        mean: 0.07,
        most: 0.6,
        spell: Span::secs(5),
        freeze: Span::millis(2),
        link: Span::micros(2400),
    };
}

/// One host's freezes, which are drawn as time reaches them.
pub(crate) struct Freezes {
    steal: Steal,
    rng: Rng,
    /// The present spell's share, and its end.
    spell: (f64, Span),
    /// The one that is under way, or else the next.
    next: Range<Span>,
    /// The sum of those before it.
    stolen: Span,
    /// Until when the last of them holds packets.
    link_opens: Span,
}

impl Freezes {
    pub(crate) fn new(steal: Steal, seed: u64, now: Span) -> Self {
        Self {
            steal,
            rng: Rng::with_seed(seed),
            spell: (0.0, now),
            next: now..now,
            stolen: Span::ZERO,
            link_opens: now,
        }
    }

    /// Gives a freeze that has ended by `now`, with the time for which it holds packets. Call it until there is none,
    /// before asking anything else.
    pub(crate) fn take_ended(&mut self, now: Span) -> Option<Range<Span>> {
        (self.next.end <= now).then(|| {
            let next = self.draw(self.next.end);
            let ended = std::mem::replace(&mut self.next, next);
            self.stolen += ended.end - ended.start;
            let held = if self.steal.link > Span::ZERO {
                self.pareto(self.steal.link, LINK_TAIL)
            } else {
                Span::ZERO
            };
            self.link_opens = self.link_opens.max(ended.end + held);
            ended.start..ended.end + held
        })
    }

    /// When packets pass again, if an earlier freeze still holds them.
    pub(crate) fn link_opens_at(&self, now: Span) -> Option<Span> {
        (now < self.link_opens).then_some(self.link_opens)
    }

    /// When the freeze that is under way ends.
    pub(crate) fn thaws_at(&self, now: Span) -> Option<Span> {
        (self.next.start <= now).then_some(self.next.end)
    }

    /// From each core, so far.
    pub(crate) fn stolen(&self, now: Span) -> Span {
        self.stolen + (now - self.next.start).max(Span::ZERO)
    }

    fn draw(&mut self, mut from: Span) -> Range<Span> {
        let Steal { mean, most, spell, freeze, .. } = self.steal;
        loop {
            let (share, spell_ends) = self.spell;
            let gap = self.exponential(freeze) * (1.0 - share) / share;
            if gap < (spell_ends - from).0 as f64 {
                let start = from + Span(gap as i64);
                return start..start + self.pareto(freeze, TAIL);
            }
            from = from.max(spell_ends);
            let share = most * self.uniform().powf(most / mean - 1.0);
            self.spell = (share, from + Span(self.exponential(spell) as i64));
        }
    }

    fn pareto(&mut self, mean: Span, tail: f64) -> Span {
        Span((mean.0 as f64 * (tail - 1.0) * (self.uniform().powf(-1.0 / tail) - 1.0)) as i64 + 1)
    }

    fn exponential(&mut self, mean: Span) -> f64 {
        -self.uniform().ln() * mean.0 as f64
    }

    /// Never zero.
    fn uniform(&mut self) -> f64 {
        1.0 - self.rng.f64()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_cloud_holds_packets_for_as_long_as_was_measured() {
        let (mut freezes, every) = (Freezes::new(Steal::CLOUD, 1, Span::ZERO), Span::millis(20));
        let wait_of = |count| {
            let now = every * count;
            while freezes.take_ended(now).is_some() {}
            freezes.thaws_at(now).max(freezes.link_opens_at(now)).map_or(Span::ZERO, |at| at - now)
        };
        let waits = Vec::from_iter((0..1_000_000).map(wait_of));
        let in_10_000 = |ms| waits.iter().filter(|&&it| it >= Span::millis(ms)).count() / 100;
        // A packet meets two hosts, and real ones had 67, 16 and 7 for both.
        let shares = [20, 50, 80].map(in_10_000);
        assert!(matches!(shares, [25..=60, 5..=14, 2..=7]), "{shares:?}");
    }

    #[test]
    fn the_cloud_has_the_measured_shares_of_bad_periods() {
        let (mut freezes, period) = (Freezes::new(Steal::CLOUD, 1, Span::ZERO), Span::millis(200));
        let stolen_by = |count| {
            while freezes.take_ended(period * count).is_some() {}
            freezes.stolen(period * count)
        };
        let sums = Vec::from_iter((0..=100_000).map(stolen_by));
        let percent_over = |ms| sums.windows(2).filter(|it| it[1] - it[0] >= Span::millis(ms)).count() / 1000;
        // The real hosts had 30, 10 and 2.7.
        assert!(matches!([10, 50, 100].map(percent_over), [24..=32, 9..=12, 2..=4]));
        assert!((Span::secs(1250)..Span::secs(1550)).contains(&sums[100_000]));
    }
}
