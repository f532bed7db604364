//! One node dies while another's seat changes hands.

use tidegate_proto::*;

use crate::{lab::*, seats::*};

const STEP: Span = Span::micros(50);

impl Lab {
    /// Node 0 leads, node 1 is to leave, and node 2 stays.
    fn draining(seed: u64) -> (Self, Letter) {
        let mut lab = Lab::new(seed, make_one_zone);
        let stop = lab.stop_crane();
        lab.run_for(ms(100));
        lab.order_as(lab.client, SHARD, Order::Drain(NodeId(1)));
        (lab, stop)
    }

    fn replica(&self, number: u32) -> Option<ShardStatus> {
        self.status(NodeId(number))?.shards.into_iter().find(|it| it.shard == SHARD)
    }

    /// Gives how long it took.
    fn run_until_moved(&mut self) -> Span {
        let began = self.now();
        while self.replica(0).unwrap().members.contains(&NodeId(1)) {
            self.run_for(STEP);
        }
        self.now() - began
    }

    fn commits_a_stop(&mut self) -> bool {
        let before = self.replica(self.leaders(SHARD).first().map_or(0, |it| it.0)).map(|it| it.committed);
        self.send_stop([ActorId { shard: SHARD, slot: 1 }]);
        self.run_for(ms(100));
        self.leaders(SHARD).first().is_some_and(|it| self.replica(it.0).map(|it| it.committed) > before)
    }
}

#[test]
fn a_move_ends_under_load_though_the_follower_that_stays_has_the_slower_disk() {
    let (mut lab, _) = Lab::draining(1);
    lab.slow_disk(NodeId(2), ms(40));
    for _ in 0..600 {
        let note = lab.note(ActorId { shard: SHARD, slot: 1 });
        lab.send(&note, control(500));
        lab.run_for(ms(5));
    }
    assert!(!lab.replica(0).unwrap().members.contains(&NodeId(1)));
}

#[test]
fn no_move_begins_once_the_follower_that_stays_has_died() {
    let moves_after = Lab::draining(1).0.run_until_moved();
    for before in [20, 50, 100, 150] {
        let (mut lab, _) = Lab::draining(1);
        lab.run_for(moves_after - ms(before));
        lab.kill(node(2));
        lab.run_for(ms(300));
        lab.stop_crane();
        lab.keep_stopping(0, REPLACE_AFTER + CHANGES * 2);
        assert!(lab.views(SHARD).iter().all(|it| !it.contains(&1) && !it.contains(&2)));
    }
}

#[test]
fn a_shard_that_one_death_halts_during_a_move_names_that_node_and_goes_on_without_it_on_an_order() {
    // Who died, and whether the change had yet to take effect.
    let mut halts = std::collections::BTreeSet::new();
    for seed in 1..=2 {
        let moves_after = Lab::draining(seed).0.run_until_moved();
        for (dead, step) in [0, 2].into_iter().flat_map(|dead| (-12..20_i64).map(move |step| (dead, step))) {
            let (mut lab, stop) = Lab::draining(seed);
            lab.run_for(moves_after + Span::micros(step * step.abs() * 25));
            lab.kill(node(dead));
            lab.run_for(CHANGES * 2);
            if lab.commits_a_stop() {
                continue;
            }
            let (missing, survivor) = (NodeId(dead), lab.replica(2 - dead).unwrap());
            halts.insert((dead, survivor.members.contains(&NodeId(1))));
            // During each probe's round trip, a recovering replica names both others.
            let first = lab.waits();
            lab.run_for(ms(5));
            let waits = [first, lab.waits()].concat();
            let case = format!("seed {seed}, node {dead} at step {step}: {waits:?}");
            assert!(waits.contains(&(Wait::Replicas, vec![missing])), "{case}");
            let new = (3..NODES).map(NodeId).find(|it| !survivor.members.contains(it)).unwrap();
            lab.insist(Order::GoOnWithout { missing, new });
            lab.run_for(CHANGES);
            lab.expect_kept(&stop);
            assert!(lab.commits_a_stop(), "{case}, then {:?}", lab.waits());
            lab.restart(missing);
            lab.run_for(CHANGES * 2);
            lab.expect_kept(&stop);
            lab.stop_crane();
        }
    }
    assert_eq!(halts.len(), 4, "{halts:?}");
}

#[test]
#[should_panic(expected = "chores-3")]
fn no_death_just_after_a_move_halts_the_shard() {
    for (seed, dead) in (1..=6).zip([0, 2].into_iter().cycle()) {
        let (mut lab, _) = Lab::draining(seed);
        lab.run_until_moved();
        lab.kill(node(dead));
        lab.run_for(CHANGES * 2);
        assert!(lab.commits_a_stop(), "chores-3: {:?}", lab.waits());
    }
}
