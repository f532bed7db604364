//! A reading of every constraint that shares nothing with the runtime's: it looks at the whole
//! history of turns, in true time.

use std::collections::BTreeMap;

use tidegate_proto::{JOINED, Span, name_hash};

use crate::{
    spec::{Shape, Spec},
    stage::{ALARM, JOIN, LEAVE, Run, founds},
};

/// How far the runtime's view of a turn on another node may be from the truth, when all is well.
const DOUBT: Span = Span::millis(10);

pub(crate) struct History<'a> {
    /// By their start.
    pub(crate) runs: &'a [Run],
    /// When each message was sent, by its note.
    pub(crate) sent: &'a [Span],
}

/// Whether the run's actor was in each zone: surely from its `joined` turn until it asked to leave, and
/// surely not before it asked to join. By `calm`, every actor is where it wants to be.
/// One that calls off a crossing stays in the zone that it was waiting to leave.
pub(crate) fn whereabouts(runs: &[Run], run: &Run, calm: Span) -> [Option<bool>; 2] {
    let mut wanted = [0, 1].map(|zone| Some(founds(zone, run.actor)));
    let (mut sure, mut joining, mut waits_to_leave) = ([true; 2], [false; 2], [false; 2]);
    for step in runs.iter().filter(|step| step.actor == run.actor && step.started < run.started) {
        let (zone, other) = (step.key as usize % 2, 1 - step.key as usize % 2);
        if step.kind == JOINED {
            (sure[zone], joining[zone], waits_to_leave[other]) = (wanted[zone] == Some(true), false, false);
        } else if [JOIN, LEAVE].map(name_hash).contains(&step.kind.0) {
            let joins = step.kind.0 == name_hash(JOIN);
            if !joins && joining[zone] && wanted[other] == Some(false) && !sure[other] {
                // A leave that was asked before the join may have been carried out by then.
                sure[other] = std::mem::take(&mut waits_to_leave[other]);
                wanted[other] = sure[other].then_some(true);
            }
            let is_inside = waits_to_leave[zone] || sure[zone] && wanted[zone] == Some(true);
            waits_to_leave[zone] = !joins && is_inside && joining[other];
            sure[zone] &= wanted[zone] == Some(joins);
            (wanted[zone], joining[zone]) = (Some(joins), joins);
        }
    }
    [0, 1].map(|zone| wanted[zone].filter(|_| sure[zone] || run.started >= calm))
}

/// A history, with a way to read the turns of actors that were on their way into or out of a scope.
#[derive(Clone, Copy)]
struct Reading<'a> {
    runs: &'a [Run],
    sent: &'a [Span],
    /// Whether such a turn counts if it permits and not if it forbids, or the reverse.
    lenient: bool,
}

/// What one turn does for another.
#[derive(Clone, Copy, PartialEq)]
enum Bearing {
    Permits,
    Forbids,
}

fn precedes(first: &Run, second: &Run) -> bool {
    first.ended <= second.started
}

impl Spec {
    pub(crate) fn matches(&self, kind: &str, run: &Run) -> bool {
        run.kind.0 == name_hash(kind) && self.scope.contains(&run.actor)
    }

    /// Whether the run's actor was in scope, if that is sure.
    pub(crate) fn binds(&self, run: &Run) -> Option<bool> {
        self.zone.map_or(Some(true), |zone| run.inside[zone as usize])
    }

    pub(crate) fn relates(&self, a: &Run, b: &Run) -> bool {
        (self.shared || a.actor == b.actor) && (!self.keyed || a.key == b.key)
    }
}

impl History<'_> {
    /// The first turn since then that breaks the rule.
    pub(crate) fn violation(&self, spec: &Spec, since: Span) -> Option<Run> {
        let kind = if matches!(spec.shape, Shape::Demand(_)) { spec.a } else { spec.b };
        let (reading, mut spent) =
            (Reading { runs: self.runs, sent: self.sent, lenient: true }, BTreeMap::new());
        let is_bound =
            |run: &&Run| run.started >= since && spec.matches(kind, run) && spec.binds(run) == Some(true);
        self.runs.iter().filter(is_bound).find(|b| !reading.keeps(spec, b, &mut spent)).copied()
    }

    /// Whether the rule has no ground to hold `b` at any moment of that imagined turn. Only turns
    /// since `calm` count in its favour, as faults may have made earlier ones look older.
    pub(crate) fn clearly_allows(&self, spec: &Spec, b: &Run, calm: Span) -> bool {
        let reading = Reading { runs: self.runs, sent: self.sent, lenient: false };
        !spec.matches(spec.b, b) || spec.binds(b) == Some(false) || reading.clearly_allows(spec, b, calm)
    }
}

impl Reading<'_> {
    /// The other turns of this kind that the rule relates to `run`.
    fn related<'s>(
        &'s self,
        spec: &'s Spec,
        kind: &'s str,
        run: &'s Run,
    ) -> impl Iterator<Item = &'s Run> + Clone {
        self.runs
            .iter()
            .filter(move |other| *other != run && spec.matches(kind, other) && spec.relates(other, run))
    }

    /// A rule on one actor has all of its history. One across actors has only the turns of members.
    fn counts(&self, spec: &Spec, run: &Run, bearing: Bearing) -> bool {
        !spec.shared || spec.binds(run).unwrap_or(self.lenient == (bearing == Bearing::Permits))
    }

    fn bearing<'s>(
        &'s self,
        spec: &'s Spec,
        kind: &'s str,
        run: &'s Run,
        bearing: Bearing,
    ) -> impl Iterator<Item = &'s Run> + Clone {
        self.related(spec, kind, run).filter(move |other| self.counts(spec, other, bearing))
    }

    /// The turns that may be the latest anchor of a window, the latest first.
    fn anchors<'s>(&'s self, spec: &'s Spec, b: &'s Run) -> Vec<&'s Run> {
        let possible = |a: &&Run| precedes(a, b) && (!spec.shared || spec.binds(a) != Some(false));
        let mut anchors: Vec<_> = self.related(spec, spec.a, b).filter(possible).collect();
        anchors.reverse();
        let sure = anchors.iter().position(|a| !spec.shared || spec.binds(a).is_some());
        anchors.truncate(sure.map_or(usize::MAX, |at| at + 1));
        anchors
    }

    fn keeps(&self, spec: &Spec, b: &Run, spent: &mut BTreeMap<u32, Run>) -> bool {
        let mut earlier = self.bearing(spec, spec.a, b, Bearing::Forbids).filter(|a| precedes(a, b));
        match spec.shape {
            Shape::Deadline(most) => b.ended - self.sent[b.note as usize] <= most,
            Shape::NotBefore(least) => b.started - self.sent[b.note as usize] >= least,
            Shape::Window { every, open_for } => self.anchors(spec, b).iter().any(|a| {
                let opened = a.ended + every * ((b.started - a.ended).0 / every.0);
                b.ended - opened + (a.ended - a.started) <= open_for
            }),
            Shape::Requires { once: true, .. } => self.find_unspent(spec, b, spent, &mut Vec::new()),
            Shape::Requires { .. } => self.permits(spec, b).next().is_some(),
            Shape::Separation(least) => earlier.all(|a| b.started - a.ended >= least),
            Shape::Demand(most) => {
                let met = self
                    .bearing(spec, spec.c, b, Bearing::Permits)
                    .any(|c| precedes(b, c) && c.ended - b.started <= most);
                let alarm = |run: &Run| run.kind.0 == name_hash(ALARM) && run.note == spec.number;
                met || self.runs.iter().any(|run| alarm(run) && precedes(b, run))
            }
            Shape::Interlock { at_most: Some(places), .. } => self.places_taken(spec, b) < places,
            Shape::Interlock { at_most: None, .. } => {
                earlier.all(|a| self.openers(spec, a).any(|c| precedes(a, c) && precedes(c, b)))
            }
            Shape::Gathered { within, ordered } => {
                let group: Vec<&Run> = self.bearing(spec, spec.b, b, Bearing::Permits).chain([b]).collect();
                let member = |&actor| group.iter().copied().find(|run| run.actor == actor);
                let Some(members) = spec.scope.iter().map(member).collect::<Option<Vec<_>>>() else {
                    return false;
                };
                members.iter().all(|other| b.ended - other.started <= within)
                    && (!ordered || members.is_sorted_by(|first, second| precedes(first, second)))
            }
        }
    }

    fn permits<'s>(&'s self, spec: &'s Spec, b: &'s Run) -> impl Iterator<Item = &'s Run> {
        let Shape::Requires { least, most, sent, revocable, .. } = spec.shape else { unreachable!() };
        self.bearing(spec, spec.a, b, Bearing::Permits).filter(move |a| {
            let revoked =
                || self.bearing(spec, spec.c, b, Bearing::Forbids).any(|c| precedes(a, c) && precedes(c, b));
            b.started - a.ended >= least
                && most.is_none_or(|most| b.ended - a.started <= most)
                && sent.is_none_or(|most| b.ended - self.sent[a.note as usize] <= most)
                && !(revocable && revoked())
        })
    }

    /// Gives `b` a permit of its own, moving earlier users to others if need be.
    fn find_unspent(
        &self,
        spec: &Spec,
        b: &Run,
        spent: &mut BTreeMap<u32, Run>,
        tried: &mut Vec<u32>,
    ) -> bool {
        for a in self.permits(spec, b) {
            if tried.contains(&a.note) {
                continue;
            }
            tried.push(a.note);
            if spent.get(&a.note).copied().is_none_or(|user| self.find_unspent(spec, &user, spent, tried)) {
                spent.insert(a.note, *b);
                return true;
            }
        }
        false
    }

    fn openers<'s>(&'s self, spec: &'s Spec, a: &'s Run) -> impl Iterator<Item = &'s Run> {
        let anyone = matches!(spec.shape, Shape::Interlock { anyone: true, .. });
        self.related(spec, spec.c, a)
            .filter(move |c| if anyone { self.counts(spec, c, Bearing::Permits) } else { c.actor == a.actor })
    }

    fn places_taken(&self, spec: &Spec, b: &Run) -> usize {
        let anyone = matches!(spec.shape, Shape::Interlock { anyone: true, .. });
        let freeing =
            self.related(spec, spec.c, b).filter(|c| !anyone || self.counts(spec, c, Bearing::Permits));
        let mut turns: Vec<&Run> = self.bearing(spec, spec.a, b, Bearing::Forbids).chain(freeing).collect();
        turns.sort_by_key(|run| run.started);
        let mut holders = Vec::new();
        for run in turns.into_iter().filter(|run| run.started < b.ended) {
            if spec.matches(spec.a, run) {
                holders.push(run.actor);
            } else if let Some(at) = holders.iter().position(|&holder| anyone || holder == run.actor) {
                holders.remove(at);
            }
        }
        holders.len()
    }

    fn clearly_allows(&self, spec: &Spec, b: &Run, calm: Span) -> bool {
        let b = &Run { started: b.started - DOUBT, ended: b.ended + DOUBT, ..*b };
        let mut earlier = self
            .bearing(spec, spec.a, b, Bearing::Forbids)
            .filter(|a| a.started < b.ended && a.note != b.note);
        match spec.shape {
            Shape::Deadline(_) | Shape::Demand(_) => true,
            Shape::NotBefore(_) | Shape::Gathered { .. } => false,
            Shape::Window { .. } => {
                earlier.last().is_some_and(|a| a.started > calm) && self.keeps(spec, b, &mut BTreeMap::new())
            }
            Shape::Requires { once, .. } => self.permits(spec, b).any(|a| {
                a.started > calm
                    && !(once
                        && self
                            .bearing(spec, spec.b, b, Bearing::Forbids)
                            .any(|used| precedes(a, used) && precedes(used, b)))
            }),
            Shape::Separation(least) => earlier.all(|a| b.started - a.ended >= least),
            Shape::Interlock { .. } => self.keeps(spec, b, &mut BTreeMap::new()),
        }
    }
}
