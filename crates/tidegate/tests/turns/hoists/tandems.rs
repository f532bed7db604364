//! No crane lifts alone because its shard had a reason to keep its partner's command back.

use tidegate::{Priority, prelude::*};
use tidegate_proto::Peer;

use super::{Command, Go, Halt, Quay, Work, attach, endpoint, lift};

fn terms() -> Terms {
    Terms::control(secs(1))
}

/// Whether crane 0 lifts with crane 1. Fails unless the outcome, both turns and both hoists agree.
fn lifts(quay: &mut Quay, group: Group) -> bool {
    let [near, far, _] = quay.cranes;
    let before = [near, far].map(|it| quay.sim.state(it).turns);
    let group = group.with(near, &Work(lift("hoist/0"))).with(far, &Work(lift("hoist/1")));
    let is_delivered = quay.sim.deliver_group(group, terms()).is_delivered();
    quay.sim.run_for(secs(1));
    assert_eq!([near, far].map(|it| quay.sim.state(it).turns), before.map(|it| it + u32::from(is_delivered)));
    assert_eq!(["hoist/0", "hoist/1"].map(|it| quay.taken(it).contains(&"lift")), [is_delivered; 2]);
    is_delivered
}

#[test]
fn a_lift_fails_whole_while_one_crane_cannot_be_commanded() {
    type Trouble = fn(&mut Quay);
    let troubles: [(&str, Trouble); 5] = [
        ("held", |quay| quay.restart_zone(1)),
        ("parked", |quay| quay.park(1)),
        ("its gateway has left", |quay| {
            let (client, id) = (quay.gateway("hoist/1").0, endpoint(&quay.sim, "hoist/1"));
            quay.sim.world().with_client(client, |client, now| client.detach(now, id));
        }),
        ("its gateway is dead", |quay| {
            let client = quay.gateway("hoist/1").0;
            quay.sim.world().kill(Peer::Client(client));
        }),
        ("its gateway hangs", |quay| {
            quay.set_hung("hoist/1", true);
            assert!(quay.sim.deliver(quay.cranes[1], &Halt(Vec::new()), terms()).is_delivered());
        }),
    ];
    for (name, trouble) in troubles {
        let mut quay = Quay::new("");
        assert!(lifts(&mut quay, Group::atomic()) && lifts(&mut quay, Group::ordered()), "{name}");
        trouble(&mut quay);
        quay.sim.run_for(secs(4));
        assert!(!lifts(&mut quay, Group::atomic()) && !lifts(&mut quay, Group::ordered()), "{name}");
    }
}

#[test]
fn a_lift_fails_whole_from_the_moment_that_a_crashed_gateways_successor_waits() {
    let mut quay = Quay::new("trips = [{ message = 'stop', resume = 'lower' }]");
    quay.sim.world().kill(Peer::Node(tidegate::NodeId(5)));
    quay.sim.run_for(secs(1));
    assert!(lifts(&mut quay, Group::atomic()));
    let crashed = quay.gateway("hoist/1").0;
    quay.sim.world().kill(Peer::Client(crashed));
    quay.gateways[1] = attach(&mut quay.sim, "hoist/1");
    quay.sim.run_for(millis(100));
    for _ in 0..10 {
        assert!(!lifts(&mut quay, Group::atomic()));
    }
}

#[test]
fn a_group_fails_whole_while_another_zone_bars_its_shared_machine() {
    let mut quay = Quay::new("");
    let moves = |quay: &mut Quay| {
        let group = Group::atomic().with(quay.cranes[0], &Work(lift("hoist/0")));
        let group = group.with(quay.cranes[2], &Work(lift("belt")));
        let is_delivered = quay.sim.deliver_group(group, terms()).is_delivered();
        quay.sim.run_for(secs(1));
        assert_eq!(["hoist/0", "belt"].map(|it| quay.taken(it).contains(&"lift")), [is_delivered; 2]);
        is_delivered
    };
    assert!(moves(&mut quay));
    quay.restart_zone(1);
    assert!(!moves(&mut quay));
    quay.sim.release_restart();
    quay.sim.run_for(secs(2));
    assert!(moves(&mut quay));
    (3..6).for_each(|it| quay.sim.world().kill(Peer::Node(tidegate::NodeId(it))));
    quay.sim.run_for(secs(12));
    assert!(!moves(&mut quay));
}

#[test]
fn a_lift_with_a_release_time_fails_whole_once_the_other_zone_has_been_down_for_three_seconds() {
    let mut quay = Quay::new("");
    let moves = |quay: &mut Quay| {
        let lift = |to: &str| Work(vec![Command::Lift(to.into(), 200)]);
        let group =
            Group::atomic().with(quay.cranes[0], &lift("hoist/0")).with(quay.cranes[2], &lift("belt"));
        let is_delivered = quay.sim.deliver_group(group, terms()).is_delivered();
        quay.sim.run_for(secs(1));
        assert_eq!(["hoist/0", "belt"].map(|it| quay.taken(it).contains(&"lift")), [is_delivered; 2]);
        is_delivered
    };
    assert!(moves(&mut quay));
    (3..6).for_each(|it| quay.sim.world().pause(Peer::Node(tidegate::NodeId(it))));
    quay.sim.run_for(millis(3200));
    assert!((0..3).all(|_| !moves(&mut quay)));
    (3..6).for_each(|it| quay.sim.world().resume(Peer::Node(tidegate::NodeId(it))));
    quay.sim.run_for(secs(3));
    assert!(moves(&mut quay));
}

#[test]
fn a_note_to_an_endpoint_that_is_no_machines_own_needs_no_gateway() {
    let mut quay = Quay::new("");
    for name in ["belt", "hoist/2"] {
        let (client, id) = (quay.gateway(name).0, endpoint(&quay.sim, name));
        quay.sim.world().with_client(client, |client, now| client.detach(now, id));
    }
    quay.sim.run_for(secs(4));
    for (to, priority, is_note) in [
        ("belt", Priority::Bulk, true),
        ("belt", Priority::Normal, true),
        ("belt", Priority::Control, false),
        ("hoist/2", Priority::Bulk, false),
    ] {
        let group = Group::atomic().with(quay.cranes[2], &Work(vec![Command::Note(to.into(), priority)]));
        let group = group.with(quay.cranes[1], &Work(lift("hoist/1")));
        assert_eq!(quay.sim.deliver_group(group, terms()).is_delivered(), is_note, "{to} {priority:?}");
        quay.sim.run_for(secs(1));
        assert_eq!(quay.taken("hoist/1").contains(&"lift"), is_note, "{to} {priority:?}");
    }
}

#[test]
fn lifts_go_on_after_the_release_and_under_a_new_leader() {
    let mut quay = Quay::new("");
    quay.restart_zone(1);
    assert!(!lifts(&mut quay, Group::atomic()));
    quay.sim.release_restart();
    assert!(lifts(&mut quay, Group::atomic()));
    let leader = quay.sim.world().leaders(quay.cranes[1].id().shard)[0];
    quay.sim.world().kill(Peer::Node(leader));
    quay.sim.run_for(millis(500));
    assert!(lifts(&mut quay, Group::atomic()));
}

#[test]
fn and_once_a_program_that_let_a_command_expire_asks_for_the_next() {
    let mut quay = Quay::new("");
    quay.set_hung("hoist/1", true);
    quay.work(1, lift("hoist/1"));
    quay.sim.run_for(secs(7));
    assert!(!lifts(&mut quay, Group::atomic()));
    quay.set_hung("hoist/1", false);
    quay.sim.run_for(secs(2));
    assert!(lifts(&mut quay, Group::atomic()));
}

#[test]
fn a_lift_that_a_rule_has_gathered_fails_whole_too() {
    let mut quay = Quay::new("atomic = [{ members = ['work', 'work'], within = '500ms' }]");
    quay.restart_zone(1);
    let sent = [0, 1].map(|it| quay.sim.send(quay.cranes[it], &Work(lift(&format!("hoist/{it}"))), terms()));
    assert_eq!(sent.map(|it| quay.sim.outcome(it).is_delivered()), [false; 2]);
    quay.sim.run_for(secs(1));
    assert_eq!(quay.taken("hoist/0"), [""; 0]);
}

#[test]
fn a_held_crane_fails_no_group_that_stops_it_or_leaves_it_alone() {
    let mut quay = Quay::new("");
    quay.restart_zone(1);
    let [near, far, _] = quay.cranes;
    let stops = Group::atomic().with(near, &Halt(Vec::new())).with(far, &Halt(lift("hoist/1")));
    assert!(quay.sim.deliver_group(stops, terms()).is_delivered());
    for commands in [Vec::new(), vec![Command::Stop("hoist/1".into(), 0, 0)]] {
        let group = Group::atomic().with(near, &Go(Vec::new())).with(far, &Go(commands));
        assert!(quay.sim.deliver_group(group, terms()).is_delivered());
    }
}

#[test]
fn a_clients_group_that_mixes_a_stop_with_anything_else_is_refused() {
    for other in [1, 2] {
        for group in [Group::atomic(), Group::ordered()] {
            let mut quay = Quay::new("");
            let (stopped, other) = (quay.cranes[0], quay.cranes[other]);
            let group = group.with(stopped, &Halt(Vec::new())).with(other, &Work(Vec::new()));
            assert_eq!(
                quay.sim.deliver_group(group, terms()).outcome,
                Outcome::Refused(Reason::InvalidGroup)
            );
            assert_eq!([stopped, other].map(|it| quay.sim.state(it).turns), [0; 2]);
        }
    }
}
