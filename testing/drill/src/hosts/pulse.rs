//! Finds out when the network itself held a host's packets up, with packets that the runtime never sees.
//!
//! Each host sends pulses to the next of its zone. A pulse that is lost shows nothing.

use std::{net::SocketAddr, ops::Range};

use tidegate_check::{MILLISECOND, Nanos, STALL};

use super::clock::DRIFT_PPM;

pub(super) const EVERY: Nanos = 20 * MILLISECOND;

pub(super) struct Pulses {
    pub(super) to: Option<SocketAddr>,
    /// Is given each stall, on the drill's clock.
    pub(super) note_stall: Box<dyn FnMut(Range<Nanos>) + Send>,
}

/// The least delay from one run of one host, less the unknown offset of its clock, and when that was seen.
#[derive(Default)]
pub(super) struct Baseline(Option<(u64, Nanos, Nanos)>);

impl Baseline {
    /// How much longer than the best this pulse took, if that is a stall.
    pub(super) fn observe(&mut self, sender: u64, sent: Nanos, now: Nanos) -> Option<Nanos> {
        let aged = |(_, least, at): (u64, Nanos, Nanos)| least + (now - at) * DRIFT_PPM / 1_000_000;
        let least = self.0.filter(|it| it.0 == sender).map_or(Nanos::MAX, aged).min(now - sent);
        self.0 = Some((sender, least, now));
        Some(now - sent - least).filter(|&held| held > STALL)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_late_pulse_is_a_stall_and_neither_a_lost_one_nor_a_new_clock() {
        let (mut baseline, offset) = (Baseline::default(), 7_000 * MILLISECOND);
        assert_eq!(baseline.observe(1, 0, offset), None);
        assert_eq!(baseline.observe(1, EVERY * 5, offset + EVERY * 5 + STALL), None);
        let held = baseline.observe(1, EVERY * 6, offset + EVERY * 6 + 3 * STALL);
        assert!(held.is_some_and(|held| (2 * STALL..=3 * STALL).contains(&held)), "{held:?}");
        assert_eq!(baseline.observe(2, -offset, offset + EVERY * 8), None);
    }
}
