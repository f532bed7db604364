//! When a sender cannot be expected to have its reports.
//!
//! The promise is to a running sender, and for an actor only while its shard has a quorum and a leader.
//! Neither can be asked of the runtime. So a sender counts as running unless the records show that its
//! client or shard was stalled, or the drill had just upset its zone.

use std::ops::Range;

use rustc_hash::{FxHashMap, FxHashSet};
use tidegate_scenario::Effect;

use crate::{FaultEvent, MILLISECOND, Nanos, Plan, Role, Run};

/// A running sender has a report this long after the deadline.
const REPORT_BOUND: Nanos = 50 * MILLISECOND;
/// From an actor's mailbox, where the promise ends, to the start of the turn, which is what is recorded.
/// It is also the time that any sender gets to catch up after a stall.
const CATCH_UP: Nanos = 20 * MILLISECOND;
/// For a shard to find a leader when one of its nodes goes or comes back.
pub(crate) const TAKEOVER: Nanos = 1000 * MILLISECOND;
/// For a shard to recover once it may have lost its quorum.
const RECOVERY: Nanos = 3000 * MILLISECOND;

/// When a running sender has a report on a message that had `lifetime` until `deadline`. Its clock may be
/// slow, so it waits 0.2% of the lifetime more.
pub(crate) fn report_bound(deadline: Nanos, lifetime: Nanos) -> Nanos {
    deadline + REPORT_BOUND + lifetime / 500
}

/// Senders that stall together.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) enum Host {
    Shard { home: u32, planning: bool },
    Client { zone: u32 },
}

impl Host {
    pub(crate) fn of(plan: &Plan, sender: u32) -> Self {
        match plan.as_client(sender) {
            Some((zone, _)) => Self::Client { zone },
            None => {
                let planning = plan.roster.role(sender) == Role::Planner;
                Self::Shard { home: plan.roster.home(sender), planning }
            }
        }
    }
}

#[derive(Default)]
pub(crate) struct Excuse {
    is_actor: bool,
    /// Sorted and apart.
    periods: Vec<Range<Nanos>>,
    /// When each run of a client gave way to the next. Nobody is left to tell of what it had under way.
    deaths: Vec<Nanos>,
}

impl Excuse {
    /// When the records must show a report that is promised by `bound`, if nothing is excused.
    pub(crate) fn expected(&self, bound: Nanos) -> Nanos {
        if self.is_actor { bound + CATCH_UP } else { bound }
    }

    /// When they must show it all the same.
    pub(crate) fn latest(&self, sent: Nanos, bound: Nanos) -> Nanos {
        let expected = self.expected(bound);
        let period = self.periods.get(self.periods.partition_point(|period| period.end <= expected));
        let latest = period.filter(|period| period.start <= expected).map_or(expected, |period| period.end);
        if self.life(sent) == self.life(latest) { latest } else { Nanos::MAX }
    }

    /// Which run of a client this moment belongs to.
    pub(crate) fn life(&self, at: Nanos) -> usize {
        self.deaths.partition_point(|&death| death < at)
    }
}

pub(crate) struct Excuses(FxHashMap<Host, Excuse>);

impl Excuses {
    pub(crate) fn new(plan: &Plan, run: &Run, stalls: &[(Host, Range<Nanos>)]) -> Self {
        let upsets: Vec<_> = (0..plan.scenario.terminal.zones).map(|zone| upsets(plan, run, zone)).collect();
        let mut excuses = FxHashMap::<Host, Excuse>::default();
        for sender in plan.senders() {
            let (host, zone) = (Host::of(plan, sender), plan.zone_of(sender));
            excuses.entry(host).or_insert_with(|| match host {
                Host::Shard { .. } => {
                    Excuse { is_actor: true, periods: upsets[zone as usize].clone(), deaths: Vec::new() }
                }
                Host::Client { .. } => {
                    let kills = in_zone(plan, run, zone).filter(|fault| fault.effect == Effect::KillClient);
                    let (periods, mut deaths): (_, Vec<_>) =
                        kills.map(|kill| (kill.from..kill.until.saturating_add(1), kill.until)).unzip();
                    deaths.sort_unstable();
                    Excuse { is_actor: false, periods, deaths }
                }
            });
        }
        for (host, stall) in stalls {
            excuses.entry(*host).or_default().periods.push(stall.start..stall.end + CATCH_UP);
        }
        excuses.values_mut().for_each(|excuse| join_overlaps(&mut excuse.periods));
        Self(excuses)
    }

    pub(crate) fn of(&self, plan: &Plan, sender: u32) -> &Excuse {
        &self.0[&Host::of(plan, sender)]
    }
}

/// Leaves them sorted and apart.
pub(crate) fn join_overlaps(periods: &mut Vec<Range<Nanos>>) {
    periods.sort_unstable_by_key(|period| period.start);
    periods.dedup_by(|next, kept| {
        let touches = next.start <= kept.end;
        if touches {
            kept.end = kept.end.max(next.end);
        }
        touches
    });
}

/// Whether some fault in this zone was never undone.
pub(crate) fn is_left_broken(plan: &Plan, run: &Run, zone: u32) -> bool {
    in_zone(plan, run, zone).any(|fault| fault.until == Nanos::MAX)
}

pub(crate) fn in_zone<'a>(
    plan: &Plan,
    run: &'a Run,
    zone: u32,
) -> impl Iterator<Item = &'a FaultEvent> + use<'a> {
    let nodes = plan.scenario.nodes_of(zone);
    run.faults.iter().filter(move |fault| fault.nodes.iter().any(|node| nodes.contains(node)))
}

/// When a shard of this zone may have had no leader, no quorum, or no time for its mailboxes.
fn upsets(plan: &Plan, run: &Run, zone: u32) -> Vec<Range<Nanos>> {
    let nodes = plan.scenario.nodes_of(zone);
    let upsets_nodes = |it: &&FaultEvent| {
        !matches!(
            it.effect,
            Effect::ClockStep { .. }
                | Effect::KillClient
                | Effect::KillGateway
                | Effect::PauseGateway
                | Effect::Add
                | Effect::Move { .. }
        )
    };
    let faults: Vec<_> = in_zone(plan, run, zone).filter(upsets_nodes).collect();
    let mut periods = Vec::new();
    for fault in &faults {
        // A report that had only just been logged can be lost with its leader.
        let from = fault.from - REPORT_BOUND;
        let recovered = |fault: &FaultEvent| fault.until.saturating_add(RECOVERY);
        periods.push(from..fault.from + TAKEOVER);
        periods.push(fault.until..fault.until.saturating_add(TAKEOVER));
        if matches!(fault.effect, Effect::SlowHandler { .. } | Effect::SlowLink { .. }) {
            periods.push(from..fault.until);
        }
        for earlier in faults.iter().filter(|it| it.from <= fault.from && fault.from < recovered(it)) {
            let struck = fault.nodes.iter().chain(&earlier.nodes).filter(|node| nodes.contains(node));
            if struck.collect::<FxHashSet<_>>().len() > 1 {
                // A restarted node needs both its fellows, so the quorum is back only when all are.
                periods.push(from..recovered(fault).max(recovered(earlier)));
            }
        }
    }
    periods
}
