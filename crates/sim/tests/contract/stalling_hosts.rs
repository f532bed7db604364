//! While hosts keep stalling, a shard serves whenever two of its three run.

use tidegate_proto::*;
use tidegate_sim::{Conditions, Ends, Rng};

use crate::{brakes::*, lab::*, puppet::STOP};

/// Pauses each of some nodes for 3 to 100 ms at a time, and lets it run for up to 200 ms in between.
struct Stalls {
    rng: Rng,
    /// Each node, whether it is paused, and until when.
    hosts: Vec<(u32, bool, Span)>,
}

impl Stalls {
    fn new(seed: u64, nodes: &[u32]) -> Self {
        let hosts = nodes.iter().map(|&it| (it, true, Span::ZERO)).collect();
        Self { rng: Rng::with_seed(seed), hosts }
    }

    fn run_a_millisecond(&mut self, lab: &mut Lab) {
        let now = lab.now();
        for (host, is_paused, until) in self.hosts.iter_mut().filter(|it| it.2 <= now) {
            *is_paused = !*is_paused;
            *until = now + ms(self.rng.i64(3..=if *is_paused { 100 } else { 200 }));
            if *is_paused { lab.pause(node(*host)) } else { lab.resume(node(*host)) }
        }
        lab.run_for(ms(1));
    }

    fn is_paused(&self, host: u32) -> bool {
        self.hosts.iter().any(|it| it.0 == host && it.1)
    }
}

fn takeovers(lab: &Lab) -> u64 {
    lab.nodes().filter_map(|node| lab.status(node)).map(|status| status.counters.takeovers).sum()
}

fn committed(lab: &Lab, shard: ShardId) -> u64 {
    let replicas = (0..3).filter_map(|it| lab.status(NodeId(it))).flat_map(|it| it.shards);
    replicas.filter(|it| it.shard == shard).map(|it| it.committed).max().unwrap()
}

/// The longest time in which the same two nodes ran and a shard committed nothing, though it was sent work.
fn longest_outage(seed: u64, nodes: &[u32]) -> Span {
    let (mut lab, mut stalls, actor) = (Lab::new(seed, |_| {}), Stalls::new(seed, nodes), planner(0, 0));
    let (mut since, mut longest) = ([lab.now(); 3], Span::ZERO);
    for millis in 0..6_000 {
        if millis % 5 == 0 {
            lab.send_note(actor, control(50));
        }
        let before = committed(&lab, actor.shard);
        stalls.run_a_millisecond(&mut lab);
        let has_committed = committed(&lab, actor.shard) > before;
        for (left_out, since) in (0..3).zip(&mut since) {
            longest = longest.max(lab.now() - *since);
            if has_committed || (0..3).any(|it| it != left_out && stalls.is_paused(it)) {
                *since = lab.now();
            }
        }
    }
    longest
}

/// That includes the time in which the sender finds the new leader.
#[test]
fn two_nodes_that_run_commit_within_a_tenth_of_a_second() {
    for (seed, nodes) in (1..=4).zip([&[0, 1][..], &[0, 1, 2]].into_iter().cycle()) {
        let outage = longest_outage(seed, nodes);
        assert!(outage < ms(100), "{outage:?} while {nodes:?} stall");
    }
}

#[test]
fn a_zone_starts_while_all_its_hosts_stall() {
    for seed in 1..=6 {
        let (mut lab, mut stalls) = (Lab::new(seed, |_| {}), Stalls::new(seed, &[0, 1, 2]));
        (0..300).for_each(|_| stalls.run_a_millisecond(&mut lab));
        for host in 0..3 {
            lab.kill(node(host));
            lab.restart(NodeId(host));
            if stalls.is_paused(host) {
                lab.pause(node(host));
            }
        }
        let serves = |_| {
            stalls.run_a_millisecond(&mut lab);
            lab.is_serving()
        };
        assert!((0..1_000).any(serves));
    }
}

#[test]
fn a_leader_that_stepped_down_for_want_of_followers_leads_again_as_they_wake() {
    in_lab(|lab| {
        let shard = planner(0, 0).shard;
        [1, 2].into_iter().for_each(|it| lab.pause(node(it)));
        lab.send_note(planner(0, 0), control(2_000));
        lab.run_for(ms(200));
        assert_eq!(lab.leaders(shard), []);
        [1, 2].into_iter().for_each(|it| lab.resume(node(it)));
        lab.run_for(ms(3));
        assert_eq!(lab.leaders(shard), [NodeId(0)]);
    });
}

#[test]
fn a_follower_that_wakes_reads_its_leader_s_entry_before_it_answers_an_older_campaign() {
    in_lab(|lab| {
        [0, 2].into_iter().for_each(|it| lab.pause(node(it)));
        let stop = lab.send_stop([carrier(0, 0)]);
        for host in [0, 2] {
            lab.run_for(ms(6));
            lab.resume(node(host));
        }
        lab.expect_on_time(&stop);
        lab.run_for(ms(20));
        assert_eq!(takeovers(lab), 0);
    });
}

#[test]
fn the_next_takeover_does_not_wait_for_the_node_that_lost_the_last() {
    in_lab(|lab| {
        let takes_over_from = |lab: &mut Lab, leader: u32| {
            lab.pause(node(leader));
            let (before, stop) = (takeovers(lab), lab.send_stop([carrier(0, 0)]));
            assert!(lab.run_until(ms(20), |world| world.leaders(carrier(0, 0).shard).len() == 2));
            let took = lab.now() - stop.at;
            assert_eq!(takeovers(lab), before + 1);
            lab.resume(node(leader));
            lab.run_for(ms(100));
            took
        };
        let [first, second] = [0, 1].map(|leader| takes_over_from(lab, leader));
        assert!(second < first + ms(2), "{first:?}, then {second:?}");
    });
}

#[test]
fn nor_does_the_next_trip() {
    with_trips(|quay| {
        quay.lab.kill(node(0));
        quay.lab.keep_stopping(0, ms(100));
        // The stop's command cannot stand in for its trip.
        quay.lab.stall_disk(NodeId(2), ms(10));
        let (stop, _) = quay.press(STOP);
        let gateway = Ends::only([quay.gateway_peer()]);
        quay.lab.impair(Ends::only([node(1)]), gateway, true, Conditions::CUT);
        quay.lab.run_for(ms(20));
        let took = quay.braked_after(stop.at);
        assert!(took.is_some_and(|it| it < ms(3)), "{took:?}");
        quay.lab.restart(NodeId(0));
    });
}

#[test]
fn an_operator_s_order_takes_a_shard_back_to_a_home_that_keeps_stalling() {
    for order in [Order::MoveTo(NodeId(0)), Order::Undrain(NodeId(0))] {
        let (mut lab, shard) = (Lab::new(1, |_| {}), carrier(0, 0).shard);
        let leads_again = |lab: &mut Lab, order: Option<Order>| {
            (0..12).any(|_| {
                lab.pause(node(0));
                lab.keep_stopping(0, ms(20));
                lab.resume(node(0));
                let client = lab.client;
                lab.with_client(client, |it, now| {
                    order.into_iter().for_each(|order| it.order(now, shard, order))
                });
                lab.run_for(ms(250));
                lab.leaders(shard) == [NodeId(0)]
            })
        };
        assert!(!leads_again(&mut lab, None));
        assert!(leads_again(&mut lab, Some(order)), "{order:?}");
    }
}
