//! What a node takes on trust from a clock.

use tidegate_proto::*;

use crate::lab::*;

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
