//! The rules that a shard has taken up, and how an edited file takes their place.
//!
//! Leaders with different files follow one another while the rules are replaced, so a file alone cannot say
//! what a shard's cells mean. Each shard logs a [`Page`] for every rule that remembers something there. A
//! leader enforces its file, and whatever the pages add:
//!
//! - An interlock that has left the file goes on for each key that it has closed, until that opens. No edit but
//!   `forget` opens anything.
//! - A separation or a demand that another rule replaces goes on with what it had begun, since the new one starts empty.
//! - An [earlier version](super::versions) of any of these goes on likewise. Each version of a shared rule has an id of
//!   its own. A rule on one actor keeps its id and its cells, and an earlier version that still matters gets copies.
//! - A `requires` or a `window` that is [recast](super::recast) as one of these goes on whole.
//! - A rule goes on heeding a safety message whose key could not be read, or that found its cell full, even if none
//!   triggers it any more.
//! - A shard that is appended meanwhile [adopts](Book::adopt) what the pages add for whole types of actor.
//! - A permit is dropped as soon as a leader might miss what revokes it. Where earlier revocations are unknown, the edit
//!   counts as one.
//! - A rule with `once` that replaces a shared one drops the permits that it got while a shard could lack it. That shard
//!   may have used them up.
//! - An owner trusts a rule's cells only while its page is `live`. It becomes so, empty, once every shard has
//!   promised to report to it, and a shard keeps its page until no owner's is live ([`Polls`](super::Polls)). A new
//!   version needs no promises: the earlier one hears every turn until all leaders that can reach the owner have it.

use std::collections::BTreeSet;

use rustc_hash::{FxHashMap, FxHashSet};

use super::{
    Cell, CellKey, Cells, ClosingTurn, Form, Key, Page, Pages, Pattern, Role, Rule, RuleId, Rules, Target,
    digest,
    edit_dates::{date_of_start, date_places, date_start},
    page::Company,
    versions::{Versions, unmatched},
};
use crate::engine::FormerFiles;
use tidegate_base::{ActorId, ActorType, Cluster, HORIZON, Moment, ShardId};

/// What a new leader must log before it runs a turn, in this order. It may fall at any point, so nothing is dropped
/// before its copy has a page.
#[derive(Debug, Default)]
pub struct Revision {
    pub earlier_versions: Vec<Page>,
    pub cells: Vec<(CellKey, Option<Cell>)>,
    pub pages: Vec<(RuleId, Option<Page>)>,
}

/// The earlier version of a rule on one actor, which gets copies of the cells of the actors that `concerns` names.
struct Fork {
    page: Page,
    concerns: Vec<(Role, Pattern)>,
}

/// One shard's part of the rules' state.
pub struct Book<'a> {
    pub shard: ShardId,
    /// `None` if it has had no leader that logs them: it is new, or was stopped for the upgrade from 0.3.0.
    pub pages: Option<&'a Pages>,
    /// What its last leader logged for its rules.
    pub digest: Option<u64>,
    pub cells: &'a Cells,
    pub actor_type: &'a dyn Fn(u32) -> ActorType,
    /// The cells that a pass is out for.
    pub lent: BTreeSet<&'a CellKey>,
}

impl Book<'_> {
    pub fn revise(
        &self,
        file: &Rules,
        cluster: &Cluster,
        former: Option<&FormerFiles>,
        now: Moment,
    ) -> Revision {
        let by_former = || self.completed(former?.rules.as_ref()?, cluster);
        let Some(completed) = by_former().or_else(|| self.completed(file, cluster)) else {
            return self.revise_pages(file, cluster, now);
        };
        let book = Book { pages: Some(&completed), lent: self.lent.clone(), ..*self };
        let mut revision = book.revise_pages(file, cluster, now);
        let changed = book.logged().filter(|&page| self.page(page.rule.id) != Some(page));
        revision.earlier_versions.extend(changed.cloned());
        revision
    }

    fn revise_pages(&self, file: &Rules, cluster: &Cluster, now: Moment) -> Revision {
        let mut pages: FxHashMap<RuleId, Page> = FxHashMap::default();
        for rule in file.rules.iter().filter(|rule| rule.remembers()) {
            pages.extend(self.take_up(rule, file, cluster).map(|page| (rule.id, page)));
        }
        let renamed = FxHashMap::from_iter(self.renamed(file));
        for (&old, &new) in &renamed {
            pages.entry(new).and_modify(|page| page.live = self.page(old).is_some_and(|old| old.live));
        }
        for rule in self.cells.rules().filter(|&rule| self.cells.is_bound_by_safety(rule)) {
            pages.entry(rule).and_modify(|page| page.rule.sees_safety = true);
        }
        let (edit, forks) = (ClosingTurn::by(self.shard, now), self.forks(&pages, file, cluster, now));
        let mut revision =
            Revision { cells: self.date_starts(&pages, file, cluster, edit), ..Revision::default() };
        for page in self.beyond_file(file, cluster) {
            let succession =
                page.succession(file).filter(|it| !it.is_split && !file.edit.incoming.contains(&it.heir));
            if let Some(heir) = succession.and_then(|it| pages.get_mut(&it.heir)) {
                heir.live = true;
            }
            pages.insert(page.rule.id, page);
        }
        self.keep_recast(&mut pages, file, cluster);
        let is_unknown = self.is_edited_in_upgrade(file);
        let fork_of =
            |key: &CellKey| forks.get(&key.rule).filter(|fork| self.names(&fork.concerns, key.actor()));
        let is_untouched =
            |id| !forks.contains_key(&id) && pages.get(&id).is_some_and(|page| self.keeps_all(page, file));
        let touched = FxHashSet::from_iter(self.cells.rules().filter(|&id| !is_untouched(id)));
        let cells = || {
            self.cells.iter().take_while(|_| !touched.is_empty()).filter(|it| touched.contains(&it.0.rule))
        };
        for (key, cell) in cells().take_while(|_| !forks.is_empty()) {
            if let Some(fork) = fork_of(key) {
                revision.cells.push((CellKey { rule: fork.page.rule.id, ..key.clone() }, Some(cell.clone())));
            }
        }
        for (key, cell) in cells() {
            if let Some(fork) = fork_of(key) {
                revision.cells.extend(self.convert((key, cell), &fork.page.rule, is_unknown, edit));
            }
            match pages.get(&key.rule) {
                Some(page) if self.keeps(page, (key, cell), file) => {
                    revision.cells.extend(self.convert((key, cell), &page.rule, is_unknown, edit));
                }
                Some(_) => {
                    let new = renamed.get(&key.rule);
                    revision
                        .cells
                        .extend(new.map(|&rule| (CellKey { rule, ..key.clone() }, Some(cell.clone()))));
                    revision.cells.push((key.clone(), None));
                }
                None => {
                    let heir = || {
                        file.rules.iter().find(|rule| rule.family == key.rule && pages.contains_key(&rule.id))
                    };
                    // A pass that is out would come back under the old id, and might have revoked it.
                    if let Some(heir) =
                        (self.pages.is_none() && !self.lent.contains(key)).then(heir).flatten()
                    {
                        revision.cells.push((CellKey { rule: heir.id, ..key.clone() }, Some(cell.clone())));
                    }
                    revision.cells.push((key.clone(), None));
                }
            }
        }
        revision.earlier_versions.extend(forks.into_values().map(|fork| fork.page));
        let gone = self.logged().map(|page| page.rule.id).filter(|id| !pages.contains_key(id));
        revision.pages.extend(gone.map(|id| (id, None)));
        pages.retain(|&id, page| self.page(id) != Some(page));
        revision.pages.extend(pages.into_iter().map(|(id, page)| (id, Some(page))));
        revision
    }

    /// The shared permits that this shard has only under their ids of up to 0.6.0, which followed the program's handlers.
    /// Gives each old id with the new one. Both stand for the same triggers at the same actors, so the cells carry over.
    pub fn renamed(&self, file: &Rules) -> Vec<(RuleId, RuleId)> {
        let ids = |rule: &Rule| (rule.former_id(), rule.id);
        let all = file.rules.iter().filter(|rule| rule.is_shared() && rule.permits()).map(ids);
        all.filter(|&(old, new)| !file.has(old) && self.page(old).is_some() && self.page(new).is_none())
            .collect()
    }

    /// The pages that go on although the file lacks their rules, or has later versions.
    fn beyond_file(&self, file: &Rules, cluster: &Cluster) -> Vec<Page> {
        let binds = |id| self.cells.binds(id) || self.lent.iter().any(|cell| cell.rule == id);
        if self.pages.is_none() {
            // Up to 0.3.0 there were no pages, and every rule's cells had the id of its family.
            let stored = file.rules.iter().filter(|it| it.is_binding() && it.is_shared() && binds(it.family));
            return stored
                .map(|rule| {
                    Page::new(Rule { id: rule.family, ..rule.clone() }, true).continued(rule, file, cluster)
                })
                .collect();
        }
        let goes_on = |page: &Page| {
            let replaces = |new: &Rule| new.replaces(&page.rule) || new.overlaps(&page.rule, cluster);
            let lasts = page.rule.is_interlock() || page.rule.is_binding() && file.rules.iter().any(replaces);
            let heir = file.heir_of(&page.rule);
            // A shared interlock may be closed by a turn that its owner has yet to hear of, or has lost.
            let may_bind = page.rule.is_shared() && (page.rule.is_interlock() || heir.is_some())
                || binds(page.rule.id)
                || page.is_still_whole(file, cluster);
            let live = page.live && lasts && may_bind && !file.edit.forgets(&page.rule);
            let next = || heir.map_or_else(|| page.clone(), |heir| page.continued(heir, file, cluster));
            (live || page.rule.is_shared()).then(|| Page { live, ..next() })
        };
        self.logged().filter(|page| !file.has(page.rule.id)).filter_map(goes_on).collect()
    }

    /// The earlier versions that still matter of this shard's edited rules on one actor, by the ids of those.
    fn forks(
        &self,
        pages: &FxHashMap<RuleId, Page>,
        file: &Rules,
        cluster: &Cluster,
        now: Moment,
    ) -> FxHashMap<RuleId, Fork> {
        let changed =
            pages.values().filter(|&new| new.rule.is_binding() && self.page(new.rule.id) != Some(new));
        let changed = Vec::from_iter(changed.map(|new| &new.rule));
        let known = FxHashSet::from_iter(self.logged().map(|page| page.rule.memory_digest()));
        let newcomers =
            Vec::from_iter(changed.iter().copied().filter(|new| !known.contains(&new.memory_digest())));
        let fork = |&heir: &&Rule| {
            let old = self.page(heir.id).filter(|_| !heir.is_shared())?;
            let whole = old.whole_rule();
            let rivals = Vec::from_iter(newcomers.iter().copied().filter(|it| it.overlaps(&whole, cluster)));
            let mut page = old.clone();
            let left_out = Versions { old: &whole, heir, cluster }.left_out();
            let is_split = old.is_split_by(&rivals, heir, file, cluster);
            let relying = rivals.iter().filter(|_| is_split || !left_out.is_empty());
            let mut concerns = Vec::from_iter(relying.flat_map(|rival| rival.patterns.clone()));
            if (Versions { old: &whole, heir, cluster }).miscounts() {
                concerns.clone_from(&whole.patterns);
            }
            // With no rival, a separation or a demand ends where the heir does not name it, as at a removal.
            concerns.extend(left_out.into_iter().filter(|_| heir.is_interlock()));
            if concerns.is_empty() {
                return None;
            }
            page.rule.id = RuleId::of(&(heir.id, now));
            page.company = if is_split { Company::Split } else { file.company_of(&whole, cluster) };
            Some((heir.id, Fork { page: page.continued(heir, file, cluster), concerns }))
        };
        changed.iter().filter_map(fork).collect()
    }

    /// Dates the start of each revocable rule on one actor that may not know of every revocation.
    fn date_starts(
        &self,
        pages: &FxHashMap<RuleId, Page>,
        file: &Rules,
        cluster: &Cluster,
        edit: ClosingTurn,
    ) -> Vec<(CellKey, Option<Cell>)> {
        let is_dated_here = |rule: &&Rule| rule.is_revocable() && !rule.is_shared();
        // The dates of a rule that leaves count for all of its actor's rules.
        let leaves = |rule: &&Rule| !file.has(rule.id) || file.edit.outgoing.contains(&rule.id);
        let leaving =
            Vec::from_iter(self.logged().map(|page| &page.rule).filter(is_dated_here).filter(leaves));
        let date = |new: &Rule| {
            let mut unheard =
                Vec::from_iter(new.patterns.iter().filter(|(role, _)| *role == Role::Ends).cloned());
            let mut since = None;
            // Until a rule has left, its dates judge only its own permits.
            let judges_all = |old: &&Rule| {
                let unseen = unmatched(cluster, &new.patterns, &old.patterns);
                !file.has(old.id) || unseen.iter().all(|(role, _)| *role != Role::Starts)
            };
            for old in self
                .page(new.id)
                .map(|page| &page.rule)
                .into_iter()
                .chain(leaving.iter().copied().filter(judges_all))
            {
                let rest = unmatched(cluster, &unheard, &old.patterns);
                if rest != unheard && old.id != new.id {
                    since = date_of_start(self.cells, self.shard, old.id).map(|it| it.later(since)).or(since);
                }
                unheard = rest;
            }
            let since = if unheard.is_empty() { since? } else { edit };
            Some(date_start(new.id, since.later(date_of_start(self.cells, self.shard, new.id))))
        };
        let edited = pages.values().filter(|_| self.pages.is_some()).map(|page| &page.rule);
        edited.filter(is_dated_here).filter_map(date).collect()
    }

    /// What its shared interlocks hold beyond the file, for types of actor. A new shard has no other way to know.
    pub fn bequests(&self, file: &Rules, cluster: &Cluster) -> Vec<Page> {
        let bequest = |page: &Page| {
            let heir = file.heir_of(&page.rule);
            let mut page = heir.map_or_else(|| page.clone(), |heir| page.continued(heir, file, cluster));
            let adds = !page.adds_nothing(file) && !file.edit.forgets(&page.rule);
            let patterns = &mut page.rule.patterns;
            patterns.append(&mut page.lingering);
            patterns.iter_mut().for_each(|(_, it)| it.to.retain(|target| matches!(target, Target::Type(_))));
            patterns.retain(|(_, it)| !it.to.is_empty());
            (adds && !patterns.is_empty()).then_some(Page { live: false, ..page })
        };
        let has_left =
            |page: &&Page| page.rule.is_shared() && page.rule.is_interlock() && !file.has(page.rule.id);
        self.logged().filter(has_left).filter_map(bequest).collect()
    }

    /// This shard's page with what another's bequest adds to it, if that is anything.
    pub fn adopt(&self, bequest: &Page, file: &Rules, cluster: &Cluster) -> Option<Page> {
        if file.has(bequest.rule.id) {
            return None;
        }
        let Some(own) = self.page(bequest.rule.id) else {
            let heir = file.heir_of(&bequest.rule);
            return Some(heir.map_or_else(|| bequest.clone(), |heir| bequest.continued(heir, file, cluster)));
        };
        let (mut page, missing) =
            (own.clone(), unmatched(cluster, &bequest.rule.patterns, &own.whole_rule().patterns));
        page.rule.patterns.extend_from_slice(&missing);
        (!missing.is_empty()).then_some(page)
    }

    /// Whether each of the file's shared rules that this shard keeps has started, in this version or an earlier one.
    pub fn has_started(shard: ShardId, pages: &Pages, file: &Rules) -> bool {
        let is_kept = |rule: &&Rule| rule.is_shared() && rule.remembers() && rule.is_kept_in(shard);
        let mut wanted =
            file.rules.iter().filter(is_kept).filter(|rule| !file.edit.outgoing.contains(&rule.id));
        wanted
            .all(|rule| pages.get(&rule.id).is_some_and(|page| page.live || page.is_understudy(pages, file)))
    }

    /// What a leader logs once it has revised the book for this file.
    pub fn seal(&self, file: &Rules) -> u64 {
        // A full outage puts the clock forward by enough for any other demand.
        let is_long = |rule: &Rule| matches!(rule.form, Form::Demand { within, .. } if within > HORIZON);
        let pages = self.pages.into_iter().flatten().map(|(_, page)| &page.rule);
        let lost_at = self.cells.time_lost_at().filter(|_| file.rules.iter().chain(pages).any(is_long));
        // Both steps of a replacement can have the same rules.
        let [incoming, outgoing] = [&file.edit.incoming, &file.edit.outgoing].map(BTreeSet::from_iter);
        digest(&(file.digest(), incoming, outgoing, &file.in_turn_order, lost_at))
    }

    /// Whether the file may undo what was begun before there were pages to carry it on. Of the rules of that
    /// time only a digest is left, so any edit may have narrowed an interlock.
    pub fn would_open(&self, file: &Rules) -> bool {
        let is_kept = |key: &CellKey| {
            file.rules.iter().any(|rule| rule.family == key.rule && self.maintains(rule, key))
        };
        let is_edited = self.is_edited_in_upgrade(file);
        let is_undone =
            |(key, cell): (_, &Cell)| is_edited && cell.is_closed() || cell.binds() && !is_kept(key);
        self.pages.is_none() && file.edit.forgotten.is_empty() && self.cells.iter().any(is_undone)
    }

    fn is_edited_in_upgrade(&self, file: &Rules) -> bool {
        self.pages.is_none() && self.digest != Some(file.former_digest())
    }

    fn page(&self, id: RuleId) -> Option<&Page> {
        self.pages?.get(&id).map(|page| &**page)
    }

    pub(super) fn logged(&self) -> impl Iterator<Item = &Page> {
        self.pages.into_iter().flat_map(Pages::values).map(|page| &**page)
    }

    fn take_up(&self, rule: &Rule, file: &Rules, cluster: &Cluster) -> Option<Page> {
        let (keeps, old) = (rule.is_kept_in(self.shard), self.page(rule.id));
        let is_here = |target: &Target| target.actor().is_none_or(|actor| actor.shard == self.shard);
        if old.is_none() && !keeps && !rule.patterns.iter().any(|(_, pattern)| pattern.to.iter().any(is_here))
        {
            return None;
        }
        // With no pages, no other shard is running either on a file that lacks the rule.
        let is_founded = self.pages.is_none() && !file.edit.incoming.contains(&rule.id);
        let mut page =
            Page::new(rule.clone(), old.map_or(!rule.is_shared() || keeps && is_founded, |old| old.live));
        page.in_turn_order = file.in_turn_order.contains(&rule.id);
        page.shares_permits = file.shares_permits(rule);
        if !rule.is_shared() {
            page.rule
                .patterns
                .iter_mut()
                .for_each(|(_, pattern)| pattern.to = pattern.to.iter().copied().filter(is_here).collect());
        } else {
            page.company = file.company_of(rule, cluster);
        }
        // A version that comes back to the file may have given places to its heir's actors. Each can free only its own.
        if let (Some(old), Form::Interlock { paired_by: Key::Target, .. }, true) =
            (old, &rule.form, rule.is_shared())
        {
            page.lingering = Versions { old: &old.whole_rule(), heir: rule, cluster }.left_out();
            page.lingering.retain(|(role, _)| *role != Role::Starts);
        }
        Some(page)
    }

    /// Whether every cell stays with the rule of this page as it is, whatever its actor. Most edits leave most rules so,
    /// and then none of their keys need be looked at.
    fn keeps_all(&self, page: &Page, file: &Rules) -> bool {
        let (rule, Some(old)) = (&page.rule, self.page(page.rule.id)) else { return false };
        let is_no_sooner = match (&rule.form, &old.rule.form) {
            (Form::Demand { within, .. }, Form::Demand { within: before, .. }) => {
                within >= before && self.cells.time_lost_at().is_none()
            }
            (form, _) => !matches!(form, Form::Demand { .. }),
        };
        (page.live || file.has(rule.id))
            && (page.shares_permits || !old.shares_permits)
            && rule.counts() == old.rule.counts()
            && is_no_sooner
            && (rule.is_shared() || rule.patterns == old.rule.patterns)
    }

    /// Whether a cell stays with the rule of this page.
    fn keeps(&self, page: &Page, (key, cell): (&CellKey, &Cell), file: &Rules) -> bool {
        let (rule, old) = (&page.rule, self.page(key.rule).map(|page| &page.rule));
        let triggers = |rule: &Rule| {
            let triggers = rule.patterns.iter().filter(|(role, _)| *role != Role::Gated);
            triggers.map(|(_, pattern)| self.reaches(pattern, key.actor())).collect::<Vec<_>>()
        };
        let is_redefined =
            || rule.permits() && !rule.is_shared() && old.is_some_and(|old| triggers(old) != triggers(rule));
        let may_be_used = cell.has_permits()
            && !page.shares_permits
            && self.page(key.rule).is_some_and(|old| old.shares_permits);
        (page.live || file.has(rule.id))
            && !may_be_used
            && (key.is_start() || !is_redefined() && self.maintains(rule, key))
    }

    /// What the limits of `rule` change in a cell that it takes over. With `is_unknown`, the earlier ones may have been any.
    fn convert(
        &self,
        (key, cell): (&CellKey, &Cell),
        rule: &Rule,
        is_unknown: bool,
        edit: ClosingTurn,
    ) -> Vec<(CellKey, Option<Cell>)> {
        let counted = self.page(key.rule).map_or(rule.counts() && !is_unknown, |old| old.rule.counts());
        let key = || CellKey { rule: rule.id, ..key.clone() };
        let new = match (counted, rule.counts()) {
            (true, false) => return date_places(&key(), cell, edit),
            (false, true) if cell.is_closed() => Some(cell.uncounted()),
            _ => rule.overdue(cell, self.cells).or_else(|| rule.due_sooner(cell)),
        };
        new.map(|cell| (key(), Some(cell))).into_iter().collect()
    }

    /// A cell that its rule would not keep up to date must go, or a later version could trust it.
    fn maintains(&self, rule: &Rule, key: &CellKey) -> bool {
        rule.is_shared() || self.names(&rule.patterns, key.actor())
    }

    fn names(&self, patterns: &[(Role, Pattern)], actor: ActorId) -> bool {
        patterns.iter().any(|(_, pattern)| self.reaches(pattern, actor))
    }

    fn reaches(&self, pattern: &Pattern, actor: ActorId) -> bool {
        let names = [Target::Type((self.actor_type)(actor.slot)), Target::Actor(actor)];
        names.iter().any(|name| pattern.to.binary_search(name).is_ok()) || pattern.names_in_a_set(names[1])
    }
}

impl Rule {
    fn remembers(&self) -> bool {
        !matches!(self.form, Form::Terms(_) | Form::Atomic { .. })
            && self.patterns.iter().any(|(role, _)| *role == Role::Starts)
    }

    pub(super) fn permits(&self) -> bool {
        matches!(self.form, Form::Requires(_) | Form::Recurring(_))
    }

    /// Whether `old` is a separation or a demand, and this has its name, or its form and a kind that starts it.
    fn replaces(&self, old: &Self) -> bool {
        let starts = |rule: &Self, kind| {
            rule.patterns.iter().any(|(role, it)| *role == Role::Starts && it.kind == kind)
        };
        let is_alike = std::mem::discriminant(&self.form) == std::mem::discriminant(&old.form)
            && self.patterns.iter().any(|(_, it)| starts(self, it.kind) && starts(old, it.kind));
        matches!(old.form, Form::Separation { .. } | Form::Demand { .. })
            && (is_alike || self.name == old.name)
    }

    pub fn is_interlock(&self) -> bool {
        matches!(self.form, Form::Interlock { .. })
    }

    pub fn is_kept_in(&self, shard: ShardId) -> bool {
        self.owners.binary_search_by_key(&shard, |owner| owner.shard).is_ok()
    }
}
