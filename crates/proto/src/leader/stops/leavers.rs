//! A stop of which no [primary owner](super::primary_owner) knows stays with its set when the members that took it leave.
//!
//! # Why it is safe
//!
//! A member leaves by an edit, by its own wish or by retiring. If it is stopped then, its shard logs
//! [`Fact::LeftStopped`] ahead of that change, and [new members](super::additions) count the fact as a stopped member.
//!
//! The set's resume does not reach those who have left. So the fact ends only once the set is seen to run: no shard of it
//! has a member that is stopped or new, and some listed member takes that stop. Such a member either was there for
//! the stop, or was stopped when it was added, so it has been resumed since.

use std::collections::{BTreeMap, BTreeSet};

use super::{
    holds::{HOLD, is_machine},
    primary_owner::{fact, note_fact},
    standing::change,
    table::{self, holder_of, holders},
};
use crate::leader::sets::{is_in, lists, say};
use crate::{
    Instant, Kind, Moment, SetId, ShardId, Span,
    history::STOP,
    leader::context::{Context, View},
    rules::digest,
    sets::{Holder, KeptStop, LeftStop, SetStop, SetWord, Stopper},
    state::{
        Chore, Fact, GuardChange, HolderChange, Op, Scope, SetChange, StopDate, StopList, StopRow, StopSort,
    },
};

const ASK_EVERY: Span = Span::secs(1);

#[derive(Debug, Default)]
pub(in crate::leader) struct Leavers {
    rounds: BTreeMap<(SetId, Kind), Round>,
    ask_at: Instant,
}

/// Asks the set's shards whether it runs. They are asked one at a time, since a set may stay stopped for good.
#[derive(Debug)]
struct Round {
    stop: LeftStop,
    unheard: Vec<ShardId>,
    has_taker: bool,
}

impl Round {
    fn ask(&self, cx: &mut Context) {
        if let Some(&to) = self.unheard.last() {
            say(cx, to, SetWord::IsRunning { stop: self.stop, from: cx.shard });
        }
    }
}

impl Leavers {
    #[inline]
    pub(in crate::leader) fn tend(&mut self, cx: &mut Context) {
        if self.ask_at <= cx.host.net.now() {
            self.ask(cx);
        }
    }

    fn ask(&mut self, cx: &mut Context) {
        self.ask_at = cx.host.net.now() + ASK_EVERY;
        for (&fact, &at) in cx.state().added.set_facts.iter() {
            if let Fact::LeftStopped(set, kind) = fact
                && self.rounds.get(&(set, kind)).is_none_or(|round| round.stop.at != at)
            {
                let unheard = lists::shards(lists::members(&cx.host.net.cluster, set).1).collect();
                self.rounds.insert(
                    (set, kind),
                    Round { stop: LeftStop { set, kind, at }, unheard, has_taker: false },
                );
            }
        }
        self.rounds.values().for_each(|round| round.ask(cx));
    }

    pub(in crate::leader) fn hear(
        &mut self,
        cx: &mut Context,
        stop: LeftStop,
        from: ShardId,
        has_taker: bool,
    ) {
        let is_awaited = |round: &&mut Round| round.stop == stop && round.unheard.last() == Some(&from);
        let Some(round) = self.rounds.get_mut(&(stop.set, stop.kind)).filter(is_awaited) else { return };
        round.unheard.pop();
        round.has_taker |= has_taker;
        round.ask(cx);
        let left = Fact::LeftStopped(stop.set, stop.kind);
        // Only an edit can bring a taker, and each edit brings a new leader, which asks again.
        if round.unheard.is_empty() && round.has_taker && fact(cx.view(), left) == Some(stop.at) {
            self.rounds.remove(&(stop.set, stop.kind));
            note_fact(cx, left, None);
            let list = StopList::Left(stop.set);
            for old in cx.state().set_stops(list).to_vec().into_iter().filter(|it| it.stop.kind == stop.kind)
            {
                cx.log.record(change(HolderChange::EndSetStop(list, old.holder)));
            }
            if cx.state().is_full(list) && cx.state().set_stops(list).is_empty() {
                cx.log.record(change(HolderChange::SetFull(list, false)));
            }
        }
    }
}

/// For a shard in which no new member waits. It stays silent while any member is stopped.
pub(in crate::leader) fn answer(cx: &mut Context, stop @ LeftStop { set, kind, .. }: LeftStop, to: ShardId) {
    let view = cx.view();
    if has_stopped_member(view, set) {
        return;
    }
    let takes = |slot| match kind {
        HOLD => is_machine(view, slot),
        _ => view.host.program.handler(view.state.actor_type(slot), kind).is_some(),
    };
    let list = view.state.added.set_lists.get(&set);
    let has_taker = lists::present(view, set).any(|slot| list.is_some_and(|it| it.has(slot)) && takes(slot));
    // A deposed leader might not know of a stop.
    cx.log.confirm_leadership();
    say(cx, to, SetWord::Running { stop, from: cx.shard, has_taker });
}

/// Whether this shard knows of a stop that the set may still be under.
pub(super) fn knows_of_stop(view: View, set: SetId) -> bool {
    let added = &view.state.added;
    let stands = |fact: &Fact| matches!(*fact, Fact::LeftStopped(of, _) | Fact::Open(of, ..) if of == set);
    has_stopped_member(view, set)
        || added.set_facts.of_stops(set).any(|(fact, _)| stands(fact))
        || !view.state.set_stops(StopList::Standing(set)).is_empty()
        || added
            .set_chores
            .keys()
            .any(|it| matches!(*it, Chore::Tell { set: of, is_stop: true, .. } if of == set))
}

/// The stops with senders that this shard knows a set to be under, and whether it may be under others too. A dynamic
/// set's trips are left to its primary owner. `None` if they are too many to list.
pub(super) fn kept_stops(view: View, set: SetId) -> Option<(Vec<KeptStop>, bool)> {
    let (stops, left) = (Stops::new(view), StopList::Left(set));
    let standing = lists::is_fixed(view, set).then_some(StopList::Standing(set));
    let lists = [left].into_iter().chain(standing).flat_map(|it| view.state.set_stops(it));
    let mut all = Vec::from_iter(lists.map(|it| (it.holder.name, it.stop.clone())));
    let mut has_others = !lists::is_fixed(view, set);
    for slot in lists::present(view, set) {
        let rows = view.state.stop_rows(slot);
        if rows.iter().any(|it| it.is_overflow) {
            return None;
        }
        let is_paired = |row: &StopRow| !holders(view).pairing(slot, row).is_empty();
        has_others |= !rows.iter().all(is_paired)
            || stops.of(slot).any(|kind| rows.iter().all(|it| it.stop.kind != kind));
        for (holder, row) in passed_on(view, set, slot) {
            if all.iter().all(|known| known.0 != Some(holder)) {
                all.push((Some(holder), row.stop.clone()));
            }
        }
    }
    let (unnamed, kept): (Vec<_>, Vec<_>) =
        all.into_iter().map(|it| it.1).partition(|it| it.from == Stopper::Nobody);
    has_others |=
        !unnamed.is_empty() || kept.is_empty() || kept.iter().any(|it| !view.host.rules.has_holders(it.kind));
    (KeptStop::all_fit(kept.iter()) && !view.state.is_full(left)).then_some((kept, has_others))
}

/// A member's rows that the set's new members must have too, each with its holder: all that may be the set's, unless its
/// primary owner keeps them.
fn passed_on(view: View<'_>, set: SetId, slot: u32) -> impl Iterator<Item = (u64, &StopRow)> {
    let rows = view.state.stop_rows(slot).iter().filter(move |row| {
        [Scope::Set(set), Scope::Unknown].contains(&row.scope)
            && (lists::is_fixed(view, set) || !table::is_trip(view, slot, row.stop.kind))
    });
    rows.map(move |row| (holder_of(view, slot, row), row))
}

fn has_stopped_member(view: View, set: SetId) -> bool {
    let stops = Stops::new(view);
    lists::present(view, set).any(|slot| stops.of(slot).next().is_some())
}

/// Call it before the change by which these actors leave the set.
pub(in crate::leader) fn note_leavers(cx: &mut Context, set: SetId, slots: impl IntoIterator<Item = u32>) {
    let slots = Vec::from_iter(slots);
    if slots.is_empty() {
        return;
    }
    let stops = Stops::new(cx.view());
    let kinds = BTreeSet::from_iter(slots.iter().flat_map(|&slot| stops.unwatched(set, slot, &[])));
    let left = Vec::from_iter(slots.iter().flat_map(|&slot| left_holders(cx.view(), set, slot)));
    kinds.into_iter().for_each(|kind| cx.log.record(left_stopped(set, kind, cx.now)));
    left.into_iter().for_each(|op| cx.log.record(op));
}

/// Adds to the changes of turns that end with their actor's retiring. One of those may itself be a stop.
pub(in crate::leader) fn note_retiring(view: View, slot: u32, ops: &mut Vec<Op>) {
    let latest = Vec::from_iter(ops.iter().filter_map(|op| match op {
        Op::Guard(GuardChange::DateStop { stop, .. }) => Some(stop.0),
        _ => None,
    }));
    for (set, _, all) in lists::sets(&view.host.net.cluster) {
        if all.binary_search(&view.actor(slot)).is_ok()
            && (lists::is_fixed(view, set) || is_in(view, slot, set))
        {
            let kinds = Stops::new(view).unwatched(set, slot, &latest);
            ops.extend(kinds.into_iter().map(|kind| left_stopped(set, kind, view.now)));
            ops.extend(left_holders(view, set, slot));
        }
    }
}

/// The changes that leave a member's stops with its set.
fn left_holders(view: View, set: SetId, slot: u32) -> Vec<Op> {
    let left = passed_on(view, set, slot).map(|(_, row)| {
        // No resume reaches this list, and the rules may no longer read the stop at this actor.
        let name = digest(&(row.stop.from.address(), &row.stop.payload));
        let holder = Holder { stop: row.stop.kind, resume: HOLD, name: Some(name) };
        SetStop { holder, stop: row.stop.clone(), sent: view.now, came: view.now }
    });
    left.map(|it| change(HolderChange::StopSet(StopList::Left(set), it))).collect()
}

fn left_stopped(set: SetId, kind: Kind, at: Moment) -> Op {
    Op::Set(SetChange::Fact { fact: Fact::LeftStopped(set, kind), at: Some(at) })
}

/// Tells which stops a shard's actors may be under.
struct Stops<'a> {
    view: View<'a>,
    /// The default stops that have yet to run, by slot.
    owed: BTreeSet<(u32, Kind)>,
}

impl<'a> Stops<'a> {
    fn new(view: View<'a>) -> Self {
        let added = &view.state.added;
        let owed = added.alarms.values().filter(|it| it.alarm.is_missed_stop());
        let owed = owed.map(|it| (it.alarm.from.slot, it.alarm.kind)).collect();
        Self { view, owed }
    }

    /// [`HOLD`] stands for one of unknown kind.
    fn of(&self, slot: u32) -> impl Iterator<Item = Kind> {
        let (view, actor) = (self.view, self.view.actor(slot));
        // A turn that had no row then may be a stop under the present file, or under a later one.
        let has_no_row = move |it: &&StopDate| match it.sort {
            StopSort::Undeclared => !is_trip_or_usual(view, slot, it.kind),
            _ => it.kind != HOLD && holders(view).resumes_of(slot, it.kind).is_none(),
        };
        let is_unknown =
            [Fact::Held(actor), Fact::UndatedStop(actor)].iter().any(|&it| fact(view, it).is_some())
                || fact(view, Fact::Restored).is_some() && is_machine(view, slot);
        (view.state.stop_rows(slot).iter().map(|it| it.stop.kind))
            .chain(view.state.stop_dates(slot).iter().filter(has_no_row).map(|it| it.kind))
            .chain(self.owed.range((slot, Kind(0))..=(slot, Kind(u32::MAX))).map(|it| it.1))
            .chain(is_unknown.then_some(HOLD))
    }

    /// Those and the `latest`, without the trips of a dynamic set, of which its primary owner knows.
    fn unwatched(&self, set: SetId, slot: u32, latest: &[Kind]) -> BTreeSet<Kind> {
        let is_trip =
            |kind| self.view.host.rules.trips().tripped_by(self.view.actor(slot), kind).next().is_some();
        let all = self.of(slot).chain(latest.iter().copied());
        all.filter(|&kind| lists::is_fixed(self.view, set) || !is_trip(kind)).collect()
    }
}

/// Whether it is the stop of one of this actor's trips, or else the usual one. Every release has noted when those end.
pub(in crate::leader) fn is_trip_or_usual(view: View, slot: u32, kind: Kind) -> bool {
    let (actor, trips) = (view.actor(slot), view.host.rules.trips());
    let handler = || view.host.program.handler(view.state.actor_type(slot), kind);
    match trips.of(actor).next() {
        Some(_) => trips.tripped_by(actor, kind).next().is_some(),
        None => kind == STOP && handler().is_some_and(|it| it.part == crate::Part::Latch),
    }
}
