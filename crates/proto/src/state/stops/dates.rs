//! When each actor was last stopped, in each way. No edit of the rules changes or drops these dates.

use serde::{Deserialize, Serialize};

use crate::state::State;
use crate::{
    Kind, ShardId,
    rules::{ClosingTurn, Date, RuleId},
};

/// What the rules of its time made of a turn. Part of the disk format.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) enum StopSort {
    /// A safety turn that was no stop. A later file may call it one.
    Undeclared,
    /// A stop of the whole actor.
    Whole,
    /// A stop that has closed rules.
    Ruled {
        /// Those of them that can tell by themselves whether a resume undoes it.
        judges: Vec<RuleId>,
        is_ordinary: bool,
    },
}

/// The date of an actor's latest turns of one kind and sort. Part of the disk format.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct StopDate {
    pub kind: Kind,
    pub sort: StopSort,
    pub date: Date,
}

impl State {
    pub(in crate::state) fn date_stop(
        &mut self,
        index: u64,
        slot: u32,
        (kind, sort): (Kind, &StopSort),
        (last, pair): (ClosingTurn, Option<u64>),
    ) {
        let mut all = self.stop_dates(slot).to_vec();
        let old = all.extract_if(.., |it| it.kind == kind && it.sort == *sort).next();
        let date = Date::Closed { last, pair, others: old.and_then(|old| old.date.unknown_to(pair)) };
        all.push(StopDate { kind, sort: sort.clone(), date });
        self.added.stop_dates.set(index, slot, Some(all));
    }

    pub(crate) fn stop_dates(&self, slot: u32) -> &[StopDate] {
        self.added.stop_dates.get(&slot).map_or(&[], |all| all)
    }

    /// The stops that have no [`StopDate`], and that this pair may not know of. Each is one of the whole actor.
    ///
    /// They are the latest trip, if only its command dates it, and those that earlier releases have dated.
    pub(crate) fn unsorted_stops(
        &self,
        shard: ShardId,
        slot: u32,
        pair: Option<u64>,
    ) -> impl Iterator<Item = ClosingTurn> {
        let former_trip = self.added.former_trip_turns.get(&slot).copied();
        let former_stop = self.added.former_stop_dates.get(&slot).and_then(|date| date.unknown_to(pair));
        [self.undated_trip(shard, slot), former_trip, former_stop].into_iter().flatten()
    }

    /// The latest trip, if only its command dates it.
    fn undated_trip(&self, shard: ShardId, slot: u32) -> Option<ClosingTurn> {
        let dated = self.stop_dates(slot).iter().filter_map(|it| it.date.unknown_to(None));
        let mut dated = dated.chain(self.added.former_trip_turns.get(&slot).copied());
        let trip =
            self.added.stopped.get(&slot).filter(|ended| dated.all(|it| it.ended.upper != ended.upper));
        trip.map(|&ended| ClosingTurn::by(shard, ended))
    }

    /// A timer's trip is about to take that one's place, and a resume that may undo it must still see the earlier one.
    pub(in crate::state) fn keep_undated_trip(&mut self, index: u64, shard: ShardId, slot: u32) {
        if let Some(trip) = self.undated_trip(shard, slot) {
            let former = self.added.former_trip_turns.get(&slot).copied();
            self.added.former_trip_turns.set(index, slot, Some(trip.later(former)));
        }
    }

    /// The actor has retired.
    pub(in crate::state) fn forget_stops(&mut self, index: u64, slot: u32) {
        self.added.forgotten_dates.set(index, Some(slot), None);
        self.added.stop_dates.set(index, slot, None);
        self.added.stop_tables.set(index, slot, None);
        self.added.stop_turns.remove(index, slot);
        self.added.commanded.set(index, slot, None);
        self.added.former_stop_dates.set(index, slot, None);
        self.added.former_trip_turns.set(index, slot, None);
        self.added.awaited.set(index, slot, None);
        self.added.timer_closings.set(index, slot, None);
    }
}
