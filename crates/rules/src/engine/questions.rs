//! What a leader asks of the rules besides the gate: about a turn's limit, and about turns that are no message.

use std::collections::BTreeSet;

use super::{
    Cell, CellKey, Change, Date, Footprint, Forgotten, Form, Match, Openings, Role, Rule, Rules, Subject,
    Target, Timing, Touch, UNREADABLE, cells::Cells, dates::changed, scope::Everywhere,
};
use tidegate_base::{
    ActorId, Address, Cluster, Kind, Moment, Priority, Program, Reason, SetId, ShardId, Span, UpperTime,
    wire::GroupMembership,
};

impl Rules {
    /// Whether a `deadline` or a `not_before` is about this kind. Asked for every turn.
    pub fn has_terms(&self, kind: Kind) -> bool {
        self.termed.contains(&kind)
    }

    /// Whether a `deadline` makes a safety message of this kind, at any priority that it is sent with.
    pub fn raises(&self, kind: Kind) -> bool {
        self.raised.contains(&(kind, Priority::Safety))
    }

    pub fn raises_any(&self) -> bool {
        !self.raised.is_empty()
    }

    /// The most urgent that a `deadline` may make a message of this kind, if that is safety or control.
    pub fn may_raise_to(&self, kind: Kind) -> Option<Priority> {
        self.raised.iter().filter(|it| it.0 == kind).map(|it| it.1).min()
    }

    pub fn raises_a_stop(&self) -> bool {
        self.raised.iter().any(|&(kind, to)| to == Priority::Safety && self.trips.is_stop(kind) == Some(true))
    }

    /// Whether any rule is about this kind.
    pub fn sees(&self, kind: Kind) -> bool {
        self.may_name(kind) && (self.watches(kind) || self.has_terms(kind))
    }

    /// Whether a rule sees this kind, or it may be a stop or a resume.
    #[inline]
    pub fn names(&self, kind: Kind) -> bool {
        self.may_name(kind) && (self.sees(kind) || self.stops.contains(&kind) || self.resumes.contains(&kind))
    }

    /// Whether a rule on this actor may hold a message of this kind.
    #[inline]
    pub fn may_hold(&self, kind: Kind, names: impl FnOnce() -> [Target; 2]) -> bool {
        let patterns = |target| self.local.get(&(kind, target));
        let is_gated = |&(at, place, _): &(usize, usize, _)| self.rules[at].patterns[place].0 == Role::Gated;
        self.watches(kind) && names().into_iter().filter_map(patterns).flatten().any(is_gated)
    }

    /// The limit that `deadline` rules put on the message's turn. The sender's own deadline is none.
    pub fn deadline_limit(&self, subject: &Subject<'_>) -> UpperTime {
        self.tighten(subject).deadline.map_or(UpperTime::NEVER, |deadline| subject.sent.upper + deadline)
    }

    /// The rule that holds the message back for the longest after its sending.
    pub fn release_rule(&self, subject: &Subject<'_>) -> Option<Reason> {
        let release = |rule: &Rule| if let Form::Terms(terms) = rule.form { terms.release } else { None };
        self.matching(&self.terms, subject)
            .map(|found| found.rule)
            .max_by_key(|rule| release(rule))
            .map(|rule| rule.reason(""))
    }

    /// Whether the message can only run as a member of a gathered group.
    pub fn gathers(&self, subject: &Subject<'_>) -> bool {
        self.matching(&self.shared, subject).any(|Match { role, .. }| matches!(role, Role::Member(_)))
    }

    /// The window that these rules give a gathered group in which the message has this place. It is zero if they would
    /// gather no such group, since it is from before an edit.
    pub fn gathered_window(&self, subject: &Subject<'_>, group: &GroupMembership) -> Span {
        let window = |Match { rule, role, .. }: Match<'_>| {
            let Form::Atomic { within, ordered } = rule.form else { return None };
            let has_place = rule.patterns.get(usize::from(group.index)).is_some_and(|(its, _)| *its == role);
            (has_place && rule.patterns.len() == usize::from(group.size) && (group.ordered || !ordered))
                .then_some(within)
        };
        let subject = Subject { ties: &Everywhere, ..*subject };
        self.matching(&self.shared, &subject).filter_map(window).max().unwrap_or(Span::ZERO)
    }

    /// Whether a message of this kind is a stop at that actor. Its own trips say so first, and then the file.
    pub fn stops(&self, at: ActorId, kind: Kind) -> bool {
        self.trips.is_tripped_by(at, kind) || self.stops.contains(&kind) && !self.trips.is_resume(at, kind)
    }

    /// Likewise for a resume.
    pub fn resumes(&self, at: ActorId, kind: Kind) -> bool {
        self.trips.is_resume(at, kind) || self.resumes.contains(&kind) && !self.stops(at, kind)
    }

    /// The shards that can raise an alarm for a new actor, or for one of these sets. A resume may leave anybody out.
    pub fn alarming_shards(
        &self,
        (cluster, program): (&Cluster, &dyn Program),
        is_new: impl Fn(ActorId) -> bool,
        sets: &[SetId],
    ) -> BTreeSet<ShardId> {
        let concerns = |rule: &&Rule| {
            let Form::Demand { otherwise: alarm, .. } = &rule.form else { return false };
            let new = alarm.to.iter().filter_map(|to| match *to {
                Address::Actor(actor) if is_new(actor) => Some(actor),
                _ => None,
            });
            let members = alarm.in_fixed_sets.iter().filter(|it| sets.contains(&it.1)).map(|it| it.0);
            let changing = alarm.sets.iter().filter(|it| sets.contains(&it.0));
            let candidates =
                changing.filter_map(|it| cluster.dynamic_sets.get(&it.0)).flat_map(|it| &it.candidates);
            new.chain(members).chain(candidates.copied()).any(|to| !self.resumes(to, alarm.kind))
        };
        self.rules.iter().filter(concerns).flat_map(|rule| rule.keeping_shards(cluster, program)).collect()
    }

    /// Whether it is a resume at some actor. Asked for every turn.
    #[inline]
    pub fn may_resume(&self, kind: Kind) -> bool {
        self.may_name(kind) && self.resumes.contains(&kind)
    }

    /// Whether it is a stop at that actor, and no more. Such a stop may come late, unlike one that can open a rule.
    #[inline]
    pub fn only_stops(&self, at: ActorId, kind: Kind) -> bool {
        self.stops.contains(&kind) && self.stops(at, kind) && !self.opens(kind)
    }

    /// The kinds that are a stop at some actor.
    pub fn named_stops(&self) -> impl Iterator<Item = Kind> {
        self.stops.iter().copied()
    }

    /// The kinds that are a resume at some actor.
    pub fn named_resumes(&self) -> impl Iterator<Item = Kind> {
        self.resumes.iter().copied()
    }

    /// Whether it is a stop wherever it goes.
    pub fn is_stop(&self, kind: Kind) -> bool {
        self.stops.contains(&kind) && self.trips.pairs().all(|(_, resume)| resume != kind)
    }

    /// Whether the message closes any rule, and whether it opens an interlock.
    pub fn effects_of(&self, subject: &Subject<'_>) -> (bool, bool) {
        let all = || self.matching(&self.local, subject).chain(self.matching(&self.shared, subject));
        let opens = |it: Match<'_>| it.rule.is_interlock() && it.role == Role::Ends;
        (all().any(|it| it.rule.closer() == Some(it.role)), all().any(opens))
    }

    /// The cells that permitted a turn, and that a later one can close. A place that it took itself stays its own.
    pub fn permitting(&self, touches: &[Touch]) -> Vec<u64> {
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
    pub fn all_permitting(&self, footprint: &Footprint, shared: &[Touch]) -> Vec<u64> {
        [self.permitting(&footprint.binding), self.permitting(shared)].concat()
    }

    /// For a message that may run now: a rule that held it then, or since.
    pub fn held_since(
        &self,
        (cells, forgotten): (&Cells, Forgotten),
        openings: &Openings,
        footprint: &Footprint,
        then: Moment,
        is_in_outage: bool,
    ) -> Option<Reason> {
        footprint.binding.iter().filter(|touch| touch.role == Role::Gated).find_map(|touch| {
            let (rule, cell) = (self.rule(touch.cell.rule)?, cells.get(&touch.cell));
            let logged = match cells.get(&touch.cell.date_of_opening()).and_then(Cell::date) {
                Some(Date::Opened(at)) => Some(at.upper),
                _ => None,
            };
            let is_logged = || {
                let is_since = logged.or(forgotten.opened) >= Some(then.upper);
                (is_since || openings.logged_from < then.upper).then_some(is_since)
            };
            let seen = openings.is_since(touch.cell.fingerprint(), then.upper);
            let was_opened = seen.or_else(is_logged);
            // An opening whose key is forgotten counts for every key.
            let opening = || match seen.is_some() || logged.is_some() {
                true => rule.reason(&touch.cell.key),
                false => rule.past_unknown(),
            };
            let has_let_go = |cell| rule.has_let_go_since(cell, then.upper, was_opened.is_some());
            if rule.opens_by_time() {
                let held = openings.former.held_at((rule, touch), cells, then);
                return held.or_else(|| (was_opened == Some(true)).then(opening));
            }
            // Unless no turn could run, a permit that stood then may have been renewed since.
            let is_as_it_was = is_in_outage || matches!(rule.form, Form::Separation { .. });
            let has_waited = |cell| is_as_it_was && rule.verdict(Some(cell), touch, then).is_err();
            let held = cell.is_some_and(|it| has_let_go(it) || has_waited(it));
            held.then(|| rule.reason(&touch.cell.key)).or_else(|| (was_opened == Some(true)).then(opening))
        })
    }

    /// Whether a demand's cell would owe no alarm if this turn counted, and the turn is no older than the demand's limit.
    pub fn would_meet(
        &self,
        cells: &Cells,
        key: &CellKey,
        touches: &[Touch],
        turn: &Timing,
        now: UpperTime,
    ) -> bool {
        let Some(&Form::Demand { within, .. }) = self.rule(key.rule).map(|rule| &rule.form) else {
            return false;
        };
        let own = Vec::from_iter(touches.iter().filter(|touch| touch.cell == *key).cloned());
        let changes = self.record(cells, &own, turn, false);
        now < turn.started.upper + within
            && changes.iter().all(|change| matches!(change, Change::Set(..)))
            && changed(cells, &changes, key).is_none_or(|cell| now < cell.lapses())
    }

    /// When a separation ended, if it has. Its cell is then dropped.
    pub fn lifted_at(&self, key: &CellKey, cell: &Cell, now: Moment) -> Option<UpperTime> {
        let ends = self.rule(key.rule)?.separation_ends(cell).filter(|&ends| ends <= now.lower)?;
        Some(now.upper - (now.lower - ends))
    }

    /// The cells that a turn, which they now remember, has closed.
    pub fn closed_by(&self, cells: &Cells, footprint: &Footprint, now: Moment) -> Vec<u64> {
        let closes = |touch: &&Touch| self.has_closed(touch, cells.get(&touch.cell), now);
        footprint.binding.iter().filter(closes).map(|touch| touch.cell.fingerprint()).collect()
    }

    /// The closed cells that a turn with these touches may open.
    pub fn may_open<'a>(
        &'a self,
        cells: &'a Cells,
        touches: &'a [Touch],
        now: Moment,
    ) -> impl Iterator<Item = &'a CellKey> {
        let opens = move |touch: &&Touch| {
            let gated = Touch { role: Role::Gated, ..Touch::clone(touch) };
            self.closer(touch).is_some_and(|(rule, closer)| {
                ![Role::Gated, closer].contains(&touch.role)
                    && rule.verdict(cells.get(&touch.cell), &gated, now).is_err()
            })
        };
        touches.iter().filter(opens).map(|touch| &touch.cell)
    }

    /// The cells that a turn would close if it ran now.
    pub(crate) fn would_close(&self, cells: &Cells, touches: &[Touch], now: Moment) -> Vec<u64> {
        let changes = self.record(cells, touches, &Timing { sent: now, started: now, ended: now }, false);
        let closes = |touch: &&Touch| self.has_closed(touch, changed(cells, &changes, &touch.cell), now);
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
    pub(super) fn closer(&self) -> Option<Role> {
        match self.form {
            Form::Interlock { .. } => Some(Role::Starts),
            Form::Requires(_) => Some(Role::Ends),
            _ => None,
        }
    }

    pub(super) fn has_role(&self, wanted: Role) -> bool {
        self.patterns.iter().any(|(role, _)| *role == wanted)
    }
}
