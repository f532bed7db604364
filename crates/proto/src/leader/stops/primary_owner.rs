//! The first of a set's owners is its *primary owner*, and knows which of its declared stops lack which resume.
//!
//! # Why it is safe
//!
//! A stop is open for each resume that some candidate pairs with it, until that resume was surely sent later. The two
//! times are compared when the second is heard of, since a full outage would later hide which came first. What an edit of
//! the trips leaves without a meaning passes to the trips that may have taken its place.
//!
//! A resume to an empty set has no turn, so it counts on the word of a shard that turned it away. That shard cannot know
//! that the set was empty, and the primary owner's roll does not say what has reached an actor that is still entering.
//! So such a resume only *lifts* a stop, which stands again if that actor's shard tells that it was offered the resume.

use std::collections::BTreeSet;

use crate::leader::sets::spec;
use crate::{
    ActorId, Kind, Moment, SetId,
    leader::context::{Context, View},
    sets::{JoinerDefault, sent_before},
    state::{Chore, Enrolment, Fact, Op, SetChange},
};

pub(in crate::leader) fn hear_of_stop(cx: &mut Context, set: SetId, stop: Kind, at: Moment) {
    if cx.host.rules.trips().is_stop(stop) != Some(true) {
        return note_fact(cx, Fact::Stopped(set, stop), Some(at));
    }
    let pairs: Vec<_> = pairs_of(cx.view(), set).filter(|pair| pair.0 == stop).collect();
    pairs.into_iter().for_each(|pair| open(cx, set, pair, at));
}

/// For one that has had a turn.
pub(in crate::leader) fn hear_of_resume(cx: &mut Context, set: SetId, resume: Kind, at: Moment) {
    let rules = cx.host.rules.clone();
    for (stop, _) in rules.trips().pairs().filter(|pair| pair.1 == resume) {
        end_stop(cx, Fact::Open(set, stop, resume), at);
        end_stop(cx, Fact::Lifted(set, stop, resume), at);
    }
    if resumed(cx.view(), set, resume).is_none_or(|known| known.upper < at.upper) {
        note_fact(cx, Fact::Resumed(set, resume), Some(at));
    }
}

/// For a resume that some shard had nobody to take.
pub(in crate::leader) fn hear_of_unheard(cx: &mut Context, set: SetId, resume: Kind, at: Moment) {
    if had_takers(cx.view(), set, resume, at) {
        return;
    }
    let rules = cx.host.rules.clone();
    for (stop, _) in rules.trips().pairs().filter(|pair| pair.1 == resume) {
        if let Some(stopped) = end_stop(cx, Fact::Open(set, stop, resume), at) {
            note_latest(cx, Fact::Lifted(set, stop, resume), stopped);
        }
    }
    if fact(cx.view(), Fact::Unheard(set, resume)).is_none_or(|known| known.upper < at.upper) {
        note_fact(cx, Fact::Unheard(set, resume), Some(at));
    }
}

/// For resumes that have reached an actor which was entering.
pub(in crate::leader) fn hear_of_offer(cx: &mut Context, set: SetId, resume: Kind, at: Moment) {
    note_latest(cx, Fact::Offered(set, resume), at);
    let may_be_same = |unheard| sent_before(unheard, at, cx.now) && sent_before(at, unheard, cx.now);
    if !fact(cx.view(), Fact::Unheard(set, resume)).is_some_and(may_be_same) {
        return;
    }
    note_fact(cx, Fact::Unheard(set, resume), None);
    let lifted = cx.state().added.set_facts.of_stops(set).filter_map(|(fact, &stopped)| match *fact {
        Fact::Lifted(of, stop, its) if (of, its) == (set, resume) => Some((stop, stopped)),
        _ => None,
    });
    for (stop, stopped) in Vec::from_iter(lifted) {
        open(cx, set, (stop, resume), stopped);
        note_fact(cx, Fact::Lifted(set, stop, resume), None);
    }
}

/// Gives the stop's time, if a resume that was sent then ends it.
fn end_stop(cx: &mut Context, stop: Fact, sent: Moment) -> Option<Moment> {
    let stopped = fact(cx.view(), stop).filter(|&stopped| !sent_before(sent, stopped, cx.now))?;
    note_fact(cx, stop, None);
    Some(stopped)
}

/// Logs an owner's news of a candidate. That replaces all that the roll says of it, so the primary owner keeps what it
/// needs.
pub(in crate::leader) fn enrol(cx: &mut Context, set: SetId, actor: ActorId, enrolment: Enrolment) {
    let is_primary_owner = spec(cx.view(), set).is_some_and(|it| it.primary_owner() == cx.shard);
    let stays = enrolment.left.is_none()
        && cx.state().rolls.get(&(set, actor)).is_none_or(|known| known.left.is_none())
        && was_member(cx.view(), set, actor, cx.now);
    if is_primary_owner {
        keep_membership(cx, set, actor);
    }
    cx.log.record(Op::Set(SetChange::Enrol { set, actor, enrolment }));
    if enrolment.left.is_none() {
        note_fact(cx, Fact::Enrolled(set, actor), Some(cx.now));
    }
    if is_primary_owner && stays && cx.host.rules.trips().of(actor).next().is_some() {
        note_fact(cx, Fact::Asked(set, actor), Some(cx.now));
    }
}

/// Notes until when this actor is known to have been a member. Call it before that knowledge is replaced.
pub(in crate::leader) fn keep_membership(cx: &mut Context, set: SetId, actor: ActorId) {
    let rules = cx.host.rules.clone();
    let until = cx.state().rolls.get(&(set, actor)).and_then(|known| known.left).unwrap_or(cx.now);
    if was_member(cx.view(), set, actor, until) {
        rules
            .trips()
            .pairs_in(set, actor)
            .for_each(|pair| note_latest(cx, Fact::Offered(set, pair.1), until));
    }
}

fn was_member(view: View, set: SetId, actor: ActorId, sent: Moment) -> bool {
    match view.state.rolls.get(&(set, actor)).map(|known| known.left) {
        None => spec(view, set).is_some_and(|it| it.is_founder(actor)),
        Some(Some(left)) => sent_before(sent, left, view.now),
        // One with a trip is no sure member before it has asked.
        Some(None) => match fact(view, Fact::Asked(set, actor)) {
            Some(asked) => sent_before(asked, sent, view.now),
            None => view.host.rules.trips().of(actor).next().is_none(),
        },
    }
}

/// Whether a resume that was sent then was for somebody. If so, only a turn makes it count.
pub(super) fn had_takers(view: View, set: SetId, resume: Kind, sent: Moment) -> bool {
    let takes_it = |actor| {
        let listed = view.host.net.cluster.actor(actor);
        listed.is_some_and(|it| view.host.program.handler(it.actor_type, resume).is_some())
    };
    fact(view, Fact::Offered(set, resume)).is_some_and(|offered| sent_before(sent, offered, view.now))
        || view
            .host
            .net
            .cluster
            .recipients(set)
            .any(|actor| was_member(view, set, actor, sent) && takes_it(actor))
}

/// The stops that a joiner must get. Members are still `held` by those, whatever the set has had.
pub(in crate::leader) fn stops_for(
    view: View,
    set: SetId,
    actor: ActorId,
    held: &BTreeSet<(Kind, Kind)>,
) -> Vec<JoinerDefault> {
    let stands =
        |pair: &(Kind, Kind)| held.contains(pair) || fact(view, Fact::Open(set, pair.0, pair.1)).is_some();
    let stops: BTreeSet<_> =
        view.host.rules.trips().pairs_in(set, actor).filter(stands).map(|it| it.0).collect();
    stops.into_iter().map(|stop| (stop, view.state.added.set_payloads.get(&(set, stop)).cloned())).collect()
}

/// When the latest of the stops came that stand for this actor.
pub(in crate::leader) fn latest_stop(view: View, set: SetId, actor: ActorId) -> Moment {
    let pairs = view.host.rules.trips().pairs_in(set, actor);
    let times = pairs.filter_map(|(stop, resume)| fact(view, Fact::Open(set, stop, resume)));
    times.max_by_key(|it| it.lower).unwrap_or(view.now)
}

/// Whether a candidate may have had this stop when it was sent, and have that `other` pair in its place now.
fn may_have_moved(view: View, set: SetId, (stop, sent): (Kind, Moment), other: (Kind, Kind)) -> bool {
    let is_edited = view.state.added.set_facts.of_stops(set).any(|(fact, &since)| {
        matches!(*fact, Fact::Takers(of, its, _) if (of, its) == (set, stop)) && may_precede(sent, since)
    });
    let has_other = |actor| view.host.rules.trips().pairs_in(set, actor).any(|own| own == other);
    is_edited && candidates(view, set).iter().any(|&it| has_other(it) && !has_stop(view, it, stop))
}

/// Unlike `sent_before`, this gives the same answer after a full outage.
fn may_precede(first: Moment, second: Moment) -> bool {
    first.upper <= second.upper || first.lower <= second.lower
}

pub(in crate::leader) fn candidates(view: View<'_>, set: SetId) -> &[ActorId] {
    spec(view, set).map_or(&[], |it| &it.candidates)
}

pub(super) fn has_stop(view: View, actor: ActorId, stop: Kind) -> bool {
    view.host.rules.trips().of(actor).any(|it| it.stop == stop)
}

/// Makes the open stops hold for the trips that are declared now. Call it before they are read or ended.
pub(in crate::leader) fn follow_edits(cx: &mut Context, set: SetId) {
    let standing = cx.state().added.set_facts.of_stops(set).filter_map(|(&fact, &at)| match fact {
        Fact::Stopped(of, stop) if of == set => Some((fact, stop, None, at)),
        Fact::Open(of, stop, resume) if of == set => Some((fact, stop, Some(resume), at)),
        _ => None,
    });
    let (standing, pairs): (Vec<_>, Vec<_>) = (standing.collect(), pairs_of(cx.view(), set).collect());
    for (old, stop, resume, at) in standing.into_iter().filter(|_| !pairs.is_empty()) {
        let is_declared = resume.is_some_and(|resume| pairs.contains(&(stop, resume)));
        let is_akin = |pair: &(Kind, Kind)| pair.0 == stop;
        // A resume from before an edit was not that of the actors whom the edit has moved to it.
        let since = |resume| {
            fact(cx.view(), Fact::Reassigned(set, resume)).filter(|&edit| may_precede(at, edit)).unwrap_or(at)
        };
        let inherits = |pair: &&(Kind, Kind)| match is_declared {
            // A pair that is not open, and has not had its resume since, is new.
            true => {
                (pair.0, Some(pair.1)) != (stop, resume)
                    && (pair.0 == stop || may_have_moved(cx.view(), set, (stop, at), **pair))
                    && resumed(cx.view(), set, pair.1).is_none_or(|it| may_precede(it, since(pair.1)))
                    && fact(cx.view(), Fact::Unheard(set, pair.1))
                        .is_none_or(|it| may_precede(it, since(pair.1)))
            }
            // Nothing says which trip has taken the place of one that is gone.
            false => resume.is_some() || is_akin(pair) || !pairs.iter().any(is_akin),
        };
        let heirs: Vec<_> = pairs.iter().filter(inherits).collect();
        for &pair in heirs {
            // Any resume that is on record was heard before the edit, when it did not end this stop.
            let heard = [resumed(cx.view(), set, pair.1), fact(cx.view(), Fact::Unheard(set, pair.1))];
            let heard = heard.into_iter().flatten().filter(|_| resume.is_some());
            let later = |at: Moment, it: Moment| Moment {
                upper: at.upper.max(it.upper),
                lower: at.lower.max(it.lower),
            };
            open(cx, set, pair, heard.fold(at, later));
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
    } else if fact(cx.view(), Fact::Unheard(set, resume)).is_some_and(|it| !sent_before(it, at, now)) {
        return note_latest(cx, Fact::Lifted(set, stop, resume), at);
    }
    let missed_it = |(fact, &asked): (&Fact, &Moment)| match *fact {
        Fact::Asked(its, actor) if its == set && sent_before(at, asked, now) => Some(actor),
        _ => None,
    };
    let facts = &cx.state().added.set_facts;
    let mut recalled: Vec<_> =
        if known.is_none() { facts.of_stops(set).filter_map(missed_it).collect() } else { Vec::new() };
    recalled.retain(|&actor| cx.host.rules.trips().pairs_in(set, actor).any(|pair| pair == (stop, resume)));
    recalled.into_iter().for_each(|actor| recall(cx, set, actor));
    note_latest(cx, Fact::Open(set, stop, resume), at);
}

fn note_latest(cx: &mut Context, what: Fact, at: Moment) {
    if fact(cx.view(), what).is_none_or(|known| known.lower < at.lower) {
        note_fact(cx, what, Some(at));
    }
}

/// Has a member given the stops that the set is under.
fn recall(cx: &mut Context, set: SetId, actor: ActorId) {
    cx.log.record(Op::Set(SetChange::Owe { chore: Chore::Recall { set, actor }, at: cx.now }));
}

/// Those that some candidate has in this set.
pub(in crate::leader) fn pairs_of(view: View<'_>, set: SetId) -> impl Iterator<Item = (Kind, Kind)> {
    let (trips, candidates) = (view.host.rules.trips(), candidates(view, set));
    let has =
        move |pair| trips.stretches(candidates).any(|it| trips.pairs_in(set, it[0]).any(|own| own == pair));
    trips.pairs().filter(move |&pair| has(pair))
}

/// Releases before 0.5.0 believed a time in the future.
fn resumed(view: View, set: SetId, resume: Kind) -> Option<Moment> {
    fact(view, Fact::Resumed(set, resume)).filter(|at| at.upper <= view.now.upper)
}

pub(in crate::leader) fn fact(view: View, fact: Fact) -> Option<Moment> {
    view.state.added.set_facts.get(&fact).copied()
}

pub(in crate::leader) fn note_fact(cx: &mut Context, fact: Fact, at: Option<Moment>) {
    cx.log.record(Op::Set(SetChange::Fact { fact, at }));
}
