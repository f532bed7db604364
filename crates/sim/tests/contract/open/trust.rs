//! What a node takes on trust from an old key or a clock.

use tidegate_proto::*;

use crate::{brakes::*, lab::*, puppet::*, slices::Flooder};

#[test]
#[should_panic(expected = "admitted-22")]
fn a_stop_button_s_key_from_before_grants_had_kinds_cannot_resume() {
    let mut lab = quay_lab(|_| {}, 1, true);
    // A grant of 0.3.0 ends before its kinds, so it is read with the default.
    let old = Grant {
        operator: false,
        endpoints: Some(Vec::new()),
        kinds: Kinds::default(),
        ..Grant::everything()
    };
    let button = Flooder(lab.add_client(old));
    lab.run_for(ms(500));
    let [stops, resumes] = [STOP, RESUME].map(|kind| {
        let letter = lab.letter(Address::Actor(MACHINE), kind, 4);
        let ticket =
            button.send(&mut lab, 0, vec![letter], Together::Independent, terms(Priority::Safety, 200));
        lab.run_for(ms(300));
        button.delivered(&lab, ticket)
    });
    assert_eq!(stops, 1);
    assert_eq!(resumes, 0, "admitted-22");
}

#[test]
#[should_panic(expected = "known-8")]
fn a_message_that_a_frozen_clock_made_late_is_not_delivered() {
    let mut lab = Lab::new(1, |_| {});
    let sent = lab.send_note(carrier(0, 0), window(300, 400));
    lab.await_acceptance(&sent);
    for number in 0..3 {
        lab.pause(node(number));
        lab.set_drift(node(number), Some(-999_000.0));
    }
    lab.run_for(Span::secs(1));
    for number in 0..3 {
        lab.set_drift(node(number), None);
        lab.resume(node(number));
    }
    lab.run_for(Span::secs(5));
    let ran_after = lab.turn_of(&sent.letters[0]).map(|turn| turn.ended - sent.at);
    assert_eq!(ran_after, None, "known-8");
}
