//! Giving one of the three seats to another node.
//!
//! The new [`Seats`] are an ordinary entry, and nothing changes until it is committed. From then on they are
//! a fact that anyone may pass on. To the two that stay, the change is a restart of that rank with an empty
//! disk. Four rules make that safe, although the node that leaves may still be running:
//!
//! - It acknowledges nothing from that entry on. So both that stay hold all that was ever committed with its
//!   help, and neither can commit anything more with it.
//! - A message counts only under the version of the seats in which it was made.
//! - The newcomer is silent until both others have the new seats on disk. If one of them then loses them, it
//!   cannot recover under the old seats, since it needs an answer from the other.
//! - A node that has left keeps the new seats on disk, so former members cannot start the shard a second time.

use serde::{Deserialize, Serialize};

use super::{Action, Health, Message, Office, Replica, Unsynced};
use crate::{Blob, NodeId, Position, Snapshot, StoredShard, Write};

/// A shard's three nodes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Seats {
    /// By rank.
    pub members: [NodeId; 3],
    /// The version in which each took its seat.
    since: [u32; 3],
}

impl Seats {
    pub fn first(members: [NodeId; 3]) -> Self {
        Self { members, since: [0; 3] }
    }

    pub fn version(&self) -> u32 {
        self.since[0].max(self.since[1]).max(self.since[2])
    }

    /// The seat that changed last.
    pub fn newest_rank(&self) -> usize {
        (0..3).max_by_key(|&rank| self.since[rank]).unwrap_or(0)
    }

    /// `None` unless `leaving` has a seat and `joining` has none.
    pub fn swap(self, leaving: NodeId, joining: NodeId) -> Option<Self> {
        self.swap_in_version(leaving, joining, self.version() + 1)
    }

    fn swap_in_version(mut self, leaving: NodeId, joining: NodeId, version: u32) -> Option<Self> {
        let rank = self.rank(leaving).filter(|_| self.rank(joining).is_none())?;
        (self.members[rank], self.since[rank]) = (joining, version);
        Some(self)
    }

    pub(super) fn rank(&self, node: NodeId) -> Option<usize> {
        self.members.iter().position(|&member| member == node)
    }

    fn seated_since(&self, node: NodeId) -> Option<u32> {
        self.rank(node).map(|rank| self.since[rank])
    }
}

/// What a replica keeps beside its log.
#[derive(Serialize, Deserialize)]
pub(super) struct Meta {
    pub epoch: u64,
    pub seats: Seats,
}

impl Meta {
    pub(super) fn read(stored: &StoredShard, first: [NodeId; 3]) -> Self {
        // Bytes that cannot be read count as an empty disk, which recovery allows for.
        postcard::from_bytes(&stored.meta).unwrap_or(Self { epoch: 0, seats: Seats::first(first) })
    }

    pub(super) fn write(&self) -> Write {
        let mut bytes = Vec::new();
        crate::codec::append(self, &mut bytes);
        Write::Meta(bytes.into())
    }
}

impl Replica {
    pub fn seats(&self) -> Seats {
        self.seats
    }

    /// A replica without a seat holds nothing, and only tells others who has one.
    pub fn is_seated(&self) -> bool {
        self.rank(self.me).is_some()
    }

    /// Says which seats the log names last, and in which entry. Call it whenever that may have changed.
    pub fn note_logged_seats(&mut self, logged: Option<(u64, Seats)>) {
        self.coming_seats = logged.filter(|(_, seats)| seats.version() > self.seats.version());
    }

    /// Whether the log holds a change that has not taken effect. There may be only one.
    pub fn is_changing_seats(&self) -> bool {
        self.coming_seats.is_some()
    }

    /// Takes on the seats in the log, if they are committed.
    pub fn adopt_committed_seats(&mut self) {
        if let Some((_, seats)) = self.coming_seats.filter(|&(index, _)| index <= self.committed) {
            self.adopt_and_tell(seats);
        }
    }

    /// Takes on seats that someone knows to be committed.
    pub fn learn_seats(&mut self, seats: Seats) {
        if seats.version() <= self.seats.version() {
            return;
        }
        let (old, stays) = (self.seats, self.is_seated());
        let stays = stays && seats.seated_since(self.me) == old.seated_since(self.me);
        let holds_data = self.log.last().index > 0;
        if stays {
            self.seats = seats;
            self.coming_seats.take_if(|(_, coming)| coming.version() <= seats.version());
            (0..3).filter(|&rank| seats.since[rank] != old.since[rank]).for_each(|rank| {
                self.handle_restart(seats.members[rank]);
                if let Office::Follower { leader, .. } = &mut self.office {
                    leader.take_if(|leader| *leader == old.members[rank]);
                }
            });
            (self.full_bid, self.unwelcomed) = (None, [false; 3]);
        } else {
            self.step_down();
            let empty = Self::with(self.me, Meta { epoch: 0, seats }, &StoredShard::default());
            let (writes, actions) = (self.writes, std::mem::take(&mut self.actions));
            *self = Self { writes, actions, synced_version: 0, may_found: self.may_found, ..empty };
        }
        self.write(Unsynced::Seats(seats.version()), Meta { epoch: self.term.epoch(), seats }.write());
        if !stays && holds_data {
            let nothing = Snapshot { position: Position::default(), bytes: Blob::default() };
            self.write(Unsynced::Index(0), Write::Install(nothing));
        }
        self.actions.push_back(Action::Reseat { emptied: !stays });
    }

    /// Gives away the seat of the one replica that this lost one cannot hear, without the log. If only that
    /// replica's disk still has a committed entry, the entry is lost. True if it did.
    pub fn go_on_without(&mut self, missing: NodeId, joining: NodeId) -> bool {
        // One version is skipped, since the log may hold a change that only the missing node saw committed.
        let seats = self.seats.swap_in_version(missing, joining, self.seats.version() + 2);
        seats.filter(|_| self.unheard() == [missing]).map(|seats| self.adopt_and_tell(seats)).is_some()
    }

    /// Whether it would start the shard with two empty replicas. The first of a new shard expects to.
    pub fn would_found(&self) -> bool {
        self.is_alone
            || self.log.last().index == 0 && self.seats.version() == 0 && self.rank(self.me) == Some(0)
    }

    pub fn waits_to_found(&self) -> bool {
        !self.may_found && self.would_found()
    }

    pub fn allow_founding(&mut self, allowed: bool) {
        self.may_found = allowed;
    }

    /// Whether a message that was made under this version of the seats may be [handled](Self::handle).
    /// If the two differ, whoever is behind learns of it.
    pub fn admits(&mut self, from: NodeId, version: u32, message: &Message) -> bool {
        let own = self.seats.version();
        match *message {
            Message::Seats(seats) if seats.version() >= own => self.learn_seats(seats),
            _ if version != own => self.send(from, Message::Seats(self.seats)),
            Message::Welcome => return self.is_seated(),
            _ => return self.is_seated() && self.is_welcome(),
        }
        false
    }

    /// Whom a replica must hear a welcome from, by rank.
    pub(super) fn welcomers(me: NodeId, seats: Seats) -> [bool; 3] {
        let newest = seats.version() > 0 && seats.seated_since(me) == Some(seats.version());
        seats.members.map(|member| newest && member != me)
    }

    pub(super) fn is_welcome(&self) -> bool {
        self.unwelcomed == [false; 3]
    }

    pub(super) fn on_knock(&mut self, from: NodeId) {
        if self.synced_version == self.seats.version() {
            self.send(from, Message::Welcome);
        }
    }

    pub(super) fn on_welcome(&mut self, rank: usize) {
        if std::mem::take(&mut self.unwelcomed[rank]) && self.is_welcome() {
            self.probe();
        }
    }

    /// How much of its synced log this replica may answer for.
    pub fn answers_for(&self) -> u64 {
        match self.coming_seats {
            Some((index, seats)) if seats.rank(self.me).is_none() => self.synced.min(index - 1),
            _ => self.synced,
        }
    }

    /// The ranks that a lost replica still waits for.
    pub(super) fn waits_for(&self, rank: usize) -> bool {
        let lost = matches!(self.health, Health::Lost { .. });
        if self.is_welcome() { lost && self.heard[rank].is_none() } else { self.unwelcomed[rank] }
    }

    fn adopt_and_tell(&mut self, seats: Seats) {
        let joining = seats.members.into_iter().filter(|&node| self.rank(node).is_none());
        let told: Vec<_> = self.others().chain(joining).collect();
        self.learn_seats(seats);
        told.into_iter().for_each(|node| self.send(node, Message::Seats(seats)));
    }
}
