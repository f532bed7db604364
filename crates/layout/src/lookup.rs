//! Asks some nodes how they stand, and fetches a version from one of them.

use std::collections::{BTreeMap, BTreeSet};

use tidegate_proto::{Instant, NodeId, Peer, Span};

use crate::{
    Errand, Extent, Mail, Stance, Version, VersionId, Word,
    download::{Download, Fetched},
};

const ASK_AGAIN: Span = Span::millis(100);
/// How long after the first answer the others are waited for.
const STRAGGLERS: Span = Span::secs(1);

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Wanted {
    /// The first agreed version that a node has.
    Agreed,
    /// The first agreed version that a node runs. That is not its newest while the node needs a restart.
    Serving,
    /// What the first node to answer runs, which may be only its own files. No client may go by that.
    Running,
    /// This one, from a node that has it.
    Exactly(VersionId),
    /// The newest agreed version that any of them has.
    Newest,
    /// Only how they stand.
    Nothing,
}

pub struct Lookup {
    nodes: Vec<NodeId>,
    wanted: Wanted,
    extent: Extent,
    known: Option<Version>,
    stances: BTreeMap<NodeId, Stance>,
    /// Those that have not supplied a version since they last answered, as one without a lease does not.
    failed: BTreeSet<NodeId>,
    first_answer: Option<Instant>,
    has_heard_of_agreed: bool,
    ask_at: Instant,
    download: Option<(NodeId, Download)>,
    found: Option<(Version, bool)>,
}

impl Lookup {
    /// Parts that are in `known` are not fetched.
    pub fn new(nodes: Vec<NodeId>, wanted: Wanted, extent: Extent, known: Option<Version>) -> Self {
        let (stances, failed, first_answer, download, found) = Default::default();
        Self {
            nodes,
            wanted,
            extent,
            known,
            stances,
            failed,
            first_answer,
            has_heard_of_agreed: false,
            ask_at: Instant::LONG_AGO,
            download,
            found,
        }
    }

    /// With whether it is agreed.
    pub fn found(&self) -> Option<&(Version, bool)> {
        self.found.as_ref()
    }

    /// Of the nodes that have answered.
    pub fn stances(&self) -> &BTreeMap<NodeId, Stance> {
        &self.stances
    }

    /// Whether any node has said that it has an agreed version, even one that has then not supplied it.
    pub fn has_heard_of_agreed(&self) -> bool {
        self.has_heard_of_agreed
    }

    /// Whether a node is supplying a version.
    pub fn is_fetching(&self) -> bool {
        self.download.is_some()
    }

    fn choose(&self, now: Instant) -> Option<(NodeId, Download)> {
        let fits = |it: &Stance| match self.wanted {
            Wanted::Agreed => it.agreed.is_some(),
            Wanted::Serving => it.agreed.is_some() && !it.runs_files,
            Wanted::Exactly(id) => id.digest == it.running || it.agreed == Some(id),
            Wanted::Running | Wanted::Newest | Wanted::Nothing => true,
        };
        let (&node, stance) = self
            .stances
            .iter()
            .filter(|(node, it)| fits(it) && !self.failed.contains(node))
            .max_by_key(|(_, stance)| stance.agreed)?;
        let is_complete = self.stances.len() == self.nodes.len() || now - self.first_answer? >= STRAGGLERS;
        let version = match self.wanted {
            Wanted::Agreed => stance.agreed?.digest,
            Wanted::Serving | Wanted::Running => stance.running,
            Wanted::Exactly(id) => id.digest,
            Wanted::Newest => stance.agreed.filter(|_| is_complete)?.digest,
            Wanted::Nothing => return None,
        };
        Some((node, Download::new(now, Peer::Node(node), version, self.extent, self.known.as_ref())))
    }
}

impl Errand for Lookup {
    fn hear(&mut self, now: Instant, from: NodeId, word: &Word) {
        self.download.iter_mut().for_each(|(_, download)| download.hear(now, Peer::Node(from), word));
        if let (&Word::Answer { stance, .. }, true) = (word, self.nodes.contains(&from)) {
            self.stances.insert(from, stance);
            self.failed.remove(&from);
            self.first_answer.get_or_insert(now);
            self.has_heard_of_agreed |= stance.agreed.is_some();
        }
    }

    fn advance(&mut self, now: Instant, mail: &mut Mail) {
        if self.found.is_some() {
            return;
        }
        self.download = self.download.take().or_else(|| self.choose(now));
        if let Some((node, download)) = &mut self.download {
            match download.advance(now, mail) {
                Fetched::NotYet => return,
                Fetched::Never => _ = self.failed.insert(*node),
                Fetched::Whole(version) => {
                    let is_agreed = self.stances.values().any(|it| it.agreed == Some(version.id()));
                    self.found =
                        Some((version, is_agreed || matches!(self.wanted, Wanted::Agreed | Wanted::Newest)));
                }
            }
            self.download = None;
        } else if self.ask_at <= now {
            self.ask_at = now + ASK_AGAIN;
            mail.extend(self.nodes.iter().map(|&node| (Peer::Node(node), Word::tell(None))));
        }
    }
}
