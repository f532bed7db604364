//! Asks nodes whether they could keep a version and run it, before any is asked to vote for it.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use tidegate_proto::{ActorId, Instant, NodeId, Peer, Span};

use crate::{
    Errand, Extent, Keepers, Mail, Version, Word,
    handout::{Handout, sources},
};

const ASK_AGAIN: Span = Span::millis(200);

/// What only a node can tell of a version, since a command may lack the program.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Findings {
    /// What the version would do to machines, for an operator.
    pub notes: Vec<String>,
    /// As runs of slots, so that they fit one word.
    keepers: BTreeMap<String, Vec<(ActorId, u32)>>,
}

impl Findings {
    pub fn new(notes: Vec<String>, keepers: Keepers) -> Self {
        let runs = |all: Vec<ActorId>| {
            let runs = all.chunk_by(|a, b| (a.shard, a.slot + 1) == (b.shard, b.slot));
            runs.map(|run| (run[0], run.len() as u32)).collect()
        };
        Self { notes, keepers: keepers.into_iter().map(|(rule, all)| (rule, runs(all))).collect() }
    }

    /// Of the version's shared rules.
    pub fn keepers(&self) -> Keepers {
        let run = |&(first, count): &(ActorId, u32)| {
            (0..count).map(move |at| ActorId { slot: first.slot + at, ..first })
        };
        self.keepers.iter().map(|(rule, runs)| (rule.clone(), runs.iter().flat_map(run).collect())).collect()
    }
}

pub struct Vetting {
    version: Version,
    /// Of all that a node has to fetch.
    bytes: usize,
    unheard: BTreeSet<NodeId>,
    verdicts: BTreeMap<NodeId, Result<Findings, String>>,
    ask_at: Instant,
    handout: Handout,
}

impl Vetting {
    /// The nodes have the `agreed` version.
    pub fn new(now: Instant, agreed: &Version, version: Version, unheard: BTreeSet<NodeId>) -> Self {
        let (bytes, verdicts) = (version.bytes_beyond(agreed), BTreeMap::new());
        Self { version, bytes, unheard, verdicts, ask_at: now, handout: Handout::new(now) }
    }

    pub fn unheard(&self) -> Vec<NodeId> {
        self.unheard.iter().copied().collect()
    }

    pub fn objection(&self) -> Option<(NodeId, &String)> {
        self.verdicts.iter().find_map(|(&node, verdict)| Some((node, verdict.as_ref().err()?)))
    }

    pub fn findings(&self) -> Option<&Findings> {
        self.verdicts.values().flatten().next()
    }
}

impl Errand for Vetting {
    fn hear(&mut self, _: Instant, from: NodeId, word: &Word) {
        self.handout.hear(Peer::Node(from), word, Extent::Whole, [&self.version].into_iter());
        if let Word::Vetted { version, verdict } = word
            && *version == self.version.id().digest
            && self.unheard.remove(&from)
        {
            self.verdicts.insert(from, verdict.clone());
        }
    }

    fn advance(&mut self, now: Instant, mail: &mut Mail) {
        self.handout.advance(now, mail);
        if self.ask_at <= now {
            self.ask_at = now + ASK_AGAIN;
            let version = self.version.id().digest;
            let asked = sources(self.unheard(), self.verdicts.keys().copied(), self.bytes, now.0 as u64);
            mail.extend(asked.map(|(node, source)| (Peer::Node(node), Word::Vet { version, source })));
        }
    }
}
