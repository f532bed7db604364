//! The layout that goes with a backup, and what a restore makes of it.

use tidegate_proto::Blob;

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
    /// What a node that had this keeps after it is restored from a backup with that version. No layout goes back, and no
    /// revoked key returns.
    #[must_use]
    pub fn restored_with(&self, backup: &Version) -> Self {
        self.copy().or_newer(Self { agreed: Some(backup.clone()), ..Self::default() })
    }

    /// The same, with the addresses of the cluster file that the restore is given, unless that is merely old.
    ///
    /// A file is old if the node has run with it, or where it has a node's former address while another node stays.
    #[must_use]
    pub fn at_addresses_of(self, files: &Version) -> Self {
        let Some(agreed) = self.agreed.as_ref().filter(|_| !self.has_seen(files.head())) else { return self };
        let other_place = |entry: &NodeEntry| {
            files
                .head()
                .nodes
                .iter()
                .find(|it| it.spec.name == entry.spec.name)
                .filter(|it| it.place() != entry.place())
        };
        let is_listed =
            |entry: &&NodeEntry| files.head().nodes.iter().any(|it| it.spec.name == entry.spec.name);
        let mut serving = agreed.head().nodes.iter().filter(|it| !it.is_retired).filter(is_listed);
        let is_other_site = serving.all(|it| other_place(it).is_some());
        let next = agreed.after(agreed);
        let mut head = Head::clone(next.head());
        for entry in &mut head.nodes {
            if let Some(new) =
                other_place(entry).filter(|it| is_other_site || !entry.former.contains(&it.place()))
            {
                // With its former places, a trial's layout would pass for the real cluster's.
                (entry.address, entry.host, entry.former) =
                    (new.address, new.host.clone(), Default::default());
            }
        }
        match head != **next.head() && head.is_sound() {
            true => Self { agreed: Some(next.saying(head, &next)), ..self },
            false => self,
        }
    }
}
