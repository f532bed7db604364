//! What some of a run's records show by themselves, in a form that adds up over hosts.

use std::{collections::BTreeMap, ops::Range};

use rayon::prelude::*;
use rustc_hash::{FxHashMap, FxHashSet};
use serde::{Deserialize, Serialize};
use tidegate_scenario::Kind;

use crate::{
    ClockStep, MessageId, Nanos, Packed, Plan, Run, Violation,
    admission::{Admission, Miss, Misses},
    chains::{Dossier, Evidence},
    delays::Delays,
    delays::Stall,
    equipment::Traces,
    excuses::{Excuses, report_bound},
    ledger::{Entry, Ledger, Message, Turn},
    nanos,
    tally::{Count, Findings, TrafficTally},
};

/// Of each sort, only this many of the worst are kept.
const SUSPICIONS_MAX: usize = 600;
const BALANCES_MAX: usize = 2048;
/// A step of a host's clock has reached its nodes by then.
const STEP_SPREADS_WITHIN: Nanos = 100_000_000;

/// The messages of one traffic and slice of time: those sent, less those delivered or reported as failed.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(super) struct Balance {
    pub(super) count: i64,
    /// The same, with a hash of each message in place of 1.
    pub(super) hashes: u32,
    /// How many were left `Unconfirmed`, or had a client that died.
    pub(super) open: u64,
}

/// A time that breaks a promise unless two hosts' clocks differ by `margin`.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) struct Mistimed {
    pub(super) margin: Nanos,
    pub(super) violation: Violation,
    pub(super) message: MessageId,
}

/// A report that is late unless a fault from outside, or another host's stall, excuses it.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) struct Overdue {
    pub(super) message: MessageId,
    pub(super) sent: Nanos,
    pub(super) bound: Nanos,
    /// `None` if it never came.
    pub(super) by: Option<Nanos>,
}

/// A stop, as its sender saw it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct SeenStop {
    pub(super) id: MessageId,
    pub(super) waited_us: u32,
    pub(super) failed_zones: Vec<u32>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct Summary {
    pub(super) findings: Findings,
    /// By traffic and slice.
    pub(super) balances: BTreeMap<(u16, u16), Balance>,
    pub(super) mistimed: Vec<Mistimed>,
    pub(super) overdue: Vec<Overdue>,
    /// Those that nothing on this host accounts for. Only the merge knows every host's stalls.
    pub(super) misses: Vec<Miss>,
    pub(super) stalls: Vec<Stall>,
    /// Suspicions for which there was no room.
    pub(super) dropped: u64,
    pub(super) stops: Vec<SeenStop>,
    pub(super) traces: Traces,
    pub(super) traffic: Vec<TrafficTally>,
    /// Valid operations on time, by traffic and latency in microseconds, rounded up by at most 3%.
    pub(super) latencies: BTreeMap<(u16, u32), u64>,
    pub(super) on_time_messages: u64,
    /// Lifts whose confirmation ran under another leader, or may have.
    pub(super) unchecked_lifts: u64,
    pub(super) borderline_lifts: u64,
}

pub(super) fn slice_length(plan: &Plan) -> Nanos {
    plan.drained() / (BALANCES_MAX / plan.scenario.traffic.len().max(1)).clamp(1, 64) as Nanos + 1
}

impl Summary {
    pub(super) fn of(
        plan: &Plan,
        run: &Run,
        (counted, undone): (&[&[Packed]], &[Packed]),
        unbroken: &Unbroken,
        steps: &[ClockStep],
    ) -> Self {
        let mut evidence = Evidence::of_sorted(plan, counted, undone);
        let delays = Delays::new(plan, run, &evidence.stalls);
        let excuses = Excuses::new(plan, run, &delays, &evidence.long_turns);
        let dossiers = std::mem::take(&mut evidence.by_sender).into_par_iter().enumerate();
        let reader = Reader {
            plan,
            run,
            evidence: &evidence,
            excuses: &excuses,
            unbroken,
            steps,
            slice: slice_length(plan),
        };
        let mut summary = (dossiers.filter(|(_, dossier)| !dossier.counted.is_empty()))
            .map(|(sender, dossier)| reader.sender(sender as u32, dossier))
            .reduce(|| Self::new(plan), Self::add);
        summary.findings.merge(evidence.findings);
        (summary.traces, summary.stalls) = (evidence.traces, evidence.stalls);
        let admission = Admission { plan, run, delays: &delays };
        summary.misses.retain(|miss| {
            admission.excuse(miss, [].iter()).map(|excused| summary.findings.excuse(excused)).is_none()
        });
        summary.keep_the_worst(slice_length(plan));
        summary
    }

    pub(super) fn new(plan: &Plan) -> Self {
        Self { traffic: vec![TrafficTally::default(); plan.scenario.traffic.len()], ..Self::default() }
    }

    pub(super) fn add(mut self, other: Self) -> Self {
        self.findings.merge(other.findings);
        for (key, theirs) in other.balances {
            let ours = self.balances.entry(key).or_default();
            ours.count += theirs.count;
            ours.hashes = ours.hashes.wrapping_add(theirs.hashes);
            ours.open += theirs.open;
        }
        self.mistimed.extend(other.mistimed);
        self.overdue.extend(other.overdue);
        self.misses.extend(other.misses);
        self.stalls.extend(other.stalls);
        self.stops.extend(other.stops);
        self.traces.add(other.traces);
        self.traffic.iter_mut().zip(other.traffic).for_each(|(ours, theirs)| ours.merge(theirs));
        other.latencies.into_iter().for_each(|(key, more)| *self.latencies.entry(key).or_default() += more);
        self.dropped += other.dropped;
        self.on_time_messages += other.on_time_messages;
        self.unchecked_lifts += other.unchecked_lifts;
        self.borderline_lifts += other.borderline_lifts;
        self
    }

    pub(super) fn add_latency(&mut self, traffic: usize, latency: Nanos) {
        let micros = (latency.max(1) as u64).div_ceil(1000).min(1 << 31) as u32;
        let rounded = micros.next_multiple_of(1 << micros.ilog2().saturating_sub(5));
        *self.latencies.entry((traffic as u16, rounded)).or_default() += 1;
    }

    fn keep_the_worst(&mut self, slice: Nanos) {
        self.mistimed.sort_by_key(|it| -it.margin);
        self.overdue.sort_by_key(|it| -it.by.unwrap_or(Nanos::MAX));
        // The merge may excuse all of one period for a fault from outside, so each slice keeps its own worst.
        let mut counts = FxHashMap::<Nanos, usize>::default();
        let mut rank =
            |it: &Overdue| *counts.entry(it.bound / slice).and_modify(|count| *count += 1).or_default();
        let mut ranked: Vec<_> = self.overdue.iter().map(|it| (rank(it), *it)).collect();
        ranked.sort_by_key(|&(rank, _)| rank);
        self.overdue = ranked.into_iter().map(|(_, it)| it).collect();
        let beyond = |count: usize| count.saturating_sub(SUSPICIONS_MAX) as u64;
        self.dropped += beyond(self.mistimed.len()) + beyond(self.overdue.len()) + beyond(self.misses.len());
        self.misses.truncate(SUSPICIONS_MAX);
        self.mistimed.truncate(SUSPICIONS_MAX);
        self.overdue.truncate(SUSPICIONS_MAX);
    }
}

/// By actor: the times of its body's records between which none is missing.
pub(super) type Unbroken = FxHashMap<u32, Vec<std::ops::RangeInclusive<Nanos>>>;

struct Reader<'a> {
    plan: &'a Plan,
    run: &'a Run,
    evidence: &'a Evidence,
    excuses: &'a Excuses<'a>,
    unbroken: &'a Unbroken,
    steps: &'a [ClockStep],
    slice: Nanos,
}

pub(super) fn describe(plan: &Plan, id: MessageId, what: &str) -> String {
    format!("{}: {what}", plan.message_name(id))
}

fn hash(id: MessageId, target: u32) -> u32 {
    let product =
        u128::from(id.0 ^ 0x243f_6a88_85a3_08d3) * u128::from(u64::from(target) ^ 0x9e37_79b9_7f4a_7c15);
    ((product as u64 ^ (product >> 64) as u64).wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 32) as u32
}

impl Reader<'_> {
    fn sender(&self, sender: u32, dossier: Dossier) -> Summary {
        let mut summary = Summary::new(self.plan);
        // A report's ticket may be on another host, so a record that fits nothing proves nothing.
        let ledger = Ledger::new(self.plan, sender, dossier, &mut Findings::default());
        let mut last_turns = FxHashMap::default();
        let mut misses = Misses::new(self.plan, self.run, self.evidence, &ledger);
        for (operation, _) in ledger.behind_stops(self.plan) {
            summary
                .findings
                .add(Violation::Reordered, || describe(self.plan, operation.id, "it ran after a later stop"));
        }
        for entry in &ledger.entries {
            let (id, messages) = (entry.operation.id, &ledger.messages[entry.messages.clone()]);
            let hand_overs = ledger.hand_overs.get(&id).map_or(0, Vec::len);
            let is_seen = |it: &Message| it.turn.is_some() || it.first_report.is_some();
            if entry.sent.is_none() && hand_overs == 0 && !messages.iter().any(is_seen) {
                continue;
            }
            summary.misses.extend(misses.find(entry, messages, &mut summary.findings));
            let mut find =
                |violation, what| summary.findings.add(violation, || describe(self.plan, id, what));
            if hand_overs > 1 {
                find(Violation::Duplicate, "its command was handed over twice");
            }
            for (message, turn) in messages.iter().filter_map(|it| Some((it, it.turn?))) {
                if message.has_second_turn {
                    find(Violation::Duplicate, "two of its turns count");
                }
                let life = self.excuses.life(sender, self.run.epoch + entry.operation.due);
                let channel = (message.target, life, self.plan.sending_part(id.traffic()));
                if last_turns.insert(channel, turn.place).is_some_and(|last| last > turn.place) {
                    find(Violation::Reordered, "it ran before one that was sent earlier");
                }
            }
            if messages.iter().any(Message::has_contrary_reports) {
                find(Violation::FalseOutcome, "its reports contradict each other");
            }
            let is_group = matches!(self.plan.traffic(id).kind, Kind::Group { .. } | Kind::Sequence { .. });
            if is_group
                && messages.iter().any(Message::failed)
                && messages.iter().any(|it| it.receipt.is_some())
            {
                find(Violation::TornGroup, "some members were reported Delivered, and some as failed");
            }
            for message in messages {
                self.balance(sender, entry, message, &mut summary);
                self.time_report(sender, entry, message, &mut summary);
                if let Some(turn) = message.turn {
                    self.time_turn(entry, message.target, turn, &mut summary);
                }
            }
            if self.plan.measured().contains(&entry.operation.due) {
                summary.traffic[id.traffic()].add(Count::HandedOver, hand_overs.min(1) as u64);
                self.score(sender, entry, messages, &mut summary);
            }
        }
        summary
    }

    fn balance(&self, sender: u32, entry: &Entry, message: &Message, summary: &mut Summary) {
        let (id, due) = (entry.operation.id, entry.operation.due);
        let fates = i64::from(message.turn.is_some()) + i64::from(message.failed());
        let net = i64::from(entry.sent.is_some()) - fates;
        let balance = summary.balances.entry((id.traffic() as u16, (due / self.slice) as u16)).or_default();
        balance.count += net;
        balance.hashes = balance.hashes.wrapping_add(hash(id, message.target).wrapping_mul(net as u32));
        let is_settled = message.failed() || message.receipt.is_some();
        let is_a_clients = entry.sent.is_some() && self.plan.as_client(sender).is_some();
        balance.open += u64::from(!is_settled && (message.unconfirmed || is_a_clients));
    }

    fn time_report(&self, sender: u32, entry: &Entry, message: &Message, summary: &mut Summary) {
        // An actor that has moved may have had an earlier report on the host that it left.
        let (id, Some(sent)) = (entry.operation.id, entry.sent) else { return };
        let is_unbroken = |at| self.is_unbroken(sender, sent, at);
        if self.plan.as_client(sender).is_none() && !message.first_report.is_some_and(is_unbroken) {
            return;
        }
        let lifetime = self.plan.deadline(id);
        let bound = report_bound(sent.max(self.run.epoch + entry.operation.due + lifetime), lifetime);
        let at = message.first_report.unwrap_or(Nanos::MAX);
        if at <= self.excuses.expected(sender, bound) {
            return;
        }
        let by = message.first_report.map(|at| at - bound);
        match self.excuses.of_report(sender, sent, bound, (at, message.held)) {
            Some(excused) => summary.findings.excuse(excused),
            None => summary.overdue.push(Overdue { message: id, sent, bound, by }),
        }
    }

    fn is_unbroken(&self, actor: u32, from: Nanos, until: Nanos) -> bool {
        self.unbroken
            .get(&actor)
            .is_some_and(|runs| runs.iter().any(|it| it.contains(&from) && it.contains(&until)))
    }

    fn time_turn(&self, entry: &Entry, target: u32, turn: Turn, summary: &mut Summary) {
        let (message, due) = (entry.operation.id, self.run.epoch + entry.operation.due);
        let kind = self.plan.traffic(message).kind;
        let mut suspect = |violation, margin| {
            summary.mistimed.extend((margin > 0).then_some(Mistimed { margin, violation, message }));
        };
        suspect(Violation::Late, turn.end - due - self.plan.deadline(message));
        if !kind.release().is_zero() {
            suspect(Violation::Early, due + nanos(kind.release()) - turn.start);
        }
        let (Kind::Lift { fresh, .. }, false) = (kind, message.is_confirmation()) else { return };
        let confirmation = self.evidence.confirmations.get(&message.confirmation());
        let is_fresh =
            confirmation.is_some_and(|it| it.end <= turn.start && turn.end - it.start <= nanos(fresh));
        if is_fresh {
            return;
        }
        let may_be_fresh = confirmation.is_some_and(|it| {
            let stepped = self.stepped(it.start.min(turn.start)..turn.end.max(it.end));
            it.end + stepped.start <= turn.start && turn.end - it.start - stepped.end <= nanos(fresh)
        });
        if may_be_fresh {
            summary.borderline_lifts += 1;
        } else if self.is_unbroken(
            target,
            confirmation.map_or(turn.end - nanos(fresh), |it| it.start),
            turn.start,
        ) {
            let what = confirmation.map_or("it ran with no confirmation before it".into(), |it| {
                format!("it ended {} ms after its confirmation began", (turn.end - it.start) as f64 / 1e6)
            });
            summary.findings.add(Violation::Constraint, || describe(self.plan, message, &what));
        } else {
            summary.unchecked_lifts += 1;
        }
    }

    /// How far back, and how far forward, this host's clock may have been moved in that time.
    fn stepped(&self, during: Range<Nanos>) -> Range<Nanos> {
        let steps = self
            .steps
            .iter()
            .filter(|step| (during.start - STEP_SPREADS_WITHIN..=during.end).contains(&step.at));
        steps.fold(0..0, |sum, step| sum.start + step.by.min(0)..sum.end + step.by.max(0))
    }

    fn score(&self, sender: u32, entry: &Entry, messages: &[Message], summary: &mut Summary) {
        let (id, due) = (entry.operation.id, self.run.epoch + entry.operation.due);
        let (is_client, deadline) = (self.plan.as_client(sender).is_some(), self.plan.deadline(id));
        let tally = &mut summary.traffic[id.traffic()];
        if id.is_resume() {
            summary.on_time_messages += messages.iter().filter(|it| it.turn.is_some()).count() as u64;
            let is_in_time =
                |it: &Message| it.waited(due, is_client).is_some_and(|waited| waited <= deadline);
            let has_failed =
                |it: &Message| it.first_report.is_some() && !is_in_time(it) && !it.is_superseded();
            tally.add(Count::ResumeFailed, messages.iter().any(has_failed).into());
            return tally.add(Count::Resumed, messages.iter().all(|it| it.receipt.is_some()).into());
        }
        tally.add_reasons(messages);
        let latency = match self.plan.traffic(id).kind {
            Kind::Stop { .. } => {
                let waited = |it: &Message| it.waited(due, is_client).filter(|&waited| waited <= deadline);
                let late = messages.iter().filter(|it| waited(it).is_none());
                let failed_zones: FxHashSet<_> = late.map(|it| self.plan.roster.zone(it.target)).collect();
                let waited_us =
                    (messages.iter().filter_map(waited).max().unwrap_or(0) as u64).div_ceil(1000) as u32;
                summary.on_time_messages += messages.iter().filter_map(waited).count() as u64;
                if messages.iter().any(|it| it.first_report.is_some()) {
                    if !failed_zones.is_empty() {
                        tally.add_failure(messages, true, true, !is_client);
                    }
                    summary.stops.push(SeenStop {
                        id,
                        waited_us,
                        failed_zones: Vec::from_iter(failed_zones),
                    });
                }
                return;
            }
            // The members' turns are on many hosts, so the receipts have to speak for them.
            Kind::Group { .. } | Kind::Sequence { .. } => {
                let ended = |it: &Message| it.receipt.map(|it| it.at - Nanos::from(it.ago_us) * 1000 - due);
                messages.iter().map(ended).try_fold(0, |last, ended| Some(ended?.min(deadline).max(last)))
            }
            Kind::Message { .. } | Kind::Lift { .. } => messages[0].turn.map(|turn| turn.start - due),
        };
        summary.on_time_messages += latency.map_or(0, |_| messages.len() as u64);
        match latency {
            _ if id.is_confirmation() => {}
            // Only the merge knows whether a gateway was handed a lift.
            Some(latency) if self.plan.is_valid(id) && !self.plan.is_passed_to_gateway(id) => {
                summary.add_latency(id.traffic(), latency);
            }
            Some(_) => {}
            None if messages.iter().any(|it| it.receipt.is_some()) => {}
            None => tally.add_failure(messages, self.plan.is_valid(id), false, !is_client),
        }
    }
}
