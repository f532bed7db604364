//! Two wires on real loopback sockets. No test assumes that the machine is fast.

use std::net::{Ipv4Addr, UdpSocket};

use tidegate_link::{Digest, Network, NodeKeys, lane_address};
use tidegate_proto::{ENVELOPE_BYTES_MAX, NodeId, NodeSpec, Peer, Settings, Transmit, is_routine};

use super::*;
use crate::hooks::slow::Slow;

const PATIENCE: Span = Span::secs(30);

struct Pair {
    sender: Wire,
    receiver: Wire,
    faults: [Arc<Slow>; 2],
}

impl Pair {
    fn new(mtu: usize, tick: Span) -> Self {
        let node = NodeSpec { name: String::new(), zone: String::new(), domain: None };
        let settings = Settings { tick, ..Settings::default() };
        let (cluster, keys) =
            (Cluster { nodes: vec![node; 2], settings, ..Cluster::default() }, NodeKeys::generate());
        // An address of their own keeps these ports from any other program's.
        let ip = Ipv4Addr::new(127, fastrand::u8(1..), fastrand::u8(..), fastrand::u8(1..255));
        let nodes: Vec<SocketAddr> = vec![(ip, 7300).into(), (ip, 7303).into()];
        let network =
            Network { nodes: nodes.clone(), host_names: Default::default(), mtu, cluster: Digest::default() };
        let faults = [(); 2].map(|()| Arc::<Slow>::default());
        let [mut sender, mut receiver] = [0, 1].map(|at| {
            let link = Link::node(NodeId(at as u32), network.clone(), keys.clone()).unwrap();
            Wire::bind(link, |lane| lane_address(nodes[at], lane), &cluster, Some(faults[at].clone()))
                .unwrap()
        });
        sender.link.transmit(host_now(), Transmit::Connect(NodeId(1)));
        let began = host_now();
        // The key exchange's datagrams and wake-ups would disturb the tests.
        let has_rekeyed = |wire: &Wire| {
            wire.counters().link.key_exchanges == 1 && wire.link.next_rekey(false) == Instant::NEVER
        };
        while !has_rekeyed(&sender) || !has_rekeyed(&receiver) {
            assert!(host_now() - began < PATIENCE);
            for wire in [&mut sender, &mut receiver] {
                cycle(wire, Span::micros(100));
            }
        }
        Self { sender, receiver, faults }
    }

    fn send(&mut self, lane: Lane, bytes: &[u8]) {
        let to = Peer::Node(NodeId(1));
        // With its time standing still, the link probes the path only once.
        self.sender.link.transmit(Instant(0), Transmit::Envelope { to, lane, bytes: bytes.into() });
        self.sender.flush(lane);
    }

    fn receive(&mut self, count: usize) -> Vec<Vec<u8>> {
        let (began, mut envelopes) = (host_now(), Vec::new());
        while envelopes.len() < count {
            assert!(host_now() - began < PATIENCE);
            cycle(&mut self.sender, Span::ZERO);
            envelopes.extend(cycle(&mut self.receiver, Span::millis(1)));
        }
        envelopes
    }
}

fn cycle(wire: &mut Wire, sleep: Span) -> Vec<Vec<u8>> {
    let mut envelopes = Vec::new();
    wire.wait(wire.clock.now() + sleep);
    wire.read(|_, _, received| envelopes.extend(received.envelope.map(|(_, bytes)| bytes.into_owned())));
    envelopes
}

#[test]
fn the_largest_envelope_takes_one_system_call_to_send_at_any_mtu() {
    let envelope: Vec<_> = (0..ENVELOPE_BYTES_MAX).map(|at| (at % 251) as u8).collect();
    for mtu in [576, 1500, 9000, 65_000] {
        let mut pair = Pair::new(mtu, Span::millis(5));
        // The first large one brings a probe with it.
        pair.send(Lane::Lazy, &[0; 600]);
        pair.receive(1);
        let before = pair.sender.counters();
        pair.send(Lane::Lazy, &envelope);
        let after = pair.sender.counters();
        assert_eq!(after.system_calls - before.system_calls, 1);
        assert_eq!(after.sent_datagrams - before.sent_datagrams, envelope.len().div_ceil(mtu - 65) as u64);
        assert!(pair.receive(1) == [envelope.clone()]);
    }
}

#[test]
fn safety_is_read_first_and_a_flood_is_read_in_slices() {
    let mut pair = Pair::new(1500, Span::millis(5));
    (0..100).for_each(|_| pair.send(Lane::Lazy, b"bulk"));
    pair.receiver.wait(Instant::LONG_AGO);
    let mut read = 0;
    pair.receiver.read(|_, _, _| {
        LocalClock(None).spend(READ_SLICE / 4);
        read += 1;
    });
    assert!(read <= 5, "{read}");
    pair.send(Lane::Safety, b"stop");
    let rest = pair.receive(101 - read);
    assert!(rest.iter().position(|envelope| envelope == b"stop") < Some(10));
}

#[test]
fn a_cycle_with_a_stop_leaves_a_flood_unread_but_never_twice_running() {
    let mut pair = Pair::new(1500, Span::millis(5));
    (0..100).for_each(|_| pair.send(Lane::Lazy, b"bulk"));
    let reads_bulk = [false, true, true, true].map(|has_stop| {
        if has_stop {
            pair.send(Lane::Safety, &[1; 200]);
        }
        pair.receiver.wait(Instant::LONG_AGO);
        let mut has_bulk = false;
        pair.receiver.read(|_, _, received| {
            LocalClock(None).spend(READ_SLICE / 4);
            has_bulk |= received.envelope.is_some_and(|(_, bytes)| *bytes == *b"bulk");
        });
        has_bulk
    });
    assert_eq!(reads_bulk, [true, false, true, false]);
}

#[test]
fn lazy_traffic_wakes_only_a_thread_that_would_sleep_longer_than_two_ticks() {
    let tick = Span::millis(50);
    let mut pair = Pair::new(1500, tick);
    cycle(&mut pair.receiver, Span::millis(1));
    pair.send(Lane::Lazy, b"bulk");
    let began = host_now();
    pair.receiver.wait(began + tick);
    // The sleep is timed by a clock that may be slewed.
    assert!(host_now() - began >= tick * 9 / 10);
    assert!(pair.receiver.ports[Lane::Lazy as usize].may_have_more);
    pair.receive(1);

    for (lane, sleep) in [(Lane::Lazy, SLEEP_MAX), (Lane::Prompt, tick), (Lane::Safety, tick)] {
        pair.send(lane, b"wake");
        pair.receiver.wait(host_now() + sleep);
        assert!(pair.receiver.ports[lane as usize].may_have_more);
        pair.receive(1);
    }
}

#[test]
fn an_injected_delay_is_never_cut_short_in_either_direction() {
    let mut pair = Pair::new(1500, Span::millis(5));
    *pair.faults[0].0.lock() = Span::millis(20);
    *pair.faults[1].0.lock() = Span::millis(20);
    for lane in LANES {
        let began = host_now();
        pair.send(lane, &[7; 5000]);
        assert_eq!(pair.receive(1), [[7; 5000]]);
        assert!(host_now() - began >= Span::millis(40));
    }
}

#[test]
fn a_partition_loses_what_is_sent_while_it_lasts() {
    let mut pair = Pair::new(1500, Span::millis(5));
    *pair.faults[0].0.lock() = Span::secs(3600);
    pair.send(Lane::Safety, b"lost");
    *pair.faults[0].0.lock() = Span::ZERO;
    pair.send(Lane::Safety, b"healed");
    assert_eq!(pair.receive(1), [b"healed"]);
}

#[test]
fn only_the_safety_lane_is_marked_as_urgent() {
    let pair = Pair::new(1500, Span::millis(5));
    let marks = pair.sender.ports.each_ref().map(|port| {
        let socket = socket2::SockRef::from(&port.socket);
        (socket.tos_v4().unwrap() >> 2, socket.priority().unwrap())
    });
    assert_eq!(marks, [(46, 6), (0, 0), (0, 0)]);
}

#[test]
fn a_routine_envelope_is_read_without_passing_the_socket_that_stops_are_watched_for() {
    let mut pair = Pair::new(1500, Span::millis(5));
    pair.send(Lane::Safety, b"stop");
    pair.receive(1);
    let routine = (0..=255).map(|byte| vec![byte; 100]).find(|it| is_routine(it)).unwrap();
    pair.send(Lane::Safety, &routine);
    let (socket, siding) = pair.receiver.ports[Lane::Safety as usize].socket.files();
    let mut watched = [socket.as_fd(), siding.as_ref().unwrap().as_fd()]
        .map(|it| PollFd::from_borrowed_fd(it, PollFlags::IN));
    poll(&mut watched, Some(&timespec(PATIENCE))).unwrap();
    assert_eq!(watched.map(|it| !it.revents().is_empty()), [false, true]);
    assert_eq!(pair.receive(1), [routine]);
}

#[test]
fn empty_and_huge_junk_is_counted() {
    let mut pair = Pair::new(1500, Span::millis(5));
    let (stranger, target) = (UdpSocket::bind("127.0.0.1:0").unwrap(), pair.sender.link.network().nodes[1]);
    for len in [0, 1, 65_507] {
        stranger.send_to(&vec![0; len], target).unwrap();
    }
    pair.send(Lane::Safety, b"after");
    assert_eq!(pair.receive(1), [b"after"]);
    assert_eq!(pair.receiver.counters().link.malformed_datagrams, 3);
}

#[test]
fn a_long_wait_ends_in_time_on_a_clock_that_is_slewed() {
    for wait in [50, 900, 1000, 20_000].map(Span::millis) {
        let mut left = wait;
        while left > Span::ZERO {
            left = left - sleep_for(left, Span::millis(10)) * 11 / 10;
        }
        assert!(left >= Span::millis(-2), "{left:?} after {wait:?}");
    }
}
