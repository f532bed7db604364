//! Handlers that hang again and again, or in many actors at once.

use std::sync::{
    Arc,
    atomic::{AtomicUsize, Ordering::Relaxed},
};

use tidegate_proto::*;

use crate::{lab::*, puppet::*, slices::Flooder};

const FOR_GOOD: Span = Span::secs(36_000);

fn is_troubled(lab: &Lab) -> bool {
    let seen = lab.nodes().filter_map(|node| lab.observation(node));
    seen.flat_map(|it| it.troubles).any(|trouble| &*trouble.name == "handler_hung")
}

#[test]
fn an_actor_whose_turns_hang_is_paused_openly_and_runs_again() {
    in_lab(|lab| {
        let actor = carrier(0, 2);
        for _ in 0..3 {
            let hung = lab.work(actor, Span::micros(20), FOR_GOOD);
            let sent = lab.send(&hung, control(100));
            assert!(matches!(lab.outcome(&sent), Outcome::Missed(_)));
        }
        lab.run_for(ms(100));
        let sent = lab.send_note(actor, control(100));
        assert!(matches!(lab.outcome(&sent), Outcome::Refused(Reason::Overloaded { .. })));
        assert!(is_troubled(lab));
        lab.run_for(Span::secs(2));
        let sent = lab.send_note(actor, control(100));
        lab.expect_delivered(&sent);
    });
}

#[test]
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
fn a_backlog_of_turns_that_hang_takes_few_threads_whoever_has_sent_it() {
    let (mut lab, begun) = (Lab::new(1, |_| {}), Arc::new(AtomicUsize::new(0)));
    let senders = Vec::from_iter((0..12).map(|_| Flooder::new(&mut lab)));
    for (at, sender) in (0..).zip(&senders) {
        let (hung, begun) = (lab.note(carrier(0, 2)), begun.clone());
        lab.script(&hung, move |turn, _| (_ = begun.fetch_add(1, Relaxed), turn.clock().spend(FOR_GOOD)).1);
        sender.send(&mut lab, 0, vec![hung], Together::Independent, window(100 + 100 * at, 150 + 100 * at));
    }
    lab.run_for(Span::secs(3));
    assert_eq!(begun.load(Relaxed), 6);
}

#[test]
fn a_sender_that_never_gives_up_costs_few_threads() {
    expect_few_threads(kind_with_budget(Span::micros(20)));
}

#[test]
fn even_where_its_jobs_may_refuse_sends() {
    expect_few_threads(WRITES_MEGABYTES);
}

fn expect_few_threads(kind: Kind) {
    let (mut lab, begun) = (Lab::new(1, |_| {}), Arc::new(AtomicUsize::new(0)));
    for _ in 0..200 {
        let (hung, begun) = (lab.letter(Address::Actor(carrier(0, 2)), kind, 4), begun.clone());
        lab.script(&hung, move |turn, _| (_ = begun.fetch_add(1, Relaxed), turn.clock().spend(FOR_GOOD)).1);
        lab.send(&hung, control(100));
        lab.run_for(ms(150));
    }
    assert!((4..=8).contains(&begun.load(Relaxed)), "{begun:?}");
}

#[test]
fn hung_safety_turns_of_another_kind_hold_up_no_stop() {
    in_lab(|lab| {
        let actor = carrier(0, 5);
        // The first ones move the shard, until no replica wants it.
        for _ in 0..6 {
            let hung = lab.letter(Address::Actor(actor), RESUME, 4);
            lab.script(&hung, |turn, _| turn.clock().spend(FOR_GOOD));
            lab.send(&hung, terms(Priority::Safety, 100));
            lab.run_for(ms(150));
        }
        let stop = lab.stop(actor);
        let sent = lab.send(&stop, terms(Priority::Safety, 20));
        lab.expect_delivered(&sent);
    });
}

/// Has every carrier of one shard block for a while. Gives those sends, and a count of the turns that have begun.
fn block_all(lab: &mut Lab, takes: Span) -> (Vec<Sent>, Arc<AtomicUsize>) {
    let begun = Arc::new(AtomicUsize::new(0));
    let block = |slot| {
        let (letter, begun) = (lab.letter(Address::Actor(carrier(0, slot)), Kind(30), 4), begun.clone());
        lab.script(&letter, move |turn, _| (_ = begun.fetch_add(1, Relaxed), turn.clock().spend(takes)).1);
        lab.send(&letter, control(30_000))
    };
    ((1..BLOCKERS).map(block).collect(), begun)
}

const BLOCKERS: u32 = 40;

fn crowded_lab() -> Lab {
    Lab::new(1, |setup| {
        let actors = &mut Arc::make_mut(&mut setup.cluster).shards[carrier(0, 0).shard.0 as usize].actors;
        actors.resize(BLOCKERS as usize, actors[0].clone());
    })
}

#[test]
fn handlers_that_block_take_only_a_share_of_the_nodes_threads() {
    let mut lab = crowded_lab();
    lab.nodes().for_each(|node| lab.limit_threads(node, 30));
    let (sends, begun) = block_all(&mut lab, Span::secs(3));
    lab.run_for(Span::secs(2));
    assert!(begun.load(Relaxed) <= 10 && is_troubled(&lab), "{begun:?}");
    let beside = lab.send_note(carrier(0, 0), control(20));
    lab.expect_delivered(&beside);
    sends.iter().for_each(|sent| lab.expect_delivered(sent));
}

#[test]
fn a_kind_that_blocks_in_two_actors_holds_up_no_worker_in_the_rest() {
    let mut lab = crowded_lab();
    let (sends, _) = block_all(&mut lab, Span::secs(3));
    lab.run_for(ms(150));
    for _ in 0..40 {
        let beside = lab.send_note(carrier(0, 0), control(20));
        lab.expect_delivered(&beside);
        lab.run_for(ms(20));
    }
    sends.iter().for_each(|sent| lab.expect_delivered(sent));
}

#[test]
fn one_hung_stop_bars_no_other_actors_when_ordinary_turns_have_their_share_of_threads() {
    let mut lab = crowded_lab();
    lab.nodes().for_each(|node| lab.limit_threads(node, 30));
    // A hung stop moves the shard, until no replica wants it.
    for _ in 0..3 {
        block_all(&mut lab, FOR_GOOD);
        lab.run_for(Span::secs(2));
        let hung = lab.stop(carrier(0, 1));
        lab.script(&hung, |turn, _| turn.clock().spend(FOR_GOOD));
        lab.send(&hung, terms(Priority::Safety, 100));
        lab.run_for(Span::secs(1));
        let stop = lab.stop(carrier(0, 0));
        let sent = lab.send(&stop, terms(Priority::Safety, 20));
        lab.expect_delivered(&sent);
    }
}

#[test]
fn the_first_turns_that_block_make_no_urgent_neighbour_miss() {
    for offset in 0..8 {
        let mut lab = crowded_lab();
        let (sends, _) = block_all(&mut lab, Span::secs(3));
        lab.run_for(ms(3) * offset);
        for _ in 0..10 {
            let beside = lab.send_note(carrier(0, 0), control(20));
            lab.expect_delivered(&beside);
        }
        sends.iter().for_each(|sent| lab.expect_delivered(sent));
    }
}

#[test]
fn one_hung_hook_bars_no_other_actors_reports_when_blocked_turns_have_their_share_of_threads() {
    let mut lab = crowded_lab();
    lab.nodes().for_each(|node| lab.limit_threads(node, 90));
    let fail_a_send = |lab: &mut Lab, actor, hook_takes| {
        let (trigger, onward) = (lab.note(actor), lab.letter(Address::Actor(planner(1, 0)), UNKNOWN, 4));
        lab.relay(&trigger, &onward, control(50));
        lab.script_report(&onward, move |turn, _| turn.clock().spend(hook_takes));
        lab.send(&trigger, control(100));
        lab.run_for(Span::secs(1));
    };
    fail_a_send(&mut lab, planner(0, 0), FOR_GOOD);
    block_all(&mut lab, FOR_GOOD);
    lab.run_for(Span::secs(2));
    assert!(is_troubled(&lab));
    fail_a_send(&mut lab, planner(0, 1), Span::ZERO);
    assert_eq!(lab.reports_to(planner(0, 1)).len(), 1);
}
