//! Reads what earlier releases logged of the rules.
//!
//! In the pages of 0.6.0, a shared rule has another id and names no actor of another shard. Read as they are, they make
//! the file look edited. The digest that their last leader logged shows which file they are of.

use std::sync::Arc;

use super::{Book, Form, Page, Pages, Role, Rule, RuleId, Rules, digest, page::Company};
use tidegate_base::Cluster;

/// The files on which release 0.6.0 last ran. It logged too little to tell an edit that comes with the upgrade from the
/// upgrade itself. Only a shard's first leader after the upgrade reads them.
#[derive(Debug)]
pub struct FormerFiles {
    pub cluster: Arc<Cluster>,
    /// `None` if they do not fit the present program.
    pub rules: Option<Arc<Rules>>,
}

impl Book<'_> {
    /// The pages with all that they leave out, if 0.6.0 wrote them for this very file.
    pub(super) fn completed(&self, file: &Rules, cluster: &Cluster) -> Option<Pages> {
        let is_partial = |page: &Page| page.rule.is_shared() && page.company == Company::Unlisted;
        let mut pages = self.pages.filter(|_| self.logged().any(is_partial))?.clone();
        let former = Vec::from_iter(file.rules.iter().map(|rule| file.as_of_0_6(rule)));
        let whole = file.edit.forgotten.iter().fold(digest(&former), |before, name| digest(&(before, name)));
        let after_full_outage = self.cells.time_lost_at().map(|time| digest(&(whole, time)));
        self.digest.filter(|&logged| logged == whole || Some(logged) == after_full_outage)?;
        for (old, new) in former.into_iter().zip(&file.rules) {
            if let Some(page) = pages.get_mut(&old.id).filter(|page| is_partial(page)) {
                let in_turn_order = file.in_turn_order.contains(&new.id);
                let company = file.company_of(new, cluster);
                *page = Arc::new(Page { rule: old, in_turn_order, company, ..Page::clone(page) });
            }
        }
        Some(pages)
    }
}

impl Rules {
    /// What releases up to 0.3.0 logged for these rules.
    pub(super) fn former_digest(&self) -> u64 {
        let former = |it: &'_ Rule| {
            let Rule { family, name, waits_for, form, patterns, sees_safety, owners, .. } = it.clone();
            (family, name, waits_for, form, patterns, sees_safety, owners)
        };
        digest(&self.rules.iter().map(former).collect::<Vec<_>>())
    }

    fn as_of_0_6(&self, rule: &Rule) -> Rule {
        match self.edit.former_groups.iter().find(|(id, ..)| *id == rule.id) {
            Some(&(_, id, ref owners)) => Rule { id, family: id, owners: owners.clone(), ..rule.clone() },
            None => Rule { id: rule.former_id(), ..rule.clone() },
        }
    }
}

impl Rule {
    /// Its id up to 0.6.0. That of a shared permit followed the program's handlers.
    pub(super) fn former_id(&self) -> RuleId {
        if !self.is_shared() || !matches!(self.form, Form::Requires(_) | Form::Recurring(_)) {
            return self.family;
        }
        let triggers = self.patterns.iter().filter(|(role, _)| *role != Role::Gated);
        RuleId::of(&(self.family, Vec::from_iter(triggers.map(|(_, it)| &it.to))))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::engine::{Cells, Key, Pattern, Target};
    use tidegate_base::{ActorId, ActorType, Kind, Moment, ShardId, Span};

    /// A lane's interlock and separation, for one actor in each of so many shards.
    fn lane(shards: u32, ids: [u64; 2]) -> Vec<Rule> {
        let actors = || (0..shards).map(|shard| ActorId { shard: ShardId(shard), slot: 0 });
        let to = Vec::from_iter(actors().map(Target::Actor));
        let pattern = |kind| Pattern { kind: Kind(kind), to: to.clone(), from: None, key: Key::Constant };
        let patterns = [(Role::Gated, pattern(1)), (Role::Starts, pattern(1)), (Role::Ends, pattern(2))];
        let rule = |at: usize, form| Rule {
            id: RuleId(ids[at]),
            family: RuleId(at as u64),
            name: String::new(),
            waits_for: String::new(),
            form,
            patterns: patterns[..3 - at].to_vec(),
            sees_safety: false,
            owners: actors().take(1).collect(),
        };
        let interlock = Form::Interlock { at_most: Some(1), paired_by: Key::Target };
        vec![rule(0, interlock), rule(1, Form::Separation { at_least: Span::secs(1) })]
    }

    #[test]
    fn only_unedited_rules_go_on_without_the_word_of_every_shard() {
        let pages =
            Pages::from_iter(lane(1, [0, 1]).into_iter().map(|it| (it.id, Page::new(it, true).into())));
        let book = Book {
            shard: ShardId(0),
            pages: Some(&pages),
            digest: Some(Rules::from(lane(2, [0, 1])).digest()),
            cells: &Cells::default(),
            actor_type: &|_| ActorType(0),
            lent: Default::default(),
        };
        for shards in [2, 3] {
            let revision =
                book.revise(&lane(shards, [8, 9]).into(), &Cluster::default(), None, Moment::default());
            let (_, heir) = revision.pages.iter().find(|(id, _)| *id == RuleId(8)).unwrap();
            assert_eq!(heir.as_ref().unwrap().live, shards == 2);
        }
    }
}
