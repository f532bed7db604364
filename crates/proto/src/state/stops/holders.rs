//! Reads who holds a kept stop, by the rules that are in the file now. So an edit pairs the stops anew.

use std::collections::BTreeSet;

use crate::state::{Paired, State, StopRow};
use crate::{
    ActorId, ClientId, Cluster, Kind, Moment, Program, SetId, ShardId, Span,
    rules::{Mark, Rules, Subject, Tie, Ties},
    sets::{KeptStop, Stopper},
};

/// A shard's state, as the rules see it when they read a kept stop.
#[derive(Debug)]
struct WithSender<'a>(&'a State, &'a Stopper);

impl Ties for WithSender<'_> {
    fn tie(&self, slot: u32, set: SetId) -> Option<Tie> {
        self.0.tie(slot, set)
    }

    fn key_name(&self, _: ClientId) -> Option<&str> {
        self.1.key_name().map(|name| &**name)
    }
}

/// Reads what the rules make of the stops that a shard keeps.
#[derive(Clone, Copy)]
pub(crate) struct Holders<'a> {
    pub shard: ShardId,
    pub state: &'a State,
    pub rules: &'a Rules,
    pub program: &'a dyn Program,
}

impl<'a> Holders<'a> {
    /// Lends `read` a message to this actor. The rules that pair stops read none of its times.
    pub(crate) fn with_subject<T>(
        self,
        slot: u32,
        (kind, from, payload): (Kind, &Stopper, &[u8]),
        read: impl FnOnce(&Subject<'_>) -> T,
    ) -> T {
        read(&Subject {
            from: from.address(),
            to: ActorId { shard: self.shard, slot },
            actor_type: self.state.actor_type(slot),
            kind,
            payload,
            sent: Moment::default(),
            deadline: Span::ZERO,
            ties: &WithSender(self.state, from),
            fields: None,
        })
    }

    fn read<T>(self, slot: u32, message: &KeptStop, read: impl FnOnce(&Subject<'_>) -> T) -> T {
        self.with_subject(slot, (message.kind, &message.from, &message.payload), read)
    }

    /// `None` if this kind has no row at that actor.
    pub(crate) fn resumes_of(self, slot: u32, stop: Kind) -> Option<Vec<Kind>> {
        let actor = (ActorId { shard: self.shard, slot }, self.state.actor_type(slot));
        self.rules.resumes_of(self.program, actor, stop)
    }

    /// Otherwise it is an ordinary `until`, against which no key locks another out.
    pub(crate) fn is_resume(self, slot: u32, kind: Kind) -> bool {
        kind == crate::history::RESUME || self.rules.resumes(ActorId { shard: self.shard, slot }, kind)
    }

    /// Whether this kind is the resume of something that the file calls a stop.
    pub(crate) fn ends_any_stop(self, slot: u32, kind: Kind) -> bool {
        let mut stops = self.rules.named_stops().filter(|&it| !self.rules.is_implied_stop(it));
        self.rules.may_resume(kind)
            && stops.any(|it| self.resumes_of(slot, it).is_some_and(|all| all.contains(&kind)))
    }

    /// What the stop closes in the rules that pair it, whether those bind the actor or not.
    pub(crate) fn pairing_marks(self, slot: u32, stop: &KeptStop) -> Vec<Mark> {
        if !self.rules.has_holders(stop.kind) || stop.from == Stopper::Unknown {
            return Vec::new();
        }
        self.read(slot, stop, |it| self.rules.pairing_marks(self.program, it))
    }

    /// Those of a row. It is empty unless one of the rules binds the actor, or did when the stop came.
    pub(crate) fn pairing(self, slot: u32, row: &StopRow) -> Vec<Mark> {
        let mut marks = self.pairing_marks(slot, &row.stop);
        if row.paired == Paired::No && marks.iter().all(|it| !it.binds) {
            marks.clear();
        }
        marks
    }

    /// The name of each key that those rules read, and its value. Each comes once.
    pub(crate) fn paired_fields(self, slot: u32, stop: &KeptStop) -> Vec<(String, String)> {
        if !self.rules.has_holders(stop.kind) || stop.from == Stopper::Unknown {
            return Vec::new();
        }
        let all = self.read(slot, stop, |it| self.rules.paired_fields(self.program, it));
        BTreeSet::from_iter(all).into_iter().collect()
    }

    pub(crate) fn closing_marks(self, slot: u32, stop: &KeptStop) -> Vec<Mark> {
        self.read(slot, stop, |it| self.rules.closing_marks(self.program, it))
    }

    pub(crate) fn opening_marks(self, slot: u32, resume: &KeptStop) -> Vec<Mark> {
        self.read(slot, resume, |it| self.rules.opening_marks(self.program, it))
    }

    /// Each holder of an interlock on the whole actor that this kind closes, as the cells have it.
    pub(crate) fn whole_marks(self, slot: u32, stop: Kind) -> Vec<Mark> {
        let actor = (ActorId { shard: self.shard, slot }, self.state.actor_type(slot));
        self.rules.whole_marks(actor, stop, (self.state, &self.state.cells))
    }

    /// What the rules of a dynamic set pair this stop or resume by: the name of each key, and its value.
    pub(crate) fn holder_in_set(
        self,
        cluster: &Cluster,
        set: SetId,
        pair: (Kind, Kind),
        message: (Kind, &Stopper, &[u8]),
    ) -> Option<Vec<(String, String)>> {
        // No key that varies depends on the target.
        let all = self.with_subject(0, message, |subject| {
            self.rules.holder_in_set(self.program, subject, pair, |target| target.is_in_set(cluster, set))
        })?;
        all.into_iter().map(|(key, value)| Some((key.name()?.into(), value))).collect()
    }

    /// Whether the rules of a dynamic set have a `paired_by` for the two.
    pub(crate) fn names_holder_in_set(self, cluster: &Cluster, set: SetId, pair: (Kind, Kind)) -> bool {
        self.rules.names_holder_in_set(pair, |target| target.is_in_set(cluster, set))
    }
}
