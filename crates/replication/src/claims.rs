//! How replicas tell each other their seats, and whose word counts when they are of different histories.
//!
//! # Why it is safe
//!
//! Versions order the seats of one history only. So a claim carries the [ancestry](super::ancestry) of an entry
//! that was committed with those seats in force, and a higher version is taken only if that agrees with this replica's
//! own, and with its log.
//!
//! A claim that does not is a *rival*. It is from another history, unless the log has entries that never counted. A
//! [rival](super::rivals) changes nothing by itself, and does not count in a [startup check](super::startup_check).
//!
//! Seats that an order gave away have no entry of their own, so a restore can abandon them and keep their proof. An order
//! therefore takes the latest proof that its members have. A replica that has proven a later election knows better.

use serde::{Deserialize, Serialize};

use super::{Ancestry, Health, Message, Replica, Seats, Unsynced, upgrade::is_left_behind};
use tidegate_base::{NodeId, Position};

/// The latest seats that a replica knows to be committed.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct SeatsClaim {
    pub(super) seats: Seats,
    pub(super) proven: Ancestry,
    pub(super) backing: Backing,
    /// Where its log ends.
    pub last: Position,
    pub(super) tenure: Option<Seats>,
    /// Its log was only copied, by a [learner](super::learner).
    pub(super) is_a_learners: bool,
    pub(super) is_copy: bool,
}

/// What the replica that makes a claim has to show for it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) enum Backing {
    Nothing,
    Log,
    /// And it has recovered in this run, so its history has passed a startup check.
    Health,
    Service,
}

impl SeatsClaim {
    /// For an answer that is made without a look at the time.
    pub(super) fn without_service(self) -> Self {
        Self { backing: self.backing.min(Backing::Health), ..self }
    }

    /// An entry that was committed with its seats in force.
    pub fn proven(&self) -> Position {
        self.proven.last
    }

    pub(super) fn proven_seats(&self) -> (Seats, &Ancestry) {
        (self.seats, &self.proven)
    }

    pub(super) fn weight(&self) -> (Backing, u32, Position) {
        (self.backing, self.seats.version(), self.proven.last)
    }
}

impl Replica {
    pub fn claim(&self) -> SeatsClaim {
        let backing = match self.health {
            Health::Healthy if self.is_serving => Backing::Service,
            Health::Healthy if self.holds_seat() => Backing::Health,
            // One that has only been told of a history is no second witness to it.
            _ if self.holds_seat() => Backing::Log,
            _ => Backing::Nothing,
        };
        let (last, tenure) = (self.log.last(), self.tenure);
        let is_a_learners = !self.members().contains(&self.me) && tenure.is_none() && last.index > 0;
        SeatsClaim {
            seats: self.seats,
            proven: self.history.proven.clone(),
            backing,
            last,
            tenure,
            is_a_learners,
            is_copy: self.is_copy,
        }
    }

    pub(super) fn proven_seats(&self) -> (Seats, &Ancestry) {
        (self.seats, &self.history.proven)
    }

    /// Says whether it is part of a quorum that has been in touch for a while, and still is.
    pub fn set_serving(&mut self, is_serving: bool) {
        self.is_serving = is_serving;
    }

    /// Tells a node its seats, and is told that node's.
    pub fn compare_seats(&mut self, node: NodeId) {
        self.send(node, Message::Seats { claim: self.claim(), asks: true });
    }

    /// False if it is a rival.
    pub(super) fn hear_claim(&mut self, from: NodeId, claim: &SeatsClaim) -> bool {
        self.rivals.claims.remove(&from);
        self.rivals.gone_back.remove(&from);
        if claim.is_copy || claim.last.index == 0 {
            self.rivals.gone_back.insert(from, (claim.is_copy, claim.last));
        }
        if claim.seats == self.seats || self.is_ahead_of(claim) && !self.is_doubted_by(claim) {
            return true;
        }
        if claim.seats.version() > self.seats.version()
            && self.agrees_with(claim)
            && !self.doubts(claim)
            && !self.has_given_up(claim.proven_seats())
        {
            if claim.proven == Ancestry::made_up() {
                self.history.proven = self.proof_for_earlier(claim);
            } else {
                self.take_proof(&claim.proven);
            }
            self.learn_seats(claim.seats);
            return true;
        }
        if !claim.is_a_learners || self.rank(from).is_some() {
            self.hear_rival(from, claim);
        }
        false
    }

    /// Unless its own is as late, or of another history.
    pub(super) fn take_proof(&mut self, proven: &Ancestry) {
        if proven.covers(&self.history.proven) {
            self.history.proven = proven.clone();
        }
    }

    fn agrees_with(&self, claim: &SeatsClaim) -> bool {
        let (own, other) = (self.proven_seats(), claim.proven_seats());
        claim.proven.agrees_with(&self.history.proven)
            && !is_left_behind(own, other)
            && !is_left_behind(other, own)
            && !is_abandoned_order(other, own)
            && !is_abandoned_order(own, other)
    }

    /// Whether the claim's seats are earlier ones of its own history.
    pub(super) fn is_ahead_of(&self, claim: &SeatsClaim) -> bool {
        claim.seats.version() < self.seats.version() && self.agrees_with(claim)
    }

    /// Whether its log is from an election that the claim knows nothing of. That may have had a commit unheard of.
    fn doubts(&self, claim: &SeatsClaim) -> bool {
        let log = self.log.ancestry();
        // A disk of an earlier release names only the first entry. It has no news for a log that has gone on since.
        claim.proven.is_of_earlier_release() && log.last.term.stem() != 0
            || log.covers(&self.history.proven)
                && !log.covers(&claim.proven)
                && !claim.proven.has_stem_of(&log)
    }

    /// Likewise for the log of the claim's maker.
    fn is_doubted_by(&self, claim: &SeatsClaim) -> bool {
        let log = Ancestry::up_to(claim.last, &[]);
        let is_known = self.history.proven.has_stem_of(&log) || self.log.ancestry().has_stem_of(&log);
        claim.backing >= Backing::Log && !is_known
    }

    /// Whether a rival has only been told of its history, and has no entry that this replica lacks.
    pub(super) fn is_hearsay(&self, rival: &SeatsClaim) -> bool {
        // Its own seat stops that history's elections, so the two cannot pass over each other.
        self.holds_seat()
            && self.log.last().index > 0
            && !self.has_given_up(rival.proven_seats())
            && rival.backing == Backing::Nothing
            && self.log.ancestry().covers(&Ancestry::up_to(rival.last, &[]))
    }

    /// Call it when the commit has moved on. The disk hears of the first commit of each stem.
    pub(super) fn prove_history(&mut self) {
        self.outgrow_copy();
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

/// Whether the first seats come from an order that knew nothing of an election whose commit the second have proven.
fn is_abandoned_order((ordered, known): (Seats, &Ancestry), (seats, proven): (Seats, &Ancestry)) -> bool {
    ordered.version() >= seats.version_after_order() && known.last.index > 0 && !known.has_stem_of(proven)
}

#[cfg(test)]
mod tests {
    use super::*;
    use tidegate_base::{Entry, StoredShard, Term};

    #[test]
    fn a_disk_of_an_earlier_release_has_news_only_for_a_log_of_such_a_release() {
        let members = [0, 1, 2].map(NodeId);
        let (old, drawn) = (Term(1), Term(1).draw_stem([Some(1); 3], false));
        for (term, is_news) in [(old, true), (drawn, false)] {
            let entry = |term, index| Entry { position: Position { term, index }, bytes: Default::default() };
            let stored = StoredShard { entries: vec![entry(old, 1), entry(term, 2)], ..Default::default() };
            let mut replica = Replica::new(NodeId(0), members, &stored);
            let seats = Seats::first(members).swap(NodeId(0), NodeId(3)).unwrap();
            let proven = Ancestry::made_up();
            let last = Position { term: old, index: 5 };
            replica.hear_claim(
                NodeId(3),
                &SeatsClaim {
                    seats,
                    proven,
                    backing: Backing::Log,
                    last,
                    tenure: Some(seats),
                    is_a_learners: false,
                    is_copy: false,
                },
            );
            assert_eq!(replica.seats() == seats, is_news);
        }
    }
}
