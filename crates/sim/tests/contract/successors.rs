//! A gateway is handed no trip that its predecessor has had.

use tidegate_proto::*;
use tidegate_sim::{Conditions, Ends};

use crate::{brakes::*, lab::*, puppet::*};

/// Node 1 never hears that its trip has arrived. The machine is resumed, and then gets a new gateway.
fn expect_no_trip_at_the_successor(misses_the_resume: bool) {
    with_trips(|quay| {
        let gateway = Ends::only([quay.gateway_peer()]);
        quay.lab.impair(gateway, Ends::only([node(1)]), true, Conditions::CUT);
        quay.press(STOP);
        quay.lab.run_for(ms(200));
        let others = Ends::only([node(0), node(2), Peer::Client(quay.lab.client)]);
        let cut =
            misses_the_resume.then(|| quay.lab.impair(others, Ends::only([node(1)]), false, Conditions::CUT));
        quay.press(RESUME);
        quay.lab.run_for(ms(200));
        quay.lab.with_client(quay.gateway, |client, now| client.detach(now, GATEWAY));
        quay.lab.run_for(ms(20));
        quay.gateway = quay.lab.attach_gateway();
        quay.lab.run_for(Span::secs(6));
        assert!(quay.lab.journal(quay.gateway).trips.is_empty());
        assert!(quay.drives() && quay.late_stops() == 0);
        cut.into_iter().for_each(|cut| quay.lab.heal(cut));
    });
}

#[test]
fn a_replica_that_could_not_hear_a_gateway_does_not_trip_its_successor_after_a_resume() {
    expect_no_trip_at_the_successor(false);
}

#[test]
fn nor_does_one_that_has_missed_the_resume() {
    expect_no_trip_at_the_successor(true);
}
