//! Holds each operation against every promise, and scores it.

use std::{collections::BTreeMap, fmt::Arguments};

use rustc_hash::FxHashMap;
use tidegate_scenario::Kind;

use crate::{
    Excused, Nanos, Operation, Part, Plan, Record, Run, Violation,
    admission::{Admission, Misses},
    blame::Stop,
    chains::{Dossier, Evidence},
    equipment::{Equipment, LiftFate},
    excuses::{Excuses, report_bound},
    ledger::{Ledger, Message, Turn},
    nanos,
    tally::{Count, Tally},
};

pub(crate) struct Judge<'a> {
    pub(crate) plan: &'a Plan,
    pub(crate) run: &'a Run,
    pub(crate) evidence: &'a Evidence,
    pub(crate) excuses: &'a Excuses<'a>,
    pub(crate) equipment: &'a Equipment,
    pub(crate) admission: &'a Admission<'a>,
}

/// The place of the last turn, by target, and by the run and part of the sender.
type LastTurns = FxHashMap<(u32, usize, Part), (u32, u32)>;

impl Judge<'_> {
    pub(crate) fn sender(&self, sender: u32, dossier: Dossier, tally: &mut Tally) {
        let ledger = Ledger::new(self.plan, sender, dossier, &mut tally.findings);
        let mut last_turns = LastTurns::default();
        let mut misses = Misses::new(self.plan, self.run, self.evidence, &ledger);
        for (operation, target) in ledger.behind_stops(self.plan) {
            if self.evidence.answered_at(target).and(self.evidence.answered_at(sender)).is_some() {
                let example =
                    || format!("{}: it ran after a later stop", self.plan.describe(operation, target));
                tally.findings.add(Violation::Reordered, example);
            }
        }
        for entry in &ledger.entries {
            let (operation, messages) = (entry.operation, &ledger.messages[entry.messages.clone()]);
            let due = self.run.epoch + operation.due;
            let deadline = due + self.plan.deadline(operation.id);
            if let Some(miss) = misses.find(entry, messages, &mut tally.findings) {
                let missed = messages.iter().filter(|it| it.missed.is_some());
                let holds = missed.filter_map(|it| self.evidence.holds.get(&it.target)).flatten();
                self.admission.judge(&miss, self.admission.excuse(&miss, holds), &mut tally.findings);
            }
            let mut case = Case { judge: self, sender, operation, due, deadline, sent: entry.sent, tally };
            for message in messages {
                if let Some(turn) = message.turn {
                    case.turn(message, turn, &mut last_turns);
                }
                case.outcome(message);
                case.report_time(message);
            }
            for &(target, stamp) in ledger.replays.get(&operation.id).into_iter().flatten() {
                messages.iter().filter(|it| it.target == target).for_each(|it| case.replay(it, stamp));
            }
            match self.plan.traffic(operation.id).kind {
                Kind::Lift { fresh, .. } if !operation.id.is_confirmation() => {
                    let hand_overs = ledger.hand_overs.get(&operation.id).map_or(&[][..], |list| list);
                    case.lift(&messages[0], nanos(fresh), hand_overs);
                }
                Kind::Group { .. } => case.group(messages),
                Kind::Sequence { .. } => case.sequence(messages),
                Kind::Message { .. } | Kind::Stop { .. } | Kind::Lift { .. } => {}
            }
            if case.is_measured() {
                case.score(messages);
            }
        }
    }
}

/// One operation on trial. Times are true times.
struct Case<'a> {
    judge: &'a Judge<'a>,
    tally: &'a mut Tally,
    sender: u32,
    operation: Operation,
    due: Nanos,
    deadline: Nanos,
    sent: Option<Nanos>,
}

fn ms(span: Nanos) -> f64 {
    span as f64 / 1e6
}

impl Case<'_> {
    fn find(&mut self, violation: Violation, message: &Message, what: Arguments<'_>) {
        let (plan, operation) = (self.judge.plan, self.operation);
        self.tally
            .findings
            .add(violation, || format!("{}: {what}", plan.describe(operation, message.target)));
    }

    /// Whether we know for certain which of the target's turns counted.
    fn is_certain(&self, message: &Message) -> bool {
        self.judge.evidence.answered_at(message.target).is_some()
    }

    /// Until when we know all that the sender did and saw.
    fn sender_known_until(&self) -> Nanos {
        match self.judge.plan.as_client(self.sender) {
            Some(_) => Nanos::MAX,
            None => self.judge.evidence.answered_at(self.sender).unwrap_or(Nanos::MIN),
        }
    }

    fn is_measured(&self) -> bool {
        self.judge.plan.measured().contains(&self.operation.due)
    }

    fn release(&self) -> Nanos {
        self.due + nanos(self.judge.plan.traffic(self.operation.id).kind.release())
    }

    fn turn(&mut self, message: &Message, turn: Turn, last_turns: &mut LastTurns) {
        if !self.is_certain(message) {
            return;
        }
        if turn.end > self.deadline {
            let by = ms(turn.end - self.deadline);
            self.find(Violation::Late, message, format_args!("its turn ended {by} ms after the deadline"));
        }
        if turn.start < self.release() {
            let by = ms(self.release() - turn.start);
            self.find(Violation::Early, message, format_args!("its turn began {by} ms before the release"));
        }
        if message.has_second_turn {
            self.find(Violation::Duplicate, message, format_args!("two of its turns count"));
        }
        if self.sent.map(Record::stamp) != Some(turn.stamp) && self.sender_known_until() > Nanos::MIN {
            let what =
                format_args!("it was delivered, but the turn that sent it is not in the sender's state");
            self.find(Violation::LostState, message, what);
        }
        let part = self.judge.plan.sending_part(self.operation.id.traffic());
        let channel =
            (message.target, self.judge.excuses.life(self.sender, self.sent.unwrap_or(self.due)), part);
        if last_turns.insert(channel, turn.place).is_some_and(|last| last > turn.place) {
            self.find(Violation::Reordered, message, format_args!("it ran before one that was sent earlier"));
        }
    }

    /// A replay may come at any time and more than once, but has the fields that its sender gave the stop.
    fn replay(&mut self, message: &Message, stamp: u32) {
        if self.sent.map(Record::stamp) != Some(stamp) && self.sender_known_until() > Nanos::MIN {
            let what = format_args!("it was replayed with fields that no turn in the sender's state gave it");
            self.find(Violation::LostState, message, what);
        }
    }

    fn outcome(&mut self, message: &Message) {
        if message.has_contrary_reports() {
            return self.find(
                Violation::FalseOutcome,
                message,
                format_args!("its reports contradict each other"),
            );
        }
        if !self.is_certain(message) {
            return;
        }
        match (message.turn, message.receipt, message.refused.or(message.missed)) {
            (Some(_), _, Some(why)) => {
                let what = format_args!("it was reported as failed ({why}), but its turn counts");
                self.find(Violation::FalseOutcome, message, what);
            }
            (Some(turn), Some(receipt), _) if receipt.at - Nanos::from(receipt.ago_us) * 1000 < turn.end => {
                let (said, was) = (f64::from(receipt.ago_us) / 1e3, ms(receipt.at - turn.end));
                let what =
                    format_args!("its turn was said to be {said} ms old or more, and was {was} ms old");
                self.find(Violation::FalseOutcome, message, what);
            }
            (None, Some(_), _) if message.has_undone_turn => {
                let what =
                    format_args!("it was reported Delivered, but its turn is not in the target's state");
                self.find(Violation::LostState, message, what);
            }
            (None, Some(_), _) => {
                self.find(
                    Violation::FalseOutcome,
                    message,
                    format_args!("it was reported Delivered, but never ran"),
                );
            }
            _ => {}
        }
    }

    fn report_time(&mut self, message: &Message) {
        let Some(sent) = self.sent else { return };
        let bound = report_bound(self.deadline.max(sent), self.deadline - self.due);
        let is_owed = message.turn.is_none() || self.judge.plan.hears_of_success(self.operation.id);
        if message.first_report.map_or(!is_owed, |at| at <= self.judge.excuses.expected(self.sender, bound)) {
            return;
        }
        let silent_until = message.first_report.unwrap_or(self.sender_known_until());
        if silent_until <= self.judge.excuses.expected(self.sender, bound) {
            return self.tally.findings.excuse(Excused::ReportUnknown);
        }
        if let Some(excused) =
            self.judge.excuses.of_report(self.sender, sent, bound, (silent_until, message.held))
        {
            return self.tally.findings.excuse(excused);
        }
        match message.first_report {
            Some(at) => {
                let after = ms(at - self.deadline.max(sent));
                self.find(
                    Violation::LateReport,
                    message,
                    format_args!("first reported {after} ms after the deadline"),
                );
            }
            None if message.turn.is_some() => {
                self.find(
                    Violation::LateReport,
                    message,
                    format_args!("delivered, but its sender was never told"),
                );
            }
            None if self.is_certain(message) => {
                self.find(Violation::SilentLoss, message, format_args!("neither delivered nor reported"));
            }
            None => self.tally.findings.excuse(Excused::ReportUnknown),
        }
    }

    fn lift(&mut self, lift: &Message, fresh: Nanos, hand_overs: &[(Nanos, u32)]) {
        if !hand_overs.is_empty() && self.is_measured() {
            self.tally.count(self.operation.id.traffic(), Count::HandedOver);
        }
        if hand_overs.len() > 1 {
            self.find(Violation::Duplicate, lift, format_args!("its command was handed over twice"));
        }
        if !self.is_certain(lift) {
            return;
        }
        if hand_overs
            .iter()
            .any(|&(_, stamp)| lift.turn.is_none_or(|turn| Record::stamp(turn.start) != stamp))
        {
            let what = format_args!("its command was handed over, but that turn is not in the crane's state");
            self.find(Violation::LostState, lift, what);
        }
        let Some(turn) = lift.turn else { return };
        let handed_over = hand_overs.iter().map(|&(at, _)| at).max();
        // The crane gives its command as long as the lift had.
        if handed_over.is_some_and(|at| at - turn.start > self.deadline - self.due) {
            self.find(Violation::Late, lift, format_args!("its command was handed over after it expired"));
        }
        let confirmation = self.judge.evidence.confirmations.get(&self.operation.id.confirmation());
        let Some(confirmation) = confirmation.filter(|confirmation| confirmation.end <= turn.start) else {
            return self.find(
                Violation::Constraint,
                lift,
                format_args!("it ran with no confirmation before it"),
            );
        };
        let stale = [("ran", Some(turn.end)), ("was handed over", handed_over)]
            .into_iter()
            .find_map(|(what, at)| Some((what, at? - confirmation.start)).filter(|&(_, age)| age > fresh));
        if let Some((what, age)) = stale {
            self.find(
                Violation::Constraint,
                lift,
                format_args!("it {what} {} ms after its confirmation", ms(age)),
            );
        }
    }

    fn group(&mut self, members: &[Message]) {
        let certain = members.iter().filter(|member| self.is_certain(member));
        let ran = certain.clone().filter(|member| member.turn.is_some()).count();
        let left_out = certain.clone().find(|member| member.turn.is_none());
        if let Some(left_out) = left_out.filter(|_| ran > 0) {
            let what = format_args!("it was left out, though {ran} of {} members ran", members.len());
            self.find(Violation::TornGroup, left_out, what);
        }
    }

    fn sequence(&mut self, members: &[Message]) {
        self.group(members);
        let certain = members.iter().filter(|member| self.is_certain(member));
        let mut ran: Vec<_> = certain.filter_map(|member| Some((member, member.turn?))).collect();
        ran.sort_unstable_by_key(|(member, _)| member.rank);
        if let Some(pair) = ran.windows(2).find(|pair| pair[0].1.end > pair[1].1.start) {
            let what = format_args!("it began before the member ahead of it had ended");
            self.find(Violation::Constraint, pair[1].0, what);
        }
    }

    /// How long the message took, if it was on time: for a stop, until its sender knew.
    fn latency(&self, message: &Message, is_stop: bool) -> Option<Nanos> {
        let turn = message.turn.filter(|turn| self.release() <= turn.start && turn.end <= self.deadline)?;
        if !is_stop {
            return Some(turn.start - self.due);
        }
        let is_client = self.judge.plan.as_client(self.sender).is_some();
        message.waited(self.due, is_client).filter(|&waited| waited <= self.deadline - self.due)
    }

    fn score(&mut self, messages: &[Message]) {
        let (plan, id) = (self.judge.plan, self.operation.id);
        let (traffic, is_stop) = (id.traffic(), plan.is_stop(id));
        self.tally.offered_messages += messages.len() as u64;
        let mut slowest = Some(0);
        for message in messages {
            let latency = self.latency(message, is_stop);
            slowest = slowest.zip(latency).map(|(slowest, latency)| latency.max(slowest));
            self.tally.on_time_messages += u64::from(latency.is_some());
        }
        if id.is_resume() {
            let has_failed =
                messages.iter().any(|it| self.latency(it, true).is_none() && !it.is_superseded());
            self.tally.traffic[traffic].add(Count::ResumeFailed, has_failed.into());
            return self.tally.traffic[traffic].add(Count::Resumed, slowest.is_some().into());
        }
        self.tally.traffic[traffic].add_reasons(messages);
        // A confirmation is no operation of its own. If it fails, its lift does.
        if id.is_confirmation() {
            return;
        }
        self.tally.count(traffic, Count::Offered);
        let at = self.operation.due - plan.measured().start;
        match self.judge.equipment.lifts.get(&id).map(|&(_, fate)| fate) {
            _ if !plan.is_valid(id) => {}
            Some(LiftFate::Superseded) => self.tally.count(traffic, Count::SupersededByStop),
            Some(LiftFate::Lost) => self.tally.latency(traffic, at, None),
            Some(LiftFate::HandedOver) | None => self.tally.latency(traffic, at, slowest),
        }
        let is_superseded = matches!(self.judge.equipment.lifts.get(&id), Some((_, LiftFate::Superseded)));
        let is_valid = plan.is_valid(id) && !is_superseded;
        if self.sent.is_none() {
            self.tally.count(traffic, Count::Unsent);
            if is_valid && slowest.is_none() {
                self.tally.traffic[traffic].add_cause("never sent, their sender being down".into());
            }
        } else if slowest.is_none() {
            self.tally.traffic[traffic].add_failure(
                messages,
                is_valid,
                is_stop,
                plan.as_client(self.sender).is_none(),
            );
        }
        if is_stop {
            let mut zones = BTreeMap::new();
            for message in messages {
                let on_time = zones.entry(plan.roster.zone(message.target)).or_insert(true);
                *on_time &= self.latency(message, true).is_some();
            }
            let (due, zones) = (self.operation.due, zones.into_iter().collect());
            self.tally.stops.push(Stop { due, deadline: plan.deadline(id), sender: self.sender, zones });
        }
    }
}
