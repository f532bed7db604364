//! Steps that bring back what is over: a backup on every node, or a process that has been replaced.
//!
//! A restore abandons a history, and what was committed in it since the backup no longer has to be kept. Its disks
//! stay among the earlier states that a later restart may find.

use std::sync::Arc;

use tidegate_proto::{
    NodeId,
    replication::{Seats, mark_damaged},
};

use super::{
    disk::Contents,
    ledger::Ledger,
    world::{Step, node_id},
};
use crate::{Stop, require, search::spend};

#[derive(Hash)]
pub(super) struct Backup {
    disks: Vec<Contents>,
    ledger: Arc<Ledger>,
    keepers: Seats,
}

impl Step<'_> {
    pub(super) fn bring_back(&mut self, id: usize) -> Result<(), Stop> {
        match &self.world.backup {
            _ if self.model.twins && (self.model.restores == 0 || self.choices.either()) => self.wake_twin(),
            Some(backup) => self.restore(&backup.clone(), id),
            None => self.back_up(),
        }
    }

    fn back_up(&mut self) -> Result<(), Stop> {
        require(self.world.spent.restores < self.model.restores)?;
        self.choices.note(format_args!("the shard settles, and every disk is copied"));
        self.reliable = true;
        require(self.recover()?.is_some())?;
        // A member that is out could miss the restore, and nothing would then tell it from the other history.
        require(self.latest_seats().1.out().is_none())?;
        let disks = self.world.nodes.iter().map(|node| node.disk.synced.clone()).collect();
        let (ledger, keepers) = (self.world.ledger.clone(), self.latest_seats().1);
        self.world.backup = Some(Arc::new(Backup { disks, ledger, keepers }));
        Ok(())
    }

    /// If `late` had no seat at the backup, it gets no copy, and is heard only once the shard runs again.
    fn restore(&mut self, backup: &Backup, late: usize) -> Result<(), Stop> {
        spend(&mut self.world.spent.restores, self.model.restores)?;
        let late = Some(late).filter(|&id| !backup.keepers.members.contains(&node_id(id)));
        self.choices.note(format_args!("the backup is restored, but for {late:?}"));
        self.world.ledger = Arc::new(self.world.ledger.taken_back_to(&backup.ledger));
        (self.world.keepers, self.world.backup, self.world.twin) = (backup.keepers, None, None);
        for id in self.ids() {
            let model = self.model;
            let node = self.node_mut(id);
            node.disk.unsynced.clear();
            if Some(id) != late {
                *node.disk.change() = backup.disks[id].clone();
            }
            (node.replica, node.bad_disk) = (model.open(id, &node.disk.synced), false);
            node.runs[id] += 1;
        }
        (self.reliable, self.cut) = (true, late.map_or(0, |id| 1 << id));
        require(self.recover()?.is_some())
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
