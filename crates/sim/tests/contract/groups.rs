//! Whole or nothing.

use tidegate_proto::*;
use tidegate_sim::{Sign, World};

use crate::{lab::*, puppet::*};

fn members(lab: &mut Lab, homes: &[u32]) -> Vec<Letter> {
    homes.iter().map(|&home| lab.note(carrier(home, 0))).collect()
}

#[test]
fn the_first_group_after_a_long_quiet_is_delivered() {
    in_lab(|lab| {
        for (together, terms) in [Together::Atomic, Together::Ordered]
            .into_iter()
            .flat_map(|it| [(it, window(40, 150)), (it, control(100))])
        {
            // Then the zones' nodes have sessions, whose clock bounds widen.
            for quiet in [Span::ZERO, Span::secs(100)] {
                lab.run_for(quiet);
                let letters = members(lab, &[0, 3, 4]);
                let sent = lab.send_all(letters, together, terms);
                lab.expect_delivered(&sent);
            }
        }
    });
}

#[test]
fn a_group_is_delivered_inside_its_window() {
    in_lab(|lab| {
        for together in [Together::Atomic, Together::Ordered] {
            for terms in [window(40, 150), control(100)] {
                let mut letters = members(lab, &[4, 0, 2]);
                letters.extend([lab.note(carrier(0, 1)), lab.note(planner(0, 0))]);
                let sent = lab.send_all(letters, together, terms);
                lab.expect_delivered(&sent);
            }
        }
    });
}

#[test]
fn an_actor_sends_a_group_and_has_one_report() {
    in_lab(|lab| {
        let (trigger, letters) = (lab.note(planner(1, 0)), members(lab, &[0, 3, 5]));
        let (group, terms) = (letters.clone(), Terms { report_success: true, ..window(40, 150) });
        lab.script(&trigger, move |turn, _| _ = turn.send(group.clone(), Together::Ordered, terms));
        lab.send(&trigger, control(50));
        lab.run_for(ms(400));
        let turns: Vec<_> = letters.iter().map(|letter| lab.turn_of(letter).unwrap()).collect();
        assert!(turns.is_sorted_by(|a, b| a.ended <= b.started), "{turns:?}");
        let mut reports = lab.reports_to(planner(1, 0));
        reports.retain(|(_, _, outcome)| *outcome != Outcome::Accepted);
        assert!(matches!(reports[..], [(_, _, Outcome::Delivered(_))]), "{reports:?}");
    });
}

#[test]
fn one_failing_member_undoes_the_others_and_what_they_sent() {
    in_lab(|lab| {
        let (letters, leak) = (members(lab, &[0, 1, 4]), lab.note(planner(2, 0)));
        lab.relay(&letters[0], &leak, control(500));
        lab.script(&letters[2], |_, _| panic!("jammed"));
        let sent = lab.send_all(letters, Together::Atomic, window(40, 150));
        let Reason::GroupAborted { member, why } = lab.failure(&sent) else {
            panic!("{:?}", lab.outcome(&sent))
        };
        assert!(
            member == Some(carrier(4, 0)) && matches!(*why, Reason::HandlerFailed(_)),
            "{member:?} {why}"
        );
        let after = lab.send_note(carrier(0, 0), control(50));
        lab.expect_delivered(&after);
        assert!(lab.turn_of(&leak).is_none());
    });
}

#[test]
fn one_refusal_refuses_the_group() {
    in_lab(|lab| {
        let mut letters = members(lab, &[0, 1]);
        letters.push(lab.letter(Address::Actor(carrier(4, 0)), UNKNOWN, 4));
        let sent = lab.send_all(letters, Together::Atomic, window(40, 150));
        let outcomes = lab.outcomes(&sent);
        assert!(outcomes.iter().all(|outcome| matches!(outcome, Outcome::Refused(_))), "{outcomes:?}");
    });
}

#[test]
fn a_stop_is_no_member_of_a_group() {
    in_lab(|lab| {
        let letters = vec![lab.stop(carrier(0, 0)), lab.stop(carrier(1, 0))];
        let sent = lab.send_all(letters, Together::Atomic, terms(Priority::Safety, 100));
        assert_eq!(lab.outcome(&sent), Outcome::Refused(Reason::SafetyCannotWait));
    });
}

#[test]
fn overlapping_groups_of_several_senders_all_go_through() {
    in_lab(|lab| {
        let senders = [(); 3].map(|()| lab.add_client(Grant::everything()));
        lab.await_settled(Span::secs(1));
        let mut letters = Vec::new();
        for (sender, homes) in senders.into_iter().zip([[0, 2, 4], [4, 2, 0], [2, 0, 4]]) {
            for together in [Together::Ordered, Together::Atomic] {
                let group = members(lab, &homes);
                letters.extend(group.clone());
                World::send(lab, sender, group, together, window(40, 400));
            }
        }
        lab.run_for(ms(500));
        for letter in &letters {
            assert!(
                lab.turn_of(letter).is_some(),
                "{:?}",
                senders.map(|s| format!("{:?}", lab.journal(s).reports))
            );
        }
    });
}

#[test]
fn an_unreachable_member_aborts_the_group_and_frees_the_others() {
    in_lab(|lab| {
        let letters = members(lab, &[0, 1, 4]);
        let sent = lab.send_all(letters, Together::Atomic, Terms { unbatched: true, ..window(60, 150) });
        lab.await_acceptance(&sent);
        let cut = lab.partition([3, 4, 5].map(node));
        lab.run_to(sent.at + ms(200));
        let after = lab.send_note(carrier(0, 0), control(50));
        lab.expect_delivered(&after);
        lab.heal(cut);
        lab.run_for(Span::secs(2));
        assert!(lab.turn_of(&sent.letters[0]).is_none());
    });
}

#[test]
fn a_group_goes_through_although_a_member_s_leader_is_paused() {
    for paused in [0, 1, 4] {
        in_lab(|lab| {
            let letters = members(lab, &[0, 1, 4]);
            let sent = lab.send_all(letters, Together::Atomic, window(100, 300));
            lab.await_acceptance(&sent);
            lab.pause(node(paused));
            lab.expect_delivered(&sent);
            lab.resume(node(paused));
        });
    }
}

/// The entries that all nodes have written so far, and who wrote the latest.
pub(crate) struct CountedWrites {
    pub count: u64,
    pub last_writer: NodeId,
}

impl Default for CountedWrites {
    fn default() -> Self {
        Self { count: 0, last_writer: NodeId(0) }
    }
}

impl CountedWrites {
    pub(crate) fn add(&mut self, signs: &[(NodeId, Sign)]) -> u64 {
        for &(node, _) in signs.iter().filter(|(_, sign)| *sign == Sign::WroteEntry) {
            (self.count, self.last_writer) = (self.count + 1, node);
        }
        self.count
    }
}

/// The audit finds a torn group, or a report that is untrue.
fn break_after_each_write(together: Together, fault: impl Fn(&mut Lab, NodeId)) {
    for writes in 1..=40 {
        Lab::new(writes, |_| {}).run(|lab| {
            let letters = members(lab, &[0, 1, 4]);
            lab.send_all(letters, together, window(20, 150));
            let mut counted = CountedWrites::default();
            _ = lab.run_until(ms(150), |world| counted.add(world.signs()) >= writes);
            fault(lab, counted.last_writer);
            lab.await_settled(Span::secs(3));
            lab.run_for(Span::secs(1));
        });
    }
}

#[test]
fn a_group_is_whole_wherever_a_zone_is_cut_off() {
    break_after_each_write(Together::Atomic, |lab, _| {
        let cut = lab.partition([3, 4, 5].map(node));
        lab.run_for(ms(400));
        lab.heal(cut);
    });
}

#[test]
fn a_group_is_whole_wherever_a_node_loses_power() {
    break_after_each_write(Together::Ordered, |lab, victim| {
        lab.cut_power(victim);
        lab.run_for(ms(400));
        lab.restart(victim);
    });
}

#[test]
fn a_group_is_whole_wherever_a_full_outage_falls() {
    break_after_each_write(Together::Atomic, |lab, _| {
        lab.nodes().for_each(|node| lab.cut_power(node));
        lab.run_for(ms(100));
        lab.nodes().for_each(|node| lab.restart(node));
    });
}

#[test]
fn a_message_with_no_time_to_wait_for_its_sender_s_group_is_refused_and_not_missed() {
    in_lab(|lab| {
        for deadline in (41..100).step_by(3) {
            let letters = members(lab, &[0, 1, 2, 3, 4, 5]);
            let group = lab.send_all(letters, Together::Ordered, window(40, 200));
            let behind = lab.send_note(carrier(0, 0), control(deadline));
            let outcome = lab.outcome(&behind);
            assert!(
                matches!(outcome, Outcome::Refused(_) | Outcome::Delivered(_)),
                "{deadline} ms: {outcome:?}"
            );
            lab.expect_delivered(&group);
        }
    });
}

/// The group needs about 60 ms, since its members are slow and run one after another.
#[test]
fn a_message_that_a_slow_group_may_hold_up_is_never_accepted_and_then_missed() {
    in_lab(|lab| {
        let (mut refused, mut delivered) = (0, 0);
        for (deadline, from_itself) in
            (35..130).step_by(7).flat_map(|deadline| [(deadline, true), (deadline, false)])
        {
            let letters = (0..6).map(|home| lab.work(carrier(home, 0), ms(8), ms(8))).collect();
            let group = lab.send_all(letters, Together::Ordered, control(300));
            let other = lab.add_client(Grant::everything());
            lab.run_for(ms(if from_itself { 0 } else { 15 }));
            let behind = lab.note(carrier(0, 0));
            let sender = if from_itself { lab.client } else { other };
            let ticket = World::send(lab, sender, [behind], Together::Independent, control(deadline));
            lab.run_for(ms(300));
            let reports = lab.journal(sender).reports.clone();
            let mut outcomes =
                reports.iter().filter(|(_, it)| it.ticket == ticket).map(|(_, it)| &it.outcome);
            match outcomes.clone().next_back() {
                Some(Outcome::Delivered(_)) => delivered += 1,
                Some(Outcome::Refused(_)) if outcomes.all(|it| *it != Outcome::Accepted) => refused += 1,
                _ => panic!("{deadline} ms: {reports:?}"),
            }
            lab.expect_delivered(&group);
        }
        assert!(refused >= 4 && delivered >= 4, "{refused} refused, {delivered} delivered");
    });
}

/// The other zone is not heard again before the message's deadline, and it may have the coordinator.
#[test]
fn nor_is_one_whose_actor_waits_for_a_coordinator_that_has_stalled() {
    in_lab(|lab| {
        let (other, mut refused) = (lab.add_client(Grant::everything()), 0);
        for (deadline, (held, far)) in [70, 100, 150].into_iter().flat_map(|it| [(it, (0, 4)), (it, (4, 0))])
        {
            lab.await_settled(Span::secs(30));
            let (letters, has_run) = lab.slow_group(carrier(held, 0), carrier(far, 0));
            lab.send_all(letters, Together::Atomic, window(40, 400));
            lab.await_hold(has_run);
            let stalled = (0..3).map(|rank| node(far / 3 * 3 + rank));
            stalled.clone().for_each(|it| lab.pause(it));
            let note = lab.note(carrier(held, 0));
            let ticket = World::send(lab, other, [note], Together::Independent, control(deadline));
            lab.run_for(ms(deadline + 20));
            stalled.for_each(|it| lab.resume(it));
            lab.run_for(ms(500));
            let reports = lab.journal(other).reports.clone();
            let reports = reports.iter().filter(|(_, it)| it.ticket == ticket);
            match reports.map(|(_, it)| &it.outcome).collect::<Vec<_>>()[..] {
                [Outcome::Refused(_)] => refused += 1,
                [.., Outcome::Delivered(_)] => {}
                ref outcomes => panic!("{deadline} ms: {outcomes:?}"),
            }
        }
        assert!(refused > 0, "none waited for the stall");
    });
}

#[test]
fn a_message_that_outlasts_a_group_is_accepted_behind_it() {
    in_lab(|lab| {
        let letters = members(lab, &[0, 1, 4]);
        lab.send_all(letters, Together::Atomic, window(100, 150));
        let behind = lab.send_note(carrier(0, 0), control(200));
        lab.await_acceptance(&behind);
        lab.expect_delivered(&behind);
    });
}

#[test]
fn a_report_is_held_only_from_when_it_reached_the_mailbox() {
    hold_a_report(|_| {});
}

#[test]
fn a_new_leader_knows_how_long_a_report_has_been_held() {
    hold_a_report(|lab| lab.kill(node(0)));
}

#[test]
fn a_leader_that_returns_knows_how_long_a_report_has_been_held() {
    hold_a_report(|lab| {
        lab.pause(node(0));
        lab.run_for(ms(400));
        lab.resume(node(0));
        lab.run_for(Span::secs(2));
        assert_eq!(lab.leaders(carrier(0, 0).shard), [NodeId(0)]);
    });
}

/// The group takes the actor soon after it has sent, but no report can be there before the message's deadline.
fn hold_a_report(meanwhile: impl Fn(&mut Lab)) {
    let longest = std::cell::Cell::new(Span::ZERO);
    in_lab(|lab| {
        let (trigger, onward) = (lab.note(carrier(0, 0)), lab.note(planner(4, 0)));
        lab.relay(&trigger, &onward, window(150, 200));
        lab.send(&trigger, control(50));
        let (letters, (ran, has_run)) = (members(lab, &[4, 0]), std::sync::mpsc::channel());
        lab.script(&letters[1], move |_, _| _ = ran.send(()));
        lab.send_all(letters, Together::Atomic, window(60, 700));
        assert!(lab.run_until(ms(120), |_| has_run.try_recv().is_ok()));
        let cut = lab.partition([3, 4, 5].map(node));
        lab.run_for(ms(500));
        meanwhile(lab);
        lab.run_for(ms(500));
        lab.heal(cut);
        lab.run_for(Span::secs(2));
        let body = lab.history(carrier(0, 0)).body;
        let told = body.iter().find(|seen| matches!(seen.cause, Cause::Report { .. })).unwrap();
        let waited = told.held() + told.before_takeover();
        let arrived = told.started - waited - lab.turn_of(&trigger).unwrap().started;
        assert!((ms(200)..ms(250)).contains(&arrived), "{arrived:?}: {told:?}");
        longest.set(waited.max(longest.get()));
    });
    assert!(longest.get() > ms(500), "the coordinator was never behind the cut");
}

/// An ordered group that holds `carrier(0, 0)` for about 50 ms, from a client of its own.
fn send_slow_group(lab: &mut Lab, sender: ClientId, terms: Terms) -> Letter {
    let letters: Vec<_> = (0..6).map(|home| lab.work(carrier(home, 0), ms(8), ms(8))).collect();
    World::send(lab, sender, letters.clone(), Together::Ordered, terms);
    letters[0].clone()
}

/// `accepted` sends to `carrier(0, 0)` with a release that moves across all the time for which the group holds it.
fn send_before_a_slow_group(accepted: impl Fn(&mut Lab, i64) -> Vec<Sent>) {
    in_lab(|lab| {
        let other = lab.add_client(Grant::everything());
        lab.await_settled(Span::secs(1));
        for release in (100..220).step_by(13) {
            let earlier = accepted(lab, release);
            earlier.iter().for_each(|sent| lab.await_acceptance(sent));
            let member = send_slow_group(lab, other, window(60, 500));
            earlier.iter().for_each(|sent| lab.expect_delivered(sent));
            lab.run_for(ms(500));
            assert!(lab.turn_of(&member).is_some(), "{release} ms: {:?}", lab.journal(other).reports);
        }
    });
}

#[test]
fn a_later_group_never_makes_an_accepted_message_miss() {
    send_before_a_slow_group(|lab, release| vec![lab.send_note(carrier(0, 0), window(release, release + 8))]);
}

#[test]
fn a_later_group_never_makes_a_message_miss_that_waits_for_its_predecessor() {
    send_before_a_slow_group(|lab, release| {
        let first = lab.send_note(carrier(0, 0), window(release, 2_000));
        vec![first, lab.send_note(carrier(0, 0), control(release + 8))]
    });
}

#[test]
fn a_later_group_never_makes_an_accepted_group_miss() {
    send_before_a_slow_group(|lab, release| {
        let letters = members(lab, &[0, 4]);
        vec![lab.send_all(letters, Together::Atomic, window(release, release + 25))]
    });
}

#[test]
fn a_later_group_never_makes_an_accepted_backlog_miss() {
    in_lab(|lab| {
        let other = lab.add_client(Grant::everything());
        lab.await_settled(Span::secs(1));
        let mut backlog = Vec::new();
        for _ in 0..100 {
            let letter = lab.work(carrier(0, 0), ms(1), ms(1));
            backlog.push(lab.send(&letter, control(170)));
        }
        // Each client sends at its own tick, so only this makes the group the later one.
        assert!(lab.run_until(ms(50), |world| {
            world.status(NodeId(0)).unwrap().shards.iter().any(|it| it.backlog > 0)
        }));
        let letters: Vec<_> = (0..6).map(|home| lab.work(carrier(home, 0), ms(16), ms(16))).collect();
        World::send(lab, other, letters, Together::Ordered, control(155));
        backlog.iter().for_each(|sent| lab.expect_delivered(sent));
    });
}

/// The message leaves the group two pieces of its window, each too short.
#[test]
fn a_group_that_may_have_to_give_way_is_not_called_accepted() {
    in_lab(|lab| {
        let other = lab.add_client(Grant::everything());
        lab.await_settled(Span::secs(1));
        let earlier = lab.send_note(carrier(0, 0), window(150, 158));
        lab.await_acceptance(&earlier);
        send_slow_group(lab, other, window(70, 150));
        lab.expect_delivered(&earlier);
        lab.run_for(ms(200));
        let reports = &lab.journal(other).reports;
        assert_eq!(reports.len(), 6);
        assert!(reports.iter().all(|(_, it)| matches!(it.outcome, Outcome::Refused(_))), "{reports:?}");
    });
}
