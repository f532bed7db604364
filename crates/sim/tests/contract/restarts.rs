//! Accepted work survives restarts whenever someone can still bound the time.

use tidegate_proto::*;

use crate::{lab::*, puppet::note_of};

const OUTAGE: Span = Span::millis(700);

/// A message that an actor of node 0 sends to a neighbour, so that no sender outlives the shard.
fn hold_within_shard(lab: &mut Lab, terms: Terms) -> (Span, Letter) {
    let (first, held) = (lab.note(planner(0, 0)), lab.note(planner(0, 1)));
    lab.relay(&first, &held, terms);
    let sent = lab.send(&first, control(100));
    lab.expect_delivered(&sent);
    lab.run_for(ms(100));
    (lab.turn_of(&first).unwrap().started, held)
}

/// Nodes 0 to 2 go down in these ways, and return.
fn take_down(lab: &mut Lab, ways: [Way; 3]) {
    (0..).map(NodeId).zip(ways).for_each(|(node, way)| way(lab, node));
    lab.run_for(OUTAGE);
    (0..3).for_each(|node| {
        lab.kill_if_resigned(NodeId(node));
        lab.restart(NodeId(node));
    });
}

type Way = fn(&mut Lab, NodeId);
const RUNS_ON: Way = |_, _| {};
const KILLED: Way = |lab, node| lab.kill(Peer::Node(node));
const STOPPED: Way = |lab, node| lab.terminate(node);
const REBOOTED: Way = |lab, node| lab.cut_power(node);

impl Lab {
    /// A node that finds nobody to hand over to gives up waiting.
    fn kill_if_resigned(&mut self, node: NodeId) {
        if self.observation(node).is_some_and(|it| it.resigned) {
            self.kill(Peer::Node(node));
        }
    }
}

#[test]
fn held_work_runs_in_its_window_if_one_replica_or_one_host_has_kept_the_time() {
    let mut cases = vec![[STOPPED; 3], [KILLED; 3]];
    for owner in 0..3 {
        cases.extend(
            [RUNS_ON, KILLED].map(|way| [0, 1, 2].map(|at| if at == owner { way } else { REBOOTED })),
        );
    }
    for ways in cases {
        in_lab(|lab| {
            let (sent, held) = hold_within_shard(lab, window(3_000, 3_100));
            take_down(lab, ways);
            lab.run_for(Span::secs(3));
            let turn = lab.turn_of(&held).expect("it has run");
            assert!(sent + ms(3_000) <= turn.started && turn.ended <= sent + ms(3_100), "{turn:?}");
        });
    }
}

#[test]
fn a_long_quiet_before_the_message_adds_no_doubt() {
    Lab::new(1, |_| {}).run(|lab| {
        lab.run_for(Span::secs(300));
        let (_, held) = hold_within_shard(lab, window(3_000, 3_100));
        take_down(lab, [REBOOTED, REBOOTED, KILLED]);
        lab.run_for(Span::secs(3));
        assert!(lab.turn_of(&held).is_some());
    });
}

#[test]
fn a_replica_whose_log_is_behind_bounds_the_time_since_what_it_holds() {
    in_lab(|lab| {
        let cut = lab.partition([node(2)]);
        lab.kill(node(0));
        lab.heal(cut);
        lab.restart(NodeId(0));
        lab.run_for(Span::secs(2));
        let cut = lab.partition([node(2)]);
        lab.run_for(ms(300));
        let (sent, held) = hold_within_shard(lab, window(3_000, 3_100));
        (0..2).for_each(|node| lab.cut_power(NodeId(node)));
        lab.heal(cut);
        take_down(lab, [RUNS_ON; 3]);
        lab.run_for(Span::secs(3));
        let turn = lab.turn_of(&held).expect("it has run");
        assert!(sent + ms(3_000) <= turn.started && turn.ended <= sent + ms(3_100), "{turn:?}");
    });
}

#[test]
fn what_expired_during_a_planned_stop_does_not_run() {
    in_lab(|lab| {
        let sent = lab.send_note(planner(0, 0), window(300, 500));
        lab.await_acceptance(&sent);
        take_down(lab, [KILLED; 3]);
        lab.run_for(Span::secs(2));
        assert_eq!(lab.reports(&sent, 0).pop().unwrap().1, Outcome::Missed(Reason::Expired));
    });
}

#[test]
fn after_a_full_outage_a_client_that_ran_on_gives_its_messages_their_time_back() {
    in_lab(|lab| {
        let held: Vec<_> =
            (0..1500).map(|n| lab.send_note(planner(0, n % 4), window(3_000, 3_500))).collect();
        lab.run_for(ms(200));
        take_down(lab, [REBOOTED; 3]);
        // Neither these nor the stops may pass a held message, or cost one its turn.
        let later = lab.send_note(planner(0, 0), terms(Priority::Normal, 5_000));
        lab.run_for(Span::secs(1));
        lab.keep_stopping(0, Span::secs(2));
        held.iter().chain([&later]).for_each(|sent| lab.expect_delivered(sent));
    });
}

#[test]
fn a_stop_ends_its_senders_earlier_message_that_waits_for_its_time() {
    in_lab(|lab| {
        let [lift, other] = [0, 1].map(|slot| lab.send_note(carrier(0, slot), window(3_000, 3_500)));
        lab.run_for(ms(200));
        (0..3).for_each(|node| lab.cut_power(NodeId(node)));
        let stop = lab.stop(carrier(0, 0));
        let stop = lab.send(&stop, terms(Priority::Safety, 2_000));
        take_down(lab, [RUNS_ON; 3]);
        lab.expect_delivered(&stop);
        lab.expect_delivered(&other);
        assert!(matches!(lab.failure(&lift), Reason::TimeLost | Reason::Superseded));
    });
}

#[test]
fn an_actor_of_another_zone_does_so_too_however_late_it_is_heard() {
    in_lab(|lab| {
        let (first, held) = (lab.note(planner(3, 0)), lab.note(planner(0, 0)));
        lab.relay(&first, &held, window(4_000, 6_000));
        lab.send(&first, control(100));
        lab.run_for(ms(200));
        let cut = lab.partition((0..3).map(node));
        take_down(lab, [REBOOTED; 3]);
        lab.run_for(Span::secs(1));
        lab.kill(node(0));
        lab.run_for(Span::secs(1));
        lab.heal(cut);
        lab.run_for(Span::secs(3));
        assert!(lab.turn_of(&held).is_some());
    });
}

#[test]
fn where_nobody_can_bound_the_time_the_miss_says_so() {
    for sender in [planner(0, 0), planner(1, 0)] {
        in_lab(|lab| {
            let (first, held) = (lab.note(sender), lab.note(planner(0, 1)));
            lab.relay(&first, &held, window(30_000, 60_000));
            lab.send(&first, control(100));
            lab.run_for(ms(200));
            take_down(lab, [REBOOTED; 3]);
            lab.run_for(Span::secs(3));
            assert_eq!(lab.reports_to(sender).pop().unwrap().2, Outcome::Missed(Reason::TimeLost));
        });
    }
}

#[test]
fn the_host_of_a_member_that_is_out_keeps_the_time_for_the_pair() {
    // It dies after the message was accepted, or so long before that the pair has another term and a snapshot.
    for is_long_dead in [false, true] {
        in_lab(|lab| {
            if is_long_dead {
                lab.kill(node(2));
                lab.resign(NodeId(0));
                for byte in 1..8 {
                    let rewrite = lab.work(planner(0, 7), ms(5), Span::ZERO);
                    lab.script(&rewrite, move |_, state| state.ballast = vec![byte; 1 << 20]);
                    lab.send(&rewrite, terms(Priority::Bulk, 2_000));
                    lab.run_for(ms(500));
                }
            }
            let (sent, held) = hold_within_shard(lab, window(5_000, 5_200));
            lab.kill(node(2));
            lab.run_for(Span::secs(2));
            take_down(lab, [REBOOTED, REBOOTED, KILLED]);
            lab.run_for(Span::secs(3));
            let turn = lab.turn_of(&held).expect("it has run");
            assert!(sent + ms(5_000) <= turn.started && turn.ended <= sent + ms(5_200), "{turn:?}");
        });
    }
}

/// Node 2 is voted out and keeps its boot. The others boot again and serve for two seconds without it.
fn reboot_the_pair(lab: &mut Lab, third: Way) {
    third(lab, NodeId(2));
    lab.run_for(Span::secs(2));
    [0, 1].into_iter().for_each(|it| lab.cut_power(NodeId(it)));
    lab.run_for(OUTAGE);
    [0, 1].into_iter().for_each(|it| lab.restart(NodeId(it)));
    lab.run_for(Span::secs(2));
    assert_eq!(lab.leaders(planner(0, 0).shard).len(), 1);
}

#[test]
fn it_saves_the_messages_of_a_silent_sender_even_if_it_returns_after_the_pair_has_served() {
    let cases = [(false, false, 9_000), (false, true, 9_000), (true, false, 9_000), (false, false, 4_000)];
    for (is_paused, changes_leader, opens) in cases {
        in_lab(|lab| {
            let (sender, held) = (lab.add_client(Grant::everything()), lab.note(planner(0, 1)));
            lab.run_for(ms(300));
            let sent = lab.now();
            lab.with_client(sender, |it, now| {
                it.send(now, 0, [held.clone()], Together::Independent, window(opens, opens + 200))
            });
            lab.run_for(ms(200));
            lab.kill(Peer::Client(sender));
            reboot_the_pair(lab, if is_paused { |lab, node| lab.pause(Peer::Node(node)) } else { KILLED });
            if changes_leader {
                let leader = lab.leaders(planner(0, 0).shard)[0];
                lab.kill(Peer::Node(leader));
                lab.restart(leader);
                lab.run_for(ms(500));
            }
            if is_paused {
                lab.resume(node(2))
            } else {
                lab.restart(NodeId(2))
            }
            lab.run_for(Span::secs(6));
            // The earlier window has closed by the time that the member is back.
            let Some(turn) = lab.turn_of(&held) else { return assert_eq!(opens, 4_000) };
            assert!(
                opens == 9_000 && sent + ms(9_000) <= turn.started && turn.ended <= sent + ms(9_200),
                "{turn:?}"
            );
        });
    }
}

#[test]
fn an_actor_that_runs_is_told_at_once_since_its_deadline_may_have_passed() {
    in_lab(|lab| {
        hold_within_shard(lab, window(9_000, 9_200));
        reboot_the_pair(lab, KILLED);
        assert_eq!(lab.reports_to(planner(0, 0)).pop().unwrap().2, Outcome::Missed(Reason::TimeLost));
    });
}

/// So the pair cannot keep the message after the short outage, and also report it in time after the long one.
#[test]
fn a_pair_that_has_booted_reports_as_soon_after_a_short_outage_as_after_one_past_the_deadline() {
    let reported_after = |outage| {
        let lab = &mut Lab::new(1, |_| {});
        hold_within_shard(lab, window(9_000, 9_200));
        lab.kill(node(2));
        lab.run_for(Span::secs(2));
        [0, 1].into_iter().for_each(|it| lab.cut_power(NodeId(it)));
        lab.run_for(outage);
        let restarted = lab.now();
        [0, 1].into_iter().for_each(|it| lab.restart(NodeId(it)));
        lab.run_for(Span::secs(2));
        lab.reports_to(planner(0, 0)).pop().expect("it has been told").0 - restarted
    };
    let waits = [OUTAGE, Span::secs(20)].map(reported_after);
    assert!(waits.iter().all(|&wait| wait < ms(500)), "{waits:?}");
}

/// The open bug recovery-5.
#[test]
#[should_panic(expected = "recovery-5")]
fn an_actors_message_survives_if_the_member_that_kept_the_time_returns_late() {
    in_lab(|lab| {
        let (_, held) = hold_within_shard(lab, window(9_000, 9_200));
        reboot_the_pair(lab, KILLED);
        lab.restart(NodeId(2));
        lab.run_for(Span::secs(6));
        assert!(lab.turn_of(&held).is_some(), "recovery-5");
    });
}

#[test]
fn a_message_that_was_given_back_stays_so_when_the_member_that_kept_the_time_returns() {
    in_lab(|lab| {
        let (_, held) = hold_within_shard(lab, window(9_000, 9_200));
        reboot_the_pair(lab, KILLED);
        lab.restart(NodeId(2));
        lab.run_for(Span::secs(6));
        let reports =
            lab.reports_to(planner(0, 0)).into_iter().map(|(_, returned, outcome)| (returned, outcome));
        let given_back = (Some(note_of(&held.payload)), Outcome::Missed(Reason::TimeLost));
        assert_eq!(Vec::from_iter(reports), [given_back]);
        assert!(lab.turn_of(&held).is_none());
    });
}

#[test]
fn a_host_s_only_mark_keeps_the_time_through_a_later_change_of_leader() {
    in_lab(|lab| {
        let (sent, held) = hold_within_shard(lab, window(3_000, 3_100));
        lab.kill(node(2));
        lab.resign(NodeId(0));
        lab.run_for(ms(200));
        assert_eq!(lab.leaders(planner(0, 0).shard), [NodeId(1)]);
        take_down(lab, [REBOOTED, REBOOTED, KILLED]);
        lab.run_for(Span::secs(3));
        let turn = lab.turn_of(&held).expect("it has run");
        assert!(sent + ms(3_000) <= turn.started && turn.ended <= sent + ms(3_100), "{turn:?}");
    });
}

#[test]
fn a_group_that_is_undecided_in_a_full_outage_costs_its_senders_other_messages_nothing() {
    in_lab(|lab| {
        let before = lab.send_note(planner(0, 1), window(4_000, 20_000));
        lab.await_acceptance(&before);
        let (members, has_run) = lab.slow_group(planner(0, 0), planner(1, 0));
        let group = lab.send_all(members, Together::Atomic, control(20_000));
        lab.await_hold(has_run);
        take_down(lab, [REBOOTED; 3]);
        lab.expect_delivered(&before);
        // Nor does it hold its actors until its deadline.
        assert!((0..2).all(|at| lab.reports(&group, at).last().is_some_and(|it| it.1.is_final())));
    });
}

#[test]
fn a_group_does_not_hold_its_actors_past_a_full_outage_at_any_point_of_its_hold() {
    // The second member is in the zone that loses power, or in the other. The coordinator changes with the ticket.
    for (seed, (other, after_ms)) in
        (1..).zip([1, 3].into_iter().flat_map(|it| (0..24).map(move |ms| (it, ms))))
    {
        let lab = &mut Lab::new(seed, |_| {});
        (0..seed % 4).for_each(|_| _ = lab.send_note(planner(2, 0), control(100)));
        let (members, has_run) = lab.slow_group(planner(0, 0), planner(other, 0));
        lab.send_all(members, Together::Atomic, control(3_600_000));
        assert!(lab.run_until(Span::secs(5), |_| has_run.load(std::sync::atomic::Ordering::Relaxed)));
        lab.run_for(ms(after_ms * 2));
        take_down(lab, [REBOOTED; 3]);
        let sender = Peer::Client(lab.client);
        lab.kill(sender);
        lab.client = lab.add_client(Grant::everything());
        lab.run_for(Span::secs(5));
        for home in [0, other] {
            let next = lab.send_note(planner(home, 0), control(100));
            lab.expect_delivered(&next);
        }
    }
}

#[test]
fn the_miss_says_that_the_time_was_lost_however_long_the_sender_was_waited_for() {
    in_lab(|lab| {
        let (first, held) = (lab.note(planner(3, 0)), lab.note(planner(0, 0)));
        lab.relay(&first, &held, Terms { unbatched: true, ..window(2_000, 3_000) });
        lab.send(&first, control(100));
        lab.run_for(ms(200));
        let cut = lab.partition((0..3).map(node));
        take_down(lab, [REBOOTED; 3]);
        lab.run_for(Span::secs(5));
        lab.heal(cut);
        lab.run_for(Span::secs(3));
        assert_eq!(lab.reports_to(planner(3, 0)).pop().unwrap().2, Outcome::Missed(Reason::TimeLost));
    });
}
