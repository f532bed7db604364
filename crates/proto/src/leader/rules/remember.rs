//! Logs what the rules remember. It counts together with the turn that caused it, however large it is.

use super::{RuleGate, raise};
use crate::{
    Moment, Part, UpperTime,
    leader::{
        context::{Context, View},
        log::UNIT_BYTES_MAX,
        schedule::{Item, Schedule},
    },
    rules::{Change, Footprint, Timing},
    state::{GuardChange, Op},
};

impl RuleGate {
    /// The most that rules will add to the entry that delivers this item.
    pub(in crate::leader) fn rule_bytes(&self, view: View, item: &Item) -> usize {
        let watched = item.work.seen().filter(|(_, message)| self.in_force.watches(message.kind));
        watched.map_or(0, |(from, message)| self.in_force.bytes_max(&self.subject_from(view, from, message)))
    }

    /// Makes room for changes that deliver these items of one actor, and gives what is to be appended.
    ///
    /// What rules remember of a turn usually follows it into its entry. If it might not fit, it is worked out
    /// beforehand, which is sound because no other turn of that batch changes the same cells.
    pub(in crate::leader) fn fit_deliveries(
        &mut self,
        cx: &mut Context,
        schedule: &mut Schedule,
        ops: Vec<Op>,
        items: &[u64],
    ) -> Vec<Op> {
        let to_follow: usize = items
            .iter()
            .filter_map(|&item| schedule.get(item))
            .map(|item| self.rule_bytes(cx.view(), item))
            .sum();
        if to_follow <= UNIT_BYTES_MAX {
            return cx.log.fit_together(ops, to_follow);
        }
        let mut memory = Vec::new();
        for &number in items {
            let Some(item) = schedule.get(number) else { continue };
            let read = self.read_footprint(cx.view(), item);
            let Some(footprint) = item.footprint.as_deref().or(read.as_ref()) else { continue };
            let changes = self.memory_of(cx.view(), item, footprint);
            self.review_at_once_if_due(cx, &changes);
            memory.extend(raise::compile_changes(cx.view(), changes));
            memory.extend(self.dated_closings(cx.view(), item, footprint));
            schedule.get_mut(number).expect("it was just there").remembered = true;
        }
        cx.log.fit_together(memory.into_iter().chain(ops).collect(), 0)
    }

    /// An item has ended, by a change in the open entry. If its turn `counts`, rules remember it, however it came.
    pub(in crate::leader) fn conclude(
        &mut self,
        cx: &mut Context,
        schedule: &mut Schedule,
        number: u64,
        item: &Item,
        counts: bool,
    ) {
        let Some((_, message)) = item.work.seen() else { return };
        let timing = timing(item).filter(|_| counts);
        self.end_claim(cx, schedule, number, timing);
        if timing.is_none() || !self.in_force.watches(message.kind) {
            return;
        }
        let read = self.read_footprint(cx.view(), item);
        let Some(footprint) = item.footprint.as_deref().or(read.as_ref()) else { return };
        let changes = self.memory_of(cx.view(), item, footprint);
        self.review_at_once_if_due(cx, &changes);
        raise::compile_changes(cx.view(), changes).into_iter().for_each(|op| cx.log.append(op));
        self.dated_closings(cx.view(), item, footprint).into_iter().for_each(|op| cx.log.append(op));
        if item.part == Part::Latch || !cx.state().added.guards.is_empty() {
            self.withdraw_commands(cx, footprint, item.part);
        }
    }

    /// For a safety turn, which no rule was asked about.
    fn read_footprint(&self, view: View, item: &Item) -> Option<Footprint> {
        let (from, message) = item.work.seen().filter(|_| item.footprint.is_none())?;
        Some(self.in_force.footprint(&**view.host.program, &self.subject_from(view, from, message)))
    }

    /// What a later leader needs, to keep an older timer or alarm from opening what this turn has closed.
    fn dated_closings(&self, view: View, item: &Item, footprint: &Footprint) -> Vec<Op> {
        let Some(Timing { sent, started, .. }) = timing(item).filter(|_| !item.remembered) else {
            return Vec::new();
        };
        let at = || cause(view, item, started).unwrap_or(sent.upper.min(started.upper));
        self.all_closed_holds(footprint)
            .map(|hold| Op::Guard(GuardChange::Closed { hold, at: at() }))
            .collect()
    }

    fn memory_of(&mut self, view: View, item: &Item, footprint: &Footprint) -> Vec<Change> {
        let Some(timing) = timing(item).filter(|_| !item.remembered) else { return Vec::new() };
        let (cells, due, mut rest) = (&view.state.cells, due(view, item), None);
        if let Some(due) = due {
            let rest = rest.insert(footprint.clone());
            self.with_closed(view, |closed| self.in_force.drop_stale_openings(closed, rest, due));
        }
        let footprint = rest.as_ref().unwrap_or(footprint);
        if let Some(cause) = cause(view, item, timing.started) {
            let holds = self.in_force.closed_holds(footprint);
            if view.state.outages().time_lost.is_some()
                && !item.work.carried().is_some_and(|it| it.is_put_off)
            {
                self.closed_anew.note(holds.iter().copied(), cause);
            }
            self.closed_by.note(holds, cause);
        }
        self.openings.note(self.in_force.opened_by(cells, footprint, timing.started), timing.ended.upper);
        self.in_force.delivered(cells, footprint, &timing)
    }
}

/// The time that orders its turn against a timer. An ordinary message has none.
fn cause(view: View, item: &Item, started: Moment) -> Option<UpperTime> {
    due(view, item).or((item.part == Part::Latch).then_some(started.upper))
}

/// When a timer fell due or an alarm lapsed, also if a message stands in for it.
fn due(view: View, item: &Item) -> Option<UpperTime> {
    item.work.carried().map(|it| it.due).or_else(|| {
        let (from, message) = item.work.seen()?;
        let (sender, _) = view.state.stand_in(from)?;
        // Releases up to 0.5.0 logged only when it was sent.
        Some(view.state.added.stand_in_dues.get(&sender).copied().unwrap_or(message.sent.upper))
    })
}

fn timing(item: &Item) -> Option<Timing> {
    let ((_, message), (started, ended)) = item.work.seen().zip(item.ran)?;
    Some(Timing { sent: message.sent, started, ended })
}
