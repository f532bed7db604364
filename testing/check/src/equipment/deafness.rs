//! When a gateway cannot be expected to hear.

use std::ops::Range;

use crate::{
    Excused, MILLISECOND, Nanos, Plan, Run,
    delays::{Cause, Delays, REATTACH, strikes_gateways},
    excuses::is_put_off,
};

/// A stop that was due this long before a fault may still have been on its way.
const BEFORE: Nanos = 20 * MILLISECOND;

pub(super) struct Deafness<'a> {
    machine: u32,
    delays: &'a Delays<'a>,
    /// Around the faults that killed, paused or cut off the gateway itself.
    left_out: Vec<Range<Nanos>>,
}

impl<'a> Deafness<'a> {
    pub(super) fn new(plan: &Plan, run: &Run, machine: u32, delays: &'a Delays<'a>) -> Self {
        let own = run.faults.iter().filter(|fault| strikes_gateways(plan, fault, plan.roster.home(machine)));
        let left_out = own.map(|it| it.from - BEFORE..it.until.saturating_add(REATTACH)).collect();
        Self { machine, delays, left_out }
    }

    /// Whether a stop that is due at this time is braked without this gateway.
    pub(super) fn is_left_out(&self, due: Nanos) -> bool {
        self.left_out.iter().any(|period| period.contains(&due))
    }

    /// What excuses that it had not been told before `at`, of what is promised by an earlier `bound`.
    pub(super) fn excuse(&self, bound: Nanos, at: Nanos) -> Option<Excused> {
        let suffices = |&cause: &Cause| {
            is_put_off((bound, bound), at, |span| self.delays.of_brake(self.machine, cause, span))
        };
        Cause::ALL.into_iter().find(suffices).map(|cause| match cause {
            Cause::Fault => Excused::BrakeByFault,
            Cause::Stall => Excused::BrakeByStall,
            Cause::Load => Excused::BrakeByLoad,
        })
    }
}
