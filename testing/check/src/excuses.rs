//! When a report or a brake may come after its bound.
//!
//! A report is promised to a running sender, and to an actor only while its shard has a quorum and a leader.
//! Neither can be asked of the runtime. So it may be late by as much as its sender is known to have lost.

use std::ops::Range;

use rustc_hash::FxHashMap;

use crate::{
    Author, Excused, MILLISECOND, Nanos, Plan, Run,
    delays::{Cause, Delays, kills_client},
    losses::{Loss, Losses},
};

/// A running sender has a report this long after the deadline.
const REPORT_BOUND: Nanos = 50 * MILLISECOND;
/// From an actor's mailbox, where the promise ends, to the start of the turn, which is what is recorded.
/// It is also the longest that anything gets to catch up after a loss.
pub(crate) const CATCH_UP: Nanos = 20 * MILLISECOND;
/// Only bounds the work of following a long loss.
const LEAST_STEP: Nanos = MILLISECOND / 10;

/// When a running sender has a report on a message that had `lifetime` until `deadline`. Its clock may be
/// slow, so it waits 0.2% of the lifetime more.
pub(crate) fn report_bound(deadline: Nanos, lifetime: Nanos) -> Nanos {
    deadline + REPORT_BOUND + lifetime / 500
}

/// Whether losses can have put off until `at` what was promised by `bound`, and would have been seen by `expected`.
/// One that was over well before the bound, or began when the thing was late already, counts for nothing.
pub(crate) fn is_put_off(
    (bound, expected): (Nanos, Nanos),
    at: Nanos,
    lost: impl Fn(&Range<Nanos>) -> Nanos,
) -> bool {
    let mut latest = expected;
    while latest < at {
        let lost = lost(&(bound - CATCH_UP..latest));
        let later = expected.saturating_add(lost + lost.min(CATCH_UP));
        if later <= latest {
            return false;
        }
        latest = later.max(latest + LEAST_STEP);
    }
    true
}

pub(crate) struct Excuses<'a> {
    plan: &'a Plan,
    delays: &'a Delays<'a>,
    /// By actor. It hears nothing during a turn of its own.
    long_turns: FxHashMap<u32, Losses>,
    /// By zone: when each run of its client gave way to the next. Nobody is left to tell of what it had under way.
    deaths: Vec<Vec<Range<Nanos>>>,
}

impl<'a> Excuses<'a> {
    pub(crate) fn new(
        plan: &'a Plan,
        run: &Run,
        delays: &'a Delays<'a>,
        long_turns: &FxHashMap<u32, Vec<Range<Nanos>>>,
    ) -> Self {
        let deaths = |zone| {
            let kills = run.faults.iter().filter(|fault| kills_client(plan, fault, zone));
            kills.map(|kill| kill.from..kill.until).collect()
        };
        let losses = |turns: &[_]| turns.iter().cloned().map(Loss::whole).collect();
        Self {
            plan,
            delays,
            long_turns: long_turns.iter().map(|(&actor, turns)| (actor, losses(turns))).collect(),
            deaths: (0..plan.scenario.terminal.zones).map(deaths).collect(),
        }
    }

    /// When the records must show a report that is promised by `bound`, if nothing is excused.
    pub(crate) fn expected(&self, sender: u32, bound: Nanos) -> Nanos {
        if self.plan.as_client(sender).is_some() { bound } else { bound + CATCH_UP }
    }

    /// What excuses that the sender had no report before `at`, which is later than expected. It read it `held` later.
    pub(crate) fn of_report(
        &self,
        sender: u32,
        sent: Nanos,
        bound: Nanos,
        (at, held): (Nanos, Nanos),
    ) -> Option<Excused> {
        let times = (bound, self.expected(sender, bound));
        let lost = |cause, span: &_| match self.plan.as_client(sender) {
            Some((zone, _)) => self.delays.stalled(Author::Client(zone), cause, span),
            None => self.delays.of_shard(self.plan.roster.home(sender), cause, span),
        };
        let excuse = |cause| {
            let is_dead = |death: &Range<Nanos>| {
                sent <= death.end && is_put_off(times, death.start, |span| lost(cause, span))
            };
            if self.deaths_of(sender).iter().any(is_dead) {
                Some(Excused::ReportByFault)
            } else if is_put_off(times, at, |span| lost(cause, span)) {
                Some(Excused::ReportByStall)
            } else {
                let turns = self.long_turns.get(&sender)?;
                is_put_off(times, at, |span| lost(cause, span) + turns.within(span))
                    .then_some(Excused::ReportByOwnTurn)
            }
        };
        // No node can time a full outage, so the wait that a held report states leaves that out.
        let dark = |span: &_| self.delays.of_full_outage(self.plan.roster.home(sender), span);
        if is_put_off(times, at, |span| lost(Cause::Fault, span))
            || held > 0 && is_put_off((bound, times.1 + held), at + held, dark)
        {
            return Some(Excused::ReportByFault);
        }
        excuse(Cause::Stall).or_else(|| excuse(Cause::Load).and(Some(Excused::ReportByLoad)))
    }

    /// Which run of a client this moment belongs to.
    pub(crate) fn life(&self, sender: u32, at: Nanos) -> usize {
        self.deaths_of(sender).iter().filter(|death| death.end < at).count()
    }

    fn deaths_of(&self, sender: u32) -> &[Range<Nanos>] {
        self.plan.as_client(sender).map_or(&[], |(zone, _)| &self.deaths[zone as usize])
    }
}
