//! How a restarted replica earns back its voice, and how a shard starts when too few have one.

use std::cmp::Reverse;

use serde::{Deserialize, Serialize};

use super::{Message, Office, Progress, Replica};
use crate::{NodeId, Position, Term};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(super) enum Health {
    /// May have forgotten promises. `voted` is its vote in an election of all three.
    Lost {
        voted: Option<Term>,
    },
    /// Knows a term as high as any that it promised, but may lack entries that it acknowledged.
    CatchingUp {
        target: Option<u64>,
    },
    Healthy,
}

/// A replica's answer to a probe.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Standing {
    term: Term,
    last: Position,
    healthy: bool,
}

/// This replica's part in the election of all three for its current term.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(super) enum FullBid {
    /// Who has voted, by rank.
    Candidate([bool; 3]),
    Voter,
}

impl Replica {
    /// Asks both others how they stand. Called now and then while recovering without a leader.
    pub fn probe(&mut self) {
        self.heard = [None; 3];
        for other in self.others() {
            self.send(other, if self.is_welcome() { Message::Probe } else { Message::Knock });
        }
    }

    /// A new run of another replica has begun. It remembers nothing that the old one said.
    pub fn handle_restart(&mut self, node: NodeId) {
        let Some(rank) = self.rank(node) else { return };
        (self.heard, self.is_alone) = ([None; 3], false);
        if let Some(FullBid::Candidate(_)) = self.full_bid {
            self.full_bid = None;
        }
        let sent = self.log.last().index;
        if let Office::Leader(progress) = &mut self.office {
            progress[rank] = Progress { sent, ..Progress::default() };
        }
    }

    /// Whether an election of all three is under way, which a probe could upset.
    pub fn in_full_election(&self) -> bool {
        self.full_bid.is_some()
    }

    /// The replicas that a lost one has not heard from.
    pub fn unheard(&self) -> Vec<NodeId> {
        self.others().filter(|&node| self.rank(node).is_some_and(|rank| self.waits_for(rank))).collect()
    }

    pub(super) fn standing(&self) -> Standing {
        Standing { term: self.term, last: self.log.last(), healthy: self.health == Health::Healthy }
    }

    /// An entry in the very term that a lost replica voted for shows that all three took part.
    pub(super) fn may_follow(&mut self, term: Term) -> bool {
        if self.health == (Health::Lost { voted: Some(term) }) {
            self.health = Health::CatchingUp { target: None };
        }
        !matches!(self.health, Health::Lost { .. })
    }

    pub(super) fn finish_catching_up(&mut self) {
        if let (Health::CatchingUp { target: Some(target) }, Office::Follower { matched, .. }) =
            (self.health, &self.office)
            && target <= self.synced.min(*matched)
        {
            self.health = Health::Healthy;
            self.full_bid = None;
        }
    }

    pub(super) fn on_standing(&mut self, rank: usize, standing: Standing) {
        let Some(own_rank) = self.rank(self.me) else { return };
        self.heard[rank] = Some(standing);
        let mut all = self.heard;
        all[own_rank] = Some(self.standing());
        let [Some(first), Some(second), Some(third)] = all else { return };
        let all = [first, second, third];
        self.heard = [None; 3];
        let highest = first.term.max(second.term).max(third.term);
        if all.iter().filter(|standing| standing.healthy).count() >= 2 {
            if let Health::Lost { .. } = self.health {
                self.raise_term(highest);
                self.health = Health::CatchingUp { target: None };
            }
            return;
        }
        let best = (0..3).max_by_key(|&rank| (all[rank].last, Reverse(rank))).unwrap_or(own_rank);
        if best != own_rank {
            return self.send(self.members()[best], Message::Nominate);
        }
        self.is_alone = (0..3).all(|rank| rank == own_rank || all[rank].last.index == 0);
        if self.is_alone && !self.may_found {
            return;
        }
        let term = Term::of_epoch(highest.epoch() + 1).next_for(own_rank);
        self.raise_term(term);
        self.full_bid = Some(FullBid::Candidate([0, 1, 2].map(|rank| rank == own_rank)));
        for other in self.others() {
            self.send(other, Message::FullBid { term, last: self.log.last() });
        }
    }

    pub(super) fn on_full_bid(&mut self, term: Term, last: Position) {
        if term <= self.term || last < self.log.last() {
            return;
        }
        self.raise_term(term);
        self.full_bid = Some(FullBid::Voter);
        if let Health::Lost { voted } = &mut self.health {
            *voted = Some(term);
        }
        self.advance_full_election();
    }

    pub(super) fn on_full_vote(&mut self, rank: usize, term: Term) {
        if let Some(FullBid::Candidate(votes)) = &mut self.full_bid
            && term == self.term
        {
            votes[rank] = true;
            self.advance_full_election();
        }
    }

    pub(super) fn advance_full_election(&mut self) {
        if self.synced_epoch < self.term.epoch() {
            return;
        }
        match self.full_bid {
            Some(FullBid::Voter) => {
                self.send(self.members()[self.term.rank()], Message::FullVote { term: self.term })
            }
            Some(FullBid::Candidate([true, true, true])) => {
                self.full_bid = None;
                self.health = Health::Healthy;
                self.lead();
            }
            _ => {}
        }
    }
}
