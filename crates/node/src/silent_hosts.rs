//! Keeps datagrams for dead machines from filling a socket that all peers share.
//!
//! The kernel holds a datagram for seconds while it asks for a neighbour's hardware address, and charges it to the
//! socket. So as that fills, hosts that do not answer get only an occasional datagram, and then none.
//!
//! Taking a live host for dead delays its brake, and much that is sent needs no answer. So answers are not counted, nor
//! are the first few others, and a host that has spoken lately is the last to be held back.

use std::{collections::HashMap, net::IpAddr};

use tidegate_proto::{Instant, Span};

/// What is sent this soon after a host was heard may be an answer, to which it owes none.
const ANSWER_WITHIN: Span = Span::millis(100);
/// A host is silent once it has left this many further sends unanswered, the last of them for [`SILENT_AFTER`].
const UNANSWERED_MIN: u32 = 4;
const SILENT_AFTER: Span = Span::millis(500);
/// A gateway speaks every second, so this allows for two rounds that a radio has lost.
const ALIVE_FOR: Span = Span::millis(3500);
const PROBE_EVERY: Span = Span::millis(500);
const FORGOTTEN_AFTER: Span = Span::secs(60);

struct Host {
    heard: Instant,
    sent: Instant,
    unanswered: u32,
    silent_from: Instant,
}

impl Host {
    fn heard_at(heard: Instant) -> Self {
        Self { heard, sent: heard, unanswered: 0, silent_from: Instant::NEVER }
    }
}

#[derive(Default)]
pub(crate) struct SilentHosts {
    /// Only those that it sends to, so that strangers add none.
    hosts: HashMap<IpAddr, Host>,
    forget_at: Instant,
}

impl SilentHosts {
    pub(crate) fn hear(&mut self, now: Instant, host: IpAddr) {
        self.hosts.entry(host).and_modify(|host| *host = Host::heard_at(now));
    }

    /// Whether to send to this host now. `fullness` gives the share of the socket's buffer that is in use.
    pub(crate) fn admits(&mut self, now: Instant, host: IpAddr, fullness: impl FnOnce() -> f64) -> bool {
        if self.forget_at <= now {
            self.forget_at = now + FORGOTTEN_AFTER;
            self.hosts.retain(|_, host| now - host.sent < FORGOTTEN_AFTER);
        }
        let host = self.hosts.entry(host).or_insert(Host::heard_at(Instant::LONG_AGO));
        let admits = now < host.silent_from
            || match fullness() {
                ..0.25 => true,
                ..0.75 if now - host.heard < ALIVE_FOR => true,
                ..0.6 => now - host.sent >= PROBE_EVERY,
                _ => false,
            };
        if admits {
            host.sent = now;
            if host.unanswered < UNANSWERED_MIN && now - host.heard > ANSWER_WITHIN {
                host.unanswered += 1;
                if host.unanswered == UNANSWERED_MIN {
                    host.silent_from = now + SILENT_AFTER;
                }
            }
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
            hosts.hear(now, host(99));
        }
        assert!(tries.iter().all(|&tries| tries >= 20), "{tries:?}");
    }

    const HOST: IpAddr = IpAddr::V4(std::net::Ipv4Addr::new(10, 0, 0, 1));

    fn at(millis: i64) -> Instant {
        Instant(0) + Span::millis(millis)
    }

    /// Whether all 16 quick repeats of a trip leave.
    fn repeats(hosts: &mut SilentHosts, from_ms: i64, fullness: f64) -> bool {
        (0..16).all(|repeat| hosts.admits(at(from_ms + 3 * repeat), HOST, || fullness))
    }

    #[test]
    fn answers_to_a_host_s_rounds_do_not_make_it_silent() {
        let mut hosts = SilentHosts::default();
        for round in [0, 1000] {
            hosts.hear(at(round), HOST);
            // It runs twenty gateways.
            assert!((0..20).all(|_| hosts.admits(at(round + 1), HOST, || 0.9)));
        }
        assert!(repeats(&mut hosts, 1900, 0.9));
    }

    #[test]
    fn word_that_needed_no_answer_long_ago_does_not_make_a_host_silent() {
        let mut hosts = SilentHosts::default();
        assert!([0, 9_000].into_iter().all(|millis| hosts.admits(at(millis), HOST, || 0.9)));
        assert!(repeats(&mut hosts, 20_000, 0.9));
    }

    #[test]
    fn a_host_in_a_long_fade_is_tried_as_before_until_it_has_missed_three_rounds() {
        let mut hosts = SilentHosts::default();
        assert!(hosts.admits(at(0), HOST, || 0.0));
        hosts.hear(at(0), HOST);
        assert!((200..3_400).step_by(100).all(|millis| repeats(&mut hosts, millis, 0.65)));
        assert!(!repeats(&mut hosts, 3_600, 0.3));
    }
}
