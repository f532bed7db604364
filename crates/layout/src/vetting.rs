//! Asks nodes whether they could keep a version and start on it, before any is asked to vote for it.

use std::collections::BTreeSet;

use tidegate_proto::{Instant, NodeId, Peer, Span};

use crate::{Errand, Extent, Mail, Version, Word, handout::Handout};

const ASK_AGAIN: Span = Span::millis(200);

pub struct Vetting {
    version: Version,
    unheard: BTreeSet<NodeId>,
    objection: Option<(NodeId, String)>,
    ask_at: Instant,
    handout: Handout,
}

impl Vetting {
    pub fn new(now: Instant, version: Version, nodes: BTreeSet<NodeId>) -> Self {
        Self { version, unheard: nodes, objection: None, ask_at: now, handout: Handout::new(now) }
    }

    pub fn unheard(&self) -> Vec<NodeId> {
        self.unheard.iter().copied().collect()
    }

    /// The first that was raised.
    pub fn objection(&self) -> Option<&(NodeId, String)> {
        self.objection.as_ref()
    }
}

impl Errand for Vetting {
    fn hear(&mut self, _: Instant, from: NodeId, word: &Word) {
        self.handout.hear(Peer::Node(from), word, Extent::Whole, [&self.version].into_iter());
        if let Word::Vetted { version, objection } = word
            && *version == self.version.id().digest
            && self.unheard.remove(&from)
        {
            self.objection = self.objection.take().or(objection.clone().map(|why| (from, why)));
        }
    }

    fn advance(&mut self, now: Instant, mail: &mut Mail) {
        self.handout.advance(now, mail);
        if self.ask_at <= now {
            self.ask_at = now + ASK_AGAIN;
            mail.extend(
                self.unheard.iter().map(|&node| (Peer::Node(node), Word::Vet(self.version.id().digest))),
            );
        }
    }
}
