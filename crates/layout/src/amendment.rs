//! A command has the nodes agree on a version, and sees it reach them all.
//!
//! The command may die at any point. A node that has accepted the version then settles it, and nodes pass it on.

use std::collections::BTreeSet;

use tidegate_proto::{Instant, NodeId, Peer, Span};

use crate::{
    Errand, Extent, Mail, Version, Word,
    handout::Handout,
    proposal::{Motion, Proposal, Verdict},
};

const TELL_AGAIN: Span = Span::millis(200);

#[derive(Clone, Debug, PartialEq)]
pub enum Progress {
    /// No node has been offered a version yet. These have not answered.
    Asking(Vec<NodeId>),
    /// It may come to be agreed, even if the command ends now. These have not accepted it.
    Offering(Vec<NodeId>),
    /// It is agreed. These nodes do not have it on their disks yet, or have not taken up its rules.
    Agreed(Vec<NodeId>),
    /// Another proposal came in between. Only the newest version shows which was agreed.
    Overtaken,
}

enum Stage {
    Proposing(Box<Proposal>),
    Telling { lacking: BTreeSet<NodeId>, at: Instant },
    Overtaken,
}

pub struct Amendment {
    parent: Version,
    version: Version,
    stage: Stage,
    awaits_rules: bool,
    handout: Handout,
}

impl Amendment {
    /// `nonce` is random. If the version is the parent itself, it is only brought to every node.
    pub fn new(now: Instant, nonce: u64, parent: Version, version: Version) -> Self {
        let proposal = Proposal::new(now, nonce, Some(parent.clone()), version.clone(), Motion::Plain);
        let stage = Stage::Proposing(proposal.into());
        let mut amendment = Self { parent, version, stage, awaits_rules: false, handout: Handout::new(now) };
        if amendment.version.id() == amendment.parent.id() {
            amendment.begin_telling(now);
        }
        amendment
    }

    /// Brings an agreed version to one node, which may be retired.
    pub fn telling(now: Instant, version: Version, node: NodeId) -> Self {
        Self {
            stage: Stage::Telling { lacking: [node].into(), at: now },
            ..Self::new(now, 0, version.clone(), version)
        }
    }

    /// A node then counts as having the version only once no turn can run there under other rules.
    #[must_use]
    pub fn awaiting_rules(self, awaits_rules: bool) -> Self {
        Self { awaits_rules, ..self }
    }

    /// It then also passes with the votes of all nodes that it leaves in service, if none that it retires answers.
    #[must_use]
    pub fn accepting_loss(mut self, accepts_loss: bool) -> Self {
        if let (Stage::Proposing(proposal), true) = (&mut self.stage, accepts_loss) {
            proposal.accept_loss();
        }
        self
    }

    pub fn progress(&self) -> Progress {
        match &self.stage {
            Stage::Proposing(proposal) if proposal.offered().is_none() => {
                Progress::Asking(proposal.unheard())
            }
            Stage::Proposing(proposal) => Progress::Offering(proposal.unheard()),
            Stage::Telling { lacking, .. } => Progress::Agreed(lacking.iter().copied().collect()),
            Stage::Overtaken => Progress::Overtaken,
        }
    }

    /// Nodes that it adds or moves have yet to be started, so they are not waited for. Those that it retires are told.
    fn begin_telling(&mut self, now: Instant) {
        let pairs = self.version.head().entries().zip(&self.parent.head().nodes);
        let running = pairs.filter(|((_, new), old)| !old.is_retired && new.place() == old.place());
        let lacking = running.map(|((node, _), _)| node).collect();
        self.stage = Stage::Telling { lacking, at: now };
    }
}

impl Errand for Amendment {
    fn hear(&mut self, now: Instant, from: NodeId, word: &Word) {
        let mut offered = None;
        match (&mut self.stage, word) {
            (Stage::Proposing(_), Word::Answer { stance, .. })
                if stance.agreed == Some(self.version.id()) =>
            {
                self.begin_telling(now)
            }
            (Stage::Proposing(proposal), _) => {
                proposal.hear(now, from, word);
                offered = proposal.offered().cloned();
            }
            (Stage::Telling { lacking, .. }, Word::Answer { stance, .. })
                if stance.agreed >= Some(self.version.id())
                    && stance.vote.is_some()
                    && (stance.has_taken_rules || !self.awaits_rules) =>
            {
                lacking.remove(&from);
            }
            _ => {}
        }
        let versions = offered.iter().chain([&self.parent, &self.version]);
        self.handout.hear(Peer::Node(from), word, Extent::Whole, versions);
    }

    fn advance(&mut self, now: Instant, mail: &mut Mail) {
        self.handout.advance(now, mail);
        if let Stage::Proposing(proposal) = &mut self.stage {
            match proposal.advance(now, mail) {
                None => {}
                Some(Verdict::Agreed(version)) if version.id() == self.version.id() => {
                    self.begin_telling(now)
                }
                Some(verdict) => {
                    if let Verdict::Agreed(other) = verdict {
                        let tell = |node| (Peer::Node(node), Word::tell(Some(other.id())));
                        mail.extend(self.parent.head().in_service().map(tell));
                    }
                    self.stage = Stage::Overtaken;
                }
            }
        }
        if let Stage::Telling { lacking, at } = &mut self.stage
            && *at <= now
        {
            *at = now + TELL_AGAIN;
            mail.extend(lacking.iter().map(|&node| (Peer::Node(node), Word::tell(Some(self.version.id())))));
        }
    }
}
