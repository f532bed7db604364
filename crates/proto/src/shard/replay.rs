//! A follower applies entries to its state in batches, and only when something depends on it.
//!
//! A node that wakes for a few messages finds its caches cold, so applying each entry as it comes costs
//! several times as much. What is put off is bounded, so that a takeover is still quick.

use std::collections::VecDeque;

use super::Shard;
use crate::{
    Entry, Instant, Span,
    host::Host,
    meter::{self, Slice},
    observe::Trouble,
    state::{Record, State, Unreadable},
};

pub(super) const UNREADABLE: Trouble = Trouble::event(
    "replica_unreadable",
    "the replica fetches its shard anew; if this repeats, keep a copy of the node's directory and report it",
);

const BYTES_MAX: usize = 48 << 10;
/// A flooded shard decides thousands of messages in a few bytes, and finds none of them in the cache. This many
/// take about half a millisecond, for which a stop may have to wait.
const MESSAGES_MAX: usize = 512;
/// Committed entries are cheaper to apply, so the others are given this many times as long.
const UNCOMMITTED_FACTOR: usize = 4;
const WAIT_MAX: Span = Span::millis(200);

#[derive(Debug, Default)]
pub(super) struct Replay {
    entries: VecDeque<Entry>,
    bytes: usize,
    since: Instant,
    /// The state's journal has been cut back to here.
    committed: u64,
    /// The bytes that were last applied together, and the messages that they touched.
    last_batch: (usize, usize),
    /// It has large actors. A few bytes of log can copy a whole one, which is no cheaper in a batch.
    is_heavy: bool,
    /// A step has had no room for all the entries up to this one.
    wanted: Option<u64>,
    /// Since it was last tended.
    has_had_slice: bool,
    /// An entry did not fit, so the state is of no use until the replica has been emptied.
    pub is_void: bool,
    unreported: Option<Unreadable>,
}

impl Replay {
    pub(super) fn next_wake(&self) -> Instant {
        if self.wanted.is_some() { Instant::LONG_AGO } else { Instant::NEVER }
    }

    fn want(&mut self, index: u64) {
        self.wanted = self.entries.front().filter(|it| it.position.index <= index).map(|_| index);
    }

    /// Whether what waits is this many batches, if it is as dense as the last.
    fn exceeds(&self, batches: usize) -> bool {
        let (bytes, messages) = self.last_batch;
        self.bytes > BYTES_MAX * batches || self.bytes * messages > MESSAGES_MAX * batches * bytes
    }
}

impl Shard {
    pub(super) fn apply_later(&mut self, now: Instant, entry: Entry) {
        if self.replay.is_void {
            return;
        }
        let (replay, pressing) = (&mut self.replay, Record::changes_seats(&entry.bytes));
        if replay.entries.is_empty() {
            replay.since = now;
        }
        replay.bytes += entry.bytes.len();
        replay.entries.push_back(entry);
        if pressing {
            return self.catch_up();
        } else if replay.wanted.is_some() {
            return;
        } else if replay.exceeds(1) {
            self.apply_soon(self.replica.committed());
        }
        if self.replay.wanted.is_none() && (self.replay.is_heavy || self.replay.exceeds(UNCOMMITTED_FACTOR)) {
            self.apply_soon(self.newest());
        }
    }

    /// The last entry that it has, in the log or among those that wait.
    fn newest(&self) -> u64 {
        self.replica.log().last().index.max(self.replay.entries.back().map_or(0, |it| it.position.index))
    }

    /// One datagram can bring many entries, and each would be sure of a slice.
    fn apply_soon(&mut self, index: u64) {
        if meter::has_budget() {
            self.apply_slice(index);
            self.replay.has_had_slice = true;
        } else {
            self.replay.want(index);
        }
    }

    /// The last entry that the state reflects.
    pub(super) fn applied(&self) -> u64 {
        self.replay.entries.front().map_or(self.replica.log().last().index, |next| next.position.index - 1)
    }

    /// Makes the state reflect the whole log.
    pub(super) fn catch_up(&mut self) {
        self.replay.wanted = None;
        self.apply_until(u64::MAX, None);
    }

    /// Leaves to the next step what this one has no room for.
    fn apply_slice(&mut self, index: u64) {
        let index = self.replay.wanted.take().map_or(index, |wanted| wanted.max(index));
        self.apply_until(index, Some(Slice::begin()));
        self.replay.want(index);
    }

    fn apply_until(&mut self, index: u64, slice: Option<Slice>) {
        let due = |entry: &Entry| entry.position.index <= index;
        if !self.replay.entries.front().is_some_and(due) {
            return;
        }
        self.commit_state();
        let (mut bytes, mut messages, began) = (0, 0, meter::work());
        while !slice.is_some_and(Slice::is_over)
            && let Some(entry) = self.replay.entries.pop_front_if(|entry| due(entry))
        {
            bytes += entry.bytes.len();
            if self.cut.is_some() {
                self.copy_before_applying(&entry);
            }
            match self.state.apply_entry(entry.position.index, &entry.bytes) {
                Ok(touched) => messages += touched,
                Err(why) => return self.give_up_state(why),
            }
        }
        // A wide send, or a change to topics, also takes far more work than bytes.
        let messages = messages.max((meter::work() - began) as usize / (2 * meter::CHANGE));
        (self.replay.bytes, self.replay.last_batch) = (self.replay.bytes - bytes, (bytes, messages));
        self.replay.is_heavy = self.state.actors.has_large();
        self.note_logged_seats();
    }

    /// Goes on as a blank replica. The log stays on the disk until a leader's replaces it.
    pub(super) fn give_up_state(&mut self, why: Unreadable) {
        self.replay = Replay { is_void: true, unreported: Some(why), ..Replay::default() };
        self.replace_state(State::default());
        self.replica.set_log_aside();
    }

    pub(super) fn report_unreadable(&mut self, host: &mut Host) {
        if let Some(why) = self.replay.unreported.take() {
            host.report_trouble(
                UNREADABLE,
                format_args!("its data of shard {} cannot be applied: {why}", self.id.0),
            );
        }
    }

    /// Drops the entries after `index` that were never applied.
    pub(super) fn discard_after(&mut self, index: u64) {
        while let Some(entry) = self.replay.entries.pop_back_if(|entry| entry.position.index > index) {
            self.replay.bytes -= entry.bytes.len();
        }
    }

    pub(super) fn tend_state(&mut self, now: Instant) {
        if std::mem::take(&mut self.replay.has_had_slice) && !meter::has_budget() {
            // One more entry may be as much again.
        } else if self.replay.wanted.is_some() {
            self.apply_slice(self.replica.committed());
        } else if self.replay.entries.is_empty() {
            if self.replay.committed != self.replica.committed() {
                self.commit_state();
            }
        } else if now - self.replay.since > WAIT_MAX {
            self.apply_slice(self.newest());
        }
    }

    pub(crate) fn take_samples(&mut self) -> Vec<crate::Sample> {
        self.state.take_samples()
    }

    pub(crate) fn check_invariants(&self, check: crate::invariants::Check) {
        assert_eq!(self.leader.is_some(), self.replica.role() == crate::Role::Leader, "only a leader leads");
        self.failover.check_invariants(&self.replica);
        self.tail.check_invariants(check, &self.replica);
        self.leader.iter().for_each(|leader| leader.check_invariants(check, &self.state));
    }

    pub(crate) fn add_footprint(&self, to: &mut crate::Footprint) {
        to.add_state(&self.state);
        to.log_bytes += self.replica.log().bytes_after(0);
        to.add("uncommitted", self.tail.awaiting());
        self.leader.iter().for_each(|leader| leader.router.add_footprint(to));
    }

    fn commit_state(&mut self) {
        self.replay.committed = self.replica.committed();
        self.state.commit(self.replay.committed);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{
        Moment, NodeId, Pool, Position, Priority, ShardId, ShardSpec, StoredShard, Term,
        state::Op,
        stream::{MessageId, Party, Status, StreamKey, Track},
    };

    /// The most entries that wait once it has settled down, if each decides this many messages in a few bytes.
    fn most_put_off(count: u32) -> usize {
        let spec = ShardSpec { pool: Pool::Planning, members: [0, 1, 2].map(NodeId), actors: Vec::new() };
        let mut shard = Shard::new(Instant(0), NodeId(1), &spec, &StoredShard::default());
        let stream =
            StreamKey { party: Party::Shard(ShardId(1)), track: Track::of(Priority::Bulk, Span::ZERO) };
        let ops = vec![Op::Decide { first: MessageId { stream, seq: 0 }, count, status: Status::Accepted }];
        let bytes = crate::codec::exactly(&Record { changes_seats: false, now: Moment::default(), ops });
        let waiting = (1..=400).map(|index| {
            let now = Instant(0) + Span::millis(2) * index as i64;
            shard.apply_later(
                now,
                Entry { position: Position { term: Term(1), index }, bytes: bytes.clone() },
            );
            shard.tend_state(now);
            shard.replay.entries.len()
        });
        waiting.skip(200).max().unwrap()
    }

    #[test]
    fn a_flooded_shard_is_applied_in_small_batches_and_a_quiet_one_in_few() {
        assert!(most_put_off(200) * 200 <= MESSAGES_MAX * UNCOMMITTED_FACTOR);
        assert!(most_put_off(2) >= 100);
    }
}
