//! What a node has yet to hand to its disk, and when it will.
//!
//! A disk runs out of syncs long before it runs out of bytes. So lazy writes wait for the end of a tick and share
//! one sync, and for further ticks while syncs queue at the device.

use std::collections::VecDeque;

use crate::{Instant, Lane, Output, ShardId, Span, Write};

/// A sync of this much gains nothing by waiting, and a stop could be behind it.
const HELD_BYTES_MAX: usize = 32 << 10;
/// While syncs queue, a stop loses more by one more of them than by its size.
const QUEUEING_BYTES_MAX: usize = 192 << 10;
/// Slower syncs than this end after their tick's packets have left.
const SLOW: Span = Span::micros(1500);
/// The most that a stop's entry waits on a slow disk for those of the node's other shards.
const GATHERING_MAX: Span = Span::millis(1);
/// The time between lazy syncs is this many times what each spends queueing...
const REST_PER_QUEUEING: i64 = 8;
/// ...up to this many ticks.
const REST_TICKS_MAX: i64 = 4;

/// How long the disk's syncs take.
#[derive(Debug, Default)]
struct SyncTimes {
    usual: Span,
    /// What they take with nothing in the way. It rises slowly, in case the disk itself has changed.
    least: Option<Span>,
}

impl SyncTimes {
    fn observe(&mut self, took: Span) {
        // One stall says little of what is to come.
        let took = took.min(self.usual * 4 + SLOW * 2);
        self.usual += (took - self.usual) / 8;
        self.least = Some(self.least.map_or(took, |least| took.min(least + (took - least) / 1024)));
    }

    /// What other syncs add to each, beyond a disk's own jitter. Writing less often helps only with that.
    fn queueing(&self) -> Span {
        (self.usual - self.least.unwrap_or_default() * 2).max(Span::ZERO)
    }
}

pub(crate) struct Writes {
    held: VecDeque<Output>,
    held_bytes: usize,
    /// When all that is held is handed over.
    due: Instant,
    handed_over_at: Instant,
    /// Each shard's last write that has been handed over and is not synced yet.
    unsynced: Vec<(ShardId, u64)>,
    times: SyncTimes,
}

impl Default for Writes {
    fn default() -> Self {
        Self {
            held: VecDeque::new(),
            held_bytes: 0,
            due: Instant::NEVER,
            handed_over_at: Instant::LONG_AGO,
            unsynced: Vec::new(),
            times: SyncTimes::default(),
        }
    }
}

impl Writes {
    /// Takes a write or a compaction. They keep their order.
    pub(crate) fn hold(&mut self, now: Instant, output: Output) {
        if let Output::Write { lane, write, .. } = &output {
            self.held_bytes += if let Write::Entry(entry) = write { entry.bytes.len() } else { 0 };
            let bytes_max = if self.is_queueing() { QUEUEING_BYTES_MAX } else { HELD_BYTES_MAX };
            if self.held_bytes > bytes_max {
                self.due = now;
            } else if *lane != Lane::Lazy {
                self.due = self.due.min(now + self.gathering());
            }
        }
        self.held.push_back(output);
    }

    /// A stop to a zone brings a node several entries in quick succession. All but the first would wait for two syncs.
    fn gathering(&self) -> Span {
        if self.is_slow() { (self.times.usual / 3).min(GATHERING_MAX) } else { Span::ZERO }
    }

    /// What is held cannot wait for the tick.
    pub(crate) fn hurry(&mut self, now: Instant) {
        if !self.held.is_empty() {
            self.due = self.due.min(now);
        }
    }

    /// A tick has sealed its entries.
    pub(crate) fn handle_tick(&mut self, now: Instant, tick: Span) {
        let rest = (self.times.queueing() * REST_PER_QUEUEING).min(tick * REST_TICKS_MAX);
        if !self.held.is_empty() && self.handed_over_at + rest - tick / 2 <= now {
            self.due = now;
        }
    }

    pub(crate) fn next_wake(&self) -> Instant {
        self.due
    }

    pub(crate) fn poll(&mut self, now: Instant) -> Option<Output> {
        let mut output = self.held.pop_front_if(|_| self.due <= now)?;
        if self.held.is_empty() {
            (self.held_bytes, self.due, self.handed_over_at) = (0, Instant::NEVER, now);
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

    /// Whether all that is not resting is on disk.
    pub(crate) fn are_synced(&self) -> bool {
        self.unsynced.is_empty() && self.due == Instant::NEVER
    }

    pub(crate) fn holds_any(&self) -> bool {
        !self.held.is_empty()
    }

    pub(crate) fn observe_sync(&mut self, took: Span) {
        self.times.observe(took);
    }

    pub(crate) fn sync_time(&self) -> Span {
        self.times.usual
    }

    pub(crate) fn is_slow(&self) -> bool {
        self.times.usual > SLOW
    }

    fn is_queueing(&self) -> bool {
        self.times.queueing() > SLOW
    }
}
