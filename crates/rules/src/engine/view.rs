//! How rules stand towards one actor, for people to read.

use serde::{Deserialize, Serialize};

use super::{
    Cell, CellKey, Cells, Form, Key, Pages, Role, Rule, RuleId, Rules, Target, Tie, Ties, Touch, page::Phase,
};
use tidegate_base::{
    ActorId, ActorType, Cluster, Kind, LowerTime, Moment, Program, ShardId, Shown, Span, UpperTime,
};

/// Those that hold something back come first.
const KEYS_MAX: usize = 20;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RuleView {
    pub id: RuleId,
    pub name: String,
    pub waits_for: String,
    /// The kinds that it can hold back at this actor.
    pub gates: Vec<String>,
    /// Whether it holds back a message of whose key it remembers nothing.
    pub holds_unknown_keys: bool,
    /// What all of its messages wait for, whatever its keys say.
    pub holds_all_until: Option<String>,
    /// For a rule across actors, the shards that keep the keys that concern this one.
    pub kept_by: Vec<ShardId>,
    /// The first few that this shard keeps, and how many there are.
    pub keys: (Vec<KeyView>, usize),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct KeyView {
    pub key: String,
    pub holds: bool,
    /// When time alone changes that. For a demand, when its alarm is due.
    pub changes_in: Option<Span>,
    /// In whose names an interlock is closed.
    pub holders: Vec<String>,
}

impl Rules {
    /// The file with all that a shard's pages add to it, as that shard's leader enforces them.
    pub fn in_book(&self, shard: ShardId, cluster: &Cluster, pages: &Pages) -> Self {
        let unsettled = pages.values().filter(|page| !page.is_settled(shard, pages, self));
        let mut unsettled = Vec::from_iter(unsettled.map(|page| page.rule.id));
        unsettled.sort_unstable();
        self.in_shard((shard, cluster), (pages, &unsettled), |_| false)
    }

    /// The first kind that closes this interlock, and when it was last closed at this actor, if it has dated that.
    pub fn last_closing(&self, id: RuleId, slot: u32, cells: &Cells) -> Option<(Kind, Option<Moment>)> {
        let (_, closer) = self.rule(id)?.patterns.iter().find(|(role, _)| *role == Role::Starts)?;
        let own = cells.iter().filter(|(key, _)| (key.rule, key.slot) == (id, slot));
        let dates = own.filter_map(|(_, cell)| Some(cell.date()?.unknown_to(None)?.ended));
        Some((closer.kind, dates.max_by_key(|it| it.lower)))
    }

    /// Whether a rule holds all of its messages, since it has yet to start.
    pub fn is_starting(&self, id: RuleId) -> bool {
        matches!(self.phases.get(&id), Some(Phase::Starting | Phase::Awaited))
    }

    /// Those that can hold back a message to this actor, or raise an alarm for it.
    pub fn concerning<'a>(
        &'a self,
        actor: ActorId,
        actor_type: ActorType,
        ties: &'a dyn Ties,
    ) -> impl Iterator<Item = Rule> + 'a {
        let is_meant = move |target: &Target| match *target {
            Target::Type(named) => named == actor_type,
            Target::Actor(named) => named == actor,
            Target::While { actor: named, set, founder } => {
                named == actor && ties.tie(actor.slot, set).map_or(founder, |tie| tie == Tie::Member)
            }
        };
        self.rules.iter().filter_map(move |rule| {
            let binds = |role| match rule.form {
                Form::Terms(_) => false,
                Form::Demand { .. } => role == Role::Starts,
                _ => matches!(role, Role::Gated | Role::Member(_)),
            };
            let mut own = rule.clone();
            own.patterns.retain(|(role, pattern)| binds(*role) && pattern.to.iter().any(is_meant));
            (!own.patterns.is_empty()).then_some(own)
        })
    }
}

impl Rule {
    /// What its messages wait for once its owner doubts its cells.
    pub fn ends_doubt(&self) -> &'static str {
        match self.is_interlock() {
            true => "`tidegate release`, since its holders are in doubt",
            false => "its time to pass, since a turn may have been lost",
        }
    }

    pub fn view(&self, program: &dyn Program, cells: &Cells, actor: ActorId, now: Moment) -> RuleView {
        let gated = || self.patterns.iter().filter(|(role, _)| matches!(role, Role::Gated | Role::Member(_)));
        // Unless it depends on the message.
        let only_key = match gated().chain(&self.patterns).next().map(|(_, pattern)| &pattern.key) {
            Some(Key::Constant) => Some(String::new()),
            Some(Key::Target) => Some(format!("actor {}.{}", actor.shard.0, actor.slot)),
            _ => None,
        };
        let is_own = |key: &CellKey| match &only_key {
            Some(only) if self.is_shared() => *key.key == **only,
            _ => self.is_shared() || key.slot == actor.slot,
        };
        let own = cells
            .iter()
            .filter(|(key, _)| key.rule == self.id && !key.is_further() && !key.is_date() && is_own(key));
        let mut keys: Vec<_> = own.filter_map(|(key, cell)| self.view_key(cells, key, cell, now)).collect();
        keys.sort_by(|a, b| (!a.holds, &a.key).cmp(&(!b.holds, &b.key)));
        let count = keys.len();
        keys.truncate(KEYS_MAX);
        let mut gates: Vec<_> =
            gated().map(|(_, pattern)| Shown::of(program, pattern.kind, None).kind).collect();
        gates.sort();
        gates.dedup();
        let mut kept_by: Vec<_> = match &only_key {
            Some(key) if self.is_shared() => vec![self.owner(key, actor).shard],
            _ => self.owners.iter().map(|owner| owner.shard).collect(),
        };
        kept_by.dedup();
        RuleView {
            id: self.id,
            name: self.name.clone(),
            waits_for: self.waits_for.clone(),
            gates,
            holds_unknown_keys: matches!(
                self.form,
                Form::Requires(_) | Form::Recurring(_) | Form::Atomic { .. }
            ),
            holds_all_until: None,
            kept_by,
            keys: (keys, count),
        }
    }

    /// `None` if it is as good as unknown.
    fn view_key(&self, cells: &Cells, key: &CellKey, cell: &Cell, now: Moment) -> Option<KeyView> {
        let touch = Touch { cell: key.clone(), role: Role::Gated, holder: Box::default() };
        let (holds, changes_in) = match self.verdict(self.trusted(cells, key).as_deref(), &touch, now) {
            _ if matches!(self.form, Form::Demand { .. }) => {
                (false, Some(cell.binds().then(|| cell.due() - now.upper)?))
            }
            Ok(_) if matches!(self.form, Form::Separation { .. }) => return None,
            Ok(_) if matches!(self.form, Form::Interlock { .. }) && !cell.is_closed() => return None,
            Ok(until) => (false, (until != UpperTime::NEVER).then(|| until - now.upper)),
            Err(retry) => (true, (retry != LowerTime::NEVER).then(|| retry - now.lower)),
        };
        let holders =
            cell.holder_names().take(KEYS_MAX).map(|it| it.trim_start_matches('\0').into()).collect();
        Some(KeyView { key: key.key.trim_start_matches('\0').into(), holds, changes_in, holders })
    }
}
