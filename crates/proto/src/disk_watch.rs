//! Notices a disk that has stopped finishing its syncs.

use crate::{Instant, Output, ShardId, Span, Write, observe::Trouble};

pub(crate) const DISK_HUNG: Trouble =
    Trouble::condition("disk_hung", "check its device. The node's shards go on without it, and replace it");

const HUNG_AFTER: Span = Span::secs(1);
/// A disk that has had nothing to do for this long is tried.
const IDLE_MAX: Span = Span::secs(1);
/// A longer gap between ticks means that the process was paused, and its disk's threads with it.
const PAUSE: Span = Span::millis(300);

#[derive(Debug)]
pub(crate) struct DiskWatch {
    /// Each shard's last unsynced write, and since when it has waited for any to be synced.
    waiting: Vec<(ShardId, u64, Instant)>,
    /// Shards that are writing a whole snapshot, with that write. The others' writes and the probe go on beside it.
    installing: Vec<(ShardId, u64)>,
    /// When the process last came out of a pause.
    excused_until: Instant,
    written_at: Instant,
    ticked_at: Instant,
    hung_for: Option<Span>,
}

impl DiskWatch {
    pub(crate) fn new(now: Instant) -> Self {
        Self {
            waiting: Vec::new(),
            installing: Vec::new(),
            excused_until: now,
            written_at: now,
            ticked_at: now,
            hung_for: None,
        }
    }

    pub(crate) fn handle_output(&mut self, now: Instant, output: &Output) {
        let &Output::Write { shard, number, ref write, .. } = output else { return };
        if matches!(write, Write::Install(_)) {
            self.waiting.retain(|(other, ..)| *other != shard);
            self.installing.push((shard, number));
        }
        if self.installing.iter().any(|(other, _)| *other == shard) {
            return;
        }
        self.written_at = now;
        match self.waiting.iter_mut().find(|(other, ..)| *other == shard) {
            Some((_, last, _)) => *last = number,
            None => self.waiting.push((shard, number, now)),
        }
    }

    pub(crate) fn handle_synced(&mut self, now: Instant, shard: ShardId, number: u64) {
        self.installing.retain(|&(other, install)| other != shard || install > number);
        self.waiting.retain(|&(other, last, _)| other != shard || last > number);
        self.waiting.iter_mut().filter(|(other, ..)| *other == shard).for_each(|(.., since)| *since = now);
        if self.waiting.is_empty() {
            self.excused_until = now;
        }
    }

    pub(crate) fn handle_tick(&mut self, now: Instant, tick: Span) {
        if now - std::mem::replace(&mut self.ticked_at, now) > PAUSE + tick && self.hung_for.is_none() {
            self.excused_until = self.excused_until.max(now);
        }
        let since = self.waiting.iter().map(|&(.., since)| since.max(self.excused_until)).min();
        self.hung_for = since.map(|since| now - since).filter(|&waited| waited >= HUNG_AFTER);
    }

    pub(crate) fn hung_for(&self) -> Option<Span> {
        self.hung_for
    }

    /// Whether it needs a write, to show that the disk still works.
    pub(crate) fn is_idle(&self, now: Instant) -> bool {
        self.waiting.is_empty() && now - self.written_at >= IDLE_MAX
    }
}
