//! A reading of every constraint that shares nothing with the runtime's: it looks at the whole
//! history of turns, in true time.

use std::collections::BTreeMap;

use tidegate_proto::{JOINED, Span};

use crate::{
    record::{ALARM_NOTES, Run},
    spec::{Shape, Spec},
    stage::{JOIN, LEAVE, founds},
};

/// How far the runtime's view of a turn on another node may be from the truth, when all is well.
pub(crate) const DOUBT: Span = Span::millis(10);

pub(crate) struct History<'a> {
    /// By their start.
    pub(crate) runs: &'a [Run],
}

/// Whether the run's actor was in each zone: surely from its `joined` turn until it asked to leave, and
/// surely not before it asked to join. By `calm`, every actor is where it wants to be.
/// One that calls off a crossing stays in the zone that it was waiting to leave.
pub(crate) fn whereabouts(runs: &[Run], run: &Run, calm: Span) -> [Option<bool>; 2] {
    let mut wanted = [0, 1].map(|zone| Some(founds(zone, run.actor)));
    let (mut sure, mut joining, mut waits_to_leave) = ([true; 2], [false; 2], [false; 2]);
    for step in runs.iter().filter(|step| step.actor == run.actor && step.started < run.started) {
        let (zone, other) = (step.key as usize % 2, 1 - step.key as usize % 2);
        if step.kind == JOINED.0 {
            (sure[zone], joining[zone], waits_to_leave[other]) = (wanted[zone] == Some(true), false, false);
        } else if step.is(JOIN) || step.is(LEAVE) {
            let joins = step.is(JOIN);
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
    /// Whether such a turn counts if it permits and not if it forbids, or the reverse.
    lenient: bool,
}

/// What one turn does for another.
#[derive(Clone, Copy, PartialEq)]
enum Bearing {
    Permits,
    Forbids,
}

impl Spec {
    pub(crate) fn matches(&self, kind: &str, run: &Run) -> bool {
        run.is(kind) && self.scope.contains(&run.actor)
    }

    /// The kind that closes it and the kind that undoes that, if it has any.
    pub(crate) fn sides(&self) -> Option<(&'static str, &'static str)> {
        match self.shape {
            Shape::Interlock { .. } => Some((self.a, self.c)),
            Shape::Requires { revocable: true, .. } => Some((self.c, self.a)),
            _ => None,
        }
    }

    /// Whether the run's actor was in scope, if that is sure.
    pub(crate) fn binds(&self, run: &Run) -> Option<bool> {
        self.zone.map_or(Some(true), |zone| run.inside[zone as usize])
    }

    /// Whether the rule surely has a say in this turn, or for a demand, in what follows it.
    pub(crate) fn constrains(&self, run: &Run) -> bool {
        let (kind, until) = match self.shape {
            Shape::Demand { within, .. } => (self.a, self.era.end - within - Span::secs(30)),
            // It lasts while it is closed.
            Shape::Interlock { at_most: None, .. } => (self.b, run.ended),
            _ => (self.b, self.era.end),
        };
        let is_in_force = self.era.start <= run.started && run.ended <= until;
        is_in_force && self.matches(kind, run) && self.binds(run) == Some(true)
    }

    /// Whether the turn is for an alarm of this rule.
    pub(crate) fn raised(&self, run: &Run) -> bool {
        run.note == ALARM_NOTES + self.number
    }

    pub(crate) fn relates(&self, a: &Run, b: &Run) -> bool {
        (self.shared || a.actor == b.actor) && (!self.keyed || a.key == b.key)
    }
}

impl History<'_> {
    /// The turns that a rule has any name for.
    pub(crate) fn seen_by(&self, spec: &Spec) -> Vec<Run> {
        let is_named = |run: &&Run| [spec.a, spec.b, spec.c].iter().any(|kind| spec.matches(kind, run));
        self.runs.iter().filter(|run| is_named(run) || spec.raised(run)).copied().collect()
    }

    /// The first turn that breaks the rule.
    pub(crate) fn violation(&self, spec: &Spec) -> Option<Run> {
        let (runs, mut spent) = (&self.seen_by(spec), BTreeMap::new());
        let reading = Reading { runs, lenient: true };
        runs.iter().filter(|b| spec.constrains(b)).find(|b| !reading.keeps(spec, b, &mut spent)).copied()
    }

    /// Whether the rule's limit on this turn lies no earlier than `time`.
    pub(crate) fn lasts(&self, spec: &Spec, b: &Run, time: Span) -> bool {
        let (reading, longer) = (Reading { runs: self.runs, lenient: true }, &Run { ended: time, ..*b });
        match spec.shape {
            Shape::Requires { .. } => reading.permits(spec, longer).next().is_some(),
            Shape::Deadline(_) | Shape::Window { .. } => reading.keeps(spec, longer, &mut BTreeMap::new()),
            Shape::Gathered { within, .. } => {
                reading.related(spec, spec.b, b).chain([b]).all(|other| time - other.started <= within)
            }
            _ => true,
        }
    }

    /// The triggers of a demand that nothing answered in time.
    pub(crate) fn unmet<'s>(&'s self, spec: &'s Spec) -> impl Iterator<Item = &'s Run> {
        let reading = Reading { runs: self.runs, lenient: true };
        self.runs.iter().filter(move |a| spec.constrains(a) && !reading.is_met(spec, a))
    }

    /// Whether the rule has no ground to hold `b` at any moment of that imagined turn. Only turns
    /// since `calm` count in its favour, as faults may have made earlier ones look older.
    pub(crate) fn clearly_allows(&self, spec: &Spec, b: &Run, calm: Span) -> bool {
        let reading = Reading { runs: self.runs, lenient: false };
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
            .filter(move |other| other.id != run.id && spec.relates(other, run) && spec.matches(kind, other))
    }

    /// A rule on one actor has all of its history. One across actors has only the turns of members.
    fn counts(&self, spec: &Spec, run: &Run, bearing: Bearing) -> bool {
        let in_doubt = self.lenient == (bearing == Bearing::Permits);
        let is_in_era = spec.era.start <= run.started && run.ended <= spec.era.end;
        (is_in_era || in_doubt) && (!spec.shared || spec.binds(run).unwrap_or(in_doubt))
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
        let possible = |a: &&Run| a.precedes(b) && (!spec.shared || spec.binds(a) != Some(false));
        let mut anchors: Vec<_> = self.related(spec, spec.a, b).filter(possible).collect();
        anchors.reverse();
        let sure = anchors.iter().position(|a| self.counts(spec, a, Bearing::Forbids));
        anchors.truncate(sure.map_or(usize::MAX, |at| at + 1));
        anchors
    }

    fn keeps(&self, spec: &Spec, b: &Run, spent: &mut BTreeMap<usize, Run>) -> bool {
        let mut earlier = self.bearing(spec, spec.a, b, Bearing::Forbids).filter(|a| a.precedes(b));
        match spec.shape {
            Shape::Deadline(most) => b.ended - b.sent[1] <= most,
            Shape::NotBefore(least) => b.started - b.sent[0] >= least,
            Shape::Window { every, open_for } => self.anchors(spec, b).iter().any(|a| {
                let opened = a.ended + every * ((b.started - a.ended).0 / every.0);
                b.ended - opened + (a.ended - a.started) <= open_for
            }),
            Shape::Requires { once: true, .. } => self.find_unspent(spec, b, spent, &mut Vec::new()),
            Shape::Requires { .. } => self.permits(spec, b).next().is_some(),
            Shape::Separation(least) => earlier.all(|a| b.started - a.ended >= least),
            Shape::Demand { .. } => {
                let follows = |run: &Run| spec.shared || run.from == Some(b.actor);
                self.is_met(spec, b)
                    || self.runs.iter().any(|run| spec.raised(run) && b.precedes(run) && follows(run))
            }
            Shape::Raise => true,
            // The stop's own turn may send it.
            Shape::Trip => earlier
                .all(|stop| stop.ended <= b.sent[1] || b.from == Some(b.actor) && stop.started == b.sent[1]),
            Shape::Interlock { at_most: Some(places), .. } => self.places_taken(spec, b) < places,
            Shape::Interlock { at_most: None, .. } => {
                earlier.all(|a| self.openers(spec, a).any(|c| a.precedes(c) && c.precedes(b)))
            }
            Shape::Gathered { within, ordered } => {
                let group: Vec<&Run> = self.bearing(spec, spec.b, b, Bearing::Permits).chain([b]).collect();
                let member = |&actor| group.iter().copied().find(|run| run.actor == actor);
                let Some(members) = spec.scope.iter().map(member).collect::<Option<Vec<_>>>() else {
                    return false;
                };
                members.iter().all(|other| b.ended - other.started <= within)
                    && (!ordered || members.is_sorted_by(|first, second| first.precedes(second)))
            }
        }
    }

    fn is_met(&self, spec: &Spec, a: &Run) -> bool {
        let Shape::Demand { within, .. } = spec.shape else { unreachable!() };
        self.bearing(spec, spec.c, a, Bearing::Permits)
            .any(|c| a.precedes(c) && c.ended - a.started <= within)
    }

    fn permits<'s>(&'s self, spec: &'s Spec, b: &'s Run) -> impl Iterator<Item = &'s Run> {
        let Shape::Requires { least, most, sent, revocable, .. } = spec.shape else { unreachable!() };
        self.bearing(spec, spec.a, b, Bearing::Permits).filter(move |a| {
            let revoked =
                || self.bearing(spec, spec.c, b, Bearing::Forbids).any(|c| a.precedes(c) && c.precedes(b));
            !a.opened_nothing
                && b.started - a.ended >= least
                && most.is_none_or(|most| b.ended - a.started <= most)
                && sent.is_none_or(|most| b.ended - a.sent[1] <= most)
                && !(revocable && revoked())
        })
    }

    /// Gives `b` a permit of its own, moving earlier users to others if need be.
    fn find_unspent(
        &self,
        spec: &Spec,
        b: &Run,
        spent: &mut BTreeMap<usize, Run>,
        tried: &mut Vec<usize>,
    ) -> bool {
        for a in self.permits(spec, b) {
            if tried.contains(&a.id) {
                continue;
            }
            tried.push(a.id);
            if spent.get(&a.id).copied().is_none_or(|user| self.find_unspent(spec, &user, spent, tried)) {
                spent.insert(a.id, *b);
                return true;
            }
        }
        false
    }

    fn openers<'s>(&'s self, spec: &'s Spec, a: &'s Run) -> impl Iterator<Item = &'s Run> {
        let anyone = matches!(spec.shape, Shape::Interlock { anyone: true, .. });
        self.related(spec, spec.c, a)
            .filter(|c| !c.opened_nothing)
            .filter(move |c| if anyone { self.counts(spec, c, Bearing::Permits) } else { c.actor == a.actor })
    }

    fn places_taken(&self, spec: &Spec, b: &Run) -> usize {
        let anyone = matches!(spec.shape, Shape::Interlock { anyone: true, .. });
        let freeing = self
            .related(spec, spec.c, b)
            .filter(|c| !c.opened_nothing)
            .filter(|c| !anyone || self.counts(spec, c, Bearing::Permits));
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
            Shape::Deadline(_) | Shape::Demand { .. } | Shape::Raise => true,
            Shape::NotBefore(_) | Shape::Gathered { .. } | Shape::Trip => false,
            Shape::Window { .. } => {
                earlier.last().is_some_and(|a| a.started > calm) && self.keeps(spec, b, &mut BTreeMap::new())
            }
            Shape::Requires { once, .. } => self.permits(spec, b).any(|a| {
                a.started > calm
                    && !(once
                        && self
                            .bearing(spec, spec.b, b, Bearing::Forbids)
                            .any(|used| a.precedes(used) && used.precedes(b)))
            }),
            Shape::Separation(least) => earlier.all(|a| b.started - a.ended >= least),
            Shape::Interlock { .. } => self.keeps(spec, b, &mut BTreeMap::new()),
        }
    }
}
