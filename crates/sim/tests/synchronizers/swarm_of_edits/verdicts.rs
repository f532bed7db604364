//! What two rules both forbid, each read alone over the turns that count. A rule taken twice is judged by itself.

use std::{collections::BTreeMap, ops::Range};

use tidegate_proto::Span;

use super::clause::{Clause, Form};
use crate::{
    record::{ALARM_NOTES, Record, Run, Tally, check},
    stage::MEMBER,
};

pub(super) struct Both<'a> {
    pub(super) rules: [&'a Clause; 2],
    pub(super) record: &'a Record,
    /// By their start.
    pub(super) turns: &'a [Run],
    /// Only turns in this time are judged, take a place or begin a wait.
    pub(super) era: Range<Span>,
}

impl Clause {
    fn relates(&self, a: &Run, b: &Run) -> bool {
        (self.shared || a.actor == b.actor) && (!self.keyed || a.key == b.key)
    }
}

impl Both<'_> {
    pub(super) fn check(&self, tally: &mut Tally) {
        match self.rules.map(|rule| &rule.form) {
            [&Form::Interlock { at_most: one, .. }, &Form::Interlock { at_most: other, .. }] => {
                for b in self.judged(|rule, run| rule.message.has(run)) {
                    let inside = self.inside(b);
                    let has_room = inside.len() < one.max(other).unwrap_or(1);
                    check!(tally, "an interlock holds", has_room, "{b:?} after {inside:#?}");
                }
            }
            [&Form::Requires { once: one, .. }, &Form::Requires { once: other, .. }] => {
                let mut spent = BTreeMap::new();
                for b in self.judged(|rule, run| rule.message.has(run)) {
                    let is_permitted = self.find_permit(b, &mut spent, &mut Vec::new());
                    check!(tally, "a turn has its permit", is_permitted, "{b:?}");
                    spent.retain(|_, _| one && other);
                }
            }
            [&Form::Separation(one), &Form::Separation(other)] => {
                for b in self.judged(|rule, run| rule.message.has(run)) {
                    let last = self.turns.iter().rfind(|a| a.precedes(b) && self.binds(a, b));
                    let is_apart = last.is_none_or(|a| b.started - a.ended >= one.min(other));
                    check!(tally, "a separation holds", is_apart, "{b:?} after {last:?}");
                }
            }
            [&Form::Demand(one), &Form::Demand(other)] => self.check_demands([one, other], tally),
            [Form::Gathered { .. }, Form::Gathered { .. }] => {
                for b in self.judged(|_, run| run.is(MEMBER)) {
                    let group =
                        Vec::from_iter(self.turns.iter().filter(|it| it.is(MEMBER) && it.key == b.key));
                    let is_whole = self.rules.iter().any(|rule| is_group(&rule.form, &group, b));
                    check!(tally, "a group has its members", is_whole, "{b:?} in {group:#?}");
                }
            }
            _ => unreachable!("no edit changes the form"),
        }
    }

    fn is_in_era(&self, run: &Run) -> bool {
        self.era.start <= run.started && run.ended <= self.era.end
    }

    fn judged(&self, is_named: fn(&Clause, &Run) -> bool) -> impl Iterator<Item = &Run> {
        let turns = self.turns.iter().filter(|run| self.is_in_era(run));
        turns.filter(move |run| self.rules.iter().all(|rule| is_named(rule, run)))
    }

    /// Whether `a` is an `after` for `b` under both rules.
    fn binds(&self, a: &Run, b: &Run) -> bool {
        self.is_in_era(a) && self.rules.iter().all(|rule| rule.after.has(a) && rule.relates(a, b))
    }

    /// Whether the `opening` was sent after the `closing` ran, or behind it by the same sender.
    fn knows_of(&self, opening: &Run, closing: &Run) -> bool {
        let [later, earlier] = [opening, closing].map(|run| &self.record.posts[run.note as usize]);
        closing.precedes(opening)
            && (later.sent >= closing.started || (later.origin, later.to) == (earlier.origin, earlier.to))
    }

    /// The turns that have a place under both rules when `b` starts. Either rule may free one.
    fn inside(&self, b: &Run) -> Vec<&Run> {
        let mut inside: Vec<&Run> = Vec::new();
        for run in self.turns.iter().filter(|run| run.precedes(b)) {
            let (mut one, mut all) = (None, Vec::new());
            for rule in self.rules.iter().filter(|rule| rule.until.has(run)) {
                let Form::Interlock { at_most, anyone } = rule.form else { unreachable!() };
                let mut own =
                    inside.iter().filter(|a| rule.relates(a, run) && (anyone || a.actor == run.actor));
                match at_most {
                    Some(_) => one = own.next().map(|a| a.id).or(one),
                    None => all.extend(own.filter(|a| self.knows_of(run, a)).map(|a| a.id)),
                }
            }
            inside.retain(|a| Some(a.id) != one && !all.contains(&a.id));
            inside.extend(self.binds(run, b).then_some(run));
        }
        inside
    }

    fn permits(&self, rule: &Clause, a: &Run, b: &Run) -> bool {
        let Form::Requires { at_least, within, .. } = rule.form else { unreachable!() };
        let revokes =
            |c: &Run| rule.relates(c, b) && c.precedes(b) && rule.until.has(c) && !self.knows_of(a, c);
        rule.relates(a, b)
            && rule.after.has(a)
            && b.started - a.ended >= at_least
            && within.is_none_or(|most| b.ended - a.started <= most)
            && !self.turns.iter().any(revokes)
    }

    /// Gives `b` a permit of its own under either rule, and moves earlier users to others if need be.
    fn find_permit(&self, b: &Run, spent: &mut BTreeMap<usize, Run>, tried: &mut Vec<usize>) -> bool {
        for a in self.turns.iter().filter(|a| self.rules.iter().any(|rule| self.permits(rule, a, b))) {
            if tried.contains(&a.id) {
                continue;
            }
            tried.push(a.id);
            if spent.get(&a.id).copied().is_none_or(|user| self.find_permit(&user, spent, tried)) {
                spent.insert(a.id, *b);
                return true;
            }
        }
        false
    }

    /// An alarm names no key, so the trial gives each actor few demands.
    fn check_demands(&self, limits: [Span; 2], tally: &mut Tally) {
        let longest = limits[0].max(limits[1]);
        for a in self.judged(|rule, run| rule.after.has(run)).filter(|a| a.ended + longest < self.era.end) {
            let later = || self.turns.iter().filter(|run| a.precedes(run));
            let is_met = self.rules.iter().any(|rule| {
                later().any(|c| rule.until.has(c) && rule.relates(a, c) && c.ended - a.started <= longest)
            });
            let is_shared = self.rules.iter().any(|rule| rule.shared);
            let has_alarm =
                later().any(|it| it.note == ALARM_NOTES && (is_shared || it.from == Some(a.actor)));
            check!(tally, "an unmet demand has its alarm", is_met || has_alarm, "{a:?}");
        }
    }
}

/// Each key is sent to two actors, so its turns must be one group.
fn is_group(form: &Form, group: &[&Run], b: &Run) -> bool {
    let Form::Gathered { members, within, ordered } = form else { unreachable!() };
    let filled = members.iter().map(|actors| group.iter().find(|run| actors.contains(&run.actor)));
    filled.collect::<Option<Vec<_>>>().is_some_and(|runs| {
        runs.iter().all(|other| b.ended - other.started <= *within)
            && (!ordered || runs.is_sorted_by(|first, second| first.precedes(second)))
    })
}
