//! Keeps datagrams for dead machines from filling a socket that all peers share.
//!
//! The kernel holds a datagram for seconds while it asks for a neighbour's hardware address, and charges it to the
//! socket. So as that fills, hosts that do not answer get only an occasional datagram, and then none.

use std::{collections::HashMap, net::IpAddr};

use tidegate_proto::{Instant, Span};

/// A host is silent once it has left a datagram unanswered for this long.
const SILENT_AFTER: Span = Span::millis(500);
const PROBE_EVERY: Span = Span::millis(500);
const FORGOTTEN_AFTER: Span = Span::secs(60);

#[derive(Default)]
pub(crate) struct SilentHosts {
    /// When each was first and last sent to, since it was heard.
    unanswered: HashMap<IpAddr, (Instant, Instant)>,
    forget_at: Instant,
}

impl SilentHosts {
    pub(crate) fn hear(&mut self, host: IpAddr) {
        self.unanswered.remove(&host);
    }

    /// Whether to send to this host now. `fullness` gives the share of the socket's buffer that is in use.
    pub(crate) fn admits(&mut self, now: Instant, host: IpAddr, fullness: impl FnOnce() -> f64) -> bool {
        if self.forget_at <= now {
            self.forget_at = now + FORGOTTEN_AFTER;
            self.unanswered.retain(|_, (_, last)| now - *last < FORGOTTEN_AFTER);
        }
        let (first, last) = self.unanswered.entry(host).or_insert((now, now));
        let admits = now - *first < SILENT_AFTER
            || match fullness() {
                ..0.25 => true,
                ..0.6 => now - *last >= PROBE_EVERY,
                _ => false,
            };
        if admits {
            *last = now;
        }
        admits
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn dead_hosts_leave_room_for_one_that_answers_and_are_still_tried() {
        // The socket holds 200 datagrams, and one for a dead host stays there for 3 s.
        let (mut hosts, mut waiting, mut tries) = (SilentHosts::default(), Vec::new(), [0; 12]);
        let host = |number: usize| IpAddr::from([10, 0, 0, number as u8]);
        for step in 0..6000 {
            let now = Instant(0) + Span::millis(5) * step;
            waiting.retain(|&since| now - since < Span::secs(3));
            for (number, tries) in tries.iter_mut().enumerate() {
                let fullness = waiting.len() as f64 / 200.0;
                // At first the kernel still knows their addresses.
                if hosts.admits(now, host(number), || fullness) && step > 1000 {
                    waiting.push(now);
                    *tries += 1;
                }
            }
            assert!(waiting.len() < 150 && hosts.admits(now, host(99), || 1.0));
            hosts.hear(host(99));
        }
        assert!(tries.iter().all(|&tries| tries >= 20), "{tries:?}");
    }
}
