//! What a flood of bulk leaves to more urgent work.

use tidegate_proto::*;

use crate::{
    lab::*,
    open::{has_expired, is_delivered, is_overloaded},
    puppet::{BUSY, QUIET},
    ruled_backlogs::{send, under},
    slices::{Flooder, held},
    step_work::expect_steps_within,
};

#[test]
fn large_control_messages_pass_a_flood_of_bulk() {
    let delivered_beside = |per_ms: usize, priority: Priority| {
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
                terms(priority, 2_000),
            );
            if (200..1_200).contains(&round) && round % 100 == 0 {
                urgent.send(&mut lab, 0, vec![large.clone()], Together::Independent, control(300));
            }
            lab.run_for(ms(1));
        }
        assert!(flooder.count(&lab, is_delivered) > 500, "the log stood still");
        urgent.count(&lab, is_delivered)
    };
    assert_eq!(delivered_beside(2, Priority::Bulk), 10);
    assert_eq!(delivered_beside(40, Priority::Bulk), 10);
    assert_eq!(delivered_beside(40, Priority::Normal), 10);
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
    assert_eq!(urgent.count(&lab, is_overloaded), 0);
}

#[test]
fn an_unread_reply_expires_without_a_look_at_all_the_others() {
    let mut lab = Lab::new(1, |setup| setup.checks_invariants = false);
    let flooder = Flooder::new(&mut lab);
    lab.journal(flooder.0).holds_commands = true;
    let reply = lab.letter(Address::Client { client: flooder.0, sender: 0 }, QUIET, 4);
    let question = lab.note(carrier(0, 0));
    lab.script(&question, move |turn, _| {
        turn.send(vec![reply.clone(); 200], Together::Independent, terms(Priority::Normal, 3_000));
    });
    for _ in 0..250 {
        flooder.send(&mut lab, 0, vec![question.clone()], Together::Independent, control(500));
        lab.run_for(ms(10));
    }
    expect_steps_within(&mut lab, ms(200), 30_000);
    expect_steps_within(&mut lab, ms(500), 30_000);
}

/// The bulk groups have a release, so that none can run ahead of its booking, as on a node that is kept busy.
fn beside_booked_bulk() -> (Lab, Flooder) {
    let mut lab = Lab::new(1, |_| {});
    let (flooder, urgent) = (Flooder::new(&mut lab), Flooder::new(&mut lab));
    for round in 0..400 {
        let bulk = Terms { release: ms(3_000 - 2 * round), ..terms(Priority::Bulk, 6_000 - 2 * round) };
        send_group(&mut lab, &flooder, planner(2, 0), bulk);
        lab.run_for(ms(2));
    }
    lab.run_for(ms(1_200));
    (lab, urgent)
}

#[test]
fn a_flood_of_bulk_groups_leaves_gaps_for_control_groups() {
    let (mut lab, urgent) = beside_booked_bulk();
    for at in 0..5 {
        send_group(&mut lab, &urgent, carrier(1, 0), window(2_700 + 100 * at, 3_000 + 100 * at));
    }
    lab.run_for(Span::secs(5));
    assert_eq!(
        (
            urgent.count(&lab, is_delivered),
            urgent.count(&lab, |it| matches!(it.outcome, Outcome::Refused(_)))
        ),
        (10, 0),
        "strain-11"
    );
}

#[test]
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

#[test]
fn no_new_bulk_group_is_taken_while_a_control_group_finds_no_room() {
    let (mut lab, urgent) = beside_booked_bulk();
    let late = Flooder::new(&mut lab);
    let members = [carrier(0, 0), carrier(1, 0)].map(|to| lab.work(to, ms(150), ms(150)));
    urgent.send(&mut lab, 0, members.into(), Together::Atomic, window(2_700, 3_400));
    for wait in [100, 5_000] {
        lab.run_for(ms(wait));
        send_group(&mut lab, &late, planner(2, 0), terms(Priority::Bulk, 9_000));
    }
    lab.run_for(Span::secs(1));
    let is_refused = |it: &Report| matches!(it.outcome, Outcome::Refused(_));
    assert_eq!((late.count(&lab, is_refused), late.count(&lab, is_delivered)), (2, 2));
    assert_eq!(urgent.count(&lab, is_delivered), 2);
}

/// A planner of node 0 replies to one of node 3, while this node is short of processor time.
fn refused_replies(short: NodeId) -> usize {
    let mut lab = Lab::new(1, |_| {});
    let (flooder, asker, asked) = (Flooder::new(&mut lab), planner(3, 0), planner(0, 0));
    let (order, question, reply) = (lab.note(asker), lab.note(asked), lab.note(asker));
    lab.relay(&order, &question, control(200));
    lab.relay(&question, &reply, terms(Priority::Normal, 200));
    for _ in 0..100 {
        lab.deny_rest(short, 2);
        flooder.send(&mut lab, 0, vec![order.clone(); 12], Together::Independent, control(200));
        lab.run_for(ms(10));
    }
    lab.run_for(Span::secs(5));
    let reports = lab.reports_to(asked);
    let refused = reports.iter().filter(|it| matches!(it.2, Outcome::Refused(Reason::Overloaded { .. })));
    refused.count()
}

#[test]
fn a_node_that_is_short_of_time_sends_every_reply_to_an_actor() {
    assert_eq!(refused_replies(NodeId(0)), 0);
}

#[test]
fn a_node_that_is_short_of_time_takes_every_reply_to_its_actors() {
    assert_eq!(refused_replies(NodeId(3)), 0, "strain-8");
}

#[test]
fn a_large_bulk_message_that_a_flood_starves_holds_up_no_large_control() {
    let mut lab = Lab::new(1, |setup| setup.hardware.sync_latency = ms(2));
    let [flooder, heavy, urgent] = [(); 3].map(|()| Flooder::new(&mut lab));
    let [small, huge, large] = [(0, 12_000), (2, 1_000_000), (1, 60_000)]
        .map(|(slot, bytes)| lab.letter(Address::Actor(carrier(0, slot)), QUIET, bytes));
    for round in 0..2_200 {
        flooder.send(
            &mut lab,
            0,
            vec![small.clone(); 8],
            Together::Independent,
            terms(Priority::Normal, 2_000),
        );
        if round % 500 == 0 {
            heavy.send(&mut lab, 0, vec![huge.clone()], Together::Independent, terms(Priority::Bulk, 5_000));
        }
        if (200..1_200).contains(&round) && round % 100 == 0 {
            urgent.send(&mut lab, 0, vec![large.clone()], Together::Independent, control(900));
        }
        lab.run_for(ms(1));
    }
    assert_eq!(urgent.count(&lab, is_delivered), 10, "waiters-7");
}

#[test]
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
    assert_eq!(expired_beside("fail"), 0);
}

/// About 210,000 messages wait in one shard for a common release, or for a rule until they expire together.
fn expect_short_steps_in_a_full_shard(senders: u32, name: &str) {
    let mut lab = under("requires = { message = 'leave', after = 'retire' }", Span::micros(20));
    let flooders = [(); 4].map(|()| Flooder::new(&mut lab));
    for round in 0..650 {
        let (slot, gone) = (round % 4, i64::from(round) * 10);
        let release = if name == "enter" { ms(7_000 - gone) } else { Span::ZERO };
        let terms = Terms { release, ..control(16_000 - gone) };
        let letter = lab.letter(Address::Actor(carrier(0, slot)), Kind(name_hash(name)), 4);
        for sender in (0..400).map(|at| (round * 400 + at) % senders) {
            flooders[slot as usize].send(
                &mut lab,
                sender,
                vec![letter.clone()],
                Together::Independent,
                terms,
            );
        }
        expect_steps_within(&mut lab, ms(10), 30_000);
    }
    assert!(lab.status(NodeId(0)).unwrap().counters.peak_backlog > 200_000);
    (0..105).for_each(|_| expect_steps_within(&mut lab, ms(100), 30_000));
}

#[test]
fn a_full_shard_empties_in_short_steps() {
    expect_short_steps_in_a_full_shard(1, "enter");
}

#[test]
fn a_full_shard_of_as_many_senders_empties_in_short_steps() {
    expect_short_steps_in_a_full_shard(u32::MAX, "enter");
}

#[test]
fn a_full_shard_expires_in_short_steps() {
    expect_short_steps_in_a_full_shard(1, "leave");
}

#[test]
fn brief_groups_that_lie_far_apart_leave_room_for_a_long_one() {
    let mut lab = Lab::new(1, |_| {});
    let (steady, other) = (Flooder::new(&mut lab), Flooder::new(&mut lab));
    for at in 0..24 {
        send_group(&mut lab, &steady, carrier(0, 2), window(300 + 200 * at, 1_300 + 200 * at));
    }
    lab.run_for(ms(100));
    let members = [0, 2].map(|slot| lab.work(carrier(0, slot), ms(50), ms(1)));
    let normal = Terms { release: ms(100), ..terms(Priority::Normal, 2_000) };
    let ticket = other.send(&mut lab, 0, members.into(), Together::Atomic, normal);
    lab.run_for(Span::secs(3));
    assert_eq!(other.delivered(&lab, ticket), 2);
}
