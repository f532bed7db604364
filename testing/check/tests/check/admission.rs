//! What accounts for the miss of something that was accepted, and what does not.

use tidegate_check::{Violation::*, Why};

use super::*;

/// The last of this traffic's operations is missed. Gives it, with its due time and its target's home.
fn missing(traffic: &str, why: Why) -> (Drill, MessageId, Nanos, u32) {
    let mut drill = Drill::of(&SCENARIO.replace("rate = 100,", "rate = 100, local = 1.0,"));
    let ((id, due), mut targets) = (drill.last(traffic), Vec::new());
    drill.fail(id, Outcome::Missed(why), due + 30 * MS);
    drill.plan.targets(id, &mut targets);
    let home = drill.plan.roster.home(targets[0]);
    (drill, id, due, home)
}

/// On one host and from digests alike.
#[track_caller]
fn assert_counts(drill: &Drill, broken: usize, in_stalls: u64) {
    for verdict in [drill.verdict(), hosts::merged(drill)] {
        assert_found(&verdict, &[(BrokenAdmission, 1)][..broken]);
        assert_eq!(verdict.misses_in_stalls, in_stalls);
    }
}

#[test]
fn a_miss_breaks_admission_once_for_each_operation_unless_a_rule_or_a_stop_caused_it() {
    for traffic in ["stop", "position", "order", "group", "sequence"] {
        assert_counts(&missing(traffic, Why::Expired).0, 1, 0);
    }
    assert_counts(&missing("order", Why::Constraint).0, 0, 0);
    assert_counts(&missing("order", Why::Superseded).0, 0, 0);
}

#[test]
fn a_fault_accounts_for_its_own_zone_until_a_second_after_it_ends() {
    for (other_zone, from, until, broken) in
        [(0, -2000, -990, 0), (0, 90, 200, 0), (0, -2000, -1010, 1), (0, 110, 200, 1), (3, -10, 200, 1)]
    {
        let (mut drill, _, due, home) = missing("order", Why::Expired);
        drill.fault(Effect::Pause, &[(home + other_zone) % 6], due + from * MS, due + until * MS);
        assert_counts(&drill, broken, 0);
    }
}

#[test]
fn a_measured_stall_accounts_for_misses_only_while_it_lasts_and_they_are_counted_apart() {
    for (until, broken) in [(10, 0), (-10, 1)] {
        let (mut drill, _, due, home) = missing("order", Why::Expired);
        let event = Event::Stall { since: due - 50 * MS };
        drill.drafts.push(Draft { author: Author::Node(home), at: due + until * MS, event, counts: true });
        assert_counts(&drill, broken, 1 - broken as u64);
    }
}

#[test]
fn a_group_that_one_member_refused_was_never_accepted() {
    let (mut drill, id, ..) = missing("sequence", Why::Overloaded);
    if let Event::Report { outcome, .. } = &mut drill.find(is_report(id)).event {
        *outcome = Outcome::Refused(Why::Overloaded);
    }
    assert_counts(&drill, 0, 0);
}

#[test]
fn what_accounts_for_one_member_accounts_for_its_group() {
    let (mut drill, id, ..) = missing("sequence", Why::VotesMissing);
    if let Event::Report { outcome, .. } = &mut drill.find(is_report(id)).event {
        *outcome = Outcome::Missed(Why::Superseded);
    }
    assert_counts(&drill, 0, 0);
}

#[test]
fn a_fault_in_another_zone_accounts_for_a_miss_only_while_its_group_holds_the_actor() {
    let cases = [(true, 5, true, 0), (true, 2000, false, 1), (true, 2000, true, 1), (false, 5, true, 1)];
    for (has_fault, ran_ms_before, is_held, broken) in cases {
        let (mut drill, id, due, home) = missing("order", Why::Expired);
        let mut targets = Vec::new();
        drill.plan.targets(id, &mut targets);
        let (target, other_zone) = (targets[0], (home + 3) % 6);
        let author = Author::Actor(target, tidegate_check::Part::Body);
        // It has one turn in a group of that zone, and then none until after the deadline, or soon.
        let is_foreign = |group: &&Operation| {
            drill.plan.roster.home(drill.plan.sender(group.id).unwrap()) / 3 == other_zone / 3
        };
        let message = operations(&drill.plan, "group").iter().find(is_foreign).unwrap().id;
        let ran = due - ran_ms_before * MS;
        for (draft, order) in drill
            .drafts
            .iter_mut()
            .filter(|it| it.author == author && it.at > ran)
            .zip(0..)
            .filter(|_| is_held)
        {
            draft.at = draft.at.max(due + 95 * MS + order);
        }
        let event = Event::Delivery { message, stamp: 0, took: 0, latch_turns: 0 };
        drill.drafts.push(Draft { author, at: ran, event, counts: false });
        if has_fault {
            drill.fault(Effect::Pause, &[other_zone], due - 10 * MS, due + 200 * MS);
        }
        assert_eq!(
            drill.verdict().violations[&BrokenAdmission],
            broken,
            "{has_fault} {ran_ms_before} {is_held}"
        );
    }
}
