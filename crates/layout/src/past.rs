//! What a version remembers of earlier ones, so that an old file can be told from an edit.

use std::collections::{BTreeMap, BTreeSet};

use serde::Serialize;
use tidegate_link::Digest;
use tidegate_proto::ActorId;

use crate::{Head, Version, changes::settings};

/// One thing that files can say differently.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
pub(crate) enum Subject {
    Setting(&'static str),
    /// Whether the node of this name is retired.
    Retired(String),
    /// The address of the node of this name.
    Place(String),
    Synchronizer(String),
    /// Any other key of a rules file.
    RulesKey(String),
    /// The members of this fixed set.
    Set(String),
}

/// What files say of each subject that they mention.
pub(crate) type Facts = BTreeMap<Subject, String>;

/// Heads are stored with digests of these, so variants may only be appended, here and to [`Subject`].
#[derive(Serialize)]
pub(crate) enum Past<'a> {
    /// An earlier version had this [intent](Head::intent).
    Intent(Digest),
    /// A command has replaced this value, or this lack of one.
    Replaced(&'a Subject, Option<&'a String>),
    /// This part of the rules is not as the first version had it, or once was not.
    Changed(&'a Subject),
    /// These two rules files are a command's first step, and the second is to follow.
    Halfway(&'a [Digest]),
    /// Every version since the first has noted all of the above, which release 0.6.0 did not.
    Whole,
    /// No command of 0.6.0 has replaced a rule or a setting.
    ValuesOnRecord,
    /// Heads that 0.7.0 made have these two, so no other variant may take their numbers.
    #[expect(dead_code)]
    Upgraded,
    #[expect(dead_code)]
    UpgradedAt(u32),
}

impl Head {
    pub(crate) fn remembers(&self, past: &Past<'_>) -> bool {
        self.past.contains(&Digest::of(past))
    }

    pub(crate) fn remember(&mut self, past: &Past<'_>) {
        self.past.insert(Digest::of(past));
    }

    pub(crate) fn inherit_past(&mut self, parent: &Self) {
        self.past.extend(&parent.past);
        if parent.knows_whole_past() {
            self.remember(&Past::Whole);
        }
        if parent.knows_replaced_values() {
            self.remember(&Past::ValuesOnRecord);
        }
    }

    /// Whether what it does not remember never happened.
    pub(crate) fn knows_whole_past(&self) -> bool {
        self.number == 1 || self.remembers(&Past::Whole)
    }

    /// Likewise, but only of the rules and settings that commands have replaced. For those, 0.6.0 left a digest of the
    /// whole, which does not say what part had changed.
    pub(crate) fn knows_replaced_values(&self) -> bool {
        self.past.is_empty() || self.remembers(&Past::ValuesOnRecord)
    }

    /// Whether a command has begun to replace the rules, and the nodes are to finish that if it does not.
    pub fn is_halfway(&self) -> bool {
        self.remembers(&Past::Halfway(&self.rules))
    }

    /// Whether a command has replaced exactly these rules files.
    pub(crate) fn has_replaced_rules(&self, rules: &[Digest]) -> bool {
        self.rules != rules && self.past.contains(&Digest::of(&rules))
    }

    /// What the cluster file says.
    pub(crate) fn facts(&self) -> Facts {
        let mut facts =
            Facts::from(settings(&self.settings).map(|(key, value)| (Subject::Setting(key), value)));
        for entry in &self.nodes {
            facts.insert(Subject::Place(entry.spec.name.clone()), entry.place());
            facts.extend(entry.is_retired.then(|| retirement(&entry.spec.name)));
        }
        facts
    }
}

pub(crate) fn retirement(node: &str) -> (Subject, String) {
    (Subject::Retired(node.into()), "true".into())
}

pub(crate) const SYNCHRONIZERS: &str = "synchronizer";

/// The parts of a rules file, with its synchronizers in their order.
pub(crate) fn parts_of_rules(text: &str) -> Vec<(Subject, toml::Value)> {
    let mut file: toml::Table = text.parse().unwrap_or_default();
    let synchronizers = file.remove(SYNCHRONIZERS).and_then(|it| it.as_array().cloned()).unwrap_or_default();
    let name =
        |entry: &toml::Value| entry.get("name").and_then(toml::Value::as_str).unwrap_or_default().into();
    let named = synchronizers.into_iter().map(|entry| (Subject::Synchronizer(name(&entry)), entry));
    named.chain(file.into_iter().map(|(key, value)| (Subject::RulesKey(key), value))).collect()
}

pub(crate) fn facts_of_rules(text: &str) -> Facts {
    parts_of_rules(text).into_iter().map(|(subject, value)| (subject, value.to_string())).collect()
}

/// The subjects of which these two say different things.
pub(crate) fn differences<'a>(one: &'a Facts, other: &'a Facts) -> BTreeSet<&'a Subject> {
    one.keys().chain(other.keys()).filter(|subject| one.get(subject) != other.get(subject)).collect()
}

/// What the user of a command is known to have seen of the layouts.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Seen(pub BTreeSet<u64>);

impl Seen {
    pub fn note_cluster_file(&mut self, version: &Version) {
        let (head, facts) = (version.head(), version.head().facts());
        let marks = head.nodes.iter().map(|entry| retirement(&entry.spec.name).0);
        self.0.extend(facts.keys().cloned().chain(marks).map(|subject| mark_of(&subject, &facts)));
        self.0.extend(version.cluster().iter().flat_map(|it| &it.sets).map(mark_of_set));
    }

    /// Of its rules file with this number.
    pub fn note_rules(&mut self, version: &Version, file: usize) {
        let Some(text) = version.rules_texts().into_iter().nth(file) else { return };
        let facts = facts_of_rules(&text);
        self.0.extend(facts.keys().map(|subject| mark_of(subject, &facts)));
        self.0.extend(version.head().rules.get(file).map(|meaning| meaning.brief()));
    }
}

fn mark_of(subject: &Subject, facts: &Facts) -> u64 {
    Digest::of(&(subject, facts.get(subject))).brief()
}

fn mark_of_set(set: (&String, &Vec<ActorId>)) -> u64 {
    Digest::of(&set).brief()
}

impl Version {
    /// What its newest rules file says.
    pub(crate) fn facts_of_rules(&self) -> Facts {
        self.rules_texts().last().map(|text| facts_of_rules(text)).unwrap_or_default()
    }

    /// The parts of `agreed` that these files would undo although their user may never have seen them, in words.
    ///
    /// A file does not say which version it was made from. So a part counts as seen only if that is on record, or if
    /// it is known to have been the same since the first version.
    pub fn unseen_in(&self, agreed: &Self, seen: &Seen) -> Vec<String> {
        let (head, mut unseen) = (agreed.head(), Vec::new());
        let (old, new) = (head.facts(), self.head().facts());
        let goes_back = |subject, new: &Facts| head.remembers(&Past::Replaced(subject, new.get(subject)));
        let (reverted, fresh): (Vec<_>, Vec<_>) =
            differences(&old, &new).into_iter().partition(|subject| goes_back(subject, &new));
        let is_of_new_node = |subject: &Subject| match subject {
            Subject::Place(node) | Subject::Retired(node) => !old.contains_key(&Subject::Place(node.clone())),
            _ => false,
        };
        let doubtful = fresh.iter().copied().filter(|it| !head.knows_whole_past() && !is_of_new_node(it));
        let undone = reverted.into_iter().chain(doubtful);
        unseen.extend(undone.filter(|subject| !seen.0.contains(&mark_of(subject, &old))));

        let (old, new) = (agreed.facts_of_rules(), self.facts_of_rules());
        let has_old_rules = head.has_replaced_rules(&self.head().rules);
        let has_seen_rules = head.rules.last().is_some_and(|meaning| seen.0.contains(&meaning.brief()));
        unseen.extend(differences(&old, &new).into_iter().filter(|&subject| {
            let is_seen = has_seen_rules || seen.0.contains(&mark_of(subject, &old));
            // Whoever edits the cluster file may not have looked at the rules file that it names.
            let is_doubtful = !fresh.is_empty()
                || has_old_rules
                || !head.knows_whole_past()
                || head.remembers(&Past::Changed(subject));
            let is_undone = if old.contains_key(subject) {
                is_doubtful
            } else {
                head.remembers(&Past::Replaced(subject, new.get(subject)))
            };
            has_old_rules && !fresh.is_empty() || is_undone && !is_seen
        }));
        unseen.into_iter().chain(&self.unseen_sets(agreed, seen)).map(Subject::in_words).collect()
    }

    /// The fixed sets that these files would take out, or whose present members they would change.
    fn unseen_sets(&self, agreed: &Self, seen: &Seen) -> Vec<Subject> {
        let next = agreed.head().growth().has_grown().then(|| self.applied_to(agreed).cluster());
        let Some((old, new)) = agreed.cluster().zip(next.flatten()) else { return Vec::new() };
        let changed =
            old.sets.iter().filter(|(name, _)| new.growth != old.growth && new.growth.changes_set(name));
        changed
            .filter(|&set| !seen.0.contains(&mark_of_set(set)))
            .map(|it| Subject::Set(it.0.clone()))
            .collect()
    }

    /// Those of its synchronizers that no rules file of `other` has in the same form, in words.
    pub fn synchronizers_missing_from(&self, other: &Self) -> Vec<String> {
        let [own, theirs] = [self, other].map(|version| {
            BTreeSet::from_iter(version.rules_texts().iter().flat_map(|text| facts_of_rules(text)))
        });
        let missing = own.difference(&theirs).map(|(subject, _)| subject);
        missing.filter(|subject| matches!(subject, Subject::Synchronizer(_))).map(Subject::in_words).collect()
    }

    /// Whether these files say anything else of trips than `agreed` does.
    pub fn changes_trips_of(&self, agreed: &Self) -> bool {
        let [old, new] = [agreed, self].map(|version| {
            let parts = version.rules_texts().into_iter().flat_map(|text| parts_of_rules(&text));
            BTreeMap::from_iter(parts.filter(|(_, entry)| entry.get("trips").is_some()))
        });
        old != new
    }
}

impl Subject {
    fn in_words(&self) -> String {
        match self {
            Self::Setting(key) => format!("`{key}`"),
            Self::RulesKey(key) => format!("`{key}`"),
            Self::Retired(node) => format!("whether {node} is retired"),
            Self::Place(node) => format!("the address of {node}"),
            Self::Synchronizer(name) => format!("synchronizer {name}"),
            Self::Set(name) => format!("set {name}"),
        }
    }
}
