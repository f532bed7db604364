//! The version that a restored cluster begins with.

use std::collections::BTreeMap;

use tidegate_link::Digest;
use tidegate_proto::Blob;

use crate::{Extent, Head, Stored, Version, version::encode};

impl Version {
    pub fn to_bytes(&self) -> Blob {
        encode(self.parts())
    }

    /// `None` unless it is whole, and of this release's level.
    pub fn from_bytes(bytes: &[u8]) -> Option<Self> {
        Self::from_parts(postcard::from_bytes(bytes).ok()?)
            .filter(|it| it.parts().len() == Extent::Whole as usize)
    }

    /// The next version, whose nodes are where these files have them. `None` if no node moves.
    ///
    /// A node's former address only shows that the files are old, unless the whole cluster goes back to other machines.
    pub fn moved_to(&self, files: &Head) -> Option<Self> {
        let (mut head, mut parts) = (Head::clone(self.head()), self.parts().to_vec());
        let listed = |name: &str| files.nodes.iter().find(|it| it.spec.name == name);
        let in_service = || head.nodes.iter().filter(|it| !it.is_retired);
        let all_move =
            in_service().all(|own| listed(&own.spec.name).is_some_and(|it| it.place() != own.place()));
        let mut moves = BTreeMap::new();
        for own in &mut head.nodes {
            let Some(new) = listed(&own.spec.name).filter(|it| it.place() != own.place()) else { continue };
            if all_move || !own.former.contains(&new.place()) {
                moves.insert(own.place(), new.place());
                own.former.insert(own.place());
                own.former.remove(&new.place());
                (own.address, own.host) = (new.address, new.host.clone());
            }
        }
        let is_quote = |it| it == '"' || it == '\'';
        let renew = |piece: &str| {
            let (text, quote) = piece.split_at(piece.trim_end_matches(is_quote).len());
            format!("{}{quote}", moves.get(text).map_or(text, String::as_str))
        };
        let text = self.texts()?.cluster.map(|it| String::from_iter(it.split_inclusive(is_quote).map(renew)));
        parts[3] = encode(&(text, None::<String>));
        (head.number, head.parent, head.parts[2]) =
            (head.number + 1, Some(self.id().digest), Digest::of(&parts[3]));
        (!moves.is_empty()).then(|| Self::of(head, &parts[1..]))
    }
}

impl Stored {
    /// Whatever else the node's files say is not in force until it is applied.
    pub fn restored(version: Version) -> Self {
        Self { agreed: Some(version), ..Self::default() }
    }
}
