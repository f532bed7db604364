//! Steps that bring back what is over: a backup on every node, or a process that has been replaced.
//!
//! A restore abandons a history, and what was committed in it since the backup no longer has to be kept. Its disks
//! stay among the earlier states that a later restart may find, as soon as the restored shard has committed an entry.

use std::sync::Arc;

use tidegate_proto::{
    NodeId, Role,
    replication::{Seats, mark_damaged},
};

use super::{
    disk::Contents,
    ledger::Ledger,
    world::{Node, Step, node_id},
};
use crate::{
    Stop, require,
    search::{if_possible, spend},
};

/// Rounds of probing and sending that a restored shard is given for its first commit.
const FIRST_COMMIT_ROUNDS: usize = 8;

#[derive(Hash)]
pub(super) struct Backup {
    /// Each with whether it was bad, which that of a member that is out can be, and whether it was a learner's.
    disks: Vec<(Contents, bool, bool)>,
    ledger: Arc<Ledger>,
    keepers: Seats,
    seats: Seats,
}

impl Step<'_> {
    pub(super) fn bring_back(&mut self, id: usize) -> Result<(), Stop> {
        match &self.world.backup {
            _ if self.model.twins && (self.model.restores == 0 || self.choices.either()) => self.wake_twin(),
            Some(_) if self.model.swaps > 0 && self.choices.either() => self.settle_in_other_seats(),
            Some(backup) => self.restore(&backup.clone(), id),
            None if !self.world.abandoned.is_empty() && self.choices.either() => self.black_out(),
            None => self.back_up(),
        }
    }

    fn back_up(&mut self) -> Result<(), Stop> {
        require(self.world.spent.restores < self.model.restores)?;
        self.choices.note(format_args!("the shard settles, and every disk is copied"));
        self.reliable = true;
        let leader = self.recover()?.ok_or(Stop::Disabled)?;
        if self.model.swaps > 0 && self.choices.rarely(3) {
            let (seats, missing) = (self.replica(leader).seats(), self.other(leader));
            self.cut = 1 << missing;
            self.propose_seats(leader, seats.vacate(node_id(missing)))?;
            require(self.recover()?.is_some())?;
        }
        let disks = self
            .world
            .nodes
            .iter()
            .map(|node| (node.disk.synced.clone(), node.bad_disk, node.has_learned))
            .collect();
        let (ledger, keepers, seats) = (self.world.ledger.clone(), self.world.keepers, self.latest_seats().1);
        self.world.backup = Some(Arc::new(Backup { disks, ledger, keepers, seats }));
        Ok(())
    }

    /// The history that is to be abandoned goes on: the shard changes some seats, and those who left hear of it.
    fn settle_in_other_seats(&mut self) -> Result<(), Stop> {
        self.reliable = true;
        for _ in 0..=self.choices.pick(3) {
            let leader = self.recover()?.ok_or(Stop::Disabled)?;
            let seats = self.replica(leader).seats();
            let leaving = seats.out().unwrap_or_else(|| node_id(self.other(leader)));
            let joining = node_id(self.choices.pick(self.world.nodes.len()));
            self.propose_seats(leader, seats.swap(leaving, joining).or_else(|| seats.vacate(leaving)))?;
        }
        require(self.recover()?.is_some())
    }

    /// Every node restarts. As far as the faults allow, some find their disks as the last restore did.
    fn black_out(&mut self) -> Result<(), Stop> {
        spend(&mut self.world.spent.restarts, self.model.restarts)?;
        let unlucky = self.choices.pick(self.world.nodes.len());
        for id in self.ids() {
            let mut node = Node::clone(&self.world.nodes[id]);
            self.lose_some_writes(&mut node);
            if self.may_spoil(id) && if self.is_keeper(id) { id == unlucky } else { !self.choices.rarely(4) }
            {
                let is_empty = self.choices.rarely(6);
                *node.disk.change() =
                    if is_empty { Contents::default() } else { self.world.abandoned[id].clone() };
                node.bad_disk = self.is_keeper(id);
            }
            self.start_again(id, node)?;
        }
        Ok(())
    }

    /// If `late` had no seat at the backup, it gets no copy, and is heard only once the shard runs again.
    fn restore(&mut self, backup: &Backup, late: usize) -> Result<(), Stop> {
        spend(&mut self.world.spent.restores, self.model.restores)?;
        let members = [backup.keepers.members, backup.seats.members];
        let late = Some(late).filter(|&id| !members.as_flattened().contains(&node_id(id)));
        self.choices.note(format_args!("the backup is restored, but for {late:?}"));
        self.world.ledger = Arc::new(self.world.ledger.taken_back_to(&backup.ledger));
        (self.world.keepers, self.world.backup, self.world.twin) = (backup.keepers, None, None);
        self.world.abandoned = self.world.nodes.iter().map(|node| node.disk.synced.clone()).collect();
        for id in self.ids() {
            let model = self.model;
            let node = self.node_mut(id);
            node.disk.unsynced.clear();
            if Some(id) != late {
                *node.disk.change() = backup.disks[id].0.clone();
            }
            (node.replica, node.bad_disk) = (model.open(id, &node.disk.synced), backup.disks[id].1);
            node.has_learned = backup.disks[id].2;
            node.runs[id] += 1;
        }
        (self.reliable, self.cut) = (true, late.map_or(0, |id| 1 << id));
        if self.choices.either() {
            self.commit_once(backup.seats)
        } else {
            require(self.recover()?.is_some())
        }
    }

    /// The shard commits one entry, and no more. Its third member is out and asleep, or is cut off after its vote.
    fn commit_once(&mut self, seats: Seats) -> Result<(), Stop> {
        self.cut |= seats.out().map_or(0, |node| 1 << node.0);
        self.connect_all()?;
        let members: Vec<_> = seats.seated().map(|node| node.0 as usize).collect();
        let (committed, mut follower) = (self.world.ledger.committed_count(), None);
        for round in 0..FIRST_COMMIT_ROUNDS {
            members.iter().try_for_each(|&id| self.sync_all(id))?;
            let Some(&leader) = members.iter().find(|&&id| self.replica(id).role() == Role::Leader) else {
                if_possible(self.probe(members[round % members.len()]))?;
                continue;
            };
            if self.world.ledger.committed_count() > committed {
                return Ok(());
            }
            let follower = *follower.get_or_insert_with(|| self.other(leader));
            if_possible(self.replicate(leader, follower, true))?;
        }
        Err(Stop::Disabled)
    }

    /// Two members that agree on an abandoned history look like a restore of it, even if one is a newcomer.
    pub(super) fn has_one_stray_member_at_most(&self) -> bool {
        let is_stray = |node: &NodeId| {
            let node = &self.world.nodes[node.0 as usize];
            node.bad_disk || self.world.ledger.is_abandoned(node.disk.synced.last())
        };
        self.world.spent.restores == 0
            || self.latest_seats().1.members.iter().filter(|node| is_stray(node)).count() <= 1
    }

    /// A store finds that the end of a log is lost.
    pub(super) fn damage(&mut self, disk: &mut Contents) {
        disk.entries.truncate(self.choices.pick(disk.entries.len() + 1));
        disk.meta = disk.meta.as_ref().map(mark_damaged);
    }

    /// A node's process ends, and an earlier one that never did has its address again. That is one bad disk.
    fn wake_twin(&mut self) -> Result<(), Stop> {
        let (id, twin) = self.world.twin.take().ok_or(Stop::Disabled)?;
        require(self.may_spoil(id))?;
        self.choices.note(format_args!("an earlier process of {id} is back"));
        let run = self.world.nodes[id].runs[id] + 1;
        self.world.aliases.push((id, run, self.name_of(id, twin.runs[id])));
        self.world.nodes[id] = twin;
        let bad_disk = self.is_keeper(id);
        let node = self.node_mut(id);
        (node.runs[id], node.bad_disk) = (run, bad_disk);
        node.is_deluded = node.has_standing();
        Ok(())
    }

    /// What a replica is told of a run. The link layer takes one that is back for a later run, under its old name.
    pub(super) fn name_of(&self, id: usize, run: u8) -> u64 {
        let alias = self.world.aliases.iter().find(|it| (it.0, it.1) == (id, run));
        alias.map_or((id as u64) << 8 | u64::from(run), |it| it.2)
    }
}
