//! What each fault can be shown to have cost.
//!
//! That an operation failed after a fault shows nothing: on a lossy network it might have failed anyway. So operations
//! are sorted by the faults that can have reached them, and a fault is charged only with the failures beyond the rate
//! of those that met the same faults but it. The rest pass to those other faults, and in the end to none.
//!
//! A fault reaches on past its end for as long as failures go on without a break, as after a shard has lost its disks.

use std::collections::BTreeMap;

use tidegate_scenario::Effect;

use crate::{FaultEvent, FaultFigures, MILLISECOND, Nanos, Plan, Run, TrafficFigures, nanos};

/// A zone may take this long to serve again after a fault has ended.
const RECOVERY: Nanos = 1000 * MILLISECOND;
/// A takeover is over by then. What fails so soon after a strike is weighed apart, since it is the strongest evidence.
const ONSET: Nanos = 250 * MILLISECOND;
/// How seldom chance alone may give as many failures.
const CHANCE_MAX: f64 = 0.001;
/// The same for a fault that takes time, if none of its operations would be expected to fail without it. A lone failure at
/// a real strike could never meet the stricter bound.
const CHANCE_MAX_IF_CALM: f64 = 0.1;
/// Fewer operations than this, none of which failed, are too few to show that any would fail without a fault.
const COMPARED_MIN: u64 = 30;
/// Damage has ended with the first stretch that has no more failures than usual, of at least this time and this
/// many operations.
const STRETCH_MIN: (Nanos, u64) = (1000 * MILLISECOND, 20);

/// One stop. Its due time counts from the start of the warm-up.
pub(crate) struct Stop {
    pub(crate) due: Nanos,
    pub(crate) deadline: Nanos,
    pub(crate) sender: u32,
    /// Each of its zones, and whether it was on time there.
    pub(crate) zones: Vec<(u32, bool)>,
}

/// The faults that can have reached an operation, by their places in the run, and how far each had got.
/// The latest is last, and those that should take no time are first.
type Suspects = Vec<(usize, FaultPhase)>;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum FaultPhase {
    Onset,
    Lasting,
    Recovery,
}

struct Samples<'a> {
    run: &'a Run,
    batches: Vec<Batch>,
}

/// Operations that were under way together.
struct Batch {
    from: Nanos,
    until: Nanos,
    /// The faults that struck their zones or their senders, at whatever time.
    near: Vec<usize>,
    sample: Sample,
}

#[derive(Clone, Copy, Default)]
struct Sample {
    due: u64,
    failed: u64,
    outage: Nanos,
}

/// What is charged to one fault, of the operations that it can have reached.
#[derive(Clone, Copy, Default)]
struct Cost {
    due: u64,
    charged: u64,
    unclear: u64,
    outage_ms: Option<f64>,
}

/// `stops` has the same stops three times: judged at their senders, at the gateways that were not left out, and at all.
pub(crate) fn fault_figures<'a>(
    plan: &Plan,
    run: &Run,
    stops: [Vec<Stop>; 3],
    others: impl Iterator<Item = (&'a tidegate_scenario::Traffic, &'a TrafficFigures)>,
    moment_length: Nanos,
) -> Vec<FaultFigures> {
    let [stops, brakes, all_brakes] = stops.map(|stops| with_outages(plan, stops));
    let [of_stops, of_brakes] = [&stops, &all_brakes].map(|stops| costs_to_stops(plan, run, stops));
    let mut of_others = vec![Cost::default(); run.faults.len()];
    for (traffic, figures) in others {
        let mut samples = Samples { run, batches: Vec::new() };
        for moment in &figures.timeline {
            let from = run.epoch + plan.measured().start + (moment.at_s * 1e9) as Nanos;
            let sample = Sample { due: moment.valid, failed: moment.valid - moment.on_time, outage: 0 };
            samples.add((from, from + moment_length + nanos(traffic.deadline)), |_| true, sample);
        }
        for (sum, cost) in of_others.iter_mut().zip(samples.costs()) {
            (sum.due, sum.charged) = (sum.due + cost.due, sum.charged + cost.charged);
            sum.unclear += cost.unclear;
        }
    }
    let seconds = |at: Nanos| (at - run.epoch - plan.measured().start) as f64 / 1e9;
    let (has_gateways, mut is_counted) = (plan.scenario.terminal.gateways, vec![false; stops.len()]);
    let figures = run.faults.iter().enumerate().map(|(index, fault)| FaultFigures {
        action: fault.effect.name().into(),
        at_s: seconds(fault.from),
        until_s: seconds(fault.until.min(run.epoch + plan.drained())),
        nodes: fault.nodes.clone(),
        stops_failed: outages_after(run, fault, &stops).count() as u64,
        stops_failed_earlier: outages_after(run, fault, &stops)
            .map(|(at, _)| u64::from(std::mem::replace(&mut is_counted[at], true)))
            .sum(),
        stop_outage_ms: outages_after(run, fault, &stops).map(|it| it.1).max().unwrap_or(0) as f64 / 1e6,
        stops_not_braked: has_gateways.then(|| outages_after(run, fault, &brakes).count() as u64),
        stops_due: of_stops[index].due,
        stops_charged: of_stops[index].charged,
        charged_outage_ms: of_stops[index].outage_ms,
        not_braked_charged: has_gateways.then_some(of_brakes[index].charged),
        others_due: of_others[index].due,
        others_charged: of_others[index].charged,
        unclear: [&of_stops, &of_brakes, &of_others].map(|costs| costs[index].unclear),
    });
    figures.collect()
}

/// Gives each stop that failed the longest time until the next that was on time in one of its failed zones.
fn with_outages(plan: &Plan, mut stops: Vec<Stop>) -> Vec<(Stop, Option<Nanos>)> {
    // Latest first; of two stops due together, the one on time ends the other's outage.
    stops.sort_by_key(|stop| (-stop.due, stop.zones.iter().any(|&(_, on_time)| !on_time)));
    let mut next_on_time = vec![plan.measured().end; plan.scenario.terminal.zones as usize];
    let with_outage = |stop: Stop| {
        let mut outage = None;
        for &(zone, on_time) in &stop.zones {
            let next = &mut next_on_time[zone as usize];
            if on_time {
                *next = stop.due;
            } else {
                outage = outage.max(Some(*next - stop.due));
            }
        }
        (stop, outage)
    };
    stops.into_iter().map(with_outage).collect()
}

/// With their places: of the stops that failed from this fault until the next, or until its own end if that is later.
fn outages_after(
    run: &Run,
    fault: &FaultEvent,
    stops: &[(Stop, Option<Nanos>)],
) -> impl Iterator<Item = (usize, Nanos)> {
    let next = run.faults.iter().map(|it| it.from).filter(|&from| from > fault.from).min();
    let (span, epoch) = (fault.from..next.map_or(Nanos::MAX, |next| next.max(fault.until)), run.epoch);
    let own =
        stops.iter().enumerate().filter(move |(_, (it, _))| span.contains(&(epoch + it.due + it.deadline)));
    own.filter_map(|(at, (_, outage))| Some((at, (*outage)?)))
}

fn costs_to_stops(plan: &Plan, run: &Run, stops: &[(Stop, Option<Nanos>)]) -> Vec<Cost> {
    let mut samples = Samples { run, batches: Vec::new() };
    for (stop, outage) in stops {
        let reaches = |fault: &FaultEvent| {
            let mut zones = stop.zones.iter().filter(|&&(_, on_time)| outage.is_none() || !on_time);
            let strikes_sender = match fault.effect {
                Effect::KillClient => plan.as_client(stop.sender).is_some(),
                Effect::KillGateway | Effect::PauseGateway => false,
                Effect::Partition { .. } => true,
                _ => plan.as_client(stop.sender).is_none(),
            };
            strikes_sender && fault.is_in(plan, plan.zone_of(stop.sender))
                || fault.effect != Effect::KillClient && zones.any(|&(zone, _)| fault.is_in(plan, zone))
        };
        let due = run.epoch + stop.due;
        let sample = Sample { due: 1, failed: outage.is_some().into(), outage: outage.unwrap_or(0) };
        samples.add((due, due + stop.deadline), reaches, sample);
    }
    samples.costs()
}

fn takes_no_time(fault: &FaultEvent) -> bool {
    matches!(fault.effect, Effect::ClockStep { .. } | Effect::ClockDrift { .. } | Effect::Add)
}

fn destroys_data(fault: &FaultEvent) -> bool {
    matches!(fault.effect, Effect::Wipe | Effect::StaleDisk { .. } | Effect::CorruptLog)
}

impl Samples<'_> {
    /// Of operations that were under way between these times.
    fn add(&mut self, (from, until): (Nanos, Nanos), reaches: impl Fn(&FaultEvent) -> bool, sample: Sample) {
        let near = (0..self.run.faults.len()).filter(|&at| reaches(&self.run.faults[at])).collect();
        self.batches.push(Batch { from, until, near, sample });
    }

    /// `ends` says until when each fault reaches.
    fn suspects(&self, batch: &Batch, ends: &[Nanos]) -> Suspects {
        let faults = &self.run.faults;
        let suspects =
            batch.near.iter().filter(|&&at| faults[at].from <= batch.until && batch.from < ends[at]);
        let phase = |it: &FaultEvent| match batch.from {
            from if from >= it.until => FaultPhase::Recovery,
            from if from >= it.from + ONSET => FaultPhase::Lasting,
            _ => FaultPhase::Onset,
        };
        let mut suspects: Suspects = suspects.map(|&at| (at, phase(&faults[at]))).collect();
        suspects.sort_by_key(|&(at, _)| (!takes_no_time(&faults[at]), faults[at].from));
        suspects
    }

    /// Until when each fault reaches. Of two that could have done lasting damage, one that destroys data is taken
    /// for the cause, or else the earlier.
    fn ends(&self) -> Vec<Nanos> {
        let faults = &self.run.faults;
        let mut ends: Vec<_> = faults.iter().map(|it| it.until.saturating_add(RECOVERY)).collect();
        let mut order: Vec<_> = (0..faults.len()).filter(|&at| !takes_no_time(&faults[at])).collect();
        order.sort_by_key(|&at| (!destroys_data(&faults[at]), faults[at].from));
        for fault in order {
            ends[fault] = self.end_of_damage(fault, &ends).unwrap_or(ends[fault]);
        }
        ends
    }

    /// None unless failures go on after this fault's recovery, far above their rate before it.
    fn end_of_damage(&self, fault: usize, ends: &[Nanos]) -> Option<Nanos> {
        let quiet =
            self.batches.iter().filter(|it| it.near.contains(&fault) && self.suspects(it, ends).is_empty());
        let (before, after): (Vec<_>, Vec<_>) = quiet.partition(|it| it.from < ends[fault]);
        let [mut usual, mut damage, mut stretch] = [Sample::default(); 3];
        before.iter().for_each(|it| usual.add(it.sample));
        let (mut began, mut end) = (after.first()?.from, Nanos::MAX);
        for batch in after {
            if batch.from - began >= STRETCH_MIN.0 && stretch.due >= STRETCH_MIN.1 {
                if stretch.excess_over(usual) == 0 {
                    end = began;
                    break;
                }
                damage.add(std::mem::take(&mut stretch));
                began = batch.from;
            }
            stretch.add(batch.sample);
        }
        if end == Nanos::MAX {
            damage.add(stretch);
        }
        // The evidence must be as strong as against a fault that should cost nothing.
        (damage.due > 0 && damage.stands_out(usual, true)).then_some(end)
    }

    /// By fault.
    fn costs(mut self) -> Vec<Cost> {
        self.batches.sort_by_key(|it| it.from);
        let (ends, mut groups) = (self.ends(), BTreeMap::<Suspects, Sample>::new());
        for batch in &self.batches {
            groups.entry(self.suspects(batch, &ends)).or_default().add(batch.sample);
        }
        let mut costs = vec![Cost::default(); self.run.faults.len()];
        for (suspects, sample) in &groups {
            suspects.iter().for_each(|&(fault, _)| costs[fault].due += sample.due);
        }
        // The longest lists first, so each group has had what they leave to it.
        let mut open: BTreeMap<_, _> =
            groups.iter().map(|(key, &it)| ((key.len(), key.clone()), it)).collect();
        while let Some(((_, last), _)) = open.last_key_value()
            && let [ref others @ .., (fault, _)] = last.clone()[..]
        {
            let of = |phase| (others.len() + 1, [others, &[(fault, phase)]].concat());
            let phases = [FaultPhase::Onset, FaultPhase::Lasting, FaultPhase::Recovery];
            let samples = phases.map(|phase| open.remove(&of(phase)).unwrap_or_default());
            let mut without = (0..=others.len()).rev().filter_map(|length| groups.get(&others[..length]));
            let usual = without.find(|it| it.due > 0).copied().unwrap_or_default();
            let (is_harmless, mut all) = (takes_no_time(&self.run.faults[fault]), Sample::default());
            samples.iter().for_each(|&sample| all.add(sample));
            let is_shown = samples.iter().any(|it| it.stands_out(usual, is_harmless));
            // That a fault is not shown to be the cause does not clear it, if the usual rate explains little.
            let is_unclear = !is_shown && !is_harmless && all.excess_over(usual) * 2 > all.failed;
            for sample in samples {
                let (cost, charged) =
                    (&mut costs[fault], if is_shown { sample.excess_over(usual) } else { 0 });
                cost.charged += charged;
                if charged > 0 && sample.outage > 0 {
                    cost.outage_ms = Some(cost.outage_ms.unwrap_or(0.0).max(sample.outage as f64 / 1e6));
                }
                let unclear = if is_unclear { sample.excess_over(usual) } else { 0 };
                cost.unclear += unclear;
                let (taken, outage) = (charged + unclear, if charged > 0 { 0 } else { sample.outage });
                let rest = Sample { due: sample.due - taken, failed: sample.failed - taken, outage };
                open.entry((others.len(), others.to_vec())).or_default().add(rest);
            }
        }
        costs
    }
}

impl Sample {
    fn add(&mut self, more: Self) {
        *self = Self {
            due: self.due + more.due,
            failed: self.failed + more.failed,
            outage: self.outage.max(more.outage),
        };
    }

    /// The failures beyond the usual rate.
    fn excess_over(self, usual: Self) -> u64 {
        self.failed.saturating_sub((self.due * usual.failed + usual.due / 2) / usual.due.max(1))
    }

    /// Whether it has more failures than chance could well have given.
    fn stands_out(self, usual: Self, is_harmless: bool) -> bool {
        // With nothing to compare, only a fault that takes time is taken for the cause.
        if usual.due == 0 || usual.failed == 0 && usual.due < COMPARED_MIN && !is_harmless {
            return !is_harmless;
        }
        // How much likelier the two samples are with rates of their own than with one.
        let rate = (self.failed + usual.failed) as f64 / (self.due + usual.due) as f64;
        let surprise = |it: Self| {
            let counts = [(it.failed as f64, rate), ((it.due - it.failed) as f64, 1.0 - rate)];
            let seen = counts.into_iter().filter(|&(count, _)| count > 0.0);
            seen.map(|(count, share)| count * (count / (it.due as f64 * share)).ln()).sum::<f64>()
        };
        let chance = (-surprise(self) - surprise(usual)).exp();
        let is_calm = self.due * usual.failed < usual.due && !is_harmless;
        self.excess_over(usual) > 0 && chance < if is_calm { CHANCE_MAX_IF_CALM } else { CHANCE_MAX }
    }
}
