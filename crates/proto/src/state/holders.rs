//! Who holds each actor and each set stopped, where the rules pair stops by sender or by a field.
//!
//! An actor's list says who sent each stop, with what and when. Whether one still binds is read from the rules' own
//! cells, so the list cannot disagree with the interlock that holds the actor's messages.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use super::State;
use crate::{
    ActorId, Address, ClientId, Cluster, Kind, Moment, Program, SetId, ShardId, Span,
    rules::{Mark, Rules, Subject, Tie, Ties},
    sets::{Holder, KeptStop, SetStop, Stopper},
};

/// So many resumes are remembered. To forget one can only leave something stopped.
const ACTOR_RESUMES_MAX: usize = 16;
const SET_RESUMES_MAX: usize = 256;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct ActorStop {
    /// The [digest](Mark::digest) of what it closed.
    pub holder: u64,
    /// The set whose stop it is, while the actor stays in that.
    pub set: Option<SetId>,
    /// It came while the actor was entering that set, when its resume can still pass the actor by. So it holds the
    /// actor like a member's, but does not show that the set is stopped.
    pub is_early: bool,
    pub stop: KeptStop,
}

impl ActorStop {
    /// Whether it shows that its holder has stopped this set.
    pub(crate) fn speaks_for(&self, set: SetId) -> bool {
        self.set == Some(set) && !self.is_early
    }
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct ActorResume {
    pub holder: u64,
    /// `None` if it was sent to the actor alone.
    pub set: Option<SetId>,
    pub sent: Moment,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct ActorStops {
    pub stops: Vec<ActorStop>,
    /// Each holder's latest, so that a stop which is passed on late does not undo it.
    pub resumes: Vec<ActorResume>,
    /// Its last resume left another holder's stop standing.
    pub is_partly_resumed: bool,
    /// A stop found no room in the list.
    pub is_full: bool,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct SetStops {
    pub stops: Vec<SetStop>,
    /// Each holder's latest, since news of a stop can come after that of its resume.
    pub resumes: Vec<(Holder, Moment)>,
    /// A stop found no room in the list, so nobody can say when the last has ended.
    pub is_full: bool,
}

/// Which of a shard's lists of a set's stops.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) enum StopList {
    /// In the set's primary owner: those that stand.
    Standing(SetId),
    /// Those of which the primary owner has yet to hear.
    Untold(SetId),
    /// Those under which members have left a fixed set.
    Left(SetId),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum HolderChange {
    /// It takes the place of its holder's earlier one, and keeps the time of that.
    StopActor(u32, ActorStop),
    ResumeActor {
        slot: u32,
        /// By holder and set.
        ended: Vec<(u64, Option<SetId>)>,
        resume: Option<ActorResume>,
        is_partly_resumed: bool,
        /// One of the stops that are left bars its commands now.
        is_barred: bool,
    },
    /// The actor leaves the set. Its stops are its own from now on.
    Leave(u32, SetId),
    /// Likewise.
    StopSet(StopList, SetStop),
    EndSetStop(StopList, Holder),
    ResumeSet(SetId, Holder, Moment),
    SetFull(StopList, bool),
}

impl HolderChange {
    /// No less than its encoded size.
    pub(crate) fn bytes(&self) -> usize {
        64 + match self {
            Self::StopActor(_, ActorStop { stop, .. }) | Self::StopSet(_, SetStop { stop, .. }) => {
                stop.bytes()
            }
            Self::ResumeActor { ended, .. } => 16 * ended.len(),
            _ => 0,
        }
    }
}

impl State {
    pub(crate) fn actor_stops(&self, slot: u32) -> &[ActorStop] {
        self.added.actor_stops.get(&slot).map_or(&[], |it| &it.stops)
    }

    pub(crate) fn set_stops(&self, list: StopList) -> &[SetStop] {
        self.added.set_stops.get(&list).map_or(&[], |it| &it.stops)
    }

    pub(crate) fn is_full(&self, list: StopList) -> bool {
        self.added.set_stops.get(&list).is_some_and(|it| it.is_full)
    }

    pub(super) fn apply_holder_change(&mut self, index: u64, change: &HolderChange) {
        match *change {
            HolderChange::StopActor(slot, ref new) => self.edit_actor_stops(index, slot, |all| {
                let at = all.stops.iter().position(|it| (it.holder, it.set) == (new.holder, new.set));
                let is_early = new.is_early && at.is_none_or(|at| all.stops[at].is_early);
                let new = ActorStop { is_early, ..new.clone() };
                all.is_full |= !put(&mut all.stops, at, new, |it| &mut it.stop);
            }),
            HolderChange::ResumeActor { slot, ref ended, resume, is_partly_resumed, .. } => self
                .edit_actor_stops(index, slot, |all| {
                    all.stops.retain(|it| !ended.contains(&(it.holder, it.set)));
                    all.is_partly_resumed = is_partly_resumed;
                    all.is_full &= is_partly_resumed || !all.stops.is_empty();
                    if let Some(new) = resume {
                        all.resumes.retain(|it| (it.holder, it.set) != (new.holder, new.set));
                        push_within(&mut all.resumes, new, ACTOR_RESUMES_MAX);
                    }
                }),
            HolderChange::Leave(slot, set) => self.edit_actor_stops(index, slot, |all| {
                for left in Vec::from_iter(all.stops.extract_if(.., |it| it.set == Some(set))) {
                    if all.stops.iter().all(|it| it.holder != left.holder) {
                        all.stops.push(ActorStop { set: None, is_early: false, ..left });
                    }
                }
            }),
            HolderChange::StopSet(list, ref new) => self.edit_set_stops(index, list, |all| {
                let at = all.stops.iter().position(|it| it.holder == new.holder);
                let later = |own: Moment, old: Moment| if old.lower > own.lower { old } else { own };
                let old = at.map_or(new, |at| &all.stops[at]);
                let (sent, came) = (later(new.sent, old.sent), later(new.came, old.came));
                all.is_full |=
                    !put(&mut all.stops, at, SetStop { sent, came, ..new.clone() }, |it| &mut it.stop);
            }),
            HolderChange::EndSetStop(list, holder) => {
                self.edit_set_stops(index, list, |all| all.stops.retain(|it| it.holder != holder))
            }
            HolderChange::ResumeSet(set, holder, sent) => {
                self.edit_set_stops(index, StopList::Standing(set), |all| {
                    all.resumes.retain(|it| it.0 != holder);
                    push_within(&mut all.resumes, (holder, sent), SET_RESUMES_MAX);
                })
            }
            HolderChange::SetFull(list, is_full) => {
                self.edit_set_stops(index, list, |all| all.is_full = is_full)
            }
        }
    }

    fn edit_actor_stops(&mut self, index: u64, slot: u32, edit: impl FnOnce(&mut ActorStops)) {
        let mut all = self.added.actor_stops.get(&slot).cloned().unwrap_or_default();
        edit(&mut all);
        let is_empty = all.stops.is_empty() && all.resumes.is_empty() && !all.is_partly_resumed;
        let is_kept = !is_empty && self.actors.contains_key(&slot);
        self.added.actor_stops.set(index, slot, is_kept.then_some(all));
    }

    fn edit_set_stops(&mut self, index: u64, list: StopList, edit: impl FnOnce(&mut SetStops)) {
        let mut all = self.added.set_stops.get(&list).cloned().unwrap_or_default();
        edit(&mut all);
        let is_kept = !all.stops.is_empty() || !all.resumes.is_empty() || all.is_full;
        self.added.set_stops.set(index, list, is_kept.then_some(all));
    }
}

/// Adds a stop, or puts it in the place `at` of its holder's earlier one. False if a new holder finds no room.
fn put<T>(all: &mut Vec<T>, at: Option<usize>, mut new: T, stop: fn(&mut T) -> &mut KeptStop) -> bool {
    let others = all.iter_mut().enumerate().filter(|(its, _)| Some(*its) != at).map(|(_, it)| &*stop(it));
    let fits = KeptStop::all_fit(others.chain([&*stop(&mut new)]));
    match at {
        Some(at) => {
            let old = stop(&mut all[at]).clone();
            let since = old.since.min(stop(&mut new).since);
            // The earlier one's fields pair with the same resume.
            let kept = if fits { stop(&mut new).clone() } else { old };
            *stop(&mut new) = KeptStop { since, ..kept };
            all[at] = new;
        }
        None if fits => all.push(new),
        None => return false,
    }
    true
}

fn push_within<T>(all: &mut Vec<T>, new: T, most: usize) {
    all.push(new);
    all.drain(..all.len().saturating_sub(most));
}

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

    pub(crate) fn marks(self, slot: u32, stop: &KeptStop) -> Vec<Mark> {
        let message = (stop.kind, &stop.from, &stop.payload[..]);
        self.with_subject(slot, message, |subject| self.rules.marks(self.program, subject))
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

    /// The listed stops that hold this actor now, with what they have closed.
    pub(crate) fn standing(self, slot: u32) -> impl Iterator<Item = (&'a ActorStop, Vec<Mark>)> {
        let cells = &self.state.cells;
        let all = self.state.actor_stops(slot).iter().map(move |it| (it, self.marks(slot, &it.stop)));
        all.filter(move |(stop, marks)| {
            // Its holder's resume of another set has opened the rules, and this set's has yet to come.
            let outlasts_rules = stop.set.is_some() && marks.iter().all(|it| !it.is_closed(cells));
            marks.iter().any(|it| it.binds && (outlasts_rules || it.is_closed(cells)))
        })
    }

    /// Each holder of an interlock on the whole actor, whether that binds it now or not.
    pub(crate) fn whole_marks(self, slot: u32) -> Vec<(Kind, Mark)> {
        let actor = (ActorId { shard: self.shard, slot }, self.state.actor_type(slot));
        self.rules.whole_marks(actor, self.state, &self.state.cells)
    }

    /// Those that bind it and that its list lacks: they stopped it under an earlier release, or found the list full.
    pub(crate) fn unlisted(self, slot: u32) -> Vec<(Kind, Mark)> {
        let mut all = self.whole_marks(slot);
        if !all.is_empty() {
            let listed = Vec::from_iter(self.standing(slot).flat_map(|it| it.1));
            let listed = BTreeSet::from_iter(listed.iter().map(Mark::place));
            all.retain(|(_, mark)| mark.binds && !listed.contains(&mark.place()));
        }
        all
    }

    /// Whether any holder's stop stands at this actor.
    pub(crate) fn is_held(self, slot: u32) -> bool {
        self.rules.has_any_holders()
            && (self.standing(slot).next().is_some() || self.whole_marks(slot).iter().any(|it| it.1.binds))
    }

    /// The living actors that a holder's stop may hold. Each has had a safety turn.
    pub(crate) fn candidates(self) -> impl Iterator<Item = u32> {
        let all = self.rules.has_any_holders().then(|| self.state.actors.iter()).into_iter().flatten();
        all.filter(|(_, actor)| actor.latch_version > 0).map(|(&slot, _)| slot)
    }

    /// How rules name the sender of a message that has this address.
    pub(crate) fn stopper(self, from: Address) -> Option<Stopper> {
        match self.state.true_sender(from) {
            Address::Actor(actor) => Some(Stopper::Actor(actor)),
            Address::Client { sender: crate::wire::line::DEFAULT_STOP_SENDER, .. } => Some(Stopper::Nobody),
            Address::Client { client, .. } => Some(Stopper::Key(self.state.key_name(client)?.into())),
            Address::Endpoint(_) => None,
        }
    }
}
