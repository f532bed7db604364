//! A copy of a client's message that turns up after its shard has forgotten the stream.

use std::sync::Arc;

use tidegate_proto::*;
use tidegate_sim::{Conditions, Ends};

use crate::lab::*;

const HOUR_MS: i64 = 3_600_000;
const FORGOTTEN_AFTER: Span = Span::secs(40);

/// The lab's audit finds any letter with two turns.
fn with_copies(before: impl Fn(&mut Lab), after: impl Fn(&mut Lab)) {
    for seed in 1..=4 {
        let lab =
            Lab::new(seed, |setup| Arc::make_mut(&mut setup.cluster).settings.settle_within = Span::secs(2));
        lab.run(|lab| {
            before(lab);
            let (stop, members) =
                (lab.stop(carrier(0, 1)), vec![lab.note(planner(0, 0)), lab.note(planner(0, 1))]);
            let sends = [
                lab.send_note(carrier(0, 0), control(HOUR_MS)),
                lab.send_note(carrier(0, 2), terms(Priority::Bulk, HOUR_MS)),
                lab.send(&stop, terms(Priority::Safety, HOUR_MS)),
                lab.send_all(members, Together::Atomic, control(HOUR_MS)),
            ];
            sends.iter().for_each(|sent| lab.expect_delivered(sent));
            lab.run_for(FORGOTTEN_AFTER);
            after(lab);
            lab.run_for(Span::secs(5));
        });
    }
}

#[test]
fn a_copy_that_lay_in_a_paused_node_does_not_run() {
    for paused in [node(0), node(1)] {
        with_copies(|lab| lab.pause(paused), |lab| lab.resume(paused));
    }
}

#[test]
fn nor_does_one_that_the_network_held_up() {
    let hold_up = |lab: &mut Lab| {
        let (client, slow) = (
            Ends::only([Peer::Client(lab.client)]),
            Conditions { delay: FORGOTTEN_AFTER, ..Conditions::PERFECT },
        );
        let (jam, until) = (lab.impair(client.clone(), client.rest(), true, slow), lab.now() + ms(500));
        lab.at(until, move |world| world.heal(jam));
    };
    with_copies(hold_up, |_| {});
}
