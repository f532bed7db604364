//! How replicas tell each other their seats, and whose word counts when they are of different histories.
//!
//! # Why it is safe
//!
//! Versions order the seats of one history only. So a claim carries the [ancestry](super::ancestry) of an entry
//! that was committed with those seats in force, and a higher version is taken only if that agrees with this replica's
//! own, and with its log.
//!
//! A claim that does not is a *rival*. It is from another history, unless the log has entries that never counted. A
//! rival changes nothing by itself, and does not count in a [roll call](super::roll).
//! The replica gives way to a history that is serving, or that both fellow members hold while it is lost itself. It
//! keeps its log even then, for an [election](super::forks) to judge or a leader to replace.

use serde::{Deserialize, Serialize};

use super::{Ancestry, Health, Message, Replica, Seats, Unsynced};
use crate::{NodeId, Position};

/// The latest seats that a replica knows to be committed.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Claim {
    seats: Seats,
    proven: Ancestry,
    backing: Backing,
}

/// What the replica that makes a claim has to show for it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord, Serialize, Deserialize)]
enum Backing {
    Nothing,
    Log,
    Service,
}

impl Claim {
    /// For an answer that is made without a look at the time.
    pub(super) fn without_service(self) -> Self {
        Self { backing: self.backing.min(Backing::Log), ..self }
    }

    fn weight(&self) -> (Backing, u32, Position) {
        (self.backing, self.seats.version(), self.proven.last)
    }
}

impl Replica {
    pub fn claim(&self) -> Claim {
        // One that has only been told of a history is no second witness to it.
        let has_log =
            !self.kept.blank && !self.history.outdated && self.log.ancestry().covers(&self.history.proven);
        let backing = match self.health {
            Health::Healthy if self.is_serving => Backing::Service,
            _ if self.is_seated() && has_log => Backing::Log,
            _ => Backing::Nothing,
        };
        Claim { seats: self.seats, proven: self.history.proven.clone(), backing }
    }

    /// Says whether it is part of a quorum that has been in touch for a while, and still is.
    pub fn set_serving(&mut self, is_serving: bool) {
        self.is_serving = is_serving;
    }

    /// Tells a node its seats, and is told that node's if they differ.
    pub fn compare_seats(&mut self, node: NodeId) {
        self.send(node, Message::Seats { claim: self.claim(), asks: true });
    }

    /// False if it is a rival.
    pub(super) fn hear_claim(&mut self, from: NodeId, claim: &Claim) -> bool {
        self.rivals.retain(|(node, _)| *node != from);
        let (version, own) = (claim.seats.version(), self.seats.version());
        if claim.seats == self.seats {
            return true;
        }
        if version != own
            && claim.proven.agrees_with(&self.history.proven)
            && (version < own || !self.doubts(claim))
        {
            if version > own {
                if claim.proven.covers(&self.history.proven) {
                    self.history.proven = claim.proven.clone();
                }
                self.learn_seats(claim.seats);
            }
            return true;
        }
        self.rivals.push((from, claim.clone()));
        if claim.backing == Backing::Service && claim.weight() > self.claim().weight()
            || self.is_outvoted(claim.seats) && !std::mem::replace(&mut self.was_outvoted, true)
        {
            self.give_way(claim.clone());
        }
        false
    }

    /// Whether its log is from an election that the claim knows nothing of. That may have had a commit unheard of.
    fn doubts(&self, claim: &Claim) -> bool {
        let log = self.log.ancestry();
        log.covers(&self.history.proven) && !log.covers(&claim.proven) && !claim.proven.has_stem_of(&log)
    }

    /// The rivals that hold a seat and a log in their own history, which may be the one that ran last.
    pub(super) fn seated_rivals(&self) -> Vec<NodeId> {
        self.rivals.iter().filter(|(_, it)| it.backing >= Backing::Log).map(|(node, _)| *node).collect()
    }

    /// Whether both its fellow members under these seats hold them, each with its log.
    fn is_outvoted(&self, seats: Seats) -> bool {
        let holds = |(node, it): &&(NodeId, Claim)| {
            it.seats == seats && it.backing >= Backing::Log && seats.rank(*node).is_some()
        };
        self.health != Health::Healthy
            && seats.rank(self.me).is_some()
            && self.rivals.iter().filter(holds).count() == 2
    }

    pub(super) fn give_way(&mut self, claim: Claim) {
        self.history.proven = claim.proven;
        self.take_seats(claim.seats, false);
    }

    pub(super) fn is_rival(&self, node: NodeId) -> bool {
        self.rivals.iter().any(|(other, _)| *other == node)
    }

    /// The rivals that share seats with it in either history. None while it serves, since they will give way.
    pub(super) fn rival_fellows(&self) -> Vec<NodeId> {
        let is_fellow = |(node, it): &&(NodeId, Claim)| {
            it.seats.rank(self.me).is_some() || self.is_seated() && self.rank(*node).is_some()
        };
        self.rivals.iter().filter(is_fellow).filter(|_| !self.is_serving).map(|(node, _)| *node).collect()
    }

    /// Call it when the commit has moved on. The disk hears of the first commit of each stem.
    pub(super) fn prove_history(&mut self) {
        if self
            .log
            .term_at(self.committed)
            .is_some_and(|it| it.stem() != self.history.proven.last.term.stem())
            && self.prove_commit()
        {
            self.write_meta(Unsynced::Index(0), self.term.epoch());
        }
    }

    /// True unless it knows of a later commit already.
    pub(super) fn prove_commit(&mut self) -> bool {
        let committed = self.log.ancestry_of(self.committed);
        let is_news = !self.history.proven.covers(&committed);
        if is_news {
            self.history.proven = committed;
        }
        is_news
    }
}
