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
fn assert_counts(drill: &Drill, broken: usize) {
    for verdict in [drill.verdict(), hosts::merged(drill)] {
        assert_found(&verdict, &[(BrokenAdmission, 1)][..broken]);
    }
}

#[test]
fn a_miss_breaks_admission_once_for_each_operation() {
    for traffic in ["stop", "position", "order", "group", "sequence"] {
        assert_counts(&missing(traffic, Why::Expired).0, 1);
    }
}

#[test]
fn a_rule_or_a_stop_accounts_for_a_miss_only_where_the_plan_has_one() {
    for (traffic, why) in
        [("order", Why::Constraint), ("order", Why::Superseded), ("sequence", Why::Superseded)]
    {
        assert_counts(&missing(traffic, why).0, 1);
    }
    // The last stop has none after it, unless they come closer than their deadline.
    assert_counts(&missing("stop", Why::Superseded).0, 1);
    let mut drill = Drill::of(&SCENARIO.replace("rate = 20,", "rate = 400,"));
    let Operation { id, due } = operations(&drill.plan, "stop")[10];
    drill.fail(id, Outcome::Missed(Why::Superseded), EPOCH + due + 10 * MS);
    assert_counts(&drill, 0);
    assert_eq!(drill.verdict().excused[&Excused::MissByStop], 1);
}

#[test]
fn a_rule_accounts_for_a_valid_lift_only_if_its_confirmation_was_not_there_in_time() {
    for (is_confirmed, broken) in [(true, 1), (false, 0)] {
        let gap = r#"gap = ["-10ms", "180ms"], unconfirmed = 0.1"#;
        let mut drill = Drill::of(&SCENARIO.replace(gap, r#"gap = ["20ms", "20ms"]"#));
        let (id, due) = drill.last("lift");
        drill.fail(id, Outcome::Missed(Why::Constraint), due + 100 * MS);
        drill.remove(is_hand_over(id));
        if !is_confirmed {
            drill.fail(id.confirmation(), Outcome::Refused(Why::Overloaded), due);
        }
        drill.finds(&[(BrokenAdmission, 1)][..broken]);
    }
}

#[test]
fn a_group_that_one_member_refused_was_never_accepted() {
    let (mut drill, id, ..) = missing("sequence", Why::Overloaded);
    if let Event::Report { outcome, .. } = &mut drill.find(is_report(id)).event {
        *outcome = Outcome::Refused(Why::Overloaded);
    }
    assert_counts(&drill, 0);
}

#[test]
fn what_accounts_for_one_member_accounts_for_its_group() {
    // One of its members is behind a lift that a rule holds.
    let mut drill =
        Drill::of(&SCENARIO.replace("to = \"carrier\", rate = 5,", "to = \"equipment\", rate = 50,"));
    let lifts = operations(&drill.plan, "lift");
    let targets = |id| {
        let mut targets = Vec::new();
        drill.plan.targets(id, &mut targets);
        targets
    };
    let is_behind = |group: &Operation, lift: &Operation| {
        drill.plan.sender(lift.id) == drill.plan.sender(group.id)
            && (lift.due + 1..lift.due + 90 * MS).contains(&group.due)
            && targets(group.id).contains(&targets(lift.id)[0])
            && !drill.drafts.iter().any(is_turn(lift.id))
    };
    let groups = operations(&drill.plan, "group");
    let group = *groups.iter().find(|group| lifts.iter().any(|lift| is_behind(group, lift))).unwrap();
    let before = drill.verdict();
    drill.fail(group.id, Outcome::Missed(Why::VotesMissing), EPOCH + group.due + 30 * MS);
    let after = drill.verdict();
    assert_eq!(after.violations[&BrokenAdmission], 0);
    assert_eq!(after.excused[&Excused::MissByRule], before.excused[&Excused::MissByRule] + 1);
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
