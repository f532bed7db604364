//! Paths that drop large packets without a word.

use tidegate_base::{Grant, Lane, Span};
use tidegate_link::*;

use crate::net::*;

/// Sends one large envelope each tick, and says which of them arrived.
fn send_through(
    net: &mut Net,
    ends: (usize, usize),
    lane: Lane,
    ticks: usize,
    mut passes: impl FnMut(usize) -> bool,
) -> Vec<bool> {
    let send = |_| {
        net.pass(Span::millis(10));
        net.send(ends.0, ends.1, lane, &[7; 3000]);
        while let Some(datagram) = net.in_flight.pop_front() {
            if passes(datagram.bytes.len() + 28) {
                net.deliver(datagram);
            }
        }
        net.seen[ends.1].pop().is_some()
    };
    (0..ticks).map(send).collect()
}

#[test]
fn a_tunnel_that_appears_at_any_moment_loses_nothing_urgent() {
    for lane in [Lane::Safety, Lane::Prompt] {
        let mut net = Net::joined(A, B);
        assert!(!send_through(&mut net, (A, B), lane, 100, |_| true).contains(&false));
        assert!(!send_through(&mut net, (A, B), lane, 500, |size| size <= 1280).contains(&false));
    }
}

#[test]
fn a_narrow_path_is_found_named_and_used_and_its_repair_is_noticed() {
    for (ends, limit, found) in [((A, B), 1400, 1400), ((B, CLIENT), 1420, 1400), ((CLIENT, B), 1000, 576)] {
        let mut net = Net::joined(if ends == (A, B) { A } else { CLIENT }, B);
        send_through(&mut net, ends, Lane::Lazy, 100, |_| true);
        let arrived = send_through(&mut net, ends, Lane::Lazy, 400, |size| size <= limit);
        assert!(!arrived[60..].contains(&false), "{arrived:?}");
        let to = lane_address(address(ends.1), Lane::Lazy);
        assert_eq!(net.links[ends.0].poll_narrow_path(), Some(NarrowPath { to, mtu: found }));

        send_through(&mut net, ends, Lane::Lazy, 210, |_| true);
        net.links[ends.0].poll_narrow_path();
        net.send(ends.0, ends.1, Lane::Lazy, &[7; 3000]);
        assert_eq!(net.in_flight.iter().map(|it| it.bytes.len() + 28).max(), Some(MTU_DEFAULT));
        send_through(&mut net, ends, Lane::Lazy, 400, |_| true);
        assert_eq!(net.links[ends.0].poll_narrow_path(), None);
    }
}

#[test]
fn loss_and_outages_are_not_taken_for_a_narrow_path() {
    let (mut net, mut sent) = (Net::joined(A, B), 0_u32);
    let mut one_in_five_is_lost = |_| {
        sent = sent.wrapping_mul(1_664_525).wrapping_add(1_013_904_223);
        !(sent >> 16).is_multiple_of(5)
    };
    send_through(&mut net, (A, B), Lane::Lazy, 3000, &mut one_in_five_is_lost);
    let before = net.history.len();
    send_through(&mut net, (A, B), Lane::Lazy, 3000, |_| false);
    assert!(net.history.len() - before < 3000 * 3 + 200, "probes do not back off");
    assert_eq!(net.links[A].poll_narrow_path(), None);
}

#[test]
fn a_peer_that_is_away_is_sent_no_probes_beside_each_small_envelope() {
    let mut net = Net::joined(A, B);
    let mut send = |bytes: &[u8]| {
        net.pass(Span::millis(200));
        net.send(A, B, Lane::Lazy, bytes);
        net.in_flight.drain(..).count()
    };
    assert_eq!(send(&[7; 1100]), 2);
    assert_eq!((0..50).map(|_| send(&[7; 10])).sum::<usize>(), 50);
    // Its path may have narrowed meanwhile.
    assert!(send_through(&mut net, (A, B), Lane::Lazy, 30, |size| size <= 1000)[29]);
}

#[test]
fn a_sparse_link_is_seldom_probed_until_its_packets_are_repeated() {
    let mut net = Net::joined(A, B);
    let mut send = |after, limit| {
        net.pass(after);
        net.send(A, B, Lane::Lazy, &[7; 1100]);
        let mut datagrams = 0;
        while let Some(datagram) = net.in_flight.pop_front() {
            datagrams += 1;
            if datagram.bytes.len() + 28 <= limit {
                net.deliver(datagram);
            }
        }
        (datagrams, net.seen[B].pop().is_some())
    };
    assert!((0..50).map(|_| send(Span::secs(1), MTU_DEFAULT).0).sum::<usize>() <= 54);
    assert!(!send(Span::secs(1), 1000).1);
    assert!((0..10).any(|_| send(Span::millis(11), 1000).1));
}

#[test]
fn the_longest_grant_gets_through_the_narrowest_path_in_any_order() {
    for (mtu, tries) in [(576, 1), (MTU_DEFAULT, 2)] {
        let mut net = Net::new();
        let grant = |count| Grant { targets: Some(vec!["x".into(); count]), ..Grant::everything() };
        let key = (0..600).rev().find_map(|count| net.keys.issue("gate", grant(count)).ok()).unwrap();
        let granted = key.grant().clone();
        net.links[CLIENT] = Link::client(Network { mtu, ..network() }, key).unwrap();
        for _ in 0..tries {
            net.pass(Span::secs(1));
            net.connect(CLIENT, A);
            while let Some(datagram) = net.in_flight.pop_back() {
                if datagram.bytes.len() + 28 <= 576 {
                    net.deliver(datagram);
                }
            }
        }
        assert_eq!(net.sessions(A).pop().map(|it| &it.grant), Some(&granted));
        assert!(net.history.iter().all(|datagram| datagram.bytes.len() + 28 <= mtu));
    }
}
