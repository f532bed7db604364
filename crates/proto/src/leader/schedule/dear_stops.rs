//! Safety handlers that declare milliseconds.
//!
//! One of those would take a zone stop's whole deadline from its neighbours. So a few at a time run on threads of their
//! own, and are booked only for their start. An actor's turns still run one at a time, so its next stop is accepted only
//! if it can wait for them. Beyond those few, such a stop is booked like any other.

use super::{
    Cost, START_UP, Schedule, WAKE_UP,
    item::WorkerPlace,
    placing::{TimeClaim, Unfit},
    speed::STRETCH_MIN,
};
use crate::{Span, UpperTime, net::Step};

/// A safety handler with a larger budget is dear.
pub(super) const DEAR_STOP: Span = WAKE_UP;
/// So many slow or dear stops of a shard run side by side. More would only take the cores from the node's own thread.
pub(in crate::leader) const STOPS_ASIDE_MAX: usize = 4;

impl Schedule {
    /// For a stop that is dear, or that comes while dear ones are on the schedule.
    #[cold]
    pub(super) fn place_beside_dear_stops(
        &mut self,
        now: UpperTime,
        step: Step,
        claim: &TimeClaim,
    ) -> Result<WorkerPlace, Unfit> {
        self.dear_stops.retain(|&number| self.items.contains(number));
        let own =
            self.dear_stops.iter().filter_map(|&it| self.get(it)).filter(|it| it.slot == claim.queue.slot());
        let ahead = own.fold(Span::ZERO, |sum, it| sum + it.cost);
        let is_aside =
            claim.cost.time - claim.cost.excess() > DEAR_STOP && self.dear_stops.len() < STOPS_ASIDE_MAX;
        let (early, cost) = if is_aside {
            (STRETCH_MIN.of(claim.cost.time), Cost::default())
        } else {
            (Span::ZERO, claim.cost)
        };
        let place = self.place_on_worker(now, step, &TimeClaim { due: claim.due - early, cost, ..*claim })?;
        let is_late =
            ahead > Span::ZERO && now + START_UP + STRETCH_MIN.of(ahead + claim.cost.time) > claim.due;
        Ok(WorkerPlace {
            early: place.early + early,
            is_best_effort: place.is_best_effort || is_late,
            ..place
        })
    }
}
