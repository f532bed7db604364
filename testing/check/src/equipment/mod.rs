//! Follows each stop and lift past its actor, to the gateway of its machine.
//!
//! A machine is judged from two lists: the turns of its actor that count and sent it something, and all
//! that its gateway was told. They are small enough to travel whole, so a drill across hosts gets the
//! same checks as one on a single machine.

mod deafness;
mod machine;
mod phases;

use std::collections::BTreeMap;

use rayon::prelude::*;
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use tidegate_scenario::Kind;

use self::{
    deafness::Deafness,
    machine::{Fates, Machine},
    phases::{Phases, Progress},
};
use crate::{
    BrakeFigures, MessageId, Nanos, Operation, Plan, Run, Signal,
    blame::Stop,
    delays::Delays,
    tally::{Findings, micros, percentiles},
};

const LATE_BRAKES_NAMED: usize = 20;

/// A turn that counts, and sent its machine a command.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Turn {
    pub(crate) message: MessageId,
    /// In the chain of the latch or the body, from 1.
    pub(crate) place: u32,
    pub(crate) start: Nanos,
    pub(crate) took: Nanos,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Heard {
    pub(crate) signal: Signal,
    /// It was handed over at most `doubt_us` before this.
    pub(crate) at: Nanos,
    pub(crate) doubt_us: u32,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Trace {
    pub(crate) turns: Vec<Turn>,
    /// What each run of the gateway heard, all in order.
    pub(crate) runs: Vec<Vec<Heard>>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Traces {
    /// By carrier or crane.
    pub(crate) machines: BTreeMap<u32, Trace>,
    /// The stop that each trip's name stands for.
    pub(crate) names: Vec<(u64, MessageId)>,
}

impl Traces {
    pub(crate) fn of(&mut self, machine: u32) -> &mut Trace {
        self.machines.entry(machine).or_default()
    }

    pub(crate) fn add(&mut self, other: Self) {
        for (machine, theirs) in other.machines {
            let ours = self.of(machine);
            ours.turns.extend(theirs.turns);
            ours.runs.extend(theirs.runs);
        }
        self.names.extend(other.names);
    }
}

/// What became of the command of a lift whose turn counts.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum LiftFate {
    HandedOver,
    Superseded,
    Lost,
}

/// The judgement of all machines. Without gateways it is empty.
#[derive(Default)]
pub(crate) struct Equipment {
    pub(crate) findings: Findings,
    /// With the start of each one's turn.
    pub(crate) lifts: FxHashMap<MessageId, (Nanos, LiftFate)>,
    /// By traffic.
    pub(crate) brakes: BTreeMap<usize, BrakeFigures>,
    /// Each measured stop, with whether each of its zones was braked.
    pub(crate) stops: Vec<Stop>,
    /// The same, with no gateway left out.
    pub(crate) whole_stops: Vec<Stop>,
}

impl Equipment {
    /// Two hosts' clocks differ by at most `clock_error`. `known_until` says until when the records of a
    /// machine are whole, if it is certain which of its actor's turns count.
    pub(crate) fn judge(
        plan: &Plan,
        run: &Run,
        delays: &Delays<'_>,
        mut traces: Traces,
        clock_error: Nanos,
        known_until: impl Fn(u32) -> Option<Nanos> + Sync,
    ) -> Self {
        let names = traces.names.iter().copied().collect();
        let is_stop = |&traffic: &usize| matches!(plan.scenario.traffic[traffic].kind, Kind::Stop { .. });
        let traffics =
            (0..plan.scenario.traffic.len()).filter(is_stop).filter(|_| plan.scenario.terminal.gateways);
        let stops = traffics.clone().flat_map(|traffic| plan.operations(traffic));
        let dues = stops.map(|stop| (stop.id, run.epoch + stop.due)).collect();
        let machines = 0..plan.scenario.terminal.gateway_count();
        let traces: Vec<_> = machines.map(|it| (it, std::mem::take(traces.of(it)))).collect();
        let judge = |(actor, trace): (u32, Trace)| {
            let deafness = Deafness::new(plan, run, actor, delays);
            let machine = Machine {
                plan,
                run,
                names: &names,
                dues: &dues,
                actor,
                clock_error,
                known_until: known_until(actor),
            };
            (machine.judge(trace, &deafness), deafness)
        };
        let mut machines: Vec<_> = traces.into_par_iter().map(judge).collect();
        let mut equipment = Self::default();
        for (fates, _) in &mut machines {
            equipment.findings.merge(std::mem::take(&mut fates.findings));
            equipment.lifts.extend(fates.lifts.drain(..));
        }
        traffics.for_each(|traffic| equipment.score_stops(plan, run, traffic, &machines));
        equipment
    }

    fn score_stops(&mut self, plan: &Plan, run: &Run, traffic: usize, machines: &[(Fates, Deafness<'_>)]) {
        let (mut figures, mut latencies, mut targets) = (BrakeFigures::default(), Vec::new(), Vec::new());
        let mut stops: Vec<_> =
            plan.operations(traffic).filter(|it| plan.measured().contains(&it.due)).collect();
        stops.sort_unstable();
        let mut phases = Phases::default();
        for Operation { due, id } in stops {
            plan.targets(id, &mut targets);
            let (deadline, mut zones, mut slowest) = (plan.deadline(id), BTreeMap::new(), None);
            let (mut whole, mut progress) = (BTreeMap::new(), Vec::new());
            for &target in &targets {
                let (fates, deafness) = &machines[target as usize];
                let took = fates.braked_at.get(&id).map_or(Nanos::MAX, |at| at - run.epoch - due);
                *whole.entry(plan.roster.zone(target)).or_insert(true) &= took <= deadline;
                let braked = zones.entry(plan.roster.zone(target)).or_insert(true);
                if deafness.is_left_out(run.epoch + due) {
                    figures.gateways_left_out += 1;
                    continue;
                }
                *braked &= took <= deadline;
                slowest = slowest.max(Some((took, target)));
                let took = fates.phases_of(id).map(|at| Some(at? - run.epoch - due));
                progress.push(Progress { home: plan.roster.home(target), took });
            }
            phases.add_stop(&progress);
            let zones = zones.into_iter().map(|(zone, braked)| (zone, braked && slowest.is_some()));
            let sender = plan.sender(id).expect("it is in the plan");
            self.stops.push(Stop { due, deadline, sender, zones: zones.collect() });
            match whole.values().all(|&braked| braked) {
                true => figures.wholly_braked += 1,
                false => figures.not_braked_at_s.push((due - plan.measured().start) as f64 / 1e9),
            }
            self.whole_stops.push(Stop { due, deadline, sender, zones: whole.into_iter().collect() });
            let Some((took, target)) = slowest else {
                figures.stops_without_gateways += 1;
                continue;
            };
            figures.braked += u64::from(took <= deadline);
            latencies.push(micros((took <= deadline).then_some(took)));
            if took > deadline && figures.late_brakes.len() < LATE_BRAKES_NAMED {
                let when = if took == Nanos::MAX {
                    "never".into()
                } else {
                    format!("after {} ms", took as f64 / 1e6)
                };
                figures.late_brakes.push(format!("{}: {when}", plan.describe(Operation { due, id }, target)));
            }
        }
        let default_stops = machines.iter().flat_map(|(fates, _)| &fates.default_stops);
        figures.default_stops = default_stops.filter(|it| it.traffic() == traffic).count() as u64;
        let latency = percentiles(&mut latencies);
        (figures.brake_p50_ms, figures.brake_p99_ms) = (latency.p50_ms, latency.p99_ms);
        (figures.brake_p999_ms, figures.brake_max_ms) = (latency.p999_ms, latency.max_ms);
        figures.phases = phases.figures();
        self.brakes.insert(traffic, figures);
    }
}
