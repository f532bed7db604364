//! A file does not say which version it was made from. So a command replaces only a file that its user has seen.

use std::collections::BTreeSet;

use tidegate_link::Digest;

use crate::{Head, Version};

/// The *marks* of the files that the user of a command is known to have seen. A mark stands for all that one file says.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Seen(pub BTreeSet<u64>);

impl Head {
    /// Of its cluster file, and of its newest rules file.
    pub(crate) fn marks(&self) -> [u64; 2] {
        let nodes = Vec::from_iter(self.nodes.iter().map(|it| (&it.spec, it.is_retired, it.place())));
        let cluster = Digest::of(&(self.fixed(), &self.settings, self.mtu, nodes));
        [cluster.brief(), self.rules.last().map_or(0, |meaning| meaning.brief())]
    }
}

impl Seen {
    pub fn note_cluster_file(&mut self, version: &Version) {
        self.0.insert(version.head().marks()[0]);
    }

    /// Of its rules file with this number.
    pub fn note_rules(&mut self, version: &Version, file: usize) {
        self.0.extend(version.head().rules.get(file).map(|meaning| meaning.brief()));
    }

    /// The file of `agreed` that these would replace although their user may never have seen it, in words.
    ///
    /// One that has never changed counts as seen, since the user has no older one to start from.
    pub fn lacks(&self, agreed: &Version, files: &Version) -> Option<&'static str> {
        let (head, [cluster, rules]) = (agreed.head(), agreed.head().marks());
        let changes_cluster = cluster != files.head().marks()[0];
        if changes_cluster && !self.0.contains(&cluster) && !head.is_as_founded(cluster) {
            return Some("cluster file");
        }
        // Whoever edits the cluster file may not have looked at the rules file that it names.
        let may_be_by_mistake = changes_cluster && !agreed.synchronizers_missing_from(files).is_empty();
        let is_seen = self.0.contains(&rules) || head.is_as_founded(rules) && !may_be_by_mistake;
        (head.rules != files.head().rules && !is_seen).then_some("rules")
    }
}
