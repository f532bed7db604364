//! The trips that a rules file declares.

use std::collections::{BTreeMap, BTreeSet};

use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

use crate::{ActorId, ActorType, Blob, EndpointId, FIRST_SPAWNED_SLOT, Kind, SetId};

/// A safety message that also goes straight to an endpoint, which only this actor commands.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct TripSpec {
    pub actor: ActorId,
    pub endpoint: EndpointId,
    pub stop: Kind,
    /// The stop that a gateway asks for when the one that tripped it did not count.
    pub default: Blob,
    /// The file gives the fields of that stop.
    pub has_default: bool,
    pub resume: Kind,
    /// The dynamic sets through which its scope names the actor, unless that names it outright.
    pub sets: Vec<SetId>,
    /// The fixed sets in its scope that the actor is in.
    pub fixed_sets: Vec<SetId>,
}

#[derive(Clone, Debug, Default, PartialEq)]
pub struct Trips {
    by_actor: FxHashMap<ActorId, Vec<TripSpec>>,
    /// The actors whose trips are unlike those of the slot before, in order.
    bounds: Vec<ActorId>,
    /// Each stop and its resume, whatever the actor.
    pairs: BTreeSet<(Kind, Kind)>,
    /// The [marks](mark) of those stops.
    stop_marks: u64,
    /// The stops for which some set may have no default of its own.
    without_default: BTreeSet<Kind>,
    /// The stops of the types that can be spawned, each with its resume and its default's fields. A spawned actor has no
    /// endpoint of its own, and so no [`TripSpec`].
    spawned: BTreeMap<(ActorType, Kind), (Kind, Blob)>,
}

/// One of 64 bits.
fn mark(kind: Kind) -> u64 {
    1 << (kind.0 % u64::BITS)
}

/// Whether two actors have the same stops and resumes in every set.
fn are_alike(one: &[TripSpec], other: &[TripSpec]) -> bool {
    let shape = |all: &[TripSpec], at: usize| {
        (all[at].stop, all[at].resume, all.iter().position(|it| it.endpoint == all[at].endpoint))
    };
    one.len() == other.len()
        && (0..one.len()).all(|at| {
            shape(one, at) == shape(other, at)
                && (&one[at].sets, &one[at].fixed_sets) == (&other[at].sets, &other[at].fixed_sets)
        })
}

impl FromIterator<TripSpec> for Trips {
    /// Of two for the same actor, endpoint, stop and sets, the later holds.
    fn from_iter<I: IntoIterator<Item = TripSpec>>(specs: I) -> Self {
        let mut by_actor: FxHashMap<_, Vec<TripSpec>> = FxHashMap::default();
        for spec in specs {
            let own = by_actor.entry(spec.actor).or_default();
            own.retain(|other| {
                (other.endpoint, other.stop, &other.sets, &other.fixed_sets)
                    != (spec.endpoint, spec.stop, &spec.sets, &spec.fixed_sets)
            });
            own.push(spec);
        }
        let all = || by_actor.values().flatten();
        let without_default =
            all().filter(|it| !it.has_default || !it.sets.is_empty()).map(|it| it.stop).collect();
        let pairs = all().map(|spec| (spec.stop, spec.resume)).collect();
        let stop_marks = all().fold(0, |marks, spec| marks | mark(spec.stop));
        let of = |actor| by_actor.get(&actor).map_or(&[][..], Vec::as_slice);
        let is_bound =
            |&it: &ActorId| it.slot > 0 && !are_alike(of(it), of(ActorId { slot: it.slot - 1, ..it }));
        let near = by_actor.keys().flat_map(|&it| [it, ActorId { slot: it.slot.saturating_add(1), ..it }]);
        let bounds = BTreeSet::from_iter(near.filter(is_bound)).into_iter().collect();
        Self { bounds, pairs, stop_marks, without_default, by_actor, spawned: BTreeMap::new() }
    }
}

impl Trips {
    pub fn with_spawned(self, spawned: BTreeMap<(ActorType, Kind), (Kind, Blob)>) -> Self {
        Self { spawned, ..self }
    }

    pub fn stops_spawned(&self, actor_type: ActorType, kind: Kind) -> bool {
        self.spawned.contains_key(&(actor_type, kind))
    }

    /// The stops and resumes of the trips that may cover this actor if it is a spawned one, whatever its type.
    #[inline]
    pub fn spawned_pairs(&self, actor: ActorId) -> impl Iterator<Item = (Kind, Kind)> {
        let all = (actor.slot >= FIRST_SPAWNED_SLOT).then_some(&self.spawned).into_iter().flatten();
        all.map(|(&(_, stop), &(resume, _))| (stop, resume))
    }

    /// The fields of an actor's default stop in a set. `None` if that kind is no trip's stop for it, listed or spawned.
    pub fn default_of(
        &self,
        (actor, actor_type): (ActorId, ActorType),
        stop: Kind,
        set: Option<SetId>,
    ) -> Option<&Blob> {
        match actor.slot >= FIRST_SPAWNED_SLOT {
            true => Some(&self.spawned.get(&(actor_type, stop))?.1),
            false => Some(&self.in_set((actor, None), stop, |it| Some(it) == set)?.default),
        }
    }

    pub fn iter(&self) -> impl Iterator<Item = &TripSpec> {
        self.by_actor.values().flatten()
    }

    pub fn pairs(&self) -> impl Iterator<Item = (Kind, Kind)> {
        self.pairs.iter().copied()
    }

    /// Those that some actor pairs with this stop.
    pub fn resumes_of(&self, stop: Kind) -> impl Iterator<Item = Kind> {
        self.pairs().filter(move |pair| pair.0 == stop).map(|pair| pair.1)
    }

    /// Whether it is some actor's stop, or else a resume. `None` if it is neither.
    pub fn is_stop(&self, kind: Kind) -> Option<bool> {
        self.pairs()
            .filter(|&(stop, resume)| kind == stop || kind == resume)
            .map(|(stop, _)| kind == stop)
            .max()
    }

    /// Whether a joiner may have to be given the fields of the set's own stop.
    pub fn lacks_default(&self, stop: Kind) -> bool {
        self.without_default.contains(&stop)
    }

    pub fn of(&self, actor: ActorId) -> impl Iterator<Item = &TripSpec> {
        self.by_actor.get(&actor).into_iter().flatten()
    }

    /// Asked for every turn, so most kinds are ruled out with no look at the actor.
    #[inline]
    pub fn is_tripped_by(&self, actor: ActorId, kind: Kind) -> bool {
        self.stop_marks & mark(kind) != 0 && self.of(actor).any(|spec| spec.stop == kind)
    }

    /// One for each endpoint.
    pub fn tripped_by(&self, actor: ActorId, kind: Kind) -> impl Iterator<Item = &TripSpec> {
        let all = move || self.of(actor).filter(move |spec| spec.stop == kind);
        let is_last = move |at: usize, endpoint| all().skip(at + 1).all(|later| later.endpoint != endpoint);
        all().enumerate().filter(move |(at, spec)| is_last(*at, spec.endpoint)).map(|(_, spec)| spec)
    }

    /// The trip that says what this stop is in the chosen sets: their own, or else the last for no dynamic set, or else any.
    pub fn in_set(
        &self,
        (actor, endpoint): (ActorId, Option<EndpointId>),
        stop: Kind,
        is_chosen: impl Fn(SetId) -> bool,
    ) -> Option<&TripSpec> {
        let all =
            self.of(actor).filter(|it| it.stop == stop && endpoint.is_none_or(|own| own == it.endpoint));
        all.max_by_key(|spec| {
            (spec.sets.iter().chain(&spec.fixed_sets).any(|&set| is_chosen(set)), spec.sets.is_empty())
        })
    }

    /// Whether each of two sets has its own default for this stop, so that the actor's latch has a flag for each.
    pub fn tell_apart(&self, actor: ActorId, stop: Kind, sets: (SetId, SetId)) -> bool {
        let default = |set| {
            let is_its_own = |it: &&TripSpec| it.sets.contains(&set) || it.fixed_sets.contains(&set);
            self.in_set((actor, None), stop, |it| it == set).filter(is_its_own).map(|it| &it.default)
        };
        default(sets.0).zip(default(sets.1)).is_some_and(|(one, other)| one != other)
    }

    /// Splits a sorted list into stretches of one shard's actors that have the same [pairs](Self::pairs_in) in every set.
    pub fn stretches<'a>(&'a self, actors: &'a [ActorId]) -> impl Iterator<Item = &'a [ActorId]> {
        crate::cluster::sorted::split(actors, |rest| {
            let bound = self.bounds.get(self.bounds.partition_point(|&it| it <= rest[0]));
            rest.partition_point(|it| it.shard == rest[0].shard && bound.is_none_or(|bound| it < bound))
        })
    }

    /// An actor's stops, each with the resume that ends it in this set.
    pub fn pairs_in(&self, set: SetId, actor: ActorId) -> impl Iterator<Item = (Kind, Kind)> {
        let holds = move |spec: &&TripSpec| {
            self.in_set((actor, Some(spec.endpoint)), spec.stop, |it| it == set) == Some(spec)
        };
        self.of(actor).filter(holds).map(|spec| (spec.stop, spec.resume))
    }

    pub fn is_resume(&self, actor: ActorId, kind: Kind) -> bool {
        self.of(actor).any(|spec| spec.resume == kind)
    }
}

/// What stops and resumes an actor that has no trips.
pub const STOP: Kind = Kind(crate::name_hash("stop"));
pub const RESUME: Kind = Kind(crate::name_hash("resume"));
