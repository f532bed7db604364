//! Spares copy shards before they take seats, with the default settings.

use std::sync::Arc;

use tidegate_proto::*;
use tidegate_sim::{DiskImage, Rng, World};

use crate::{lab::*, seats::*};

const MB: usize = 1_000_000;
/// In node 0's rack, and so the first choice for its seats.
const SPARE: NodeId = NodeId(3);

pub(crate) fn one_zone(seed: u64) -> Lab {
    Lab::new(seed, |setup| {
        make_one_zone(setup);
        Arc::make_mut(&mut setup.cluster).settings.replace_after = Settings::default().replace_after;
    })
}

/// As its leader sees it.
fn shard(world: &World) -> Option<ShardStatus> {
    world.status(*world.leaders(SHARD).first()?)?.shards.into_iter().find(|it| it.shard == SHARD)
}

fn learner(world: &World) -> Option<NodeId> {
    shard(world)?.learner
}

impl Lab {
    /// Gives [`SHARD`] a state of this size.
    pub(crate) fn fill(&mut self, bytes: usize) {
        for slot in 0..SLOTS {
            let letter = self.work(carrier(0, slot), ms(1), Span::ZERO);
            self.script(&letter, move |_, state| {
                state.ballast = vec![0; bytes / SLOTS as usize];
                Rng::with_seed(slot.into()).fill(&mut state.ballast);
            });
            let sent = self.send(&letter, terms(Priority::Normal, 5_000));
            self.expect_delivered(&sent);
        }
    }

    /// Sends it a stop and four other messages every 10 ms. Gives the stops.
    fn load(&mut self, lasts: Span) -> Vec<Sent> {
        let step = |_| {
            (4..SLOTS).for_each(|slot| _ = self.send_note(planner(0, slot), control(200)));
            let stop = self.send_stop([carrier(0, 0)]);
            self.run_for(ms(10));
            stop
        };
        (0..lasts.0 / ms(10).0).map(step).collect()
    }

    #[track_caller]
    pub(crate) fn expect_service(&mut self, lasts: Span) {
        self.load(lasts).iter().for_each(|stop| self.expect_on_time(stop));
    }

    #[track_caller]
    fn await_learner(&mut self) -> NodeId {
        assert!(self.run_until(CHANGES * 2, |world| learner(world).is_some()));
        learner(self).unwrap()
    }

    pub(crate) fn has_copy(&self, node: NodeId) -> bool {
        self.copy_disk(node).shards.get(&SHARD).is_some_and(|it| {
            !it.entries.is_empty() || it.snapshot.as_ref().is_some_and(|it| !it.bytes.is_empty())
        })
    }
}

#[test]
fn a_large_shard_loses_no_stop_to_a_second_death_two_seconds_after_the_first() {
    for (first, second) in [(0, 1), (1, 0), (2, 1)] {
        one_zone(first.into()).run(|lab| {
            lab.fill(24 * MB);
            lab.cut_power(NodeId(first));
            let died = lab.now();
            while lab.views(SHARD).len() < 3 {
                assert!(lab.now() - died < Span::secs(2));
                lab.expect_service(ms(10));
            }
            eprintln!("whole again after {:?}", lab.now() - died);
            lab.cut_power(NodeId(second));
            lab.expect_service(CHANGES);
            assert_eq!(lab.views(SHARD).len(), 3);
        });
    }
}

#[test]
fn no_death_during_a_copy_loses_a_stop() {
    // The leader, the member that leaves, the one that stays, and the learner.
    for (dead, after) in [0, 1, 2, 4].into_iter().flat_map(|dead| [0, 60, 120, 180].map(|it| (dead, it))) {
        one_zone(after as u64).run(|lab| {
            lab.fill(8 * MB);
            lab.order_as(lab.client, SHARD, Order::Drain(NodeId(1)));
            assert_eq!(lab.await_learner(), NodeId(4));
            lab.expect_service(ms(after));
            lab.expect_members([0, 1, 2]);
            lab.cut_power(NodeId(dead));
            lab.expect_service(CHANGES * 2);
            let members = shard(lab).unwrap().members;
            assert!(!members.contains(&NodeId(1)) && !members.contains(&NodeId(dead)), "{members:?}");
            assert_eq!(lab.views(SHARD).len(), 3);
        });
    }
}

#[test]
fn a_whole_rack_fails_and_then_one_more_node_and_no_stop_is_lost() {
    for rack in 0..3 {
        one_zone(rack.into()).run(|lab| {
            [rack, rack + 3].into_iter().for_each(|node| lab.cut_power(NodeId(node)));
            for _ in 0..10 {
                (0..2).for_each(|half| lab.keep_stopping(half, ms(150)));
            }
            lab.cut_power(NodeId((rack + 1) % 3));
            (0..2).for_each(|half| lab.keep_stopping(half, ms(200)));
        });
    }
}

#[test]
fn a_spare_is_dropped_and_erases_its_copy_when_the_member_returns() {
    in_one_zone(|lab| {
        lab.kill(node(0));
        assert_eq!(lab.await_learner(), SPARE);
        lab.expect_service(ms(500));
        assert!(lab.has_copy(SPARE));
        lab.restart(NodeId(0));
        lab.expect_service(ms(500));
        assert_eq!(learner(lab), None);
        lab.run_for(CHANGES * 2);
        lab.expect_members([0, 1, 2]);
        assert!(!lab.has_copy(SPARE));
    });
}

#[test]
fn a_learner_that_is_in_step_helps_no_commit_and_no_election() {
    for survivor_leads in [true, false] {
        Lab::new(1, make_one_zone).run(|lab| {
            lab.kill(node(0));
            lab.await_learner();
            lab.expect_service(ms(500));
            let leader = lab.leaders(SHARD)[0].0;
            let dead = NodeId(if survivor_leads { 3 - leader } else { leader });
            lab.cut_power(dead);
            for stop in lab.load(CHANGES) {
                assert!(!matches!(lab.outcome(&stop), Outcome::Delivered(_)));
            }
            lab.restart(dead);
            lab.run_for(CHANGES * 2);
            lab.expect_members([1, 2, 3]);
        });
    }
}

#[test]
fn a_learner_that_loses_its_disk_copies_again_before_it_is_seated() {
    in_one_zone(|lab| {
        lab.fill(MB);
        lab.kill(node(0));
        lab.await_learner();
        lab.run_for(ms(1_500));
        lab.replace_disk(SPARE, DiskImage::default());
        lab.restart(SPARE);
        assert!(lab.run_until(CHANGES, |world| shard(world).is_some_and(|it| it.members.contains(&SPARE))));
        assert!(lab.has_copy(SPARE));
    });
}

#[test]
fn a_copy_waits_while_its_leader_is_short_of_processor_time_but_not_for_ever() {
    one_zone(1).run(|lab| {
        let strain = |lab: &mut Lab, lasts: Span| {
            for _ in 0..lasts.0 / ms(10).0 {
                lab.deny_rest(NodeId(0), 2);
                (0..12).for_each(|slot| _ = lab.send_note(planner(0, slot % SLOTS), control(200)));
                lab.run_for(ms(10));
            }
        };
        strain(lab, Span::secs(1));
        lab.kill(node(1));
        strain(lab, Span::secs(8));
        assert_eq!(shard(lab).map(|it| (it.out, it.learner)), Some((Some(NodeId(1)), None)));
        strain(lab, Span::secs(5));
        lab.expect_members([0, 2, 4]);
    });
}

#[test]
fn a_member_that_is_out_again_and_again_causes_few_copies() {
    Lab::new(1, make_one_zone).run(|lab| {
        let mut copies = 0;
        for _ in 0..20 {
            let cut = lab.partition([node(1)]);
            lab.run_for(ms(1_700));
            copies += u32::from(learner(lab).is_some());
            lab.heal(cut);
            lab.run_for(ms(300));
        }
        // Three at once, and one more for each ten seconds.
        assert!((3..=7).contains(&copies), "{copies}");
    });
}

/// What the nodes report as `node_unsteady`.
fn complaints(lab: &Lab) -> Vec<String> {
    let troubles = lab.nodes().filter_map(|node| lab.observation(node)).flat_map(|it| it.troubles);
    troubles.filter(|it| it.stands && it.name == "node_unsteady").map(|it| it.detail).collect()
}

#[track_caller]
fn expect_excluded_until_it_is_well(lab: &mut Lab, why: &str) {
    assert!(lab.status(NodeId(0)).unwrap().shards.is_empty());
    assert!(complaints(lab).iter().any(|it| it.starts_with(why)), "{:?}", complaints(lab));
    lab.slow_disk(NodeId(0), Span::ZERO);
    lab.run_for(Span::secs(45));
    lab.expect_members([0, 1, 2]);
    assert_eq!((lab.leaders(SHARD), complaints(lab)), (vec![NodeId(0)], vec![]));
}

#[test]
fn a_node_that_hardly_runs_loses_its_seats_and_a_fellows_death_then_loses_no_stop() {
    for (asleep, rested) in [(30, 0), (200, 0), (30, 12), (200, 12)] {
        one_zone(1).run(|lab| {
            lab.run_for(Span::secs(rested));
            for _ in 0..15_000 / (asleep + asleep / 6) {
                lab.pause(node(0));
                lab.run_for(ms(asleep));
                lab.resume(node(0));
                lab.run_for(ms(asleep / 6));
            }
            lab.pause(node(0));
            lab.cut_power(NodeId(1));
            lab.expect_service(ms(200));
            lab.resume(node(0));
            lab.restart(NodeId(1));
            expect_excluded_until_it_is_well(lab, "node-0 usually waits");
        });
    }
}

#[test]
fn a_node_with_a_slow_disk_stays_without_seats_for_as_long_as_that_lasts() {
    one_zone(1).run(|lab| {
        lab.slow_disk(NodeId(0), ms(40));
        lab.expect_service(Span::secs(15));
        for _ in 0..70 {
            lab.expect_members([1, 2, 3]);
            lab.run_for(Span::secs(1));
        }
        expect_excluded_until_it_is_well(lab, "node-0 usually waits");
    });
}

#[test]
fn nothing_moves_while_all_nodes_are_slow() {
    one_zone(1).run(|lab| {
        (0..NODES).for_each(|node| lab.slow_disk(NodeId(node), ms(12 + 4 * i64::from(node))));
        lab.load(Span::secs(20));
        lab.expect_members([0, 1, 2]);
        assert_eq!(complaints(lab), [""; 0]);
    });
}

#[test]
fn a_node_that_restarts_again_and_again_loses_its_seats() {
    one_zone(1).run(|lab| {
        for restarts in 1..=8 {
            lab.kill(node(0));
            lab.expect_service(ms(100));
            lab.restart(NodeId(0));
            lab.expect_service(Span::secs(3));
            lab.expect_members(if restarts < 4 { [0, 1, 2] } else { [1, 2, 3] });
        }
        expect_excluded_until_it_is_well(lab, "node-0 restarts");
    });
}

#[test]
fn a_stand_in_shares_a_rack_only_until_a_node_of_the_third_is_back() {
    one_zone(1).run(|lab| {
        [0, 3].into_iter().for_each(|number| lab.kill(node(number)));
        lab.run_for(CHANGES * 2);
        lab.expect_members([1, 2, 4]);
        lab.restart(SPARE);
        lab.expect_service(CHANGES * 2);
        lab.expect_members([1, 2, 3]);
    });
}

#[test]
fn the_last_member_goes_on_alone_on_an_order_and_the_two_that_were_given_up_undo_nothing() {
    for (missing, new) in [([0, 1], [3, 4]), ([1, 2], [3, 4]), ([0, 1], [3, 1]), ([1, 2], [3, 2])] {
        let (mut lab, missing, new) = (one_zone(1), missing.map(NodeId), new.map(NodeId));
        lab.insist(Order::GoOnAlone { missing, new });
        lab.expect_members([0, 1, 2]);
        missing.into_iter().for_each(|node| lab.cut_power(node));
        lab.run_for(CHANGES);
        for _ in 0..10 {
            lab.order_as(lab.client, SHARD, Order::GoOnAlone { missing, new });
            for node in [new[0], missing[0], missing[1]] {
                lab.order_as(lab.client, SHARD, Order::GoOnWithout { missing: node, new: node });
            }
        }
        let stop = lab.stop_crane();
        missing.into_iter().for_each(|node| lab.restart(node));
        lab.run_for(CHANGES * 5);
        lab.expect_members([0, 1, 2]);
        lab.expect_kept(&stop);
    }
}

#[test]
fn a_seat_changes_hands_in_a_few_milliseconds_however_large_the_shard() {
    for seed in 1..=3 {
        let mut lab = one_zone(seed);
        lab.fill(24 * MB);
        lab.order_as(lab.client, SHARD, Order::Drain(NodeId(1)));
        let (mut began, step) = (None, Span::micros(100));
        for count in 0.. {
            if count % 20 == 0 {
                lab.send_note(carrier(0, 1), control(200));
            }
            lab.run_for(step);
            began = began.or(shard(&lab).filter(|it| it.is_reseating).map(|_| lab.now() - step));
            if lab.views(SHARD) == [[0, 2, 4]; 3] {
                break;
            }
            assert!(step * count < CHANGES);
        }
        let took = lab.now() - began.unwrap();
        eprintln!("the change took {took:?}");
        assert!(took < ms(8), "{took:?}");
    }
}
