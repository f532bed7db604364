//! When a gateway cannot be expected to hear.

use std::ops::Range;

use tidegate_scenario::Effect;

use crate::{
    FaultEvent, MILLISECOND, Nanos, Plan, Run,
    excuses::{TAKEOVER, in_zone, join_overlaps},
    nanos,
};

/// A stop that was due this long before a fault may still have been on its way.
const BEFORE: Nanos = 20 * MILLISECOND;
/// A gateway must be served again this long after it could hear again.
const AFTER: Nanos = 500 * MILLISECOND;

pub(super) struct Deafness {
    /// Around the faults that killed, paused or cut off the gateway itself.
    left_out: Vec<Range<Nanos>>,
    /// Those, its own stalls, and whenever nobody may have been able to speak to it. Sorted and apart.
    deaf: Vec<Range<Nanos>>,
}

impl Deafness {
    pub(super) fn new(plan: &Plan, run: &Run, machine: u32, stalls: &[Range<Nanos>]) -> Self {
        let (home, zone) = (plan.roster.home(machine), plan.roster.zone(machine));
        let strikes = |fault: &&FaultEvent| match fault.effect {
            Effect::KillGateway | Effect::PauseGateway => fault.nodes.contains(&home),
            Effect::Partition { .. } => plan.scenario.cuts_off_clients(&fault.nodes, zone),
            _ => false,
        };
        let own: Vec<_> = run.faults.iter().filter(strikes).map(|it| it.from..it.until).collect();
        let widened = |before| move |it: &Range<Nanos>| it.start - before..it.end.saturating_add(AFTER);
        let silences = silences(plan, run, zone);
        let mut deaf = own.iter().chain(stalls).chain(&silences).map(widened(0)).collect();
        join_overlaps(&mut deaf);
        Self { left_out: own.iter().map(widened(BEFORE)).collect(), deaf }
    }

    /// Whether a stop that is due at this time is braked without this gateway.
    pub(super) fn is_left_out(&self, due: Nanos) -> bool {
        self.left_out.iter().any(|period| period.contains(&due))
    }

    /// When it must have been told of what was sent at `sent`, and is otherwise promised by `bound`.
    pub(super) fn latest(&self, sent: Nanos, bound: Nanos) -> Nanos {
        let last = self.deaf[..self.deaf.partition_point(|period| period.start <= bound)].last();
        last.filter(|period| period.end > sent).map_or(bound, |period| bound.max(period.end))
    }
}

/// When a shard of this zone may have had no quorum, or a link was spoiled. One failed node is no excuse.
fn silences(plan: &Plan, run: &Run, zone: u32) -> Vec<Range<Nanos>> {
    let nodes = plan.scenario.nodes_of(zone);
    // A restarted node is not whole until it has recovered.
    let out_until = |fault: &FaultEvent| match fault.effect {
        Effect::Drain | Effect::Pause | Effect::Partition { .. } | Effect::SlowLink { .. } => {
            Some(fault.until)
        }
        Effect::SlowDisk { delay, .. } => Some(fault.until.saturating_add(nanos(delay))),
        Effect::Terminate | Effect::FullDisk | Effect::FailedSync => {
            Some(fault.until.saturating_add(TAKEOVER))
        }
        effect => effect.kills_nodes().then(|| fault.until.saturating_add(TAKEOVER)),
    };
    let faults: Vec<_> = in_zone(plan, run, zone).filter_map(|it| Some((it, out_until(it)?))).collect();
    let mut silences = Vec::new();
    for &(fault, until) in &faults {
        if let Effect::SlowLink { delay, jitter, .. } = fault.effect {
            silences.push(fault.from..until.saturating_add(nanos(delay + jitter)));
        }
        for &(earlier, ends) in faults.iter().filter(|&&(it, ends)| (it.from..ends).contains(&fault.from)) {
            let mut struck = fault.nodes.iter().chain(&earlier.nodes).filter(|node| nodes.contains(node));
            if struck.next().is_some_and(|first| struck.any(|other| other != first)) {
                silences.push(fault.from..until.max(ends));
            }
        }
    }
    silences
}
