//! Bulk that shuts control out, and accepted messages that miss with no fault.

use tidegate_proto::*;

use crate::{floods::beside_booked_bulk, lab::*, slices::Flooder};

#[test]
#[should_panic(expected = "turns-9")]
fn a_pause_for_hangs_makes_no_accepted_message_miss() {
    let (mut lab, actor) = (Lab::new(1, |_| {}), carrier(0, 2));
    let other = Flooder::new(&mut lab);
    let accepted = lab.send_note(actor, window(800, 1_000));
    lab.await_acceptance(&accepted);
    for _ in 0..3 {
        let hung = lab.work(actor, Span::micros(20), Span::secs(36_000));
        other.send(&mut lab, 0, vec![hung], Together::Independent, control(100));
        lab.run_for(ms(150));
    }
    let outcome = lab.outcome(&accepted);
    assert!(matches!(outcome, Outcome::Delivered(_)), "turns-9: {outcome:?}");
}

#[test]
#[should_panic(expected = "strain-11")]
fn a_flood_of_bulk_groups_leaves_room_for_a_long_control_group() {
    let (mut lab, urgent) = beside_booked_bulk();
    let mut send_to = |first| {
        let members = [first, carrier(1, 0)].map(|to| lab.work(to, ms(40), ms(40)));
        urgent.send(&mut lab, 0, members.into(), Together::Atomic, window(2_700, 3_400))
    };
    let tickets = [send_to(carrier(2, 0)), send_to(carrier(0, 0))];
    lab.run_for(Span::secs(5));
    assert_eq!(urgent.delivered(&lab, tickets[0]), 2);
    assert_eq!(urgent.delivered(&lab, tickets[1]), 2, "strain-11");
}
