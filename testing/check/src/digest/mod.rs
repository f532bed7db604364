//! Checking a drill across hosts, from a small digest of each host's records.
//!
//! Every host knows the plan, so it can judge by itself when its own turns ran. Whether each message met
//! exactly one fate is settled by sums: a message adds its hash where it was sent, and takes it away
//! where it was delivered or reported as failed. [`merge`] says what this leaves weaker.

mod stretches;
mod summary;
mod timeline;

use std::{collections::BTreeMap, io, path::Path};

use rayon::prelude::*;
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use stretches::Answers;
use summary::{SeenStop, Summary, Unbroken, describe, slice_length};
use tidegate_scenario::Kind;
pub use timeline::write_timeline;

use crate::{
    Author, MessageId, Nanos, Packed, Part, Percentiles, Plan, RecordFiles, Run, Schedule, Verdict,
    Violation,
    admission::Admission,
    blame::Stop,
    chains::{note_damage, note_no_answer},
    delays::Delays,
    equipment::{Equipment, LiftFate},
    excuses::Excuses,
    tally::{Count, Tally},
};

/// One host's records, reduced. It grows with the host's actors, its clients' stops and what its
/// machines are sent, but not with the number of other messages.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Digest {
    answers: Answers,
    summary: Summary,
}

/// A host moved its clock by this much, to follow the drill's.
#[derive(Clone, Copy, Debug)]
pub struct ClockStep {
    pub at: Nanos,
    pub by: Nanos,
}

/// Reduces all the records that were written on one host. They must include the last answer of every
/// actor that ran there.
pub fn digest(plan: &Plan, run: &Run, steps: &[ClockStep], records: &[&[Packed]]) -> Digest {
    let (answers, counted, undone) = stretches::sort_out(records);
    let counted: Vec<_> = counted.iter().map(Vec::as_slice).collect();
    Digest { answers, summary: Summary::of(plan, run, (&counted, &undone), &unbroken(&counted), steps) }
}

/// Reduces the files that one host's [`FileSink`](crate::FileSink)s left in `dir`.
pub fn digest_dir(plan: &Plan, run: &Run, steps: &[ClockStep], dir: &Path) -> io::Result<Digest> {
    Ok(digest(plan, run, steps, &RecordFiles::open(dir)?.records()))
}

/// Each of `runs` is a stretch of one chain.
fn unbroken(runs: &[&[Packed]]) -> Unbroken {
    let mut unbroken = Unbroken::default();
    for (first, last) in runs.iter().filter_map(|run| run.first().zip(run.last())) {
        if let Author::Actor(actor, Part::Body) = first.author() {
            let from = if first.after().length == 0 { Nanos::MIN } else { first.at() };
            unbroken.entry(actor).or_default().push(from..=last.at());
        }
    }
    unbroken
}

/// Judges a run from its hosts' digests, and says which checks were weaker than on one machine.
///
/// No two hosts' true clocks differed by more than `clock_error`.
pub fn merge(
    plan: &Plan,
    run: &Run,
    digests: &[Digest],
    clock_error: Nanos,
    all_records_present: bool,
) -> (Verdict, Vec<String>) {
    let mut summary =
        digests.iter().map(|digest| digest.summary.clone()).fold(Summary::new(plan), Summary::add);
    let (mut tally, mut valid) = offered(plan, &summary.stops);
    tally.findings.merge(summary.findings.clone());
    tally.traffic.iter_mut().zip(&summary.traffic).for_each(|(ours, theirs)| ours.merge(theirs.clone()));
    tally.on_time_messages = summary.on_time_messages;
    judge_answers(plan, run, digests, all_records_present, &mut tally);
    let delays = Delays::new(plan, run, &summary.stalls);
    judge_times(
        plan,
        &Excuses::new(plan, run, &delays, &FxHashMap::default()),
        &summary,
        clock_error,
        &mut tally,
    );
    let admission = Admission { plan, run, delays: &delays };
    for miss in &summary.misses {
        admission.judge(miss, admission.excuse(miss, [].iter()), &mut tally.findings);
    }

    let mut weaker = always_weaker(clock_error);
    let mut note = |count: u64, text: &str| weaker.extend((count > 0).then(|| format!("{count} {text}")));
    note(summary.unchecked_lifts, "lifts ran too near a takeover to check their confirmations");
    note(summary.borderline_lifts, "lifts were fresh or stale by less than a step of their host's clock");
    note(
        summary.dropped,
        "doubtful times and misses did not fit in the digests; the worst times were checked",
    );
    let doubtful =
        digests.iter().map(|digest| digest.answers.doubtful).sum::<u64>() + tally.unanswered_actors;
    let can_balance = all_records_present && doubtful == 0;
    if can_balance {
        let open = judge_balances(plan, &summary, &mut tally);
        note(open, "messages were left Unconfirmed; as many losses near them could go unseen");
    } else {
        weaker.push(format!(
            "silent_loss was NOT checked, nor lost_brake, nor duplicate and false_outcome between hosts, and the figures may \
             be off: {doubtful} answers of actors are missing{}",
            if all_records_present { "" } else { ", and some records are missing" }
        ));
    }

    let known_until = can_balance.then_some(run.epoch + plan.drained());
    let traces = std::mem::take(&mut summary.traces);
    let equipment = Equipment::judge(plan, run, &delays, traces, clock_error, |_| known_until);
    score_lifts(plan, run, &equipment, &mut summary, &mut valid, &mut tally);

    let mut verdict = Verdict { losses_unchecked: !can_balance, ..tally.into_verdict(plan, run, equipment) };
    for (index, traffic) in plan.scenario.traffic.iter().enumerate() {
        let figures = verdict.traffic.get_mut(&traffic.name).expect("every traffic has figures");
        if !matches!(traffic.kind, Kind::Stop { .. }) {
            let latencies = summary.latencies.range((index as u16, 0)..=(index as u16, u32::MAX));
            figures.valid = valid[index];
            figures.on_time = latencies.clone().map(|(_, count)| count).sum::<u64>().min(figures.valid);
            figures.latency = Percentiles::by_rank(figures.valid as usize, |rank| {
                let mut below = 0;
                let reaches = |(_, count): &(_, &u64)| {
                    below += **count;
                    below > rank as u64
                };
                latencies.clone().find(reaches).map(|(&(_, micros), _)| micros)
            });
        }
    }
    (verdict, weaker)
}

/// Of lifts that go to gateways.
fn score_lifts(
    plan: &Plan,
    run: &Run,
    equipment: &Equipment,
    summary: &mut Summary,
    valid: &mut [u64],
    tally: &mut Tally,
) {
    let is_lift = |&traffic: &usize| matches!(plan.scenario.traffic[traffic].kind, Kind::Lift { .. });
    let lifts = (0..plan.scenario.traffic.len()).filter(is_lift).flat_map(|traffic| plan.operations(traffic));
    for lift in lifts.filter(|lift| plan.measured().contains(&lift.due) && plan.is_valid(lift.id)) {
        let traffic = lift.id.traffic();
        match equipment.lifts.get(&lift.id) {
            Some((start, LiftFate::HandedOver)) => summary.add_latency(traffic, start - run.epoch - lift.due),
            Some((_, LiftFate::Superseded)) => {
                valid[traffic] -= 1;
                tally.count(traffic, Count::SupersededByStop);
            }
            Some((_, LiftFate::Lost)) | None => {}
        }
    }
}

fn always_weaker(clock_error: Nanos) -> Vec<String> {
    vec![
        format!(
            "late and early allow {:.3} ms for the hosts' clocks, and latencies other than stops' may be off by that",
            clock_error as f64 / 1e6
        ),
        "silent_loss, duplicate, false_outcome, torn_group and lost_state come from sums, which show that \
         messages are at fault, but not which, nor always under the right name"
            .into(),
        "send order is checked within each host, and an actor's report times only while it stays on one"
            .into(),
        "not checked: the order within a sequence, a lift command's age at hand-over, and whether a message came \
         from a turn that counts"
            .into(),
        "groups and sequences are scored from their senders' receipts, which overstates their latency and \
         fails those whose sender moved meanwhile; only stops have a timeline"
            .into(),
    ]
}

/// Counts what the plan offers, and scores the stops. Also returns each traffic's valid operations.
fn offered(plan: &Plan, seen: &[SeenStop]) -> (Tally, Vec<u64>) {
    let mut stops = FxHashMap::<MessageId, &SeenStop>::default();
    for stop in seen {
        let best = stops.entry(stop.id).or_insert(stop);
        *best = if stop.failed_zones.len() < best.failed_zones.len() { stop } else { best };
    }
    let nothing = || (Tally::new(plan), vec![0; plan.scenario.traffic.len()]);
    let of_sender = |(mut tally, mut valid): (Tally, Vec<u64>), sender| {
        let mut targets = Vec::new();
        for operation in Schedule::new(plan, sender).all().filter(|it| plan.measured().contains(&it.due)) {
            let (id, due) = (operation.id, operation.due);
            plan.targets(id, &mut targets);
            tally.offered_messages += targets.len() as u64;
            if id != id.operation() {
                continue;
            }
            tally.count(id.traffic(), Count::Offered);
            valid[id.traffic()] += u64::from(plan.is_valid(id));
            if let Kind::Stop { .. } = plan.traffic(id).kind {
                let seen = stops.get(&id);
                let on_time = |zone| (zone, seen.is_some_and(|stop| !stop.failed_zones.contains(&zone)));
                let zones: BTreeMap<_, _> = targets.iter().map(|&it| on_time(plan.roster.zone(it))).collect();
                tally.stops.push(Stop {
                    due,
                    deadline: plan.deadline(id),
                    sender,
                    zones: zones.into_iter().collect(),
                });
                let waited =
                    seen.filter(|it| it.failed_zones.is_empty()).map(|it| Nanos::from(it.waited_us) * 1000);
                tally.latency(id.traffic(), due - plan.measured().start, waited);
            }
        }
        (tally, valid)
    };
    plan.senders().into_par_iter().fold(nothing, of_sender).reduce(nothing, |ours, theirs| {
        (ours.0.merge(theirs.0), ours.1.iter().zip(theirs.1).map(|(ours, theirs)| ours + theirs).collect())
    })
}

fn judge_answers(plan: &Plan, run: &Run, digests: &[Digest], all_records_present: bool, tally: &mut Tally) {
    let mut answers = FxHashMap::default();
    for &(actor, intact) in digests.iter().flat_map(|digest| &digest.answers.actors) {
        *answers.entry(actor).or_insert(true) &= intact;
    }
    for actor in plan.roster.actors() {
        match answers.get(&actor) {
            Some(true) => {}
            Some(false) => note_damage(plan, actor, &mut tally.findings),
            None if all_records_present => note_no_answer(plan, run, actor, &mut tally.findings),
            None => {}
        }
        tally.unanswered_actors += u64::from(!answers.contains_key(&actor));
    }
}

fn judge_times(plan: &Plan, excuses: &Excuses<'_>, summary: &Summary, clock_error: Nanos, tally: &mut Tally) {
    for it in summary.mistimed.iter().filter(|it| it.margin > clock_error) {
        let what = format!("its turn was {} by {} ms", it.violation, it.margin as f64 / 1e6);
        tally.findings.add(it.violation, || describe(plan, it.message, &what));
    }
    for it in &summary.overdue {
        let sender = plan.sender(it.message).expect("it is in its sender's ledger");
        let at = it.by.map_or(Nanos::MAX, |by| it.bound + by);
        match (excuses.of_report(sender, it.sent, it.bound, (at, 0)), it.by) {
            (Some(excused), _) => tally.findings.excuse(excused),
            (None, Some(by)) => tally.findings.add(Violation::LateReport, || {
                describe(plan, it.message, &format!("first reported {} ms after the bound", by as f64 / 1e6))
            }),
            (None, None) => {
                tally.findings.add(Violation::LateReport, || describe(plan, it.message, "never reported"))
            }
        }
    }
}

/// Returns how many messages were left open.
fn judge_balances(plan: &Plan, summary: &Summary, tally: &mut Tally) -> u64 {
    for (&(traffic, slice), balance) in &summary.balances {
        let lost = balance.count - balance.open as i64;
        let (violation, count, what) = match balance.count {
            ..0 => (Violation::Duplicate, -balance.count, "were delivered twice, or also reported as failed"),
            _ if lost > 0 => (Violation::SilentLoss, lost, "were neither delivered nor reported"),
            0 if balance.hashes != 0 => {
                (Violation::SilentLoss, 1, "or more were lost, and as many counted twice")
            }
            _ => continue,
        };
        let name = &plan.scenario.traffic[usize::from(traffic)].name;
        let [from, until] = [0, 1]
            .map(|end| (Nanos::from(slice + end) * slice_length(plan) - plan.measured().start) as f64 / 1e9);
        tally.findings.add_many(violation, count as u64, || {
            format!("{name}, due from {from:.3} s to {until:.3} s: {count} messages {what}")
        });
    }
    summary.balances.values().map(|balance| balance.open).sum()
}
