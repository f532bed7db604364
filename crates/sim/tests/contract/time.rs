//! Clocks that disagree, and links that hide by how much.

use tidegate_proto::*;
use tidegate_sim::{Conditions, Ends};

use crate::{lab::*, observing::observation};

/// A lab in which what the client sends, or what it is sent, takes `delay` longer from the start.
fn lopsided(seed: u64, outbound: bool, delay: Span) -> Lab {
    let mut lab = Lab::new(seed, |_| {});
    lab.client = lab.add_client(Grant::everything());
    let (client, slow) =
        (Ends::only([Peer::Client(lab.client)]), Conditions { delay, ..Conditions::PERFECT });
    let (from, to) = if outbound { (client, Ends::all()) } else { (Ends::all(), client) };
    lab.impair(from, to, true, slow);
    lab.run_for(Span::secs(2));
    lab
}

#[test]
fn windows_hold_in_true_time_over_a_link_that_is_slow_one_way() {
    for outbound in [true, false] {
        lopsided(1, outbound, ms(15)).run(|lab| {
            for deadline in 30..80 {
                // A turn that ends just either side of its deadline.
                let letter = lab.work(planner(0, 0), Span::micros(100 + deadline), ms(30));
                let sent = lab.send(&letter, control(deadline));
                lab.outcome(&sent);
            }
            let sent = lab.send_note(planner(1, 0), window(100, 200));
            lab.expect_delivered(&sent);
        });
    }
}

#[test]
fn a_window_that_the_clock_bound_leaves_no_room_in_is_refused() {
    for outbound in [true, false] {
        lopsided(1, outbound, ms(15)).run(|lab| {
            let sent = lab.send_note(planner(0, 0), window(100, 110));
            let outcome = lab.outcome(&sent);
            assert!(
                matches!(outcome, Outcome::Refused(Reason::ClockTooUncertain { width }) if width >= ms(15)),
                "{outcome:?}"
            );
        });
    }
}

#[test]
fn windows_hold_for_a_minute_at_the_limits_of_drift() {
    for ppm in [1000.0, -1000.0] {
        Lab::new(1, |_| {}).run(|lab| {
            let client = Peer::Client(lab.client);
            lab.set_drift(client, Some(ppm));
            (0..3).for_each(|n| lab.set_drift(node(n), Some(-ppm)));
            let held = lab.send_note(planner(0, 0), window(60_000, 60_200));
            lab.run_for(Span::secs(30));
            lab.kill(node(0));
            lab.keep_stopping(0, ms(100));
            lab.expect_delivered(&held);
        });
    }
}

#[test]
fn a_window_that_drift_would_close_is_refused_at_once() {
    in_lab(|lab| {
        let sent = lab.send_note(planner(0, 0), window(60_000, 60_100));
        let reason = lab.failure(&sent);
        assert!(matches!(reason, Reason::ClockTooUncertain { width } if width > ms(120)), "{reason:?}");
        assert!(lab.now() - sent.at < Span::secs(1));
    });
}

/// The lab's audit holds each turn against its window, and against its outcome's error bar, in true time.
#[test]
fn any_clocks_may_change_their_rates_at_any_moment_within_the_budget() {
    in_lab(|lab| {
        let peers: Vec<_> = (0..3).map(node).chain([Peer::Client(lab.client)]).collect();
        let mut sends = Vec::new();
        for step in 0..2_000_u32 {
            if step % 130 == 0 {
                let signs = (step / 130).wrapping_mul(2_654_435_761) >> 28;
                let ppm = |at: usize| if signs >> at & 1 == 0 { 1000.0 } else { -1000.0 };
                peers.iter().enumerate().for_each(|(at, &peer)| lab.set_drift(peer, Some(ppm(at))));
            }
            let terms = if step % 2 == 0 { window(15, 90) } else { window(2_000, 2_080) };
            sends.push(lab.send_note(planner(step % 3, step % 2), terms));
            lab.run_for(ms(10));
        }
        lab.keep_stopping(0, ms(200));
        sends.iter().for_each(|sent| lab.expect_delivered(sent));
    });
}

#[test]
fn a_simulated_clock_keeps_its_rate_until_a_job_that_has_read_it_ends() {
    in_lab(|lab| {
        let slow = lab.work(planner(0, 0), ms(40), ms(40));
        lab.send(&slow, control(100));
        lab.run_for(ms(30));
        let before = lab.local_now(node(0));
        lab.set_drift(node(0), Some(1_000.0));
        lab.run_for(ms(5));
        assert!(lab.local_now(node(0)) - before < ms(5) + Span::micros(2));
        lab.run_for(Span::secs(1));
        assert!(lab.local_now(node(0)) - before > ms(1_005) + Span::micros(900));
    });
}

fn clocks_apart(lab: &mut Lab, node: u32) -> Option<String> {
    let troubles = observation(lab, NodeId(node)).troubles;
    troubles.into_iter().find(|it| it.name == "clocks_apart" && it.stands).map(|it| it.detail)
}

#[test]
fn a_clock_that_stands_out_is_named_and_its_node_leads_again_once_it_is_sound() {
    for ppm in [400.0, -400.0] {
        Lab::new(1, |_| {}).run(|lab| {
            lab.run_for(Span::secs(30));
            assert_eq!([0, 1, 2].map(|node| clocks_apart(lab, node)), [None, None, None]);
            lab.set_drift(node(0), Some(ppm));
            lab.run_for(Span::secs(15));
            for _ in 0..30 {
                assert!(!lab.leaders(carrier(0, 0).shard).contains(&NodeId(0)));
                let [odd, other] = [0, 1].map(|node| clocks_apart(lab, node).expect("it is named"));
                assert!(odd.contains("node-1") && odd.contains("node-2"), "{odd}");
                assert!(other.contains("node-0") && !other.contains("node-2"), "{other}");
                lab.keep_stopping(0, ms(50));
                lab.run_for(Span::secs(1));
            }
            lab.set_drift(node(0), None);
            lab.run_for(Span::secs(45));
            assert_eq!(lab.leaders(carrier(0, 0).shard), [NodeId(0)]);
            assert_eq!(clocks_apart(lab, 0), None);
        });
    }
}

#[test]
fn congestion_is_forgotten_by_the_first_stop_after_a_long_quiet() {
    in_lab(|lab| {
        let jitter = Conditions { jitter: ms(40), ..Conditions::PERFECT };
        let congestion = lab.impair(Ends::all(), Ends::all(), true, jitter);
        for _ in 0..200 {
            lab.stop_zone(0);
            lab.run_for(ms(10));
        }
        lab.heal(congestion);
        lab.run_for(Span::secs(60));
        let client = Peer::Client(lab.client);
        let loss = lab.mute([client]);
        let stop = lab.send_stop([carrier(0, 0)]);
        lab.run_for(ms(1));
        lab.heal(loss);
        lab.expect_on_time(&stop);
        lab.kill(node(0));
        let order = lab.send_note(carrier(0, 1), control(150));
        lab.expect_delivered(&order);
    });
}

#[test]
fn a_node_whose_clock_runs_wild_stops_leading() {
    in_lab(|lab| {
        lab.set_drift(node(0), Some(-200_000.0));
        lab.run_for(Span::secs(2));
        assert!(!lab.leaders(carrier(0, 0).shard).contains(&NodeId(0)));
        lab.keep_stopping(0, ms(500));
    });
}

#[test]
fn an_idle_client_sends_a_node_under_three_datagrams_a_second() {
    in_lab(|lab| {
        let sent = |lab: &Lab| lab.datagrams_of(Peer::Client(lab.client)).unwrap();
        let before = sent(lab);
        lab.run_for(Span::secs(30));
        assert!(sent(lab) - before < 75 * lab.nodes().count() as u64, "{}", sent(lab) - before);
    });
}

/// Nothing keeps the link between two zones warm, and two minutes of drift are longer than the deadline.
#[test]
fn an_actors_stop_crosses_a_link_that_has_long_been_silent() {
    for leader_is_dead in [false, true] {
        Lab::new(1, |_| {}).run(|lab| {
            for round in 0..2 {
                lab.run_for(Span::secs(120 * round));
                if round == 1 && leader_is_dead {
                    lab.kill(node(4));
                }
                let (trigger, stop) = (lab.stop(carrier(0, 0)), lab.stop(carrier(4, 0)));
                lab.relay(&trigger, &stop, terms(Priority::Safety, 20));
                lab.send(&trigger, terms(Priority::Safety, 20));
                lab.run_for(ms(100));
                assert!(lab.turn_of(&stop).is_some(), "round {round}");
            }
            lab.restart(NodeId(4));
        });
    }
}

#[test]
fn a_tick_that_is_shorter_than_a_sync_still_sends_what_waits_for_it() {
    for tick in [Span::micros(100), Span::micros(500), ms(1), ms(2)] {
        let adjust = |setup: &mut tidegate_sim::Setup| {
            std::sync::Arc::make_mut(&mut setup.cluster).settings.tick = tick;
            setup.hardware.sync_latency = ms(2);
        };
        Lab::new(1, adjust).run(|lab| {
            let mut notes = Vec::new();
            for turn in 0..1_500 {
                notes.push(lab.send_note(planner(turn % 3, 0), terms(Priority::Normal, 60)));
                lab.run_for(Span::micros(200));
            }
            notes.iter().for_each(|sent| lab.expect_delivered(sent));
            assert!(lab.nodes().all(|node| lab.status(node).unwrap().counters.takeovers == 0));
        });
    }
}
