//! The trips that a rules file declares.

use std::collections::BTreeSet;

use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

use crate::{ActorId, Blob, EndpointId, Kind};

/// A safety message that also goes straight to an endpoint, which only this actor commands.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct TripSpec {
    pub actor: ActorId,
    pub endpoint: EndpointId,
    pub stop: Kind,
    /// The stop that a gateway asks for when the one that tripped it did not count.
    pub default: Blob,
    pub resume: Kind,
}

#[derive(Clone, Debug, Default, PartialEq)]
pub struct Trips {
    by_actor: FxHashMap<ActorId, Vec<TripSpec>>,
    /// Each stop and its resume, whatever the actor.
    pairs: BTreeSet<(Kind, Kind)>,
}

impl FromIterator<TripSpec> for Trips {
    /// Of two for the same actor, endpoint and stop, the later holds.
    fn from_iter<I: IntoIterator<Item = TripSpec>>(specs: I) -> Self {
        let mut by_actor: FxHashMap<_, Vec<TripSpec>> = FxHashMap::default();
        for spec in specs {
            let own = by_actor.entry(spec.actor).or_default();
            own.retain(|other| (other.endpoint, other.stop) != (spec.endpoint, spec.stop));
            own.push(spec);
        }
        Self { pairs: by_actor.values().flatten().map(|spec| (spec.stop, spec.resume)).collect(), by_actor }
    }
}

impl Trips {
    pub fn iter(&self) -> impl Iterator<Item = &TripSpec> {
        self.by_actor.values().flatten()
    }

    pub(crate) fn pairs(&self) -> impl Iterator<Item = (Kind, Kind)> {
        self.pairs.iter().copied()
    }

    /// Whether it is some actor's stop, or else a resume. `None` if it is neither.
    pub(crate) fn is_stop(&self, kind: Kind) -> Option<bool> {
        self.pairs()
            .filter(|&(stop, resume)| kind == stop || kind == resume)
            .map(|(stop, _)| kind == stop)
            .max()
    }

    pub(crate) fn of(&self, actor: ActorId) -> impl Iterator<Item = &TripSpec> {
        self.by_actor.get(&actor).into_iter().flatten()
    }

    pub(crate) fn tripped_by(&self, actor: ActorId, kind: Kind) -> impl Iterator<Item = &TripSpec> {
        self.of(actor).filter(move |spec| spec.stop == kind)
    }

    pub(crate) fn is_resume(&self, actor: ActorId, kind: Kind) -> bool {
        self.of(actor).any(|spec| spec.resume == kind)
    }
}
