//! One version of the layout: a head, and the parts that it names by their digests.

use std::{collections::BTreeMap, sync::Arc};

use serde::{Deserialize, Serialize};
use tidegate_link::{Digest, Network};
use tidegate_proto::{ActorId, Blob, Cluster, NodeId, Phase};

use crate::{Head, LEVEL, NodeEntry};

/// The actors in whose shards each shared rule is kept, by the rule's name.
pub type Keepers = BTreeMap<String, Vec<ActorId>>;

/// What a version keeps of the files that it was made from.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Texts {
    /// `None` if the layout was made in code.
    pub cluster: Option<Arc<str>>,
    /// The one before a change that is under way.
    pub former_cluster: Option<Arc<str>>,
    /// The rules, and those that are replacing them.
    pub rules: Vec<Arc<str>>,
    /// Of what each of those says, however it is laid out.
    pub meanings: Vec<Digest>,
    /// For the rules that name none. With others, a rule would forget all that it remembers.
    pub keepers: Keepers,
}

/// How much of a version a process wants.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Extent {
    Head = 1,
    /// All that a client needs, and that any key may read.
    Actors = 3,
    Whole = 5,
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

fn encode_actors(cluster: &Cluster) -> Blob {
    encode(&(&cluster.shards, &cluster.endpoints, &cluster.sets, &cluster.changing_sets, &cluster.changes))
}

fn parts_of(target: &Cluster, former: Option<&Cluster>, texts: &Texts) -> [Blob; 4] {
    [
        encode_actors(target),
        former.map_or_else(|| encode(&false), encode_actors),
        encode(&(&texts.cluster, &texts.former_cluster)),
        encode(&(&texts.rules, &texts.keepers)),
    ]
}

impl Version {
    /// What these files would be as a cluster's first version.
    pub fn draft(name: &str, cluster: &Cluster, network: &Network, texts: &Texts) -> Self {
        let (Cluster { nodes, settings, retired, .. }, parts) = (cluster, parts_of(cluster, None, texts));
        let nodes =
            (0..).map(NodeId).zip(nodes).zip(&network.nodes).map(|((node, spec), &address)| NodeEntry {
                spec: spec.clone(),
                address,
                host: network.host_names.get(&node).cloned(),
                former: Default::default(),
                is_retired: retired.contains(&node),
            });
        let used =
            cluster.shards.iter().flat_map(|shard| shard.members).max().map_or(0, |last| last.0 as usize + 1);
        let mut head = Head {
            level: LEVEL,
            number: 1,
            parent: None,
            origin: Digest::of(&(&parts[0], &cluster.nodes[..used], settings.with_live(&Default::default()))),
            step: cluster.step,
            name: name.into(),
            mtu: network.mtu,
            settings: settings.clone(),
            nodes: nodes.collect(),
            revoked: Default::default(),
            applied: Default::default(),
            rules: texts.meanings.clone(),
            parts: parts.each_ref().map(Digest::of),
        };
        head.applied.insert(head.intent().brief());
        Self::of(head, &parts)
    }

    pub(crate) fn of(head: Head, parts: &[Blob]) -> Self {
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

    /// The version after this one, with the same parts.
    pub(crate) fn next(&self, edit: impl FnOnce(&mut Head)) -> Self {
        self.next_of(&self.parts[1..], edit)
    }

    fn next_of(&self, parts: &[Blob], edit: impl FnOnce(&mut Head)) -> Self {
        let number = self.head.number.saturating_add(1);
        let mut head = Head { number, parent: Some(self.digest), ..Head::clone(&self.head) };
        edit(&mut head);
        Self::of(head, parts)
    }

    /// Likewise with other parts, at this phase of the present change or the next.
    pub(crate) fn next_with(
        &self,
        phase: Phase,
        target: &Cluster,
        former: Option<&Cluster>,
        texts: &Texts,
        applied: impl IntoIterator<Item = u64>,
    ) -> Self {
        let parts = parts_of(target, former, texts);
        self.next_of(&parts, |head| {
            (head.step, head.rules) = (phase.step_near(head.step), texts.meanings.clone());
            head.applied.extend(applied);
            head.parts = parts.each_ref().map(Digest::of);
        })
    }

    /// These files, which have been numbered after a running cluster, are otherwise the `written` ones.
    #[must_use]
    pub fn written_as(&self, written: &Self) -> Self {
        Self::of(Head { applied: written.head.applied.clone(), ..Head::clone(&self.head) }, &self.parts[1..])
    }

    /// The next version, with all of these files that takes no steps: nodes, addresses and settings. The `staying` nodes
    /// are not retired yet. Every process is to follow the nodes whose addresses differ.
    pub fn with_nodes_of(&self, files: &Self, staying: &[NodeId]) -> Option<Self> {
        let (mut parts, mut texts, new) = (self.parts[1..].to_vec(), self.texts()?, &files.head);
        texts.cluster = match self.needs_steps_to(files) {
            true => {
                let added = new.nodes.iter().skip(self.head.nodes.len()).map(NodeEntry::as_written);
                texts.cluster.map(|text| format!("{text}{}", String::from_iter(added)).into())
            }
            false => files.texts()?.cluster,
        };
        parts[2] = encode(&(&texts.cluster, &texts.former_cluster));
        Some(self.next_of(&parts, |head| {
            (head.mtu, head.settings, head.parts[2]) = (new.mtu, new.settings.clone(), Digest::of(&parts[2]));
            head.applied.extend(&new.applied);
            let before = std::mem::replace(&mut head.nodes, new.nodes.clone());
            for (node, (new, old)) in (0..).map(NodeId).zip(head.nodes.iter_mut().zip(before)) {
                new.is_retired &= !staying.contains(&node);
                new.former =
                    [old.place()].into_iter().chain(old.former).filter(|it| *it != new.place()).collect();
            }
        }))
    }

    /// The next version, which differs only in shutting out a client key.
    pub fn revoking(&self, name: &str) -> Self {
        self.next(|head| _ = head.revoked.insert(name.into()))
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

    /// What a node has to fetch of it, if it has the `known` version.
    pub(crate) fn bytes_beyond(&self, known: &Self) -> usize {
        let digests = [self.digest].into_iter().chain(self.head.parts);
        digests
            .zip(&*self.parts)
            .filter(|(digest, _)| known.part(*digest, Extent::Whole).is_none())
            .map(|(_, part)| part.len())
            .sum()
    }

    pub(crate) fn part(&self, digest: Digest, within: Extent) -> Option<&Blob> {
        let digests = [self.digest].into_iter().chain(self.head.parts).take(within as usize);
        digests.zip(&*self.parts).find(|(own, _)| *own == digest).map(|(_, part)| part)
    }

    /// The cluster as it is once no change is under way. `None` if only its head was fetched.
    pub fn target(&self) -> Option<Cluster> {
        let step = self.head.step;
        self.decode_actors(
            1,
            if self.head.phase() == Phase::Settled { step } else { Phase::Settled.step_near(step) },
        )
    }

    /// As it was before the change that is under way, but for its nodes and settings.
    pub fn former(&self) -> Option<Cluster> {
        self.decode_actors(2, Phase::Build.step_near(self.head.step) - 1)
    }

    fn decode_actors(&self, part: usize, step: u32) -> Option<Cluster> {
        let (shards, endpoints, sets, changing_sets, changes) =
            postcard::from_bytes(self.parts.get(part)?).ok()?;
        let bare = Arc::new(Cluster { settings: self.head.settings.clone(), ..Cluster::default() });
        let listed = Arc::unwrap_or_clone(self.head.renew(&bare));
        Some(Cluster { shards, endpoints, sets, changing_sets, step, changes, ..listed })
    }

    /// `None` unless it was fetched whole.
    pub fn texts(&self) -> Option<Texts> {
        let (cluster, former_cluster) = postcard::from_bytes(self.parts.get(3)?).ok()?;
        let (rules, keepers) = postcard::from_bytes(self.parts.get(4)?).ok()?;
        Some(Texts { cluster, former_cluster, rules, meanings: self.head.rules.clone(), keepers })
    }
}
