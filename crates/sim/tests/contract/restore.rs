//! Zones that are restored from backups of different moments.

use std::ops::Range;

use tidegate_proto::*;
use tidegate_sim::DiskImage;

use crate::{lab::*, puppet::*};

const SENDER: ActorId = ActorId { shard: ShardId(0), slot: 0 };

pub(crate) fn back_up(lab: &mut Lab, nodes: Range<u32>) -> Vec<(NodeId, DiskImage)> {
    nodes.clone().for_each(|number| lab.kill(node(number)));
    let copies: Vec<_> = nodes.map(NodeId).map(|node| (node, lab.copy_disk(node))).collect();
    restore(lab, &copies);
    copies
}

pub(crate) fn restore(lab: &mut Lab, copies: &[(NodeId, DiskImage)]) {
    copies.iter().for_each(|(node, copy)| lab.replace_disk(*node, copy.clone()));
    copies.iter().for_each(|(node, _)| lab.restart(*node));
    // The answers to the lab's old client have lost their numbers too.
    lab.client = lab.add_client(Grant::everything());
    lab.await_settled(Span::secs(10));
    lab.run_for(Span::secs(2));
}

/// Has the sender send these at once, and gives what it is told of them.
fn relay(lab: &mut Lab, letters: &[Letter]) -> Vec<Outcome> {
    let (trigger, letters, told) = (lab.note(SENDER), letters.to_vec(), lab.reports_to(SENDER).len());
    let terms = Terms { report_success: true, ..control(300) };
    lab.script(&trigger, move |turn, _| _ = turn.send(letters.clone(), Together::Independent, terms));
    lab.send(&trigger, control(500));
    lab.run_for(ms(600));
    lab.reports_to(SENDER).into_iter().skip(told).map(|(.., outcome)| outcome).collect()
}

fn count_delivered(outcomes: &[Outcome]) -> usize {
    let is_clear = |it: &Outcome| matches!(it, Outcome::Delivered(_) | Outcome::Refused(Reason::Restored));
    assert!(outcomes.iter().all(is_clear), "{outcomes:?}");
    outcomes.iter().filter(|it| matches!(it, Outcome::Delivered(_))).count()
}

#[test]
fn a_sender_that_is_older_than_its_receiver_is_told_only_of_turns_that_ran_and_goes_on() {
    // The burst ends below the receiver's floor, among its outcomes, or past its end.
    for burst in [1, 25, 40] {
        let (mut lab, target) = (Lab::new(1, |_| {}), planner(3, 0));
        let notes = |lab: &mut Lab, count| (0..count).map(|_| lab.note(target)).collect::<Vec<_>>();
        let backup = back_up(&mut lab, 0..3);
        for _ in 0..2 {
            for _ in 0..3 {
                let letters = notes(&mut lab, 10);
                relay(&mut lab, &letters);
            }
            restore(&mut lab, &backup);
            for (count, least) in [(burst, 0), (5, 5)] {
                let (letters, before) = (notes(&mut lab, count), lab.history(target).body.len());
                let told = relay(&mut lab, &letters);
                let ran = lab.history(target).body.len() - before;
                assert!(
                    told.len() == count && count_delivered(&told) == ran && ran >= least,
                    "{ran} ran: {told:?}"
                );
            }
        }
    }
}

/// The sender's zone has sent a planner ten notes since these copies, which say that they are copies.
fn send_after_a_backup() -> (Lab, Vec<(NodeId, DiskImage)>) {
    let mut lab = Lab::new(1, |_| {});
    let backup = copy(&mut lab, 0..3);
    let letters: Vec<_> = (0..10).map(|_| lab.note(planner(3, 0))).collect();
    assert_eq!(count_delivered(&relay(&mut lab, &letters)), 10);
    (lab, backup)
}

#[test]
fn a_sender_that_knows_of_its_loss_says_so_and_has_no_message_refused() {
    for is_cut_off_at_first in [false, true] {
        let (mut lab, backup) = send_after_a_backup();
        let cut = is_cut_off_at_first.then(|| cut_zones(&mut lab));
        restore(&mut lab, &backup);
        if let Some(cut) = cut {
            back_up(&mut lab, 0..3);
            lab.heal(cut);
            lab.run_for(Span::secs(5));
        }
        let mut troubles = lab.nodes().filter_map(|node| lab.observation(node)).flat_map(|it| it.troubles);
        assert!(troubles.any(|it| it.name == "shards_disagree"));
        drop(troubles);
        let letter = lab.note(planner(3, 0));
        assert_eq!(count_delivered(&relay(&mut lab, &[letter])), 1);
    }
}

fn disagree(lab: &Lab) -> bool {
    let mut troubles = lab.nodes().filter_map(|node| lab.observation(node)).flat_map(|it| it.troubles);
    troubles.any(|it| it.stands && it.name == "shards_disagree")
}

/// Copies that say that they are copies.
fn copy(lab: &mut Lab, nodes: Range<u32>) -> Vec<(NodeId, DiskImage)> {
    back_up(lab, nodes).into_iter().map(|(node, copy)| (node, copy.restored())).collect()
}

/// Has the sender send the far planner a note.
fn post(lab: &mut Lab, terms: Terms) -> Letter {
    let (trigger, letter) = (lab.note(SENDER), lab.note(planner(3, 0)));
    lab.relay(&trigger, &letter, terms);
    lab.send(&trigger, control(500));
    lab.run_for(ms(50));
    letter
}

#[test]
fn a_delivery_that_only_its_receiver_has_lost_is_a_trouble_until_it_is_released() {
    for (is_sender_restored, was_waiting) in [(false, false), (true, false), (true, true)] {
        let mut lab = Lab::new(1, |_| {});
        let waiting = was_waiting.then(|| post(&mut lab, window(8_000, 9_000)));
        lab.run_for(Span::secs(2));
        let mut copies = copy(&mut lab, 3..6);
        let letter = waiting.unwrap_or_else(|| post(&mut lab, control(300)));
        lab.run_for(Span::secs(10));
        assert!(lab.turn_of(&letter).is_some());
        if is_sender_restored {
            copies.extend(copy(&mut lab, 0..3));
        }
        restore(&mut lab, &copies);
        assert!(disagree(&lab), "{is_sender_restored} {was_waiting}");
        back_up(&mut lab, 0..6);
        lab.run_for(Span::secs(70));
        assert!(disagree(&lab));
        let client = lab.client;
        lab.release(client, planner(3, 0).shard, "shards");
        lab.run_for(Span::secs(4));
        assert!(!disagree(&lab));
        let copies = copy(&mut lab, 0..6);
        restore(&mut lab, &copies);
        assert!(!disagree(&lab));
    }
}

#[test]
fn later_messages_do_not_hide_that_and_those_that_were_given_up_are_no_sign_of_it() {
    for (is_lost, gives_up) in [(true, false), (true, true), (false, true)] {
        let mut lab = Lab::new(1, |_| {});
        post(&mut lab, control(300));
        lab.run_for(Span::secs(1));
        let copies = copy(&mut lab, 3..6);
        if is_lost {
            post(&mut lab, control(300));
            lab.run_for(Span::secs(1));
        }
        let cut = cut_zones(&mut lab);
        if gives_up {
            post(&mut lab, control(300));
            lab.run_for(Settings::default().settle_within + Span::secs(2));
        }
        restore(&mut lab, &copies);
        let letter = post(&mut lab, control(10_000));
        lab.heal(cut);
        for _ in 0..100 {
            post(&mut lab, control(300));
        }
        assert!(lab.turn_of(&letter).is_some());
        assert_eq!(disagree(&lab), is_lost, "{gives_up}");
    }
}

#[test]
fn copies_of_one_moment_agree_whatever_was_under_way() {
    for seed in 0..24 {
        let (mut lab, mut rng) = (Lab::new(seed, |_| {}), tidegate_sim::Rng::with_seed(seed));
        let mut cut = None;
        for _ in 0..rng.u32(5..20) {
            match rng.u32(..8) {
                0 if cut.is_none() => cut = Some(cut_zones(&mut lab)),
                0 => cut.take().into_iter().for_each(|cut| lab.heal(cut)),
                1 if cut.is_some() => lab.run_for(Settings::default().settle_within + Span::secs(1)),
                2 => relay_group(&mut lab, [planner(1, 0), planner(3, 0)], control(800)),
                3 => _ = post(&mut lab, window(400, 900)),
                _ => _ = post(&mut lab, control(rng.i64(20..5_000))),
            }
        }
        let copies = copy(&mut lab, 0..6);
        cut.into_iter().for_each(|cut| lab.heal(cut));
        restore(&mut lab, &copies);
        post(&mut lab, control(300));
        lab.run_for(Span::secs(3));
        assert!(!disagree(&lab), "seed {seed}");
    }
}

fn cut_zones(lab: &mut Lab) -> tidegate_sim::Impairment {
    let [near, far] = [0..3, 3..6].map(|nodes| tidegate_sim::Ends::only(nodes.map(node)));
    lab.impair(near, far, false, tidegate_sim::Conditions::CUT)
}

/// A stop is raised again instead: see `restarts` in the tests of turns.
#[test]
fn one_that_it_sends_before_the_receiver_has_answered_is_refused_and_does_not_run() {
    let (mut lab, backup) = send_after_a_backup();
    let cut = cut_zones(&mut lab);
    restore(&mut lab, &backup);
    let (trigger, letter) = (lab.note(SENDER), lab.note(planner(3, 0)));
    lab.relay(&trigger, &letter, control(300));
    lab.send(&trigger, control(500));
    lab.run_for(ms(20));
    lab.heal(cut);
    lab.run_for(Span::secs(10));
    assert!(lab.turn_of(&trigger).is_some() && lab.turn_of(&letter).is_none());
    assert_eq!(lab.reports_to(SENDER).pop().expect("a report").2, Outcome::Refused(Reason::Restored));
}

#[test]
fn a_client_that_runs_through_restores_of_one_backup_gets_the_first_answer_of_each() {
    // The backup has no stream to the client, an idle one, or one with an answer on its way.
    for (seed, (answers_before, is_cut_off)) in
        (1..=9).zip([(0, false), (2, false), (2, true)].into_iter().cycle())
    {
        let mut lab = Lab::new(seed, |_| {});
        let asker = lab.add_client(Grant::everything());
        lab.await_settled(Span::secs(1));
        let is_answered = |lab: &mut Lab| {
            let (question, answer) =
                (lab.note(SENDER), lab.letter(Address::Client { client: asker, sender: 0 }, Kind(20), 4));
            lab.relay(&question, &answer, control(500));
            lab.send(&question, control(500));
            lab.run_for(ms(200));
            lab.handed_to(asker).contains(&note_of(&answer.payload))
        };
        let cut = is_cut_off.then(|| lab.partition([Peer::Client(asker)]));
        (0..answers_before).for_each(|_| assert_ne!(is_answered(&mut lab), is_cut_off));
        let backup = Vec::from_iter((0..3).map(NodeId).map(|node| (node, lab.copy_disk(node).restored())));
        cut.into_iter().for_each(|cut| lab.heal(cut));
        for _ in 0..3 {
            lab.run_for(Span::secs(2));
            (0..5).for_each(|_| assert!(is_answered(&mut lab)));
            backup.iter().for_each(|(node, copy)| lab.replace_disk(*node, copy.clone()));
            for &(node, _) in &backup {
                lab.restart(node);
                lab.set_wall_clock(node, Span::secs(1_800_000_000));
            }
            lab.await_settled(Span::secs(10));
        }
    }
}

#[test]
fn a_receiver_that_is_older_than_its_sender_takes_new_messages() {
    let (mut lab, target) = (Lab::new(1, |_| {}), planner(3, 0));
    let backup = back_up(&mut lab, 3..6);
    for round in 0..4 {
        if round == 2 {
            restore(&mut lab, &backup);
        }
        let letters: Vec<_> = (0..10).map(|_| lab.note(target)).collect();
        assert_eq!(count_delivered(&relay(&mut lab, &letters)), 10);
    }
    assert_eq!(lab.history(target).body.len(), 21);
}

/// Sends a command, and says whether the gateway was handed it. Its sender must have been told the same.
fn is_handed(lab: &mut Lab, gateway: ClientId) -> bool {
    let (letter, before) = (lab.command(), lab.handed_to(gateway).len());
    let told = relay(lab, std::slice::from_ref(&letter));
    let handed = lab.handed_to(gateway)[before..].contains(&note_of(&letter.payload));
    let is_held =
        matches!(&told[..], [Outcome::Refused(Reason::Constraint { rule, .. })] if &**rule == "machines");
    assert_eq!(if is_held { 0 } else { count_delivered(&told) }, usize::from(handed), "{told:?}");
    handed
}

#[test]
fn a_gateway_that_ran_through_a_restore_is_handed_what_is_reported_delivered() {
    let mut lab = Lab::new(1, |_| {});
    let gateway = lab.attach_gateway();
    assert!(is_handed(&mut lab, gateway));
    // A restart now would send the gateway a "go safe", as in the next test.
    let backup = Vec::from_iter((0..3).map(NodeId).map(|node| (node, lab.copy_disk(node))));
    assert!((0..3).all(|_| is_handed(&mut lab, gateway)));
    restore(&mut lab, &backup);
    is_handed(&mut lab, gateway);
    assert!(is_handed(&mut lab, gateway));
}

#[test]
fn one_that_had_a_lost_go_safe_is_detached_and_its_successor_is_handed_commands_after_the_release() {
    let mut lab = Lab::new(1, |_| {});
    let gateway = lab.attach_gateway();
    assert!(is_handed(&mut lab, gateway));
    let backup = back_up(&mut lab, 0..3);
    assert!((0..3).all(|_| is_handed(&mut lab, gateway)));
    restore(&mut lab, &backup);
    assert!(!is_handed(&mut lab, gateway) && lab.journal(gateway).detached.len() == 1);
    let (successor, operator) = (lab.attach_gateway(), lab.client);
    assert!(!is_handed(&mut lab, successor));
    (0..3).for_each(|node| lab.release(operator, carrier(node, 0).shard, "machines"));
    lab.run_for(ms(500));
    assert!(is_handed(&mut lab, successor));
}

#[test]
fn a_gateway_does_not_take_a_restored_shard_s_stop_for_a_repeat() {
    let mut lab = Lab::new(1, |_| {});
    let gateway = lab.attach_gateway();
    let stop = |lab: &mut Lab| {
        let (stop, command) = (lab.stop(SENDER), lab.command());
        lab.relay(&stop, &command, Terms { report_success: true, ..terms(Priority::Safety, 100) });
        lab.send(&stop, terms(Priority::Safety, 100));
        lab.run_for(ms(500));
    };
    stop(&mut lab);
    let backup = back_up(&mut lab, 0..3);
    (0..2).for_each(|_| stop(&mut lab));
    assert!(lab.handed_to(gateway).len() == 3 && lab.journal(gateway).detached.is_empty());
    restore(&mut lab, &backup);
    stop(&mut lab);
    let told = lab.reports_to(SENDER).pop().unwrap().2;
    assert!(!matches!(told, Outcome::Delivered(_)), "{told:?}");
    assert_eq!(lab.journal(gateway).detached.len(), 1);
}

#[test]
fn a_group_from_after_a_restore_is_not_taken_for_one_from_before() {
    for members in [[planner(3, 0), planner(1, 0)], [planner(1, 0), planner(3, 0)]] {
        let mut lab = Lab::new(1, |_| {});
        let backup = back_up(&mut lab, 0..3);
        let release = lab.now() + Span::secs(20);
        let send_group = |lab: &mut Lab| {
            let (trigger, letters) = (lab.note(SENDER), members.map(|to| lab.note(to)));
            let wait = (release - lab.now()).0 / 1_000_000;
            let (terms, group) =
                (Terms { report_success: true, ..window(wait, wait + 20_000) }, letters.clone());
            lab.script(&trigger, move |turn, _| _ = turn.send(group.clone(), Together::Atomic, terms));
            lab.send(&trigger, control(500));
            lab.run_for(ms(600));
            letters
        };
        send_group(&mut lab);
        let later = back_up(&mut lab, 3..6);
        lab.nodes().for_each(|node| lab.kill(Peer::Node(node)));
        restore(&mut lab, &[backup, later].concat());
        let letters = send_group(&mut lab);
        lab.run_for(Span::secs(50));
        let ran = letters.map(|letter| lab.turn_of(&letter).is_some());
        let told = lab.reports_to(SENDER).pop().expect("the sender is told").2;
        assert_eq!(ran, [matches!(told, Outcome::Delivered(_)); 2], "{told:?}");
    }
}

/// Has the sender send a group to these.
fn relay_group(lab: &mut Lab, members: [ActorId; 2], terms: Terms) {
    let (trigger, letters) = (lab.note(SENDER), members.map(|member| lab.note(member)));
    lab.script(&trigger, move |turn, _| _ = turn.send(letters.clone(), Together::Atomic, terms));
    lab.send(&trigger, control(500));
    lab.run_for(ms(600));
}

/// One member is in the sender's zone, and one in the other. Over these labs, each gets to decide.
fn with_pairs(test: impl Fn(&mut Lab, [ActorId; 2])) {
    for seed in 1..=3 {
        for members in [[planner(1, 0), planner(3, 0)], [planner(3, 0), planner(1, 0)]] {
            test(&mut Lab::new(seed, |_| {}), members);
        }
    }
}

#[track_caller]
fn expect_to_reach(lab: &mut Lab, actor: ActorId) {
    let next = lab.note(actor);
    relay(lab, std::slice::from_ref(&next));
    assert!(lab.turn_of(&next).is_some(), "{:?}", lab.reports_to(SENDER));
}

#[test]
fn a_group_with_a_member_whose_number_was_taken_does_not_hold_up_its_sender() {
    with_pairs(|lab, members| {
        let backup = back_up(lab, 0..3);
        let (trigger, plain) = (lab.note(SENDER), lab.note(planner(3, 0)));
        lab.relay(&trigger, &plain, control(3_600_000));
        lab.send(&trigger, control(500));
        lab.run_for(ms(600));
        restore(lab, &backup);
        relay_group(lab, members, control(3_600_000));
        lab.run_for(Span::secs(2));
        expect_to_reach(lab, planner(1, 0));
    });
}

#[test]
fn nor_does_one_that_has_counted_since_a_member_s_backup() {
    with_pairs(|lab, members| {
        relay_group(lab, members, window(8_000, 3_600_000));
        let backup = back_up(lab, 3..6);
        lab.run_for(Span::secs(10));
        restore(lab, &backup);
        lab.run_for(Span::secs(10));
        expect_to_reach(lab, planner(3, 0));
    });
}

#[test]
fn nor_does_a_client_s_that_has() {
    with_pairs(|lab, members| {
        let (client, letters) = (lab.client, members.map(|member| lab.note(member)));
        let group = lab.send_all(letters.into(), Together::Atomic, window(8_000, 3_600_000));
        lab.await_acceptance(&group);
        let backup = back_up(lab, 3..6);
        lab.run_for(Span::secs(10));
        restore(lab, &backup);
        lab.run_for(Span::secs(10));
        lab.client = client;
        let next = lab.send_note(planner(3, 0), control(300));
        lab.expect_delivered(&next);
    });
}
