//! Large entries on a network that loses datagrams, and so loses most large envelopes.

use tidegate_proto::*;
use tidegate_sim::{Conditions, Ends, World};

use crate::{lab::*, puppet::*};

fn in_lossy_lab(test: impl Fn(&mut Lab)) {
    for seed in 1..=3 {
        Lab::new(seed, |setup| (setup.network.loss, setup.network.delay) = (0.03, ms(1))).run(&test);
    }
}

/// A carrier sends a letter of this size that will be refused. Gives the trigger and the letter.
fn send_doomed(lab: &mut Lab, from: ActorId, bytes: usize) -> (Letter, Letter) {
    send_doomed_within(lab, from, bytes, 20)
}

fn send_doomed_within(lab: &mut Lab, from: ActorId, bytes: usize, deadline_ms: i64) -> (Letter, Letter) {
    let (trigger, doomed) = (lab.note(from), lab.letter(Address::Actor(carrier(3, SLOTS)), Kind(20), bytes));
    lab.relay(&trigger, &doomed, control(deadline_ms));
    lab.send(&trigger, control(2_000));
    (trigger, doomed)
}

#[track_caller]
fn expect_reports_in_bound(lab: &mut Lab, from: ActorId, sends: &[(Letter, Letter)]) {
    lab.run_for(Span::secs(3));
    let history = lab.history(from).body;
    for send in sends {
        let (waited, _) = wait_for_report(&history, send).expect("the trigger ran");
        assert!(waited <= ms(20) + lab.cluster().settings.report_bound, "waited {waited:?} for {send:?}");
    }
}

/// How long the report took, and how much of that it lay behind a turn. `None` if the trigger never ran.
#[track_caller]
fn wait_for_report(history: &[Seen], (trigger, doomed): &(Letter, Letter)) -> Option<(Span, Span)> {
    let (trigger, doomed) = (Cause::Message(note_of(&trigger.payload)), Some(note_of(&doomed.payload)));
    let sent = history.iter().find(|seen| seen.cause == trigger)?;
    let is_report = |seen: &&Seen| matches!(seen.cause, Cause::Report { returned, .. } if returned == doomed);
    let report = history.iter().find(is_report).expect("it was reported");
    Some((report.started - sent.started, report.held()))
}

#[test]
fn a_turn_that_is_logged_in_pieces_has_its_reports_within_the_bound() {
    in_lossy_lab(|lab| {
        let send = |_| {
            lab.run_for(ms(100));
            send_doomed(lab, carrier(0, 0), 500_000)
        };
        let sends: Vec<_> = (0..20).map(send).collect();
        expect_reports_in_bound(lab, carrier(0, 0), &sends);
    });
}

#[test]
fn a_neighbour_s_large_entries_do_not_keep_an_actor_from_its_reports() {
    in_lossy_lab(|lab| {
        let send = |_| {
            let sent = send_doomed(lab, carrier(0, 0), 4);
            for slot in 1..4 {
                let trigger = lab.note(carrier(0, slot));
                let large = lab.letter(Address::Actor(planner(3, slot)), Kind(20), 35_000);
                lab.relay(&trigger, &large, control(500));
                let client = lab.client;
                World::send(lab, client, [trigger], Together::Independent, control(50));
            }
            lab.run_for(ms(15));
            sent
        };
        let sends: Vec<_> = (0..100).map(send).collect();
        expect_reports_in_bound(lab, carrier(0, 0), &sends);
    });
}

/// Gives how long each of 8 large turns waited for its report.
///
/// The triggers share a datagram that can come too late for their turns. With `spares_client` it does not, and
/// only all that the turns cause is lossy.
fn waits_on_slow_nodes(seed: u64, deadline_ms: i64, spares_client: bool) -> Vec<(Span, Span)> {
    let mut waits = Vec::new();
    Lab::new(seed, |setup| setup.hardware.wake_latency = ms(3)).run(|lab| {
        let from = if spares_client { Ends::only((0..NODES).map(node)) } else { Ends::all() };
        let lossy = lab.impair(from, Ends::all(), true, Conditions { loss: 0.1, ..Conditions::PERFECT });
        let sends: Vec<_> =
            (0..8).map(|_| send_doomed_within(lab, carrier(0, 0), 250_000, deadline_ms)).collect();
        lab.run_for(Span::secs(3));
        // Only so that the history can be read.
        lab.heal(lossy);
        lab.run_for(Span::secs(3));
        let history = lab.history(carrier(0, 0)).body;
        waits.extend(sends.iter().filter_map(|send| wait_for_report(&history, send)));
    });
    waits
}

/// Whole envelopes of this size hardly ever arrive, so without slices each leader is deposed for committing nothing.
#[test]
fn nodes_that_are_short_of_processor_time_still_commit_and_report_large_turns() {
    // With 20 ms the sends are refused in their turns, and with 900 ms they are logged.
    for deadline_ms in [20, 900] {
        let mut ran_unspared = 0;
        for (seed, spares_client) in (1..=10).flat_map(|seed| [(seed, true), (seed, false)]) {
            let waits = waits_on_slow_nodes(seed, deadline_ms, spares_client);
            assert!(waits.len() == 8 || !spares_client, "a trigger never ran");
            // An actor hears nothing until its own turn has been logged.
            let is_in_time = |&(waited, held): &(Span, Span)| {
                waited - held <= ms(deadline_ms + 50) && held <= ms(200) && waited <= ms(1000)
            };
            assert!(waits.iter().all(is_in_time), "{waits:?}");
            ran_unspared += if spares_client { 0 } else { waits.len() };
        }
        assert!(ran_unspared >= 64, "{ran_unspared} of 80");
    }
}

/// A sender that is slow to hand its packets over looks the same.
#[test]
fn a_path_that_grows_longer_is_not_paced_as_if_it_were_narrow() {
    let mut lab = Lab::new(1, |_| {});
    let (client, mut sends) = (lab.client, Vec::new());
    let longer = Conditions { delay: ms(8), ..Conditions::PERFECT };
    for round in 0..1_500 {
        if round == 200 {
            lab.impair(Ends::only([Peer::Client(client)]), Ends::all(), true, longer);
        }
        for slot in 0..4 {
            let letter =
                lab.letter(Address::Actor(planner(0, slot)), kind_with_budget(Span::micros(5)), 8_000);
            sends.push(lab.send(&letter, control(200)));
        }
        lab.run_for(ms(1));
    }
    let delivered = sends.iter().filter(|sent| matches!(lab.outcome(sent), Outcome::Delivered(_))).count();
    assert_eq!(delivered, sends.len());
}

#[test]
fn a_follower_that_has_all_that_was_resent_need_not_wait_out_a_queue_for_its_next_gap() {
    in_lab(|lab| {
        lab.kill(node(2));
        // Only the links between zones are slow, but the leader allows for that queue on every link.
        let (west, slow) =
            (Ends::only((0..3).map(node)), Conditions { delay: ms(100), ..Conditions::PERFECT });
        let spell = lab.impair(west, Ends::only((3..NODES).map(node)), false, slow);
        let cross_zones = |lab: &mut Lab, count| {
            for _ in 0..count {
                for home in 3..NODES {
                    let (trigger, onward) = (lab.stop(carrier(home, 1)), lab.stop(carrier(1, 1)));
                    lab.relay(&trigger, &onward, terms(Priority::Safety, 1_000));
                    lab.send(&trigger, terms(Priority::Safety, 20));
                }
                lab.run_for(ms(5));
            }
        };
        cross_zones(lab, 100);
        for _ in 0..4 {
            let cut = lab.impair(Ends::only([node(0)]), Ends::only([node(1)]), true, Conditions::CUT);
            // Two ticks may pass before the gap is seen, and the round trip that the leader allows for is 200 ms.
            let letter = lab.stop(carrier(0, 0));
            let stop = lab.send(&letter, terms(Priority::Safety, 50));
            lab.run_for(ms(2));
            lab.heal(cut);
            cross_zones(lab, 10);
            lab.expect_on_time(&stop);
        }
        lab.heal(spell);
        lab.restart(NodeId(2));
    });
}
