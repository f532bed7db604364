//! What a node has yet to hand to its disk. Lazy writes wait for the end of a tick, and share one sync.

use std::collections::VecDeque;

use crate::{Lane, Output, ShardId, Write};

/// A sync of this much gains nothing by waiting, and a stop could be behind it.
const HELD_BYTES_MAX: usize = 32 << 10;

#[derive(Default)]
pub(crate) struct Writes {
    held: VecDeque<Output>,
    held_bytes: usize,
    is_released: bool,
    /// Each shard's last write that has been handed over and is not synced yet.
    unsynced: Vec<(ShardId, u64)>,
}

impl Writes {
    /// Takes a write or a compaction. They keep their order.
    pub(crate) fn hold(&mut self, output: Output) {
        if let Output::Write { lane, write, .. } = &output {
            self.held_bytes += if let Write::Entry(entry) = write { entry.bytes.len() } else { 0 };
            self.is_released |= *lane != Lane::Lazy || self.held_bytes > HELD_BYTES_MAX;
        }
        self.held.push_back(output);
    }

    pub(crate) fn release(&mut self) {
        self.is_released = !self.held.is_empty();
    }

    pub(crate) fn poll(&mut self) -> Option<Output> {
        let mut output = self.held.pop_front_if(|_| self.is_released)?;
        if self.held.is_empty() {
            (self.held_bytes, self.is_released) = (0, false);
        }
        if let Output::Write { shard, number, lane, .. } = &mut output {
            // Having waited, it is wanted now.
            *lane = Lane::Prompt.min(*lane);
            self.unsynced.retain(|(other, _)| other != shard);
            self.unsynced.push((*shard, *number));
        }
        Some(output)
    }

    pub(crate) fn handle_synced(&mut self, shard: ShardId, number: u64) {
        self.unsynced.retain(|&(other, last)| other != shard || last > number);
    }

    /// Whether all that has been released is on disk.
    pub(crate) fn are_synced(&self) -> bool {
        self.unsynced.is_empty() && !self.is_released
    }
}
