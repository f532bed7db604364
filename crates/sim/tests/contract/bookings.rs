//! With no fault, a group is delivered or refused.

use tidegate_proto::*;
use tidegate_sim::{Conditions, Ends, World};

use crate::lab::*;

fn is_refused(outcomes: &[Outcome]) -> bool {
    outcomes.iter().all(|outcome| matches!(outcome, Outcome::Refused(_)))
}

fn is_delivered(outcomes: &[Outcome]) -> bool {
    outcomes.iter().all(|outcome| matches!(outcome, Outcome::Delivered(_)))
}

fn send_sequence(lab: &mut Lab, costs_ms: [i64; 3], deadline_ms: i64) -> Vec<Outcome> {
    let letters = (0..).zip(costs_ms).map(|(home, it)| lab.work(carrier(home, 0), ms(it), ms(it))).collect();
    let sent = lab.send_all(letters, Together::Ordered, control(deadline_ms));
    lab.outcomes(&sent)
}

#[test]
fn a_sequence_is_refused_just_if_its_turns_cannot_follow_each_other_in_time() {
    in_lab(|lab| {
        for costs_ms in [[20, 20, 20], [2, 29, 29], [40, 19, 1]] {
            let outcomes = send_sequence(lab, costs_ms, 60);
            assert!(is_refused(&outcomes), "{costs_ms:?}: {outcomes:?}");
            let outcomes = send_sequence(lab, costs_ms, 110);
            assert!(is_delivered(&outcomes), "{costs_ms:?}: {outcomes:?}");
        }
    });
}

#[test]
fn a_group_with_a_narrow_window_never_misses() {
    in_lab(|lab| {
        for together in [Together::Atomic, Together::Ordered] {
            for width in 1..=30 {
                let letters = [0, 2, 4].map(|home| lab.note(carrier(home, 0))).to_vec();
                let sent = lab.send_all(letters, together, window(40, 40 + width));
                let outcomes = lab.outcomes(&sent);
                assert!(
                    is_delivered(&outcomes) || is_refused(&outcomes) && width < 25,
                    "{width}: {outcomes:?}"
                );
            }
        }
    });
}

/// Nodes 0 and 1 take their shards back, each at some moment of a group's life.
#[test]
fn a_shard_that_goes_home_costs_no_group_its_booking() {
    for seed in 1..=24 {
        Lab::new(seed, |_| {}).run(|lab| {
            for away in [0, 1].map(node) {
                lab.pause(away);
                lab.keep_stopping(0, ms(30));
                lab.resume(away);
                lab.run_for(ms(30));
            }
            assert_ne!(lab.leaders(carrier(0, 0).shard), [NodeId(0)]);
            lab.run_for(ms(200 + 3 * seed as i64));
            let mut groups = Vec::new();
            for _ in 0..40 {
                let letters = [0, 1, 2].map(|home| lab.note(carrier(home, 0))).to_vec();
                groups.push(lab.send_all(letters, Together::Atomic, window(10, 22)));
                lab.run_for(ms(30));
            }
            assert_eq!(lab.leaders(carrier(0, 0).shard), [NodeId(0)]);
            let outcomes = Vec::from_iter(groups.iter().map(|sent| lab.outcomes(sent)));
            let missed = outcomes.iter().find(|it| !is_delivered(it) && !is_refused(it));
            assert_eq!(missed, None, "seed {seed}");
            assert!(outcomes.iter().filter(|it| is_delivered(it)).count() > 20, "seed {seed}");
        });
    }
}

/// Three senders offer groups of three on twelve actors for a second. Gives how many were delivered.
fn offer_groups(every: Span, deadline_ms: i64) -> usize {
    let delivered = std::cell::Cell::new(0);
    Lab::new(1, |_| {}).run(|lab| {
        let senders = [(); 3].map(|()| lab.add_client(Grant::everything()));
        lab.await_settled(Span::secs(1));
        for at in 0..(Span::secs(1).0 / every.0) as u32 {
            let first = at.wrapping_mul(2_654_435_761) >> 16;
            let actors = [0, 1 + at % 4, 5 + at % 7].map(|offset| (first + offset) % 12);
            let letters = actors.map(|it| lab.note(carrier(it % NODES, it / NODES)));
            World::send(lab, senders[at as usize % 3], letters, Together::Atomic, control(deadline_ms));
            lab.run_for(every);
        }
        lab.run_for(ms(deadline_ms + 100));
        for (_, report) in senders.iter().flat_map(|&sender| lab.journal(sender).reports.clone()) {
            assert!(!matches!(report.outcome, Outcome::Missed(_)), "{every:?}, {deadline_ms} ms: {report:?}");
            delivered.set(delivered.get() + usize::from(matches!(report.outcome, Outcome::Delivered(_))));
        }
    });
    delivered.get() / 3
}

#[test]
fn too_many_groups_are_refused_and_the_rest_go_on_being_delivered() {
    for deadline_ms in [150, 600] {
        assert_eq!(offer_groups(ms(10), deadline_ms), 100);
        let delivered = [1_000, 250].map(|every_us| offer_groups(Span::micros(every_us), deadline_ms));
        assert!(delivered.iter().all(|&count| count > 250), "{deadline_ms} ms: {delivered:?}");
    }
}

/// What a sender has been told of one send, in order.
fn told(lab: &mut Lab, sender: ClientId, ticket: Ticket) -> Vec<Outcome> {
    let journal = lab.journal(sender);
    let reports = journal.reports.iter().filter(|(_, it)| it.ticket == ticket);
    reports.map(|(_, it)| it.outcome.clone()).collect()
}

fn is_broken(told: &[Outcome]) -> bool {
    told.iter().any(|outcome| matches!(outcome, Outcome::Missed(_)))
        || told.contains(&Outcome::Accepted)
            && told.iter().any(|outcome| matches!(outcome, Outcome::Refused(_)))
}

/// Whenever the coordinator is behind the cut, the actor stays held until that heals.
#[test]
fn nothing_is_accepted_for_an_actor_whose_verdict_is_overdue() {
    let refused = std::cell::Cell::new(0);
    in_lab(|lab| {
        let other = lab.add_client(Grant::everything());
        for _ in 0..4 {
            lab.await_settled(Span::secs(3));
            let (letters, (ran, has_run)) =
                ([0, 4].map(|home| lab.note(carrier(home, 0))), std::sync::mpsc::channel());
            lab.script(&letters[0], move |_, _| _ = ran.send(()));
            lab.send_all(letters.to_vec(), Together::Atomic, window(40, 150));
            assert!(lab.run_until(ms(150), |_| has_run.try_recv().is_ok()));
            let cut = lab.partition([3, 4, 5].map(node));
            lab.run_for(ms(60));
            let note = lab.note(carrier(0, 0));
            let ticket = World::send(lab, other, [note], Together::Independent, control(500));
            lab.run_for(ms(700));
            let told = told(lab, other, ticket);
            assert!(!told.is_empty() && !is_broken(&told), "{told:?}");
            refused.set(refused.get() + usize::from(is_refused(&told)));
            lab.heal(cut);
            lab.run_for(Span::secs(1));
        }
    });
    assert!(refused.get() > 0, "the coordinator was never behind the cut");
}

/// Wide, ordered and small groups from three senders keep 24 actors held for most of the time.
#[test]
fn groups_of_every_kind_that_cross_are_delivered_or_refused() {
    Lab::new(1, |_| {}).run(|lab| {
        let senders = [(); 3].map(|()| lab.add_client(Grant::everything()));
        lab.await_settled(Span::secs(1));
        let mut sent = Vec::new();
        for at in 0..900u32 {
            let (kind, size, together, terms) = match at % 9 {
                0 => (0, 18, Together::Atomic, window(25, 100)),
                1 | 5 => (1, 7, Together::Ordered, window(10, 110)),
                _ => (2, 3, Together::Atomic, window(10, 55)),
            };
            let first = at.wrapping_mul(2_654_435_761) >> 16;
            let actors = (0..size).map(|member| (first + member * 5) % 24);
            let letters: Vec<_> = actors.map(|it| lab.note(carrier(it % NODES, it / NODES))).collect();
            sent.push((kind, World::send(lab, senders[kind], letters, together, terms)));
            lab.run_for(ms(3));
        }
        lab.run_for(ms(300));
        let mut delivered = [0; 3];
        for (kind, ticket) in sent {
            let told = told(lab, senders[kind], ticket);
            assert!(!is_broken(&told), "{told:?}");
            delivered[kind] += usize::from(matches!(told.last(), Some(Outcome::Delivered(_))));
        }
        assert!(delivered[0] >= 50 && delivered[1] >= 100 && delivered[2] >= 300, "{delivered:?}");
    });
}

#[test]
fn a_message_is_not_accepted_behind_a_member_however_many_wait_between_them() {
    in_lab(|lab| {
        // The member is released at once, but another shard's cannot be booked for half a second.
        let first = lab.send_note(carrier(1, 0), window(500, 900));
        let letters = [0, 1].map(|home| lab.note(carrier(home, 0))).to_vec();
        let group = lab.send_all(letters, Together::Atomic, control(900));
        let between: Vec<_> = (0..100).map(|_| lab.send_note(carrier(0, 0), control(1_000))).collect();
        let behind = lab.send_note(carrier(0, 0), control(200));
        assert!(matches!(lab.outcome(&behind), Outcome::Refused(_)), "{:?}", lab.outcome(&behind));
        [first, group].iter().chain(&between).for_each(|sent| lab.expect_delivered(sent));
    });
}

#[test]
fn a_long_turn_of_another_actor_makes_no_accepted_group_miss() {
    in_lab(|lab| {
        let other = lab.add_client(Grant::everything());
        lab.await_settled(Span::secs(1));
        let mut delivered = 0;
        for gap_ms in (0..70).step_by(7) {
            let mut letters = vec![lab.work(carrier(0, 0), ms(3), ms(3)), lab.note(carrier(1, 0))];
            letters.push(lab.note(carrier(2, 0)));
            let group = lab.send_all(letters, Together::Ordered, window(70, 110));
            lab.run_for(ms(gap_ms));
            let long = lab.work(carrier(0, 1), ms(60), ms(60));
            let ticket = World::send(lab, other, [long], Together::Independent, control(400));
            let outcomes = lab.outcomes(&group);
            lab.run_for(ms(500));
            assert!(
                !is_broken(&outcomes) && !is_broken(&told(lab, other, ticket)),
                "{gap_ms} ms: {outcomes:?}"
            );
            delivered += usize::from(is_delivered(&outcomes));
        }
        assert!(delivered >= 5, "{delivered}");
    });
}

/// The flood is admitted by its budget, and then turns out to leave no slack.
#[test]
fn a_flood_that_comes_later_does_not_take_a_group_s_booking() {
    in_lab(|lab| {
        let other = lab.add_client(Grant::everything());
        lab.await_settled(Span::secs(1));
        let letters = [0, 1].map(|home| lab.note(carrier(home, 0))).to_vec();
        let group = lab.send_all(letters, Together::Atomic, window(150, 250));
        lab.await_acceptance(&group);
        let flood: Vec<_> =
            (0..1_200).map(|_| lab.work(carrier(0, 0), Span::micros(200), Span::micros(390))).collect();
        World::send(lab, other, flood, Together::Independent, control(400));
        lab.expect_delivered(&group);
        lab.run_for(ms(500));
    });
}

/// The spell makes every estimate long, and is over before the last groups are sent.
#[test]
fn a_spell_of_delay_that_is_over_refuses_no_group() {
    in_lab(|lab| {
        let send = |lab: &mut Lab, deadline_ms| {
            let letters = [0, 2, 4].map(|home| lab.note(carrier(home, 0))).to_vec();
            lab.send_all(letters, Together::Atomic, control(deadline_ms))
        };
        let slow = Conditions { delay: ms(10), ..Conditions::PERFECT };
        let all = Ends::only(lab.nodes().map(Peer::Node));
        let spell = lab.impair(all.clone(), all, true, slow);
        for _ in 0..8 {
            let sent = send(lab, 600);
            lab.expect_delivered(&sent);
        }
        lab.heal(spell);
        lab.run_for(ms(100));
        for _ in 0..3 {
            let sent = send(lab, 40);
            lab.expect_delivered(&sent);
        }
    });
}
