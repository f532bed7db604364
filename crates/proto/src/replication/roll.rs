//! The roll call before an election of all members.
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

use std::{collections::BTreeSet, sync::Arc};

use super::{Message, Replica, Seats};
use crate::NodeId;

/// How many nodes may stay silent, except at a first start.
pub(super) const SILENT_MAX: usize = 1;

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(super) struct Roll {
    /// Every node that can come to hold the shard. Until it is known, no roll is complete.
    zone: Option<Arc<[NodeId]>>,
    round: u32,
    /// Their present runs have answered some round...
    alive: BTreeSet<NodeId>,
    /// ...and these have answered this one.
    answered: BTreeSet<NodeId>,
    has_run: bool,
}

impl Roll {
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
        self.zone.is_some() && self.silent(seats).count() <= silent_max
    }

    /// The seated members are not asked, since each shows by its vote that it has no news.
    fn silent(&self, seats: Seats) -> impl Iterator<Item = NodeId> {
        let zone = self.zone.as_deref().unwrap_or_default().iter().copied();
        zone.filter(move |node| seats.rank(*node).is_none() && !self.answered.contains(node))
    }

    /// Those that have never answered, unless so few are left that the others' second answers would do.
    pub(super) fn to_ask(&self, seats: Seats) -> Vec<NodeId> {
        let unheard: Vec<_> = self.silent(seats).filter(|node| !self.alive.contains(node)).collect();
        if unheard.len() > SILENT_MAX { unheard } else { self.silent(seats).collect() }
    }

    fn take_answer(&mut self, node: NodeId, round: u32, has_run: bool) -> Answer {
        self.has_run |= has_run;
        if self.alive.insert(node) {
            self.begin_round();
            Answer::First
        } else if round == self.round && self.answered.insert(node) {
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
    /// Any node's answer to a [`Message::Roll`] that was made under `version` of the seats.
    pub fn roll_answer(known: Seats, has_run: bool, version: u32, round: u32) -> Self {
        if known.version() > version { Self::Seats(known) } else { Self::Present { round, has_run } }
    }
}

impl Replica {
    /// Names every node that can come to hold this shard.
    pub fn set_zone(&mut self, zone: Arc<[NodeId]>) {
        self.roll.zone = Some(zone);
    }

    pub(super) fn call_roll(&mut self) {
        for node in self.roll.to_ask(self.seats) {
            self.send(node, Message::Roll { round: self.roll.round });
        }
    }

    pub(super) fn on_present(&mut self, node: NodeId, round: u32, has_run: bool) {
        match self.roll.take_answer(node, round, has_run) {
            Answer::First if self.roll.to_ask(self.seats).contains(&node) => self.call_roll(),
            Answer::Second => _ = self.weigh_standings(),
            Answer::First | Answer::Old => {}
        }
    }
}
