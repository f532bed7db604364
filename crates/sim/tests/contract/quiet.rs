//! The first messages over a link whose clock bound has widened for a minute. The zones' nodes talk only on demand.

use tidegate_proto::*;

use crate::lab::*;

const QUIET: Span = Span::secs(60);

/// One turn in the first zone sends these. Says of each whether it ran.
fn relay(lab: &mut Lab, onward: &[(Letter, Terms)]) -> Vec<bool> {
    let (first, letters) = (lab.note(carrier(0, 0)), onward.to_vec());
    lab.script(&first, move |turn, _| {
        for (letter, terms) in &letters {
            _ = turn.send([letter.clone()], Together::Independent, *terms);
        }
    });
    let sent = lab.send(&first, control(100));
    lab.expect_delivered(&sent);
    lab.run_for(Span::secs(2));
    onward.iter().map(|(letter, _)| lab.turn_of(letter).is_some()).collect()
}

fn relay_note(lab: &mut Lab, terms: Terms) -> bool {
    let note = lab.note(carrier(3, 0));
    relay(lab, &[(note, terms)])[0]
}

fn relay_stop(lab: &mut Lab, to: ActorId) -> bool {
    let stop = lab.stop(to);
    relay(lab, &[(stop, terms(Priority::Safety, 20))])[0]
}

#[test]
fn a_held_message_is_delivered_though_the_last_request_for_a_sample_was_lost() {
    in_lab(|lab| {
        assert!(relay_stop(lab, carrier(3, 0)));
        lab.run_for(QUIET);
        let cut = lab.partition([node(4)]);
        assert!(relay_stop(lab, carrier(3, 0)));
        lab.heal(cut);
        lab.run_for(QUIET);
        let held = lab.note(carrier(4, 0));
        assert_eq!(relay(lab, &[(held, window(60, 150))]), [true]);
    });
}

#[test]
fn a_stop_is_delivered_though_the_last_request_for_a_sample_was_lost() {
    in_lab(|lab| {
        assert!(relay_stop(lab, carrier(3, 0)));
        lab.run_for(QUIET);
        let cut = lab.partition([node(4)]);
        assert!(relay_stop(lab, carrier(3, 0)));
        lab.heal(cut);
        lab.run_for(QUIET);
        assert!(relay_stop(lab, carrier(4, 0)));
    });
}

#[test]
fn a_near_deadline_behind_a_far_one_gets_a_fresh_sample() {
    in_lab(|lab| {
        assert!(relay_note(lab, control(500)));
        lab.run_for(Span::secs(40));
        let (far, near) = (lab.note(carrier(3, 0)), lab.note(carrier(3, 1)));
        assert_eq!(relay(lab, &[(far, control(1_000)), (near, window(60, 150))]), [true; 2]);
    });
}
