//! What a shard's log shows of a trip's stop that somebody still owes it.

use std::hash::BuildHasher;

use rustc_hash::FxBuildHasher;
use serde::{Deserialize, Serialize};

use crate::state::{Alarm, AlarmSort, State};
use crate::{
    Address, Kind, Moment, Reason, SetId, Span,
    cache::Prefetch,
    sets::{Stopper, sent_before},
    stream::{Epoch, MessageId, Slot, Status},
    wire::stop::{OwedStop, Stop},
};

/// An actor remembers so many turns. To forget one can only give a copy of its stop a second turn.
const TURNS_MAX: u64 = 256;

/// The same for the stops of one actor that have one kind, scope, sender and fields. Its handler cannot tell those apart, so
/// a turn for one does for all that were given before it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Likeness(u32, u64);

impl Likeness {
    pub(crate) fn new(
        (slot, scope): (u32, Option<SetId>),
        kind: Kind,
        from: &Stopper,
        fields: &[u8],
    ) -> Self {
        // Nodes may differ on what a key can resume, so only its name counts.
        let sender = match from {
            Stopper::Actor(actor) => Some((actor, false)),
            Stopper::Alarm(actor) => Some((actor, true)),
            _ => None,
        };
        Self(slot, FxBuildHasher.hash_one((kind, scope, sender, from.key_name(), fields)))
    }

    pub(crate) fn of_stop(slot: u32, stop: &Stop) -> Self {
        Self::new((slot, stop.scope), stop.kind, &stop.from, &stop.payload)
    }

    pub(in crate::state) fn of_alarm(alarm: &Alarm) -> Option<Self> {
        let Address::Actor(to) = alarm.to else { return None };
        let from = match &alarm.sort {
            AlarmSort::Rule => &Stopper::Alarm(alarm.from),
            AlarmSort::DefaultStop => &Stopper::Nobody,
            AlarmSort::Replay { from, .. } => from,
        };
        Some(Self::new((to.slot, alarm.via.set()), alarm.kind, from, &alarm.payload))
    }
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct StopTurn {
    stop: Likeness,
    /// A hash of its message's name.
    name: Option<u64>,
    ended: Moment,
    /// Of the entry that has it.
    index: u64,
}

impl StopTurn {
    pub(crate) fn new(stop: Likeness, name: Option<(MessageId, Epoch)>, ended: Moment) -> Self {
        Self { stop, name: name.map(|it| FxBuildHasher.hash_one(it)), ended, index: 0 }
    }
}

impl Prefetch for StopTurn {
    fn prefetch(&self) {}
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Trace {
    /// It has had its turn, or is to have none, by the entry `index`.
    Settled {
        index: u64,
        is_delivered: bool,
    },
    /// It waits for its turn.
    Pending,
    /// Its handler has failed at it.
    Failed,
    /// It has been refused or missed for another cause, or its outcome is forgotten.
    Dropped,
    Nothing,
}

impl State {
    /// The alarm that is to give such a stop its turn, and close its trip.
    pub(crate) fn owed_turn(&self, stop: Likeness) -> Option<u64> {
        self.added.owed_turns.get(&stop).copied()
    }

    /// Whether the actor remembers a turn for the stop of this `name`, or for a like one that was surely later.
    pub(crate) fn has_had_turn(&self, slot: u32, stop: &Stop, name: (MessageId, Epoch), now: Moment) -> bool {
        let own = StopTurn::new(Likeness::of_stop(slot, stop), Some(name), now);
        let mut turns = self.added.stop_turns.get(&slot).into_iter().flat_map(|it| it.backwards());
        turns.any(|(_, it)| {
            it.stop == own.stop && (it.name == own.name || !sent_before(it.ended, stop.given, now))
        })
    }

    pub(in crate::state) fn note_stop_turn(&mut self, index: u64, turn: StopTurn) {
        if !self.actors.contains_key(&turn.stop.0) {
            return;
        }
        let turn = StopTurn { index, ..turn };
        let mut turns = self.added.stop_turns.edit(index, turn.stop.0);
        let end = turns.end();
        // A button that repeats its stop must not push the others out.
        if end.checked_sub(1).and_then(|last| turns.get(last)).is_some_and(|it| it.stop == turn.stop) {
            turns.replace(end - 1..end, |_, _| Some(turn));
        } else {
            turns.push(turn);
            turns.pop_while(|number, _| number + TURNS_MAX <= end);
        }
    }

    pub(crate) fn trace_of(&self, owed: &OwedStop) -> Trace {
        let inbox = self.inbox.get(&owed.id.stream).filter(|_| self.heard_epoch(owed.id) == owed.epoch);
        let Some(inbox) = inbox else { return Trace::Nothing };
        match inbox.get(owed.id.seq) {
            // That says nothing of the earlier stops that it stands for.
            Some(Slot::Done { status: Status::Refused(why), .. })
                if owed.lasted > Span::ZERO && **why == Reason::NotAMember =>
            {
                Trace::Dropped
            }
            Some(Slot::Done { status, index }) if status.settles_stop() => {
                Trace::Settled { index: *index, is_delivered: matches!(status, Status::Delivered { .. }) }
            }
            Some(Slot::Done { status: Status::Missed(why), .. })
                if matches!(**why, Reason::HandlerFailed(_)) =>
            {
                Trace::Failed
            }
            Some(slot) if !slot.is_done() => Trace::Pending,
            Some(_) => Trace::Dropped,
            None if owed.id.seq < inbox.base => {
                let name = Some(FxBuildHasher.hash_one((owed.id, owed.epoch)));
                let mut turns =
                    self.added.stop_turns.get(&owed.slot).into_iter().flat_map(|it| it.backwards());
                let turn = turns.find(|(_, it)| it.name == name);
                turn.map_or(Trace::Dropped, |(_, it)| Trace::Settled { index: it.index, is_delivered: true })
            }
            None => Trace::Nothing,
        }
    }
}
