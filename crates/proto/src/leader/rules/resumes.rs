//! No resume undoes a stop that came after it was decided.
//!
//! # Why it is safe
//!
//! Every stop's turn is [dated](crate::state::StopDate) on its actor, in its own entry, under any rules. A resume is
//! compared with all of those dates, and shares its batch with no other safety turn of its actor. It skips a date only
//! if the rules of the stop's time and the present ones both allow that, so no edit can hide a stop. An ordinary stop
//! has no date until it counts, so a safety resume does not run beside one.

use std::collections::BTreeSet;

use super::{
    RuleGate, plans,
    stops::{decided, pair},
};
use crate::{
    ActorId, Address, Kind, Letter, Part,
    leader::{
        context::{Context, View},
        schedule::Item,
    },
    program::Effect,
    rules::{ClosingTurn, Footprint, Role, Rule, Subject},
    state::{GuardChange, Op, StopSort},
};

impl RuleGate {
    /// Whether the item is a resume, and its actor may have had a stop since it was decided.
    pub(super) fn undoes_later_stop(&self, view: View, item: &Item) -> bool {
        let is_resume = |kind| self.resumes(view.actor(item.slot), kind);
        let Some((from, message)) = item.work.seen().filter(|it| is_resume(it.1.kind)) else { return false };
        let (resume, decided) = (self.subject_from(view, from, message), decided(view, item));
        let undone = view
            .state
            .stop_dates(item.slot)
            .iter()
            .filter(|stop| self.may_undo(&resume, stop.kind, &stop.sort));
        // A trip's resume must wait for the outcome even of its own sender's stop.
        let must_wait =
            self.trips().is_resume(resume.to, resume.kind) && plans::timer_of(view, item).is_none();
        let pair = decided.pair.filter(|_| !must_wait);
        let late = view.state.stop_rows(item.slot).iter().filter_map(|row| row.date.late);
        undone
            .filter_map(|stop| stop.date.unknown_to(pair))
            .chain(view.state.unsorted_stops(view.shard, item.slot, pair))
            .chain(late.map(|given| ClosingTurn::by(view.shard, given)))
            .chain(self.undated_stop(view, item.slot))
            .any(|stop| !decided.follows(&stop, view.now))
    }

    /// Whether a resume may undo this ordinary turn of its actor, which has begun and has yet to count.
    pub(in crate::leader) fn may_undo_turn(&self, view: View, resume: &Item, turn: &Item) -> bool {
        let [Some(own), Some(other)] = [resume, turn]
            .map(|it| it.work.seen().map(|(from, message)| self.subject_from(view, from, message)))
        else {
            return false;
        };
        let reopens = |closing: &Footprint| {
            let read = self.read_footprint(view, resume);
            let opening = resume.footprint.as_deref().or(read.as_ref());
            opening.is_some_and(|opening| self.reopens(opening.touches(), closing.touches()))
        };
        self.stops(other.to, other.kind) && self.may_undo(&own, other.kind, &self.sort_of(&other, true))
            || turn.footprint.as_deref().is_some_and(reopens)
    }

    /// For a stop that is no trip.
    fn sort_of(&self, stop: &Subject<'_>, is_ordinary: bool) -> StopSort {
        match self.effects_of(stop) {
            (true, _) => StopSort::Ruled { judges: self.judges_closed_by(stop).collect(), is_ordinary },
            (false, _) => StopSort::Whole,
        }
    }

    fn may_undo(&self, resume: &Subject<'_>, stop: Kind, sort: &StopSort) -> bool {
        match sort {
            StopSort::Undeclared => self.stops(resume.to, stop),
            StopSort::Ruled { judges, is_ordinary }
                if !self.is_trip(resume.to, stop) && !self.trips().stops_spawned(resume.actor_type, stop) =>
            {
                // An ordinary turn leaves the latch alone, and the rules that it has closed date it themselves.
                let is_for_others =
                    || self.trips().is_resume(resume.to, resume.kind) || self.opens_any(resume);
                !(self.judges_opened_by(resume).any(|rule| judges.contains(&rule))
                    || *is_ordinary && is_for_others())
            }
            StopSort::Whole | StopSort::Ruled { .. } => true,
        }
    }

    fn is_trip(&self, actor: ActorId, kind: Kind) -> bool {
        self.trips().tripped_by(actor, kind).next().is_some()
    }

    /// The latest time at which an earlier release may have stopped the actor without a date.
    fn undated_stop(&self, view: View, slot: u32) -> Option<ClosingTurn> {
        // Releases up to 0.5.0 dated only trips, and 0.6.0 left out the other stops of an actor with a trip.
        let actor = view.actor(slot);
        let is_other =
            |kind| handles(view, slot, kind) && self.stops(actor, kind) && !self.is_trip(actor, kind);
        // Nor did 0.6.0 date an ordinary stop that came by a timer.
        let handler = |kind| view.host.program.handler(view.state.actor_type(slot), kind);
        let is_ordinary = |kind| handler(kind).is_some_and(|it| it.part == Part::Body);
        let may_lack_date = |kind| self.trips().of(actor).next().is_some() || is_ordinary(kind);
        let was_left_out = || self.named_stops().any(|kind| is_other(kind) && may_lack_date(kind));
        let upgrade = view.state.added.dates_every_stop.get(&()).copied().flatten();
        upgrade.filter(|_| was_left_out()).or(view.state.dates(None).1.undated)
    }

    /// The change that dates a turn with these effects, if it is a stop or a later file may call it one.
    pub(in crate::leader) fn date_stop(&self, view: View, item: &Item, effects: &[Effect]) -> Option<Op> {
        let ((from, message), (started, ended)) = item.work.seen().zip(item.ran)?;
        let (actor @ ActorId { shard, slot }, kind) = (view.actor(item.slot), message.kind);
        let is_ordinary = item.part == Part::Body;
        let sort = if self.is_trip(actor, kind) {
            (item.plan.is_some() || self.needs_exact_date(view, slot, kind, effects))
                .then_some(StopSort::Whole)?
        } else if self.trips().stops_spawned(view.state.actor_type(slot), kind) {
            StopSort::Whole
        } else if self.stops(actor, kind) {
            self.sort_of(&self.subject_from(view, from, message), is_ordinary)
        } else {
            (!self.resumes(actor, kind)).then_some(StopSort::Undeclared)?
        };
        // An ordinary stop is ordered by its start.
        let ended = if is_ordinary { started } else { ended };
        let (lasted, pair) = (ended.upper - started.upper, pair(view, item));
        Some(Op::Guard(GuardChange::DateStop {
            shard,
            slot,
            ended,
            lasted,
            pair,
            stop: Box::new((kind, sort)),
        }))
    }

    /// A trip's command dates it too, though that date lets no resume by that came from the trip's own turn or sender.
    /// Most stops of a wide broadcast can have no such resume, and so log nothing more.
    fn needs_exact_date(&self, view: View, slot: u32, trip: Kind, effects: &[Effect]) -> bool {
        let is_command =
            |it: &Effect| matches!(it, Effect::Send { letter: Letter { to: Address::Endpoint(_), .. }, .. });
        let is_of_no_trip =
            |kind| handles(view, slot, kind) && !self.trips().is_resume(view.actor(slot), kind);
        self.watches(trip) || !effects.iter().all(is_command) || self.named_resumes().any(is_of_no_trip)
    }
}

fn handles(view: View, slot: u32, kind: Kind) -> bool {
    view.host.program.handler(view.state.actor_type(slot), kind).is_some()
}

/// An interlock loses its dates if the file forgets it or a new `until` opens it, and may then come back as it was. So each
/// stop that may have been left to it becomes one of the whole actor. Call it before the cells are dropped.
pub(super) fn date_forgotten_stops(cx: &mut Context) {
    let (state, shard) = (cx.state(), cx.shard);
    let rules = state.added.rulebook.pages().values().map(|page| &page.rule);
    let untils = |rule: &Rule| {
        BTreeSet::from_iter(rule.patterns.iter().filter(|it| it.0 == Role::Ends).map(|it| it.1.kind))
    };
    let has_new_until =
        |old: &Rule| cx.host.rules.rule(old.id).is_some_and(|new| !untils(new).is_subset(&untils(old)));
    let forgotten =
        rules.filter(|rule| rule.is_interlock() && (cx.host.rules.forgets(rule) || has_new_until(rule)));
    let closers = forgotten.flat_map(|rule| &rule.patterns).filter(|(role, _)| *role == Role::Starts);
    let mut ops = Vec::new();
    for kind in closers.map(|(_, pattern)| pattern.kind) {
        for (&slot, dates) in state.added.stop_dates.iter() {
            let own = || dates.iter().filter(|stop| stop.kind == kind);
            let last = own().filter_map(|stop| stop.date.unknown_to(None)).max_by_key(|it| it.ended.upper);
            if let Some(ClosingTurn { started, ended, .. }) = last
                && own().any(|stop| matches!(stop.sort, StopSort::Ruled { .. }))
            {
                let (lasted, stop) = (ended.upper - started, Box::new((kind, StopSort::Whole)));
                ops.push(Op::Guard(GuardChange::DateStop { shard, slot, ended, lasted, pair: None, stop }));
            }
        }
    }
    ops.into_iter().for_each(|op| cx.log.record(op));
}

/// Logs since when this shard dates closings and stops, unless an earlier leader has.
pub(super) fn begin_dating(cx: &mut Context) {
    if cx.state().added.dates_every_stop.contains_key(&()) {
        return;
    }
    // If any turn has run, it may have been one.
    let has_run = cx
        .state()
        .actors
        .iter()
        .any(|(&slot, actor)| cx.state().has_started(slot) || actor.latch_version > 0);
    let undated = has_run.then(|| ClosingTurn::by(cx.shard, cx.now));
    cx.log.record(Op::Guard(GuardChange::BeginDating { undated }));
}
