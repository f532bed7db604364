//! With no fault, nothing that was accepted misses, however a backlog and a group are timed.

use std::ops::RangeInclusive;

use tidegate_proto::*;
use tidegate_sim::World;

use crate::lab::*;

/// Xorshift, so that a seed keeps its meaning whatever a library does.
struct Draws(u64);

impl Draws {
    fn within(&mut self, range: RangeInclusive<i64>) -> i64 {
        self.0 ^= self.0 << 13;
        self.0 ^= self.0 >> 7;
        self.0 ^= self.0 << 17;
        range.start() + (self.0 >> 11) as i64 % (range.end() - range.start() + 1)
    }
}

/// One client fills a shard, and another sends a slow group to one of its actors.
fn send_a_backlog_and_a_group(seed: u64) {
    let mut draws = Draws(seed.wrapping_mul(0x9E37_79B9_7F4A_7C15) | 1);
    let bystanders = if seed % 5 < 2 { draws.within(5..=40) } else { 0 };
    let (bystanders_ms, sync_latency) = (draws.within(40..=200), Span::micros(draws.within(50..=1500)));
    Lab::new(seed, |setup| setup.hardware.sync_latency = sync_latency).run(|lab| {
        let other = lab.add_client(Grant::everything());
        lab.await_settled(Span::secs(1));
        lab.run_for(Span::micros(draws.within(0..=5000)));
        let [count, each_us, slack_ms, gap_us, member_ms, group_ms, actors, kind] =
            [10..=200, 100..=2000, 25..=120, 0..=20_000, 1..=25, 40..=400, 1..=3, 0..=1]
                .map(|range| draws.within(range));
        let mut backlog = Vec::new();
        for at in 0..count {
            let letter =
                lab.work(carrier(0, (at % actors) as u32), Span::micros(each_us), Span::micros(each_us));
            let work_ms =
                if seed.is_multiple_of(3) { (at + 1) * each_us / 700 } else { count * each_us / 1000 };
            backlog.push(lab.send(&letter, control(slack_ms + work_ms)));
        }
        for _ in 0..bystanders {
            let letter = lab.work(carrier(0, 5), ms(1), ms(1));
            backlog.push(lab.send(&letter, control(bystanders_ms)));
        }
        lab.run_for(Span::micros(gap_us));
        let members: Vec<_> =
            (0..NODES).map(|home| lab.work(carrier(home, 0), ms(member_ms), ms(member_ms))).collect();
        let together = if kind == 0 { Together::Ordered } else { Together::Atomic };
        World::send(lab, other, members, together, control(group_ms));
        let outcomes: Vec<_> = backlog.iter().map(|sent| lab.outcome(sent)).collect();
        let is_kept = |outcome: &Outcome| matches!(outcome, Outcome::Delivered(_) | Outcome::Refused(_));
        assert!(outcomes.iter().all(is_kept), "{outcomes:?}");
        assert!(outcomes.iter().any(|outcome| matches!(outcome, Outcome::Delivered(_))), "{outcomes:?}");
    });
}

#[test]
fn a_group_gives_way_in_time_for_a_whole_backlog() {
    (0..300).for_each(send_a_backlog_and_a_group);
}

#[test]
fn a_group_that_cannot_finish_frees_its_actors_soon_after_its_deadline() {
    [463, 1558, 1875, 2439].into_iter().for_each(send_a_backlog_and_a_group);
}

#[test]
fn a_backlog_is_not_hurried_for_a_group_at_the_cost_of_other_actors() {
    [4210, 6106, 6450].into_iter().for_each(send_a_backlog_and_a_group);
}

#[test]
fn a_backlog_that_has_no_time_to_wait_for_a_tick_starts_at_once() {
    [3756, 7380].into_iter().for_each(send_a_backlog_and_a_group);
}
