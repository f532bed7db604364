//! Steps in which a leader takes, feeds, drops or seats a learner. It may be deposed, and may seat one that is behind.

use tidegate_proto::{Role, replication::Replica};

use super::world::{Step, node_id};
use crate::{
    Stop, ensure, require,
    search::{if_possible, spend},
};

impl Step<'_> {
    pub(super) fn tend_learner(&mut self, id: usize) -> Result<(), Stop> {
        if self.replica(id).is_learning() {
            return match self.choices.pick(3) {
                0 => self.drive(id, Replica::stop_learning),
                which => self.acknowledge(id, which == 1),
            };
        }
        require(self.replica(id).role() == Role::Leader)?;
        let Some(learner) = self.replica(id).learner().filter(|_| !self.choices.rarely(8)) else {
            spend(&mut self.world.spent.learners, self.model.learners)?;
            let node = node_id(self.choices.pick(self.world.nodes.len()));
            require(!self.replica(id).members().contains(&node) || self.replica(id).learner().is_some())?;
            self.choices.note(format_args!("{id} takes {node:?} as its learner, unless that is a member"));
            return self.drive(id, |replica| replica.set_learner(Some(node)));
        };
        if self.choices.rarely(4) {
            require(!self.replica(id).is_changing_seats())?;
            let seats = self.replica(id).seats();
            let leaving = seats.out().unwrap_or_else(|| node_id(self.other(id)));
            return self.propose_seats(id, seats.swap(leaving, learner));
        }
        self.feed_learner(id, learner.0 as usize)
    }

    fn feed_learner(&mut self, leader: usize, learner: usize) -> Result<(), Stop> {
        self.replicate(leader, learner, false)?;
        if_possible(self.acknowledge(learner, true))?;
        if_possible(self.replicate(leader, learner, true))
    }

    /// Whatever a spare's disk holds, it comes to hold what a settled leader has committed.
    pub(super) fn teach_each_spare(&mut self, leader: usize) -> Result<(), Stop> {
        let (members, last) = (self.replica(leader).members(), self.replica(leader).log().last());
        let model = self.model;
        for id in self.ids().filter(|&id| model.learners > 0 && !members.contains(&node_id(id))) {
            self.speak_for_shard(leader)?;
            self.drive(leader, |replica| replica.set_learner(Some(node_id(id))))?;
            self.drive(id, Replica::stop_learning)?;
            let is_done = |step: &Self| {
                step.replica(id).log().holds(last) && step.replica(id).committed() == last.index
            };
            for _ in 0..last.index + 2 {
                if !is_done(self) {
                    self.feed_learner(leader, id)?;
                }
            }
            ensure(is_done(self), "a learner does not catch up")?;
            ensure(
                self.world.ledger.is_of_this_history(self.replica(id).log(), last.index),
                "a learner's log is mixed",
            )?;
        }
        Ok(())
    }
}
