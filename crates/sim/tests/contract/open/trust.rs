//! What a node takes on trust from an old key, a client or a clock.

use std::sync::Arc;

use tidegate_proto::*;
use tidegate_sim::{Conditions, Ends};

use super::is_delivered;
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
#[should_panic(expected = "known-27")]
fn clients_that_acknowledge_no_outcome_leave_room_for_another_key() {
    let delivered_beside = |clients: usize| {
        let mut lab = Lab::new(1, |setup| Arc::make_mut(&mut setup.cluster).settings.shard_memory = 1 << 20);
        let letter = lab.letter(Address::Actor(planner(0, 0)), TINY, 4);
        let crowd = Vec::from_iter(
            (0..clients).map(|_| Flooder(lab.add_client(Grant { operator: false, ..Grant::everything() }))),
        );
        let other = Flooder::new(&mut lab);
        let deaf = Ends::only(crowd.iter().map(|it| Peer::Client(it.0)));
        lab.impair(deaf.rest(), deaf, true, Conditions::CUT);
        for client in &crowd {
            client.send(&mut lab, 0, vec![letter.clone(); 500], Together::Independent, control(9_000));
            lab.run_for(ms(5));
        }
        other.send(&mut lab, 0, vec![letter; 10], Together::Independent, control(200));
        lab.run_for(ms(300));
        other.count(&lab, is_delivered)
    };
    assert_eq!(delivered_beside(1), 10);
    assert_eq!(delivered_beside(100), 10, "known-27");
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
