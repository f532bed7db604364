use std::{collections::VecDeque, sync::Arc};

use super::{gauge::Sample, *};
use crate::{
    Cluster, NodeId, Priority,
    net::{
        Rank,
        frame::WAIT_UNIT,
        window::{TARGET, Window},
    },
};

const DATAGRAM_BYTES: usize = 1400;
const PEER: Peer = Peer::Node(NodeId(1));
const STEP: Span = Span::micros(50);

/// A host with bulk that always waits.
struct Host {
    net: Net,
    now: Instant,
    empty_at: Instant,
    /// What the peer will say of the last envelope of each burst, and when.
    words: VecDeque<(Instant, u16, Span)>,
    way: Way,
}

impl Host {
    fn new() -> Self {
        let now = Instant(0);
        let net = Net::new(now, Peer::Node(NodeId(9)), Arc::new(Cluster::default()));
        Self { net, now, empty_at: now, words: VecDeque::new(), way: Way::default() }
    }

    /// Each datagram `takes` so long, and is then `held` on its way. Gives the longest queue, and the link's use
    /// in percent.
    fn run(&mut self, ms: i64, takes: Span, held: Span) -> (Span, i64) {
        let (until, mut longest, mut sent) = (self.now + Span::millis(ms), Span::ZERO, 0);
        while self.now < until {
            self.now += STEP;
            let (now, net) = (self.now, &mut self.net);
            net.set_now(now);
            while let Some((_, number, told)) = self.words.pop_front_if(|word| word.0 <= now) {
                let Some(departure) = net.congestion.departures.untold(PEER, number) else { continue };
                let waited = self.way.queued(now, told, departure.expected, Span::ZERO);
                let surprise = waited - departure.expected;
                net.pace_by(&departure, Sample { at_most: waited, waited, surprise, is_shared: false });
            }
            net.window.begin_step(now);
            self.empty_at = self.empty_at.max(now);
            if net.window.is_clear(now) {
                let count = net.window.room(Rank::Bulk).div_ceil(DATAGRAM_BYTES);
                let numbers =
                    Vec::from_iter((0..count).map(|_| net.depart(PEER, Lane::Lazy, DATAGRAM_BYTES, now)));
                (self.empty_at, sent) = (self.empty_at + takes * count as i64, sent + count as i64);
                let waited = self.empty_at - takes - now + held;
                self.words
                    .extend(numbers.last().map(|&number| (now + waited + Span::millis(5), number, waited)));
            }
            net.window.wait(Rank::Bulk, 1 << 20);
            longest = longest.max(self.empty_at - now);
        }
        (longest, (takes * sent).0 * 100 / Span::millis(ms).0)
    }
}

#[test]
fn it_fills_links_of_any_rate_and_keeps_their_queues_short() {
    for takes in [2, 20, 200].map(Span::micros) {
        let mut host = Host::new();
        host.run(100, takes, Span::ZERO);
        let (longest, used) = host.run(500, takes, Span::ZERO);
        assert!(longest < TARGET * 2 && used >= 70, "{takes:?}: {longest:?}, {used}%");
    }
}

#[test]
fn it_follows_a_link_that_narrows_and_widens() {
    let (mut host, wide, narrow) = (Host::new(), Span::micros(50), Span::micros(200));
    host.run(100, wide, Span::ZERO);
    host.run(2000, narrow, Span::ZERO);
    assert!(host.run(200, narrow, Span::ZERO).0 < TARGET * 2);
    host.run(100, wide, Span::ZERO);
    assert!(host.run(200, wide, Span::ZERO).1 >= 70);
}

#[test]
fn a_very_low_rate_lets_two_frames_leave_together_while_no_queue_is_seen() {
    let mut host = Host::new();
    host.run(2000, Span::millis(3), Span::ZERO);
    let (window, now) = (&mut host.net.window, host.now + Span::secs(1));
    assert!(window.is_limit() && window.time_of(1) > TARGET, "{window:?}");
    window.begin_step(now);
    window.count(now, 1);
    assert_eq!([false, true].map(|is_seen| window.time_for_frames(is_seen) > Span::ZERO), [true, false]);
}

#[test]
fn a_spell_of_delay_on_every_hop_is_no_narrow_link() {
    let (mut host, takes) = (Host::new(), Span::micros(20));
    host.run(100, takes, Span::ZERO);
    let size = host.net.window.size();
    host.run(120, takes, Span::millis(8));
    assert!(host.net.window.size() >= size && !host.net.window.is_short());
}

#[test]
fn a_lower_rank_waits_while_a_higher_one_does() {
    let mut window = Window::new(Instant(0), Span::millis(10));
    window.wait(Rank::Normal, 1);
    window.begin_step(Instant(1));
    assert_eq!([Rank::Log, Rank::Normal, Rank::Bulk].map(|rank| window.room(rank) > 0), [true, true, false]);
    window.begin_step(Instant(2));
    assert!(window.room(Rank::Bulk) > 0, "one that has stopped asking holds nobody up");
}

const TICK: Span = Span::millis(10);

/// In each of so many ticks, a node sends to four peers, and each says how many milliseconds that waited.
fn after(ticks: i64, waited: impl Fn(u32, i64) -> i64) -> Net {
    let mut net = Net::new(Instant(0), Peer::Node(NodeId(9)), Arc::new(Cluster::default()));
    (0..4).for_each(|peer| _ = net.handle_session(Peer::Node(NodeId(peer)), 1));
    for tick in 0..=ticks {
        let now = Instant(0) + TICK * tick;
        net.begin_step(now);
        for peer in 0..4 {
            let (to, units) = (Peer::Node(NodeId(peer)), Span::millis(waited(peer, tick)).0 / WAIT_UNIT.0);
            let number = net.depart(to, Lane::Lazy, 100, now);
            net.hear_of_wait(to, (number.to_le_bytes(), units as u16));
        }
    }
    net
}

#[test]
fn one_slow_peer_is_no_queue() {
    let net = after(30, |peer, tick| if peer == 0 { tick } else { 0 });
    assert!(!net.congestion.queueing.stands() && !net.is_queueing());
}

#[test]
fn a_queue_that_only_some_peers_see_holds_back_nothing_for_the_others() {
    let net = after(30, |peer, tick| if peer < 2 { tick } else { 0 });
    assert!(net.congestion.queueing.stands() && net.window.is_limit() && net.link_queue() > TICK * 2);
    let is_free = [0, 1, 2, 3].map(|peer| net.room(Peer::Node(NodeId(peer)), Rank::Bulk) == usize::MAX);
    assert_eq!(is_free, [false, false, true, true]);
}

#[test]
fn a_long_queue_on_a_shared_link_refuses_for_the_sake_of_stops_only_where_there_are_any() {
    let pressed = |has_tripped: bool, later: Span| {
        let mut net = after(30, |peer, tick| if peer < 2 { tick } else { 0 });
        if has_tripped {
            net.congestion.jams.note_trip(net.now());
        }
        net.judge_jams();
        Vec::from_iter(net.congestion.jams.pressures(net.now() + later).map(|it| it.reaches))
    };
    assert_eq!(pressed(true, Span::ZERO), [Priority::Bulk, Priority::Normal]);
    assert!(pressed(false, Span::ZERO).is_empty() && pressed(true, Span::secs(1)).is_empty());
}

#[test]
fn any_envelope_stands_for_a_heartbeat_only_on_full_links() {
    let stands = |mut net: Net| {
        let now = net.now();
        net.links.get_mut(&Peer::Node(NodeId(0))).unwrap().heard = now;
        net.heard_behind_queue(NodeId(0)) == now
    };
    assert!(stands(after(30, |_, tick| tick)) && !stands(after(30, |_, _| 0)));
}

#[test]
fn a_wait_that_never_changes_is_a_longer_way() {
    assert!(after(5, |_, _| 12).is_queueing());
    let net = after(100, |_, _| 12);
    assert!(!net.congestion.queueing.is_present() && !net.congestion.queueing.stands());
}

#[test]
fn a_peer_that_is_spared_by_one_spell_of_many_is_no_neighbour() {
    let is_shared = |earlier: i64| {
        let waited = |peer, tick| match tick {
            ..20 => earlier + tick % 3,
            60.. if peer > 0 => 8 + tick % 3,
            _ => 0,
        };
        after(85, |peer, tick| if earlier == 0 && tick < 20 { 0 } else { waited(peer, tick) }).is_shared()
    };
    assert_eq!([0, 8].map(is_shared), [true, false]);
}
