//! A node's own files are only a proposal.
//!
//! A node that starts with an edit cannot tell a full stop, after which all nodes have it, from a mistake on a few. If
//! the edit is of the rules or the actors, it therefore serves under neither version until the others have answered.
//! If too few of them have the edit, it serves under the agreed version and goes on proposing its own.

use std::collections::BTreeSet;

use tidegate_link::Digest;
use tidegate_proto::{Instant, NodeId, Span};

use super::Registrar;
use crate::{Head, NodeEntry, Stance, Version, changes::in_brief, proposal::blocking, stored::Files};

/// How long a starting node waits for its edit to be agreed, while another is known to serve without it.
const PATIENCE: Span = Span::secs(2);

pub(super) struct Edit {
    files: Version,
    /// What those make of the agreed version, and its intent.
    pub version: Version,
    pub intent: Digest,
    /// Until the node that started with it has heard how the others stand.
    pub wait: Option<Wait>,
}

pub(super) struct Wait {
    since: Instant,
    /// The voters whose files say something else.
    dissenters: BTreeSet<NodeId>,
}

impl Registrar {
    pub(super) fn start_with(&mut self, now: Instant, files: Version) {
        let text = files.digest_of_rules_texts();
        self.rewritten_rules = self.stored.enforced_rules.is_some_and(|last| last != text).then_some(text);
        self.note_files(Some(files.clone()));
        self.edit = self.edit_by(files, Some(Wait { since: now, dissenters: BTreeSet::new() }));
    }

    /// `None` if these files are merely old.
    fn edit_by(&self, files: Version, wait: Option<Wait>) -> Option<Edit> {
        let version = self.stored.edit(&files)?;
        Some(Edit { files, intent: version.head().intent(), version, wait })
    }

    /// The node's files now say this, or cannot be read. That changes nothing until they are [reloaded](Self::reload).
    pub fn note_files(&mut self, files: Option<Version>) {
        (self.are_files_unreadable, self.is_uninstalled) = (files.is_none(), true);
        self.files = files;
        self.match_files();
    }

    /// Proposes the files if they have been edited. False if that edit needs a restart.
    pub fn reload(&mut self, now: Instant, files: Version) -> bool {
        self.note_files(Some(files.clone()));
        let edit = self.edit_by(files, None);
        let content = |edit: &Option<Edit>| edit.as_ref().map(|it| it.version.head().content());
        if content(&edit) == content(&self.edit) {
            return true;
        }
        let next = edit.as_ref().map(|edit| &edit.version).or(self.stored.agreed.as_ref());
        if !next.is_some_and(|next| self.running.head().can_become(next.head()))
            || edit.as_ref().is_some_and(|edit| self.needs_command(edit.version.head()))
        {
            return false;
        }
        let has_same_rules = |old: &Edit| Some(&old.version.head().rules) == next.map(|it| &it.head().rules);
        let wait = self.edit.take().filter(has_same_rules).and_then(|old| old.wait);
        self.edit = edit.map(|edit| Edit { wait, ..edit });
        self.follow(now);
        true
    }

    /// Only a command can see that a node which is to move has stopped, or take all nodes to other rules in step.
    fn needs_command(&self, files: &Head) -> bool {
        let own = [self.started.head(), self.running.head()];
        let stays = |(at, entry): (usize, &NodeEntry)| {
            own.iter().any(|head| head.nodes.get(at).is_some_and(|it| it.place() == entry.place()))
        };
        let mut known = self.stored.agreed.iter().chain(self.edit.iter().map(|edit| &edit.version));
        own[0].mtu != files.mtu
            || !known.any(|it| it.head().rules == files.rules)
            || !files.nodes.iter().take(own[1].nodes.len()).enumerate().all(stays)
    }

    fn match_files(&mut self) {
        if let Some(files) = self.files.as_ref().filter(|it| self.stored.edit(it).is_none()) {
            self.settle_files(Files::of(files.head()));
        }
        if let Some((files, agreed)) = self.files.as_ref().zip(self.stored.agreed.as_ref())
            && files.synchronizers_missing_from(agreed).is_empty()
        {
            let text = Some(files.digest_of_rules_texts());
            self.changes += u64::from(std::mem::replace(&mut self.stored.enforced_rules, text) != text);
            self.rewritten_rules = None;
        }
    }

    /// The synchronizers of the node's own files that it neither enforces nor proposes, in words.
    pub fn ignored_rules(&self) -> Vec<String> {
        let wanted = self.edit.as_ref().map(|edit| &edit.version).or(self.stored.agreed.as_ref());
        let missing = self.files.as_ref().zip(wanted).map(|(files, it)| files.synchronizers_missing_from(it));
        missing.unwrap_or_default()
    }

    /// Whether someone has written to its rules file and then started it, and so may count on the
    /// [ignored rules](Self::ignored_rules). An untouched file is just what a power cut leaves.
    pub fn has_started_with_rewritten_rules(&self) -> bool {
        self.files.as_ref().is_some_and(|files| self.rewritten_rules == Some(files.digest_of_rules_texts()))
    }

    fn settle_files(&mut self, files: Files) {
        self.changes += u64::from(self.stored.files.replace(files) != Some(files));
    }

    /// The agreed version has gone from `before` to `new`.
    pub(super) fn renew_edit(&mut self, before: Option<&Head>, new: &Head) {
        if let Some(Edit { files, version, wait, .. }) = self.edit.take() {
            // A version overrules no edit that it has no bearing on. Nor can one that lacks what the node has taken on.
            let is_beside = before.is_some_and(|before| {
                before.content() == new.content()
                    || before.rules == new.rules && version.head().rules != new.rules
            });
            if !is_beside && version.head().can_become(new) {
                self.settle_files(Files::of(files.head()));
            }
            self.edit = self.edit_by(files, wait);
        }
        self.match_files();
    }

    /// A voter with the same agreed version stands so.
    pub(super) fn hear_of_edit(&mut self, now: Instant, node: NodeId, stance: &Stance) {
        let Some(Edit { intent, wait: waiting, .. }) = &mut self.edit else { return };
        let (Some(wait), Some(agreed)) = (waiting.as_mut(), &self.stored.agreed) else { return };
        if stance.edit == Some(*intent) {
            wait.dissenters.remove(&node);
        } else {
            wait.dissenters.insert(node);
        }
        let is_outvoted = wait.dissenters.len() >= blocking(agreed.head().in_service().count());
        if is_outvoted || !stance.is_waiting && now - wait.since >= PATIENCE {
            *waiting = None;
            self.choose_running();
        }
    }

    pub(super) fn is_waiting(&self) -> bool {
        self.edit.as_ref().is_some_and(|edit| edit.wait.is_some())
    }

    /// Whether it waits with an edit of what a client keeps from its start to its end. After a full stop that edit is
    /// about to be agreed, so no client should start with the version before it.
    pub(super) fn awaits_full_stop_edit(&self) -> bool {
        let waiting = self.edit.as_ref().filter(|edit| edit.wait.is_some()).zip(self.stored.agreed.as_ref());
        waiting.is_some_and(|(edit, agreed)| edit.version.head().fixed() != agreed.head().fixed())
    }

    /// What it gives to nodes that start from seeds. After a full stop, nodes that have no files learn of an edit so.
    pub(super) fn shown(&self) -> &Version {
        self.edit.as_ref().filter(|edit| edit.wait.is_some()).map_or(&self.running, |edit| &edit.version)
    }

    pub(super) fn choose_running(&mut self) {
        let wanted = match (&self.stored.agreed, &self.edit) {
            (Some(agreed), Some(Edit { version, wait: None, .. })) => version.restrained_by(agreed),
            (Some(agreed), Some(edit)) => edit.version.pending_beside(agreed),
            (None, Some(edit)) => edit.version.clone(),
            (agreed, None) => agreed.as_ref().unwrap_or(&self.running).clone(),
        };
        // A process cannot forget a node, but that must not keep it from the agreed rules.
        let lacking =
            self.stored.agreed.as_ref().filter(|_| !wanted.head().has_nodes_of(self.running.head()));
        self.running = lacking.map_or(wanted, |agreed| self.running.restrained_by(agreed));
        self.taken_rules.take_if(|taken| *taken != self.running.head().enforced());
        self.is_uninstalled = true;
    }

    /// Whether the node must take no part in any shard. Its rules or its actors are not the agreed ones, or it hears
    /// nodes that are retired, or its disk does not say yet that all this is agreed. Or only an edit lists it, so that no
    /// client knows its address.
    pub fn is_held(&self) -> bool {
        let differs = |agreed: &Version| {
            let (agreed, own) = (agreed.head(), self.running.head());
            agreed.rules != own.rules
                || agreed.nodes.len() <= self.me.0 as usize
                || !agreed.extends(self.started.head())
                || agreed
                    .nodes
                    .iter()
                    .zip(&own.nodes)
                    .any(|(agreed, own)| agreed.is_retired && !own.is_retired)
        };
        self.saved < self.held_until || self.stored.agreed.as_ref().is_some_and(differs)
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
        let differs = |other: &Version| other.head().content() != agreed.head().content();
        if let Some(edit) = &self.edit {
            let changes = in_brief(&agreed.changes_to(&edit.version));
            Some(match self.is_held() {
                true => format!(
                    "serves nothing until most nodes have its edit, or its files are put back: {changes}"
                ),
                false => format!("proposes an edit of its own files, which most nodes lack: {changes}"),
            })
        } else if !self.started.head().can_become(agreed.head()) {
            let mut changes = self.started.changes_to(agreed);
            changes.retain(|change| !change.is_live());
            Some(format!("needs a restart, to {}", in_brief(&changes)))
        } else if self.taken_rules.is_none() && agreed.head().growth().step == agreed.head().number {
            Some(
                "has yet to finish a change of actors, for which its shards and those of the same sets must run"
                    .into(),
            )
        } else if agreed.head().growth().is_building() {
            Some("adds actors once every zone has taken this version, or `apply` is run again".into())
        } else if self.taken_rules.is_none() {
            Some("has yet to take up the rules of this version".into())
        } else if agreed.head().is_halfway() {
            Some("enforces two rules files, until the other nodes have both".into())
        } else if agreed.head().rules.len() > 1 {
            Some("enforces two rules files, until either is applied alone".into())
        } else if self.are_files_unreadable {
            Some("has files that cannot be read, and would not start with them".into())
        } else {
            let changes = in_brief(&agreed.changes_to(self.files.as_ref().filter(|files| differs(files))?));
            Some(format!("has files that are not in force, and would {changes} if given to `apply`"))
        }
    }
}
