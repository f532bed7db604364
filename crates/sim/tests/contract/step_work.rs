//! The work of one step, as the simulator counts it, does not grow with what a shard holds.

use std::sync::Arc;

use tidegate_proto::*;

use crate::{
    lab::*,
    puppet::{PLANNER, QUIET, STOP},
    slices::{Flooder, HOLDER, held},
};

/// Runs on, and wants no step to do more than this.
#[track_caller]
pub(crate) fn expect_steps_within(lab: &mut Lab, lasts: Span, most: u64) {
    lab.take_largest_step();
    lab.run_for(lasts);
    let largest = lab.take_largest_step();
    assert!(largest <= most, "{largest} units of work in one step");
}

/// Gives the planning shard of node 0 this many actors.
pub(crate) fn with_planners(count: u32, adjust: impl FnOnce(&mut Cluster)) -> Lab {
    let mut lab = Lab::new(1, |setup| {
        let spec = |slot| ActorSpec { name: format!("planner-{slot}"), actor_type: PLANNER };
        let mut cluster = cluster(NODES);
        cluster.shards[1].actors = (0..count).map(spec).collect();
        adjust(&mut cluster);
        setup.cluster = Arc::new(cluster);
    });
    lab.run_for(Span::secs(1));
    lab
}

fn beside_a_backlog(test: impl FnOnce(&mut Lab, Flooder)) {
    Lab::new(1, |_| {}).run(|lab| {
        let flooder = Flooder::new(lab);
        flooder.fill(lab, planner(0, 0), 30_000, |_| held(Span::secs(200)));
        test(lab, flooder);
    });
}

/// Each turn of the actor sends 100 of this letter.
fn fan_out(lab: &mut Lab, flooder: Flooder, from: ActorId, onward: Letter, count: usize, terms: Terms) {
    let order = lab.note(from);
    lab.script(&order, move |turn, _| _ = turn.send(vec![onward.clone(); 100], Together::Independent, terms));
    for _ in 0..count / 100 {
        flooder.send(lab, 0, vec![order.clone()], Together::Independent, control(500));
        lab.run_for(ms(10));
    }
    lab.run_for(ms(500));
}

#[test]
fn an_actor_retires_beside_a_backlog() {
    beside_a_backlog(|lab, flooder| {
        let (waits, order) = (lab.note(planner(0, 1)), lab.note(planner(0, 1)));
        let waits = flooder.send(lab, 7, vec![waits], Together::Independent, held(Span::secs(200)));
        lab.script(&order, |turn, _| turn.retire());
        flooder.send(lab, 0, vec![order], Together::Independent, control(100));
        expect_steps_within(lab, ms(300), 20_000);
        let retired = Outcome::Missed(Reason::Retired);
        assert_eq!(flooder.count(lab, |it| it.ticket == waits && it.outcome == retired), 1);
    });
}

#[test]
fn an_actor_retires_with_a_backlog() {
    beside_a_backlog(|lab, flooder| {
        let order = lab.note(planner(0, 0));
        lab.script(&order, |turn, _| turn.retire());
        flooder.send(lab, 0, vec![order], Together::Independent, control(100));
        let (mut left, mut largest) = (30_000, 0);
        assert!(lab.run_until(Span::secs(1), |world| {
            let shards = world.status(NodeId(0)).unwrap().shards;
            let now = shards.iter().map(|it| it.backlog).sum::<u64>().min(left);
            largest = largest.max(std::mem::replace(&mut left, now) - now);
            left == 0
        }));
        assert!(largest <= 2_000, "{largest} in one step");
        lab.run_for(Span::secs(1));
        assert_eq!(flooder.count(lab, |it| it.outcome == Outcome::Missed(Reason::Retired)), 30_000);
    });
}

#[test]
fn the_first_group_comes_to_a_backlog() {
    beside_a_backlog(|lab, _| {
        let members = vec![lab.note(planner(0, 1)), lab.note(planner(0, 2))];
        let group = lab.send_all(members, Together::Atomic, control(300));
        expect_steps_within(lab, ms(200), 20_000);
        lab.expect_delivered(&group);
    });
}

#[test]
fn the_first_long_turn_comes_to_a_backlog() {
    let one_worker = |cluster: &mut Cluster| cluster.settings.planning_workers = 1;
    with_planners(SLOTS, one_worker).run(|lab| {
        Flooder::new(lab).fill(lab, planner(0, 0), 30_000, |_| held(Span::secs(200)));
        let long = lab.work(planner(0, 1), ms(4), ms(3));
        let long = lab.send(&long, control(300));
        expect_steps_within(lab, ms(200), 20_000);
        lab.expect_delivered(&long);
    });
}

#[test]
fn the_largest_group_is_delivered() {
    with_planners(GROUP_MEMBERS_MAX as u32, |_| {}).run(|lab| {
        let flooder = Flooder::new(lab);
        let members = (0..GROUP_MEMBERS_MAX as u32).map(|slot| lab.note(planner(0, slot))).collect();
        let group = flooder.send(lab, 0, members, Together::Atomic, control(5_000));
        expect_steps_within(lab, Span::secs(3), 500_000);
        assert_eq!(flooder.delivered(lab, group), GROUP_MEMBERS_MAX);
    });
}

#[test]
fn followers_get_no_copy_of_a_wide_send_for_each_recipient() {
    with_planners(5_000, |_| {}).run(|lab| {
        let (order, onward) =
            (lab.note(planner(0, 0)), lab.letter(Address::Actor(planner(0, 0)), QUIET, 1_000));
        lab.script(&order, move |turn, _| {
            let letters =
                (0..5_000).map(|slot| Letter { to: Address::Actor(planner(0, slot)), ..onward.clone() });
            turn.send(letters, Together::Independent, terms(Priority::Bulk, 20_000));
        });
        let flooder = Flooder::new(lab);
        let before = lab.totals().bytes;
        let order = flooder.send(lab, 0, vec![order], Together::Independent, control(2_000));
        let counts = |lab: &mut Lab| {
            lab.run_for(Span::micros(200));
            flooder.delivered(lab, order) == 1
        };
        assert!((0..10_000).any(|_| counts(lab)));
        let bytes = lab.totals().bytes - before;
        assert!(bytes < 2_500_000, "{bytes} bytes had been sent when the turn counted");
    });
}

#[test]
fn a_checkpoint_shares_the_terms_of_timers() {
    Lab::new(1, |_| {}).run(|lab| {
        for turn_number in 0..50 {
            let order = lab.note(planner(0, 0));
            lab.script(&order, move |turn, _| {
                for key in turn_number * 400..(turn_number + 1) * 400 {
                    turn.set_timer(key, Span::secs(3_000), Span::ZERO, QUIET, vec![0; 4].into());
                    turn.set_timer_deadline(Span::secs(1));
                }
            });
            let order = lab.send(&order, control(500));
            lab.expect_delivered(&order);
        }
        lab.run_for(Span::secs(1));
        let flooder = Flooder::new(lab);
        // Enough for several checkpoints.
        for _ in 0..2_000 {
            let letter = lab.letter(Address::Actor(planner(0, 1)), QUIET, 15_000);
            let waits = Terms { release: ms(50), ..terms(Priority::Normal, 1_000) };
            flooder.send(lab, 0, vec![letter], Together::Independent, waits);
            expect_steps_within(lab, ms(3), 100_000);
        }
    });
}

#[test]
fn a_new_leader_takes_on_its_commands_to_one_gateway() {
    Lab::new(1, |_| {}).run(|lab| {
        let (gateway, command) = (lab.attach_gateway(), lab.command());
        let terms = Terms { release: Span::secs(8), ..control(10_000) };
        let flooder = Flooder::new(lab);
        fan_out(lab, flooder, carrier(0, 0), command, 20_000, terms);
        lab.kill(node(0));
        expect_steps_within(lab, ms(500), 200_000);
        lab.run_for(Span::secs(9));
        assert_eq!(lab.handed_to(gateway).len(), 20_000);
    });
}

#[test]
fn an_actors_stop_does_not_bring_on_its_shards_sends_and_nothing_earlier_follows_it() {
    Lab::new(1, |setup| setup.hardware.wake_latency = Span::micros(500)).run(|lab| {
        let (flooder, filler, earlier) =
            (Flooder::new(lab), lab.note(carrier(3, 0)), lab.note(carrier(3, 1)));
        // They stay at their sender, since the other zone does not answer.
        (3..6).for_each(|number| lab.pause(node(number)));
        let patient = terms(Priority::Control, 60_000);
        fan_out(lab, flooder, carrier(0, 0), Letter { kind: QUIET, ..filler }, 20_000, patient);
        let (order, trigger) = (lab.note(carrier(0, 1)), lab.stop(carrier(0, 1)));
        lab.relay(&order, &earlier, patient);
        let order = lab.send(&order, control(100));
        lab.expect_delivered(&order);
        let (stop, later) = (lab.letter(earlier.to, STOP, 4), lab.note(carrier(3, 1)));
        lab.relay(&trigger, &stop, terms(Priority::Safety, 2_000));
        lab.kill(node(0));
        let trigger = lab.send(&trigger, terms(Priority::Safety, 100));
        expect_steps_within(lab, ms(300), 200_000);
        lab.expect_delivered(&trigger);
        let order = lab.note(carrier(0, 1));
        lab.relay(&order, &later, patient);
        lab.send(&order, control(100));
        (3..6).for_each(|number| lab.resume(node(number)));
        lab.run_for(Span::secs(10));
        let (stop, earlier) = (lab.turn_of(&stop).unwrap(), lab.turn_of(&earlier));
        assert!(earlier.is_none_or(|it| it.ended <= stop.started));
        assert!(lab.turn_of(&later).is_some());
    });
}

/// Sends a control message behind its sender's bulk, which is released within 5 s.
fn behind_bulk(deadline_ms: i64, test: impl FnOnce(&mut Lab, Flooder, Ticket)) {
    Lab::new(1, |_| {}).run(|lab| {
        let flooder = Flooder::new(lab);
        for _ in 0..100 {
            let letters = vec![lab.letter(Address::Actor(planner(0, 0)), QUIET, 4); 200];
            let terms = Terms { release: Span::secs(5), ..held(Span::secs(200)) };
            flooder.send(lab, HOLDER, letters, Together::Independent, terms);
            lab.run_for(ms(10));
        }
        lab.run_for(ms(300));
        let letter = lab.note(planner(0, 0));
        let ticket = flooder.send(lab, HOLDER, vec![letter], Together::Independent, control(deadline_ms));
        expect_steps_within(lab, ms(300), 150_000);
        test(lab, flooder, ticket);
    });
}

#[test]
fn a_control_message_takes_its_senders_bulk_along() {
    behind_bulk(20_000, |lab, flooder, ticket| {
        lab.run_for(Span::secs(10));
        assert_eq!(flooder.delivered(lab, ticket), 1);
        assert_eq!(flooder.count(lab, |it| matches!(it.outcome, Outcome::Delivered(_))), 20_001);
    });
}

#[test]
fn and_does_so_again_under_the_next_leader() {
    behind_bulk(20_000, |lab, flooder, ticket| {
        lab.kill(node(0));
        expect_steps_within(lab, ms(500), 200_000);
        lab.run_for(Span::secs(10));
        assert_eq!(flooder.delivered(lab, ticket), 1);
    });
}

#[test]
fn but_is_refused_if_there_is_no_time_for_that() {
    behind_bulk(5_050, |lab, flooder, ticket| {
        assert_eq!(
            flooder.count(lab, |it| it.ticket == ticket && matches!(it.outcome, Outcome::Refused(_))),
            1
        );
        lab.run_for(Span::secs(10));
        assert_eq!(flooder.count(lab, |it| matches!(it.outcome, Outcome::Delivered(_))), 20_000);
    });
}
