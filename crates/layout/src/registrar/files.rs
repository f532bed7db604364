//! A node's own files found its cluster. After that they change nothing, so the node only says how they differ.

use super::Registrar;
use crate::{Version, changes::in_brief, stored::Files};

#[derive(Default)]
pub(super) struct OwnFiles {
    /// As they were last read. `None` if the node has none, or they cannot be read.
    version: Option<Version>,
    are_unreadable: bool,
    /// Somebody has started or reloaded the node with them, and they have not been seen to be harmless since.
    are_relied_on: bool,
}

impl Registrar {
    /// The node's files now say this, or cannot be read. They `are_relied_on` at a start and at a reload.
    pub fn note_files(&mut self, version: Option<Version>, are_relied_on: bool) {
        let are_relied_on = are_relied_on || self.files.are_relied_on;
        self.files = OwnFiles { are_unreadable: version.is_none(), version, are_relied_on };
        self.is_uninstalled = true;
        self.match_files();
    }

    /// Call it when the files or the agreed version have changed.
    pub(super) fn match_files(&mut self) {
        let Some((files, agreed)) = self.files.version.as_ref().zip(self.stored.agreed.as_ref()) else {
            return;
        };
        let (own, last) = (Files::of(files.head()), self.stored.files);
        // A host that is set up anew may be given any file that was once in force.
        let is_old =
            last.map_or_else(|| agreed.head().has_replaced(files.head()), |it| it.intent == own.intent);
        if is_old || own.intent == agreed.head().intent() {
            self.changes += u64::from(self.stored.files.replace(own) != Some(own));
        }
        self.files.are_relied_on = self.ignored_files().is_some();
    }

    /// What somebody who has started or reloaded the node may wrongly believe to be in force, in words. That is any
    /// synchronizer in its files, and all that they say if it has not had them before.
    pub fn ignored_files(&self) -> Option<String> {
        let agreed = self.stored.agreed.as_ref().filter(|_| self.files.are_relied_on)?;
        let Some(files) = &self.files.version else {
            return Some("its files cannot be read; its log says why".into());
        };
        let missing = files.synchronizers_missing_from(agreed);
        if !missing.is_empty() {
            return Some(format!("its rules file has {}, which is not in force", in_brief(&missing)));
        }
        let changes = (!self.stored.has_seen(files.head())).then(|| agreed.changes_to(files))?;
        Some(format!("its files have been edited, and only `apply` would {}", in_brief(&changes)))
    }

    /// How the node or its files differ from the agreed version, if they do.
    pub fn remark(&self) -> Option<String> {
        if self.awaits_founding {
            return Some(
                "serves nothing until it hears its cluster. If that is new, run `tidegate found`".into(),
            );
        }
        let Some(agreed) = &self.stored.agreed else {
            return Some("runs its own files, until most nodes have started with the same".into());
        };
        let head = agreed.head();
        if self.running.id() != agreed.id() {
            let changes = in_brief(&self.running.changes_to(agreed));
            Some(format!("needs a restart{}{changes}", if changes.is_empty() { "" } else { ", to " }))
        } else if self.is_held() {
            Some("serves nothing until `apply` has added it".into())
        } else if self.taken_rules.is_none() && head.growth().step == head.number {
            Some(
                "has yet to finish a change of actors, for which its shards and those of the same sets must run"
                    .into(),
            )
        } else if head.growth().is_building() {
            Some("adds actors once every zone has taken this version, or `apply` is run again".into())
        } else if self.taken_rules.is_none() {
            Some("has yet to take up the rules of this version".into())
        } else if head.is_halfway() {
            Some("enforces two rules files, until the other nodes have both".into())
        } else if head.rules.len() > 1 {
            Some("enforces two rules files, until either is applied alone".into())
        } else if self.files.are_unreadable {
            Some("has files that cannot be read, and would not start with them".into())
        } else {
            let files = self.files.version.as_ref().filter(|it| it.head().content() != head.content())?;
            let changes = in_brief(&agreed.changes_to(files));
            Some(format!("has files that are not in force, and would {changes} if given to `apply`"))
        }
    }
}
