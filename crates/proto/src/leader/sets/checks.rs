//! A new leader checks its actors' places against the keepers, and against the files that it now runs on.
//!
//! # Why it is safe
//!
//! A restore or an edit restarts the nodes, so each shard has a new leader afterwards. A member that some roll lacks, or
//! that the warden has never known as a first member, enters the set like any joiner, and so gets its stops. Where a
//! shard has not been taking note of a set's stops, a member that is stopped is taken to be stopped by the set.

use std::collections::BTreeSet;

use super::{
    REPEAT, Sets, is_in, news, say, spec,
    warden::{self, fact, note_fact},
};
use crate::{
    ActorId, Instant, SetId, ShardId, Span,
    leader::context::{Context, View},
    sets::{Claim, Lack, SetWord},
    state::{Fact, Op, Place, SetChange, Standing},
};

/// So many candidates are in one question, and so many first members are logged in one tick.
const PART: usize = 1024;
/// A keeper may be away for long.
const REPEAT_MAX: Span = Span::secs(1);

/// A set, a shard, and a part of the asking shard's candidates.
type Question = (SetId, ShardId, u32);

#[derive(Debug, Default)]
pub(super) struct Checks {
    has_begun: bool,
    /// The sets of which this warden has yet to log the first members.
    unfounded: Vec<SetId>,
    unanswered: BTreeSet<Question>,
    repeat_at: Instant,
    repeat_after: Span,
}

impl Sets {
    pub(super) fn begin_checks(&mut self, cx: &mut Context) {
        if std::mem::replace(&mut self.checks.has_begun, true) {
            return;
        }
        let cluster = cx.host.net.cluster.clone();
        for (&set, spec) in &cluster.changing_sets {
            watch_stops(cx, set, spec.candidates_in(cx.shard));
            if spec.warden() == cx.shard && fact(cx.view(), Fact::Founded(set)).is_none() {
                self.checks.unfounded.push(set);
            }
            let parts = 0..spec.candidates_in(cx.shard).len().div_ceil(PART) as u32;
            for part in parts.filter(|&part| !claims(cx.view(), set, part).is_empty()) {
                self.checks.unanswered.extend(spec.keepers.iter().map(|&keeper| (set, keeper, part)));
            }
        }
    }

    pub(super) fn check_after_takeover(&mut self, cx: &mut Context) {
        self.begin_checks(cx);
        let (checks, now) = (&mut self.checks, cx.host.net.now());
        checks.unfounded.pop_if(|set| cx.has_log_room() && log_founders(cx, *set));
        if !checks.unanswered.is_empty() && checks.repeat_at <= now {
            checks.repeat_after = (checks.repeat_after + REPEAT).min(REPEAT_MAX);
            checks.repeat_at = now + checks.repeat_after;
            for &(set, keeper, part) in &checks.unanswered {
                say(
                    cx,
                    keeper,
                    SetWord::Check { set, from: cx.shard, part, claims: claims(cx.view(), set, part) },
                );
            }
        }
    }

    pub(super) fn hear_checked(
        &mut self,
        cx: &mut Context,
        question @ (set, ..): Question,
        lacking: Vec<Lack>,
    ) {
        if !self.checks.unanswered.remove(&question) {
            return;
        }
        for Lack { claim: asked @ Claim { slot, version, .. }, known, is_added } in lacking {
            if claim(cx.view(), set, slot) == asked && cx.state().actors.contains_key(&slot) {
                let old = cx.state().place(slot, set);
                let wanted = is_added || old.is_none_or(|old| old.wanted);
                let owed_word = old.is_some_and(|old| old.owed_word);
                let version = version.max(known).saturating_add(1);
                self.move_to(
                    cx,
                    slot,
                    Place { set, wanted, owed_word, standing: Standing::Entering, version },
                );
            }
        }
    }
}

pub(super) fn answer(cx: &mut Context, (set, from, part): Question, claims: Vec<Claim>) {
    let (view, Some(spec)) = (cx.view(), spec(cx.view(), set)) else { return };
    if spec.warden() == view.shard && fact(view, Fact::Founded(set)).is_none() {
        return;
    }
    let lack = |claim: Claim| {
        let actor = ActorId { shard: from, slot: claim.slot };
        let known = view.state.rolls.get(&(set, actor));
        let is_listed = known.map_or(spec.is_founder(actor), |known| known.left.is_none());
        let (known, is_added) = (known.map_or(0, |known| known.version), is_added(view, set, actor));
        (is_added || claim.is_in && !is_listed).then_some(Lack { claim, known, is_added })
    };
    let lacking: Vec<_> = claims.into_iter().filter_map(lack).collect();
    // It is a member already, so its stops do not wait until it has entered.
    for added in lacking.iter().filter(|lack| lack.is_added) {
        warden::recall(cx, set, ActorId { shard: from, slot: added.claim.slot });
    }
    // A deposed leader might not know of a join, but it cannot commit even nothing.
    cx.log.record(Op::Nothing);
    say(cx, from, SetWord::Checked { set, keeper: cx.shard, part, lacking });
}

/// This actor is entering the set, so from now on it stays out if it leaves.
pub(super) fn note_founder(cx: &mut Context, set: SetId, actor: ActorId) {
    if is_added(cx.view(), set, actor) {
        cx.log.record(Op::Set(SetChange::Founder(set, actor)));
    }
}

/// Whether it is a first member of which this shard, as the warden, has no note.
fn is_added(view: View, set: SetId, actor: ActorId) -> bool {
    spec(view, set).is_some_and(|spec| spec.warden() == view.shard && spec.is_founder(actor))
        && !view.state.added.founders.contains_key(&(set, actor))
}

/// True once all are logged.
fn log_founders(cx: &mut Context, set: SetId) -> bool {
    let all = spec(cx.view(), set).into_iter().flat_map(|spec| &spec.founders).copied();
    let next: Vec<_> = all.filter(|&actor| is_added(cx.view(), set, actor)).take(PART).collect();
    next.iter().for_each(|&actor| note_founder(cx, set, actor));
    if next.len() < PART {
        note_fact(cx, Fact::Founded(set), Some(cx.now));
    }
    next.len() < PART
}

fn claim(view: View, set: SetId, slot: u32) -> Claim {
    Claim {
        slot,
        version: view.state.place(slot, set).map_or(0, |it| it.version),
        is_in: is_in(view, slot, set),
    }
}

fn claims(view: View, set: SetId, part: u32) -> Vec<Claim> {
    let Some(spec) = spec(view, set) else { return Vec::new() };
    let own = spec.candidates_in(view.shard).chunks(PART).nth(part as usize).unwrap_or_default();
    let living = own.iter().filter(|actor| view.state.actors.contains_key(&actor.slot));
    let concerned = living.filter(|&&actor| spec.is_founder(actor) || is_in(view, actor.slot, set));
    concerned.map(|actor| claim(view, set, actor.slot)).collect()
}

/// Nothing was noted of a stop while the set was fixed, or while that stop was no trip.
fn watch_stops(cx: &mut Context, set: SetId, candidates: &[ActorId]) {
    let rules = cx.host.rules.clone();
    let trips = || candidates.iter().flat_map(|&actor| rules.trips().of(actor));
    let declared: BTreeSet<_> = trips().map(|spec| spec.stop).collect();
    let watched = cx.state().added.set_facts.keys().filter_map(|fact| match *fact {
        Fact::Watched(of, stop) if of == set => Some(stop),
        _ => None,
    });
    let watched: BTreeSet<_> = watched.collect();
    if watched == declared {
        return;
    }
    let stopped: BTreeSet<_> = cx.state().added.history.stops().map(|(slot, ..)| slot).collect();
    for spec in trips().filter(|spec| !watched.contains(&spec.stop) && stopped.contains(&spec.actor.slot)) {
        if is_in(cx.view(), spec.actor.slot, set) && cx.state().actors.contains_key(&spec.actor.slot) {
            news::note_stop(cx, (spec.actor.slot, set, spec.stop), None, cx.now);
        }
    }
    for &stop in watched.symmetric_difference(&declared) {
        note_fact(cx, Fact::Watched(set, stop), declared.contains(&stop).then_some(cx.now));
    }
}
