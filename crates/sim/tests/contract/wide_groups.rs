//! Other turns go ahead of a wide group's, which is run again after them.

use std::sync::{
    Arc,
    atomic::{AtomicU32, Ordering::Relaxed},
    mpsc,
};

use tidegate_proto::*;
use tidegate_sim::{Conditions, Ends, World};

use crate::{lab::*, puppet::*};

fn held() -> ActorId {
    carrier(0, 0)
}

/// The first is for [`held`].
fn members(lab: &mut Lab) -> Vec<Letter> {
    (0..18).map(|at| lab.note(carrier(at % NODES, at / NODES))).collect()
}

/// One member takes 80 ms, so the others wait that long for the verdict.
fn members_with_a_straggler(lab: &mut Lab) -> Vec<Letter> {
    let mut letters = members(lab);
    letters.push(lab.work(planner(5, 0), ms(80), ms(80)));
    letters
}

/// Sends the group, and waits until its first member has run. `script` is told how often that has before.
fn begin(
    lab: &mut Lab,
    letters: &[Letter],
    script: impl Fn(&mut Turn<'_>, u32) + Send + Sync + 'static,
) -> Sent {
    let runs = Arc::new(AtomicU32::new(0));
    let counted = runs.clone();
    lab.script(&letters[0], move |turn, _| script(turn, counted.fetch_add(1, Relaxed)));
    let sent = lab.send_all(letters.to_vec(), Together::Atomic, window(40, 400));
    assert!(lab.run_until(ms(150), |_| runs.load(Relaxed) > 0));
    sent
}

fn other_sender(lab: &mut Lab) -> ClientId {
    let other = lab.add_client(Grant::everything());
    lab.await_settled(Span::secs(1));
    lab.run_for(ms(100));
    other
}

fn send_from(lab: &mut Lab, sender: ClientId, to: ActorId, terms: Terms) -> Letter {
    let letter = lab.note(to);
    World::send(lab, sender, [letter.clone()], Together::Independent, terms);
    letter
}

/// Those of these letters that [`held`] has had, in its order.
fn order_of(lab: &mut Lab, letters: &[Letter]) -> Vec<Letter> {
    let letter = |seen: Seen| letters.iter().find(|it| seen.cause == Cause::Message(note_of(&it.payload)));
    lab.history(held()).body.into_iter().filter_map(letter).cloned().collect()
}

#[test]
fn messages_go_ahead_of_a_wide_group_and_only_its_last_turn_counts() {
    in_lab(|lab| {
        let (other, letters) = (other_sender(lab), members_with_a_straggler(lab));
        let onward: Vec<_> = (0..8).map(|_| lab.note(planner(1, 0))).collect();
        let by_run = onward.clone();
        let group = begin(lab, &letters, move |turn, run| {
            turn.send([by_run[run as usize].clone()], Together::Independent, control(500));
        });
        let mut expected = Vec::new();
        for _ in 0..4 {
            expected.push(send_from(lab, other, held(), control(12)));
            lab.run_for(ms(12));
        }
        lab.expect_delivered(&group);
        lab.run_for(ms(200));
        expected.push(letters[0].clone());
        assert_eq!(order_of(lab, &expected), expected);
        let arrived: Vec<_> = (0..8).filter(|&run| lab.turn_of(&onward[run]).is_some()).collect();
        assert_eq!(arrived, [4]);
    });
}

#[test]
fn what_went_ahead_of_a_wide_group_counts_although_that_aborts() {
    in_lab(|lab| {
        let (other, letters) = (other_sender(lab), members_with_a_straggler(lab));
        lab.script(&letters[18], |turn, _| {
            turn.clock().spend(ms(60));
            panic!("jammed")
        });
        let group = begin(lab, &letters, |_, _| {});
        let note = send_from(lab, other, held(), control(12));
        assert!(matches!(lab.failure(&group), Reason::GroupAborted { .. }));
        assert_eq!(order_of(lab, &[note.clone(), letters[0].clone()]), [note]);
    });
}

#[test]
fn a_message_waits_if_the_member_fails_or_hangs_when_it_runs_again() {
    for hangs in [false, true] {
        in_lab(|lab| {
            let (other, letters) = (other_sender(lab), members_with_a_straggler(lab));
            let group = begin(lab, &letters, move |turn, run| match run {
                0 => {}
                _ if hangs => turn.clock().spend(Span::secs(1)),
                _ => panic!("not after that"),
            });
            let expected = [letters[0].clone(), send_from(lab, other, held(), control(300))];
            lab.expect_delivered(&group);
            lab.run_for(ms(300));
            assert_eq!(order_of(lab, &expected), expected);
        });
    }
}

#[test]
fn a_member_does_not_run_again_after_its_sender_s_stop() {
    in_lab(|lab| {
        let (other, letters) = (other_sender(lab), members_with_a_straggler(lab));
        let group = begin(lab, &letters, |_, _| {});
        lab.run_for(ms(2));
        let stop = lab.send_stop([held()]);
        lab.expect_on_time(&stop);
        let note = send_from(lab, other, held(), control(300));
        lab.expect_delivered(&group);
        lab.run_for(ms(300));
        assert!(!lab.turn_of(&letters[0]).unwrap().latched && lab.turn_of(&note).unwrap().latched);
    });
}

/// Whenever the silenced node is the coordinator, the other members have the verdict long before this one.
#[test]
fn what_a_wide_group_has_caused_never_goes_ahead_of_it() {
    in_lab(|lab| {
        for silenced in (1..NODES).cycle().take(25) {
            let (letters, caused) = (members(lab), lab.note(held()));
            lab.relay(&letters[if silenced == 4 { 3 } else { 4 }], &caused, control(500));
            let group = begin(lab, &letters, |_, _| {});
            let cut = lab.impair(Ends::only([node(silenced)]), Ends::only([node(0)]), true, Conditions::CUT);
            lab.run_for(ms(150));
            lab.heal(cut);
            lab.expect_delivered(&group);
            lab.run_for(ms(400));
            let expected = [letters[0].clone(), caused];
            assert_eq!(order_of(lab, &expected), expected);
        }
    });
}

/// Whenever the coordinator is in the second zone, all who know of its commit restart before anyone else hears from them.
#[test]
fn what_a_wide_group_has_caused_stays_behind_it_although_its_coordinator_restarts() {
    let (far_zone, near_zone) = ([3, 4, 5].map(node), [0, 1, 2].map(node));
    let verdicts_lost = AtomicU32::new(0);
    in_lab(|lab| {
        for _ in 0..8 {
            let (mut letters, caused) = (members(lab), lab.note(held()));
            // It is too slow to be run again, so its own shard knows of no era that has to end.
            letters
                .retain(|letter| !matches!(letter.to, Address::Actor(it) if it.shard == carrier(1, 0).shard));
            letters.extend([lab.note(carrier(2, 3)), lab.note(carrier(2, 4)), lab.note(carrier(2, 5))]);
            letters.push(lab.work(carrier(1, 0), ms(5), ms(5)));
            let (ran, has_run) = mpsc::channel();
            let onward = caused.clone();
            lab.script(letters.last().unwrap(), move |turn, _| {
                turn.clock().spend(ms(5));
                turn.send([onward.clone()], Together::Independent, control(5_000));
                _ = ran.send(());
            });
            let group = lab.send_all(letters.clone(), Together::Atomic, window(40, 4_000));
            assert!(lab.run_until(Span::secs(2), |_| has_run.try_recv().is_ok()));
            lab.run_for(ms(2));
            let mute = lab.impair(Ends::only(far_zone), Ends::only(near_zone), true, Conditions::CUT);
            lab.run_for(ms(40));
            let told = lab.reports(&group, letters.len() - 1);
            verdicts_lost.fetch_add(u32::from(told.iter().all(|(_, it)| !it.is_final())), Relaxed);
            (3..6).for_each(|node| lab.cut_power(NodeId(node)));
            lab.run_for(ms(20));
            let deaf = lab.impair(Ends::only(far_zone), Ends::only([node(0)]), true, Conditions::CUT);
            lab.heal(mute);
            (3..6).for_each(|node| lab.restart(NodeId(node)));
            lab.run_for(Span::secs(1));
            lab.heal(deaf);
            lab.expect_delivered(&group);
            lab.await_settled(Span::secs(3));
            lab.run_for(ms(500));
            let expected = [letters[0].clone(), caused];
            assert_eq!(order_of(lab, &expected), expected);
        }
    });
    assert!(verdicts_lost.load(Relaxed) > 0, "the coordinator was never in the zone that restarted");
}

/// The third zone decides. The second hears the verdict, restarts, and passes an effect on while the third is down.
#[test]
fn so_it_does_although_the_shard_that_passes_it_on_restarts() {
    let mut verdicts_lost = 0;
    for seed in 1..=6 {
        Lab::new(seed, |setup| setup.cluster = Arc::new(cluster(9))).run(|lab| {
            // So the nodes that restart first hear of an era that is over, and is not the first.
            let earlier = members(lab);
            let earlier = lab.send_all(earlier, Together::Atomic, window(40, 400));
            lab.expect_delivered(&earlier);
            let actors =
                [held(), carrier(3, 0)].into_iter().chain((0..16).map(|at| carrier(6 + at % 3, at / 3)));
            let (letters, caused) = (Vec::from_iter(actors.map(|to| lab.note(to))), lab.note(held()));
            lab.relay(&letters[1], &caused, control(9_000));
            let (ran, has_run) = mpsc::channel();
            lab.script(&letters[0], move |_, _| _ = ran.send(()));
            let group = lab.send_all(letters.clone(), Together::Atomic, window(40, 9_000));
            assert!(lab.run_until(Span::secs(5), |_| has_run.try_recv().is_ok()));
            let near = Ends::only((0..3).map(node).chain([Peer::Client(lab.client)]));
            let deaf = lab.impair(near.rest(), near, true, Conditions::CUT);
            lab.run_for(ms(700));
            (3..9).for_each(|node| lab.kill(Peer::Node(NodeId(node))));
            lab.run_for(ms(20));
            lab.heal(deaf);
            (3..6).for_each(|node| lab.restart(NodeId(node)));
            lab.run_for(ms(1_500));
            verdicts_lost += u32::from(lab.reports(&group, 0).iter().all(|(_, it)| !it.is_final()));
            (6..9).for_each(|node| lab.restart(NodeId(node)));
            lab.expect_delivered(&group);
            lab.run_for(Span::secs(3));
            let expected = [letters[0].clone(), caused];
            assert_eq!(order_of(lab, &expected), expected);
        });
    }
    assert!(verdicts_lost > 0, "the third zone never decided");
}

/// Whenever the second zone decides, one member runs again long after the first has counted.
#[test]
fn an_actor_hears_of_its_wide_group_s_success_after_the_last_turn() {
    let ran_again = AtomicU32::new(0);
    in_lab(|lab| {
        for _ in 0..15 {
            let (trigger, mut letters) = (lab.note(planner(4, 0)), members(lab));
            let (late, first) = (letters[0].clone(), lab.note(planner(3, 0)));
            let [has_run, rounds] = [&late, &first].map(|letter| {
                let runs = Arc::new(AtomicU32::new(0));
                let counted = runs.clone();
                lab.script(letter, move |_, _| _ = counted.fetch_add(1, Relaxed));
                runs
            });
            // A timer goes ahead in any era.
            let (arm, ring) = (lab.note(held()), lab.note(held()));
            lab.script(&arm, move |turn, _| {
                turn.set_timer(0, ms(300), ms(1), ring.kind, ring.payload.clone())
            });
            lab.send(&arm, control(30));
            letters.insert(0, first);
            let terms = Terms { report_success: true, ..window(40, 700) };
            lab.script(&trigger, move |turn, _| _ = turn.send(letters.clone(), Together::Atomic, terms));
            lab.send(&trigger, control(30));
            assert!(lab.run_until(ms(150), |_| has_run.load(Relaxed) > 0));
            let (far, near) = (Ends::only([3, 4, 5].map(node)), Ends::only([0, 1, 2].map(node)));
            let cut = lab.impair(far, near, true, Conditions::CUT);
            lab.run_for(ms(280));
            lab.heal(cut);
            lab.run_for(ms(400));
            let (told, _, outcome) = lab.reports_to(planner(4, 0)).pop().unwrap();
            assert!(matches!(outcome, Outcome::Delivered(_)), "{outcome:?}");
            assert!(lab.turn_of(&late).unwrap().ended < told);
            ran_again.fetch_add(u32::from(has_run.load(Relaxed) > rounds.load(Relaxed)), Relaxed);
        }
    });
    assert!(ran_again.load(Relaxed) > 0, "the verdict was never late");
}

/// The audit finds a torn group. Here, what went ahead must have counted just if its sender was told so.
fn break_while_turns_go_ahead(fault: impl Fn(&mut Lab, NodeId)) {
    for writes in (1..=120).step_by(3) {
        Lab::new(writes, |_| {}).run(|lab| {
            let (other, letters) = (other_sender(lab), members(lab));
            begin(lab, &letters, |_, _| {});
            let (mut counted, mut notes) = (crate::groups::CountedWrites::default(), Vec::new());
            while counted.count < writes {
                notes.extend((0..NODES).map(|home| send_from(lab, other, carrier(home, 0), control(20))));
                _ = lab.run_until(ms(8), |world| counted.add(world.signs()) >= writes);
            }
            fault(lab, counted.last_writer);
            lab.await_settled(Span::secs(3));
            lab.run_for(Span::secs(1));
            let mut told: Vec<_> = lab.journal(other).reports.iter().map(|(_, it)| it.clone()).collect();
            told.retain(|report| report.outcome.is_final());
            told.sort_by_key(|report| report.ticket);
            assert_eq!(told.len(), notes.len());
            for (report, note) in told.iter().zip(&notes) {
                let is_delivered = matches!(report.outcome, Outcome::Delivered(_));
                assert_eq!(is_delivered, lab.turn_of(note).is_some(), "{report:?}");
            }
        });
    }
}

#[test]
fn a_wide_group_is_whole_wherever_a_node_loses_power() {
    break_while_turns_go_ahead(|lab, victim| {
        lab.cut_power(victim);
        lab.run_for(ms(500));
        lab.restart(victim);
    });
}

#[test]
fn a_wide_group_is_whole_wherever_a_zone_is_cut_off() {
    break_while_turns_go_ahead(|lab, _| {
        let cut = lab.partition([3, 4, 5].map(node));
        lab.run_for(ms(500));
        lab.heal(cut);
    });
}

/// Two members, for actors that [`members`] has too.
fn send_narrow(lab: &mut Lab, sender: ClientId, second: u32, terms: Terms) -> (Vec<Letter>, Ticket) {
    let letters = vec![lab.note(held()), lab.note(carrier(second, 0))];
    (letters.clone(), World::send(lab, sender, letters, Together::Atomic, terms))
}

/// Its packets take 40 ms longer, so a group that has a member there waits so long for the verdict.
fn hold_up(lab: &mut Lab, slow: u32) -> impl FnOnce(&mut Lab) + use<> {
    let slow = Ends::only([node(slow)]);
    let late =
        lab.impair(slow.clone(), slow.rest(), true, Conditions { delay: ms(40), ..Conditions::PERFECT });
    move |lab| lab.heal(late)
}

#[test]
fn a_narrow_group_goes_ahead_of_a_wide_one_whose_turns_count_however_that_ends() {
    for is_jammed in [false, true] {
        in_lab(|lab| {
            let (other, letters) = (other_sender(lab), members(lab));
            let onward: Vec<_> = (0..4).map(|_| lab.note(planner(1, 0))).collect();
            let by_run = onward.clone();
            let wide = begin(lab, &letters, move |turn, run| {
                turn.send([by_run[run as usize].clone()], Together::Independent, control(500));
            });
            let heal = hold_up(lab, 5);
            let (narrow, _) = send_narrow(lab, other, 1, control(25));
            lab.script(&narrow[1], move |_, _| assert!(!is_jammed, "jammed"));
            lab.run_for(ms(25));
            heal(lab);
            lab.expect_delivered(&wide);
            lab.run_for(ms(200));
            let both = [narrow[0].clone(), letters[0].clone()];
            assert_eq!(order_of(lab, &both), both[usize::from(is_jammed)..]);
            assert_eq!(onward.iter().filter(|it| lab.turn_of(it).is_some()).count(), 1);
        });
    }
}

/// The narrow group comes at each moment of the wide one's round, and `fault` follows it after so many writes.
fn race_a_narrow_group(fault: impl Fn(&mut Lab, NodeId)) {
    let mut orders = [0; 2];
    for seed in 1..=60 {
        Lab::new(seed, |_| {}).run(|lab| {
            let (other, wide) = (other_sender(lab), members(lab));
            begin(lab, &wide, |_, _| {});
            let heal = hold_up(lab, 5);
            lab.run_for(Span::micros(1_500) * (seed as i64 % 5));
            heal(lab);
            let (narrow, _) = send_narrow(lab, other, 3, Terms { unbatched: true, ..control(300) });
            let mut counted = crate::groups::CountedWrites::default();
            _ = lab.run_until(ms(50), |world| counted.add(world.signs()) >= seed);
            fault(lab, counted.last_writer);
            lab.await_settled(Span::secs(3));
            lab.run_for(Span::secs(1));
            let is_first = [(0, 0), (1, 3)].map(|(at, home)| {
                let (narrow, wide) = (lab.turn_of(&narrow[at])?, lab.turn_of(&wide[home])?);
                let history = lab.history(carrier(home as u32, 0)).body;
                let place = |turn: &Seen| history.iter().position(|it| it.cause == turn.cause);
                Some(place(&narrow) < place(&wide))
            });
            assert_eq!(is_first[0], is_first[1], "seed {seed}");
            is_first[0].into_iter().for_each(|it| orders[usize::from(it)] += 1);
        });
    }
    assert!(orders[1] > 0, "the narrow group never went ahead: {orders:?}");
}

#[test]
fn a_narrow_and_a_wide_group_are_whole_and_in_one_order_wherever_a_node_loses_power() {
    race_a_narrow_group(|lab, victim| {
        lab.cut_power(victim);
        lab.run_for(ms(100));
        lab.restart(victim);
    });
}

#[test]
fn so_they_are_wherever_a_zone_is_cut_off() {
    race_a_narrow_group(|lab, _| {
        let cut = lab.partition([3, 4, 5].map(node));
        lab.run_for(ms(100));
        lab.heal(cut);
    });
}

/// Whenever the paused node is not the coordinator, the other members keep their first turns.
#[test]
fn a_new_leader_joins_the_round_that_is_running() {
    let kept = AtomicU32::new(0);
    in_lab(|lab| {
        let (letters, runs) = (members(lab), Arc::new(AtomicU32::new(0)));
        let counted = runs.clone();
        let group = begin(lab, &letters, move |_, _| _ = counted.fetch_add(1, Relaxed));
        lab.pause(node(5));
        lab.send_stop([carrier(5, 4)]);
        lab.expect_delivered(&group);
        lab.resume(node(5));
        kept.fetch_add(u32::from(runs.load(Relaxed) == 1), Relaxed);
    });
    assert!(kept.load(Relaxed) > 0, "each takeover cost a round");
}

#[test]
fn messages_still_go_ahead_once_another_wide_group_has_been_delivered() {
    in_lab(|lab| {
        let (other, letters) = (other_sender(lab), members_with_a_straggler(lab));
        let group = begin(lab, &letters, |_, _| {});
        let beside: Vec<_> = (0..18).map(|at| lab.note(carrier(at % NODES, 3 + at / NODES))).collect();
        World::send(lab, other, beside.clone(), Together::Atomic, control(35));
        lab.run_for(ms(35));
        let note = send_from(lab, other, held(), control(12));
        lab.expect_delivered(&group);
        lab.run_for(ms(200));
        assert!(lab.turn_of(&beside[0]).is_some());
        let expected = [note, letters[0].clone()];
        assert_eq!(order_of(lab, &expected), expected);
    });
}
