//! A send for whose outcome the program waits is not batched.
//!
//! Batching trades time for packets and wake-ups, which costs nothing only while nobody waits. A program that awaits
//! many sends at once still shares frames, since all that it has posted leaves together. Under strain an awaited send
//! still waits for ticks, and so wakes nobody, but not for company.

use crate::{Ticket, net::Net, stream::Outbound};

/// The frames that leave early in one tick. Each costs its shard an entry and three syncs.
const FRAMES_PER_TICK: usize = 64;
/// A program that awaits a send with this many after it keeps a window full, and gains more by batching.
const WINDOW_MIN: u64 = 32;

#[derive(Default)]
pub(super) struct Awaited {
    /// A tick has taken the sends up to this one, or they wait for something other than company.
    left: u64,
    /// The sends up to this one have been urged.
    urged: u64,
    is_due: bool,
    frames: usize,
}

impl Awaited {
    pub(super) fn note(&mut self, ticket: Ticket, last: Ticket) -> bool {
        ticket.0 > self.urged
            && (ticket.0 > self.left || last.0 < ticket.0 + WINDOW_MIN)
            && self.frames < FRAMES_PER_TICK
            && !std::mem::replace(&mut self.is_due, true)
    }

    pub(super) fn advance(&mut self, net: &mut Net, outbound: &mut Outbound, last: Ticket) {
        if net.step.on_tick {
            self.frames = 0;
        }
        if std::mem::take(&mut self.is_due) {
            if self.left > self.urged && last.0 - self.left < WINDOW_MIN {
                self.frames += outbound.urge_sent(net, Ticket(self.urged));
            }
            self.frames += outbound.urge_listed(net);
            self.urged = last.0;
        }
        if net.step.on_tick {
            self.left = last.0;
        }
    }
}
