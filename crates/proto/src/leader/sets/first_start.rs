//! A warden in a shard that starts for the first time finds out whether its set has come with an edit.
//!
//! # Why it is safe
//!
//! Shards are only appended, so the first has run on the cluster's first files, and has noted since when it knows each
//! set's stops. Until it has answered, or the set has been resumed, the warden answers no member and no joiner. The
//! files may be edited before that, so both note the members that they began with.

use super::{
    news, say, spec,
    warden::{self, fact, note_fact},
};
use crate::{
    Moment, SetId, ShardId,
    leader::context::{Context, View},
    name_hash,
    sets::SetWord,
    state::{Fact, Op},
};

pub(super) const ELDEST: ShardId = ShardId(0);

pub(super) fn ask(cx: &mut Context, set: SetId) {
    say(cx, ELDEST, SetWord::AskOrigin { set, from: cx.shard });
}

pub(super) fn answer(cx: &mut Context, set: SetId, to: ShardId) {
    let started = fact(cx.view(), Fact::Started);
    let is_later = |since: Moment| started.is_some_and(|it| since != it && since.lower >= it.lower);
    let is_edit = watched_since(cx.view(), set).any(is_later) || have_members_changed(cx.view(), set);
    // A deposed leader might have noted other times, but it cannot commit even nothing.
    cx.log.record(Op::Nothing);
    say(cx, to, SetWord::Origin { set, is_edit });
}

/// For each of the set's stops.
pub(super) fn watched_since(view: View<'_>, set: SetId) -> impl Iterator<Item = Moment> {
    let facts = view.state.added.set_facts.iter();
    facts.filter(move |(fact, _)| matches!(fact, Fact::Watched(of, _) if *of == set)).map(|(_, &at)| at)
}

/// Whether a stop from before the warden's first start could still stand.
pub(super) fn matters(view: View, set: SetId) -> bool {
    warden::pairs_of(view, set).any(|(_, resume)| fact(view, Fact::Resumed(set, resume)).is_none())
}

pub(super) fn members(view: View, set: SetId) -> Fact {
    let members = spec(view, set).into_iter().flat_map(|spec| &spec.founders);
    let names: Vec<_> = members.map(|actor| format!("{}/{}", actor.shard.0, actor.slot)).collect();
    Fact::FirstMembers(set, name_hash(&names.join(",")))
}

pub(super) fn have_members_changed(view: View, set: SetId) -> bool {
    let is_noted = |fact: &&Fact| matches!(fact, Fact::FirstMembers(of, _) if *of == set);
    view.state.added.set_facts.keys().find(is_noted).is_some_and(|&noted| noted != members(view, set))
}

/// The set counts as stopped, and each of its members as added.
pub(super) fn note_edit(cx: &mut Context, set: SetId) {
    for (stop, _) in warden::pairs_of(cx.view(), set).collect::<Vec<_>>() {
        news::assume_stop(cx, set, stop);
    }
    note_fact(cx, Fact::Founded(set), Some(cx.now));
}
