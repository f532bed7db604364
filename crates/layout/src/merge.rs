//! What a node's own files make of the agreed version. Whatever is merely old in them gives way.
//!
//! Release 0.6.0 did not record which values its commands replaced. Where it may have replaced any, all that files
//! would change or take away counts as old, unless the node's last files matched the agreed version.

use std::{collections::BTreeMap, sync::Arc};

use tidegate_proto::{Cluster, Settings};

use crate::{
    Head, Texts, Version,
    past::{Past, SYNCHRONIZERS, Subject, differences, facts_of_rules, parts_of_rules, retirement},
    proposal::blocking,
    rewriting::rewrite,
};

/// How far the node's last files matched the agreed version. So far nothing in the new ones is left over, and they may
/// bring back what a command has replaced.
#[derive(Clone, Copy, PartialEq, PartialOrd)]
pub(crate) enum Matched {
    Not,
    ButForAddresses,
    Wholly,
}

impl Version {
    /// These files as the version that follows `agreed`.
    pub(crate) fn as_edit_of(&self, agreed: &Self, matched: Matched) -> Self {
        let (own, old) = (self.head(), agreed.head());
        // Files from before an addition take nothing of it back.
        let lacks_additions = own.parts[0] != old.parts[0] && old.has_actors_of(own);
        let has_same_actors = old.has_actors_of(own);
        let lacks_nodes = own.nodes.len() < old.nodes.len();
        // Entries cannot be taken away, so files that lack any are old whatever came before them.
        let is_shorter =
            lacks_nodes || lacks_additions || !has_same_actors && self.entries() < agreed.entries();
        let matched = if is_shorter { Matched::Not } else { matched };
        let is_old = matched == Matched::Not && old.remembers(&Past::Intent(own.intent()));

        let mut head = if is_old { old.with_network_of(own) } else { Head::clone(own) };
        let mut rules = if is_old { agreed.clone() } else { self.clone() };
        if matched == Matched::Not && !is_old {
            rules = self.with_newer_rules_of(agreed);
            head.take_newer_settings(old);
            head.nodes.iter_mut().zip(&old.nodes).for_each(|(own, old)| own.is_retired |= old.stays_retired);
        }
        head.keep_nodes_in_service(old, matched);
        for (own, old) in head.nodes.iter_mut().zip(&old.nodes) {
            if matched < Matched::Wholly && old.former.contains(&own.place()) {
                (own.address, own.host) = (old.address, old.host.clone());
            }
        }
        let is_extended = lacks_nodes && has_same_actors && old.has_nodes_of(own);
        if is_extended {
            head.nodes.extend_from_slice(&old.nodes[head.nodes.len()..]);
        }
        if is_old || is_extended || lacks_additions { agreed } else { self }
            .saying(head, &rules)
            .after(agreed)
    }

    /// What a node may run of this edit until it is agreed: further nodes, and its own way to the others. Those take
    /// nothing away from the agreed version.
    pub(crate) fn restrained_by(&self, agreed: &Self) -> Self {
        let (mut head, old) = (Head::clone(self.head()), agreed.head());
        head.settings = head.settings.with_live(&old.settings);
        head.nodes.iter_mut().zip(&old.nodes).for_each(|(own, old)| own.is_retired = old.is_retired);
        head.nodes.extend(old.nodes.iter().skip(head.nodes.len()).cloned());
        let has_grown = self.head().parts[0] != old.parts[0] && old.has_actors_of(self.head());
        let restrained = if has_grown { agreed } else { self }.saying(head, agreed).after(agreed);
        let is_same = |other: &&Self| other.head().content() == restrained.head().content();
        [agreed, self].into_iter().find(is_same).cloned().unwrap_or(restrained)
    }

    /// What a node has of this edit while it waits to hear from the others. It must hear every node that either version
    /// has in service, and it keeps the rules that it started with.
    pub(crate) fn pending_beside(&self, agreed: &Self) -> Self {
        let (mut head, old) = (Head::clone(self.head()), agreed.head());
        head.settings = head.settings.with_live(&old.settings);
        head.nodes.iter_mut().zip(&old.nodes).for_each(|(own, old)| own.is_retired &= old.is_retired);
        self.saying(head, self)
    }

    /// This version's actors under another head, with the rules of `rules`. Its cluster file is rewritten to match.
    pub(crate) fn saying(&self, head: Head, rules: &Self) -> Self {
        let [own, theirs] = [self, rules].map(|version| version.texts().unwrap_or_default());
        let paths = theirs.cluster.as_deref().filter(|_| theirs.meanings != own.meanings);
        let cluster = own.cluster.and_then(|text| rewrite(&text, self.head(), &head, paths));
        self.with_texts(head, &Texts { cluster, ..theirs })
    }

    /// How many actors, endpoints and dynamic sets it has.
    fn entries(&self) -> usize {
        let actors = |cluster: &Cluster| cluster.shards.iter().map(|shard| shard.actors.len()).sum::<usize>();
        self.cluster().map_or(0, |it| actors(&it) + it.endpoints.len() + it.dynamic_sets.len())
    }

    fn with_newer_rules_of(&self, agreed: &Self) -> Self {
        if self.head().rules == agreed.head().rules {
            return self.clone();
        } else if agreed.head().has_replaced_rules(&self.head().rules) {
            return agreed.clone();
        }
        let mut texts = self.texts().unwrap_or_default();
        for (text, meaning) in texts.rules.iter_mut().zip(&mut texts.meanings) {
            if let Some(meaning_of) = self.meaning_of.filter(|_| !agreed.head().rules.contains(meaning))
                && let Some(renewed) = renew_rules(text, agreed)
            {
                (*meaning, *text) = (meaning_of(&renewed), renewed);
            }
        }
        self.with_texts(Head::clone(self.head()), &texts)
    }
}

/// This rules file with the agreed form of each part that a command has replaced. `None` if it has no such part.
fn renew_rules(text: &str, agreed: &Version) -> Option<Arc<str>> {
    let (own, newest) = (facts_of_rules(text), agreed.facts_of_rules());
    let mut old = differences(&own, &newest);
    old.retain(|subject| {
        agreed.head().remembers(&Past::Replaced(subject, own.get(subject)))
            || !agreed.head().knows_replaced_values() && newest.contains_key(subject)
    });
    old.first()?;
    let mut newer = BTreeMap::from_iter(parts_of_rules(agreed.rules_texts().last()?));
    newer.retain(|subject, _| old.contains(subject));
    let renew =
        |part: (Subject, _)| if old.contains(&part.0) { newer.remove_entry(&part.0) } else { Some(part) };
    let parts = Vec::from_iter(parts_of_rules(text).into_iter().filter_map(renew));
    let (mut file, mut synchronizers) = (toml::Table::new(), Vec::new());
    for (subject, value) in parts.into_iter().chain(newer) {
        match subject {
            Subject::RulesKey(key) => _ = file.insert(key, value),
            _ => synchronizers.push(value),
        }
    }
    file.extend((!synchronizers.is_empty()).then(|| (SYNCHRONIZERS.into(), synchronizers.into())));
    let text = toml::to_string(&file).ok()?;
    if facts_of_rules(&text) == newest { agreed.rules_texts().pop() } else { Some(text.into()) }
}

impl Head {
    fn with_network_of(&self, files: &Self) -> Self {
        let mut head = Self { mtu: files.mtu, ..self.clone() };
        for (entry, own) in head.nodes.iter_mut().zip(&files.nodes) {
            (entry.address, entry.host) = (own.address, own.host.clone());
        }
        head
    }

    fn take_newer_settings(&mut self, agreed: &Self) {
        let facts = self.facts();
        let is_old = |key| {
            let subject = Subject::Setting(key);
            !agreed.knows_replaced_values()
                || agreed.remembers(&Past::Replaced(&subject, facts.get(&subject)))
        };
        let newest = |key| if is_old(key) { &agreed.settings } else { &self.settings };
        self.settings = Settings {
            takeover_delay: newest("takeover_delay").takeover_delay,
            shard_memory: newest("shard_memory_mib").shard_memory,
            replace_after: newest("replace_after").replace_after,
            keep_ids_for: newest("keep_ids_for").keep_ids_for,
            keep_records_for: newest("keep_records_for").keep_records_for,
            topic_bytes: newest("topic_mib").topic_bytes,
            ..self.settings.clone()
        };
    }

    /// A node that a command has taken back may hold a shard again, and an edit drains nothing. So its old mark counts
    /// only beside a new one, in files that give up so many nodes that no command could.
    fn keep_nodes_in_service(&mut self, agreed: &Self, matched: Matched) {
        let adds_marked = self.nodes.iter().skip(agreed.nodes.len()).any(|entry| entry.is_retired);
        let pairs = self.nodes.iter_mut().zip(&agreed.nodes);
        let marked = pairs.filter(|(own, old)| own.is_retired && !old.is_retired).map(|(own, _)| own);
        let (old, new): (Vec<_>, Vec<_>) = marked.partition(|entry| {
            let (subject, value) = retirement(&entry.spec.name);
            agreed.remembers(&Past::Replaced(&subject, Some(&value)))
        });
        let (marks, voters) = (old.len() + new.len(), agreed.in_service().count());
        if new.is_empty() && !adds_marked || marks < blocking(voters) {
            old.into_iter().for_each(|entry| entry.is_retired = false);
        }
        // Release 0.6.0 left no trace of taking a node back, so marks are left to a command while one could be agreed.
        let may_be_old = matched == Matched::Not && !agreed.knows_whole_past() && !adds_marked;
        if may_be_old && voters - marks > blocking(voters) {
            new.into_iter().for_each(|entry| entry.is_retired = false);
        }
    }
}
