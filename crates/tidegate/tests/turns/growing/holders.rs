//! The stops and places of holders that are gone, and of those that a new machine has yet to hear of.

use std::collections::BTreeSet;

use tidegate::prelude::*;
use tidegate_proto::{ClientId, ShardId};

use super::{button_key, port::*, with_pairs};

fn revoke(port: &mut Port, key: ClientId) {
    let names = BTreeSet::from([format!("{:x}", key.0)]);
    for node in port.world.nodes() {
        port.world.with_registrar(node, |it, now| it.revoke(now, &names));
    }
    port.run(millis(500));
}

fn stop(port: &mut Port, key: ClientId, set: &str) {
    let stop = port.broadcast(key, set, &Stop {}, millis(200));
    assert!(port.succeeds(stop));
    port.run(millis(500));
}

#[test]
fn an_operator_ends_the_stop_of_a_revoked_key_and_no_other() {
    for (set, others) in [("west", [2, 3]), ("east", [0, 1])] {
        let mut port = Port::new(1, &with_pairs(), |it| it);
        let [lost, kept] = [(); 2].map(|()| port.add_sender(button_key(set)));
        port.run(secs(1));
        [lost, kept].into_iter().for_each(|key| stop(&mut port, key, set));
        revoke(&mut port, lost);
        assert!(port.resume(port.operator, set));
        assert_eq!(port.probe(1), others, "{set}");
        assert!(port.resume(kept, set));
        assert_eq!(port.probe(2), [0, 1, 2, 3], "{set}");
        assert!(port.tell(0, &Join("east".into()), Terms::control(secs(1))));
        port.run(secs(3));
        assert_eq!(port.probe(3), [0, 1, 2, 3], "a joiner gets neither stop: {set}");
    }
}

#[test]
fn but_not_with_a_resume_from_before_the_revocation() {
    let mut port = Port::new(1, &with_pairs(), |it| it);
    let lost = port.add_sender(button_key("west"));
    port.run(secs(1));
    stop(&mut port, lost, "west");
    let cut = port.world.partition([tidegate_proto::Peer::Client(port.operator)]);
    let resume = port.broadcast(port.operator, "west", &Resume {}, secs(8));
    port.run(millis(100));
    revoke(&mut port, lost);
    port.world.heal(cut);
    assert!(port.succeeds(resume));
    assert_eq!(port.probe(1), [2, 3]);
}

#[test]
fn an_operator_ends_the_stop_of_a_retired_actor() {
    let mut port = Port::new(1, &with_pairs(), |it| it);
    assert!(port.tell(3, &Alarm("west".into()), Terms::control(secs(1))));
    port.run(millis(500));
    assert!(port.resume(port.operator, "west"));
    assert_eq!(port.probe(1), [2, 3]);
    assert!(port.park(3));
    port.apply(&retiring("actors", "cart/3"));
    port.run(secs(1));
    assert!(port.resume(port.operator, "west"));
    assert_eq!(port.probe(2), [0, 1, 2]);
}

#[test]
fn and_of_one_in_another_shard_that_has_retired_by_itself() {
    let mut port = Port::new(1, &with_pairs(), |it| it);
    assert!(port.tell(3, &Alarm("west".into()), Terms::control(secs(1))));
    port.run(secs(15));
    assert!(port.resume(port.operator, "west"));
    assert_eq!(port.probe(1), [2, 3]);
    assert!(port.tell(3, &Quit, Terms::control(secs(1))));
    port.run(secs(15));
    assert!(port.resume(port.operator, "west"));
    assert_eq!(port.probe(2), [0, 1, 2]);
}

#[test]
fn and_frees_its_place_in_an_interlock() {
    let mut port = Port::new(1, &[TRIPS, LANE].concat(), |it| it);
    let (owner, terms) = (port.cart(0).shard, Terms::control(millis(300)));
    assert!(port.tell(1, &Enter, terms) && port.park(1));
    port.run(secs(3));
    assert!(port.world.release_order(owner, "places").is_none(), "a parked machine may still leave");
    port.apply(&retiring("actors", "cart/1"));
    port.run(secs(3));
    assert!(!port.tell(0, &Enter, terms), "it may still stand in the lane");
    let shards = port.names(port.operator).cluster().shards.len() as u32;
    (0..shards).for_each(|shard| port.world.release(port.operator, ShardId(shard), "places"));
    port.run(millis(100));
    assert!(port.tell(0, &Enter, terms));
    port.run(secs(3));
    assert!(port.world.release_order(owner, "places").is_none());
}

#[test]
fn a_stop_that_reaches_a_machine_before_its_birth_and_the_others_after_it_keeps_its_holder() {
    let mut port = Port::new(1, &with_pairs(), |it| it);
    let button = port.add_sender(super::wide_key());
    port.run(secs(1));
    assert!(port.propose(&carts(1, "e", "'west'")));
    let has_new_member = |port: &mut Port| {
        let names = port.names(button);
        names.members(names.set("west").unwrap()).len() == 3
    };
    while !has_new_member(&mut port) {
        port.run(millis(10));
    }
    port.run(millis(100));
    let peer = tidegate_proto::Peer::Client(button);
    let cut = port.world.impair_each(move |from, to| match from == peer && (0..3).any(|it| to == node(it)) {
        true => tidegate_sim::Conditions::CUT,
        false => tidegate_sim::Conditions::PERFECT,
    });
    port.broadcast(button, "west", &Stop {}, secs(9));
    port.finish();
    port.run(secs(1));
    assert!(port.resume(port.operator, "west"));
    assert!(!port.probe(1).contains(&4));
    port.world.heal(cut);
    port.run(secs(1));
    assert!(port.resume(button, "west"));
    assert_eq!(port.probe(2), [0, 1, 2, 3, 4]);
}
