//! A set's first keeper is its *warden*, and knows which of its declared stops lack which resume.
//!
//! # Why it is safe
//!
//! A stop is open for each resume that some candidate pairs with it, until that resume was surely sent later. The two
//! times are compared when the second is heard of, since a blackout would later hide which came first. What an edit of
//! the trips leaves without a meaning passes to the trips that may have taken its place.

use std::collections::BTreeSet;

use super::spec;
use crate::{
    ActorId, Kind, LowerTime, Moment, SetId, UpperTime,
    leader::context::{Context, View},
    rules::digest,
    sets::{StandingStop, sent_before},
    state::{Chore, Fact, Op, SetChange},
};

pub(super) fn hear_of_stop(cx: &mut Context, set: SetId, stop: Kind, at: Moment) {
    if cx.host.rules.trips().is_stop(stop) != Some(true) {
        return note_fact(cx, Fact::Stopped(set, stop), Some(at));
    }
    let pairs: Vec<_> = pairs_of(cx.view(), set).filter(|pair| pair.0 == stop).collect();
    pairs.into_iter().for_each(|pair| open(cx, set, pair, at));
}

pub(super) fn hear_of_resume(cx: &mut Context, set: SetId, resume: Kind, at: Moment) {
    let rules = cx.host.rules.clone();
    for (stop, _) in rules.trips().pairs().filter(|pair| pair.1 == resume) {
        let open = Fact::Open(set, stop, resume);
        if fact(cx.view(), open).is_some_and(|stopped| !sent_before(at, stopped, cx.now)) {
            note_fact(cx, open, None);
        }
    }
    if resumed(cx.view(), set, resume).is_none_or(|known| known.upper < at.upper) {
        note_fact(cx, Fact::Resumed(set, resume), Some(at));
    }
}

/// Whether a resume that was sent then was for some member. If so, only a turn makes it count.
pub(super) fn had_takers(view: View, set: SetId, resume: Kind, sent: Moment) -> bool {
    let Some(spec) = spec(view, set) else { return false };
    let was_member = |actor| match view.state.rolls.get(&(set, actor)).map(|known| known.left) {
        None => spec.is_founder(actor),
        Some(Some(left)) => sent_before(sent, left, view.now),
        // One with a trip is no sure member before it has asked.
        Some(None) => match fact(view, Fact::Asked(set, actor)) {
            Some(asked) => sent_before(asked, sent, view.now),
            None => view.host.rules.trips().of(actor).next().is_none(),
        },
    };
    let takes_it = |actor| {
        let listed = view.host.net.cluster.actor(actor);
        listed.is_some_and(|it| view.host.program.handler(it.actor_type, resume).is_some())
    };
    spec.candidates.iter().any(|&actor| was_member(actor) && takes_it(actor))
}

/// The stops that a joiner must get. Members are still `held` by those, whatever the set has had.
pub(super) fn stops_for(
    view: View,
    set: SetId,
    actor: ActorId,
    held: &BTreeSet<(Kind, Kind)>,
) -> Vec<StandingStop> {
    let stands =
        |pair: &(Kind, Kind)| held.contains(pair) || fact(view, Fact::Open(set, pair.0, pair.1)).is_some();
    let stops: BTreeSet<_> =
        view.host.rules.trips().pairs_in(set, actor).filter(stands).map(|it| it.0).collect();
    stops.into_iter().map(|stop| (stop, view.state.added.set_payloads.get(&(set, stop)).cloned())).collect()
}

/// Notes when an edit has changed who has each stop, since any of them may have been moved to another trip.
pub(super) fn note_takers(cx: &mut Context, set: SetId, has_run: bool) {
    let view = cx.view();
    let stops: BTreeSet<_> = pairs_of(view, set).map(|pair| pair.0).collect();
    let takers = |stop| Vec::from_iter(candidates(view, set).iter().filter(|&&it| has_stop(view, it, stop)));
    let facts = Vec::from_iter(stops.into_iter().map(|stop| Fact::Takers(set, stop, digest(&takers(stop)))));
    let known =
        view.state.added.set_facts.keys().filter(|it| matches!(it, Fact::Takers(of, ..) if *of == set));
    let known: Vec<_> = known.copied().collect();
    let since =
        if has_run { cx.now } else { Moment { upper: UpperTime::LONG_AGO, lower: LowerTime::LONG_AGO } };
    known.iter().filter(|it| !facts.contains(it)).for_each(|&it| note_fact(cx, it, None));
    facts.iter().filter(|it| !known.contains(it)).for_each(|&it| note_fact(cx, it, Some(since)));
}

/// Whether a candidate may have had this stop when it was sent, and have that `other` pair in its place now.
fn may_have_moved(view: View, set: SetId, (stop, sent): (Kind, Moment), other: (Kind, Kind)) -> bool {
    let is_edited = view.state.added.set_facts.iter().any(|(fact, &since)| {
        matches!(*fact, Fact::Takers(of, its, _) if (of, its) == (set, stop)) && may_precede(sent, since)
    });
    let has_other = |actor| view.host.rules.trips().pairs_in(set, actor).any(|own| own == other);
    is_edited && candidates(view, set).iter().any(|&it| has_other(it) && !has_stop(view, it, stop))
}

/// Unlike `sent_before`, this gives the same answer after a blackout.
fn may_precede(first: Moment, second: Moment) -> bool {
    first.upper <= second.upper || first.lower <= second.lower
}

fn candidates(view: View<'_>, set: SetId) -> &[ActorId] {
    spec(view, set).map_or(&[], |it| &it.candidates)
}

fn has_stop(view: View, actor: ActorId, stop: Kind) -> bool {
    view.host.rules.trips().of(actor).any(|it| it.stop == stop)
}

/// Makes the open stops hold for the trips that are declared now. Call it before they are read or ended.
pub(super) fn follow_edits(cx: &mut Context, set: SetId) {
    let standing = cx.state().added.set_facts.iter().filter_map(|(&fact, &at)| match fact {
        Fact::Stopped(of, stop) if of == set => Some((fact, stop, None, at)),
        Fact::Open(of, stop, resume) if of == set => Some((fact, stop, Some(resume), at)),
        _ => None,
    });
    let (standing, pairs): (Vec<_>, Vec<_>) = (standing.collect(), pairs_of(cx.view(), set).collect());
    for (old, stop, resume, at) in standing.into_iter().filter(|_| !pairs.is_empty()) {
        let is_declared = resume.is_some_and(|resume| pairs.contains(&(stop, resume)));
        let is_akin = |pair: &(Kind, Kind)| pair.0 == stop;
        let inherits = |pair: &&(Kind, Kind)| match is_declared {
            // A pair that is not open, and has not had its resume since, is new.
            true => {
                (pair.0 == stop || may_have_moved(cx.view(), set, (stop, at), **pair))
                    && resumed(cx.view(), set, pair.1).is_none_or(|it| may_precede(it, at))
            }
            // Nothing says which trip has taken the place of one that is gone.
            false => resume.is_some() || is_akin(pair) || !pairs.iter().any(is_akin),
        };
        let heirs: Vec<_> = pairs.iter().filter(inherits).collect();
        for &pair in heirs {
            // Any resume that is on record was heard before the edit, when it did not end this stop.
            let heard = resumed(cx.view(), set, pair.1).filter(|_| resume.is_some() && !is_declared);
            let later = |at: Moment, it: Moment| Moment {
                upper: at.upper.max(it.upper),
                lower: at.lower.max(it.lower),
            };
            open(cx, set, pair, heard.into_iter().fold(at, later));
        }
        if !is_declared {
            note_fact(cx, old, None);
        }
    }
}

fn open(cx: &mut Context, set: SetId, (stop, resume): (Kind, Kind), at: Moment) {
    let (known, now) = (fact(cx.view(), Fact::Open(set, stop, resume)), cx.now);
    if resumed(cx.view(), set, resume).is_some_and(|it| !sent_before(it, at, now)) {
        return;
    }
    let missed_it = |(fact, &asked): (&Fact, &Moment)| match *fact {
        Fact::Asked(its, actor) if its == set && sent_before(at, asked, now) => Some(actor),
        _ => None,
    };
    let facts = &cx.state().added.set_facts;
    let mut recalled: Vec<_> =
        if known.is_none() { facts.iter().filter_map(missed_it).collect() } else { Vec::new() };
    recalled.retain(|&actor| cx.host.rules.trips().pairs_in(set, actor).any(|pair| pair == (stop, resume)));
    recalled.into_iter().for_each(|actor| recall(cx, set, actor));
    if known.is_none_or(|known| known.lower < at.lower) {
        note_fact(cx, Fact::Open(set, stop, resume), Some(at));
    }
}

/// Has a member given the stops that the set is under.
fn recall(cx: &mut Context, set: SetId, actor: ActorId) {
    cx.log.record(Op::Set(SetChange::Owe { chore: Chore::Recall { set, actor }, at: cx.now }));
}

/// Those that some candidate has in this set.
pub(super) fn pairs_of(view: View<'_>, set: SetId) -> impl Iterator<Item = (Kind, Kind)> {
    let (trips, candidates) = (view.host.rules.trips(), candidates(view, set));
    trips
        .pairs()
        .filter(move |&pair| candidates.iter().any(|&it| trips.pairs_in(set, it).any(|own| own == pair)))
}

/// Releases before 0.5.0 believed a time in the future.
fn resumed(view: View, set: SetId, resume: Kind) -> Option<Moment> {
    fact(view, Fact::Resumed(set, resume)).filter(|at| at.upper <= view.now.upper)
}

pub(super) fn fact(view: View, fact: Fact) -> Option<Moment> {
    view.state.added.set_facts.get(&fact).copied()
}

pub(super) fn note_fact(cx: &mut Context, fact: Fact, at: Option<Moment>) {
    cx.log.record(Op::Set(SetChange::Fact { fact, at }));
}
