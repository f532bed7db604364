//! Very many of a shard's sends fail together.

use std::sync::{
    Arc,
    atomic::{AtomicUsize, Ordering::Relaxed},
};

use tidegate_proto::*;

use crate::{
    lab::*,
    puppet::QUIET,
    slices::Flooder,
    step_work::{expect_steps_within, with_planners},
};

const SENDERS: u32 = 100;
const EACH: usize = 200;

/// Has each of the senders send to a zone that is paused, and then one control message elsewhere. A report takes 2 µs.
fn send_to_a_paused_zone(lab: &mut Lab, each: usize, terms: Terms) {
    let (flooder, onward) = (Flooder::new(lab), lab.letter(Address::Actor(planner(3, 0)), QUIET, 4));
    (3..6).for_each(|number| lab.pause(node(number)));
    lab.script_report(&onward, |turn, _| turn.clock().spend(Span::micros(2)));
    let (order, urgent) = (lab.note(planner(0, 0)), lab.note(planner(1, 0)));
    lab.script(&order, move |turn, _| {
        turn.send(vec![onward.clone(); each], Together::Independent, terms);
        turn.send([urgent.clone()], Together::Independent, control(500));
    });
    let orders = (0..SENDERS).map(|slot| Letter { to: Address::Actor(planner(0, slot)), ..order.clone() });
    flooder.send(lab, 0, orders.collect(), Together::Independent, control(500));
}

#[test]
fn sends_that_could_not_all_be_reported_in_time_are_refused_the_lowest_priority_first() {
    with_planners(SENDERS, |_| {}).run(|lab| {
        send_to_a_paused_zone(lab, EACH, terms(Priority::Normal, 500));
        lab.run_for(Span::secs(1));
        assert_eq!(lab.history(planner(1, 0)).body.len(), 1 + SENDERS as usize);
        let mut unconfirmed = 0;
        for actor in (0..SENDERS).map(|slot| planner(0, slot)) {
            let (sent, reports) = (lab.history(actor).body[1].started, lab.reports_to(actor));
            let last = reports.iter().map(|it| it.0).max().unwrap();
            assert!(
                reports.len() == EACH && last <= sent + ms(551),
                "{} until {:?}",
                reports.len(),
                last - sent
            );
            unconfirmed += reports.iter().filter(|it| matches!(it.2, Outcome::Unconfirmed { .. })).count();
        }
        assert!(unconfirmed > 4_000, "only {unconfirmed} were sent");
    });
}

#[test]
fn a_leader_gives_up_on_sends_with_a_far_deadline_in_slices() {
    with_planners(SENDERS, |_| {}).run(|lab| {
        send_to_a_paused_zone(lab, EACH, terms(Priority::Normal, 3_000));
        lab.run_for(ms(2_900));
        expect_steps_within(lab, Span::secs(1), 150_000);
        assert!((0..SENDERS).all(|slot| lab.reports_to(planner(0, slot)).len() == EACH));
    });
}

#[test]
fn and_still_reports_them_within_the_bound() {
    // The window would let all control messages leave, and few of the others.
    for (priority, each) in [(Priority::Normal, 400), (Priority::Control, 150), (Priority::Control, 400)] {
        with_planners(SENDERS, |cluster| cluster.settings.planning_workers = 1).run(|lab| {
            send_to_a_paused_zone(lab, each, terms(priority, 3_000));
            lab.run_for(Span::secs(4));
            for actor in (0..SENDERS).map(|slot| planner(0, slot)) {
                let (sent, reports) = (lab.history(actor).body[1].started, lab.reports_to(actor));
                let last = reports.iter().map(|it| it.0).max().unwrap() - sent;
                assert!(
                    reports.len() == each && last <= ms(3_056),
                    "{priority:?}: {} until {last:?}",
                    reports.len()
                );
            }
        });
    }
}

#[test]
fn a_burst_that_waits_to_hear_of_its_shard_is_all_delivered_soon() {
    with_planners(SENDERS, |_| {}).run(|lab| {
        send_to_a_paused_zone(lab, EACH, terms(Priority::Control, 9_000));
        (3..6).for_each(|number| lab.resume(node(number)));
        let has_all = |world: &mut tidegate_sim::World| {
            world.status(NodeId(3)).unwrap().counters.delivered[Priority::Control as usize] as usize
                >= SENDERS as usize * EACH
        };
        assert!(lab.run_until(ms(100), has_all));
    });
}

#[test]
#[should_panic(expected = "overload-4")]
fn sends_that_a_zone_accepted_before_it_fell_silent_are_reported_within_the_bound() {
    with_planners(SENDERS, |cluster| cluster.settings.planning_workers = 1).run(|lab| {
        send_to_a_paused_zone(lab, 400, window(2_000, 3_000));
        (3..6).for_each(|number| lab.resume(node(number)));
        lab.run_for(ms(1_500));
        (3..6).for_each(|number| lab.pause(node(number)));
        lab.run_for(Span::secs(3));
        for actor in (0..SENDERS).map(|slot| planner(0, slot)) {
            let (sent, reports) = (lab.history(actor).body[1].started, lab.reports_to(actor));
            let last = reports.iter().map(|it| it.0).max().unwrap() - sent;
            assert!(last <= ms(3_056), "overload-4: {} until {last:?}", reports.len());
        }
    });
}

#[test]
fn a_client_spreads_its_reports_and_what_it_has_refused_is_never_delivered() {
    // The zone comes back in the midst of the refusals, or after the deadline.
    for pause in [2_900, 4_000] {
        Lab::new(1, |_| {}).run(|lab| {
            let (flooder, target) = (Flooder::new(lab), planner(3, 0));
            (3..6).for_each(|number| lab.pause(node(number)));
            let (letter, runs) =
                (lab.letter(Address::Actor(target), QUIET, 4), Arc::new(AtomicUsize::new(0)));
            let (refusable, counted) = (lab.note(planner(3, 1)), runs.clone());
            lab.script(&refusable, move |_, _| _ = counted.fetch_add(1, Relaxed));
            let mut letters = vec![letter; 30_000];
            letters[8_000] = refusable.clone();
            flooder.send(lab, 0, letters, Together::Independent, terms(Priority::Bulk, 3_000));
            let later = vec![lab.note(planner(3, 1))];
            let later = flooder.send(lab, 0, later, Together::Independent, terms(Priority::Bulk, 9_000));
            lab.run_for(ms(pause));
            let refused = |it: &Report| matches!(it.outcome, Outcome::Refused(_));
            assert_eq!(flooder.count(lab, |it| it.to == refusable.to && refused(it)), 1);
            let times: Vec<_> = lab.journal(flooder.0).reports.iter().map(|it| it.0).collect();
            assert!(times.windows(8_000).all(|it| it[7_999] - it[0] >= ms(10)), "too many came together");
            (3..6).for_each(|number| lab.resume(node(number)));
            lab.run_for(Span::secs(6));
            assert_eq!(flooder.count(lab, |it| it.outcome.is_final()), 30_001);
            assert_eq!((flooder.delivered(lab, later), runs.load(Relaxed)), (1, 0));
        });
    }
}

#[test]
fn a_frame_with_messages_that_a_client_has_refused_still_brings_the_others() {
    Lab::new(1, |_| {}).run(|lab| {
        let (flooder, target) = (Flooder::new(lab), planner(3, 0));
        (3..6).for_each(|number| lab.pause(node(number)));
        // The first keeps the stream from simply moving past those behind it.
        let mut send = |count, deadline| {
            let letters = vec![lab.letter(Address::Actor(target), QUIET, 4); count];
            flooder.send(lab, 0, letters, Together::Independent, terms(Priority::Bulk, deadline))
        };
        let (_, _, last) = (send(8_000, 1_000), send(20_000, 700), send(1, 1_000));
        lab.run_for(ms(650));
        assert!(flooder.count(lab, |it| matches!(it.outcome, Outcome::Refused(_))) > 1_000);
        (3..6).for_each(|number| lab.resume(node(number)));
        lab.run_for(Span::secs(1));
        let malformed = lab.nodes().map(|it| lab.status(it).unwrap().counters.malformed_envelopes);
        assert_eq!((malformed.sum::<u64>(), flooder.delivered(lab, last)), (0, 1));
    });
}
