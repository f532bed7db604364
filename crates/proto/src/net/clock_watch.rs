//! Notices clocks that run at different rates, long before they leave the drift budget.
//!
//! No promise rests on this. A rate can jump at any moment, and machines that share an oscillator outvote a
//! good one. What is found here only warns, and moves the lead away from the odd one out.

use super::clock_bound::ClockBound;
use crate::{Instant, Peer, Span};

/// What a sound oscillator stays within.
const HEALTHY_PPM: u32 = 100;
/// The least time for which a disagreement is remembered...
const REMEMBERED_MIN: Span = Span::secs(10);
/// ...and the most, for one so slight that it takes minutes to show again.
const REMEMBERED_MAX: Span = Span::secs(600);
/// Beyond this many, further clients are not listed.
const CLIENTS_MAX: usize = 32;

/// Bounds on both clocks of a link, as if both were healthy. They cross unless that is so.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct RateWatch {
    theirs: ClockBound,
    ours: ClockBound,
}

/// The rates of a link's clocks differ by more than two healthy ones can. It took this long to show.
#[derive(Debug)]
pub(super) struct Apart(pub Span);

impl RateWatch {
    /// Gives about the best recent round trip.
    pub(super) fn observe(&mut self, now: Instant, sent: Instant, echo: Instant) -> Result<Span, Apart> {
        let theirs = self.theirs.raise(now, sent, HEALTHY_PPM);
        let ours = self.ours.raise(sent, echo, HEALTHY_PPM);
        if ours > now || self.theirs.theirs_at_least(echo, HEALTHY_PPM) > Some(sent) {
            let took = self.theirs.unimproved_for(now).max(self.ours.unimproved_for(sent));
            *self = Self::default();
            return Err(Apart(took));
        }
        Ok(((now - ours) - (theirs - sent)).max(Span::ZERO))
    }

    /// How much longer than the best of late an envelope took, once it has been observed.
    pub(super) fn delay(&self, now: Instant, sent: Instant) -> Option<Span> {
        Some(self.theirs.theirs_at_least(now, HEALTHY_PPM)? - sent)
    }
}

#[derive(Debug)]
struct Disagreement {
    peer: Peer,
    until: Instant,
    /// Until then, one of the two clocks is known to have left the budget too.
    broken_until: Instant,
}

/// The peers whose clocks have lately disagreed with this one.
#[derive(Debug, Default)]
pub(super) struct Disagreements(Vec<Disagreement>);

impl Disagreements {
    pub(super) fn note_apart(&mut self, now: Instant, peer: Peer, Apart(took): Apart) {
        self.note(now, peer, now + (took * 3).clamp(REMEMBERED_MIN, REMEMBERED_MAX), Instant::LONG_AGO);
    }

    pub(super) fn note_broken(&mut self, now: Instant, peer: Peer) {
        self.note(now, peer, now + REMEMBERED_MIN, now + REMEMBERED_MIN);
    }

    fn note(&mut self, now: Instant, peer: Peer, until: Instant, broken_until: Instant) {
        self.0.retain(|it| now < it.until);
        if let Some(known) = self.0.iter_mut().find(|it| it.peer == peer) {
            (known.until, known.broken_until) =
                (known.until.max(until), known.broken_until.max(broken_until));
        } else if matches!(peer, Peer::Node(_)) || self.0.len() < CLIENTS_MAX {
            self.0.push(Disagreement { peer, until, broken_until });
        }
    }

    pub(super) fn peers(&self, now: Instant) -> impl Iterator<Item = Peer> + '_ {
        self.0.iter().filter(move |it| now < it.until).map(|it| it.peer)
    }

    pub(super) fn is_outvoted(&self, now: Instant) -> bool {
        has_two_nodes(self.peers(now))
    }

    pub(super) fn is_shown_broken(&self, now: Instant) -> bool {
        has_two_nodes(self.0.iter().filter(|it| now < it.broken_until).map(|it| it.peer))
    }
}

/// One link cannot say whose clock is wrong, and a client's word does not count.
fn has_two_nodes(peers: impl Iterator<Item = Peer>) -> bool {
    peers.filter(|peer| matches!(peer, Peer::Node(_))).nth(1).is_some()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::NodeId;

    /// For how many of ten minutes' samples a peer is listed, whose clock is this much faster.
    fn samples_listed(ppm: i64, one_way: Span) -> usize {
        let theirs = |at: Instant| at + Span(at.0 / 1_000_000 * ppm);
        let (mut watch, mut found) = (RateWatch::default(), Disagreements::default());
        let is_listed = |&sample: &i64| {
            let asked = Instant(0) + Span::millis(500) * sample;
            let now = asked + one_way * 2;
            match watch.observe(now, theirs(asked + one_way), asked) {
                Ok(round_trip) => assert!(ppm.abs() > 200 || round_trip <= one_way * 2),
                Err(apart) => found.note_apart(now, Peer::Node(NodeId(1)), apart),
            }
            found.peers(now).count() > 0
        };
        (0..1200).filter(is_listed).count()
    }

    #[test]
    fn clocks_are_listed_without_a_break_once_they_are_over_200_ppm_apart() {
        for sign in [1, -1] {
            assert_eq!(samples_listed(199 * sign, Span::micros(50)), 0);
            assert!(samples_listed(400 * sign, Span::micros(250)) >= 1190);
            // These take 25 s and 100 s to show.
            assert!(samples_listed(220 * sign, Span::micros(250)) >= 1140);
            assert!(samples_listed(400 * sign, Span::millis(10)) >= 990);
        }
    }
}
