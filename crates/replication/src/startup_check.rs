//! The startup check before an election of all members.
//!
//! Replicas that have restarted cannot know that the shard is still theirs. Their disks may be old copies, from
//! before it moved away. So the candidate first asks the rest of the zone for newer seats.
//!
//! # Why it is safe
//!
//! If the shard has moved on, then at every moment two nodes outside these seats know so. Which two can change,
//! as disks are lost and refilled, so the answers must all hold at one moment. A run of a node never forgets
//! seats. So if a run was alive when a round began, and then answers that round without news, it had none when
//! the round began. A node's first answer shows that its run is alive, and begins a new round.
//!
//! A node with [rival](super::claims) seats counts as silent, since either history may be the one that runs.
//! If it holds a seat and a log in its own, the election waits for an operator. After a restore one node alone may
//! know better, so none may be silent that is seated in another's [tenure](super::tenure).
//!
//! A rival that has its seats by *hearsay*, and no entry that the candidate lacks, counts as heard once no other node
//! is silent. A commit of its history would be on an intact disk, whose node would be a rival of the first kind. Such
//! a rival's run may have erased a log, so each change in its answer begins a new round too.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use super::{Message, Replica, Seats, SeatsClaim};
use tidegate_base::{NodeId, Position};

/// How many nodes may stay silent, except at a first start.
pub(super) const SILENT_MAX: usize = 1;

/// The rival seats in a node's last answer, and where its log ended.
type Hearsay = (Seats, Position);

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(super) struct StartupCheck {
    /// Every node that can come to hold the shard. Until it is known, no startup check is complete.
    zone: Option<Arc<[NodeId]>>,
    /// A first start asks these too. Empty disks cannot tell that their zone has run, or that the file has moved a
    /// shard's nodes to another zone.
    outsiders: Vec<NodeId>,
    pub is_first_start: bool,
    round: u32,
    /// Their present runs have answered some round...
    alive: BTreeMap<NodeId, Option<Hearsay>>,
    /// ...and these have answered this one, with where their logs end, and their tenures.
    answered: BTreeMap<NodeId, (Position, Option<Seats>)>,
    /// An operator has said to go on without their word.
    pub waived: BTreeSet<NodeId>,
    has_run: bool,
}

impl StartupCheck {
    /// Forgets what has been answered.
    pub(super) fn begin_round(&mut self) {
        self.round += u32::from(!self.alive.is_empty() || !self.answered.is_empty());
        self.answered.clear();
    }

    pub(super) fn handle_restart(&mut self, node: NodeId) {
        self.alive.remove(&node);
    }

    /// Whether some node knows that the shard has had a leader.
    pub(super) fn has_run(&self) -> bool {
        self.has_run
    }

    pub(super) fn is_complete(&self, seats: Seats, silent_max: usize) -> bool {
        let is_rival =
            |node: &&NodeId| matches!(self.alive.get(node), Some(Some(_))) && !self.waived.contains(node);
        let (silent, rivals) = (self.silent(seats).count(), self.answered.keys().filter(is_rival).count());
        self.zone.is_some() && (silent + rivals <= silent_max || silent == 0)
    }

    /// The seated members are not asked, since each shows by its vote that it has no news.
    fn silent(&self, seats: Seats) -> impl Iterator<Item = NodeId> {
        let zone = self.zone.as_deref().unwrap_or_default().iter().copied();
        let outsiders = self.outsiders.iter().copied().filter(|_| self.is_first_start);
        zone.chain(outsiders)
            .filter(|node| !self.waived.contains(node))
            .filter(move |node| seats.rank(*node).is_none() && !self.answered.contains_key(node))
    }

    /// Those that may have a log to offer and have not said: the member that is out, and any that is running.
    pub(super) fn unweighed(&self, seats: Seats) -> Vec<NodeId> {
        self.silent(seats)
            .filter(|node| seats.out() == Some(*node) || self.alive.contains_key(node))
            .collect()
    }

    /// Those that may be the only witness to another history, by the members' tenures and by those in the answers.
    pub(super) fn silent_witnesses(&self, seats: Seats, tenures: impl Iterator<Item = Seats>) -> Vec<NodeId> {
        let tenures = tenures.chain(self.answered.values().filter_map(|(_, tenure)| *tenure));
        let seated: BTreeSet<_> = tenures.flat_map(Seats::seated).collect();
        self.silent(seats).filter(|node| seated.contains(node)).collect()
    }

    /// The node without a seat that has the best log, if that is better than this one.
    pub(super) fn better_than(&self, last: Position) -> Option<NodeId> {
        let logs = self.answered.iter().map(|(node, (end, _))| (*end, *node));
        logs.filter(|(end, _)| *end > last).max().map(|(_, node)| node)
    }

    /// Those that have never answered, unless so few are left that the others' second answers would do.
    pub(super) fn to_ask(&self, seats: Seats) -> Vec<NodeId> {
        let unheard: Vec<_> = self.silent(seats).filter(|node| !self.alive.contains_key(node)).collect();
        if unheard.len() > SILENT_MAX { unheard } else { self.silent(seats).collect() }
    }

    fn take_answer(&mut self, node: NodeId, round: u32, held: Option<&SeatsClaim>, is_rival: bool) -> Answer {
        let hearsay = held.filter(|_| is_rival).map(|claim| (claim.seats, claim.last));
        let held = held.map(|claim| (claim.last, claim.tenure)).unwrap_or_default();
        if self.alive.insert(node, hearsay) != Some(hearsay) {
            self.begin_round();
            Answer::First
        } else if round == self.round && self.answered.insert(node, held).is_none() {
            Answer::Second
        } else {
            Answer::Old
        }
    }
}

enum Answer {
    First,
    Second,
    Old,
}

impl Message {
    /// Any node's answer to a [`Message::StartupCheck`], from its replica if it has one.
    pub fn startup_check_answer(replica: Option<&Replica>, has_run: bool, round: u32) -> Self {
        let held = replica.map(|replica| replica.claim().without_service());
        Self::Present { round, has_run, held }
    }
}

impl Replica {
    /// Names every node that can come to hold this shard.
    pub fn set_zone(&mut self, zone: Arc<[NodeId]>) {
        self.startup_check.zone = Some(zone);
    }

    /// Names nodes of other zones that a first start must hear too.
    pub fn set_outsiders(&mut self, outsiders: Vec<NodeId>) {
        self.startup_check.outsiders = outsiders;
    }

    /// This node, or another, knows that the shard has had a leader.
    pub fn note_run(&mut self) {
        self.startup_check.has_run = true;
    }

    pub fn has_run(&self) -> bool {
        self.startup_check.has_run || self.log.last().index > 0
    }

    pub(super) fn rest_of_zone(&self) -> Option<Vec<NodeId>> {
        Some(self.startup_check.zone.as_ref()?.iter().copied().filter(|&node| node != self.me).collect())
    }

    pub(super) fn ask_for_startup_check(&mut self, node: NodeId) {
        self.send(node, Message::StartupCheck { round: self.startup_check.round });
    }

    pub(super) fn on_present(&mut self, node: NodeId, round: u32, has_run: bool, held: Option<&SeatsClaim>) {
        let seats = self.seats;
        self.startup_check.has_run |= has_run;
        let is_rival = held.is_some_and(|claim| !self.hear_claim(node, claim));
        // A learner of another history is no witness to it, and its disk might as well be empty.
        let held = held.filter(|claim| !(is_rival && claim.is_a_learners));
        self.hear_stance(node, held);
        let objects = is_rival && held.is_some_and(|claim| !self.is_hearsay(claim));
        if objects || self.seats != seats || self.rank(node).is_some() {
            return;
        }
        match self.startup_check.take_answer(node, round, held, is_rival) {
            Answer::First if self.startup_check.to_ask(self.seats).contains(&node) => self
                .startup_check
                .to_ask(self.seats)
                .into_iter()
                .for_each(|node| self.ask_for_startup_check(node)),
            Answer::Second => _ = self.weigh_standings(),
            Answer::First | Answer::Old => {}
        }
    }
}
