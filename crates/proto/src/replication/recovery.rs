//! How a restarted replica earns back its voice, and how a shard starts when too few have one.

use std::cmp::Reverse;

use serde::{Deserialize, Serialize};

use super::{Message, Office, Progress, Replica, Unsynced, roll::SILENT_MAX};
use crate::{NodeId, Position, Term, Wait};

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
    blank: bool,
}

/// What keeps an election of all members from beginning, although all have answered.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(super) struct Impasse {
    /// The members without data, if they are too many.
    blanks: Vec<NodeId>,
    calls_roll: bool,
    /// An operator has said to go on without the data, or without the zone's answers.
    waives_data: bool,
    waives_roll: bool,
}

/// This replica's part in the election of all three for its current term.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(super) enum FullBid {
    /// Who has voted, by rank, and whether no member had run on.
    Candidate([bool; 3], bool),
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
        self.roll.handle_restart(node);
        self.newcomer.take_if(|newcomer| newcomer.node == node && newcomer.is_welcomed);
        if let Some(rank) = self.rank(node) {
            self.forget_rank(rank);
        }
    }

    /// Another run or another node has this rank now, or none has.
    pub(super) fn forget_rank(&mut self, rank: usize) {
        self.forget_standings();
        self.impasse = Impasse::default();
        if let Some(FullBid::Candidate(..)) = self.full_bid {
            self.full_bid = None;
        }
        let sent = self.log.last().index;
        if let Office::Leader(progress) = &mut self.office {
            progress[rank] = Progress { sent, ..Progress::default() };
        }
    }

    pub(super) fn forget_standings(&mut self) {
        (self.heard, self.impasse.blanks, self.impasse.calls_roll) = Default::default();
        self.roll.begin_round();
    }

    /// Whether an election of all three is under way, which a probe could upset.
    pub fn in_full_election(&self) -> bool {
        self.full_bid.is_some()
    }

    /// What keeps the shard from starting, as far as this replica knows, and whom it needs for that.
    pub fn waiting_for(&self) -> (Wait, Vec<NodeId>) {
        if !self.impasse.blanks.is_empty() {
            (Wait::Data, self.impasse.blanks.clone())
        } else if self.impasse.calls_roll {
            (Wait::Zone, self.roll.to_ask(self.seats))
        } else {
            (Wait::Replicas, self.unheard())
        }
    }

    /// The replicas that a lost one has not heard from.
    pub(super) fn unheard(&self) -> Vec<NodeId> {
        let others = self.others().filter(|_| self.is_seated());
        others.filter(|&node| self.rank(node).is_some_and(|rank| self.waits_for(rank))).collect()
    }

    /// Stops waiting for data or for the zone, if this node is among the awaited. That can lose committed
    /// entries. True if it did.
    pub fn waive(&mut self, node: NodeId) -> bool {
        match self.waiting_for() {
            (Wait::Data, nodes) if nodes.contains(&node) => self.impasse.waives_data = true,
            (Wait::Zone, nodes) if nodes.contains(&node) => self.impasse.waives_roll = true,
            _ => return false,
        }
        true
    }

    pub fn is_blank(&self) -> bool {
        self.kept.blank
    }

    pub(super) fn standing(&self) -> Standing {
        let (healthy, blank) = (self.health == Health::Healthy, self.kept.blank);
        Standing { term: self.term, last: self.log.last(), healthy, blank }
    }

    /// An entry in the very term that a lost replica voted for shows that all three took part.
    pub(super) fn may_follow(&mut self, term: Term) -> bool {
        if self.health == (Health::Lost { voted: Some(term) }) {
            self.health = Health::CatchingUp { target: None };
        }
        // The election is over. A voter that was healthy all along would otherwise be slow to bid for the whole term.
        self.full_bid.take_if(|_| self.health == Health::Healthy && term == self.term);
        !matches!(self.health, Health::Lost { .. })
    }

    pub(super) fn finish_catching_up(&mut self) {
        if let (Health::CatchingUp { target: Some(target) }, Office::Follower { matched, .. }) =
            (self.health, &self.office)
            && target <= self.synced.min(*matched)
        {
            self.heal();
        }
    }

    fn heal(&mut self) {
        (self.health, self.full_bid, self.impasse) = (Health::Healthy, None, Impasse::default());
        self.fill_blank();
    }

    fn fill_blank(&mut self) {
        if std::mem::take(&mut self.kept.blank) {
            self.write_meta(Unsynced::Index(0), self.term.epoch());
        }
    }

    pub(super) fn on_standing(&mut self, rank: usize, standing: Standing) {
        self.heard[rank] = Some(standing);
        if self.weigh_standings().is_some() && self.impasse.calls_roll {
            self.call_roll();
        }
    }

    /// Acts on how the seated members stand. `None` until all have said.
    pub(super) fn weigh_standings(&mut self) -> Option<()> {
        let standing_of = |node| {
            let rank = self.rank(node)?;
            Some((node, rank, if node == self.me { self.standing() } else { self.heard[rank]? }))
        };
        let own_rank = self.rank(self.me)?;
        let all: Vec<_> = self.seats.seated().map(standing_of).collect::<Option<_>>()?;
        let highest = all.iter().map(|(.., it)| it.term).max()?;
        let healthy = all.iter().filter(|(.., it)| it.healthy).count();
        let heard = std::mem::take(&mut self.heard);
        (self.impasse.blanks, self.impasse.calls_roll) = Default::default();
        if healthy >= 2 {
            if let Health::Lost { .. } = self.health {
                self.raise_term(highest);
                self.health = Health::CatchingUp { target: None };
            }
            return Some(());
        }
        let &(best, _, Standing { last, .. }) =
            all.iter().max_by_key(|&&(_, rank, it)| (it.last, !it.blank, Reverse(rank)))?;
        let founds = last.index == 0 && self.seats.version() == 0;
        let is_new = |node| self.newcomer.is_some_and(|newcomer| newcomer.node == node);
        let blanks: Vec<_> =
            all.iter().filter(|it| it.2.blank && !is_new(it.0)).map(|&(node, ..)| node).collect();
        if blanks.len() >= 2 && (!founds || self.roll.has_run()) && !self.impasse.waives_data {
            self.impasse.blanks = blanks;
        }
        if best != self.me {
            self.send(best, Message::Nominate);
        } else if self.impasse.blanks.is_empty() {
            // A pair's survivor was in every quorum, so nothing can have happened without it.
            let excused = healthy == 1 && self.seats.out().is_some() || self.impasse.waives_roll;
            if excused || self.roll.is_complete(self.seats, if founds { 0 } else { SILENT_MAX }) {
                self.bid_in_full(
                    Term::of_epoch(highest.epoch() + 1).next_for(own_rank),
                    founds,
                    healthy == 0,
                );
            } else {
                (self.heard, self.impasse.calls_roll) = (heard, true);
            }
        }
        Some(())
    }

    fn bid_in_full(&mut self, term: Term, founds: bool, after_full_stop: bool) {
        if founds {
            self.fill_blank();
        }
        self.raise_term(term);
        let has_voted = |node| node == self.me || self.seats.out() == Some(node);
        self.full_bid = Some(FullBid::Candidate(self.members().map(has_voted), after_full_stop));
        for other in self.others() {
            self.send(other, Message::FullBid { term, last: self.log.last() });
        }
    }

    pub(super) fn on_full_bid(&mut self, term: Term, last: Position) {
        if term <= self.term || last < self.log.last() {
            return;
        }
        if last.index == 0 {
            self.fill_blank();
        }
        self.raise_term(term);
        self.full_bid = Some(FullBid::Voter);
        if let Health::Lost { voted } = &mut self.health {
            *voted = Some(term);
        }
        self.advance_full_election();
    }

    pub(super) fn on_full_vote(&mut self, rank: usize, term: Term) {
        if let Some(FullBid::Candidate(votes, _)) = &mut self.full_bid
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
            Some(FullBid::Candidate([true, true, true], after_full_stop)) => {
                self.heal();
                self.lead(after_full_stop);
            }
            _ => {}
        }
    }
}
