//! A client that has been cut off during a change of the layout, and broadcasts the moment that it is back.

use tidegate::{ActorId, Address, Deployment, Reason, Session, prelude::*, testing::Simulation};
use tidegate_proto::{ClientId, EndpointId, Grant, Peer, Span};
use tidegate_sim::{Conditions, Ends};

use crate::fleet::*;

struct Return {
    sim: Simulation,
    stopper: Peer,
    /// It has followed the change, and is the gateway of the last machine.
    gateway: ClientId,
    /// That machine, which has been resumed since.
    last: Addr<Machine>,
}

/// The quay has `machine/0` and `machine/3` at first.
fn miss(change: impl FnOnce(&mut Fleet)) -> Return {
    let mut fleet = Fleet::new();
    change(&mut fleet);
    miss_change(&Fleet::new().deployment(), &fleet.deployment(), fleet.machines.len() - 1)
}

fn miss_change(before: &Deployment, after: &Deployment, number: usize) -> Return {
    let (mut sim, names) = (Simulation::of(before, 1), before.layout().directory());
    sim.apply(before).unwrap();
    let Address::Client { client, .. } = sim.session(|it| it.address()) else { unreachable!() };
    let stopper = Peer::Client(client);
    let (cut, gateway) = (sim.world().partition([stopper]), sim.world().add_client(Grant::everything()));
    sim.begin_apply(after).unwrap();
    sim.run_for(secs(6));
    assert!(sim.world().has_ended_change() && sim.directory().cluster().step == 0);

    let cluster = sim.world().layout().unwrap().target().unwrap();
    let last = Addr::assume(cluster.actors().find(|(_, spec)| spec.name == name(number)).unwrap().0);
    sim.world().with_client(gateway, |client, now| client.attach(now, EndpointId(number as u32)));
    sim.run_for(millis(500));
    sim.world().with_client(gateway, |client, now| {
        Session::new(client, names, now).send(last, &Resume, Terms::safety(millis(100))).unwrap()
    });
    sim.run_for(millis(200));
    assert!(matches!(sim.world().journal(gateway).reports.last().unwrap().1.outcome, Outcome::Delivered(_)));
    sim.world().heal(cut);
    Return { sim, stopper, gateway, last }
}

impl Return {
    fn stop(&mut self, set: &str, within_ms: u64) -> Vec<Report> {
        let began = self.sim.now();
        let reports = self.sim.broadcast(self.sim.set(set), &Stop, Terms::safety(millis(within_ms)));
        assert!(self.sim.now() - began <= millis(within_ms + 50), "the reports are late");
        reports
    }
}

#[test]
fn its_stop_reaches_the_member_that_was_added_on_a_new_shard() {
    let mut back = miss(|fleet| fleet.buy(2, 0));
    let reports = back.stop("quay", 200);
    assert!(reports.len() == 3 && reports.iter().all(Report::is_delivered), "{reports:?}");
    assert!(back.sim.latch(back.last));
}

#[test]
fn its_stop_reaches_the_member_that_was_added_to_a_changing_set() {
    let mut back = miss(|fleet| fleet.buy(2, 2));
    let reports = back.stop("gate", 200);
    assert!(reports.len() == 3 && reports.iter().all(Report::is_delivered), "{reports:?}");
    assert!(back.sim.latch(back.last));
}

#[test]
fn its_stop_to_a_set_that_was_empty_reaches_the_first_member() {
    let fleet = Fleet::new();
    let with_depot = |members| {
        deploy(&format!("{}[[set]]\nname = 'depot'\nmembers = [{members}]", fleet.entries()), &fleet.rules())
            .unwrap()
    };
    let mut back = miss_change(&with_depot(""), &with_depot("'machine/5'"), 5);
    let reports = back.stop("depot", 200);
    assert!(reports.len() == 1 && reports[0].is_delivered() && back.sim.latch(back.last), "{reports:?}");
}

#[test]
fn its_stop_fails_if_the_layout_comes_too_late_and_still_brakes_the_new_member() {
    let mut back = miss(|fleet| fleet.buy(2, 0));
    // One round trip fits the deadline, and the four of a download do not.
    let slow = Conditions { delay: Span::millis(60), ..Conditions::PERFECT };
    back.sim.world().impair(Ends::all(), Ends::only([back.stopper]), true, slow);
    let reports = back.stop("quay", 100);
    assert!(reports[..2].iter().all(Report::is_delivered), "{reports:?}");
    assert_eq!(
        (reports[2].to, reports[2].failure()),
        (Address::Actor(ActorId::OTHER_MEMBERS), Some(&Reason::Stale))
    );
    back.sim.run_for(secs(2));
    assert_eq!(back.sim.world().journal(back.gateway).trips.len(), 1);
    assert!(back.sim.latch(back.last));
}

#[test]
fn its_stop_does_not_fail_for_a_member_that_has_retired_or_for_a_change_of_another_set() {
    for (set, members) in [("quay", 1), ("yard", 2)] {
        let mut back = miss(|fleet| {
            fleet.machines[3].is_retired = true;
            fleet.buy(2, 2);
        });
        let reports = back.stop(set, 200);
        assert!(reports.len() == members && reports.iter().all(Report::is_delivered), "{reports:?}");
        assert!(!back.sim.latch(back.last));
    }
}

#[test]
fn its_stop_does_not_fail_for_a_retired_member_if_no_set_has_gained_one() {
    let reports = miss(|fleet| fleet.machines[3].is_retired = true).stop("quay", 200);
    assert!(reports.len() == 1 && reports[0].is_delivered(), "{reports:?}");
}

#[test]
fn a_broadcast_does_not_run_at_a_skipped_member_after_a_later_message() {
    let mut back = miss(|fleet| fleet.machines[4].set = 0);
    let moved = machine(&back.sim, 4);
    let ticket = back.sim.send_broadcast(back.sim.set("quay"), &Leave, Terms::control(secs(1)));
    assert!(back.sim.deliver(moved, &Resume, Terms::safety(millis(100))).is_delivered());
    let reports = back.sim.outcomes(ticket);
    assert!(reports.iter().any(|it| it.to == moved.into() && it.failure().is_some()), "{reports:?}");
}

#[test]
fn a_client_does_not_go_back_to_the_step_of_a_node_that_lags() {
    let mut fleet = Fleet::new();
    let mut sim = fleet.start(1);
    sim.apply(&fleet.deployment()).unwrap();
    sim.run_for(secs(1));
    let lagging = Peer::Node(tidegate::NodeId(8));
    let cut = sim.world().partition([lagging]);
    fleet.buy(0, 0);
    sim.apply(&fleet.deployment()).unwrap();
    let (newest, client) = (sim.directory().cluster().clone(), sim.world().add_client(Grant::everything()));
    // As if it had just come from a seed.
    sim.world().with_client(client, |client, _| client.set_layout(newest.clone(), Default::default()));
    sim.world().partition([lagging, Peer::Client(client)]);
    sim.world().heal(cut);
    sim.run_for(secs(2));
    let state =
        sim.world().with_client(client, |it, _| (it.nodes_connected(), it.cluster().step, it.lacks_layout()));
    assert_eq!(state, (1, newest.step, false));
}
