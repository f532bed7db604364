//! What an open session carries, and what it drops.

use proptest::prelude::*;
use tidegate_base::{ENVELOPE_BYTES_MAX, Lane, Span};
use tidegate_link::*;

use crate::net::*;

fn pattern(len: usize, salt: usize) -> Vec<u8> {
    (0..len).map(|at| ((at + salt) % 251) as u8).collect()
}

fn dropped(link: &Link) -> u64 {
    let counters = link.counters();
    counters.malformed_datagrams
        + counters.unauthentic_datagrams
        + counters.replayed_datagrams
        + counters.sessionless_datagrams
        + counters.refused_handshakes
}

#[test]
fn each_lane_goes_to_its_own_port_encrypted_with_32_bytes_more() {
    for (from, to) in [(A, B), (CLIENT, B)] {
        let mut net = Net::joined(from, to);
        for (lane, (from, to)) in LANES.into_iter().flat_map(|lane| [(lane, (from, to)), (lane, (to, from))])
        {
            net.send(from, to, lane, b"stop the zone");
            let Datagram { to: port, bytes, .. } = &net.in_flight[0];
            assert_eq!((*port, bytes.len()), (lane_address(address(to), lane), 13 + 32));
            assert!(!bytes.windows(4).any(|window| window == b"stop"));
            net.settle();
            assert_eq!(
                net.seen[to].pop(),
                Some(Seen::Envelope(net.links[from].id(), b"stop the zone".into()))
            );
        }
    }
}

#[test]
fn every_size_around_the_edges_of_a_datagram_arrives() {
    let mut net = Net::joined(A, B);
    for len in [0, 1, ENVELOPE_BYTES_MAX].into_iter().chain(1433..1443).chain(2866..2876) {
        net.send(A, B, Lane::Lazy, &pattern(len, 0));
        assert!(net.in_flight.iter().all(|datagram| datagram.bytes.len() <= MTU_DEFAULT - 28));
        net.settle();
        assert_eq!(net.seen[B].pop(), Some(Seen::Envelope(net.links[A].id(), pattern(len, 0))));
    }
}

#[test]
fn an_envelope_that_lacks_a_piece_is_never_delivered() {
    let mut net = Net::joined(A, B);
    net.send(A, B, Lane::Lazy, &pattern(10_000, 0));
    net.in_flight[3] = net.in_flight[2].clone();
    net.settle();
    net.links[B].expire(net.now + Span::secs(2));
    assert_eq!((net.seen[B].len(), net.links[B].counters().incomplete_envelopes), (0, 1));
}

#[test]
fn a_lane_that_is_read_late_is_not_taken_for_a_replay() {
    let mut net = Net::joined(A, B);
    net.send(A, B, Lane::Lazy, b"late");
    let late = net.hold();
    (0..10_000).for_each(|_| net.send(A, B, Lane::Safety, b""));
    net.in_flight.extend(late);
    net.settle();
    assert_eq!(net.envelopes(B).last(), Some(&&b"late"[..]));
}

#[test]
fn a_repeated_or_reflected_datagram_is_dropped() {
    let mut net = Net::joined(A, B);
    net.send(A, B, Lane::Prompt, b"once");
    let sent = net.in_flight[0].clone();
    net.in_flight.extend([sent.clone(), Datagram { from: sent.to, to: sent.from, ..sent }]);
    net.settle();
    assert_eq!((net.envelopes(B).len(), net.links[B].counters().replayed_datagrams), (1, 1));
    assert_eq!((net.envelopes(A).len(), net.links[A].counters().unauthentic_datagrams), (0, 1));
}

#[test]
fn no_datagram_works_with_a_bit_flipped_or_its_end_cut_off() {
    let mut net = Net::new();
    net.connect(A, B);
    let mut has_sent = false;
    while let Some(whole) = net.in_flight.pop_front() {
        let (seen, rest) = (net.seen.clone(), net.hold());
        for at in 0..whole.bytes.len().min(100) {
            net.deliver(Datagram { bytes: whole.bytes[..at].into(), ..whole.clone() });
            for bit in 0..8 {
                let mut flipped = whole.clone();
                flipped.bytes[at] ^= 1 << bit;
                net.deliver(flipped);
            }
        }
        net.settle();
        assert_eq!(net.seen, seen);
        net.in_flight.extend(rest);
        net.deliver(whole);
        if !net.seen[B].is_empty() && !std::mem::replace(&mut has_sent, true) {
            net.send(A, B, Lane::Safety, b"whole");
            net.send(A, B, Lane::Safety, &pattern(2000, 0));
        }
    }
    assert_eq!(net.envelopes(B), [&b"whole"[..], &pattern(2000, 0)]);
}

#[test]
fn settings_that_cannot_work_are_refused() {
    let with =
        |address: &str| Network { nodes: vec![network().nodes[0], address.parse().unwrap()], ..network() };
    assert_eq!(Network { mtu: 100, ..network() }.check(), Err(NetworkError::Mtu(100)));
    assert!(matches!(with("127.0.0.1:65534").check(), Err(NetworkError::Ports(_))));
    assert!(matches!(with("0.0.0.0:7000").check(), Err(NetworkError::Unspecified(_))));
    assert_eq!(with("[::1]:7000").check(), Err(NetworkError::MixedFamilies));
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(64))]

    #[test]
    fn pieces_in_any_order_and_twice_give_each_envelope_once(
        mtu in prop_oneof![576..2000_usize, MTU_RANGE],
        lens in prop::collection::vec(1..=ENVELOPE_BYTES_MAX, 1..4),
        swaps in prop::collection::vec(any::<(u16, u16)>(), 1000),
    ) {
        let mut net = Net::new();
        net.links[A] = node(A, Network { mtu, ..network() }, &net.keys);
        prop_assert!(net.opens(A, B));
        let mut sent: Vec<_> = lens.iter().enumerate().map(|(salt, &len)| pattern(len, salt)).collect();
        sent.iter().for_each(|envelope| net.send(A, B, Lane::Lazy, envelope));
        prop_assert!(net.in_flight.iter().all(|datagram| datagram.bytes.len() + 28 <= mtu));
        net.in_flight.extend(net.in_flight.clone());
        let count = net.in_flight.len();
        swaps.iter().for_each(|&(a, b)| net.in_flight.swap(usize::from(a) % count, usize::from(b) % count));
        net.settle();
        let mut received = net.envelopes(B);
        received.sort();
        sent.sort();
        prop_assert!(received == sent);
    }

    #[test]
    fn junk_is_counted_and_disturbs_nothing(
        junk in prop::collection::vec((0..12_usize, prop::collection::vec(any::<u8>(), 0..200)), 1..100),
    ) {
        let mut net = Net::joined(A, B);
        let (real, before) = (net.history.clone(), dropped(&net.links[B]));
        for (index, (kept, noise)) in junk.iter().enumerate() {
            // A real beginning gets the junk past the first checks.
            let bytes = [&real[index % real.len()].bytes[..*kept], noise].concat();
            net.deliver(Datagram { from: address(CLIENT), to: address(B), bytes });
        }
        prop_assert_eq!(dropped(&net.links[B]) - before, junk.len() as u64);
        net.settle();
        prop_assert!(net.seen.iter().all(Vec::is_empty));
        prop_assert!(net.carries(A, B) && net.carries(B, A));
    }
}

#[test]
fn an_oversized_envelope_is_dropped_and_the_link_goes_on() {
    let mut net = Net::joined(A, B);
    net.send(A, B, Lane::Lazy, &pattern(ENVELOPE_BYTES_MAX + 1, 0));
    assert_eq!((net.in_flight.len(), net.links[A].counters().unsent_envelopes), (0, 1));
    assert!(net.carries(A, B));
}
