//! Keeps a process that has been replaced from having a say.
//!
//! A node's old process may outlive the start of its new one, and the link layer then takes whichever it reaches.
//! The old one has not restarted, so it believes itself healthy, and knows nothing of what the new one has promised.
//!
//! # Why it is safe
//!
//! A run becomes healthy only with the answers or votes of all other members, and it is lost until it has those. So
//! each member *trusts* one run of each other: the last that it saw lost, or that took part in its own recovery. Any
//! other is a *stranger*. Nothing that it says counts, it is sent no entries or votes, and it is told to recover as
//! after a restart with an old disk. So only one run of a node is ever in a quorum with a given member.
//!
//! A lost replica has no such knowledge, and trusts whichever run it reaches. So the members say whom they trust, and
//! it neither recovers nor calls an election while they differ.

use super::{Action, Health, Message, Replica, Unsynced, recovery::ProbeAnswer};
use tidegate_base::{NodeId, Term};

/// What a replica knows of the members' runs, by rank.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub(super) struct Runs {
    pub trusted: [Option<u64>; 3],
    pub in_session: [Option<u64>; 3],
}

impl Message {
    /// Only a replica that has promised nothing in this run sends these.
    fn shows_loss(&self) -> bool {
        match self {
            Self::Probe { is_lost, .. } => *is_lost,
            Self::ProbeAnswer { standing, .. } => standing.trusted.is_none(),
            _ => *self == Self::Knock,
        }
    }
}

impl Replica {
    /// Whether the run of this member that is in session has yet to be trusted.
    pub fn is_stranger(&self, node: NodeId) -> bool {
        let Runs { trusted, in_session } = self.runs;
        self.rank(node).is_some_and(|rank| trusted[rank].is_none() || trusted[rank] != in_session[rank])
    }

    /// The runs of the other members that it trusts, by rank.
    pub fn trusted_runs(&self) -> [Option<u64>; 3] {
        self.runs.trusted
    }

    /// What a leader sends a stranger in place of entries, so that it shows how it stands.
    pub fn challenge() -> Message {
        Message::Probe { term: Term::default(), is_lost: false }
    }

    /// Whether this message from this run of a member counts.
    pub(super) fn trusts(&mut self, from: NodeId, run: u64, message: &Message) -> bool {
        let Some(rank) = self.rank(from).filter(|_| from != self.me) else { return false };
        self.runs.in_session[rank] = Some(run);
        if self.is_stranger(from) {
            if message.shows_loss() {
                self.runs.trusted[rank] = Some(run);
            } else if let Health::Lost { voted } = &mut self.health {
                (*voted, self.runs.trusted[rank]) = (None, Some(run));
            }
        }
        let is_trusted = !self.is_stranger(from);
        match *message {
            // Of two that are strangers to each other, one must give in.
            Message::Replaced { term } if is_trusted || term >= self.term => self.recover_anew(),
            _ if is_trusted => return true,
            _ => self.send(from, Message::Replaced { term: self.term }),
        }
        false
    }

    /// Whether those who trust a run all trust the one that has answered here.
    pub(super) fn agree_on_runs(&self, all: &[(NodeId, usize, ProbeAnswer)]) -> bool {
        let others = || all.iter().filter(|(node, ..)| *node != self.me);
        let settled = || others().filter_map(|(_, rank, it)| Some((*rank, it.trusted?)));
        settled().all(|(witness, trusted)| {
            settled().all(|(rank, _)| rank == witness || trusted[rank] == self.runs.trusted[rank])
        })
    }

    /// Trusts the third member's run that a candidate has weighed.
    pub(super) fn trust_voters(&mut self, runs: [Option<u64>; 3]) {
        for (trusted, run) in self.runs.trusted.iter_mut().zip(runs) {
            *trusted = run.or(*trusted);
        }
    }

    fn recover_anew(&mut self) {
        if self.health == Health::Healthy {
            self.history.outdated = true;
            self.write_meta(Unsynced::Index(0), self.term.epoch());
        }
        self.start_over();
    }

    /// Recovers as after a restart with its own disk.
    pub fn start_over(&mut self) {
        if !self.has_promised_nothing() {
            self.lose_health();
            self.actions.push_back(Action::Reseat { emptied: false });
        }
    }
}
