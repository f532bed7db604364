//! Losing one node loses no stop.

use tidegate_proto::*;
use tidegate_sim::{Conditions, DiskImage, Ends, World};

use crate::lab::*;

const HOME: NodeId = NodeId(0);

fn takeovers(lab: &Lab) -> u64 {
    lab.nodes().filter_map(|node| lab.status(node)).map(|status| status.counters.takeovers).sum()
}

/// The first stop after the fault is the one that discovers it. None may be late, then or at hand-back.
fn survives<T>(fault: impl Fn(&mut Lab) -> T, undo: impl Fn(&mut Lab, T)) {
    in_lab(|lab| {
        lab.keep_stopping(0, ms(50));
        let held = lab.send_note(planner(0, 0), window(100, 200));
        lab.await_acceptance(&held);
        let token = fault(lab);
        lab.keep_stopping(0, ms(500));
        lab.expect_delivered(&held);
        undo(lab, token);
        let mut notes = Vec::new();
        for _ in 0..100 {
            notes.extend([
                lab.send_note(planner(0, 1), control(50)),
                lab.send_note(carrier(0, 2), control(50)),
            ]);
            lab.keep_stopping(0, ms(30));
        }
        notes.iter().for_each(|note| lab.expect_delivered(note));
        lab.await_settled(Span::ZERO);
    });
}

#[test]
fn a_kill() {
    survives(|lab| lab.kill(node(0)), |lab, ()| lab.restart(HOME));
}

#[test]
fn a_pause() {
    survives(|lab| lab.pause(node(0)), |lab, ()| lab.resume(node(0)));
}

#[test]
fn a_power_loss() {
    survives(|lab| lab.cut_power(HOME), |lab, ()| lab.restart(HOME));
}

#[test]
fn a_partition() {
    survives(|lab| lab.partition([node(0)]), |lab, cut| lab.heal(cut));
}

#[test]
fn a_node_that_cannot_send() {
    survives(|lab| lab.mute([node(0)]), |lab, cut| lab.heal(cut));
}

#[test]
fn a_node_that_cannot_hear() {
    survives(
        |lab| lab.impair(Ends::all(), Ends::only([node(0)]), true, Conditions::CUT),
        |lab, cut| lab.heal(cut),
    );
}

#[test]
fn a_slow_link() {
    let slow = Conditions { delay: ms(30), ..Conditions::PERFECT };
    survives(|lab| lab.impair(Ends::only([node(0)]), Ends::all(), false, slow), |lab, link| lab.heal(link));
}

#[test]
fn a_slow_disk() {
    survives(|lab| lab.slow_disk(HOME, ms(200)), |lab, ()| lab.slow_disk(HOME, Span::ZERO));
}

#[test]
fn a_full_disk() {
    survives(
        |lab| lab.set_disk_failing(HOME, true),
        |lab, ()| {
            assert!(!lab.is_running(node(0)));
            lab.set_disk_failing(HOME, false);
            lab.restart(HOME);
        },
    );
}

#[test]
fn an_empty_disk() {
    survives(|lab| lab.replace_disk(HOME, DiskImage::default()), |lab, ()| lab.restart(HOME));
}

#[test]
fn a_corrupt_log() {
    survives(
        |lab| {
            let damaged = lab.copy_disk(HOME).with_corrupt_tail(3);
            lab.replace_disk(HOME, damaged);
        },
        |lab, ()| lab.restart(HOME),
    );
}

#[test]
fn a_resignation() {
    survives(
        |lab| lab.resign(HOME),
        |lab, ()| {
            assert!(lab.status(HOME).unwrap().shards.iter().all(|shard| shard.role == Role::Follower));
            lab.kill(node(0));
            lab.restart(HOME);
        },
    );
}

#[test]
fn an_ordinary_message_finds_the_new_leader_in_time() {
    in_lab(|lab| {
        lab.kill(node(0));
        let sent = lab.send_note(planner(0, 0), control(50));
        lab.expect_delivered(&sent);
    });
}

#[test]
fn what_a_counted_turn_sent_is_sent_by_the_next_leader() {
    in_lab(|lab| {
        let (trigger, onward) = (lab.note(planner(0, 0)), lab.note(planner(4, 0)));
        lab.relay(&trigger, &onward, control(200));
        lab.impair(Ends::only([node(0)]), Ends::only([3, 4, 5].map(node)), false, Conditions::CUT);
        let sent = lab.send(&trigger, control(50));
        lab.expect_delivered(&sent);
        lab.kill(node(0));
        lab.run_for(ms(300));
        assert!(lab.turn_of(&onward).is_some());
    });
}

#[test]
fn a_follower_that_is_cut_off_from_its_leader_does_not_disturb_the_shard() {
    for others in [Ends::only([node(0)]), Ends::all()] {
        in_lab(|lab| {
            let cut = lab.impair(Ends::only([node(1)]), others.clone(), false, Conditions::CUT);
            let mut healed = false;
            for round in 0..200 {
                if round == 100 {
                    lab.heal(cut);
                    healed = true;
                }
                let stop = lab.send_stop([carrier(0, 0)]);
                lab.expect_on_time(&stop);
                lab.run_for(ms(8));
                assert_eq!(lab.leaders(carrier(0, 0).shard), [HOME], "healed: {healed}");
            }
        });
    }
}

#[test]
fn light_loss_and_jitter_cause_no_takeover() {
    let network = Conditions {
        delay: Span::micros(250),
        jitter: Span::micros(500),
        loss: 0.001,
        ..Conditions::PERFECT
    };
    Lab::new(1, |setup| setup.network = network).run(|lab| {
        let before = takeovers(lab);
        lab.keep_stopping(0, Span::secs(10));
        assert_eq!(takeovers(lab), before);
    });
}

/// A vote then often takes longer than the wait between two campaigns.
#[test]
fn a_kill_on_a_network_with_jitter_loses_no_stop() {
    let network = Conditions { delay: ms(1), jitter: ms(2), ..Conditions::PERFECT };
    for seed in 1..=24 {
        Lab::new(seed, |setup| setup.network = network).run(|lab| {
            lab.kill(node(0));
            lab.keep_stopping(0, ms(100));
        });
    }
}

/// Lazy packets lie unread for up to a tick, so a clock bound that rests on them is too wide for a stop.
#[test]
fn a_kill_after_minutes_without_a_stop_loses_none() {
    for seed in 1..=6 {
        Lab::new(seed, |_| {}).run(|lab| {
            lab.run_for(Span::secs(100));
            let width = lab.nodes().map(|node| lab.status(node).unwrap().clock_width).max().unwrap();
            assert!(width < ms(3), "{width:?}");
            lab.kill(node(0));
            lab.keep_stopping(0, ms(50));
        });
    }
}

#[test]
fn followers_that_keep_waking_late_still_take_over_in_time() {
    in_lab(|lab| {
        for _ in 0..20 {
            [1, 2].into_iter().for_each(|n| lab.pause(node(n)));
            lab.run_for(ms(18));
            [1, 2].into_iter().for_each(|n| lab.resume(node(n)));
            lab.run_for(ms(1));
        }
        lab.kill(node(0));
        lab.keep_stopping(0, ms(50));
    });
}

#[test]
fn the_leader_and_one_follower_confirm_a_stop_in_three_hops() {
    let network = Conditions { delay: ms(2), ..Conditions::PERFECT };
    Lab::new(1, |setup| setup.network = network).run(|lab| {
        lab.kill(node(1));
        let stop = lab.send_stop([carrier(0, 0)]);
        lab.expect_on_time(&stop);
        let waited = lab.reports(&stop, 0)[0].0 - stop.at;
        assert!(waited < ms(8), "{waited:?}");
    });
}

#[test]
fn a_pause_anywhere_in_a_job_never_makes_a_turn_late() {
    for steps in 0..8 {
        Lab::new(steps.into(), |_| {}).run(|lab| {
            lab.pause_in_job(HOME, steps, ms(300));
            let letters: Vec<_> =
                (0..3).map(|slot| lab.work(planner(0, slot), ms(1), Span::micros(500))).collect();
            let sent = lab.send_all(letters, Together::Independent, control(100));
            lab.expect_delivered(&sent);
            lab.run_for(ms(500));
        });
    }
}

#[test]
fn a_backlog_of_fifty_thousand_survives_a_takeover() {
    Lab::new(1, |_| {}).run(|lab| {
        let mut sends = Vec::new();
        for round in 0..50_000 {
            let terms = Terms { release: Span::secs(3), ..terms(Priority::Bulk, 20_000) };
            sends.push(lab.send_note(planner(0, round % SLOTS), terms));
            lab.run_for(Span::micros(20));
        }
        sends.iter().for_each(|sent| lab.await_acceptance(sent));
        assert!(lab.status(HOME).unwrap().shards.iter().any(|shard| shard.backlog == 50_000));
        lab.kill(node(0));
        lab.keep_stopping(0, Span::secs(3));
        sends.iter().for_each(|sent| lab.expect_delivered(sent));
    });
}

#[test]
fn a_new_leader_tells_an_actor_of_silence_without_waiting_for_its_first_commit() {
    in_lab(|lab| {
        let (trigger, onward) = (lab.note(planner(0, 0)), lab.note(planner(4, 0)));
        lab.relay(&trigger, &onward, control(100));
        lab.partition([3, 4, 5].map(node));
        let sent = lab.send(&trigger, control(50));
        lab.expect_delivered(&sent);
        lab.run_to(sent.at + ms(60));
        lab.kill(node(0));
        [1, 2].into_iter().for_each(|n| lab.stall_disk(NodeId(n), ms(150)));
        lab.run_for(ms(500));
        let told_after = lab.reports_to(planner(0, 0))[0].0 - lab.turn_of(&trigger).unwrap().started;
        assert!(told_after <= ms(150), "{told_after:?}");
    });
}

#[test]
fn campaigns_that_piled_up_during_a_pause_cause_few_takeovers() {
    in_lab(|lab| {
        [0, 1].into_iter().for_each(|n| lab.pause(node(n)));
        for _ in 0..300 {
            lab.stop_zone(0);
            lab.run_for(ms(10));
        }
        [0, 1].into_iter().for_each(|n| lab.resume(node(n)));
        lab.run_for(ms(100));
        assert!(takeovers(lab) <= 12, "{} takeovers of 6 shards", takeovers(lab));
        lab.keep_stopping(0, Span::secs(1));
    });
}

#[test]
fn a_client_does_not_wait_out_the_deadline_for_a_receipt_that_a_dead_leader_owed_it() {
    in_lab(|lab| {
        let sent = lab.send_note(planner(0, 0), window(100, 10_000));
        lab.await_acceptance(&sent);
        let client = Peer::Client(lab.client);
        let cut = lab.partition([client]);
        lab.run_for(ms(3_000));
        lab.heal(cut);
        lab.kill(node(0));
        lab.run_for(ms(3_000));
        let reports = lab.reports(&sent, 0);
        assert!(matches!(reports[..], [.., (_, Outcome::Delivered(_))]), "{reports:?}");
    });
}

#[test]
fn a_client_that_reaches_only_followers_has_its_stops_on_time_without_a_takeover() {
    in_lab(|lab| {
        let first = Peer::Client(lab.client);
        let is_newcomer = move |peer| matches!(peer, Peer::Client(_)) && peer != first;
        lab.impair_each(move |from, to| {
            let cut = is_newcomer(from) && to == node(0) || is_newcomer(to) && from == node(0);
            if cut { Conditions::CUT } else { Conditions::PERFECT }
        });
        let client = lab.add_client(Grant::everything());
        lab.run_for(ms(500));
        for _ in 0..100 {
            let stop = lab.stop(carrier(0, 0));
            World::send(lab, client, [stop], Together::Independent, terms(Priority::Safety, 20));
            lab.run_for(ms(20));
            let reports = std::mem::take(&mut lab.journal(client).reports);
            assert!(
                matches!(reports[..], [.., (_, Report { outcome: Outcome::Delivered(_), .. })]),
                "{reports:?}"
            );
        }
        assert_eq!((takeovers(lab), lab.leaders(carrier(0, 0).shard)), (0, vec![HOME]));
    });
}

#[test]
fn a_tick_far_shorter_than_a_round_trip_starts_no_duel() {
    let adjust = |setup: &mut tidegate_sim::Setup| {
        std::sync::Arc::make_mut(&mut setup.cluster).settings.tick = Span::micros(100);
        (setup.network.delay, setup.network.jitter) = (Span::micros(480), Span::micros(10));
    };
    for moment in (0..600).step_by(50) {
        Lab::new(1, adjust).run(|lab| {
            // Rates that are far apart make the round trip hard to measure.
            for (at, ppm) in [(0, 0.0), (1, -1000.0), (2, 1000.0)] {
                lab.set_drift(node(at), Some(ppm));
            }
            lab.keep_stopping(0, ms(moment));
            let takeovers =
                |lab: &Lab| [0, 1, 2].map(|at| lab.status(NodeId(at)).unwrap().counters.takeovers);
            let before = takeovers(lab);
            lab.resign(NodeId(0));
            lab.keep_stopping(0, ms(100));
            assert_eq!(takeovers(lab), before, "after {moment} ms");
        });
    }
}

/// Keeps node 0's shards busy, so that they send heartbeats in every tick.
fn keep_sending(lab: &mut Lab, ticks: usize) {
    for _ in 0..ticks {
        lab.send_note(carrier(0, 2), control(5_000));
        lab.run_for(ms(10));
    }
}

fn stall(lab: &mut Lab, nodes: &[u32], lasts: Span) {
    nodes.iter().for_each(|&it| lab.pause(node(it)));
    lab.run_for(lasts);
    nodes.iter().for_each(|&it| lab.resume(node(it)));
}

#[test]
fn nodes_that_stall_together_keep_their_leaders_whoever_wakes_first() {
    for (first, later) in [(&[0][..], &[1, 2][..]), (&[1, 2], &[0])] {
        in_lab(|lab| {
            keep_sending(lab, 20);
            later.iter().for_each(|&it| lab.pause(node(it)));
            stall(lab, first, ms(1_000));
            stall(lab, later, ms(30));
            keep_sending(lab, 50);
            assert_eq!(takeovers(lab), 0);
        });
    }
}

#[test]
fn followers_that_have_stalled_allow_their_leader_a_stall_and_still_lose_no_stop_to_its_death() {
    in_lab(|lab| {
        lab.keep_stopping(0, ms(50));
        for _ in 0..10 {
            keep_sending(lab, 5);
            stall(lab, &[1, 2], ms(14));
            keep_sending(lab, 5);
            let stop = lab.send_stop([carrier(0, 0)]);
            stall(lab, &[0], ms(7));
            lab.expect_on_time(&stop);
        }
        assert_eq!(takeovers(lab), 0);
        lab.kill(node(0));
        lab.keep_stopping(0, ms(200));
    });
}

#[test]
fn a_stop_does_not_wait_for_a_leader_that_has_missed_its_heartbeats() {
    in_lab(|lab| {
        lab.keep_stopping(0, ms(50));
        stall(lab, &[1, 2], ms(19));
        keep_sending(lab, 5);
        lab.kill(node(0));
        lab.run_for(ms(35));
        assert_eq!(takeovers(lab), 0);
        let stop = lab.send_stop([carrier(0, 0)]);
        lab.run_for(ms(4));
        assert_eq!(takeovers(lab), 1);
        lab.expect_on_time(&stop);
    });
}
