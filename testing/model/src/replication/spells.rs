//! Long steps for random walks. A shard needs dozens of steps to move, and a walk that takes them one by one
//! seldom gets far enough to have former members.

use tidegate_proto::{Role, replication::Replica};

use super::world::Step;
use crate::{Stop, require, search::if_possible};

impl Step<'_> {
    pub(super) fn long_step(&mut self) -> Result<(), Stop> {
        if (self.model.restores > 0 || self.model.twins) && self.choices.rarely(8) {
            let id = self.choices.pick(self.world.nodes.len());
            return self.bring_back(id);
        }
        if self.choices.rarely(8) {
            return self.restore_several();
        }
        if self.choices.rarely(3) {
            let leaders: Vec<_> = self.ids().filter(|&id| self.replica(id).role() == Role::Leader).collect();
            require(!leaders.is_empty())?;
            let leader = leaders[self.choices.pick(leaders.len())];
            if self.model.learners > 0 && self.choices.either() {
                return self.tend_learner(leader);
            }
            return if self.choices.either() { self.change_seats(leader) } else { self.lead(leader) };
        }
        self.calm_spell()
    }

    /// Some nodes restart with disks from the same version of the seats, as far as the faults allow.
    fn restore_several(&mut self) -> Result<(), Stop> {
        let version = self.latest_seats().1.version().saturating_sub(self.choices.pick(4) as u32);
        for id in self.ids() {
            let spent = self.world.spent;
            if self.choices.rarely(3)
                && let Err(stop) = self.restart(id, Some(version))
            {
                if_possible(Err(stop))?;
                self.world.spent = spent;
            }
        }
        Ok(())
    }

    /// Some nodes are cut off and some disks stall. The rest do what their shards would, and lose no envelope.
    fn calm_spell(&mut self) -> Result<(), Stop> {
        self.cut = self.ids().fold(0, |cut, id| cut | u8::from(self.choices.rarely(4)) << id);
        self.reliable = true;
        let awake: Vec<_> = self.ids().filter(|id| self.cut & 1 << id == 0).collect();
        let stalled: Vec<_> = self.ids().filter(|_| self.choices.rarely(6)).collect();
        self.choices
            .note(format_args!("a calm spell among {awake:?}, with the disks of {stalled:?} stalled"));
        for &id in &awake {
            awake.iter().try_for_each(|&peer| if_possible(self.connect(id, peer)))?;
        }
        for _ in 0..=self.choices.pick(4) {
            for &id in &awake {
                if !stalled.contains(&id) {
                    self.sync_all(id)?;
                }
                self.do_chores(id)?;
            }
        }
        Ok(())
    }

    fn do_chores(&mut self, id: usize) -> Result<(), Stop> {
        if_possible(self.acknowledge(id, false))?;
        self.ask_rivals(id)?;
        if self.replica(id).is_changing_seats() && !self.choices.rarely(4) {
            self.drive(id, Replica::adopt_committed_seats)?;
        }
        let replica = self.replica(id);
        let is_led = replica.leader().is_some_and(|leader| self.cut & 1 << leader.0 == 0);
        let is_electing = replica.in_full_election();
        match replica.role() {
            Role::Leader => replica.others().chain(replica.learner()).try_for_each(|follower| {
                self.node_mut(id).replica.rewind(follower);
                if_possible(self.replicate(id, follower.0 as usize, true))
            }),
            Role::Recovering if !is_electing || self.choices.rarely(4) => if_possible(self.probe(id)),
            Role::Follower if !is_led && self.choices.either() => self.campaign(id),
            _ => Ok(()),
        }
    }
}
