//! With no fault, a group is delivered or refused.

use tidegate_proto::*;
use tidegate_sim::World;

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
