//! What a shard logs of one rule, and what that adds to its leader's file. The [`Book`](super::Book) writes these pages.

use std::{collections::BTreeSet, sync::Arc};

use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

use super::{Cell, Form, Pattern, Role, Rule, RuleId, Rules, versions::Versions};
use tidegate_base::{Cluster, ShardId};

pub type Pages = FxHashMap<RuleId, Arc<Page>>;

/// Part of the disk format, and so is all of [`Rule`].
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(from = "StoredPage", into = "StoredPage")]
pub struct Page {
    /// A rule on one actor has no targets in other shards. Up to 0.6.0, no rule had.
    pub rule: Rule,
    /// Patterns that an interlock in the file keeps until none of its keys is closed.
    pub lingering: Vec<(Role, Pattern)>,
    /// Whether this shard keeps cells of the rule, and has heard of every turn that concerns them.
    pub live: bool,
    pub in_turn_order: bool,
    pub company: Company,
    /// It has begun to replace a shared rule with `once`, under which shards without it may use up the same permits.
    pub shares_permits: bool,
}

/// The other rules that [overlap](Rule::overlaps) a page's. One that has come or changed since may rely on its cells.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub enum Company {
    /// The page is of a release up to 0.6.0, or of a rule whose company the shard's other pages show.
    #[default]
    Unlisted,
    /// By their [`memory_digest`](Rule::memory_digest).
    Listed(Vec<u64>),
    /// One of them relies on its cells, so it takes nothing from the file that allows more.
    Split,
}

/// Up to 0.6.0 a page ended with `live`, whose two values are the first two of [`Standing`].
#[derive(Serialize, Deserialize)]
struct StoredPage(Rule, Vec<(Role, Pattern)>, Standing);

#[derive(Serialize, Deserialize)]
enum Standing {
    Idle,
    Live,
    Noted { live: bool, in_turn_order: bool, company: Company, shares_permits: bool },
}

impl From<StoredPage> for Page {
    fn from(StoredPage(rule, lingering, standing): StoredPage) -> Self {
        match standing {
            Standing::Noted { live, in_turn_order, company, shares_permits } => {
                Self { rule, lingering, live, in_turn_order, company, shares_permits }
            }
            plain => Self { lingering, ..Self::new(rule, matches!(plain, Standing::Live)) },
        }
    }
}

impl From<Page> for StoredPage {
    fn from(Page { rule, lingering, live, in_turn_order, company, shares_permits }: Page) -> Self {
        Self(rule, lingering, Standing::Noted { live, in_turn_order, company, shares_permits })
    }
}

/// An earlier version of a shared rule that an owner still has, and the version in its file.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Succession {
    pub earlier: RuleId,
    pub heir: RuleId,
    pub is_split: bool,
}

/// How a rule judges and remembers while it comes or goes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Phase {
    /// Some shards may not report yet. It holds what it constrains.
    Awaited,
    /// It is about to start, and holds every message that it matches.
    Starting,
    /// It goes on only for keys whose cells [bind](Cell::binds).
    Leaving,
    Over,
}

impl Phase {
    /// Whether a turn in this role changes that cell.
    pub(super) fn remembers(self, rule: &Rule, role: Role, cell: Option<&Cell>) -> bool {
        match self {
            // An opening of any key may lift the hold of a stop whose key could not be read.
            Self::Leaving if rule.is_interlock() => role == Role::Ends || cell.is_some_and(Cell::binds),
            Self::Leaving => role != Role::Starts && cell.is_some_and(Cell::binds),
            // What it hears can only hold more back.
            Self::Awaited => matches!(rule.form, Form::Separation { .. }),
            Self::Starting | Self::Over => false,
        }
    }
}

impl Page {
    pub(super) fn new(rule: Rule, live: bool) -> Self {
        Self {
            rule,
            lingering: Vec::new(),
            live,
            in_turn_order: false,
            company: Company::Unlisted,
            shares_permits: false,
        }
    }

    /// Its rule with the lingering patterns.
    pub(super) fn whole_rule(&self) -> Rule {
        Rule { patterns: [&self.rule.patterns[..], &self.lingering].concat(), ..self.rule.clone() }
    }

    /// Whether its cells would forbid too little under the `heir`, for that or for one of these `rivals`.
    pub(super) fn is_split_by(&self, rivals: &[&Rule], heir: &Rule, file: &Rules, cluster: &Cluster) -> bool {
        let versions = Versions { old: &self.whole_rule(), heir, cluster };
        // A shared rule's page of an earlier release does not say whether it went in turn order.
        let is_known = !self.rule.is_shared() || self.company != Company::Unlisted;
        let loses_dates = is_known && !self.in_turn_order && file.in_turn_order.contains(&heir.id);
        versions.miscounts()
            || rivals.iter().any(|rival| {
                versions.is_split_by(rival) || loses_dates && !file.in_turn_order.contains(&rival.id)
            })
    }

    /// The page of an earlier version, as it goes on under this `heir`.
    pub(super) fn continued(&self, heir: &Rule, file: &Rules, cluster: &Cluster) -> Self {
        let old = &self.whole_rule();
        let mut rivals = Vec::from_iter(file.overlapping(old, cluster));
        if let Company::Listed(known) = &self.company {
            rivals.retain(|rival| !known.contains(&rival.memory_digest()));
        }
        let is_split = self.company == Company::Split || self.is_split_by(&rivals, heir, file, cluster);
        let mut rule = Versions { old, heir, cluster }.continued(is_split);
        // An actor that has left a demand could meet another's. It may only while some file has it under a like one.
        let is_alone =
            !file.edit.incoming.contains(&heir.id) && file.overlapping(old, cluster).next().is_none();
        if is_alone && matches!(rule.form, Form::Demand { .. }) {
            rule.patterns.clone_from(&heir.patterns);
        }
        let company = match &self.company {
            _ if is_split => Company::Split,
            Company::Unlisted => file.company_of(&rule, cluster),
            listed => listed.clone(),
        };
        let in_turn_order = file.in_turn_order.contains(&heir.id) && (self.in_turn_order || !is_split);
        Self { in_turn_order, company, ..Self::new(rule, self.live) }
    }

    /// If it is an earlier version of a shared rule, and this shard keeps its cells.
    pub fn succession(&self, file: &Rules) -> Option<Succession> {
        let heir = (self.live && self.rule.is_shared()).then(|| file.heir_of(&self.rule))??;
        Some(Succession { earlier: self.rule.id, heir: heir.id, is_split: self.company == Company::Split })
    }

    /// From the page of an heir, the one by which a shard reports to an earlier version that it never had.
    pub fn for_earlier(&self, Succession { earlier, is_split, .. }: Succession) -> Self {
        let mut page = Self { live: false, ..self.clone() };
        page.rule.id = earlier;
        if is_split {
            page.rule.patterns.retain(|(role, _)| *role == Role::Gated);
            page.company = Company::Split;
        }
        page
    }

    /// Whether it is an earlier version that says just what its heir does.
    pub fn adds_nothing(&self, file: &Rules) -> bool {
        let is_same = |heir: &Rule| heir.patterns == self.rule.patterns;
        self.company != Company::Split && file.heir_of(&self.rule).is_some_and(is_same)
    }

    /// Whether it is a new version whose work an earlier one does until the old file is dropped. Leaders with only that
    /// file report to no other.
    pub fn is_understudy(&self, pages: &Pages, file: &Rules) -> bool {
        let mut others = pages.values().filter(|it| it.rule.family == self.rule.family);
        file.edit.incoming.contains(&self.rule.id)
            && self.rule.is_shared()
            && others.any(|it| it.succession(file).is_some_and(|it| !it.is_split))
    }

    /// Whether it is an earlier version that holds whole, since a new shared rule that replaces it may not have started.
    pub fn is_still_whole(&self, file: &Rules, cluster: &Cluster) -> bool {
        let incoming = file.edit.incoming.iter().filter_map(|&id| file.rule(id));
        let replaces = |new: &Rule| new.family == self.rule.family || new.overlaps(&self.rule, cluster);
        incoming.filter(|new| new.is_shared()).any(replaces) && file.heir_of(&self.rule).is_some()
    }

    /// Whether this shard is to gather the others' promises and start the rule.
    pub fn is_starting(&self, shard: ShardId, file: &Rules) -> bool {
        // A rule that a leader with only the new file has ended is not started again on the way out.
        let is_wanted = file.rule(self.rule.id).is_some() && !file.edit.outgoing.contains(&self.rule.id);
        !self.live && is_wanted && self.rule.is_kept_in(shard)
    }

    /// Whether the file alone says all there is to say.
    pub fn is_settled(&self, shard: ShardId, pages: &Pages, file: &Rules) -> bool {
        self.lingering.is_empty()
            && file.rule(self.rule.id).is_some_and(|rule| rule.sees_safety == self.rule.sees_safety)
            && (self.live || !self.rule.is_kept_in(shard))
            && !self.is_understudy(pages, file)
            && !self.is_recast(file)
    }

    /// Of a rule that is not live. `promised` is whether every shard has promised to report.
    fn idle_phase(&self, shard: ShardId, file: &Rules, promised: bool) -> Option<Phase> {
        if !self.is_starting(shard, file) {
            Some(Phase::Over)
        } else if promised || !file.edit.incoming.contains(&self.rule.id) {
            Some(Phase::Starting)
        } else {
            // Holding every entry for a whole round of restarts would stop the yard, and the old file is still
            // in force. So an interlock goes by what it hears meanwhile, and drops that when it starts.
            (!self.rule.is_interlock()).then_some(Phase::Awaited)
        }
    }
}

impl Rules {
    /// The file, with what the shard's `unsettled` pages add to it.
    pub fn in_shard(
        &self,
        (shard, cluster): (ShardId, &Cluster),
        (pages, unsettled): (&Pages, &[RuleId]),
        is_promised: impl Fn(RuleId) -> bool,
    ) -> Self {
        let mut all = self.clone();
        for &id in unsettled {
            let page = &pages[&id];
            if !self.has(id) {
                let note = match self.heir_of(&page.rule) {
                    None => ", although the rule has left the file",
                    Some(_) if page.company == Company::Split => ", as the rule was before its edit",
                    Some(_) => "",
                };
                all.add_rule(Rule { waits_for: page.rule.waits_for.clone() + note, ..page.rule.clone() });
                all.in_turn_order.extend(self.heir_of(&page.rule).filter(|_| page.in_turn_order).map(|_| id));
            }
            if page.is_recast(self) {
                all.rules[all.by_id[&id]].form.clone_from(&page.rule.form);
            }
            all.rules[all.by_id[&id]].sees_safety |= page.rule.sees_safety;
            page.lingering.iter().for_each(|pattern| all.add_pattern(all.by_id[&id], pattern.clone()));
            all.list_sides(all.by_id[&id]);
            let phase = match (page.live, page.is_understudy(pages, self)) {
                (true, _) if page.is_recast(self) => None,
                (true, true) => Some(Phase::Leaving),
                (false, true) => Some(Phase::Over),
                (true, false) => {
                    (!self.has(id) && !page.is_still_whole(self, cluster)).then_some(Phase::Leaving)
                }
                (false, false) => page.idle_phase(shard, self, is_promised(id)),
            };
            all.phases.extend(phase.map(|phase| (id, phase)));
        }
        all
    }

    /// The file's version of an interlock, separation or demand of which `old` is an earlier one.
    pub fn heir_of(&self, old: &Rule) -> Option<&Rule> {
        let is_earlier = old.is_binding() && !self.has(old.id);
        is_earlier.then(|| self.rules.iter().find(|new| new.family == old.family))?
    }

    pub(super) fn overlapping<'a>(
        &'a self,
        rule: &'a Rule,
        cluster: &'a Cluster,
    ) -> impl Iterator<Item = &'a Rule> {
        self.rules.iter().filter(|other| other.overlaps(rule, cluster))
    }

    pub(super) fn company_of(&self, rule: &Rule, cluster: &Cluster) -> Company {
        Company::Listed(self.overlapping(rule, cluster).map(Rule::memory_digest).collect())
    }

    /// The shards in which a turn can match the rule. An actor of a type can be spawned in any.
    pub fn shards_under(&self, id: RuleId, cluster: &Cluster) -> BTreeSet<ShardId> {
        let targets = self.rule(id).into_iter().flat_map(|rule| &rule.patterns).flat_map(|(_, it)| &it.to);
        let listed: Option<_> = targets.map(|target| Some(target.actor()?.shard)).collect();
        listed.unwrap_or_else(|| (0..cluster.shards.len() as u32).map(ShardId).collect())
    }

    pub fn has(&self, id: RuleId) -> bool {
        self.rule(id).is_some()
    }
}
