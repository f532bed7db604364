//! Digests of several hosts give the verdict that all their records would.

use std::collections::BTreeMap;

use tidegate_check::{Chain, ClockStep, Digest, Moves, Record, Violation::*, Why, digest, merge};

use super::*;

/// Actors move to the next host this often, and each time lose some turns with their leader.
const TERM: Nanos = 200 * MS;

fn digests(drill: &Drill) -> Vec<Digest> {
    digests_after(drill, &[])
}

fn digests_after(drill: &Drill, steps: &[ClockStep]) -> Vec<Digest> {
    let mut drafts = drill.drafts.clone();
    let is_redone = |draft: &&Draft| matches!(draft.author, Author::Actor(..)) && draft.at % TERM < 50 * MS;
    let lost = |&draft: &Draft| Draft { at: draft.at / TERM * TERM - 1, counts: false, ..draft };
    drafts.extend(drill.drafts.iter().filter(is_redone).map(lost));
    let undone = |record: &Record| record.at % TERM == TERM - 1;

    let (mut hosts, mut moves) = (vec![Vec::new(); 6], BTreeMap::<_, Moves>::new());
    let mut answers = Vec::new();
    for packed in ideal::seal(&drill.plan, drafts) {
        let record = packed.unpack().unwrap();
        let host = match (record.author, record.event) {
            (_, Event::Head { .. }) => {
                answers.push(packed);
                continue;
            }
            (Author::Actor(actor, part), _) => {
                let term = (record.at / TERM) as u32;
                if !undone(&record) {
                    moves.entry((actor, part)).or_default().note(term.into(), record.after);
                }
                drill.plan.roster.home(actor) + term % 3
            }
            (Author::ClientSender(sender), _) => drill.plan.as_client(sender).unwrap().0,
            (Author::Client(host) | Author::Gateway(host) | Author::Node(host), _) => host,
        };
        hosts[host as usize % 6].push(packed);
    }
    for ((actor, part), moves) in moves {
        let moved =
            |chain| Chain::default().append(Author::Client(0), 0, Event::Moved { actor, part, chain });
        answers.extend(moves.chains.into_iter().map(moved));
    }
    hosts.iter_mut().for_each(|records| records.extend(&answers));
    let sent =
        |records: &Vec<_>| postcard::to_stdvec(&digest(&drill.plan, &drill.run, steps, &[records])).unwrap();
    hosts.iter().map(|records| postcard::from_bytes(&sent(records)).unwrap()).collect()
}

pub(crate) fn merged(drill: &Drill) -> Verdict {
    let (verdict, weaker) = merge(&drill.plan, &drill.run, &digests(drill), MS, true);
    assert!(!weaker.iter().any(|note| note.contains("NOT checked")), "{weaker:#?}");
    verdict
}

#[test]
fn the_figures_are_those_of_the_whole_record() {
    let mut drill = Drill::new();
    let (id, due) = drill.last("stop");
    drill.fail(id, Outcome::Refused(Why::ClockTooUncertain), due + MS);
    drill.fault(Effect::Pause, &[0], due, due + MS);
    let (merged, whole) = (merged(&drill), drill.verdict());
    assert_found(&merged, &[]);
    assert_eq!(merged.on_time_messages_per_s, whole.on_time_messages_per_s);
    assert_eq!(merged.offered_messages, whole.offered_messages);
    assert_eq!((merged.faults[0].stops_failed, merged.faults[0].stop_outage_ms), (1, 100.0));
    assert_eq!(merged.traffic["stop"].latency, whole.traffic["stop"].latency);
    for (name, ours) in &merged.traffic {
        let counts = |it: &tidegate_check::TrafficFigures| {
            [it.offered, it.valid, it.on_time, it.refused, it.missed, it.unconfirmed, it.handed_over]
        };
        let theirs = &whole.traffic[name];
        assert_eq!((counts(ours), &ours.reasons), (counts(theirs), &theirs.reasons), "{name}");
        let ratio = ours.latency.p50_ms.unwrap() / theirs.latency.p50_ms.unwrap();
        assert!((1.0..1.06).contains(&ratio), "{name}: {ratio}");
    }
}

#[test]
fn sums_show_a_message_with_no_fate_or_two() {
    // One in the middle of a term, and one that ran in two.
    for phase in [100 * MS..150 * MS, 10 * MS..40 * MS] {
        let mut drill = Drill::new();
        let is_wanted = |it: &Operation| {
            phase.contains(&((EPOCH + it.due) % TERM)) && !drill.plan.hears_of_success(it.id)
        };
        let Operation { id, due } = operations(&drill.plan, "position").into_iter().rfind(is_wanted).unwrap();
        drill.report(id, Outcome::Refused(Why::Overloaded), EPOCH + due + 5 * MS);
        assert_found(&merged(&drill), &[(Duplicate, 1)]);
        drill.remove(is_turn(id));
        assert_found(&merged(&drill), &[]);
        drill.report(id, Outcome::Unconfirmed, EPOCH + due + 5 * MS);
        assert_found(&merged(&drill), &[]);
        drill.remove(is_report(id));
        assert_found(&merged(&drill), &[(SilentLoss, 1)]);
    }
}

#[test]
fn a_torn_group_shows_even_if_its_sender_was_told_it_was_whole() {
    let mut drill = Drill::new();
    let (id, _) = drill.last("group");
    drill.find(is_turn(id)).counts = false;
    assert_found(&merged(&drill), &[(SilentLoss, 1)]);
}

#[test]
fn times_are_judged_with_room_for_the_clocks() {
    let mut drill = Drill::new();
    let (id, due) = drill.last("order");
    for (after, expected) in [(9, None), (8, Some(Early)), (100, None), (101, Some(Late))] {
        drill.find(is_turn(id)).at = due + after * MS;
        assert_found(&merged(&drill), &Vec::from_iter(expected.map(|violation| (violation, 1))));
    }
    drill.fail(id, Outcome::Refused(Why::Overloaded), due + 151 * MS);
    assert_found(&merged(&drill), &[(LateReport, 1)]);
}

#[test]
fn a_late_report_shows_among_many_later_ones_that_a_fault_from_outside_excuses() {
    let mut drill = Drill::of(&SCENARIO.replace("rate = 100,", "rate = 3000,"));
    let (late, due) = drill.last("order");
    drill.fail(late, Outcome::Refused(Why::Overloaded), due + 155 * MS);
    let sender = drill.plan.sender(late).unwrap();
    let outage = EPOCH + 1000 * MS..EPOCH + 2000 * MS;
    drill.remove(|it| {
        it.author == Author::ClientSender(sender)
            && matches!(it.event, Event::Report { .. })
            && outage.contains(&it.at)
    });
    let digests = digests(&drill);
    drill.fault(
        Effect::KillClient,
        &[3 * drill.plan.as_client(sender).unwrap().0],
        outage.start,
        outage.end + 50 * MS,
    );
    let (verdict, weaker) = merge(&drill.plan, &drill.run, &digests, MS, true);
    assert!(weaker.iter().any(|note| note.contains("did not fit")), "{weaker:#?}");
    assert_found(&verdict, &[(LateReport, 1)]);
}

#[test]
fn a_stale_lift_shows_on_its_cranes_host() {
    let mut drill = Drill::new();
    // A confirmation early in a term, so that the crane does not move before the lift.
    let is_early = |lift: &MessageId| {
        drill.drafts.iter().any(|it| is_turn(lift.confirmation())(it) && it.at % TERM < 40 * MS)
    };
    let lifts = operations(&drill.plan, "lift").into_iter().map(|it| it.id);
    let lift = lifts.filter(is_early).rfind(|&lift| drill.drafts.iter().any(is_turn(lift))).unwrap();
    drill.find(is_turn(lift)).at = drill.find(is_turn(lift.confirmation())).at + 151 * MS;
    assert_eq!(merged(&drill).violations[&Constraint], 1);

    let confirmed = drill.find(is_turn(lift.confirmation())).at;
    drill.find(is_turn(lift)).at = confirmed + 150 * MS + 30_000;
    let after_step = |since: i64, by: i64| {
        let digests = digests_after(&drill, &[ClockStep { at: confirmed + since, by }]);
        let (verdict, weaker) = merge(&drill.plan, &drill.run, &digests, MS, true);
        (verdict.violations[&Constraint], weaker.iter().any(|note| note.contains("less than a step")))
    };
    assert_eq!(after_step(MS, 50_000), (0, true));
    for (since, by) in [(MS, 20_000), (MS, -50_000), (-101 * MS, 50_000), (151 * MS, 50_000)] {
        assert_eq!(after_step(since, by), (1, false), "{since} {by}");
    }
}

#[test]
fn a_missing_host_is_said_and_blamed_on_nobody() {
    let drill = Drill::new();
    let (verdict, weaker) = merge(&drill.plan, &drill.run, &digests(&drill)[..5], MS, false);
    assert_found(&verdict, &[]);
    assert!(verdict.losses_unchecked && weaker.iter().any(|note| note.contains("NOT checked")));
    let (verdict, _) = merge(&drill.plan, &drill.run, &digests(&drill)[..5], MS, true);
    assert!(verdict.violations[&SilentLoss] + verdict.violations[&Duplicate] > 0);
}
