//! The [restart hold](super::restarted) of a dynamic set's primary owner also holds the set's members in other shards, its
//! *visitors*. An operator checks a place, and a machine that has crossed into it still lives on its old servers.
//!
//! # Why it is safe
//!
//! A shard logs [`Fact::OwnerHeld`] for every owner when it restarts, and for one owner when that tells of its hold. The
//! owner tells until a question quotes that hold, and a question leaves only once the fact is committed.
//!
//! The fact ends only by an owner's answer that it holds nothing. The answer quotes the fact's time, which each new hold
//! moves. So an answer that is delayed ends no later hold.

use std::collections::{BTreeMap, BTreeSet};

use super::{
    holds,
    primary_owner::{fact, note_fact},
    restarted,
};
use crate::leader::sets::{REPEAT, is_in, say, spec};
use crate::{
    EndpointId, Instant, LowerTime, Moment, SetId, ShardId, Span,
    leader::{
        context::{Context, View},
        gateways,
    },
    sets::{HoldWord, SetWord},
    state::{Fact, State},
};

/// A hold may stand for hours, and a shard may be away for as long.
const REPEAT_MAX: Span = Span::secs(1);
/// After a power cut all shards speak at once, and each word may need a new session.
const SAID_AT_ONCE_MAX: usize = 16;

#[derive(Debug, Default)]
pub(in crate::leader) struct Visitors {
    /// When this shard's own hold began.
    hold: Option<LowerTime>,
    /// The shards that have yet to quote it.
    untold: BTreeMap<ShardId, Repeat>,
    /// The shards that wait for its end, each with the time to quote.
    askers: BTreeMap<ShardId, Moment>,
    /// The owners that may be held, as of this [`Fact::AnyOwnerHeld`].
    awaited: BTreeMap<ShardId, Awaited>,
    awaited_as_of: Option<Moment>,
}

#[derive(Debug, Default)]
struct Awaited {
    /// The hold that it has told of.
    heard: Option<LowerTime>,
    repeat: Repeat,
}

#[derive(Debug)]
struct Repeat {
    at: Instant,
    gap: Span,
}

impl Default for Repeat {
    fn default() -> Self {
        Self { at: Instant::LONG_AGO, gap: Span::ZERO }
    }
}

impl Repeat {
    fn take_turn(&mut self, now: Instant) -> bool {
        let is_due = self.at <= now;
        if is_due {
            self.gap = (self.gap + REPEAT).min(REPEAT_MAX);
            self.at = now + self.gap;
        }
        is_due
    }
}

impl Visitors {
    /// A resting leader still ticks for its heartbeats, which is often enough for questions that are only repeats.
    pub(in crate::leader) fn is_idle(&self, state: &State) -> bool {
        self.untold.is_empty()
            && self.hold == restarted::restarted_at(state)
            && self.awaited.values().all(|it| it.repeat.gap == REPEAT_MAX)
    }

    /// Call it on each tick.
    pub(in crate::leader) fn tend(&mut self, cx: &mut Context) {
        self.follow_own_hold(cx);
        let any = fact(cx.view(), Fact::AnyOwnerHeld);
        if std::mem::replace(&mut self.awaited_as_of, any) != any {
            held_owners(cx.state()).for_each(|owner| _ = self.awaited.entry(owner).or_default());
        }
        let (now, me) = (cx.host.net.now(), cx.shard);
        let tell = |(&shard, repeat): (&ShardId, &mut Repeat)| {
            let began = self.hold.filter(|_| repeat.take_turn(now))?;
            Some((shard, HoldWord::Holding { owner: me, began }))
        };
        let ask = |(&owner, awaited): (&ShardId, &mut Awaited)| {
            let since = fact(cx.view(), Fact::OwnerHeld(owner)).filter(|_| awaited.repeat.take_turn(now))?;
            Some((owner, HoldWord::IsHolding { from: me, since, heard: awaited.heard }))
        };
        let words = self.untold.iter_mut().filter_map(tell).chain(self.awaited.iter_mut().filter_map(ask));
        for (shard, word) in Vec::from_iter(words.take(SAID_AT_ONCE_MAX)) {
            say(cx, shard, SetWord::Hold(word));
        }
    }

    fn follow_own_hold(&mut self, cx: &mut Context) {
        let hold = restarted::restarted_at(cx.state());
        if std::mem::replace(&mut self.hold, hold) == hold {
            return;
        }
        self.untold.clear();
        if hold.is_none() {
            return std::mem::take(&mut self.askers).into_iter().for_each(|(to, since)| free(cx, to, since));
        }
        let sets = cx.host.net.cluster.dynamic_sets.values().filter(|it| it.primary_owner() == cx.shard);
        let shards = sets.flat_map(|it| crate::leader::sets::lists::shards(&it.candidates));
        self.untold.extend(shards.filter(|&it| it != cx.shard).map(|it| (it, Repeat::default())));
    }

    pub(in crate::leader) fn hear(&mut self, cx: &mut Context, word: HoldWord) {
        self.follow_own_hold(cx);
        match word {
            HoldWord::Holding { owner, began } => {
                let earlier =
                    self.awaited.insert(owner, Awaited { heard: Some(began), ..Awaited::default() });
                let was_held = fact(cx.view(), Fact::OwnerHeld(owner)).is_some();
                if earlier.is_none_or(|it| it.heard != Some(began)) {
                    note_held(cx, owner);
                }
                if !was_held {
                    members_of(cx.view(), owner).into_iter().for_each(|slot| brake(cx, slot));
                    holds::warn_shared_gateways(cx);
                }
            }
            HoldWord::IsHolding { from, since, .. } if self.hold.is_none() => free(cx, from, since),
            HoldWord::IsHolding { from, since, heard } => {
                self.askers.insert(from, since);
                if heard == self.hold {
                    self.untold.remove(&from);
                }
            }
            HoldWord::Free { owner, since } if fact(cx.view(), Fact::OwnerHeld(owner)) == Some(since) => {
                note_fact(cx, Fact::OwnerHeld(owner), None);
                self.awaited.remove(&owner);
                if self.awaited.is_empty() && held_owners(cx.state()).next().is_none() {
                    note_fact(cx, Fact::AnyOwnerHeld, None);
                }
            }
            HoldWord::Free { .. } => {}
        }
    }
}

fn free(cx: &mut Context, to: ShardId, since: Moment) {
    // A deposed leader might not know of a restart.
    cx.log.confirm_leadership();
    say(cx, to, SetWord::Hold(HoldWord::Free { owner: cx.shard, since }));
}

/// A shard that has restarted cannot know which owners have restarted with it.
pub(super) fn doubt_owners(cx: &mut Context) {
    let cluster = cx.host.net.cluster.clone();
    let sets = cluster.dynamic_sets.values().filter(|it| !it.candidates_in(cx.shard).is_empty());
    let owners =
        sets.map(|it| it.primary_owner()).filter(|&it| it != cx.shard && !cluster.endpoints.is_empty());
    BTreeSet::from_iter(owners).into_iter().for_each(|owner| note_held(cx, owner));
}

fn note_held(cx: &mut Context, owner: ShardId) {
    note_fact(cx, Fact::AnyOwnerHeld, Some(cx.now));
    note_fact(cx, Fact::OwnerHeld(owner), Some(cx.now));
}

fn held_owners(state: &State) -> impl Iterator<Item = ShardId> {
    state
        .added
        .set_facts
        .keys()
        .filter_map(|it| if let Fact::OwnerHeld(owner) = *it { Some(owner) } else { None })
}

fn members_of(view: View, owner: ShardId) -> BTreeSet<u32> {
    let sets = view.host.net.cluster.dynamic_sets.iter().filter(|(_, spec)| spec.primary_owner() == owner);
    let candidates =
        sets.flat_map(|(&set, spec)| spec.candidates_in(view.shard).iter().map(move |it| (it.slot, set)));
    candidates.filter(|&(slot, set)| is_in(view, slot, set)).map(|(slot, _)| slot).collect()
}

/// A machine with no trip can join a set whose owner is held.
pub(in crate::leader) fn brake_joiner(cx: &mut Context, slot: u32, set: SetId) {
    if spec(cx.view(), set).is_some_and(|it| fact(cx.view(), Fact::OwnerHeld(it.primary_owner())).is_some()) {
        brake(cx, slot);
        holds::warn_shared_gateways(cx);
    }
}

fn brake(cx: &mut Context, slot: u32) {
    for line in gateways::lines_of(cx.view(), slot) {
        if cx.state().actors.contains_key(&slot) && restarted::moves_machine(cx.view(), line) {
            gateways::brake_for_hold(cx, line);
        }
    }
}

/// Whether this is the own endpoint of a visitor of this shard that is held.
pub(super) fn holds_own_endpoint(view: View, endpoint: EndpointId) -> bool {
    let owner = view.host.net.cluster.endpoints.get(endpoint.0 as usize).and_then(|spec| spec.actor);
    owner.is_some_and(|it| it.shard == view.shard && view.state.is_held_visitor(&view.host.net.cluster, it))
}
