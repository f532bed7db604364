//! Synchronizers, compiled: what may run when.
//!
//! The leader of a shard asks [`Rules::gate`] before a turn and [`Rules::delivered`] after it. The
//! rules' own state is a table of [`Cell`]s in the shard, so it is replicated and undone with the rest.

pub mod across;
mod book;
mod cell;
mod cells;
mod dates;
mod demand;
mod edit_dates;
mod interlock;
mod keys;
mod obstacle;
mod openings;
mod overflow;
mod page;
mod pairing;
mod permits;
mod places;
mod polls;
mod questions;

mod recast;
mod replace;
mod rule;
mod scope;
mod upgrade;
mod versions;
mod view;

pub use self::{
    dates::{ClosingTurn, DATE_KEPT, Date, Decided, Forgotten, Opening, Stale, date_opening},
    openings::{FormerCell, FormerCells, Openings},
};
pub use tidegate_base::cluster::RuleFiles;

use std::borrow::Cow;

pub use book::Book;
pub use cell::{Cell, CellKey, Timing};
pub use cells::Cells;
pub use cells::Scan;
pub use edit_dates::date_start;
pub use keys::Fields;
pub use keys::READ_AT_ONCE_MAX;
use keys::{Keys, UNREADABLE, touches};
use overflow::Chain;
use page::Phase;
pub use page::{Page, Pages, Succession};
pub use pairing::{BY_SENDER, Mark, Reopening};
pub use places::{Occupant, free_places};
pub use polls::{Poll, Polls, Question};
use replace::Edit;
pub use replace::Incompatible;
pub use rule::*;
use rustc_hash::{FxHashMap, FxHashSet};
use scope::{Everywhere, Reach};
pub use scope::{Tie, Ties};
use serde::{Deserialize, Serialize};
pub use upgrade::FormerFiles;
pub use view::{KeyView, RuleView};

use tidegate_base::{
    ActorId, ActorType, Address, Blob, Kind, LowerTime, Moment, Priority, Program, Reason, SetId, ShardId,
    Span, Trips, UpperTime,
};

/// The most that a change takes in an entry, beyond its keys, cells and payloads.
const OVERHEAD: usize = 192;
/// A reason quotes no more of a key than this.
const QUOTED_CHARS_MAX: usize = 64;
/// A permit that lasts this long loses little to the batching of its messages.
const PERISHABLE_BELOW: Span = Span::secs(10);
/// What one message claims from owners must fit a frame and an entry.
const CLAIM_BYTES_MAX: usize = 48 << 10;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(from = "Vec<Rule>", into = "Vec<Rule>")]
pub struct Rules {
    rules: Vec<Rule>,
    digest: u64,
    by_id: FxHashMap<RuleId, usize>,
    /// A bit for each kind that the file names. It spares the other kinds the tables, and their cache misses.
    named: [u64; 4],
    watched: FxHashSet<Kind>,
    /// Those that some rule takes only while their target is in a dynamic set.
    roaming: FxHashSet<Kind>,
    /// Those that grant or need a permit that soon goes stale.
    perishable: Vec<Kind>,
    /// Those whose terms a rule changes.
    termed: Vec<Kind>,
    /// Those of them that one raises to safety or control.
    raised: Vec<(Kind, Priority)>,
    /// The patterns of rules on one actor, of rules across actors, and of those that only change terms.
    local: Index,
    shared: Index,
    terms: Index,
    keys: FxHashMap<Kind, Keys>,
    edit: Edit,
    files: RuleFiles,
    /// Of the rules that are coming or going in one shard.
    phases: FxHashMap<RuleId, Phase>,
    trips: Trips,
    /// The history has every message of these.
    recorded: Vec<Kind>,
    /// The messages that are stops, and the safety messages that undo one.
    stops: Vec<Kind>,
    resumes: Vec<Kind>,
    /// The stops that the file does not call so, but that close a rule.
    implied_stops: Vec<Kind>,
    /// The kinds that close a rule, those that undo that, and the rules that let them however old they are.
    closers: Vec<Kind>,
    openers: Vec<Kind>,
    in_turn_order: Vec<RuleId>,
    /// The kinds that close or open a rule which [pairs](pairing) each stop with its own resume.
    with_holders: Vec<Kind>,
}

/// Leads to places in [`Rules::rules`] and [`Rule::patterns`], and to the target that is named there.
type Index = FxHashMap<(Kind, Target), Vec<(usize, usize, Target)>>;

/// A pattern that a message matches.
struct Match<'a> {
    rule: &'a Rule,
    role: Role,
    pattern: &'a Pattern,
    reach: Reach,
}

impl From<Vec<Rule>> for Rules {
    fn from(rules: Vec<Rule>) -> Self {
        let mut new = Self { digest: digest(&rules), ..Self::default() };
        rules.into_iter().for_each(|rule| new.add_rule(rule));
        new
    }
}

impl Rules {
    fn add_rule(&mut self, mut rule: Rule) {
        let (at, patterns) = (self.rules.len(), std::mem::take(&mut rule.patterns));
        self.by_id.insert(rule.id, at);
        self.rules.push(rule);
        patterns.into_iter().for_each(|pattern| self.add_pattern(at, pattern));
        self.list_sides(at);
    }

    fn list_sides(&mut self, at: usize) {
        let Some(opener) = self.rules[at].opener() else { return };
        let has_holders = self.rules[at].sees_safety && self.rules[at].has_holders();
        for (role, pattern) in self.rules[at].patterns.iter().filter(|(role, _)| *role != Role::Gated) {
            if has_holders && !self.with_holders.contains(&pattern.kind) {
                self.with_holders.push(pattern.kind);
            }
            let kinds = if *role == opener { &mut self.openers } else { &mut self.closers };
            if !kinds.contains(&pattern.kind) {
                kinds.push(pattern.kind);
            }
        }
    }

    fn add_pattern(&mut self, at: usize, new: (Role, Pattern)) {
        let place = self.rules[at].patterns.len();
        self.rules[at].patterns.push(new);
        let rule = &self.rules[at];
        let (role, pattern) = &rule.patterns[place];
        let (word, bit) = place_of(pattern.kind);
        self.named[word] |= bit;
        if let Form::Terms(Tightened {
            priority: Some(to @ (Priority::Safety | Priority::Control)), ..
        }) = rule.form
        {
            self.raised.push((pattern.kind, to));
        }
        let paired_by =
            if let Form::Interlock { paired_by, .. } = &rule.form { Some(paired_by) } else { None };
        for key in paired_by.filter(|_| *role != Role::Gated).into_iter().chain([&pattern.key]) {
            if matches!(key, Key::Field(_) | Key::Sender) {
                self.keys.entry(pattern.kind).or_default().add(key);
            }
        }
        if matches!(role, Role::Member(first) if usize::from(*first) != place) {
            return;
        }
        let is_short = |limit: Option<Span>| limit.is_some_and(|limit| limit < PERISHABLE_BELOW);
        if matches!(rule.form, Form::Requires(limits) if is_short(limits.within) || is_short(limits.sent_within))
        {
            self.perishable.push(pattern.kind);
        }
        if pattern.to.iter().any(|target| matches!(target, Target::While { .. })) {
            self.roaming.insert(pattern.kind);
            self.watched.insert(pattern.kind);
        }
        let index = if matches!(rule.form, Form::Terms(_)) {
            if !self.termed.contains(&pattern.kind) {
                self.termed.push(pattern.kind);
            }
            &mut self.terms
        } else if rule.is_shared() {
            self.watched.insert(pattern.kind);
            &mut self.shared
        } else {
            self.watched.insert(pattern.kind);
            &mut self.local
        };
        for &target in &pattern.to {
            index.entry((pattern.kind, target.widest())).or_default().push((at, place, target));
        }
    }
}

fn place_of(kind: Kind) -> (usize, u64) {
    (kind.0 as usize / 64 % 4, 1 << (kind.0 % 64))
}

impl From<Rules> for Vec<Rule> {
    fn from(rules: Rules) -> Self {
        rules.rules
    }
}

/// A message, as rules see it.
#[derive(Clone, Copy, Debug)]
pub struct Subject<'a> {
    pub from: Address,
    pub to: ActorId,
    pub actor_type: ActorType,
    pub kind: Kind,
    pub payload: &'a [u8],
    pub sent: Moment,
    pub deadline: Span,
    /// Of the target's shard.
    pub ties: &'a dyn Ties,
    /// The payload's keys, if they have been read already.
    pub fields: Option<&'a Fields>,
}

/// What the rules make of a message's own terms. Spans run from when it was sent.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Tightened {
    pub deadline: Option<Span>,
    pub release: Option<Span>,
    pub priority: Option<Priority>,
}

#[derive(Clone, Debug, PartialEq)]
pub enum Gate {
    /// The turn may run if it ends by `until`. What it sends to an endpoint expires by `until` too.
    Open { until: UpperTime },
    /// Asked again at `retry`, and whenever one of the message's cells changes.
    Closed { retry: LowerTime, reason: Reason },
}

#[derive(Clone, Debug, PartialEq)]
pub enum Change {
    Set(CellKey, Option<Cell>),
    /// A message that a rule sends, in the name of the actor in `slot`.
    Send {
        slot: u32,
        to: Recipient,
        kind: Kind,
        payload: Blob,
        priority: Priority,
        deadline: Span,
        /// When its demand's time was up. After an outage that can be long ago.
        lapsed: UpperTime,
        armed: Armed,
    },
}

/// When the demand of an alarm was opened. Part of the disk format.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub enum Armed {
    /// By a release up to 0.5.0.
    #[default]
    Unknown,
    /// By a turn of this shard that started then.
    Here(UpperTime),
    /// Perhaps in another shard, and no earlier than this.
    Since(UpperTime),
}

impl Armed {
    pub fn decided(self, shard: ShardId) -> Decided {
        match self {
            Self::Unknown => Decided::UNKNOWN,
            Self::Here(started) => Decided::in_turn(shard, started),
            Self::Since(earliest) => Decided { earliest, ..Decided::UNKNOWN },
        }
    }

    pub fn earliest(self) -> Option<UpperTime> {
        if let Self::Here(at) | Self::Since(at) = self { Some(at) } else { None }
    }
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Recipient {
    One(Address),
    Members(SetId),
    /// An actor, as a member of a fixed set.
    InFixedSet(ActorId, SetId),
}

/// One role that a message plays for one cell.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Touch {
    cell: CellKey,
    role: Role,
    /// In whose name it closes or opens an interlock.
    holder: Box<str>,
}

/// What one message has to do with the rules on its own actor.
#[derive(Clone, Debug)]
pub struct Footprint {
    binding: Vec<Touch>,
    /// With those of rules that only remember it, if there are any.
    all: Option<Vec<Touch>>,
    keyless: Option<Reason>,
    pub marks: Vec<CellMark>,
}

impl Footprint {
    /// All that its turn changes.
    pub fn touches(&self) -> &[Touch] {
        self.all.as_ref().unwrap_or(&self.binding)
    }
}

/// A cell that a message depends on or changes.
#[derive(Clone, Copy, Debug)]
pub struct CellMark {
    pub cell: u64,
    changes: bool,
}

impl CellMark {
    /// Whether one of the two turns has to be logged before the other is judged.
    pub fn clashes_with(self, other: Self) -> bool {
        self.cell == other.cell && (self.changes || other.changes)
    }
}

impl Rules {
    pub fn with_trips(self, trips: Trips) -> Self {
        Self { trips, ..self }
    }

    pub fn with_directions(
        mut self,
        stops: Vec<Kind>,
        resumes: Vec<Kind>,
        in_turn_order: Vec<RuleId>,
    ) -> Self {
        let ruled = self.rules.iter().flat_map(|rule| &rule.patterns).map(|(_, pattern)| &pattern.kind);
        self.named = [0; 4];
        for (word, bit) in ruled.chain(&stops).chain(&resumes).copied().map(place_of) {
            self.named[word] |= bit;
        }
        // An ordinary stop has holders too.
        let is_stopped =
            |rule: &&Rule| rule.has_holders() && rule.kinds(rule.closer()).any(|it| stops.contains(&it));
        for rule in self.rules.iter().filter(is_stopped) {
            for kind in rule.kinds(rule.closer()).chain(rule.kinds(rule.opener())) {
                if !self.with_holders.contains(&kind) {
                    self.with_holders.push(kind);
                }
            }
        }
        Self { stops, resumes, in_turn_order, ..self }
    }

    pub fn with_implied_stops(self, implied_stops: Vec<Kind>) -> Self {
        Self { implied_stops, ..self }
    }

    pub fn recording(self, recorded: Vec<Kind>) -> Self {
        Self { recorded, ..self }
    }

    /// Whether the history has every message of this kind. Asked for every turn.
    #[inline]
    pub fn records(&self, kind: Kind) -> bool {
        self.recorded.contains(&kind)
    }

    pub fn trips(&self) -> &Trips {
        &self.trips
    }

    /// Tells one set of rules from another.
    pub fn digest(&self) -> u64 {
        self.digest
    }

    fn may_name(&self, kind: Kind) -> bool {
        let (word, bit) = place_of(kind);
        self.named[word] & bit != 0
    }

    /// Whether `gate` or `delivered` can matter for this kind. Asked for every message.
    pub fn watches(&self, kind: Kind) -> bool {
        self.may_name(kind) && self.watched.contains(&kind)
    }

    /// Whether the rules for a message of this kind can change while it waits.
    pub fn follow_sets(&self, kind: Kind) -> bool {
        self.roaming.contains(&kind)
    }

    /// Whether this kind may have far less time than its deadline says, since a rule needs it fresh.
    pub fn is_perishable(&self, kind: Kind) -> bool {
        self.may_name(kind) && self.perishable.contains(&kind)
    }

    /// Asked once, at admission, for every message.
    pub fn tighten(&self, subject: &Subject<'_>) -> Tightened {
        let mut all = Tightened::default();
        if !self.has_terms(subject.kind) {
            return all;
        }
        for Match { rule, .. } in self.matching(&self.terms, subject) {
            if let Form::Terms(terms) = rule.form {
                all.deadline = all.deadline.into_iter().chain(terms.deadline).min();
                all.priority = all.priority.into_iter().chain(terms.priority).min();
                all.release = all.release.max(terms.release);
            }
        }
        // A default stop is owed however late it is, and its gateway's round trip may be longer than the deadline.
        if let Address::Client { sender: tidegate_base::wire::line::DEFAULT_STOP_SENDER, .. } = subject.from
            && self.trips().is_stop(subject.kind) == Some(true)
        {
            all.deadline = None;
        }
        all
    }

    /// Reads the message's keys. The result holds until its target joins or leaves a set.
    pub fn footprint(&self, program: &dyn Program, subject: &Subject<'_>) -> Footprint {
        let matches = |reach| self.matching(&self.local, subject).filter(move |found| found.reach == reach);
        let (binding, keyless) = touches(matches(Reach::Binds), program, subject);
        let noted = self.follow_sets(subject.kind) && matches(Reach::Notes).next().is_some();
        let all = noted.then(|| touches(self.matching(&self.local, subject), program, subject).0);
        let mark = |touch: &Touch| {
            let changes =
                touch.role != Role::Gated || self.rule(touch.cell.rule).is_some_and(Rule::is_single_use);
            CellMark { cell: touch.cell.fingerprint(), changes }
        };
        let marks = all.as_ref().unwrap_or(&binding).iter().map(mark).collect();
        Footprint { binding, all, keyless, marks }
    }

    /// What the rules on its own actor say. Never asked of a safety message.
    pub fn gate(&self, cells: &Cells, subject: &Subject<'_>, footprint: &Footprint, now: Moment) -> Gate {
        let gate = match &footprint.keyless {
            None => self.judge(cells, &footprint.binding, now),
            Some(reason) => Gate::Closed { retry: LowerTime::NEVER, reason: reason.clone() },
        };
        match gate {
            Gate::Open { until } if self.follow_sets(subject.kind) => self.catch_up(subject, until, now),
            gate => gate,
        }
    }

    /// Applies the terms of sets that the target has joined since the message was admitted.
    fn catch_up(&self, subject: &Subject<'_>, mut until: UpperTime, now: Moment) -> Gate {
        for Match { rule, .. } in self.matching(&self.terms, subject) {
            let Form::Terms(Tightened { deadline, release, .. }) = rule.form else { continue };
            let opens = release.map_or(LowerTime::LONG_AGO, |release| subject.sent.lower + release);
            if let Some(deadline) = deadline.filter(|&deadline| deadline < subject.deadline) {
                until = until.min(subject.sent.upper + deadline);
            }
            if now.lower < opens || until <= now.upper {
                let retry = if until <= now.upper { LowerTime::NEVER } else { opens };
                return Gate::Closed { retry, reason: rule.reason("") };
            }
        }
        Gate::Open { until }
    }

    /// A turn counts. A safety turn may come here before an ordinary one that started earlier.
    pub fn delivered(&self, cells: &Cells, footprint: &Footprint, timing: &Timing) -> Vec<Change> {
        self.record(cells, footprint.touches(), timing, false)
    }

    /// Whether this change leaves a demand whose time is up.
    pub fn is_lapsed(&self, change: &Change, now: UpperTime) -> bool {
        let Change::Set(key, Some(cell)) = change else { return false };
        cell.due() <= now && self.rule(key.rule).is_some_and(|rule| matches!(rule.form, Form::Demand { .. }))
    }

    /// The time that [`Cell::due`] named has come. The changes must remove the cell or move that time.
    pub fn due(&self, key: &CellKey, cell: &Cell, now: Moment) -> Vec<Change> {
        let Some(rule) = self.rule(key.rule) else { return vec![Change::Set(key.clone(), None)] };
        let updated = rule.review(cell, now);
        let mut changes = vec![Change::Set(key.clone(), updated.cell)];
        if updated.alarm {
            changes.extend(rule.alarms(self, key.actor(), cell.due(), Some(cell)));
        }
        changes
    }

    /// No less than [`delivered`](Self::delivered) adds to the log, whichever sets the target joins meanwhile.
    pub fn bytes_max(&self, subject: &Subject<'_>) -> usize {
        self.matching(&self.local, &Subject { ties: &Everywhere, ..*subject })
            .map(|found| found.rule.bytes_max())
            .sum()
    }

    /// The first rule across actors that the message matches, as a reason that says what it is `waiting_for`.
    pub fn shared_rule(&self, subject: &Subject<'_>, waiting_for: &str) -> Option<Reason> {
        let Match { rule, .. } = self.matching(&self.shared, subject).next()?;
        Some(Reason::Constraint { rule: rule.name.as_str().into(), waited_for: waiting_for.into() })
    }

    /// Why the message cannot be a member of its sender's own group.
    pub fn bars_from_group(&self, subject: &Subject<'_>) -> Option<Reason> {
        self.shared_rule(subject, "the message to be sent outside a group")
    }

    /// What the message has to claim from owners.
    pub fn shared_touches(&self, program: &dyn Program, subject: &Subject<'_>) -> Result<Vec<Touch>, Reason> {
        let (mut touches, keyless) = touches(self.matching(&self.shared, subject), program, subject);
        self.edit.prefer_new_group(&mut touches);
        if touches.iter().map(Touch::bytes).sum::<usize>() > CLAIM_BYTES_MAX {
            return Err(Reason::TooLarge { limit: CLAIM_BYTES_MAX as u32 });
        }
        // No file may have a member under another shared rule, but one can outlive its file. A group takes no pass.
        let member = touches.iter().find(|touch| matches!(touch.role, Role::Member(_)));
        let rival =
            member.and_then(|member| touches.iter().find(|touch| touch.cell.rule != member.cell.rule));
        let rival = rival.and_then(|touch| self.rule(touch.cell.rule));
        let barred = rival.map(|rule| rule.unmet("this rule to end, since it has left the file".into()));
        keyless.or(barred).map_or(Ok(touches), Err)
    }

    pub fn is_shared(&self, id: RuleId) -> bool {
        self.rule(id).is_some_and(Rule::is_shared)
    }

    pub fn rule(&self, id: RuleId) -> Option<&Rule> {
        self.by_id.get(&id).map(|&at| &self.rules[at])
    }

    fn matching<'a>(
        &'a self,
        index: &'a Index,
        subject: &Subject<'a>,
    ) -> impl Iterator<Item = Match<'a>> + use<'a> {
        let Subject { kind, from, ties, .. } = *subject;
        let found = move |&(at, place, target): &(usize, usize, Target)| {
            let rule = &self.rules[at];
            let (role, ref pattern) = rule.patterns[place];
            let reach = match target {
                Target::While { actor, set, founder } => {
                    let first = if founder { Tie::Member } else { Tie::Stranger };
                    rule.reach(role, ties.tie(actor.slot, set).unwrap_or(first))?
                }
                Target::Type(_) | Target::Actor(_) => Reach::Binds,
            };
            // A default stop may stand for any sender's.
            let is_nobody = matches!(
                from,
                Address::Client { sender: tidegate_base::wire::line::DEFAULT_STOP_SENDER, .. }
            );
            let heard = is_nobody && rule.closer() == Some(role)
                || pattern.from.as_ref().is_none_or(|senders| senders.include(from));
            heard.then_some(Match { rule, role, pattern, reach })
        };
        [Target::Type(subject.actor_type), Target::Actor(subject.to)]
            .into_iter()
            .filter_map(move |target| index.get(&(kind, target)))
            .flatten()
            .filter_map(found)
    }

    fn judge(&self, cells: &Cells, touches: &[Touch], now: Moment) -> Gate {
        let mut until = UpperTime::NEVER;
        for touch in touches {
            let Some(rule) = self.rule(touch.cell.rule) else { continue };
            match (self.phases.get(&rule.id), touch.role) {
                (Some(Phase::Starting), _) | (Some(Phase::Awaited), Role::Gated) => {
                    let reason = rule.unmet("every shard to take up this new rule".into());
                    return Gate::Closed { retry: LowerTime::NEVER, reason };
                }
                (Some(Phase::Over), _) => continue,
                _ => {}
            }
            match rule.verdict(rule.trusted(cells, &touch.cell).as_deref(), touch, now) {
                Err(_) if is_lifted(cells, touch, touches) => {}
                Ok(limit) => until = until.min(limit),
                Err(retry) => return Gate::Closed { retry, reason: rule.reason(&touch.cell.key) },
            }
        }
        Gate::Open { until }
    }

    /// With `is_old`, an earlier leader let the turn run, perhaps under another file.
    pub fn record(&self, cells: &Cells, touches: &[Touch], timing: &Timing, is_old: bool) -> Vec<Change> {
        let mut changes = Vec::new();
        for touches in touches.chunk_by(|a, b| a.cell == b.cell) {
            let key = &touches[0].cell;
            let Some(rule) = self.rule(key.rule) else { continue };
            let before = cells.get(key);
            let phase = self.phases.get(&rule.id).copied().filter(|&it| !is_old || it != Phase::Leaving);
            let mut cell = rule.trusted(cells, key).map(Cow::into_owned);
            for touch in
                touches.iter().filter(|it| phase.is_none_or(|now| now.remembers(rule, it.role, before)))
            {
                // Every `until` of a keyed interlock has this touch, and few find a default stop to undo.
                if cell.is_none()
                    && touch.role == Role::Ends
                    && &*touch.holder == keys::NOBODY
                    && key.key == *UNREADABLE
                {
                    continue;
                }
                if is_old && touch.role == Role::Gated {
                    cell = cell.map(|cell| rule.spend_under_other_limits(cell, timing));
                }
                let updated =
                    Chain { rule, touch, turn: timing, cells, changes: &mut changes }.record(cell, 0);
                // A pass can come back after a full outage, with a turn from before it.
                cell = updated.cell.map(|cell| rule.overdue(&cell, cells).unwrap_or(cell));
                if updated.alarm {
                    changes.extend(rule.alarms(
                        self,
                        key.actor(),
                        before.map_or(timing.started.upper, Cell::due),
                        before,
                    ));
                }
            }
            if cell.as_ref() != before {
                changes.push(Change::Set(key.clone(), cell));
            }
        }
        changes
    }
}

/// Whether this is the hold of stops whose keys could not be read, and each of the message's keys has been opened since.
fn is_lifted(cells: &Cells, touch: &Touch, all: &[Touch]) -> bool {
    let is_own =
        |it: &&Touch| it.cell.rule == touch.cell.rule && it.role == Role::Gated && it.cell != touch.cell;
    let blanket =
        cells.get(&touch.cell).filter(|_| touch.cell.key == *UNREADABLE && touch.role == Role::Gated);
    blanket.is_some_and(|blanket| {
        all.iter().filter(is_own).all(|own| blanket.is_lifted_for(cells.get(&own.cell)))
    })
}

impl Touch {
    pub fn rule(&self) -> RuleId {
        self.cell.rule
    }

    pub fn role(&self) -> Role {
        self.role
    }

    pub fn owner(&self) -> ShardId {
        self.cell.shard
    }

    /// No less than its encoded size.
    fn bytes(&self) -> usize {
        self.cell.key.len() + self.holder.len() + 32
    }
}

impl Rule {
    fn reason(&self, key: &str) -> Reason {
        self.unmet(match key {
            "" => self.waits_for.clone(),
            _ if key == &**UNREADABLE => format!("{}, whose key could not be read", self.waits_for),
            _ => format!("{} (key {:.QUOTED_CHARS_MAX$})", self.waits_for, key.trim_start_matches('\0')),
        })
    }

    fn unmet(&self, waited_for: String) -> Reason {
        Reason::Constraint { rule: self.name.as_str().into(), waited_for: waited_for.into() }
    }

    fn past_unknown(&self) -> Reason {
        Reason::PastUnknown { rule: self.name.as_str().into() }
    }

    fn alarms(&self, rules: &Rules, actor: ActorId, lapsed: UpperTime, cell: Option<&Cell>) -> Vec<Change> {
        let Form::Demand { otherwise, .. } = &self.form else { return Vec::new() };
        let Alarm { kind, priority, deadline, .. } = *otherwise;
        let armed = cell
            .and_then(Cell::armed)
            .map_or(Armed::Unknown, if self.is_shared() { Armed::Since } else { Armed::Here });
        let own = (otherwise.to.is_empty() && otherwise.sets.is_empty()).then_some(Address::Actor(actor));
        let send = |to| Change::Send {
            slot: actor.slot,
            to,
            kind,
            payload: otherwise.payload.clone(),
            priority,
            deadline,
            lapsed,
            armed,
        };
        let members = otherwise.sets.iter().map(|&(set, _)| Recipient::Members(set));
        let in_fixed = &otherwise.in_fixed_sets;
        let is_alone = |to: &Address| !matches!(to, Address::Actor(it) if in_fixed.binary_search_by_key(it, |it| it.0).is_ok());
        let alone = otherwise.to.iter().copied().filter(is_alone).chain(own).map(Recipient::One);
        // Where stops are paired, each set's needs its own resume. Elsewhere an actor of two sets gets one alarm.
        let is_paired = rules.has_holders(kind);
        let in_fixed = in_fixed.chunk_by(|a, b| !is_paired && a.0 == b.0);
        let in_fixed = in_fixed.map(|sets| Recipient::InFixedSet(sets[0].0, sets[0].1));
        alone.chain(in_fixed).chain(members).map(send).collect()
    }
}
