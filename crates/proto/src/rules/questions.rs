//! What a leader asks of the rules besides the gate: about a turn's limit, and about turns that are no message.

use super::{
    Cell, CellKey, Change, Footprint, Form, Match, Openings, Role, Rule, Rules, Subject, Timing, Touch,
    UNREADABLE, cells::Cells, keys::NOBODY,
};
use crate::{Kind, Moment, Part, Priority, Program, Reason, Span, UpperTime};

/// What is known of when holds were closed.
#[derive(Clone, Copy)]
pub(crate) struct Closed<'a> {
    pub cells: &'a Cells,
    /// By this leader.
    pub closings: &'a Openings,
    /// By the log.
    pub may_be_closed_since: &'a dyn Fn(u64, UpperTime) -> bool,
}

impl Rules {
    /// Whether a `deadline` or a `not_before` is about this kind. Asked for every turn.
    pub(crate) fn has_terms(&self, kind: Kind) -> bool {
        self.termed.contains(&kind)
    }

    /// Whether a `deadline` makes a safety message of this kind, at any priority that it is sent with.
    pub(crate) fn raises(&self, kind: Kind) -> bool {
        self.raised.contains(&(kind, Priority::Safety))
    }

    pub(crate) fn raises_any(&self) -> bool {
        !self.raised.is_empty()
    }

    /// The most urgent that a `deadline` may make a message of this kind, if that is safety or control.
    pub(crate) fn may_raise_to(&self, kind: Kind) -> Option<Priority> {
        self.raised.iter().filter(|it| it.0 == kind).map(|it| it.1).min()
    }

    pub(crate) fn raises_a_stop(&self) -> bool {
        self.raised.iter().any(|&(kind, to)| to == Priority::Safety && self.trips.is_stop(kind) == Some(true))
    }

    /// Whether any rule is about this kind.
    pub(crate) fn sees(&self, kind: Kind) -> bool {
        self.watches(kind) || self.has_terms(kind)
    }

    /// The limit that `deadline` rules put on the message's turn. The sender's own deadline is none.
    pub(crate) fn deadline_limit(&self, subject: &Subject<'_>) -> UpperTime {
        self.tighten(subject).deadline.map_or(UpperTime::NEVER, |deadline| subject.sent.upper + deadline)
    }

    /// The rule that holds the message back for the longest after its sending.
    pub(crate) fn release_rule(&self, subject: &Subject<'_>) -> Option<Reason> {
        let release = |rule: &Rule| if let Form::Terms(terms) = rule.form { terms.release } else { None };
        self.matching(&self.terms, subject)
            .map(|found| found.rule)
            .max_by_key(|rule| release(rule))
            .map(|rule| rule.reason(""))
    }

    /// Whether the message can only run as a member of a gathered group.
    pub(crate) fn gathers(&self, subject: &Subject<'_>) -> bool {
        self.matching(&self.shared, subject).any(|Match { role, .. }| matches!(role, Role::Member(_)))
    }

    /// Whether a safety message is a trip's resume, or opens an interlock that a stop closes, and closes none.
    pub(crate) fn resumes(&self, program: &dyn Program, subject: &Subject<'_>) -> bool {
        self.trips.is_resume(subject.to, subject.kind)
            || !self.is_trip(subject) && self.plays(program, subject) == (false, true)
    }

    /// Whether it is a trip, or closes an interlock and is no trip's resume.
    pub(crate) fn stops(&self, program: &dyn Program, subject: &Subject<'_>) -> bool {
        self.is_trip(subject)
            || self.plays(program, subject).0 && !self.trips.is_resume(subject.to, subject.kind)
    }

    fn is_trip(&self, subject: &Subject<'_>) -> bool {
        self.trips.tripped_by(subject.to, subject.kind).next().is_some()
    }

    /// Whether it closes an interlock, and whether it opens one that a stop closes.
    fn plays(&self, program: &dyn Program, subject: &Subject<'_>) -> (bool, bool) {
        let interlocks = || {
            self.matching(&self.local, subject).filter(|it| matches!(it.rule.form, Form::Interlock { .. }))
        };
        let opens = |it: Match<'_>| it.role == Role::Ends && it.rule.is_closed_by_safety(program, subject);
        (interlocks().any(|it| it.role == Role::Starts), interlocks().any(opens))
    }

    /// Whether a safety timer or alarm that was `due` then may be a resume, and opens what a later cause has closed.
    pub(crate) fn is_stale_resume(
        &self,
        program: &dyn Program,
        memory: Closed<'_>,
        subject: &Subject<'_>,
        due: UpperTime,
    ) -> bool {
        let mut footprint = self.footprint(program, subject);
        if self.is_trip(subject) || !self.closed_holds(&footprint).is_empty() {
            return false;
        }
        let is_stops = |rule: &Rule| rule.is_closed_by_safety(program, subject);
        footprint.binding.retain(|touch| self.rule(touch.cell.rule).is_some_and(is_stops));
        self.drop_stale_openings(memory, &mut footprint, due)
    }

    /// The cells that permitted a turn, and that a later one can close. A place that it took itself stays its own.
    pub(crate) fn permitting(&self, touches: &[Touch]) -> Vec<u64> {
        let is_closable = |touch: &&Touch| {
            let Some((rule, closer)) = self.closer(touch) else { return false };
            touch.role == Role::Gated
                && rule.has_role(closer)
                && !touches.iter().any(|own| own.cell == touch.cell && own.role == closer)
        };
        let cells = touches.iter().filter(is_closable).flat_map(|Touch { cell, .. }| {
            // A revocation whose key cannot be read closes only this one, and revokes every permit.
            let is_revocable = |rule: &Rule| rule.sees_safety && matches!(rule.form, Form::Requires(_));
            let blanket = || CellKey { key: UNREADABLE.clone(), ..*cell }.fingerprint();
            std::iter::once(cell.fingerprint())
                .chain(self.rule(cell.rule).is_some_and(is_revocable).then(blanket))
        });
        cells.collect()
    }

    /// Likewise for all of a turn's rules.
    pub(crate) fn all_permitting(&self, footprint: &Footprint, shared: &[Touch]) -> Vec<u64> {
        [self.permitting(&footprint.binding), self.permitting(shared)].concat()
    }

    /// For a message that may run now: a rule that held it then, or since.
    pub(crate) fn held_since(
        &self,
        (cells, openings): (&Cells, &Openings),
        footprint: &Footprint,
        then: Moment,
        is_in_outage: bool,
    ) -> Option<Reason> {
        footprint.binding.iter().filter(|touch| touch.role == Role::Gated).find_map(|touch| {
            let (rule, cell) = (self.rule(touch.cell.rule)?, cells.get(&touch.cell));
            let was_opened = openings.is_since(touch.cell.fingerprint(), then.upper);
            let has_let_go = |cell| rule.has_let_go_since(cell, then.upper, was_opened.is_some());
            // Unless no turn could run, a permit or a cycle that stood then may have been renewed since.
            let is_as_it_was = is_in_outage || matches!(rule.form, Form::Separation { .. });
            let has_waited = |cell| is_as_it_was && rule.verdict(Some(cell), touch, then).is_err();
            (was_opened == Some(true) || cell.is_some_and(|it| has_let_go(it) || has_waited(it)))
                .then(|| rule.reason(&touch.cell.key))
        })
    }

    /// The holds that a turn closes.
    pub(crate) fn closed_holds(&self, footprint: &Footprint) -> Vec<u64> {
        self.holds_closed_by(&footprint.binding).collect()
    }

    /// Likewise, with those of the rules that only remember it.
    pub(crate) fn all_closed_holds(&self, footprint: &Footprint) -> impl Iterator<Item = u64> {
        self.holds_closed_by(footprint.all.as_ref().unwrap_or(&footprint.binding))
    }

    fn holds_closed_by(&self, touches: &[Touch]) -> impl Iterator<Item = u64> {
        let closes = |touch: &&Touch| self.closer(touch).is_some_and(|(_, closer)| touch.role == closer);
        touches.iter().filter(closes).map(|touch| hold_of(touch, &touch.holder))
    }

    /// Tells one set of the rules that have holds from another. Zero for none.
    pub(crate) fn closable_digest(&self) -> u64 {
        let is_closable =
            |rule: &&Rule| !rule.is_shared() && rule.closer().is_some_and(|it| rule.has_role(it));
        self.rules.iter().filter(is_closable).fold(0, |all, rule| all ^ rule.id.0)
    }

    /// Leaves out what a turn that was `due` then would open, if a later cause has closed it. True if there was any.
    pub(crate) fn drop_stale_openings(
        &self,
        Closed { cells, closings, may_be_closed_since }: Closed<'_>,
        footprint: &mut Footprint,
        due: UpperTime,
    ) -> bool {
        let is_stale = |touch: &Touch| {
            let Some((rule, closer)) = self.closer(touch) else { return false };
            // Each closing of a counted interlock has a place of its own to be freed.
            let is_counted = matches!(rule.form, Form::Interlock { at_most: Some(_), .. });
            let is_later = |holder: &str| {
                // A cell has at best when the closing ran. Only a rule that sees safety messages keeps a revocation.
                let logged = || {
                    let may_have_run = closer == Role::Ends && !rule.sees_safety && rule.has_role(closer)
                        || cells.get(&touch.cell).is_some_and(|it| it.is_closed_since(holder, due));
                    may_have_run && may_be_closed_since(hold_of(touch, holder), due + Span(1))
                };
                closings.is_since(hold_of(touch, holder), due + Span(1)).unwrap_or_else(logged)
            };
            let gated = Touch { role: Role::Gated, ..Touch::clone(touch) };
            let is_closed = || rule.verdict(cells.get(&touch.cell), &gated, Moment::default()).is_err();
            ![Role::Gated, closer].contains(&touch.role)
                && !is_counted
                && (is_later(&touch.holder) || is_later(NOBODY))
                && (closer == Role::Ends || is_closed())
        };
        let before = footprint.binding.len();
        footprint.binding.retain(|touch| !is_stale(touch));
        footprint.all.iter_mut().for_each(|all| all.retain(|touch| !is_stale(touch)));
        footprint.binding.len() < before
    }

    /// When a separation ended, if it has. Its cell is then dropped.
    pub(crate) fn lifted_at(&self, key: &CellKey, cell: &Cell, now: Moment) -> Option<UpperTime> {
        let ends = self.rule(key.rule)?.separation_ends(cell).filter(|&ends| ends <= now.lower)?;
        Some(now.upper - (now.lower - ends))
    }

    /// The cells that a turn, which they now remember, has closed.
    pub(crate) fn closed_by(&self, cells: &Cells, footprint: &Footprint, now: Moment) -> Vec<u64> {
        let closes = |touch: &&Touch| self.has_closed(touch, cells.get(&touch.cell), now);
        footprint.binding.iter().filter(closes).map(|touch| touch.cell.fingerprint()).collect()
    }

    /// The closed cells that a turn with these touches may open.
    pub(crate) fn may_open(&self, cells: &Cells, touches: &[Touch], now: Moment) -> Vec<u64> {
        let opens = |touch: &&Touch| {
            let gated = Touch { role: Role::Gated, ..Touch::clone(touch) };
            self.closer(touch).is_some_and(|(rule, closer)| {
                ![Role::Gated, closer].contains(&touch.role)
                    && rule.verdict(cells.get(&touch.cell), &gated, now).is_err()
            })
        };
        touches.iter().filter(opens).map(|touch| touch.cell.fingerprint()).collect()
    }

    /// Likewise for a turn's own cells.
    pub(crate) fn opened_by(&self, cells: &Cells, footprint: &Footprint, now: Moment) -> Vec<u64> {
        self.may_open(cells, &footprint.binding, now)
    }

    /// The first of these rules for whose cell `was_opened` holds, or is not known.
    pub(crate) fn opened(
        &self,
        touches: &[Touch],
        was_opened: impl Fn(u64) -> Option<bool>,
    ) -> Option<Reason> {
        touches.iter().filter(|it| it.role == Role::Gated).find_map(|Touch { cell, .. }| {
            let rule = self.rule(cell.rule)?;
            match was_opened(cell.fingerprint()) {
                Some(is_opened) => is_opened.then(|| rule.reason(&cell.key)),
                None => Some(rule.unmet("proof that it did not hold this timer past its slack".into())),
            }
        })
    }

    /// The cells that a turn would close if it ran now.
    pub(crate) fn would_close(&self, cells: &Cells, touches: &[Touch], now: Moment) -> Vec<u64> {
        let changes = self.record(cells, touches, &Timing { sent: now, started: now, ended: now }, false);
        let closes = |touch: &&Touch| {
            let changed = changes.iter().find_map(|change| match change {
                Change::Set(key, cell) if *key == touch.cell => Some(cell.as_ref()),
                _ => None,
            });
            self.has_closed(touch, changed.unwrap_or(cells.get(&touch.cell)), now)
        };
        touches.iter().filter(closes).map(|touch| touch.cell.fingerprint()).collect()
    }

    /// Whether this is a role that closes its cell, and did. Only where turns come in order must it still be closed.
    fn has_closed(&self, touch: &Touch, after: Option<&Cell>, now: Moment) -> bool {
        let gated = || Touch { role: Role::Gated, ..touch.clone() };
        self.closer(touch).is_some_and(|(rule, closer)| {
            let is_counted = matches!(rule.form, Form::Interlock { at_most: Some(_), .. });
            touch.role == closer
                && (rule.sees_safety && !is_counted || rule.verdict(after, &gated(), now).is_err())
        })
    }

    /// The rule of a cell, and the role that closes it.
    fn closer(&self, touch: &Touch) -> Option<(&Rule, Role)> {
        let rule = self.rule(touch.cell.rule)?;
        Some((rule, rule.closer()?))
    }
}

impl Rule {
    fn closer(&self) -> Option<Role> {
        match self.form {
            Form::Interlock { .. } => Some(Role::Starts),
            Form::Requires(_) => Some(Role::Ends),
            _ => None,
        }
    }

    fn has_role(&self, wanted: Role) -> bool {
        self.patterns.iter().any(|(role, _)| *role == wanted)
    }

    /// Only what opens such a rule can be a resume. A stop may well unlock a door that driving locks.
    fn is_closed_by_safety(&self, program: &dyn Program, subject: &Subject<'_>) -> bool {
        let is_safety =
            |kind| program.handler(subject.actor_type, kind).is_some_and(|it| it.part == Part::Latch);
        self.patterns.iter().any(|(role, pattern)| Some(*role) == self.closer() && is_safety(pattern.kind))
    }
}

/// Names one holder's part of a cell.
fn hold_of(touch: &Touch, holder: &str) -> u64 {
    crate::tables::scatter((touch.cell.fingerprint(), holder), u64::MAX)
}
