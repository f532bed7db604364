//! A send for whose outcome the program waits is not batched.
//!
//! Batching trades time for packets and wake-ups, which costs nothing only while nobody waits. A program that awaits
//! many sends at once still shares frames, since all that it has posted leaves together.

use crate::{Ticket, net::Net, stream::Outbound};

/// The frames that leave early in one tick. Each costs its shard an entry and three syncs.
const FRAMES_PER_TICK: usize = 64;

#[derive(Default)]
pub(super) struct Awaited {
    /// Sends up to this one have left already, or wait for something other than company.
    left: u64,
    is_due: bool,
    frames: usize,
}

impl Awaited {
    pub(super) fn note(&mut self, ticket: Ticket) -> bool {
        ticket.0 > self.left && self.frames < FRAMES_PER_TICK && !std::mem::replace(&mut self.is_due, true)
    }

    pub(super) fn advance(&mut self, net: &mut Net, outbound: &mut Outbound, last: Ticket) {
        if net.step.on_tick {
            (self.frames, self.left) = (0, last.0);
        }
        if std::mem::take(&mut self.is_due) && !net.step.strained {
            self.frames += outbound.urge_listed(net);
            self.left = last.0;
        }
    }
}
