//! A `requires` or a `window` that an edit *recasts* as an interlock or a separation.
//!
//! Both hold a message after a stop, or for a time after a turn. But the new rule starts open, and the old one cannot say
//! which keys to close: it records permits, and forgets which keys were revoked. So the old rule goes on whole. Beside a
//! separation it ends once that has waited its time, and beside an interlock only by `forget`.

use rustc_hash::{FxHashMap, FxHashSet};

use super::{Book, Form, Page, Rule, RuleId, Rules, page::Company, versions::unmatched};
use tidegate_base::{Cluster, Span};

impl Book<'_> {
    /// Adds to the revised `pages` what recast rules held and the file no longer does.
    pub(super) fn keep_recast(&self, pages: &mut FxHashMap<RuleId, Page>, file: &Rules, cluster: &Cluster) {
        let known = FxHashSet::from_iter(self.logged().map(|page| page.rule.memory_digest()));
        let binding = Vec::from_iter(file.rules.iter().filter(|rule| rule.is_binding()));
        for old in self.logged().filter(|page| page.rule.permits() && !file.edit.forgets(&page.rule)) {
            let whole = old.whole_rule();
            let is_new = |rule: &Rule| match &old.company {
                _ if file.edit.incoming.contains(&rule.id) => true,
                Company::Split => true,
                Company::Listed(listed) => !listed.contains(&rule.memory_digest()),
                Company::Unlisted => {
                    pages.get(&rule.id).is_some_and(|it| !known.contains(&it.rule.memory_digest()))
                }
            };
            if binding.iter().any(|rule| rule.overlaps(&whole, cluster) && is_new(rule)) {
                let page = recast(Page::new(whole, old.live), pages.get(&old.rule.id), file, cluster);
                pages.extend(page.map(|page| (old.rule.id, Page { company: Company::Split, ..page })));
            }
        }
    }
}

/// The page that takes the place of the `revised` one, unless the file still holds all that the `old` one did.
fn recast(old: Page, revised: Option<&Page>, file: &Rules, cluster: &Cluster) -> Option<Page> {
    let Some(new) = file.rules.iter().rfind(|new| new.family == old.rule.family) else { return Some(old) };
    let new = file.rule(old.rule.id).unwrap_or(new);
    let (lingering, mut form) = (unmatched(cluster, &old.rule.patterns, &new.patterns), new.form.clone());
    if let (Form::Requires(limits), Form::Requires(earlier)) = (&mut form, &old.rule.form) {
        limits.at_least = limits.at_least.max(earlier.at_least);
    }
    let has_lost = !lingering.is_empty() || form != new.form;
    let Some(revised) = revised.filter(|_| new.id == old.rule.id) else { return has_lost.then_some(old) };
    // Step 2 of a replacement may yet take something away, and by then no rule is new.
    (has_lost || file.has_incoming()).then(|| Page {
        rule: Rule { form, ..revised.rule.clone() },
        lingering,
        ..revised.clone()
    })
}

impl Page {
    /// Whether it is of a recast rule, and holds more than the file does.
    pub fn is_recast(&self, file: &Rules) -> bool {
        let holds_more = |new: &Rule| !self.lingering.is_empty() || new.form != self.rule.form;
        self.rule.permits()
            && self.company == Company::Split
            && file.rule(self.rule.id).is_none_or(holds_more)
    }

    /// What is left of it once the file alone holds.
    pub fn without_recast(&self, file: &Rules) -> Option<Self> {
        match file.rule(self.rule.id) {
            Some(new) => Some(Self::new(Rule { form: new.form.clone(), ..self.rule.clone() }, self.live)),
            None => self.rule.is_shared().then(|| Self::new(self.rule.clone(), false)),
        }
    }

    /// How long the rules that replace a recast one take to know all that matters. An interlock never does.
    pub fn recast_for(&self, file: &Rules, cluster: &Cluster) -> Option<Span> {
        let wait =
            |rule: &Rule| if let Form::Separation { at_least } = rule.form { Some(at_least) } else { None };
        file.overlapping(&self.whole_rule(), cluster)
            .try_fold(Span::ZERO, |longest, rule| Some(longest.max(wait(rule)?)))
    }
}
