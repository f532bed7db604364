//! A holder is *gone* once its key is revoked or its actor has retired. An operator may then end its stops, and free its
//! places in interlocks.
//!
//! # Why it is safe
//!
//! Only what the operator decided afterwards counts. An actor that retires by itself tells nobody, so a shard asks after
//! those that hold something there for long. Their own shard answers only what it has committed.

use std::collections::{BTreeMap, BTreeSet};

use super::primary_owner::note_fact;
use crate::leader::sets::say;
use crate::{
    ActorId, ShardId, UpperTime,
    leader::context::{Context, View},
    sets::{SetWord, Stopper},
    state::{Fact, Paired},
};

/// One question names no more actors than this.
const ASKED_MAX: usize = 4096;

/// Whether this holder was gone before a resume or an order was `decided`.
pub(in crate::leader) fn was_gone(view: View, holder: &Stopper, decided: UpperTime) -> bool {
    let by_layout =
        view.host.permits.gone_since(holder).map(|at| view.now.upper - (view.host.net.now() - at));
    let by_itself = || match *holder {
        Stopper::Actor(it) if it.shard == view.shard => {
            view.state.has_retired(it.slot).then_some(UpperTime::LONG_AGO)
        }
        Stopper::Actor(it) => view.state.added.set_facts.get(&Fact::Gone(it)).map(|at| at.upper),
        _ => None,
    };
    by_layout.or_else(by_itself).is_some_and(|since| since < decided)
}

/// The actors whose paired stops stand here.
pub(in crate::leader) fn stopping_actors(view: View<'_>) -> impl Iterator<Item = ActorId> {
    let rows = view.state.stopped_actors().flat_map(move |slot| view.state.stop_rows(slot));
    let of_sets = view.state.added.set_stops.values().flat_map(|it| &it.stops).map(|it| &it.stop);
    let all = rows.filter(|it| it.paired != Paired::No).map(|it| &it.stop).chain(of_sets);
    all.filter_map(|it| if let Stopper::Actor(actor) = it.from { Some(actor) } else { None })
}

/// Of the actors that hold something here, asks whether the `lasting` ones have retired.
pub(in crate::leader) fn ask_after(cx: &mut Context, all: &BTreeSet<ActorId>, lasting: &BTreeSet<ActorId>) {
    let facts = &cx.state().added.set_facts;
    let mut unknown = BTreeMap::<_, Vec<_>>::new();
    for actor in lasting.iter().filter(|&&it| it.shard != cx.shard && !facts.contains_key(&Fact::Gone(it))) {
        unknown.entry(actor.shard).or_default().push(actor.slot);
    }
    let ended = Vec::from_iter(
        facts.keys().copied().filter(|it| matches!(it, Fact::Gone(actor) if !all.contains(actor))),
    );
    ended.into_iter().for_each(|fact| note_fact(cx, fact, None));
    for (shard, slots) in unknown {
        for slots in slots.chunks(ASKED_MAX) {
            say(cx, shard, SetWord::HaveRetired { from: cx.shard, slots: slots.into() });
        }
    }
}

pub(in crate::leader) fn answer(cx: &mut Context, to: ShardId, slots: &[u32]) {
    let slots = Box::from_iter(slots.iter().copied().filter(|&slot| cx.state().has_retired(slot)));
    if !slots.is_empty() {
        say(cx, to, SetWord::Retired { from: cx.shard, slots });
    }
}

pub(in crate::leader) fn hear(cx: &mut Context, shard: ShardId, slots: &[u32]) {
    for fact in slots.iter().map(|&slot| Fact::Gone(ActorId { shard, slot })) {
        if !cx.state().added.set_facts.contains_key(&fact) {
            note_fact(cx, fact, Some(cx.now));
        }
    }
}
