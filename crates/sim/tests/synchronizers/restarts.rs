//! No machine moves after a stop unless its restart was decided after that stop.
//!
//! A machine *moves* in a turn that a rule gates. A *stop* is any turn that closes that rule, a restore, or a stop of a
//! set that its actor enters later. All times are true ones, so nothing here rests on the runtime's clocks or dates.

use tidegate_proto::{JOINED, Outcome, Reason, Span, Ticket, name_hash};

use crate::{
    books::Books,
    record::{DEFAULT_STOP_NOTE, NEVER, Origin, Run, Tally, Way, check},
    spec::{Shape, Spec},
    stage::*,
};

/// How much sooner than its limit a demand can lapse while no fault lasts.
const EARLY_MAX: Span = Span::millis(30);

/// What an operator has done to the whole cluster, at a time when no node ran.
#[derive(Clone, Copy, Debug)]
pub(crate) enum Intervention {
    /// The first start, or a start from a backup.
    NewHistory,
    Added {
        actor: u32,
        zone: u32,
    },
}

pub(crate) struct Restarts<'a> {
    pub(crate) books: &'a Books<'a>,
    /// The rules of every file.
    pub(crate) all: &'a [Spec],
}

impl Restarts<'_> {
    /// The latest time at which the turn's timer can have been set, its alarm armed or its message sent.
    fn decided(&self, run: &Run) -> Span {
        if let Some(post) = self.books.record.post(run.note) {
            return post.sent;
        } else if run.note == DEFAULT_STOP_NOTE {
            // Its gateway asks for it until one counts.
            return run.started;
        }
        let mut armings = Vec::new();
        for spec in self.all.iter().filter(|spec| spec.raised(run)) {
            let Shape::Demand { within, .. } = spec.shape else { continue };
            let may_have_lapsed = |trigger: &&Run| {
                trigger.started + within - EARLY_MAX <= run.started
                    || self.books.record.has_fault(trigger.started, run.started)
            };
            let triggers = self.books.turns.iter().filter(|it| spec.matches(spec.a, it) && it.precedes(run));
            let own = triggers.filter(|it| spec.shared || run.from == Some(it.actor));
            armings.extend(own.filter(may_have_lapsed).map(|trigger| trigger.started));
        }
        armings.into_iter().max().unwrap_or_default()
    }

    /// Whether it was decided by the stop's own turn, or when that could be known.
    fn is_decided_after(&self, (opening, decided): (&Run, Span), stop: &Run) -> bool {
        // An ordinary turn is ordered before a safety turn that ends while it runs.
        decided == stop.started
            || decided >= if stop.is_safety { stop.ended } else { stop.started }
            || opening.id == stop.id
    }

    /// Whether the stop's own sender sent it later, to the same actor.
    fn is_sent_behind(&self, opening: &Run, stop: &Run) -> bool {
        let is_message = |run: &Run| self.books.record.post(run.note).is_some_and(|it| it.way != Way::Timer);
        opening.actor == stop.actor
            && is_message(opening)
            && is_message(stop)
            && stop.precedes(opening)
            && self.sender(opening) == self.sender(stop)
    }

    /// Whether one turn set timers for both, and the stop's for an earlier time.
    fn is_planned_behind(&self, opening: &Run, stop: &Run) -> bool {
        let timer = |run: &Run| self.books.record.post(run.note).filter(|it| it.way == Way::Timer);
        let timers = timer(opening).zip(timer(stop));
        stop.precedes(opening)
            && timers.is_some_and(|(opening, stop)| {
                opening.origin == stop.origin && stop.release < opening.release
            })
    }

    fn sender(&self, run: &Run) -> Result<u32, Origin> {
        let origin = self.books.record.posts[run.note as usize].origin;
        if let Origin::Turn(id) = origin { Ok(self.books.record.runs[id].actor) } else { Err(origin) }
    }

    fn with_decisions(&self, is_wanted: impl Fn(&Run) -> bool) -> Vec<(&Run, Span)> {
        self.books.turns.iter().filter(|run| is_wanted(run)).map(|run| (run, self.decided(run))).collect()
    }

    pub(crate) fn check(&self, specs: &[Spec], tally: &mut Tally) {
        specs.iter().for_each(|spec| self.check_rule(spec, tally));
        for (_, _, report) in &self.books.record.heard {
            if report.ticket == Ticket::RUNTIME && report.kind.0 == name_hash(STOP) {
                assert_ne!(
                    report.outcome,
                    Outcome::Missed(Reason::Superseded),
                    "a stop was dropped for its age"
                );
            }
        }
    }

    fn check_rule(&self, spec: &Spec, tally: &mut Tally) {
        let Some((closer, opener)) = spec.sides().filter(|_| self.is_protected(spec)) else { return };
        let is_sure = |run: &Run| {
            spec.era.start <= run.started
                && run.ended <= spec.era.end
                && (!spec.shared || spec.binds(run) == Some(true))
        };
        let turns = self.books.turns;
        let stops: Vec<_> = turns.iter().filter(|run| spec.matches(closer, run) && is_sure(run)).collect();
        let openings = self.with_decisions(|run| spec.matches(opener, run));
        let follows = |opening: (&Run, Span), stop: &Run| {
            self.is_decided_after(opening, stop)
                || self.is_sent_behind(opening.0, stop)
                || self.is_planned_behind(opening.0, stop)
        };
        let reopened = |stop: &Run| {
            let is_paired = |it: &Run| {
                it.actor == stop.actor || matches!(spec.shape, Shape::Interlock { anyone: true, .. })
            };
            let own =
                openings.iter().filter(|(it, _)| it.id != stop.id && spec.relates(it, stop) && is_paired(it));
            own.filter(|&&it| stop.precedes(it.0) && follows(it, stop))
                .map(|(it, _)| it.ended)
                .min()
                .unwrap_or(NEVER)
        };
        let reopenings: Vec<_> = stops.iter().map(|stop| reopened(stop)).collect();
        for moves in turns.iter().filter(|run| spec.constrains(run)) {
            let earlier = || {
                stops
                    .iter()
                    .zip(&reopenings)
                    .filter(|(stop, _)| spec.relates(stop, moves) && stop.precedes(moves))
            };
            let Some((last, _)) = earlier().next_back() else { continue };
            let is_restarted = match spec.shape {
                Shape::Interlock { .. } => earlier().all(|(_, &reopened)| reopened <= moves.started),
                _ => openings.iter().rev().any(|&permit| {
                    spec.relates(permit.0, moves)
                        && permit.0.precedes(moves)
                        && earlier().rev().all(|(stop, _)| follows(permit, stop))
                }),
            };
            let number = spec.number;
            check!(
                tally,
                "a restart is decided after the stop",
                is_restarted,
                "r{number}: {moves:?} after {last:?}"
            );
        }
    }

    /// A counted interlock is judged where each holder has at most one place, and no rule makes its `until` wait for that.
    fn is_protected(&self, spec: &Spec) -> bool {
        let awaits =
            |it: &Spec| matches!(it.shape, Shape::Requires { .. }) && (it.b, it.a) == (spec.c, spec.a);
        match spec.shape {
            Shape::Interlock { at_most: Some(places), .. } => {
                places == 1 && spec.a == spec.b && spec.zone.is_none() && !self.all.iter().any(awaits)
            }
            _ => true,
        }
    }

    /// Every actor has a trip, and `latch` holds its moves from each stop's turn until a resume.
    pub(crate) fn check_history(
        &self,
        latch: &Spec,
        interventions: &[(Span, Intervention)],
        tally: &mut Tally,
    ) {
        let (turns, resumes) = (self.books.turns, self.with_decisions(|run| run.is(RESUME)));
        let broadcasts = |zone, kind| {
            (0..)
                .zip(&self.books.record.posts)
                .filter(move |(_, it)| it.kind == kind && it.way == Way::Broadcast(zone))
        };
        // A resume that failed wherever it ran ends no stop.
        let has_failed = |note| {
            self.books.turns_of(note).is_empty()
                && self.books.record.runs.iter().any(|run| run.note == note && run.failed)
        };
        // A set that is resumed while an actor is on its way in does not stop that one.
        let first_move = |actor, from: Span, stopped: Span, zone: Option<u32>| {
            let own = resumes.iter().filter(|&&(it, decided)| it.actor == actor && decided >= stopped);
            let of_set = zone.into_iter().flat_map(|zone| broadcasts(zone, RESUME));
            let of_set = of_set.filter(|&(note, _)| !has_failed(note)).map(|(_, it)| it.sent);
            let resumed = own.map(|(it, _)| it.ended).chain(of_set.filter(|&sent| sent >= stopped)).min();
            let moves = turns.iter().find(|it| it.actor == actor && it.is(latch.b) && it.started >= from);
            moves.filter(|moves| resumed.is_none_or(|resumed| moves.started < resumed))
        };
        let last_stop = |zone, before: Span| {
            let has_run = |note| self.books.turns_of(note).iter().any(|run| run.ended <= before);
            broadcasts(zone, STOP).filter(|&(note, _)| has_run(note)).map(|(_, post)| post.sent).max()
        };
        for &(at, intervention) in interventions {
            match intervention {
                Intervention::NewHistory => (0..ACTORS).for_each(|actor| {
                    let zone = (at == Span::ZERO).then(|| u32::from(founds(1, actor)));
                    let moved = first_move(actor, at, at, zone);
                    check!(
                        tally,
                        "what has no history starts stopped",
                        moved.is_none(),
                        "{moved:?} after {at:?}"
                    );
                }),
                Intervention::Added { actor, zone } => {
                    let Some(stopped) = last_stop(zone, at) else { continue };
                    let moved = first_move(actor, at, stopped, Some(zone));
                    check!(
                        tally,
                        "an added member is under its set's stop",
                        moved.is_none(),
                        "{moved:?} after {at:?}"
                    );
                }
            }
        }
        for join in turns.iter().filter(|run| run.is(JOIN) && run.inside[run.key as usize] == Some(false)) {
            let is_step = |it: &&Run| {
                it.actor == join.actor && it.key == join.key && (it.is(LEAVE) || it.kind == JOINED.0)
            };
            let joined = turns.iter().filter(is_step).find(|it| join.precedes(it)).filter(|it| !it.is(LEAVE));
            if let Some((joined, stopped)) = joined.zip(last_stop(join.key, join.started)) {
                let moved = first_move(join.actor, joined.ended, stopped, Some(join.key));
                check!(tally, "so is one that joins", moved.is_none(), "{moved:?} after {joined:?}");
                // Other rules, or a resume of its own, would hide most joiners that were not stopped.
                let is_meanwhile = |at: Span| stopped <= at && at <= joined.ended;
                let may_be_resumed =
                    self.all.iter().any(|it| matches!(it.shape, Shape::Demand { send: RESUME, .. }))
                        || broadcasts(join.key, RESUME)
                            .any(|(note, it)| is_meanwhile(it.sent) && !has_failed(note));
                let is_stopped =
                    turns.iter().any(|it| it.actor == join.actor && it.is(STOP) && is_meanwhile(it.started));
                check!(
                    tally,
                    "so is one that joins",
                    may_be_resumed || is_stopped,
                    "no stop before {joined:?}"
                );
            }
        }
    }
}
