//! A replica takes an operator's orders, and answers with how its shard stands.

use super::Shard;
use crate::{NodeId, Order, Peer, Seating, host::Host, operations::Operation, state::Op};

impl Shard {
    pub(super) fn handle_operation(&mut self, host: &mut Host, from: Peer, operation: Operation) {
        match (from, operation) {
            (Peer::Node(node), Operation::Willing) => {
                self.steward.note_willing(host.net.now(), node);
                self.consider_founding(host);
            }
            (Peer::Client(client), Operation::Order(order)) => {
                let operator = host.permits.get(&client).is_some_and(|permit| permit.grant.operator);
                if operator {
                    self.obey(host, order);
                }
                let seating = Seating {
                    shard: self.id,
                    members: self.replica.members(),
                    home: self.home(),
                    role: self.replica.role(),
                    wishes: self.wishes(),
                    in_step: self.in_step(host),
                    waiting_for: self.waiting_for(),
                    forbidden: !operator,
                };
                host.net.send_route(from, self.id);
                host.send_operation(from, self.id, Operation::Seating(seating));
            }
            _ => {}
        }
    }

    fn obey(&mut self, host: &mut Host, order: Order) {
        let known = |node: NodeId| (node.0 as usize) < host.net.cluster.nodes.len();
        match order {
            Order::Drain(node) | Order::MoveTo(node) if !known(node) => {}
            Order::Replace { new, .. } | Order::GoOnWithout { new, .. } if !known(new) => {}
            Order::GoOnWithout { missing, .. } if self.steward.silent.contains(&missing) => {
                self.replica.allow_founding(true)
            }
            Order::GoOnWithout { missing, new } => _ = self.replica.go_on_without(missing, new),
            _ => {
                let mut wishes = self.wishes();
                wishes.obey(order);
                if wishes != self.wishes() {
                    self.record(host, Op::Wishes(wishes));
                }
            }
        }
    }
}
