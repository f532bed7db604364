//! One version of the layout: a head, and the parts that it names by their digests.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tidegate_link::{Digest, Network};
use tidegate_proto::{Blob, Cluster, NodeId};

use crate::{Head, LEVEL, NodeEntry};

/// What a version keeps of the files that it was made from.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Texts {
    /// `None` if the layout was made in code.
    pub cluster: Option<Arc<str>>,
    /// The rules, and those that are replacing them.
    pub rules: Vec<Arc<str>>,
    /// Of what each of those says, however it is laid out.
    pub meanings: Vec<Digest>,
}

/// How much of a version a process wants.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Extent {
    Head = 1,
    /// All that a client needs, and that any key may read.
    Actors = 2,
    Whole = 4,
}

/// The newer of two is the greater.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct VersionId {
    pub number: u32,
    /// Of its head.
    pub digest: Digest,
}

/// Cheap to clone.
#[derive(Clone, Debug)]
pub struct Version {
    head: Arc<Head>,
    digest: Digest,
    /// The head's bytes, and as many of its parts as were wanted.
    parts: Arc<[Blob]>,
}

pub(crate) fn encode(value: &impl Serialize) -> Blob {
    postcard::to_stdvec(value).expect("a layout is plain data").into()
}

impl Version {
    /// What these files would be as a cluster's first version.
    pub fn draft(name: &str, cluster: &Cluster, network: &Network, texts: &Texts) -> Self {
        let Cluster { nodes, shards, endpoints, sets, changing_sets, settings, retired } = cluster;
        let parts =
            [encode(&(shards, endpoints, sets, changing_sets)), encode(&texts.cluster), encode(&texts.rules)];
        let nodes =
            (0..).map(NodeId).zip(nodes).zip(&network.nodes).map(|((node, spec), &address)| NodeEntry {
                spec: spec.clone(),
                address,
                host: network.host_names.get(&node).cloned(),
                former: Default::default(),
                is_retired: retired.contains(&node),
                stays_retired: false,
            });
        let head = Head {
            level: LEVEL,
            number: 1,
            parent: None,
            name: name.into(),
            mtu: network.mtu,
            settings: settings.clone(),
            nodes: nodes.collect(),
            revoked: Default::default(),
            replaced: Default::default(),
            rules: texts.meanings.clone(),
            parts: parts.each_ref().map(Digest::of),
        };
        Self::of(head, &parts)
    }

    fn of(head: Head, parts: &[Blob]) -> Self {
        let parts: Arc<[_]> = [encode(&head)].into_iter().chain(parts.iter().cloned()).collect();
        Self { head: head.into(), digest: Digest::of(&parts[0]), parts }
    }

    /// `None` unless the first is a sound head, and the others are what it names.
    pub(crate) fn from_parts(parts: Arc<[Blob]>) -> Option<Self> {
        let (first, rest) = parts.split_first()?;
        let head: Head = postcard::from_bytes(first).ok().filter(Head::is_sound)?;
        let is_whole = rest.iter().map(Digest::of).eq(head.parts.into_iter().take(rest.len()));
        is_whole.then(|| Self { head: head.into(), digest: Digest::of(first), parts: parts.clone() })
    }

    fn edited(&self, edit: impl FnOnce(&mut Head)) -> Self {
        let mut head = Head::clone(&self.head);
        edit(&mut head);
        Self::of(head, &self.parts[1..])
    }

    /// These files as the version that follows `parent`.
    pub(crate) fn after(&self, parent: &Self) -> Self {
        self.edited(|head| {
            (head.number, head.parent) = (parent.head.number.saturating_add(1), Some(parent.digest));
            head.replaced.extend(&parent.head.replaced);
            head.revoked.extend(parent.head.revoked.iter().cloned());
            for (new, old) in head.nodes.iter_mut().zip(&parent.head.nodes) {
                new.former.extend(old.former.iter().cloned());
                new.stays_retired = new.is_retired && (new.stays_retired || old.stays_retired);
                new.former.remove(&new.place());
            }
        })
    }

    /// Likewise for a node's own files. Whatever a command has replaced is merely old in them, and gives way.
    pub(crate) fn as_edit_of(&self, agreed: &Self) -> Self {
        let [has_old_rules, has_old_settings] =
            self.head.replaceable().map(|it| agreed.head.replaced.contains(&it));
        let (mut head, mut parts) = (Head::clone(&self.head), self.parts[1..].to_vec());
        if has_old_rules {
            (head.rules, head.parts[2]) = (agreed.head.rules.clone(), agreed.head.parts[2]);
            parts[2] = agreed.parts[3].clone();
        }
        if has_old_settings {
            head.settings = head.settings.with_live(&agreed.head.settings);
        }
        for (own, agreed) in head.nodes.iter_mut().zip(&agreed.head.nodes) {
            own.is_retired |= agreed.stays_retired;
            if agreed.former.contains(&own.place()) {
                (own.address, own.host) = (agreed.address, agreed.host.clone());
            }
        }
        Self::of(head, &parts).after(agreed)
    }

    /// Likewise for a command's files, and every process is to follow the nodes whose addresses differ.
    pub fn applied_to(&self, parent: &Self) -> Self {
        let note_past = |head: &mut Head| {
            let own = head.replaceable();
            head.replaced.extend(parent.head.replaceable().into_iter().filter(|old| !own.contains(old)));
            let pairs = head.nodes.iter_mut().zip(&parent.head.nodes);
            for (new, old) in pairs {
                new.former.insert(old.place());
                new.stays_retired = !old.is_retired;
            }
        };
        self.edited(note_past).after(parent)
    }

    /// The files by which the nodes get from `parent` to these, in order. Other rules first hold beside the old ones.
    pub fn steps_from(&self, parent: &Self) -> Option<Vec<Self>> {
        if parent.head.shares_rules_with(&self.head) {
            return Some(vec![self.clone()]);
        }
        let both = encode(&vec![parent.texts()?.rules.first()?, self.texts()?.rules.first()?]);
        let mut head = Head {
            rules: vec![*parent.head.rules.first()?, *self.head.rules.first()?],
            ..Head::clone(&self.head)
        };
        head.parts[2] = Digest::of(&both);
        Some(vec![Self::of(head, &[self.parts[1].clone(), self.parts[2].clone(), both]), self.clone()])
    }

    /// The next version, which differs only in shutting out a client key.
    pub fn revoking(&self, name: &str) -> Self {
        self.edited(|head| _ = head.revoked.insert(name.into())).after(self)
    }

    pub fn head(&self) -> &Arc<Head> {
        &self.head
    }

    pub fn id(&self) -> VersionId {
        VersionId { number: self.head.number, digest: self.digest }
    }

    pub(crate) fn parts(&self) -> &Arc<[Blob]> {
        &self.parts
    }

    pub(crate) fn part(&self, digest: Digest, within: Extent) -> Option<&Blob> {
        let digests = [self.digest].into_iter().chain(self.head.parts).take(within as usize);
        digests.zip(&*self.parts).find(|(own, _)| *own == digest).map(|(_, part)| part)
    }

    /// `None` if only its head was fetched.
    pub fn cluster(&self) -> Option<Arc<Cluster>> {
        let (shards, endpoints, sets, changing_sets) = postcard::from_bytes(self.parts.get(1)?).ok()?;
        let bare = Arc::new(Cluster { settings: self.head.settings.clone(), ..Cluster::default() });
        let listed = Arc::unwrap_or_clone(self.head.renew(&bare));
        Some(Arc::new(Cluster { shards, endpoints, sets, changing_sets, ..listed }))
    }

    /// `None` unless it was fetched whole.
    pub fn texts(&self) -> Option<Texts> {
        Some(Texts {
            cluster: postcard::from_bytes(self.parts.get(2)?).ok()?,
            rules: postcard::from_bytes(self.parts.get(3)?).ok()?,
            meanings: self.head.rules.clone(),
        })
    }
}
