//! The only way out of a leader: what is said once an entry is committed, or vouched for before.

use std::ops::Range;

use super::LogWriter;
use crate::{
    Lane, ShardId, UpperTime,
    brake::{Addressed, ToGateway},
    group::{GroupId, GroupMessage},
    net::{
        Net,
        frame::{Frame, Leadership, Receipt, Stamp, StreamId},
    },
    stream::{Party, Sieve, StreamKey, forgotten, runs},
};

/// Keeps a receipt inside one envelope, whatever its reasons say.
const RECEIPT_RUNS_MAX: usize = 128;

#[derive(Debug)]
pub(super) enum AfterCommit {
    /// Its sender should have this by `needed`.
    Receipt {
        stream: StreamKey,
        range: Range<u64>,
        needed: UpperTime,
    },
    Publish {
        stream: StreamKey,
        end: u64,
    },
    /// What has been published leaves at once.
    Hurry {
        stream: StreamKey,
    },
    Floor {
        stream: StreamKey,
        floor: u64,
    },
    Sieve {
        stream: StreamKey,
        sieve: Box<Sieve>,
    },
    /// This item has a provisional turn.
    Vote {
        group: GroupId,
        round: u32,
        member: u64,
    },
    Send {
        to: Party,
        lane: Lane,
        frame: Box<Frame>,
    },
    Gateway(Box<Addressed<ToGateway>>),
    /// For a shard's leader to read at its next tick.
    Leave {
        shard: ShardId,
        message: Box<GroupMessage>,
    },
    /// For all replicas of a shard.
    Repeat {
        shard: ShardId,
        message: Box<GroupMessage>,
    },
}

impl AfterCommit {
    /// Stands for the next one too, if it can.
    #[inline]
    pub(super) fn absorb(&mut self, next: &Self) -> bool {
        match (self, next) {
            (Self::Publish { stream, end }, Self::Publish { stream: same, end: new }) if stream == same => {
                *end = *new
            }
            (
                Self::Receipt { stream, range, needed },
                Self::Receipt { stream: same, range: more, needed: also },
            ) if stream == same && range.end == more.start => {
                (range.end, *needed) = (more.end, (*also).min(*needed));
            }
            _ => return false,
        }
        true
    }
}

/// Tells senders what became of their messages. It says only what rests on committed entries, unless it vouches.
#[derive(Debug)]
pub(super) struct Receipts {
    shard: ShardId,
    leadership: Leadership,
    /// Empty between steps.
    owed: Vec<(StreamKey, Range<u64>, UpperTime)>,
}

impl Receipts {
    pub(super) fn new(shard: ShardId, leadership: Leadership) -> Self {
        Self { shard, leadership, owed: Vec::new() }
    }

    pub(super) fn owe(&mut self, stream: StreamKey, range: Range<u64>, needed: UpperTime) {
        self.owed.push((stream, range, needed));
    }

    /// Vouches for the safety outcomes that have reached this disk since entry `index` did. That promises
    /// nothing until a follower has vouched too, and saves the way through its acknowledgement.
    pub(super) fn vouch_after(&mut self, log: &LogWriter<'_>, net: &mut Net, index: u64) {
        let Some(synced) = log.replica().vouched() else { return };
        for action in log.awaiting(index.max(log.committed()), synced) {
            if let AfterCommit::Receipt { stream, range, needed } = action
                && stream.track.is_safety()
            {
                self.owe(*stream, range.clone(), *needed);
            }
        }
        self.send(log, net, Some(synced));
    }

    /// Reports what is committed, or else what this replica has synced up to `vouched`.
    pub(super) fn send(&mut self, log: &LogWriter<'_>, net: &mut Net, vouched: Option<u64>) {
        self.owed.sort_unstable_by_key(|(stream, range, _)| (*stream, range.start));
        for receipts in self.owed.chunk_by(|a, b| a.0 == b.0) {
            self.send_stream(log, net, receipts, vouched);
        }
        self.owed.clear();
    }

    /// They are all of one stream, and sorted.
    fn send_stream(
        &self,
        log: &LogWriter<'_>,
        net: &mut Net,
        receipts: &[(StreamKey, Range<u64>, UpperTime)],
        vouched: Option<u64>,
    ) {
        let (stream, index) = (receipts[0].0, vouched.unwrap_or(log.committed()));
        let Some(inbox) = log.state().inbox.get(&stream) else { return };
        let (mut found, mut covered, mut needed) = (Vec::new(), 0, UpperTime::NEVER);
        for (_, range, also) in receipts {
            if vouched.is_none() {
                forgotten(inbox, range.start.max(covered)..range.end, &mut found);
            }
            runs(inbox, range.start.max(covered)..range.end, index, &mut found);
            (covered, needed) = (covered.max(range.end), needed.min(*also));
        }
        let mut send_by = net.step.frame_send_by(stream.track.priority(), needed - log.now().upper);
        if let Party::Client(_) = stream.party {
            // Clients are few, and a program may be waiting.
            send_by = send_by.no_later_than(net.now());
        }
        while !found.is_empty() {
            let rest = found.split_off(found.len().min(RECEIPT_RUNS_MAX));
            let receipt = Receipt {
                stream: StreamId { from: stream.party, to: Party::Shard(self.shard), track: stream.track },
                leader: Some(self.leadership),
                stamp: Stamp { at: net.now(), moment: log.now() },
                vouched: vouched.map(|_| self.leadership.term),
                seen: log.state().seen(stream, inbox.end(), &found),
                runs: std::mem::replace(&mut found, rest),
                wanted: None,
            };
            net.send_to(stream.party, send_by, Frame::Receipt(receipt));
        }
    }
}
