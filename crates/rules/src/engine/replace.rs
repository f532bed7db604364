//! Replacing the rules on a running cluster.
//!
//! Every node first adds the new rules to the old, and only then do nodes drop the old. Nodes serve
//! together only if they have a file in common, so the old rules hold until the new ones do.

use rustc_hash::FxHashSet;

use super::{Form, Role, Rule, RuleFiles, RuleId, Rules, Touch, digest};
use tidegate_base::{ActorId, Span};

/// Two rules that cannot be in force together, even while one replaces the other.
#[derive(Clone, Debug, PartialEq, thiserror::Error)]
#[error(
    "the old rule {old} and the new rule {new} could both claim a member of a gathered group; to replace one with the \
     other, stop every node, edit the file and start them again"
)]
pub struct Incompatible {
    pub old: String,
    pub new: String,
}

/// What a node's files say of their own replacement.
#[derive(Clone, Debug, Default, PartialEq)]
pub(super) struct Edit {
    /// Those that are only in the next file, and only in the present one.
    pub incoming: FxHashSet<RuleId>,
    pub outgoing: FxHashSet<RuleId>,
    /// The names of rules that have left the file, and are to end even where they still hold messages.
    pub forgotten: Vec<String>,
    /// The `atomic` and `ordered` rules that had other owners in 0.6.0, each with its id and those owners of that time.
    pub former_groups: Vec<(RuleId, RuleId, Vec<ActorId>)>,
}

impl Edit {
    pub(super) fn forgets(&self, rule: &Rule) -> bool {
        self.forgotten.contains(&rule.name)
    }

    /// A message joins one group, so where both files would gather it, the next one does.
    pub(super) fn prefer_new_group(&self, touches: &mut Vec<Touch>) {
        let is_member = |touch: &Touch| matches!(touch.role, Role::Member(_));
        let is_outgoing = |touch: &Touch| self.outgoing.contains(&touch.cell.rule);
        if !self.outgoing.is_empty() && touches.iter().any(|it| is_member(it) && !is_outgoing(it)) {
            touches.retain(|it| !is_member(it) || !is_outgoing(it));
        }
    }
}

impl Rules {
    /// They are of a file with this digest.
    #[must_use]
    pub fn of_file(self, digest: u64) -> Self {
        Self { files: RuleFiles([digest; 2]), ..self }
    }

    pub fn files(&self) -> RuleFiles {
        self.files
    }

    /// Whether these are the rules of two files, of which the next adds some.
    pub fn has_incoming(&self) -> bool {
        !self.edit.incoming.is_empty()
    }

    /// Whether it is a new rule on one actor whose single-use permits an outgoing shared rule grants too. A new shared rule
    /// has none until every shard reports to it.
    pub(super) fn shares_permits(&self, new: &Rule) -> bool {
        let mut outgoing = self.edit.outgoing.iter().filter_map(|&id| self.rule(id));
        self.edit.incoming.contains(&new.id)
            && !new.is_shared()
            && new.is_single_use()
            && outgoing.any(|old| old.is_shared() && old.is_single_use() && old.holds_a_kind_of(new))
    }

    /// Whether this file ends a rule of an earlier one, whatever that remembers.
    pub fn forgets(&self, old: &Rule) -> bool {
        !self.has(old.id) && self.edit.forgets(old)
    }

    #[must_use]
    pub fn forgetting(mut self, names: Vec<String>) -> Self {
        self.digest = names.iter().fold(self.digest, |before, name| digest(&(before, name)));
        self.edit.forgotten = names;
        self
    }

    #[must_use]
    pub fn with_former_groups(mut self, groups: Vec<(RuleId, RuleId, Vec<ActorId>)>) -> Self {
        self.edit.former_groups = groups;
        self
    }

    /// The rules of both files. One that is in both, perhaps edited, is taken from `next`. Each shard's pages carry
    /// its earlier version on.
    pub fn alongside(&self, next: &Self) -> Result<Self, Incompatible> {
        let leaving = || self.rules.iter().filter(|old| !next.has(old.id) && next.heir_of(old).is_none());
        let coming = Vec::from_iter(next.rules.iter().filter(|new| !self.has(new.id)));
        for old in leaving() {
            if let Some(new) = next.rules.iter().find(|new| old.competes_with(new)) {
                return Err(Incompatible { old: old.name.clone(), new: new.name.clone() });
            }
        }
        let trips = self.trips.iter().chain(next.trips.iter()).cloned().collect();
        // An owner and its claimants take up a split at different times, so the rule that is split stays as it was.
        let version = |new: &Rule| {
            let is_split = |old: &&Rule| {
                old.permits()
                    && coming.iter().any(|it| (it.is_shared() || old.is_shared()) && it.holds_a_kind_of(old))
            };
            self.rule(new.id).filter(is_split).unwrap_or(new).clone()
        };
        let rules = leaving().cloned().chain(next.rules.iter().map(version));
        let mut both = Self::from(Vec::from_iter(rules)).with_trips(trips);
        both.files = RuleFiles([self.files.0[0], next.files.0[0]]);
        both.recorded = [&self.recorded[..], &next.recorded].concat();
        let stops = [&self.stops[..], &next.stops].concat();
        let resumes = [&self.resumes[..], &next.resumes].concat();
        let in_both =
            |id: &&RuleId| [self, next].iter().all(|it| !it.has(**id) || it.in_turn_order.contains(id));
        let in_turn_order =
            self.in_turn_order.iter().chain(&next.in_turn_order).filter(in_both).copied().collect();
        both = both.with_directions(stops, resumes, in_turn_order);
        both = both.with_implied_stops([&self.implied_stops[..], &next.implied_stops].concat());
        both.edit.former_groups = [&self.edit.former_groups[..], &next.edit.former_groups].concat();
        both.edit.outgoing = leaving().map(|old| old.id).collect();
        both.edit.incoming = coming.iter().map(|new| new.id).collect();
        Ok(both.forgetting([&self.edit.forgotten[..], &next.edit.forgotten].concat()))
    }

    /// A member that has run keeps the limit that it was given. This is the longest window that `next` makes shorter.
    pub fn window_shortened_by(&self, next: &Self) -> Option<Span> {
        let window =
            |rule: &Rule| if let Form::Atomic { within, .. } = rule.form { Some(within) } else { None };
        let shortened = |old: &Rule| {
            let within = window(old)?;
            (window(next.rules.iter().find(|new| new.family == old.family)?)? < within).then_some(within)
        };
        self.rules.iter().filter_map(shortened).max()
    }

    /// Shards claim from each other by these.
    pub fn shared_ids(&self) -> impl Iterator<Item = RuleId> {
        self.rules.iter().filter(|rule| rule.is_shared()).map(|rule| rule.id)
    }

    /// The rules across actors that remember something, and where. With other owners, one starts empty.
    pub fn owners(&self) -> impl Iterator<Item = (&str, &[ActorId])> {
        let remembers = |rule: &&Rule| rule.is_shared() && !matches!(rule.form, Form::Atomic { .. });
        self.rules.iter().filter(remembers).map(|rule| (rule.name.as_str(), rule.owners.as_slice()))
    }
}

impl Rule {
    pub(super) fn is_single_use(&self) -> bool {
        matches!(self.form, Form::Requires(limits) if limits.once)
    }

    fn holds_a_kind_of(&self, other: &Self) -> bool {
        let holds = |rule: &Self, kind| {
            rule.patterns.iter().any(|(role, it)| *role == Role::Gated && it.kind == kind)
        };
        self.patterns.iter().any(|(_, it)| holds(self, it.kind) && holds(other, it.kind))
    }

    /// A group takes no pass, so its members can be under no other form of shared rule.
    fn competes_with(&self, other: &Self) -> bool {
        let gathers = |rule: &Self| matches!(rule.form, Form::Atomic { .. });
        let same_kind =
            self.patterns.iter().any(|(_, a)| other.patterns.iter().any(|(_, b)| a.kind == b.kind));
        gathers(self) != gathers(other) && self.is_shared() && other.is_shared() && same_kind
    }
}
