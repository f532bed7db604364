//! When each key was last closed, so that nothing that was decided earlier opens it.
//!
//! A *date* is a cell beside the one that it dates, so it is logged, undone and dropped with its rule like any other. An
//! interlock's date lasts while its holder has it closed. A revocation has nothing to end it, so the date of a key is
//! kept for a while, and then counts for every key ([`Forgotten`]). An owner dates its openings too, for late timers.
//!
//! # Why it is safe
//!
//! The upper clock only grows along a shard's log. So two of its readings are in the order of their turns, whatever time
//! was lost between them. What was decided in another shard or process comes first unless it is surely younger than the
//! closing. One sender's messages to one actor run in the order of their sending, so a later one knew of the closing.

use serde::{Deserialize, Serialize};

use super::{
    Cell, CellKey, Cells, Change, Form, Key, Role, Rule, RuleId, Rules, Timing, Touch, UNREADABLE, digest,
    edit_dates::date_of_start, keys::NOBODY, openings::FormerCells,
};
use tidegate_base::{Kind, LowerTime, Moment, Reason, ShardId, Span, UpperTime};

/// How long the date of a revoked key outlives the timers and held messages that its actor had then.
pub const DATE_KEPT: Span = Span::secs(60);
/// The same at an owner, which cannot see those of other shards. Shared rules carry little traffic.
const SHARED_DATE_KEPT: Span = Span::secs(600);
/// A shard with fewer cells than this keeps a revocation's date for longer, in inverse proportion.
const MANY_CELLS: i64 = 16_384;
/// No message's key starts with this.
pub(super) const PREFIX: &str = "\0date ";
/// Stands for the holder in the key of an opening's date.
const OPENED: &str = "\0opened";

/// When a timer was set, an alarm armed or a message sent.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Decided {
    /// If a turn decided it: its shard, and that shard's clock at its start.
    pub turn: Option<(ShardId, UpperTime)>,
    /// It is no older than this, on the timeline of the shard that asks.
    pub earliest: UpperTime,
    /// For a message, a digest of its sender and its target.
    pub pair: Option<u64>,
}

impl Decided {
    /// For what an earlier release, or a file without its rule, has left pending.
    pub const UNKNOWN: Self = Self { turn: None, earliest: UpperTime::LONG_AGO, pair: None };

    pub fn in_turn(shard: ShardId, started: UpperTime) -> Self {
        Self { turn: Some((shard, started)), earliest: started, pair: None }
    }

    /// Whether the closing's own turn decided it, or it surely came afterwards.
    pub fn follows(&self, closing: &ClosingTurn, now: Moment) -> bool {
        // An ordinary turn that starts during a safety turn does not see that.
        let seen_from = if closing.is_safety { closing.ended.upper } else { closing.started };
        let is_later_turn =
            |(shard, at)| shard == closing.shard && (at == closing.started || at >= seen_from);
        self.turn.is_some_and(is_later_turn) || self.earliest > now.upper - now.since(closing.ended).least
    }
}

/// How a message, a timer or an alarm stands that can undo a closing.
#[derive(Clone, Copy, Debug)]
pub struct Opening {
    pub decided: Decided,
    /// For a timer: no closing that had ended by then has superseded it.
    pub fresh_at: Option<UpperTime>,
    /// Why it opens nothing.
    pub stale: Option<Stale>,
}

/// Why something is too old for what it would open.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Stale {
    /// A closing has come since.
    Closed,
    /// A revocation has come since whose key is forgotten. It may have been of this rule and this key.
    Forgotten(RuleId),
}

/// A turn that has closed an interlock or revoked a permit.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct ClosingTurn {
    /// Where it ran, and that shard's clock at its start.
    pub shard: ShardId,
    pub started: UpperTime,
    /// On the timeline of the shard that keeps the date.
    pub ended: Moment,
    pub is_safety: bool,
}

impl ClosingTurn {
    /// For a closing of which only the latest possible time is known.
    pub fn by(shard: ShardId, ended: Moment) -> Self {
        Self { shard, started: ended.upper, ended, is_safety: true }
    }

    pub fn later(self, other: Option<Self>) -> Self {
        other.filter(|other| other.ended.upper > self.ended.upper).unwrap_or(self)
    }
}

/// Part of the disk format.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Date {
    Closed {
        last: ClosingTurn,
        /// As in [`Decided`].
        pair: Option<u64>,
        /// The latest closing that did not come from that pair.
        others: Option<ClosingTurn>,
    },
    Revoked {
        last: ClosingTurn,
        pair: Option<u64>,
        others: Option<ClosingTurn>,
    },
    Opened(Moment),
}

/// The latest of the dates that one actor, or a shard as an owner, has dropped. Each counts for every key.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Forgotten {
    pub revoked: Option<ClosingTurn>,
    pub opened: Option<UpperTime>,
    /// When the shard was upgraded from a release that dated no closings.
    pub undated: Option<ClosingTurn>,
}

impl Date {
    /// What must be remembered if this shard drops it. An interlock's date goes only with its hold.
    pub fn remainder(&self, shard: ShardId) -> Option<Forgotten> {
        let (revoked, opened) = match *self {
            Self::Closed { .. } => return None,
            Self::Revoked { last, .. } if last.shard == shard => (Some(last), None),
            Self::Revoked { last, .. } => (Some(ClosingTurn::by(shard, last.ended)), None),
            Self::Opened(at) => (None, Some(at.upper)),
        };
        Some(Forgotten { revoked, opened, undated: None })
    }

    /// For a revocation whose time is up, in a shard with so many `cells`: when to look again, if it can stay for now.
    /// A message can be on its way for a day, and a timer can fail for any time.
    pub fn spared_until(&self, cells: usize, now: LowerTime) -> Option<LowerTime> {
        let Self::Revoked { last, .. } = self else { return None };
        let until =
            last.ended.lower + (DATE_KEPT * MANY_CELLS / cells.max(1) as i64).min(tidegate_base::HORIZON * 2);
        // The shard may fill up meanwhile.
        (now < until).then(|| until.min(now + (now - last.ended.lower).max(DATE_KEPT)))
    }

    /// The last closing, if it came from this pair.
    fn last_of(&self, own: Option<u64>) -> Option<ClosingTurn> {
        let (Self::Closed { last, pair, .. } | Self::Revoked { last, pair, .. }) = *self else { return None };
        (pair.is_some() && pair == own).then_some(last)
    }

    /// The latest closing that this pair may not know of.
    pub fn unknown_to(&self, asker: Option<u64>) -> Option<ClosingTurn> {
        match *self {
            Self::Closed { last, pair, others } | Self::Revoked { last, pair, others } => {
                if pair.is_some() && pair == asker { others } else { Some(last.later(others)) }
            }
            Self::Opened(_) => None,
        }
    }
}

impl CellKey {
    /// Part of the disk format.
    pub(super) fn date(&self, holder: &str) -> Self {
        Self { key: format!("{PREFIX}{:x}", digest(&(&*self.key, holder))).into(), ..*self }
    }

    /// This cell, and the one that would date its revocation.
    pub fn with_its_revocation(&self) -> [Self; 2] {
        [self.clone(), self.date("")]
    }

    pub(super) fn date_of_opening(&self) -> Self {
        self.date(OPENED)
    }

    pub(super) fn is_date(&self) -> bool {
        self.key.starts_with(PREFIX)
    }
}

impl Rules {
    /// Whether this kind can open a rule against which its age counts.
    pub fn opens(&self, kind: Kind) -> bool {
        self.may_name(kind) && self.openers.contains(&kind)
    }

    /// Whether this kind can close a rule.
    pub fn closes(&self, kind: Kind) -> bool {
        self.closers.contains(&kind)
    }

    /// Whether a rule has this message undo a closing.
    pub fn opens_any(&self, subject: &super::Subject<'_>) -> bool {
        let mut all = self.matching(&self.local, subject).chain(self.matching(&self.shared, subject));
        all.any(|it| it.rule.opener() == Some(it.role))
    }

    /// Whether its turns can change a date.
    pub fn is_dated(&self, kind: Kind) -> bool {
        self.opens(kind) || self.closes(kind)
    }

    /// The rule that this touch would open, unless that goes in turn order.
    fn opened_by_touch(&self, touch: &Touch) -> Option<&Rule> {
        let rule = self.rule(touch.cell.rule).filter(|rule| !self.in_turn_order.contains(&rule.id))?;
        (rule.opener() == Some(touch.role)).then_some(rule)
    }

    /// Whether one turn would open what another closes.
    pub fn reopens(&self, opening: &[Touch], closing: &[Touch]) -> bool {
        opening.iter().any(|touch| {
            let Some(rule) = self.opened_by_touch(touch) else { return false };
            let mut closed =
                closing.iter().filter(|it| it.cell == touch.cell && rule.closer() == Some(it.role));
            closed.any(|it| rule.holders_freed_by(touch).any(|holder| holder == &*it.holder))
        })
    }

    /// Leaves out the openings that a stale turn must not make.
    pub fn drop_openings(&self, touches: &mut Vec<Touch>) {
        touches.retain(|touch| self.opened_by_touch(touch).is_none());
    }

    /// What its sender or its actor is told.
    pub fn reason_for(&self, stale: Stale) -> Reason {
        match stale {
            Stale::Forgotten(id) if let Some(rule) = self.rule(id) => rule.past_unknown(),
            _ => Reason::Superseded,
        }
    }

    /// Whether one of these would open what a turn has closed since it was decided, or may have.
    pub fn staleness(
        &self,
        (cells, forgotten): (&Cells, Forgotten),
        touches: &[Touch],
        decided: &Decided,
        now: Moment,
    ) -> Option<Stale> {
        let precedes = |closing: ClosingTurn| !decided.follows(&closing, now);
        let is_closed = touches.iter().any(|touch| {
            let Some(rule) = self.opened_by_touch(touch) else { return false };
            let blanket = rule.sees_safety.then(|| CellKey { key: UNREADABLE.clone(), ..touch.cell });
            let keys = || [&touch.cell].into_iter().chain(&blanket);
            let date = |key: &CellKey, holder| cells.get(&key.date(holder)).and_then(Cell::date);
            let holds =
                || keys().flat_map(|key| rule.holders_freed_by(touch).map(move |holder| (key, holder)));
            // A hold that has a date may also have been closed before the upgrade, by anyone.
            let is_held = |(key, holder): (&CellKey, _)| {
                let holders = cells.get(key).and_then(Cell::holders);
                holders.is_some_and(|it| it.is_held_by(holder) || it.has_more())
            };
            forgotten.undated.is_some_and(precedes) && (rule.is_revocable() || holds().any(is_held))
                || holds()
                    .filter_map(|(key, holder)| date(key, holder)?.unknown_to(decided.pair))
                    .any(precedes)
        });
        if is_closed {
            return Some(Stale::Closed);
        }
        // A rule knows nothing of revocations from before its start, either.
        let may_be_revoked = |(touch, rule): &(&Touch, &Rule)| {
            rule.is_revocable()
                && forgotten
                    .revoked
                    .into_iter()
                    .chain(date_of_start(cells, touch.cell.shard, rule.id))
                    .any(precedes)
        };
        let mut opened = touches.iter().filter_map(|touch| Some((touch, self.opened_by_touch(touch)?)));
        opened.find(may_be_revoked).map(|(_, rule)| Stale::Forgotten(rule.id))
    }

    /// Adds the dates to the `changes` that a turn makes. Timers and held messages from before it last until `awaited`.
    pub fn add_dates(
        &self,
        cells: &Cells,
        touches: &[Touch],
        (turn, pair): (ClosingTurn, Option<u64>),
        awaited: LowerTime,
        changes: &mut Vec<Change>,
    ) {
        for touch in touches.iter().filter(|touch| touch.role != Role::Gated) {
            let Some(rule) = self.rule(touch.cell.rule).filter(|rule| rule.opener().is_some()) else {
                continue;
            };
            let after = changed(cells, changes, &touch.cell).cloned();
            if rule.opener() == Some(touch.role) {
                for holder in rule.holders_freed_by(touch).filter(|_| rule.is_interlock()) {
                    let (key, holders) = (touch.cell.date(holder), after.as_ref().and_then(Cell::holders));
                    let Some(Date::Closed { last, .. }) = cells.get(&key).and_then(Cell::date) else {
                        continue;
                    };
                    // A holder in a further cell is freed unless its closing ran beside this turn.
                    let stays = |it: &super::interlock::Holders| {
                        it.is_held_by(holder) || it.has_more() && last.ended.upper > turn.started
                    };
                    changes.extend((!holders.is_some_and(stays)).then_some(Change::Set(key, None)));
                }
            } else {
                // Also in turn order, which an edit may end.
                let key = touch.cell.date(&touch.holder);
                let old = changed(cells, changes, &key).and_then(Cell::date);
                let others = old.and_then(|old| old.unknown_to(pair));
                // Two safety turns of one batch are recorded in the order of their streams, and not of their running.
                let last = turn.later(old.and_then(|old| old.last_of(pair)));
                let (date, until) = match rule.form {
                    // Of a holder's places, any `until` that knew of the first may free one.
                    Form::Interlock { at_most: Some(_), .. } if old.is_some() => continue,
                    Form::Interlock { .. } if !after.as_ref().is_some_and(Cell::is_closed) => continue,
                    Form::Interlock { .. } => (Date::Closed { last, pair, others }, LowerTime::NEVER),
                    _ => (Date::Revoked { last, pair, others }, self.kept_until(rule, turn.ended, awaited)),
                };
                changes.push(Change::Set(key, Some(Cell::of_date(date, until, turn.ended))));
            }
        }
    }

    fn kept_until(&self, rule: &Rule, now: Moment, awaited: LowerTime) -> LowerTime {
        if rule.patterns.iter().all(|(_, pattern)| matches!(pattern.key, Key::Constant | Key::Target)) {
            return LowerTime::NEVER;
        }
        let armed_for = self.rules.iter().filter_map(|demand| match &demand.form {
            Form::Demand { within, otherwise } if self.opens(otherwise.kind) => Some(*within),
            _ => None,
        });
        let older_end = armed_for.map(|within| now.lower + within).fold(now.lower.max(awaited), Ord::max);
        older_end.min(now.lower + tidegate_base::HORIZON)
            + if rule.is_shared() { SHARED_DATE_KEPT } else { DATE_KEPT }
    }

    /// A safety turn that ran after an ordinary one has not known of it, if that one is logged only `now`. So the
    /// ordinary turn's closings are recorded once more, as if it had lasted until then.
    pub fn close_late(
        &self,
        cells: &Cells,
        touches: &[Touch],
        timing: &Timing,
        now: Moment,
        changes: &mut Vec<Change>,
    ) {
        for touch in touches.iter().filter(|touch| !self.in_turn_order.contains(&touch.cell.rule)) {
            let closes = |rule: &&Rule| rule.sees_safety && rule.closer() == Some(touch.role);
            let Some(rule) = self.rule(touch.cell.rule).filter(closes) else { continue };
            let is_counted = matches!(rule.form, Form::Interlock { at_most: Some(_), .. });
            if let Some(cell) = changed(cells, changes, &touch.cell).filter(|_| !is_counted).cloned() {
                let (turn, mut chain) = (&Timing { ended: now, ..*timing }, std::mem::take(changes));
                let cell =
                    super::Chain { rule, touch, turn, cells, changes: &mut chain }.record(Some(cell), 0).cell;
                chain.retain(|change| !matches!(change, Change::Set(key, _) if *key == touch.cell));
                chain.push(Change::Set(touch.cell.clone(), cell));
                *changes = chain;
            }
        }
    }

    /// For a timer whose slack ended then: a shared rule that has opened since, and so may have held it.
    pub(crate) fn opened_since(
        &self,
        (cells, forgotten): (&Cells, Forgotten),
        former: &FormerCells,
        touches: &[Touch],
        time: UpperTime,
        now: Moment,
    ) -> Option<Reason> {
        let gated = touches.iter().filter(|touch| touch.role == Role::Gated && time != UpperTime::NEVER);
        gated.filter_map(|touch| Some((self.rule(touch.cell.rule)?, touch))).find_map(|(rule, touch)| {
            let key = &touch.cell;
            if time < now.upper
                && rule.opens_by_time()
                && let Some(reason) = former.held_at((rule, touch), cells, now + (time - now.upper))
            {
                return Some(reason);
            }
            match cells.get(&key.date_of_opening()).and_then(Cell::date) {
                Some(Date::Opened(at)) => (at.upper >= time).then(|| rule.reason(&key.key)),
                _ => (forgotten.opened >= Some(time)).then(|| rule.past_unknown()),
            }
        })
    }
}

/// The change that dates the opening of this cell.
pub fn date_opening(key: &CellKey, at: Moment) -> Change {
    Change::Set(key.date_of_opening(), Some(Cell::of_date(Date::Opened(at), at.lower + SHARED_DATE_KEPT, at)))
}

/// A cell as these changes leave it.
pub(super) fn changed<'a>(cells: &'a Cells, changes: &'a [Change], key: &CellKey) -> Option<&'a Cell> {
    let change = changes.iter().rev().find_map(|change| match change {
        Change::Set(changed, cell) if changed == key => Some(cell.as_ref()),
        _ => None,
    });
    change.unwrap_or_else(|| cells.get(key))
}

impl Rule {
    /// The role that undoes a closing, if anything can close it.
    pub(super) fn opener(&self) -> Option<Role> {
        match self.form {
            Form::Interlock { .. } => Some(Role::Ends),
            Form::Requires(_) if self.has_role(Role::Ends) => Some(Role::Starts),
            _ => None,
        }
    }

    pub fn is_revocable(&self) -> bool {
        self.opener() == Some(Role::Starts)
    }

    /// Anyone's `until` undoes a default stop.
    fn holders_freed_by<'a>(&self, touch: &'a Touch) -> impl Iterator<Item = &'a str> + use<'a> {
        let is_by_sender = matches!(self.form, Form::Interlock { paired_by: Key::Sender, .. });
        [&*touch.holder].into_iter().chain(is_by_sender.then_some(NOBODY))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::engine::{Pattern, Requires};

    /// Whether an opening that was decided then is stale, after a closing at 10 and an upgrade at 20. Its own sender
    /// may have closed again at 27.
    fn is_stale_after_upgrade(
        form: Form,
        (closer, opener): (Role, Role),
        decided: i64,
        closes_again: bool,
    ) -> bool {
        let pattern = Pattern { kind: Kind(1), to: Vec::new(), from: None, key: Key::Constant };
        let (id, shard, patterns) =
            (RuleId(1), ShardId(0), vec![(closer, pattern.clone()), (opener, pattern)]);
        let (name, waits_for, owners) = Default::default();
        let rules = Rules::from(vec![Rule {
            id,
            family: id,
            name,
            waits_for,
            form,
            patterns,
            sees_safety: false,
            owners,
        }]);
        let at = |time| Moment { upper: UpperTime(time), lower: LowerTime(time) };
        let touch = |role| {
            [Touch { cell: CellKey { shard, slot: 0, rule: id, key: "".into() }, role, holder: "".into() }]
        };
        let mut cells = Cells::default();
        for time in [10].into_iter().chain(closes_again.then_some(27)) {
            let timing = Timing { sent: at(time), started: at(time), ended: at(time) };
            let mut changes = rules.record(&cells, &touch(closer), &timing, false);
            if time > 20 {
                let turn = (ClosingTurn::by(shard, at(time)), Some(7));
                rules.add_dates(&cells, &touch(closer), turn, LowerTime::LONG_AGO, &mut changes);
            }
            for change in changes {
                let Change::Set(key, cell) = change else { unreachable!() };
                cells.put(key, cell);
            }
        }
        let forgotten = Forgotten { undated: Some(ClosingTurn::by(shard, at(20))), ..Forgotten::default() };
        let stale = rules.staleness(
            (&cells, forgotten),
            &touch(opener),
            &Decided { pair: Some(7), ..Decided::in_turn(shard, UpperTime(decided)) },
            at(30),
        );
        stale.is_some()
    }

    #[test]
    fn a_closing_of_an_earlier_release_is_as_late_as_the_upgrade() {
        let permit =
            Form::Requires(Requires { at_least: Span::ZERO, within: None, sent_within: None, once: false });
        let interlock = Form::Interlock { at_most: None, paired_by: Key::Constant };
        for (form, closer, opener) in
            [(permit, Role::Ends, Role::Starts), (interlock, Role::Starts, Role::Ends)]
        {
            for again in [false, true] {
                let is_stale = |at| is_stale_after_upgrade(form.clone(), (closer, opener), at, again);
                assert_eq!([5, 15, 25].map(is_stale), [true, true, false]);
            }
        }
    }

    #[test]
    fn a_date_has_a_senders_later_closing_whichever_is_recorded_last() {
        let pattern = Pattern { kind: Kind(1), to: Vec::new(), from: None, key: Key::Constant };
        let (id, shard, patterns) = (RuleId(1), ShardId(0), vec![(Role::Ends, pattern)]);
        let form =
            Form::Requires(Requires { at_least: Span::ZERO, within: None, sent_within: None, once: false });
        let (name, waits_for, owners) = Default::default();
        let rules = Rules::from(vec![Rule {
            id,
            family: id,
            name,
            waits_for,
            form,
            patterns,
            sees_safety: true,
            owners,
        }]);
        let cell = CellKey { shard, slot: 0, rule: id, key: "".into() };
        let touches = [Touch { cell: cell.clone(), role: Role::Ends, holder: "".into() }];
        let turn = |time| ClosingTurn::by(shard, Moment { upper: UpperTime(time), lower: LowerTime(time) });
        for times in [[10, 20], [20, 10]] {
            let (cells, mut changes) = (Cells::default(), Vec::new());
            for time in times {
                rules.add_dates(&cells, &touches, (turn(time), Some(7)), LowerTime::LONG_AGO, &mut changes);
            }
            let date = changed(&cells, &changes, &cell.date("")).and_then(Cell::date);
            assert_eq!(date.and_then(|it| it.unknown_to(None)), Some(turn(20)));
        }
    }
}
