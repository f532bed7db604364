//! Takeover by two healthy replicas, in one round trip and without a sync.

use super::{Effect, Health, Message, Office, Replica};
use crate::Role;
use tidegate_base::{Entry, NodeId, Position, Term};

impl Replica {
    /// Asks both others for a vote. Nothing changes here until one comes. A repeat names the same term, or
    /// its vote would depose the leader that the first had made.
    pub fn campaign(&mut self) {
        if self.role() != Role::Follower {
            return;
        }
        let Some(rank) = self.rank(self.me) else { return };
        let highest = self.term.max(self.outbid);
        let is_own_stem = highest.stem() == self.log.last().term.stem();
        let term =
            if is_own_stem { highest } else { highest.draw_stem(self.runs.trusted, true) }.next_for(rank);
        for other in self.others() {
            self.send(other, Message::Campaign { term, last: self.log.last(), committed: self.committed });
        }
    }

    /// The leader votes for a follower that has not asked. True if it did.
    pub fn hand_over(&mut self, to: NodeId) -> bool {
        let (Some(progress), Some(rank)) = (self.progress(to), self.rank(to)) else { return false };
        let Some(known) = self.log.position(progress.matched) else { return false };
        !self.is_stranger(to) && self.vote(to, self.term.next_for(rank), known)
    }

    pub(super) fn on_campaign(&mut self, from: NodeId, term: Term, last: Position, committed: u64) {
        if self.health != Health::Healthy {
            return;
        }
        // Until the term has a leader, the vote for it may have been lost.
        if term < self.term || term == self.term && self.leader().is_some() {
            return self.send(from, Message::Outbid { term: self.term });
        }
        self.raise_term(Term::of_epoch(term.epoch()));
        if term.epoch() > self.synced_epoch {
            // Two replicas that both wait for their disks would otherwise answer campaigns with campaigns.
            return;
        }
        let known = if last >= self.log.last() {
            Some(self.log.last())
        } else if self.log.holds(last) {
            Some(last)
        } else {
            self.log.position(committed)
        };
        if !known.is_some_and(|known| self.vote(from, term, known)) {
            // The candidate lacks more than a vote can carry, so this replica is the better one.
            self.outbid = self.outbid.max(term);
            self.campaign();
        }
    }

    pub(super) fn on_outbid(&mut self, term: Term) {
        self.outbid = self.outbid.max(term);
    }

    pub(super) fn on_vote(
        &mut self,
        term: Term,
        last: Position,
        previous: Position,
        entries: &[Entry],
    ) -> Effect {
        if self.health != Health::Healthy || term <= self.term || self.rank(self.me) != Some(term.rank()) {
            return Effect::None;
        }
        self.raise_term(term);
        if term.epoch() > self.synced_epoch {
            return Effect::None;
        }
        let behind = last > self.log.last();
        if behind && !(self.merge(previous, entries) && self.log.last() == last) {
            return Effect::None;
        }
        self.lead(Default::default());
        if let (true, Office::Leader(progress)) = (self.log.holds(last), &mut self.office) {
            // Starting where the voter's log ends saves the round trip of finding that out.
            progress.iter_mut().for_each(|follower| follower.sent = last.index);
        }
        if behind { Effect::InStep } else { Effect::None }
    }

    fn vote(&mut self, candidate: NodeId, term: Term, previous: Position) -> bool {
        let (entries, last) = (self.log.batch_after(previous.index), self.log.last());
        if previous.index + entries.len() as u64 != last.index || term.epoch() > self.synced_epoch {
            return false;
        }
        self.raise_term(term);
        self.send(candidate, Message::Vote { term, last, previous, entries });
        true
    }
}
