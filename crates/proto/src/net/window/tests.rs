use std::collections::VecDeque;

use super::*;
use crate::{NodeId, net::way::Way};

const DATAGRAM_BYTES: usize = 1400;
const PEER: Peer = Peer::Node(NodeId(1));
const STEP: Span = Span::micros(50);

/// A host with bulk that always waits.
struct Host {
    window: Window,
    now: Instant,
    empty_at: Instant,
    /// What the peer will say of the last envelope of each burst, and when.
    words: VecDeque<(Instant, u16, Span)>,
    way: Way,
}

impl Host {
    fn new() -> Self {
        let now = Instant(0);
        Self {
            window: Window::new(now, Span::millis(10)),
            now,
            empty_at: now,
            words: VecDeque::new(),
            way: Way::default(),
        }
    }

    /// Each datagram `takes` so long, and is then `held` on its way. Gives the longest queue, and the link's use
    /// in percent.
    fn run(&mut self, ms: i64, takes: Span, held: Span) -> (Span, i64) {
        let (until, mut longest, mut sent) = (self.now + Span::millis(ms), Span::ZERO, 0);
        while self.now < until {
            self.now += STEP;
            let (now, window) = (self.now, &mut self.window);
            while let Some((_, number, told)) = self.words.pop_front_if(|word| word.0 <= now) {
                let Some(departure) = window.departures.untold(PEER, number) else { continue };
                let waited = self.way.queued(now, told, departure.expected, Span::ZERO);
                window.observe(
                    now,
                    &departure,
                    Sample {
                        at_most: waited,
                        waited,
                        surprise: waited - departure.expected,
                        is_shared: false,
                    },
                );
            }
            window.begin_step(now);
            self.empty_at = self.empty_at.max(now);
            if window.clear_at - REFILL <= now {
                let count = window.room(Rank::Bulk).div_ceil(DATAGRAM_BYTES);
                let numbers = Vec::from_iter(
                    (0..count).map(|_| window.count(now, PEER, Lane::Lazy, DATAGRAM_BYTES, now)),
                );
                (self.empty_at, sent) = (self.empty_at + takes * count as i64, sent + count as i64);
                let waited = self.empty_at - takes - now + held;
                self.words
                    .extend(numbers.last().map(|&number| (now + waited + Span::millis(5), number, waited)));
            }
            window.wait(Rank::Bulk, 1 << 20);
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
    let (window, now) = (&mut host.window, host.now + Span::secs(1));
    assert!(window.is_limit() && window.time_of(1) > TARGET, "{window:?}");
    window.begin_step(now);
    window.count(now, PEER, Lane::Lazy, 1, now);
    assert_eq!([false, true].map(|is_seen| window.time_for_frames(is_seen) > Span::ZERO), [true, false]);
}

#[test]
fn a_spell_of_delay_on_every_hop_is_no_narrow_link() {
    let (mut host, takes) = (Host::new(), Span::micros(20));
    host.run(100, takes, Span::ZERO);
    let size = host.window.size();
    host.run(120, takes, Span::millis(8));
    assert!(host.window.size() >= size && !host.window.is_short());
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
