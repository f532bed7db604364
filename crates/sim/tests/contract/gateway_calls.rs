//! What a gateway says to nodes, to which, and when.

use std::{cell::RefCell, rc::Rc, sync::Arc};

use tidegate_proto::*;

use crate::{brakes::*, lab::*, puppet::*};

/// When each of these envelopes left, from now on.
fn watch(lab: &mut Lab, is_watched: impl Fn(Peer, Peer) -> bool + 'static) -> Rc<RefCell<Vec<Span>>> {
    let (times, clock) = (Rc::new(RefCell::new(Vec::new())), lab.true_clock());
    let own = times.clone();
    lab.tamper(move |from, to, _| own.borrow_mut().extend(is_watched(from, to).then(|| clock.now())));
    times
}

#[test]
fn a_trip_that_is_handed_over_before_the_first_proof_is_called_braked_after_that() {
    quay_lab(|_| {}, 1, true).run(|lab| {
        let gateway = lab.add_client(Grant::everything());
        // Proof takes the safety lane. A welcome takes another, and so do the repeats of a stop.
        let lost = lab.lose_lane(Peer::Client(gateway), Lane::Safety);
        lab.with_client(gateway, |client, now| client.attach(now, GATEWAY));
        assert!(lab.run_until(Span::secs(2), |world| !world.journal(gateway).attached.is_empty()));
        let stop = lab.stop(MACHINE);
        let sent = lab.send(&stop, terms(Priority::Safety, 10_000));
        lab.run_for(ms(1_500));
        assert_eq!((lab.journal(gateway).trips.len(), lab.journal(lab.client).braked.len()), (1, 0));
        lab.heal(lost);
        lab.run_for(ms(1_100));
        assert!(lab.journal(lab.client).braked.iter().any(|(_, it)| *it == (sent.ticket, MACHINE)));
    });
}

#[test]
fn a_replica_that_has_restarted_need_not_repeat_its_trips() {
    with_trips(|quay| {
        quay.lab.run_for(ms(500));
        quay.lab.kill(node(1));
        quay.lab.restart(NodeId(1));
        quay.lab.run_for(ms(100));
        let gateway = quay.gateway_peer();
        let answers = watch(quay.lab, move |from, to| (from, to) == (gateway, node(1)));
        for _ in 0..10 {
            quay.press(STOP);
            quay.lab.run_for(ms(30));
        }
        // A round may add two.
        assert!((10..=12).contains(&answers.borrow().len()), "{answers:?}");
    });
}

#[test]
fn gateways_that_have_attached_together_do_not_call_together() {
    const GATEWAYS: u32 = 40;
    let many = |cluster: &mut Cluster| {
        let spec = |number| EndpointSpec {
            name: format!("other/{number}"),
            shards: vec![MACHINE.shard],
            actor: None,
        };
        cluster.endpoints.extend((0..GATEWAYS).map(spec));
    };
    quay_lab(many, 1, false).run(|lab| {
        let (button, endpoints) = (Peer::Client(lab.client), lab.cluster().endpoints.len() as u32);
        for endpoint in (endpoints - GATEWAYS..endpoints).map(EndpointId) {
            let gateway = lab.add_client(Grant::everything());
            lab.with_client(gateway, |client, now| client.attach(now, endpoint));
        }
        lab.run_for(Span::secs(3));
        let calls =
            watch(lab, move |from, to| matches!(from, Peer::Client(_)) && from != button && to == node(0));
        lab.run_for(Span::secs(1));
        let calls = calls.borrow();
        let within_a_stop =
            |&from: &Span| calls.iter().filter(|&&at| (from..from + ms(20)).contains(&at)).count();
        assert!(
            calls.len() >= GATEWAYS as usize && calls.iter().map(within_a_stop).max() < Some(calls.len() / 4)
        );
    });
}

#[test]
fn a_gateway_that_has_been_replaced_calls_no_further_nodes() {
    let nodes = |setup: &mut tidegate_sim::Setup| Arc::make_mut(&mut setup.cluster).nodes = cluster(60).nodes;
    let only_attaches = Grant { targets: Some(Vec::new()), operator: false, ..Grant::everything() };
    for grant in [only_attaches, Grant::everything()] {
        Lab::new(1, nodes).run(|lab| {
            let gateway = lab.add_client(grant.clone());
            lab.with_client(gateway, |client, now| client.attach(now, GATEWAY));
            lab.run_for(Span::secs(2));
            let sessions = lab.sessions_of(Peer::Client(gateway));
            lab.attach_gateway();
            lab.run_for(Span::secs(3));
            assert!(!lab.journal(gateway).detached.is_empty());
            assert!(sessions <= NODES as usize && lab.sessions_of(Peer::Client(gateway)) == sessions);
        });
    }
}

#[test]
fn a_replica_that_stays_silent_is_asked_only_twice_in_a_round() {
    with_trips(|quay| {
        quay.lab.kill(node(2));
        quay.lab.run_for(Span::secs(3));
        let (gateway, calls) = (quay.gateway_peer(), Rc::new(RefCell::new(0)));
        let own = calls.clone();
        // A clock sample is shorter, and a handshake longer.
        quay.lab.tamper(move |from, to, bytes| {
            *own.borrow_mut() +=
                u32::from((from, to) == (gateway, node(2)) && (50..90).contains(&bytes.len()))
        });
        quay.lab.run_for(Span::secs(5));
        assert!((5..=11).contains(&*calls.borrow()), "{calls:?}");
    });
}
