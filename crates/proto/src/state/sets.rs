//! Who is in which changing set: as an actor's own shard knows it, and as a keeper does.

pub(crate) use crate::sets::Chore;
use serde::{Deserialize, Serialize};

use super::{Event, Events, State};
use crate::{
    ActorId, ChangingSet, Kind, Moment, SetId,
    rules::{Tie, Ties},
    sets::joined_key,
    sets::sent_before,
};

/// An actor and one set. A candidate has none until it first joins or leaves.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Place {
    pub set: SetId,
    /// What the actor last asked for.
    pub wanted: bool,
    /// It has yet to be told that it has joined.
    pub owed_word: bool,
    pub standing: Standing,
    /// Orders what keepers are told.
    pub version: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) enum Standing {
    Never,
    /// It takes the set's broadcasts, but some senders may not know of it.
    Entering,
    In,
    Left {
        at: Moment,
        keepers_know: bool,
    },
}

/// A keeper's latest news of one candidate.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Enrolment {
    pub version: u64,
    /// When the keeper heard that it had left.
    pub left: Option<Moment>,
}

/// What a set's warden knows the latest time of.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) enum Fact {
    /// Only while it has had no resume.
    Stopped(SetId, Kind),
    Resumed(SetId, Kind),
    Asked(SetId, ActorId),
    /// When the last canvass began that every shard answered.
    Canvassed(SetId),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum SetChange {
    /// A turn's wish. It is no whole [`Place`], which can change while that turn is provisional.
    Want {
        slot: u32,
        set: SetId,
        wanted: bool,
        founder: bool,
    },
    Place {
        slot: u32,
        place: Place,
    },
    Enrol {
        set: SetId,
        actor: ActorId,
        enrolment: Enrolment,
    },
    /// A turn leaves these sets and joins none. It comes before that turn's other changes.
    CallOff {
        slot: u32,
        sets: Vec<SetId>,
    },
    /// It is merged with what is owed already.
    Owe {
        chore: Chore,
        at: Moment,
    },
    Done(Chore),
    Fact {
        fact: Fact,
        at: Option<Moment>,
    },
}

impl Ties for State {
    fn key_name(&self, client: crate::ClientId) -> Option<&str> {
        self.added.rulebook.names.get(&client).map(|name| &**name)
    }

    fn tie(&self, slot: u32, set: SetId) -> Option<Tie> {
        self.place(slot, set).map(|place| match place.standing {
            Standing::Never => Tie::Stranger,
            Standing::Entering | Standing::In => Tie::Member,
            Standing::Left { .. } => Tie::Former,
        })
    }
}

impl State {
    pub(crate) fn place(&self, slot: u32, set: SetId) -> Option<Place> {
        self.places.get(&slot)?.iter().find(|place| place.set == set).copied()
    }

    /// Whether an actor counts as a member for a message. `times` are when that was sent, and the present. Without
    /// them, a former member counts.
    pub(crate) fn is_member(
        &self,
        actor: ActorId,
        set: SetId,
        spec: Option<&ChangingSet>,
        times: Option<(Moment, Moment)>,
    ) -> bool {
        match self.place(actor.slot, set).map(|place| place.standing) {
            None => spec.is_some_and(|spec| spec.is_founder(actor)),
            Some(Standing::Never) => false,
            Some(Standing::Entering | Standing::In) => true,
            Some(Standing::Left { at, .. }) => times.is_none_or(|(sent, now)| sent_before(sent, at, now)),
        }
    }

    pub(super) fn apply_set_change(&mut self, index: u64, change: &SetChange, events: &mut Events<'_>) {
        match *change {
            SetChange::Want { slot, set, wanted, founder } => {
                let first = (if founder { Standing::In } else { Standing::Never }, 0);
                let (standing, version) =
                    self.place(slot, set).map_or(first, |old| (old.standing, old.version));
                self.set_place(index, slot, Place { set, wanted, owed_word: wanted, standing, version });
                events.emit(|| Event::Restless { slot });
            }
            SetChange::CallOff { slot, ref sets } => self.call_off(index, slot, sets),
            SetChange::Place { slot, place } => self.set_place(index, slot, place),
            SetChange::Enrol { set, actor, enrolment } => {
                self.rolls.set(index, (set, actor), Some(enrolment));
                // It asks again if it joins again.
                self.added.set_facts.set(index, Fact::Asked(set, actor), None);
            }
            SetChange::Owe { chore, at } => {
                let old = self.added.set_chores.get(&chore).copied().unwrap_or(at);
                // Several stops count as one that lasted from the first to the last.
                let is_stop = matches!(chore, Chore::Tell { is_stop: true, .. });
                let upper = if is_stop { old.upper.min(at.upper) } else { old.upper.max(at.upper) };
                self.added.set_chores.set(
                    index,
                    chore,
                    Some(Moment { upper, lower: old.lower.max(at.lower) }),
                );
            }
            SetChange::Done(chore) => self.added.set_chores.set(index, chore, None),
            SetChange::Fact { fact, at } => self.added.set_facts.set(index, fact, at),
        }
    }

    /// Whether the actor has asked to join, and its `joined` turn has yet to count.
    pub(crate) fn is_joining(&self, slot: u32, place: &Place) -> bool {
        let is_untold = || place.owed_word || self.timers.get(&(slot, joined_key(place.set))).is_some();
        place.wanted && (place.standing != Standing::In || is_untold())
    }

    /// A leave that waits for joins is part of a crossing. If all of those are called off, so is the leave.
    fn call_off(&mut self, index: u64, slot: u32, sets: &[SetId]) {
        let places = self.places.get(&slot).cloned().unwrap_or_default();
        let joins: Vec<_> = places.iter().filter(|place| self.is_joining(slot, place)).collect();
        if !joins.is_empty() && joins.iter().all(|join| sets.contains(&join.set)) {
            for place in places.iter().filter(|place| !place.wanted && place.standing == Standing::In) {
                self.set_place(index, slot, Place { wanted: true, ..*place });
            }
        }
    }

    fn set_place(&mut self, index: u64, slot: u32, place: Place) {
        let others = self.places.get(&slot).into_iter().flatten().filter(|other| other.set != place.set);
        self.places.set(index, slot, Some(others.copied().chain([place]).collect()));
    }
}
