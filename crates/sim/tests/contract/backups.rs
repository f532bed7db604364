//! Backups of large shards, and what a node remembers of a cut or a restore.

use std::{cell::Cell, collections::BTreeSet, rc::Rc};

use tidegate_proto::{history::Gap, *};
use tidegate_sim::{Backup, Conditions, Rng};

use crate::{
    healing::one_zone,
    lab::*,
    seats::{CHANGES, SHARD},
    send_ids::{Feed, black_out, turns_of},
    topics::{Reader, all_of, deliver},
};

pub(crate) fn back_up(lab: &mut Lab) -> Backup {
    let (_, backup) = lab.begin_backup(Grant::everything());
    assert!(lab.run_until(Span::secs(10), |_| backup.borrow().is_whole));
    backup.take()
}

/// Ends every client, and starts the nodes without waiting for them.
pub(crate) fn restore(lab: &mut Lab, backup: &Backup) {
    lab.restore(backup);
    lab.nodes().for_each(|node| lab.restart(node));
    lab.replace_client();
}

fn era(cut: u32, commits: u32) -> u64 {
    u64::from(cut) << 32 | u64::from(commits)
}

#[test]
fn a_large_shard_is_backed_up_over_a_lossy_link_and_loses_no_stop() {
    one_zone(1).run(|lab| {
        lab.fill(12 << 20);
        let (taker, backup) = lab.begin_backup(Grant::everything());
        let loss = move |ends: [Peer; 2]| if ends.contains(&Peer::Client(taker)) { 0.01 } else { 0.0 };
        lab.impair_each(move |from, to| Conditions { loss: loss([from, to]), ..Conditions::PERFECT });
        let began = lab.now();
        while !backup.borrow().is_whole {
            assert!(lab.now() - began < Span::secs(30) && backup.borrow().setbacks.is_empty());
            lab.expect_service(ms(50));
        }
        let mut first = [0; 64];
        Rng::with_seed(3).fill(&mut first);
        let backup = backup.take();
        assert!(backup.shards.values().all(|(cut, state)| cut.bytes == state.len() as u64));
        assert!(backup.shards.values().any(|(_, state)| state.windows(first.len()).any(|it| it == first)));
    });
}

#[test]
fn nodes_that_all_restart_are_still_in_the_era_of_their_cut() {
    let mut lab = one_zone(1);
    let (taker, backup) = lab.begin_backup(Grant::everything());
    assert!(lab.run_until(Span::secs(5), |_| backup.borrow().is_whole));
    lab.run_for(ms(500));
    [taker, lab.client].into_iter().for_each(|client| lab.kill(Peer::Client(client)));
    lab.nodes().for_each(|node| lab.cut_power(node));
    let counts = Rc::new(Cell::new([0; 2]));
    let (counted, mut greeted) = (counts.clone(), BTreeSet::new());
    lab.tamper(move |from, to, envelope| {
        let (mut without, mut counts) = (envelope.clone(), counted.get());
        set_era(&mut without, 0);
        // A session's first envelope is a greeting, which has no frames.
        counts[usize::from(without == *envelope)] += u32::from(from == node(0) && !greeted.insert(to));
        counted.set(counts);
    });
    lab.nodes().for_each(|node| lab.restart(node));
    lab.run_for(ms(500));
    assert!(matches!(counts.get(), [(1..), 0]), "{counts:?}");
}

#[test]
fn an_accepted_loss_is_a_further_restore_though_its_survivor_has_run_since_the_first() {
    for (missing, new) in [([0, 1], [3, 4]), ([1, 2], [3, 4]), ([0, 1], [3, 1]), ([1, 2], [3, 2])] {
        let (mut lab, missing, new) = (one_zone(1), missing.map(NodeId), new.map(NodeId));
        let backup = back_up(&mut lab);
        restore(&mut lab, &backup);
        let reader = Reader::start(&mut lab, all_of("*"));
        let gaps = || Vec::from_iter(reader.stored.borrow().found[&SHARD].iter().map(|(.., found)| *found));
        lab.run_for(Span::secs(3));
        assert_eq!(gaps(), [Err(Gap::Restored)]);
        missing.into_iter().for_each(|node| lab.cut_power(node));
        lab.run_for(CHANGES);
        for _ in 0..10 {
            lab.order_as(lab.client, SHARD, Order::GoOnAlone { missing, new });
            for node in [new[0], missing[0], missing[1]] {
                lab.order_as(lab.client, SHARD, Order::GoOnWithout { missing: node, new: node });
            }
        }
        lab.stop_crane();
        lab.run_for(Span::secs(3));
        assert_eq!(gaps(), [Err(Gap::Restored); 2], "without {missing:?}, with {new:?}");
    }
}

#[test]
fn a_client_that_has_named_nearly_the_last_era_keeps_no_backup_from_being_taken() {
    let mut lab = one_zone(1);
    let broken = Peer::Client(lab.client);
    lab.tamper(move |from, _, envelope| {
        if from == broken {
            set_era(envelope, era(u32::MAX - 1, 0));
        }
    });
    lab.stop_crane();
    lab.kill(broken);
    let (taker, first) = lab.begin_backup(Grant::everything());
    assert!(lab.run_until(Span::secs(5), |_| first.borrow().is_whole));
    lab.kill(Peer::Client(taker));
    lab.nodes().for_each(|node| lab.cut_power(node));
    lab.nodes().for_each(|node| lab.restart(node));
    let (_, second) = lab.begin_backup(Grant::everything());
    assert!(lab.run_until(Span::secs(20), |_| second.borrow().is_whole));
}

#[test]
fn a_client_that_keeps_naming_later_eras_spoils_no_backup() {
    for (ahead, commits) in [(0, u32::MAX), (1, 0), (u32::MAX, u32::MAX)] {
        let (mut lab, taken) = (one_zone(1), Rc::new(Cell::new(0_u32)));
        let (broken, last_cut) = (Peer::Client(lab.client), taken.clone());
        lab.tamper(move |from, _, envelope| {
            if from == broken {
                set_era(envelope, era(last_cut.get().saturating_add(ahead), commits));
            }
        });
        for cut in 1..=3 {
            let (_, backup) = lab.begin_backup(Grant::everything());
            lab.expect_service(Span::secs(1));
            assert!(
                backup.borrow().is_whole && backup.borrow().setbacks.is_empty(),
                "{ahead} ahead of {cut}"
            );
            taken.set(cut);
        }
    }
}

#[test]
fn a_node_takes_a_cut_that_it_has_missed_from_any_client_that_has_heard_of_it() {
    let mut lab = one_zone(1);
    let (_, backup) = lab.begin_backup(Grant::everything());
    assert!(lab.run_until(Span::secs(5), |_| backup.borrow().is_whole));
    lab.kill(node(0));
    lab.replace_disk(NodeId(0), Default::default());
    let carrier = lab.add_client(Grant { operator: false, ..Grant::everything() });
    lab.impair_each(move |from, to| match [from, to] {
        ends if ends.contains(&node(0)) && !ends.contains(&Peer::Client(carrier)) => Conditions::CUT,
        _ => Conditions::PERFECT,
    });
    let has_named_it = Rc::new(Cell::new(false));
    let named = has_named_it.clone();
    lab.run_for(Span::secs(1));
    lab.tamper(move |from, _, envelope| {
        let mut with_cut = envelope.clone();
        set_era(&mut with_cut, era(1, 0));
        named.set(named.get() || from == node(0) && with_cut == *envelope);
    });
    lab.restart(NodeId(0));
    assert!(lab.run_until(Span::secs(10), |_| has_named_it.get()));
}

#[test]
fn ids_and_records_go_back_to_the_cut_together_with_their_turns() {
    let mut lab = Lab::new(1, |_| {});
    let (feed, [early, late]) = (Feed::start(&mut lab), [0, 1].map(|slot| lab.note(planner(0, slot))));
    feed.deliver(&mut lab, "early", &early);
    let kept = deliver(&mut lab, planner(0, 0), "moves", 100_000);
    let backup = back_up(&mut lab);
    feed.deliver(&mut lab, "late", &late);
    deliver(&mut lab, planner(0, 0), "moves", 0).unwrap();

    restore(&mut lab, &backup);
    lab.await_settled(Span::secs(10));
    assert_eq!([&early, &late].map(|it| turns_of(&mut lab, it)), [1, 0]);
    let (feed, reader) = (Feed::start(&mut lab), Reader::start(&mut lab, all_of("*")));
    feed.deliver(&mut lab, "early", &early);
    feed.deliver(&mut lab, "late", &late);
    assert_eq!([&early, &late].map(|it| turns_of(&mut lab, it)), [1, 1]);
    lab.run_for(Span::secs(1));
    assert_eq!(reader.found(ShardId(1)), [kept, Err(Gap::Restored)]);
}

#[test]
fn a_full_outage_at_any_moment_of_a_restores_first_election_tells_readers_once() {
    let mut lab = one_zone(1);
    let backup = back_up(&mut lab);
    for micros in (0..6_000).step_by(250) {
        restore(&mut lab, &backup);
        assert!(lab.run_until(Span::secs(10), |world| !world.leaders(SHARD).is_empty()));
        lab.run_for(Span::micros(micros));
        black_out(&mut lab, ms(10));
        lab.await_settled(Span::secs(10));
        let reader = Reader::start(&mut lab, all_of("*"));
        lab.run_for(ms(300));
        assert_eq!(reader.found(SHARD), [Err(Gap::Restored)], "{micros} µs after the election");
    }
}

#[test]
fn a_member_that_was_out_at_the_cut_is_restored_like_the_others() {
    let mut lab = Lab::new(1, |_| {});
    lab.cut_power(NodeId(2));
    lab.run_for(Span::secs(3));
    let backup = back_up(&mut lab);
    let (cut, state) = &backup.shards[&SHARD];
    assert_eq!(cut.seats.out(), Some(NodeId(2)));
    let stored = cut.stored_on(NodeId(2), lab.cluster(), &state.clone().into()).unwrap();
    assert!(stored.snapshot.is_some());
    restore(&mut lab, &backup);
    lab.await_settled(Span::secs(10));
    lab.stop_crane();
}

#[test]
fn a_backup_needs_one_try_at_whatever_moment_a_leader_dies() {
    for micros in (0..24_000).step_by(400) {
        let mut lab = one_zone(1);
        let (feed, note) = (Feed::start(&mut lab), lab.note(planner(0, 0)));
        feed.deliver(&mut lab, "early", &note);
        let (_, backup) = lab.begin_backup(Grant::everything());
        lab.run_for(Span::micros(micros));
        lab.kill(node(0));
        assert!(lab.run_until(Span::secs(10), |_| backup.borrow().is_whole), "{micros} µs");
        let backup = backup.take();
        assert!(backup.setbacks.is_empty(), "{micros} µs: {:?}", backup.setbacks);
        restore(&mut lab, &backup);
        lab.await_settled(Span::secs(10));
        assert_eq!(turns_of(&mut lab, &note), 1);
    }
}

#[test]
fn a_shard_is_fetched_from_its_last_replica_if_the_other_two_restart_meanwhile() {
    let mut lab = one_zone(1);
    lab.fill(12 << 20);
    let (_, backup) = lab.begin_backup(Grant::everything());
    let fetched = || backup.borrow().shards.values().map(|(_, state)| state.len()).max().unwrap_or(0);
    for victim in [0, 1] {
        assert!(lab.run_until(Span::secs(10), |_| (1 << 20..6 << 20).contains(&fetched())));
        lab.kill(node(victim));
        lab.restart(NodeId(victim));
        assert!(lab.run_until(Span::secs(10), |_| fetched() < 1 << 20), "it was not fetched from {victim}");
    }
    assert!(lab.run_until(Span::secs(30), |_| backup.borrow().is_whole));
    let backup = backup.take();
    assert!(backup.setbacks.is_empty(), "{:?}", backup.setbacks);
    restore(&mut lab, &backup);
    lab.await_settled(Span::secs(30));
    lab.stop_crane();
}
