//! A node that restarts tells the clients of its last run that their sessions are unknown, as a real one does.

use tidegate_proto::{Lane, Peer, Span};

use super::{World, events::Local};
use crate::link::Body;

const ROUNDS: u32 = 7;
/// It doubles with each round.
const FIRST_GAP: Span = Span::millis(10);

impl World {
    pub(super) fn recall_clients(&mut self, index: usize, round: u32) {
        let (node, own_run) = (self.machines[index].peer, self.machines[index].run);
        let first_listed = self.machines[index].lists_clients_since;
        let of_earlier_run = |machine: &crate::process::Machine| {
            let earlier = machine.process.as_ref()?.links.session(node)?;
            (matches!(machine.peer, Peer::Client(_)) && earlier < own_run && earlier.count >= first_listed)
                .then_some((machine.peer, machine.run, earlier))
        };
        let missing: Vec<_> = self.machines.iter().filter_map(of_earlier_run).collect();
        if !missing.is_empty() && round + 1 < ROUNDS {
            self.schedule(index, self.now + FIRST_GAP * (1 << round), Local::Recall(round + 1));
        }
        if !self.process(index).paused {
            for (client, run, earlier) in missing {
                self.transmit(index, client, Some(run), Lane::Prompt, Body::Unknown(earlier));
            }
        }
    }
}
