//! The layout that goes with a backup, and what a restore makes of it.

use std::sync::Arc;

use tidegate_link::RestoreId;
use tidegate_proto::Blob;
use toml_edit::{DocumentMut, value};

use crate::{Extent, Head, NodeEntry, Stored, Version, version::encode};

impl Version {
    pub fn to_bytes(&self) -> Blob {
        encode(self.parts())
    }

    /// `None` unless it is whole, and of this release's level.
    pub fn from_bytes(bytes: &[u8]) -> Option<Self> {
        Self::from_parts(postcard::from_bytes(bytes).ok()?)
            .filter(|it| it.parts().len() == Extent::Whole as usize)
    }
}

impl Stored {
    /// What a node that had these keeps when it is restored from a backup with that version. No layout goes back, and no
    /// revoked key returns. But a version that does not descend from the backup's is another cluster's, such as a trial's.
    pub fn restored_with(had: impl IntoIterator<Item = Self>, backup: &Version) -> Self {
        let backup = backup.disinherited();
        let sift = |stored: Self| match stored.agreed.as_ref().map(Version::disinherited) {
            Some(own) if own.head().descends_from(backup.head()) => {
                Self { agreed: Some(own), ..stored.copy() }
            }
            _ => stored.without_version(),
        };
        let mut kept = had.into_iter().map(sift).fold(Self::default(), Self::or_newer);
        kept.revoked.extend(backup.head().revoked.iter().cloned());
        kept.agreed.get_or_insert(backup);
        kept.drop_agreed_revocations();
        kept
    }

    /// What is [kept](Self::restored_with), as this restore gives it to the node. It has the addresses of the cluster file
    /// that the restore is given, unless that is merely old.
    #[must_use]
    pub fn inherited_by(self, restore: RestoreId, files: Option<&Version>) -> Self {
        let inherit = |kept: &Version| {
            let moved =
                files.filter(|it| !self.has_seen(it.head())).and_then(|it| kept.at_addresses_of(it.head()));
            moved.as_ref().unwrap_or(kept).inherited_by(restore, moved.is_some())
        };
        Self { agreed: self.agreed.as_ref().map(inherit), ..self }
    }

    /// With a version that the restored cluster has agreed on, in place of its own.
    #[must_use]
    pub fn overruled_by(self, agreed: Version) -> Self {
        let mut stored = Self { agreed: Some(agreed), files: self.files, ..self.without_version() };
        stored.drop_agreed_revocations();
        stored
    }

    /// Without a version from a later restore than this, which a trial or a restore that was undone has left behind.
    #[must_use]
    pub fn up_to(self, restore: RestoreId) -> Self {
        if self.agreed.as_ref().is_none_or(|it| it.id().line.restore <= restore) {
            return self;
        }
        Self { tickets: self.tickets.clone(), ..self.without_version() }
    }

    fn without_version(&self) -> Self {
        Self { revoked: self.all_revoked().cloned().collect(), ..Self::default() }
    }
}

impl Version {
    /// `None` if no node moves. A file is old where it has a node's former address while another node stays.
    fn at_addresses_of(&self, files: &Head) -> Option<Self> {
        let listed = |entry: &NodeEntry| files.nodes.iter().find(|it| it.spec.name == entry.spec.name);
        let other_place = |entry: &NodeEntry| listed(entry).filter(|it| it.place() != entry.place());
        let mut head = Head::clone(self.head());
        let mut serving = head.nodes.iter().filter(|it| !it.is_retired && listed(it).is_some());
        let is_other_site = serving.all(|it| other_place(it).is_some());
        for entry in &mut head.nodes {
            if let Some(new) =
                other_place(entry).filter(|it| is_other_site || !entry.former.contains(&it.place()))
            {
                // With its former places, a trial's layout would pass for the real cluster's.
                (entry.address, entry.host, entry.former) =
                    (new.address, new.host.clone(), Default::default());
            }
        }
        let mut texts = self.texts().filter(|_| head != **self.head() && head.is_sound())?;
        texts.cluster = texts.cluster.and_then(|text| with_addresses(&text, &head));
        Some(self.with_texts(head, &texts))
    }
}

/// So that what `layout` prints is what its version's head says. `None` if the text is not that head's cluster file.
fn with_addresses(text: &str, head: &Head) -> Option<Arc<str>> {
    let mut file: DocumentMut = text.parse().ok()?;
    for (at, node) in head.nodes.iter().enumerate() {
        let entry = file.get_mut("node")?.get_mut(at)?.as_table_like_mut()?;
        if entry.get("address")?.as_str()? != node.place() {
            entry.insert("address", value(node.place()));
        }
    }
    Some(file.to_string().into())
}
