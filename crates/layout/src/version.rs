//! One version of the layout: a head, and the parts that it names by their digests.

use std::sync::Arc;

use serde::{Deserialize, Serialize, de::DeserializeOwned};
use tidegate_link::{Digest, Network};
use tidegate_proto::{Blob, Cluster, NodeId};

use crate::{Head, LEVEL, Line, NodeEntry, growing::Grown, line::Forks, past::Past};

/// Far more versions than a node misses. Lost nodes may have used the next numbers, and `layouts/` outlasts their data.
const SKIPPED_AT_LOSS: u32 = 100_000;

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
    pub line: Line,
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

/// A value that is left out while it has its default.
fn take_if_any<T: Default + DeserializeOwned>(bytes: &mut &[u8]) -> Option<T> {
    let mut value = T::default();
    if !bytes.is_empty() {
        (value, *bytes) = postcard::take_from_bytes(bytes).ok()?;
    }
    Some(value)
}

fn encode_actors(Cluster { shards, endpoints, sets, dynamic_sets, retirements, .. }: &Cluster) -> Blob {
    let listed = (shards, endpoints, sets, dynamic_sets);
    if retirements.is_empty() { encode(&listed) } else { encode(&(listed, retirements)) }
}

impl Version {
    /// What these files would be as a cluster's first version.
    pub fn draft(name: &str, cluster: &Cluster, network: &Network, texts: &Texts) -> Self {
        let Cluster { nodes, settings, retired, growth, .. } = cluster;
        let parts = [encode_actors(cluster), encode(&texts.cluster), encode(&texts.rules)];
        let nodes =
            (0..).map(NodeId).zip(nodes).zip(&network.nodes).map(|((node, spec), &address)| NodeEntry {
                spec: spec.clone(),
                address,
                host: network.host_names.get(&node).cloned(),
                former: Default::default(),
                is_retired: retired.contains(&node),
                unused: false,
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
            past: Default::default(),
            rules: texts.meanings.clone(),
            parts: parts.each_ref().map(Digest::of),
            grown: Grown::of(growth),
            forks: Forks::default(),
            full_stop: 0,
        };
        Self::of(head, &parts)
    }

    fn of(head: Head, parts: &[Blob]) -> Self {
        let bytes = if head.forks != Forks::default() || head.full_stop > 0 {
            encode(&(&head, &head.grown, &head.forks, head.full_stop))
        } else if head.grown != Grown::default() {
            encode(&(&head, &head.grown))
        } else {
            encode(&head)
        };
        let parts: Arc<[_]> = [bytes].into_iter().chain(parts.iter().cloned()).collect();
        Self { head: head.into(), digest: Digest::of(&parts[0]), parts }
    }

    /// `None` unless the first is a sound head, and the others are what it names.
    pub(crate) fn from_parts(parts: Arc<[Blob]>) -> Option<Self> {
        let (first, rest) = parts.split_first()?;
        let (mut head, mut tail) =
            postcard::take_from_bytes::<Head>(first).ok().filter(|it| it.0.is_sound())?;
        (head.grown, head.forks) = (take_if_any(&mut tail)?, take_if_any(&mut tail)?);
        head.full_stop = take_if_any(&mut tail)?;
        let is_whole = rest.iter().map(Digest::of).eq(head.parts.into_iter().take(rest.len()));
        is_whole.then(|| Self { head: head.into(), digest: Digest::of(first), parts: parts.clone() })
    }

    /// Its head with this cluster's actors, if those are the ones that it names.
    pub(crate) fn with_actors_of(&self, cluster: &Cluster) -> Option<Self> {
        Self::from_parts([self.parts[0].clone(), encode_actors(cluster)].into())
    }

    pub(crate) fn edited(&self, edit: impl FnOnce(&mut Head)) -> Self {
        let mut head = Head::clone(&self.head);
        edit(&mut head);
        Self::of(head, &self.parts[1..])
    }

    /// Its actors, with this head and these files.
    pub(crate) fn with_texts(&self, head: Head, texts: &Texts) -> Self {
        let parts = [self.parts[1].clone(), encode(&texts.cluster), encode(&texts.rules)];
        let digests = [self.head.parts[0], Digest::of(&parts[1]), Digest::of(&parts[2])];
        Self::of(Head { rules: texts.meanings.clone(), parts: digests, ..head }, &parts)
    }

    /// These files as the version that follows `parent`. Every process is to follow the nodes whose addresses differ.
    pub(crate) fn after(&self, parent: &Self) -> Self {
        self.edited(|head| {
            (head.number, head.parent) = (parent.head.number.saturating_add(1), Some(parent.digest));
            head.inherit_past(&parent.head);
            head.inherit_growth(&parent.head);
            head.inherit_forks(&parent.head);
            head.full_stop = parent.head.full_stop;
            head.revoked.extend(parent.head.revoked.iter().cloned());
            for (new, old) in head.nodes.iter_mut().zip(&parent.head.nodes) {
                new.former.extend(old.former.iter().cloned().chain([old.place()]));
                new.former.remove(&new.place());
            }
        })
    }

    /// Likewise for a command's files, which running nodes are to take.
    pub fn applied_to(&self, parent: &Self) -> Self {
        self.after(parent).growing_from(parent)
    }

    /// Likewise, but no node that runs `parent` serves under it before a restart.
    pub fn at_full_stop_after(&self, parent: &Self) -> Self {
        let next = self.after(parent).edited(|head| head.full_stop = head.number);
        if next.head.rules == parent.head.rules { next } else { next.joined() }
    }

    /// Whether [`Self::at_full_stop_after`] has made it.
    pub fn is_full_stop(&self) -> bool {
        self.head.full_stop == self.head.number
    }

    /// As [`Self::applied_to`], but it outranks every version that the nodes which it gives up may have agreed on.
    pub fn at_loss_after(&self, parent: &Self) -> Self {
        self.applied_to(parent).edited(|head| {
            head.number = head.number.saturating_add(SKIPPED_AT_LOSS);
            head.note_loss(&parent.head);
        })
    }

    /// The files by which the nodes get from `parent` to these, in order. Other rules first hold beside the old ones.
    pub fn steps_from(&self, parent: &Self) -> Option<Vec<Self>> {
        if parent.head.shares_rules_with(&self.head) {
            return Some(vec![self.clone()]);
        }
        let (old, new) = (parent.texts()?, self.texts()?);
        let both = Texts {
            rules: vec![old.rules.first()?.clone(), new.rules.first()?.clone()],
            meanings: vec![*old.meanings.first()?, *new.meanings.first()?],
            cluster: new.cluster,
        };
        let mut head = Head::clone(&self.head);
        head.remember(&Past::Halfway(&both.meanings));
        Some(vec![self.with_texts(head, &both), self.clone()])
    }

    /// The next version, if this one is [half way](Head::is_halfway) to other rules, or is building an addition.
    pub fn second_step(&self) -> Option<Self> {
        if !self.head.is_halfway() {
            return self.head.growth().is_building().then(|| self.after(self).joined());
        }
        let mut texts = self.texts()?;
        (texts.rules, texts.meanings) = (texts.rules.split_off(1), texts.meanings.split_off(1));
        Some(self.with_texts(Head::clone(&self.head), &texts).applied_to(self))
    }

    /// The next version, which differs only in shutting out a client key.
    pub fn revoking(&self, name: &str) -> Self {
        self.edited(|head| _ = head.revoked.insert(name.into())).after(self)
    }

    pub fn head(&self) -> &Arc<Head> {
        &self.head
    }

    pub fn id(&self) -> VersionId {
        VersionId { line: self.head.line(), number: self.head.number, digest: self.digest }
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
        let ((shards, endpoints, sets, dynamic_sets), rest) =
            postcard::take_from_bytes(self.parts.get(1)?).ok()?;
        let retirements =
            if rest.is_empty() { Default::default() } else { postcard::from_bytes(rest).ok()? };
        let bare = Arc::new(Cluster { settings: self.head.settings.clone(), ..Cluster::default() });
        let listed = Arc::unwrap_or_clone(self.head.renew(&bare));
        let growth = self.head.growth().clone();
        Some(Arc::new(Cluster { shards, endpoints, sets, dynamic_sets, retirements, growth, ..listed }))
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
