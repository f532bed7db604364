//! Bulk that shuts control out, and accepted messages that miss with no fault.

use tidegate_proto::*;

use super::{has_expired, is_delivered, is_overloaded};
use crate::{
    lab::*,
    puppet::{BUSY, QUIET},
    ruled_backlogs::{send, under},
    slices::{Flooder, held},
};

/// A rule holds 1 s of bulk, which is due in 3 s, at carrier 0. Gives a second client, 100 ms into that time.
fn beside_held_bulk() -> (Lab, Flooder) {
    let mut lab = under("requires = { message = 'work', after = 'enter' }", Span::micros(20));
    let (flooder, urgent) = (Flooder::new(&mut lab), Flooder::new(&mut lab));
    send(&mut lab, &flooder, carrier(0, 1), "enter", control(100));
    for at in 0..10_000 {
        send(&mut lab, &flooder, carrier(0, 0), "work", terms(Priority::Bulk, 3_000 - at / 100));
        if at % 100 == 99 {
            lab.run_for(ms(1));
        }
    }
    (lab, urgent)
}

#[test]
fn bulk_that_waits_for_a_rule_leaves_an_idle_shard_open_to_control() {
    let (mut lab, urgent) = beside_held_bulk();
    for _ in 0..56 {
        send(&mut lab, &urgent, carrier(0, 1), "leave", control(100));
        lab.run_for(ms(50));
    }
    assert!(urgent.count(&lab, is_delivered) >= 20, "control did not pass at first");
    assert_eq!(urgent.count(&lab, is_overloaded), 0, "strain-1");
}

#[test]
fn bulk_that_a_rule_frees_late_takes_no_time_from_accepted_control() {
    let (mut lab, urgent) = beside_held_bulk();
    lab.run_for(ms(100));
    send(&mut lab, &urgent, carrier(0, 0), "enter", window(2_200, 2_700));
    (0..2_000).for_each(|_| _ = send(&mut lab, &urgent, carrier(0, 1), "work", window(2_300, 2_850)));
    lab.run_for(Span::secs(3));
    assert_eq!(urgent.count(&lab, has_expired), 0, "strain-2");
}

#[test]
fn large_control_messages_pass_a_flood_of_bulk() {
    let delivered_beside = |per_ms: usize| {
        let mut lab = Lab::new(1, |setup| setup.hardware.sync_latency = ms(8));
        let (flooder, urgent) = (Flooder::new(&mut lab), Flooder::new(&mut lab));
        let bulk = lab.letter(Address::Actor(carrier(0, 0)), QUIET, 1_000);
        let large = lab.letter(Address::Actor(carrier(0, 1)), QUIET, 60_000);
        for round in 0..1_500 {
            flooder.send(
                &mut lab,
                0,
                vec![bulk.clone(); per_ms],
                Together::Independent,
                terms(Priority::Bulk, 2_000),
            );
            if (200..1_200).contains(&round) && round % 100 == 0 {
                urgent.send(&mut lab, 0, vec![large.clone()], Together::Independent, control(300));
            }
            lab.run_for(ms(1));
        }
        assert!(flooder.count(&lab, is_delivered) > 500, "the log stood still");
        urgent.count(&lab, is_delivered)
    };
    assert_eq!(delivered_beside(2), 10);
    assert_eq!(delivered_beside(40), 10, "strain-5");
}

fn send_group(lab: &mut Lab, by: &Flooder, partner: ActorId, terms: Terms) {
    let members = [carrier(0, 0), partner].map(|to| lab.letter(Address::Actor(to), BUSY, 4));
    by.send(lab, 0, members.into(), Together::Atomic, terms);
}

#[test]
fn bulk_groups_that_are_booked_far_ahead_leave_room_for_control_groups() {
    let mut lab = Lab::new(1, |_| {});
    let (flooder, urgent) = (Flooder::new(&mut lab), Flooder::new(&mut lab));
    for _ in 0..1_200 {
        send_group(&mut lab, &flooder, planner(2, 0), held(Span::secs(3_000)));
        lab.run_for(ms(2));
    }
    lab.run_for(ms(500));
    for _ in 0..5 {
        send_group(&mut lab, &urgent, carrier(1, 0), control(500));
        lab.run_for(ms(100));
    }
    assert_eq!(urgent.count(&lab, is_overloaded), 0, "strain-6");
}

#[test]
#[should_panic(expected = "strain-8")]
fn a_node_that_is_short_of_time_refuses_no_reply_to_an_actor() {
    let mut lab = Lab::new(1, |_| {});
    let (flooder, asker, asked) = (Flooder::new(&mut lab), planner(3, 0), planner(0, 0));
    let (order, question, reply) = (lab.note(asker), lab.note(asked), lab.note(asker));
    lab.relay(&order, &question, control(200));
    lab.relay(&question, &reply, terms(Priority::Normal, 200));
    for _ in 0..100 {
        lab.deny_rest(NodeId(0), 2);
        flooder.send(&mut lab, 0, vec![order.clone(); 12], Together::Independent, control(200));
        lab.run_for(ms(10));
    }
    lab.run_for(Span::secs(5));
    let reports = lab.reports_to(asked);
    let refused = reports.iter().filter(|it| matches!(it.2, Outcome::Refused(Reason::Overloaded { .. })));
    assert_eq!(refused.count(), 0, "strain-8");
}

#[test]
#[should_panic(expected = "streams-2")]
fn a_handler_s_errors_make_no_other_accepted_message_miss() {
    let expired_beside = |tenth: &str| {
        let mut lab = under("requires = { message = 'leave', after = 'enter' }", Span::micros(20));
        let flooder = Flooder::new(&mut lab);
        for at in 0..8_000 {
            let name = if at > 2_000 && at % 10 == 9 { tenth } else { "work" };
            send(&mut lab, &flooder, planner(0, 0), name, control(500));
            if at % 100 == 99 {
                lab.run_for(ms(1));
            }
        }
        lab.run_for(Span::secs(1));
        flooder.count(&lab, has_expired)
    };
    assert_eq!(expired_beside("work"), 0);
    assert_eq!(expired_beside("fail"), 0, "streams-2");
}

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
