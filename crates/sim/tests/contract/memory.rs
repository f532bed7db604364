//! Nothing that waits, stalls or leaves keeps memory from the rest, and all of it comes back.

use std::sync::Arc;

use tidegate_proto::*;
use tidegate_sim::World;

use crate::{lab::*, puppet::*};

const HOUR_MS: i64 = 3_600_000;

fn with_memory(bytes: usize) -> Lab {
    Lab::new(1, |setup| Arc::make_mut(&mut setup.cluster).settings.shard_memory = bytes)
}

fn connect(lab: &mut Lab) -> ClientId {
    let client = lab.add_client(Grant::everything());
    lab.run_for(ms(30));
    client
}

/// The outcomes that a client has had since the last call.
fn outcomes(lab: &mut Lab, client: ClientId) -> Vec<Outcome> {
    let mut journal = lab.journal(client);
    journal
        .reports
        .drain(..)
        .map(|(_, report)| report.outcome)
        .filter(|it| *it != Outcome::Accepted)
        .collect()
}

fn is_delivered(outcome: &Outcome) -> bool {
    matches!(outcome, Outcome::Delivered(_))
}

#[test]
fn a_held_message_keeps_nothing_behind_it_in_memory_and_still_runs() {
    for (from_actor, held) in [(false, 1), (true, 1), (false, 600), (true, 600)] {
        let (mut lab, normal) = (with_memory(16 << 20), terms(Priority::Normal, 60_000));
        let (client, before) = (connect(&mut lab), lab.footprint());
        let send = |lab: &mut Lab, n: u32, letters: Vec<Letter>, terms: Terms| {
            if !from_actor {
                World::send(lab, client, letters, Together::Independent, terms);
                return;
            }
            let trigger = lab.note(planner(0, n));
            lab.script(&trigger, move |turn, _| _ = turn.send(letters.clone(), Together::Independent, terms));
            World::send(lab, client, [trigger], Together::Independent, control(500));
        };
        let waiting: Vec<_> = (0..held).map(|_| lab.note(planner(3, 0))).collect();
        send(&mut lab, 0, waiting, Terms { release: Span::secs(30), ..normal });
        // Three times the memory passes behind it, and each side changes its leader.
        for round in 0..1_000 {
            let letters =
                (0..12).map(|n| lab.letter(Address::Actor(planner(3, 1 + n % 7)), QUIET, 4_000)).collect();
            send(&mut lab, 1, letters, normal);
            lab.run_for(ms(20));
            match round {
                300 => lab.kill(node(0)),
                600 => lab.kill(node(3)),
                400 => lab.restart(NodeId(0)),
                700 => lab.restart(NodeId(3)),
                _ => {}
            }
        }
        let grown = lab.footprint().growth_since(&before);
        assert!(grown.values().sum::<u64>() < 8_000 + 12 * held, "{from_actor} {held}: {grown:?}");
        lab.run_for(Span::secs(12));
        assert!(outcomes(&mut lab, client).iter().all(is_delivered));
        assert_eq!((lab.reports_to(planner(0, 0)), lab.reports_to(planner(0, 1))), (vec![], vec![]));
        assert_eq!(lab.history(planner(3, 0)).body.len() as u64, 1 + held);
    }
}

#[test]
fn clients_that_came_and_went_leave_room_whatever_their_deadlines() {
    for deadline_ms in [2_000, 11_000, 23 * HOUR_MS] {
        let mut lab = with_memory(1 << 20);
        // Together they have four times the outcomes that a shard keeps.
        for _ in 0..320 {
            let client = connect(&mut lab);
            let letters: Vec<_> =
                (0..200).map(|_| lab.letter(Address::Actor(planner(0, 0)), QUIET, 4)).collect();
            World::send(&mut lab, client, letters, Together::Independent, terms(Priority::Bulk, deadline_ms));
            let mut heard = Vec::new();
            assert!(lab.run_until(Span::secs(1), |world| {
                heard.extend(world.journal(client).reports.drain(..).filter(|(_, it)| it.outcome.is_final()));
                heard.len() == 200
            }));
            assert!(heard.iter().all(|(_, report)| is_delivered(&report.outcome)));
            lab.kill(Peer::Client(client));
            lab.run_for(ms(200));
        }
    }
}

#[test]
fn clients_that_have_gone_are_forgotten_however_often_the_leader_changes() {
    let mut lab = Lab::new(1, |_| {});
    let before = lab.footprint();
    for deadline_ms in [2_000, 11_000, 23 * HOUR_MS] {
        let (client, letter) = (connect(&mut lab), lab.letter(Address::Actor(planner(0, 0)), QUIET, 4));
        World::send(&mut lab, client, [letter], Together::Independent, terms(Priority::Bulk, deadline_ms));
        assert!(lab.run_until(Span::secs(1), |world| {
            world.journal(client).reports.iter().any(|(_, it)| it.outcome.is_final())
        }));
        if deadline_ms < HOUR_MS { lab.kill(Peer::Client(client)) } else { lab.end_client(client) }
    }
    // This one's message has expired before the shard hears of it.
    let (client, letter) = (connect(&mut lab), lab.note(planner(0, 0)));
    let cut = lab.partition([Peer::Client(client)]);
    World::send(&mut lab, client, [letter], Together::Independent, terms(Priority::Bulk, 11_000));
    lab.run_for(Span::secs(12));
    lab.heal(cut);
    assert!(lab.run_until(Span::secs(1), |world| world.journal(client).reports.len() == 2));
    lab.kill(Peer::Client(client));
    for _ in 0..10 {
        lab.kill(node(0));
        lab.run_for(Span::secs(1));
        lab.restart(NodeId(0));
        lab.run_for(Span::secs(9));
    }
    let grown = lab.footprint().growth_since(&before);
    assert!(!grown.contains_key("inbox") && !grown.contains_key("horizons"), "{grown:?}");
}

#[test]
fn a_client_whose_outcomes_were_dropped_for_room_is_told_so_and_nothing_runs_twice() {
    let mut lab = with_memory(1 << 20);
    let (client, far) = (connect(&mut lab), terms(Priority::Normal, HOUR_MS));
    let everyone = tidegate_sim::Ends::all;
    let only = tidegate_sim::Ends::only([Peer::Client(client)]);
    let deaf = lab.impair(everyone(), only, true, tidegate_sim::Conditions::CUT);
    let note = lab.note(planner(0, 0));
    let more: Vec<_> = (0..5_500).map(|_| lab.letter(Address::Actor(planner(0, 1)), QUIET, 4)).collect();
    World::send(&mut lab, client, [note.clone()].into_iter().chain(more), Together::Independent, far);
    lab.run_for(Span::secs(2));
    let cut = lab.partition([Peer::Client(client)]);
    lab.run_for(Span::secs(15));
    lab.heal(deaf);
    lab.heal(cut);
    lab.run_for(Span::secs(5));
    assert_eq!(outcomes(&mut lab, client), vec![Outcome::Unconfirmed { last: true }; 5_501]);
    assert!(lab.turn_of(&note).is_some());
}

#[test]
fn a_dead_zone_or_an_actor_that_takes_nothing_leaves_room_for_the_rest() {
    for is_dead in [true, false] {
        let mut lab = with_memory(16 << 20);
        let (client, mut refused) = (connect(&mut lab), 0);
        (3..6).filter(|_| is_dead).for_each(|number| lab.kill(node(number)));
        for round in 0..2_000 {
            let (to, terms) = match is_dead {
                true => (planner(3 + round % 3, round % 8), terms(Priority::Normal, 200)),
                false => {
                    (planner(0, 0), Terms { release: Span::secs(50), ..terms(Priority::Normal, 60_000) })
                }
            };
            // Two senders, so that the receiver has to refuse too.
            let from = if round % 2 == 0 && !is_dead { lab.client } else { client };
            let letter = lab.letter(Address::Actor(to), QUIET, 15_000);
            World::send(&mut lab, from, [letter], Together::Independent, terms);
            lab.run_for(ms(4));
            refused +=
                outcomes(&mut lab, client).iter().filter(|it| matches!(it, Outcome::Refused(_))).count();
        }
        assert!(refused > 200, "{refused}");
        for priority in [Priority::Control, Priority::Normal, Priority::Bulk] {
            let letter = lab.letter(Address::Actor(planner(0, 1)), QUIET, 15_000);
            let ticket =
                World::send(&mut lab, client, [letter], Together::Independent, terms(priority, 1_000));
            lab.run_for(ms(500));
            let journal = lab.journal(client);
            let (_, last) = journal.reports.iter().rfind(|(_, report)| report.ticket == ticket).unwrap();
            assert!(is_delivered(&last.outcome), "{is_dead} {priority:?}: {last:?}");
        }
    }
}

#[test]
fn the_outcomes_of_a_shard_s_last_burst_are_forgotten_though_its_word_was_lost() {
    for changes_leader in [false, true] {
        let mut lab = Lab::new(1, |_| {});
        let (before, trigger) = (lab.footprint(), lab.note(planner(0, 0)));
        let letters: Vec<_> = (0..500).map(|_| lab.letter(Address::Actor(planner(3, 0)), QUIET, 4)).collect();
        lab.script(&trigger, move |turn, _| {
            _ = turn.send(letters.clone(), Together::Independent, window(300, 900))
        });
        lab.send(&trigger, control(100));
        lab.run_for(ms(250));
        let [from, to] = [0..3, 3..6].map(|zone| tidegate_sim::Ends::only(zone.map(node)));
        let cut = lab.impair(from, to, true, tidegate_sim::Conditions::CUT);
        lab.run_for(Span::secs(1));
        if changes_leader {
            lab.kill(node(0));
            lab.run_for(Span::secs(1));
        }
        lab.heal(cut);
        assert!(lab.footprint().growth_since(&before)["inbox"] > 1_000);
        lab.run_for(Span::secs(15));
        assert!(lab.footprint().growth_since(&before).get("inbox").is_none_or(|&left| left < 10));
    }
}

#[test]
fn what_was_accepted_under_a_larger_setting_takes_no_room_from_higher_priorities() {
    // Many bytes, or many outcomes.
    for (rounds, each, bytes) in [(100, 4, 10_000), (200, 200, 4)] {
        let mut lab = with_memory(256 << 20);
        let waiting = Terms { release: Span::secs(3_000), ..terms(Priority::Bulk, HOUR_MS) };
        for _ in 0..rounds {
            let to = Address::Actor(carrier(0, 1));
            let letters = (0..each).map(|_| lab.letter(to, QUIET, bytes)).collect();
            lab.send_all(letters, Together::Independent, waiting);
            lab.run_for(ms(20));
        }
        lab.run_for(Span::secs(1));
        let client = lab.client;
        assert_eq!(outcomes(&mut lab, client), []);
        lab.kill(Peer::Client(client));
        lab.nodes().for_each(|node| lab.kill(Peer::Node(node)));
        lab.settings_mut().shard_memory = 1 << 20;
        lab.nodes().for_each(|node| lab.restart(node));
        lab.await_settled(Span::secs(10));
        lab.client = connect(&mut lab);
        lab.keep_stopping(0, ms(500));
        let note = lab.send_note(carrier(0, 1), control(500));
        lab.expect_delivered(&note);
    }
}
