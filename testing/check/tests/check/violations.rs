//! Each promise is broken on purpose, and the checker must name that promise and no other.

use tidegate_check::{Chain, Part, Record, Violation::*, Why};

use super::*;

const FAILED: Outcome = Outcome::Refused(Why::Overloaded);
const DELIVERED: Outcome = Outcome::Delivered { ago_us: 0 };

/// A delivered message from an actor that did not ask to hear of its success.
pub(crate) fn quiet_position(drill: &Drill) -> (MessageId, Nanos) {
    let all = operations(&drill.plan, "position");
    let found = all.into_iter().rfind(|it| !drill.plan.hears_of_success(it.id)).unwrap();
    (found.id, EPOCH + found.due)
}

/// Changes the answers that the actors gave at the end.
fn with_heads(drill: &Drill, change: impl Fn(Event) -> Option<Event>) -> Verdict {
    let records = drill.records().into_iter().filter_map(|packed| match packed.unpack()? {
        record @ Record { event: Event::Head { .. }, .. } => {
            Some(Record { event: change(record.event)?, ..record }.pack())
        }
        _ => Some(packed),
    });
    check(&drill.plan, &drill.run, &[&records.collect::<Vec<_>>()])
}

#[test]
fn a_flawless_run_breaks_nothing_in_whatever_order_its_records_come() {
    let drill = Drill::new();
    drill.finds(&[]);
    assert_eq!(drill.verdict().violations.len(), 12);
    let mut records = drill.records();
    records.reverse();
    let (one, other) = records.split_at(records.len() / 3);
    assert_found(&check(&drill.plan, &drill.run, &[other, one]), &[]);
}

#[test]
fn a_turn_that_only_ends_after_the_deadline_is_late() {
    let mut drill = Drill::new();
    let (id, due) = quiet_position(&drill);
    drill.find(is_turn(id)).at = due + 100 * MS - 1600;
    drill.finds(&[]);
    drill.find(is_turn(id)).at += 1;
    drill.finds(&[(Late, 1)]);
}

#[test]
fn a_turn_before_the_release_is_early() {
    let mut drill = Drill::new();
    let (id, due) = drill.last("order");
    drill.find(is_turn(id)).at = due + 10 * MS;
    drill.finds(&[]);
    drill.find(is_turn(id)).at -= 1;
    drill.finds(&[(Early, 1)]);
}

#[test]
fn a_second_turn_is_a_duplicate_only_if_both_count() {
    let mut drill = Drill::new();
    let (id, _) = quiet_position(&drill);
    let turn = *drill.find(is_turn(id));
    drill.drafts.push(Draft { at: turn.at - 5000, counts: false, ..turn });
    drill.finds(&[]);
    drill.drafts.last_mut().unwrap().counts = true;
    drill.finds(&[(Duplicate, 1)]);
}

#[test]
fn swapped_turns_are_reordered() {
    let mut drill = Drill::new();
    let quiet = |it: &Operation| !drill.plan.hears_of_success(it.id);
    let all: Vec<_> = operations(&drill.plan, "position").into_iter().filter(quiet).collect();
    let channel = |it: &Operation| {
        (drill.plan.sender(it.id), drill.drafts.iter().find(|draft| is_turn(it.id)(draft)).unwrap().author)
    };
    let pair = all.windows(2).find(|pair| channel(&pair[0]) == channel(&pair[1])).unwrap();
    drill.find(is_turn(pair[0].id)).at = drill.find(is_turn(pair[1].id)).at + 2000;
    drill.finds(&[(Reordered, 1)]);
}

#[test]
fn send_order_spans_latch_and_body() {
    let mut drill = Drill::of(
        r#"name = "mixed"
        seed = 1
        warmup = "0s"
        duration = "100ms"
        cluster = { nodes = 3 }
        terminal = { zones = 1, carriers = 1, planners = 1 }
        traffic = [
          { name = "stop", kind = "stop", from = "planner", rate = 1, arrival = "periodic", priority = "safety", deadline = "20ms" },
          { name = "go", kind = "message", from = "planner", to = "carrier", rate = 1, arrival = "periodic", priority = "normal", deadline = "20ms" },
        ]"#,
    );
    // The body's turn saw a latch without the stop that was sent before it.
    drill.finds(&[(Reordered, 1)]);
    let (go, _) = drill.last("go");
    let Event::Delivery { latch_turns, .. } = &mut drill.find(is_turn(go)).event else { unreachable!() };
    *latch_turns = 1;
    drill.finds(&[]);
}

#[test]
fn what_an_earlier_turn_sent_may_not_run_after_a_stop_from_the_latch() {
    let mut drill = Drill::of(
        r#"
name = "raised"
duration = "1s"
cluster = { nodes = 3 }
terminal = { zones = 1, carriers = 1, cranes = 1 }
traffic = [
  { name = "go", kind = "message", from = "carrier", to = "crane", rate = 1, arrival = "periodic", priority = "control", deadline = "100ms" },
  { name = "halt", kind = "stop", from = "carrier", rate = 1, arrival = "periodic", priority = "safety", deadline = "20ms", start = "10ms" },
]"#,
    );
    drill.finds(&[]);
    let (go, due) = drill.last("go");
    let turn = drill.find(is_turn(go));
    let Event::Delivery { latch_turns, .. } = &mut turn.event else { unreachable!() };
    (*latch_turns, turn.at) = (1, due + 20 * MS);
    drill.remove(is_report(go));
    drill.report(go, Outcome::Delivered { ago_us: 0 }, due + 21 * MS);
    drill.finds(&[(Reordered, 1)]);
}

#[test]
fn a_message_that_vanishes_or_is_undone_without_a_report_is_a_silent_loss() {
    let mut drill = Drill::new();
    let (id, due) = quiet_position(&drill);
    drill.find(is_turn(id)).counts = false;
    drill.finds(&[(SilentLoss, 1)]);
    drill.remove(is_turn(id));
    drill.finds(&[(SilentLoss, 1)]);
    drill.report(id, FAILED, due + 100 * MS);
    drill.finds(&[]);
    drill.find(is_report(id)).counts = false;
    drill.finds(&[(SilentLoss, 1)]);
}

#[test]
fn a_failure_report_on_a_delivered_message_is_false_but_unconfirmed_is_not() {
    let mut drill = Drill::new();
    let (id, due) = drill.last("order");
    drill.report(id, Outcome::Missed(Why::Expired), due + 100 * MS);
    assert_eq!(drill.verdict().violations[&FalseOutcome], 1);
    drill.report(id, FAILED, due + 100 * MS);
    drill.finds(&[(FalseOutcome, 1)]);
    drill.report(id, Outcome::Unconfirmed, due + 100 * MS);
    drill.finds(&[]);
}

#[test]
fn a_receipt_is_false_without_a_turn_or_with_a_wrong_time() {
    let mut drill = Drill::new();
    let (id, due) = drill.last("order");
    drill.report(id, Outcome::Delivered { ago_us: 9000 }, due + 15 * MS);
    drill.finds(&[(FalseOutcome, 1)]);
    drill.fail(id, DELIVERED, due + 15 * MS);
    drill.finds(&[(FalseOutcome, 1)]);
}

#[test]
fn a_refusal_after_acceptance_is_false() {
    let mut drill = Drill::new();
    let (id, due) = drill.last("order");
    drill.fail(id, Outcome::Refused(Why::Overloaded), due + MS);
    drill.finds(&[]);
    let Event::Report { accepted, .. } = &mut drill.find(is_report(id)).event else { unreachable!() };
    *accepted = true;
    drill.finds(&[(FalseOutcome, 1)]);
}

#[test]
fn a_turn_at_the_wrong_actor_is_caught() {
    let mut drill = Drill::new();
    let (id, _) = quiet_position(&drill);
    drill.find(is_turn(id)).author = Author::Actor(0, Part::Body);
    drill.finds(&[(SilentLoss, 1), (FalseOutcome, 1)]);
}

#[test]
fn a_report_is_found_through_its_ticket() {
    let mut drill = Drill::new();
    let (message, due) = quiet_position(&drill);
    drill.report(message, FAILED, due + 100 * MS);
    let draft = *drill.find(is_report(message));
    let Event::Report { target, outcome, .. } = draft.event else { unreachable!() };
    drill.find(is_report(message)).event = Event::TicketReport { ticket: 8, target, outcome, waited_us: 0 };
    drill.drafts.push(Draft { at: due, event: Event::Ticket { ticket: 8, message }, ..draft });
    assert!(drill.verdict().examples[&FalseOutcome][0].contains("reported as failed"));
    drill.remove(is_turn(message));
    drill.finds(&[]);
}

#[test]
fn a_client_must_have_its_report_unless_it_was_stalled_just_then() {
    let mut drill = Drill::new();
    let (id, due) = drill.last("order");
    // The deadline, 0.2% of it for drift, and 50 ms.
    let bound = due + 100 * MS + MS / 5 + 50 * MS;
    drill.fail(id, FAILED, bound);
    drill.finds(&[]);
    drill.fail(id, FAILED, bound + 1);
    drill.fault(Effect::Pause, &[0, 1, 2, 3, 4, 5], due, due + 1000 * MS);
    drill.finds(&[(LateReport, 1)]);

    let (zone, _) = drill.plan.as_client(drill.plan.sender(id).unwrap()).unwrap();
    drill.stall(Author::Client(zone), due..due + 120 * MS, 120 * MS);
    drill.finds(&[(LateReport, 1)]);
    drill.stall(Author::Client(zone), due + 140 * MS..due + 300 * MS, 160 * MS);
    drill.fail(id, FAILED, due + 305 * MS);
    drill.finds(&[]);
    assert_eq!(drill.verdict().excused_reports, 1);
    drill.fail(id, FAILED, due + 400 * MS);
    drill.finds(&[(LateReport, 1)]);
}

#[test]
fn an_actor_is_excused_only_while_its_own_shard_may_lack_a_leader_or_a_quorum() {
    let late_with = |faults: &[(Effect, u32, Nanos)]| {
        let mut drill = Drill::new();
        let (id, due) = quiet_position(&drill);
        drill.fail(id, FAILED, due + 200 * MS);
        let own_zone = 3 * drill.plan.roster.zone(drill.plan.sender(id).unwrap());
        for &(effect, node, before) in faults {
            drill.fault(effect, &[(own_zone + node) % 6], due - before, due + 500 * MS);
        }
        drill.verdict().violations[&LateReport]
    };
    assert_eq!(late_with(&[]), 1);
    assert_eq!(late_with(&[(Effect::Kill, 0, 0)]), 0);
    assert_eq!(late_with(&[(Effect::Kill, 3, 0)]), 1, "another zone");
    assert_eq!(late_with(&[(Effect::Kill, 0, 2000 * MS)]), 1, "long since taken over");
    assert_eq!(late_with(&[(Effect::Kill, 0, 2000 * MS), (Effect::Pause, 1, 2000 * MS)]), 0, "no quorum");
    assert_eq!(late_with(&[(Effect::ClockStep { by_ns: 1 }, 0, 0)]), 1);
}

#[test]
fn a_shard_has_no_quorum_while_any_two_of_its_nodes_are_absent() {
    let late_with = |pauses: &[(u32, Nanos, Nanos)]| {
        let mut drill = Drill::new();
        let (id, due) = quiet_position(&drill);
        drill.fail(id, FAILED, due + 1500 * MS);
        let own_zone = 3 * drill.plan.roster.zone(drill.plan.sender(id).unwrap());
        for &(node, from, until) in pauses {
            drill.fault(Effect::Pause, &[own_zone + node], due + from * MS, due + until * MS);
        }
        drill.verdict().violations[&LateReport]
    };
    assert_eq!(late_with(&[(0, 0, 1490), (1, 0, 500), (2, 500, 1490)]), 0);
    assert_eq!(late_with(&[(0, 0, 1490), (1, 0, 200), (2, 900, 1490)]), 1, "a quorum in between");
}

#[test]
fn an_actor_is_excused_by_a_long_turn_only_if_that_is_its_own() {
    // The report is taken 200 ms after its message was due, and is expected by 170 ms.
    let late_with = |is_own: bool, from_ms: Nanos, took_ms: Nanos| {
        let mut drill = Drill::new();
        let (id, due) = quiet_position(&drill);
        drill.fail(id, FAILED, due + 200 * MS);
        let (roster, sender) = (&drill.plan.roster, drill.plan.sender(id).unwrap());
        let beside = roster.actors().find(|&it| it != sender && roster.home(it) == roster.home(sender));
        let author = Author::Actor(if is_own { sender } else { beside.unwrap() }, Part::Latch);
        let message = MessageId::default_stop(0);
        let event = Event::Delivery { message, stamp: 0, took: took_ms * MS, latch_turns: 0 };
        drill.drafts.push(Draft { author, at: due + from_ms * MS, event, counts: false });
        let verdict = drill.verdict();
        (verdict.violations[&LateReport], verdict.excused[&Excused::ReportByOwnTurn])
    };
    assert_eq!(late_with(true, 165, 20), (0, 1));
    assert_eq!(late_with(false, 165, 20), (1, 0), "another actor");
    assert_eq!(late_with(true, 175, 25), (1, 0), "it was late before the turn");
    assert_eq!(late_with(true, 160, 11), (1, 0), "too short");
}

/// A report that is taken `read_ms` after its message was due, and is promised in the mailbox by 150 ms. A failed
/// group's turn, and another, may come before it. Also gives its sender's home, and when the message was due.
fn held_report(
    read_ms: Nanos,
    held_ms: u32,
    [group_turn_ms, other_turn_ms]: [Option<Nanos>; 2],
) -> (Drill, u32, Nanos) {
    let mut drill = Drill::new();
    let (id, due) = quiet_position(&drill);
    drill.fail(id, FAILED, due + read_ms * MS);
    let report = drill.find(is_report(id));
    let (Event::Report { waited_us, .. }, author) = (&mut report.event, report.author) else {
        unreachable!()
    };
    *waited_us = held_ms * 1000;
    let is_own_group_turn = |plan: &Plan, draft: &Draft| {
        let in_group = |id| ["group", "sequence"].contains(&plan.traffic(id).name.as_str());
        draft.author == author && matches!(draft.event, Event::Delivery { message, .. } if in_group(message))
    };
    let turn = *drill.drafts.iter().find(|draft| is_own_group_turn(&drill.plan, draft)).unwrap();
    drill.drafts.retain(|draft| !is_own_group_turn(&drill.plan, draft));
    drill.drafts.extend(group_turn_ms.map(|at| Draft { at: due + at * MS, counts: false, ..turn }));
    let other = Event::TicketReport { ticket: 8, target: 0, outcome: FAILED, waited_us: 0 };
    drill.drafts.extend(other_turn_ms.map(|at| Draft { at: due + at * MS, event: other, ..turn }));
    let home = drill.plan.roster.home(drill.plan.sender(id).unwrap());
    (drill, home, due)
}

#[test]
fn an_actor_s_report_may_lie_in_its_mailbox_only_while_a_group_holds_it() {
    let late_with = |held_ms, group_turn_ms, other_turn_ms| {
        held_report(200, held_ms, [group_turn_ms, other_turn_ms]).0.verdict().violations[&LateReport]
    };
    assert_eq!(late_with(70, Some(120), None), 0);
    assert_eq!(late_with(20, Some(120), None), 1, "it was logged late");
    assert_eq!(late_with(70, Some(180), None), 1, "the group came too late to explain it");
    assert_eq!(late_with(70, None, None), 1, "it was in no group");
    assert_eq!(late_with(70, Some(120), Some(125)), 1, "the group had long let it go");
}

#[test]
fn a_group_that_fails_holds_a_report_across_hosts_too() {
    let late_with = |held_ms, group_turn_ms| {
        let (drill, ..) = held_report(200, held_ms, [group_turn_ms, None]);
        let records = drill.records();
        let digest = tidegate_check::digest(&drill.plan, &drill.run, &[], &[&records]);
        tidegate_check::merge(&drill.plan, &drill.run, &[digest], MS, true).0.violations[&LateReport]
    };
    assert_eq!([late_with(70, Some(120)), late_with(20, Some(120)), late_with(70, None)], [0, 1, 1]);
}

#[test]
fn a_held_report_need_not_count_a_full_outage_in_its_wait() {
    let late_with = |held_ms, victims: usize| {
        let (mut drill, home, due) = held_report(900, held_ms, [Some(120), None]);
        let nodes = drill.plan.scenario.replicas_of(home);
        drill.fault(Effect::PowerLoss, &nodes[..victims], due + 540 * MS, due + 880 * MS);
        drill.verdict().violations[&LateReport]
    };
    assert_eq!(late_with(400, 3), 0);
    assert_eq!(late_with(300, 3), 1, "it was logged late");
    assert_eq!([late_with(400, 1), late_with(400, 2)], [1, 1], "the shard kept its time");
}

#[test]
fn a_success_that_was_asked_for_must_be_reported() {
    let mut drill = Drill::new();
    drill.remove(is_report(drill.last("lift").0));
    drill.finds(&[(LateReport, 1)]);
}

#[test]
fn a_killed_client_is_owed_only_the_reports_that_were_due_in_its_life() {
    let mut drill = Drill::new();
    let (id, due) = drill.last("order");
    drill.remove(is_turn(id));
    drill.remove(is_report(id));
    drill.fault(Effect::KillClient, &[0, 3], due + 200 * MS, due + 300 * MS);
    drill.finds(&[(SilentLoss, 1)]);
    drill.run.faults[0].from = due + 50 * MS;
    drill.finds(&[]);
}

#[test]
fn a_group_that_lacks_a_member_is_torn() {
    for traffic in ["group", "sequence"] {
        let mut drill = Drill::new();
        let (id, due) = drill.last(traffic);
        drill.report(id, Outcome::Unconfirmed, due + 150 * MS);
        drill.find(is_turn(id)).counts = false;
        drill.finds(&[(TornGroup, 1)]);
        drill.drafts.iter_mut().filter(|draft| is_turn(id)(draft)).for_each(|draft| draft.counts = false);
        drill.finds(&[]);
    }
}

#[test]
fn overlapping_members_of_a_sequence_break_its_constraint() {
    let mut drill = Drill::new();
    let (id, _) = drill.last("sequence");
    drill.find(is_turn(id)).at += 1;
    drill.finds(&[(Constraint, 1)]);
}

#[test]
fn a_lift_needs_a_confirmation_that_counts_is_earlier_and_is_fresh() {
    let broken = |change: &dyn Fn(&mut Drill, MessageId)| {
        let mut drill = Drill::new();
        let (lift, _) = drill.last("lift");
        let at = drill.find(is_turn(lift.confirmation())).at;
        drill.report(lift.confirmation(), Outcome::Unconfirmed, at);
        drill.finds(&[]);
        change(&mut drill, lift);
        drill.verdict().violations[&Constraint]
    };
    let confirmed_before = |age: Nanos| {
        move |drill: &mut Drill, lift: MessageId| {
            drill.remove(is_hand_over(lift));
            drill.find(is_turn(lift.confirmation())).at = drill.find(is_turn(lift)).at - age;
        }
    };
    assert_eq!(broken(&|drill, lift| drill.find(is_turn(lift.confirmation())).counts = false), 1);
    assert_eq!(broken(&confirmed_before(-MS)), 1);
    assert_eq!(broken(&confirmed_before(150 * MS - 1600)), 0);
    assert_eq!(broken(&confirmed_before(150 * MS - 1599)), 1, "stale by the end of its turn");
    let handed_over_stale = |drill: &mut Drill, lift: MessageId| {
        drill.find(is_hand_over(lift)).at = drill.find(is_turn(lift.confirmation())).at + 151 * MS;
    };
    assert_eq!(broken(&handed_over_stale), 1);
}

#[test]
fn a_command_is_handed_over_once_in_order_and_from_a_turn_that_counts() {
    let changed = |change: &dyn Fn(&mut Drill, MessageId, Nanos)| {
        let mut drill = Drill::new();
        let (lift, due) = drill.last("lift");
        change(&mut drill, lift, due);
        drill.verdict()
    };
    let twice = |drill: &mut Drill, lift, _| {
        let again = *drill.find(is_hand_over(lift));
        drill.drafts.push(again);
    };
    assert_found(&changed(&twice), &[(Duplicate, 1)]);
    let undone = |drill: &mut Drill, lift, due| drill.fail(lift, FAILED, due + 100 * MS);
    assert_found(&changed(&undone), &[(LostState, 1)]);
    let overtaken = |drill: &mut Drill, lift, _| {
        let Event::HandOver { turn, .. } = &mut drill.find(is_hand_over(lift)).event else { unreachable!() };
        *turn = 0;
    };
    assert_found(&changed(&overtaken), &[(Reordered, 1)]);
}

#[test]
fn a_delivered_turn_that_the_state_lacks_is_lost_state() {
    let mut drill = Drill::new();
    let (stop, _) = drill.last("stop");
    drill.find(is_turn(stop)).counts = false;
    drill.finds(&[(LostState, 1)]);
}

#[test]
fn a_send_from_an_undone_turn_is_lost_state_even_if_the_turn_ran_again() {
    let mut drill = Drill::new();
    let (_, due) = quiet_position(&drill);
    let sending = drill.find(|draft| draft.at == due && matches!(draft.event, Event::Sent { .. }));
    let again = Draft { at: due + 100, ..*sending };
    sending.counts = false;
    drill.finds(&[(LostState, 1)]);
    drill.drafts.push(again);
    drill.finds(&[(LostState, 1)]);
}

#[test]
fn a_final_state_that_is_blank_garbled_or_missing_is_lost_state() {
    let mut drill = Drill::new();
    let of_first = |change: fn(&mut Chain, &mut bool)| {
        move |mut event| {
            if let Event::Head { actor: 0, latch, intact, .. } = &mut event {
                change(latch, intact);
            }
            Some(event)
        }
    };
    let stops = drill.drafts.iter().filter(|draft| draft.author == Author::Actor(0, Part::Latch)).count();
    assert_found(
        &with_heads(&drill, of_first(|latch, _| *latch = Chain::default())),
        &[(LostState, stops as u64)],
    );
    assert_found(&with_heads(&drill, of_first(|latch, _| latch.hash ^= 1)), &[(LostState, 1)]);
    assert_found(&with_heads(&drill, of_first(|_, intact| *intact = false)), &[(LostState, 1)]);

    let silent = |event| (!matches!(event, Event::Head { actor: 0, .. })).then_some(event);
    assert_found(&with_heads(&drill, silent), &[(LostState, 1)]);
    drill.fault(Effect::Kill, &[0, 1], EPOCH, Nanos::MAX);
    let verdict = with_heads(&drill, silent);
    assert_found(&verdict, &[]);
    assert_eq!(verdict.unanswered_actors, 1);
}

#[test]
fn no_records_at_all_is_no_pass() {
    let drill = Drill::new();
    let verdict = check(&drill.plan, &drill.run, &[]);
    assert_found(&verdict, &[(LostState, 18)]);
    assert_eq!(verdict.on_time_messages_per_s, 0.0);
}
