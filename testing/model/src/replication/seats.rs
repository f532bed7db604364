//! Steps that give a seat to another node or to nobody. The one that leaves goes on running, with whatever it believes.

use tidegate_proto::{
    NodeId, Role,
    replication::{Replica, Seats},
};

use super::world::{Step, node_id};
use crate::{Stop, require, search::spend};

impl Step<'_> {
    pub(super) fn change_seats(&mut self, id: usize) -> Result<(), Stop> {
        if self.replica(id).is_changing_seats() {
            return self.adopt_seats(id);
        }
        let (knower, latest) = self.latest_seats();
        if !self.replica(id).members().contains(&node_id(id)) && self.choices.rarely(3) {
            return self.drive(id, Replica::ask_to_leave);
        }
        if self.replica(id).seats() != latest && self.choices.either() {
            self.choices.note(format_args!("{id} is told of {latest:?} in a route"));
            return self.drive(id, |replica| replica.compare_seats(node_id(knower)));
        }
        let leaving = self.replica(id).members()[self.choices.pick(3)];
        let joining = NodeId(self.choices.pick(self.world.nodes.len()) as u32);
        if self.replica(id).role() != Role::Leader {
            spend(&mut self.world.spent.forced, u8::from(self.model.forced))?;
            self.choices.note(format_args!("{id} goes on without {leaving:?}, with {joining:?}"));
            return require(self.drive(id, |replica| replica.go_on_without(leaving, joining))?);
        }
        let seats = self.replica(id).seats();
        let vacates = leaving.0 as usize != id && self.choices.rarely(3);
        let seats = if vacates { seats.vacate(leaving) } else { seats.swap(leaving, joining) };
        self.propose_seats(id, seats)
    }

    pub(super) fn propose_seats(&mut self, id: usize, seats: Option<Seats>) -> Result<(), Stop> {
        spend(&mut self.world.spent.swaps, self.model.swaps)?;
        let seats = seats.ok_or(Stop::Disabled)?;
        self.choices.note(format_args!("{id} proposes {seats:?}"));
        let bytes = self.model.entry_bytes();
        self.node_mut(id).replica.propose(bytes);
        self.world.swaps.push((self.replica(id).log().last(), seats));
        self.drive(id, |_| ())
    }

    fn adopt_seats(&mut self, id: usize) -> Result<(), Stop> {
        self.choices.note(format_args!("{id} adopts its log's seats, if they are committed"));
        self.drive(id, Replica::adopt_committed_seats)
    }

    /// Lets every node hear from one that knows the latest seats, and gives the seated members.
    pub(super) fn spread_seats(&mut self) -> Result<Vec<usize>, Stop> {
        for id in self.ids() {
            if self.replica(id).is_changing_seats() {
                self.adopt_seats(id)?;
            }
        }
        let (knower, seats) = self.latest_seats();
        for id in self.ids() {
            if self.replica(id).seats() != seats {
                self.drive(id, |replica| replica.compare_seats(node_id(knower)))?;
            }
        }
        Ok(seats.seated().map(|node| node.0 as usize).collect())
    }

    pub(super) fn has_abandoned_seats(&self, id: usize) -> bool {
        self.world.spent.restores > 0 && self.world.ledger.is_abandoned(self.replica(id).claim().proven())
    }

    pub(super) fn latest_seats(&self) -> (usize, Seats) {
        let known =
            self.ids().filter(|&id| !self.has_abandoned_seats(id)).map(|id| (id, self.replica(id).seats()));
        known
            .max_by_key(|&(id, seats)| (seats.version(), self.replica(id).role() == Role::Leader))
            .expect("some node has the seats of the present history")
    }
}
