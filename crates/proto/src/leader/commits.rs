//! The only way out of a leader: what is said once an entry is committed, or vouched for before.

use std::ops::Range;

use super::{Leading, members::frame};
use crate::{
    Lane, ShardId, UpperTime,
    brake::{Addressed, ToGateway},
    group::{GroupId, GroupMessage},
    net::frame::{Frame, Receipt, Stamp, StreamId},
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

impl Leading<'_> {
    /// Does this once every change so far is committed.
    pub(super) fn after_commit(&mut self, action: AfterCommit) {
        use AfterCommit::{Publish, Receipt};
        let index = self.last_change();
        match (self.leader.after_commit.back_mut().filter(|(at, _)| *at == index), action) {
            (Some((_, Publish { stream: last, end })), Publish { stream, end: new }) if *last == stream => {
                *end = new
            }
            (
                Some((_, Receipt { stream: last, range, needed })),
                Receipt { stream, range: more, needed: also },
            ) if *last == stream && range.end == more.start => {
                (range.end, *needed) = (more.end, also.min(*needed));
            }
            (_, action) => self.leader.after_commit.push_back((index, action)),
        }
    }

    pub(super) fn send_after_commit(&mut self, to: Party, frame: Frame) {
        self.after_commit(AfterCommit::Send { to, lane: Lane::Prompt, frame: Box::new(frame) });
    }

    /// Has these messages' statuses reported, and their entry committed, in time for `needed`.
    pub(super) fn report(&mut self, stream: StreamKey, range: Range<u64>, needed: UpperTime) {
        self.seal_by(self.host.net.step.send_by(stream.track.priority(), needed - self.now.upper));
        self.after_commit(AfterCommit::Receipt { stream, range, needed });
    }

    /// When a sender should have the outcome of a message with this deadline.
    pub(super) fn outcome_needed(&self, expires: UpperTime) -> UpperTime {
        expires + self.host.net.cluster.settings.ask_after()
    }

    pub(super) fn release_committed(&mut self) {
        let (committed, step) = (self.replica.committed(), self.host.net.step);
        for (_, action) in self.leader.after_commit.iter().take_while(|(index, _)| *index <= committed) {
            match *action {
                AfterCommit::Receipt { stream, .. } => {
                    self.state.inbox.prefetch_end(stream);
                    self.host.net.prefetch(stream.party);
                }
                AfterCommit::Publish { stream, .. } | AfterCommit::Floor { stream, .. } => {
                    self.leader.outbound.prefetch(stream, 1)
                }
                _ => {}
            }
        }
        let mut receipts = Vec::new();
        while let Some((_, action)) = self.leader.after_commit.pop_front_if(|(index, _)| *index <= committed)
        {
            match action {
                AfterCommit::Receipt { stream, range, needed } => receipts.push((stream, range, needed)),
                AfterCommit::Publish { stream, end } => self.leader.outbound.publish(step, stream, end),
                AfterCommit::Hurry { stream } => self.leader.outbound.hurry(&mut self.host.net, stream),
                AfterCommit::Floor { stream, floor } => self.leader.outbound.raise_floor(stream, floor),
                AfterCommit::Sieve { stream, sieve } => {
                    self.leader.outbound.send_sieve(&mut self.host.net, stream, *sieve)
                }
                AfterCommit::Vote { group, round, member } => self.count_committed(group, round, member),
                AfterCommit::Send { to, lane, frame } => {
                    self.host.net.send_to(to, step.at_once(lane), *frame)
                }
                AfterCommit::Gateway(word) => word.send_by_all(&mut self.host.net, Lane::Prompt),
                AfterCommit::Leave { shard, message } => {
                    self.host.net.send_for_tick(shard, frame(shard, *message))
                }
                AfterCommit::Repeat { shard, message } => self.tell(shard, *message, true),
            }
        }
        self.send_new_votes();
        self.send_receipts(receipts, None);
    }

    /// Vouches for the safety outcomes that have reached this disk since entry `index` did. That promises
    /// nothing until a follower has vouched too, and saves the way through its acknowledgement.
    pub(crate) fn vouch_after(&mut self, index: u64) {
        let Some(synced) = self.replica.vouched() else { return };
        let (waiting, index) = (&self.leader.after_commit, index.max(self.replica.committed()));
        let newly_synced = waiting
            .range(waiting.partition_point(|(at, _)| *at <= index)..)
            .take_while(|(at, _)| *at <= synced);
        let receipts = newly_synced.filter_map(|(_, action)| match action {
            AfterCommit::Receipt { stream, range, needed } if stream.track.is_safety() => {
                Some((*stream, range.clone(), *needed))
            }
            _ => None,
        });
        self.send_receipts(receipts.collect(), Some(synced));
    }

    /// Reports what is committed, or else what this replica has synced up to `vouched`.
    fn send_receipts(&mut self, mut receipts: Vec<(StreamKey, Range<u64>, UpperTime)>, vouched: Option<u64>) {
        receipts.sort_unstable_by_key(|(stream, range, _)| (*stream, range.start));
        for receipts in receipts.chunk_by(|a, b| a.0 == b.0) {
            self.send_stream_receipts(receipts, vouched);
        }
    }

    /// They are all of one stream, and sorted.
    fn send_stream_receipts(
        &mut self,
        receipts: &[(StreamKey, Range<u64>, UpperTime)],
        vouched: Option<u64>,
    ) {
        let index = vouched.unwrap_or(self.replica.committed());
        let (stream, net) = (receipts[0].0, &mut self.host.net);
        let Some(inbox) = self.state.inbox.get(&stream) else { return };
        let (mut found, mut covered, mut needed) = (Vec::new(), 0, UpperTime::NEVER);
        for (_, range, also) in receipts {
            if vouched.is_none() {
                forgotten(inbox, range.start.max(covered)..range.end, &mut found);
            }
            runs(inbox, range.start.max(covered)..range.end, index, &mut found);
            (covered, needed) = (covered.max(range.end), needed.min(*also));
        }
        let mut send_by = net.step.frame_send_by(stream.track.priority(), needed - self.now.upper);
        if let Party::Client(_) = stream.party {
            // Clients are few, and a program may be waiting.
            send_by = send_by.no_later_than(net.now());
        }
        while !found.is_empty() {
            let rest = found.split_off(found.len().min(RECEIPT_RUNS_MAX));
            let receipt = Receipt {
                stream: StreamId {
                    from: stream.party,
                    to: Party::Shard(self.leader.shard),
                    track: stream.track,
                },
                leader: Some(self.leader.leadership),
                stamp: Stamp { at: net.now(), moment: self.now },
                vouched: vouched.map(|_| self.leader.leadership.term),
                seen: self.state.seen(stream, inbox.end(), &found),
                runs: std::mem::replace(&mut found, rest),
                wanted: None,
            };
            net.send_to(stream.party, send_by, Frame::Receipt(receipt));
        }
    }
}
