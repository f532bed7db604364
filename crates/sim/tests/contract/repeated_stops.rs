//! A stop is repeated quickly, whatever its stream has been through.

use tidegate_proto::*;
use tidegate_sim::{Conditions, Ends};

use crate::{brakes::*, lab::*, puppet::*};

/// Its first copies are lost.
#[track_caller]
fn expect_brake_by_a_repeat(quay: &mut Quay<'_>) {
    let button = Peer::Client(quay.lab.client);
    let fade = quay.lab.mute([button]);
    let (stop, _) = quay.press(STOP);
    quay.lab.run_for(ms(4));
    quay.lab.heal(fade);
    quay.lab.run_for(ms(50));
    let braked = quay.braked_after(stop.at);
    assert!(braked.is_some_and(|it| it <= ms(20)), "{braked:?}");
}

fn with_one_replica(test: impl Fn(&mut Quay<'_>)) {
    with_trips(|quay| {
        let cut = [0, 1].map(|away| quay.lab.partition([node(away)]));
        test(quay);
        cut.into_iter().for_each(|cut| quay.lab.heal(cut));
        quay.lab.run_for(Span::secs(12));
    });
}

#[test]
fn a_stop_is_repeated_although_an_earlier_one_is_unconfirmed() {
    with_one_replica(|quay| {
        for _ in 0..4 {
            expect_brake_by_a_repeat(quay);
            quay.lab.run_for(ms(1_030));
        }
    });
}

#[test]
fn a_stop_trips_behind_any_amount_of_unanswered_safety_messages() {
    for count in [10, 800] {
        with_one_replica(|quay| {
            for _ in 0..count {
                let other = quay.lab.letter(Address::Actor(carrier(0, 1)), STOP, 7_000);
                quay.lab.send(&other, terms(Priority::Safety, 9_000));
                quay.lab.run_for(Span::micros(500));
            }
            quay.lab.run_for(ms(500));
            expect_brake_by_a_repeat(quay);
        });
    }
}

#[test]
fn so_it_does_between_them() {
    with_one_replica(|quay| {
        let others = |quay: &mut Quay<'_>| {
            for _ in 0..100 {
                let other = quay.lab.letter(Address::Actor(carrier(0, 1)), STOP, 7_000);
                quay.lab.send(&other, terms(Priority::Safety, 9_000));
            }
        };
        let button = Peer::Client(quay.lab.client);
        others(quay);
        quay.lab.run_for(ms(500));
        let fade = quay.lab.mute([button]);
        let (stop, _) = quay.press(STOP);
        others(quay);
        quay.lab.run_for(ms(4));
        quay.lab.heal(fade);
        quay.lab.run_for(ms(50));
        assert!(quay.braked_after(stop.at).is_some_and(|it| it <= ms(20)));
    });
}

#[test]
fn the_wait_for_a_clock_sample_makes_no_trip_late() {
    with_trips(|quay| {
        let button = Peer::Client(quay.lab.client);
        let ends = Ends::only([button]);
        let radio =
            quay.lab.impair(ends.rest(), ends, false, Conditions { delay: ms(8), ..Conditions::PERFECT });
        quay.lab.run_for(Span::secs(20));
        quay.lab.pause(button);
        quay.lab.run_for(Span::secs(30));
        quay.lab.resume(button);
        let (stop, _) = quay.press(STOP);
        quay.lab.run_for(ms(200));
        quay.lab.heal(radio);
        let braked = quay.braked_after(stop.at);
        assert!(braked.is_some_and(|it| it <= ms(20)), "{braked:?}");
    });
}
