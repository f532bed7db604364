//! When a replica gives way to the [claims](super::claims) of another history.
//!
//! # Why it is safe
//!
//! A member with an intact disk may be the only witness to the present history. So a replica gives way only on proof
//! that it is not that, or on an operator's word. Any number of other nodes may have old disks that agree.
//!
//! - A history that is *serving* has passed a [startup check](super::startup_check), so it is the present one.
//! - If its own history were, another of its members would have an intact disk too. That one *stands by* it: it has it
//!   in its [tenure](super::tenure), and holds no seat by a log of another history. So a lost replica is *outvoted* by two
//!   that hold a seat beside it in theirs, if they are the other members of its own seats too, or if the whole zone has
//!   answered and none stands by it.
//!
//! It keeps its log even then, for an [election](super::forks) to judge or a leader to replace.
//!
//! A node that is silent cannot give way on an operator's word. The others then wait for it as if they had not heard it
//! in this run, and so for its seat to be given away. Those who have its seats by hearsay alone give way in its place.
//! They keep their tenures, and might as well have been told of the other history first.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet},
};

use super::{
    Ancestry, Health, Message, Replica, Seats, SeatsClaim, claims::Backing, upgrade::is_left_behind,
};
use tidegate_base::{NodeId, Position};

const GIVEN_UP_MAX: usize = 8;

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(super) struct Rivals {
    /// Of the nodes whose seats are of another history.
    pub claims: BTreeMap<NodeId, SeatsClaim>,
    /// The nodes whose last claim came from a copy or an empty disk: whether it was a copy, and where its log ended.
    pub gone_back: BTreeMap<NodeId, (bool, Position)>,
    /// The nodes that have answered a startup check, and do not stand by it.
    disowners: BTreeSet<NodeId>,
    /// The rivals that an operator has given up while they were silent.
    written_off: BTreeSet<NodeId>,
    /// What it had proven each time that it gave way, oldest first. It goes back only for a quorum that
    /// serves, or a new order.
    given_up: Vec<(Seats, Ancestry)>,
    /// An operator's order comes many times, and must not pass it back and forth.
    is_order_new: bool,
    /// The end of a history in which it was running when it met one that serves, until its shard has been told.
    ran_beside: Option<Position>,
}

impl Rivals {
    /// What this node has said holds no longer.
    pub(super) fn forget(&mut self, node: NodeId) {
        self.claims.remove(&node);
        self.disowners.remove(&node);
        self.written_off.remove(&node);
    }

    pub(super) fn forget_all(&mut self) {
        (self.claims, self.disowners, self.written_off) = Default::default();
    }
}

impl Replica {
    /// Asks its rivals again, and the members that they name, since either side may have come to serve or given way.
    /// Called now and then.
    pub fn ask_rivals(&mut self) {
        let named = self.rivals.claims.iter().flat_map(|(node, it)| it.seats.seated().chain([*node]));
        let nodes: BTreeSet<_> = named.filter(|&node| node != self.me).collect();
        nodes.into_iter().for_each(|node| self.compare_seats(node));
        if self.outvoters().is_some() {
            self.rest_of_zone().into_iter().flatten().for_each(|node| self.ask_for_startup_check(node));
        }
    }

    /// Where its log ended, if it has just given up a history that may have been serving beside the present one.
    pub fn take_ran_beside(&mut self) -> Option<Position> {
        self.rivals.ran_beside.take()
    }

    /// An operator gives a new order, which may undo the last.
    pub fn reconsider(&mut self) {
        self.rivals.is_order_new = true;
        self.impasse.forget_waived_blanks();
    }

    /// An operator gives up the history of a node that is silent. Call it each time that the order comes.
    pub fn write_off(&mut self, node: NodeId) {
        if self.impasse.forks.contains(&node) {
            self.impasse.clear();
        }
        let Some(theirs) = self.rivals.claims.get(&node).cloned() else { return };
        self.rivals.written_off.insert(node);
        if theirs.backing != Backing::Log || self.rank(node).is_none() || !self.holds_seat() {
            return;
        }
        for other in self.rest_of_zone().into_iter().flatten().filter(|&other| other != node) {
            match self.rivals.claims.get(&other) {
                Some(it) if it.seats == theirs.seats && self.is_hearsay(it) => {
                    let (hearsay, claim) = ((it.seats, it.last), Box::new(self.claim()));
                    self.send(other, Message::GivenUp { hearsay, claim });
                }
                _ => {}
            }
            self.compare_seats(other);
        }
    }

    pub(super) fn on_given_up(&mut self, from: NodeId, hearsay: (Seats, Position), claim: &SeatsClaim) {
        let own = self.claim();
        let is_unchanged = own.backing == Backing::Nothing && (own.seats, own.last) == hearsay;
        // Hearing the claim may be enough to make it give way.
        if is_unchanged
            && !self.hear_claim(from, claim)
            && self.seats == own.seats
            && !self.has_given_up(claim.proven_seats())
        {
            self.give_way(claim.clone());
        }
    }

    pub(super) fn is_written_off(&self, node: NodeId) -> bool {
        self.rivals.written_off.contains(&node)
    }

    pub(super) fn hear_rival(&mut self, from: NodeId, claim: &SeatsClaim) {
        self.rivals.written_off.remove(&from);
        self.rivals.claims.insert(from, claim.clone());
        if self.rank(from).is_some() {
            // What that member last answered holds no longer, and a healthy replica does not ask again by itself.
            self.impasse.clear();
        }
        if claim.backing == Backing::Service
            && claim.weight() > self.claim().weight()
            && !self.is_ahead_of(claim)
        {
            if self.health == Health::Healthy {
                self.rivals.ran_beside = Some(self.log.last());
            }
            self.give_way(claim.clone());
        } else {
            self.count_votes();
        }
    }

    /// Takes an answer to a startup check, whose claim has been heard.
    pub(super) fn hear_stance(&mut self, node: NodeId, held: Option<&SeatsClaim>) {
        let has_me = held.and_then(|claim| claim.tenure).is_some_and(|it| it.members.contains(&self.me));
        if has_me && !self.rivals.claims.get(&node).is_some_and(|it| self.is_opposed_by(it)) {
            self.rivals.disowners.remove(&node);
        } else if self.outvoters().is_some() {
            self.rivals.disowners.insert(node);
            self.count_votes();
        }
    }

    fn count_votes(&mut self) {
        let Some((voters, claim)) = self.outvoters() else { return };
        let is_disowned_by = |nodes: Vec<_>| nodes.iter().all(|node| self.rivals.disowners.contains(node));
        if voters.iter().chain([&self.me]).all(|node| self.members().contains(node))
            || self.rest_of_zone().is_some_and(is_disowned_by)
        {
            self.give_way(claim.clone());
        }
    }

    /// Two that hold a seat beside it in another history, and one's claim, if it could give way to them.
    fn outvoters(&self) -> Option<([NodeId; 2], &SeatsClaim)> {
        let may_count = |(_, it): &(&NodeId, &SeatsClaim)| {
            it.seats.rank(self.me).is_some()
                && self.is_opposed_by(it)
                && !self.has_given_up(it.proven_seats())
        };
        let is_lost = self.health != Health::Healthy;
        let voters = || self.rivals.claims.iter().filter(|_| is_lost).filter(may_count);
        voters().find_map(|(first, claim)| {
            let (second, _) = voters().find(|(node, it)| *node != first && it.seats == claim.seats)?;
            Some(([*first, *second], claim))
        })
    }

    /// Whether a rival holds its seat by a log of another history.
    fn is_opposed_by(&self, rival: &SeatsClaim) -> bool {
        rival.backing >= Backing::Log && !self.is_ahead_of(rival)
    }

    /// Gives way on an operator's word, if any of these nodes is a rival: to one of them, unless that has been tried.
    pub(super) fn give_way_to_any(&mut self, nodes: &[NodeId]) -> bool {
        let is_open =
            |(_, it): &(_, &SeatsClaim)| self.rivals.is_order_new || !self.has_given_up(it.proven_seats());
        let best = self.rivals.claims.iter().filter(is_open).max_by_key(|(node, it)| {
            (Reverse(self.when_given_up(it.proven_seats())), nodes.contains(node), it.weight())
        });
        let claim = best.filter(|_| nodes.iter().any(|&node| self.is_rival(node))).map(|(_, it)| it.clone());
        let Some(claim) = claim else { return false };
        // Nobody need wait for those who shared that history.
        self.tenure.take_if(|tenure| *tenure == self.seats);
        self.give_way(claim);
        true
    }

    fn give_way(&mut self, claim: SeatsClaim) {
        let given_up = &mut self.rivals.given_up;
        given_up.drain(..given_up.len().saturating_sub(GIVEN_UP_MAX - 1));
        given_up.push((self.seats, std::mem::replace(&mut self.history.proven, claim.proven)));
        self.rivals.is_order_new = false;
        self.take_seats(claim.seats, false);
    }

    pub(super) fn has_given_up(&self, history: (Seats, &Ancestry)) -> bool {
        self.when_given_up(history).is_some()
    }

    fn when_given_up(&self, (seats, history): (Seats, &Ancestry)) -> Option<usize> {
        let is_beyond = |it: &Ancestry| !self.history.proven.covers(it);
        let is_of = |old: &Ancestry| is_beyond(old) && is_beyond(history) && history.agrees_with(old);
        // The proofs of an earlier release are beyond nothing.
        let is_left = |seats, proven| is_left_behind((seats, proven), self.proven_seats());
        let is_also_left = |old_seats, old| is_left(old_seats, old) && is_left(seats, history);
        self.rivals.given_up.iter().rposition(|(old_seats, old)| is_of(old) || is_also_left(*old_seats, old))
    }

    pub(super) fn is_rival(&self, node: NodeId) -> bool {
        self.rivals.claims.contains_key(&node)
    }

    /// The rivals that hold a seat and a log in their own history, which may be the one that ran last.
    pub(super) fn seated_rivals(&self) -> Vec<NodeId> {
        self.rivals
            .claims
            .iter()
            .filter(|(_, it)| it.backing >= Backing::Log)
            .map(|(node, _)| *node)
            .collect()
    }

    /// This rival, and those with the same seats if it holds one by its own log, and has not recovered. It may else have
    /// just given way to them, or joined them, while an operator's order is still repeated.
    pub(super) fn side_of(&self, node: NodeId) -> Vec<NodeId> {
        let held = self.rivals.claims.get(&node).filter(|it| it.backing == Backing::Log);
        // A restore can leave the same seats to two histories. The later has an election that the other lacks.
        let is_alike = |it: &SeatsClaim| {
            held.is_some_and(|held| held.seats == it.seats && held.proven.has_stem_of(&it.proven))
        };
        let others = self.rivals.claims.iter().filter(|(_, it)| is_alike(it));
        others.map(|(other, _)| *other).chain([node]).collect()
    }

    /// The rivals that share seats with it in either history. None while it serves, since they will give way.
    pub(super) fn rival_fellows(&self) -> Vec<NodeId> {
        let is_fellow = |(node, it): &(&NodeId, &SeatsClaim)| {
            [it.seats, self.seats].iter().any(|seats| seats.rank(self.me).and(seats.rank(**node)).is_some())
        };
        self.rivals
            .claims
            .iter()
            .filter(is_fellow)
            .filter(|_| !self.is_serving)
            .map(|(node, _)| *node)
            .collect()
    }
}
