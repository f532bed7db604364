//! Whether this node keeps stalling, as its fellows would see it, and how often.
//!
//! A *stall* here is a tick that is late, or one before which every node's envelopes came late: then the delay is in
//! this host or its link, and not at one peer. A follower cannot tell either from a dead leader, and takes over.

use std::collections::VecDeque;

use crate::{Instant, NodeId, Span};

/// A longer spell counts again after this.
const STALL_LASTS: Span = Span::millis(100);
/// Stalls that are further apart are single events.
const GAP_MAX: Span = Span::secs(30);
const KEPT: usize = 16;
/// A series of stalls is over after this many times its longest gap.
const OVER_AFTER_GAPS: i64 = 3;

#[derive(Debug, Default)]
pub(crate) struct Stalls {
    /// Of the envelopes since the last that was in time: the first one's sender, and whether another has sent any.
    late_from: Option<(NodeId, bool)>,
    has_had_timely: bool,
    /// When each of the present series began.
    began: VecDeque<Instant>,
}

impl Stalls {
    #[inline]
    pub(super) fn observe_envelope(&mut self, from: NodeId, is_late: bool) {
        if is_late {
            let (first, has_others) = self.late_from.get_or_insert((from, false));
            *has_others |= *first != from;
        } else {
            (self.late_from, self.has_had_timely) = (None, true);
        }
    }

    pub(super) fn observe_tick(&mut self, now: Instant, is_late: bool) {
        let are_all_late = !std::mem::take(&mut self.has_had_timely)
            && self.late_from.take_if(|(_, has_others)| *has_others).is_some();
        if is_late || are_all_late {
            self.note(now);
        }
    }

    #[cold]
    fn note(&mut self, now: Instant) {
        match self.began.back().map(|&last| now - last) {
            Some(gap) if gap < STALL_LASTS => return,
            Some(gap) if gap > GAP_MAX => self.began.clear(),
            _ => {}
        }
        self.began.drain(..self.began.len().saturating_sub(KEPT - 1));
        self.began.push_back(now);
    }

    /// The mean time from one stall to the next, while they keep coming and the last is no older than `memory`.
    pub(crate) fn every(&self, now: Instant, memory: Span) -> Option<Span> {
        let gaps = self.began.iter().zip(self.began.iter().skip(1)).map(|(&one, &next)| next - one);
        let (longest, first, last) = (gaps.max()?, *self.began.front()?, *self.began.back()?);
        let is_over = now - last > (longest * OVER_AFTER_GAPS).min(memory);
        (!is_over).then(|| (last - first) / (self.began.len() as i64 - 1))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Ticks for so many milliseconds. Before each tick, each of three nodes sends one envelope.
    fn run(
        stalls: &mut Stalls,
        millis: std::ops::Range<i64>,
        is_late: impl Fn(i64, u32) -> bool,
    ) -> Option<Span> {
        for at in millis.clone().step_by(10) {
            (0..3).for_each(|node| stalls.observe_envelope(NodeId(node), is_late(at, node)));
            stalls.observe_tick(Instant(0) + Span::millis(at), false);
        }
        stalls.every(Instant(0) + Span::millis(millis.end), GAP_MAX)
    }

    #[test]
    fn spells_count_until_they_have_stayed_away_for_three_gaps() {
        let mut stalls = Stalls::default();
        assert_eq!(run(&mut stalls, 0..900, |at, _| at < 50), None, "one stall is no series");
        assert_eq!(run(&mut stalls, 900..5_000, |at, _| at % 1_000 < 50), Some(Span::secs(1)));
        assert_eq!(run(&mut stalls, 5_000..6_900, |_, _| false), Some(Span::secs(1)));
        assert_eq!(run(&mut stalls, 6_900..7_100, |_, _| false), None);
    }

    #[test]
    fn the_spells_of_some_peers_are_not_this_nodes() {
        assert_eq!(run(&mut Stalls::default(), 0..5_000, |at, node| at % 200 < 50 && node < 2), None);
    }
}
