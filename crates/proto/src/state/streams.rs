//! What a shard remembers about its streams, apart from their messages.

use serde::{Deserialize, Serialize};

use super::{Event, Events, Lack, Op, State, Unreadable};
use crate::{
    LowerTime, Reason, ShardId,
    net::frame::Run,
    stream::{Epoch, Epochs, LateSend, MessageId, Party, SEQ_MAX, Seen, Sieve, Slot, StreamKey},
};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum StreamChange {
    /// A new leader's messages have this epoch.
    Epoch(Epoch),
    /// So have a stream's next arrivals.
    Heard {
        stream: StreamKey,
        epoch: Epoch,
    },
    /// Moves an outbox up to `base`, past messages that have arrived or expired.
    Pass {
        stream: StreamKey,
        base: u64,
    },
    Sift {
        stream: StreamKey,
        sieve: Box<Sieve>,
    },
    Horizon {
        stream: StreamKey,
        horizon: Horizon,
    },
    /// What is logged from here on may have been caused by the wide groups of earlier eras.
    Era(u64),
    /// The shard has gone back, and [tallies](super::tallies) its streams.
    TallyAll,
    /// The sender has settled a message that has no outcome here.
    TallyPassed(StreamKey),
    /// Messages below `end` are about to settle without their receiver's word.
    GiveUp {
        stream: StreamKey,
        end: u64,
    },
    Disagree {
        lack: Lack,
        other: ShardId,
        stands: bool,
    },
    Blame {
        id: MessageId,
        blame: Option<Box<Blame>>,
    },
    /// A trip's stop is about to leave its outbox with no turn. With `None`, it needs no further repeat.
    Late {
        id: MessageId,
        send: Option<Box<LateSend>>,
    },
    /// What a party's sender has sent an actor before its late stop may no longer start.
    LateFence {
        between: (Party, u32, u32),
        stop: Option<(crate::Moment, MessageId)>,
    },
}

/// A message's turn has crashed in a run, before anything was logged of it. No leader may try it again.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Blame {
    pub reason: Reason,
    /// By then the message has expired.
    pub keep: LowerTime,
}

/// By `until`, a client's own clock has passed the deadlines of all that it has sent below `end`.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Horizon {
    pub end: u64,
    pub until: LowerTime,
}

impl State {
    pub(super) fn apply_stream_change(
        &mut self,
        index: u64,
        change: &StreamChange,
        events: &mut Events<'_>,
    ) -> Result<(), Unreadable> {
        match *change {
            StreamChange::Pass { base, .. } if base >= SEQ_MAX => return Err(Unreadable::out_of_range()),
            StreamChange::Sift { ref sieve, .. } if sieve.range.end >= SEQ_MAX => {
                return Err(Unreadable::out_of_range());
            }
            StreamChange::Epoch(epoch) => self.begin_epoch(index, epoch),
            // A node that has restarted may know only an earlier one.
            StreamChange::Era(era) => self.added.era.set(index, (), Some(era.max(self.era()))),
            StreamChange::Heard { stream, epoch } => {
                let mut epochs = self.added.heard_epochs.get(&stream).cloned().unwrap_or_default();
                let first = self.inbox.get(&stream).map_or(0, |inbox| inbox.first());
                epochs.begin(first, self.inbox.end(stream), epoch);
                self.added.heard_epochs.set(index, stream, Some(epochs));
                // The numbers from here on may have been given to other messages.
                let is_ahead = |id: &MessageId| id.stream == stream && id.seq >= self.inbox.end(stream);
                for id in Vec::from_iter(self.added.blamed.keys().copied().filter(is_ahead)) {
                    self.added.blamed.set(index, id, None);
                }
            }
            StreamChange::Pass { stream, base } => {
                let mut outbox = self.outbox.edit(index, stream);
                outbox.move_to(base, |_, unsettled| unsettled.is_some());
                outbox.pop_while(|_, unsettled| unsettled.is_none());
                events.emit(|| Event::OutboxFloor { stream, floor: outbox.first() });
            }
            StreamChange::Sift { stream, ref sieve } => {
                let mut inbox = self.inbox.edit(index, stream);
                let goes = |seq, slot: &Slot| slot.is_done() && sieve.drops(seq);
                inbox.drop_aside(sieve.range.clone(), goes);
                inbox.move_to(sieve.range.end, |seq, slot| !goes(seq, slot));
            }
            StreamChange::Blame { id, ref blame } => {
                self.added.blamed.set(index, id, blame.as_deref().cloned())
            }
            StreamChange::Late { id, ref send } => {
                self.added.late_sends.set(index, id, send.as_deref().cloned())
            }
            StreamChange::LateFence { between, stop } => {
                self.added.late_fences.set(index, between, stop);
                if stop.is_some() {
                    events.emit(|| Event::Fenced { slot: between.2 })
                }
            }
            StreamChange::TallyAll => self.tally_all(index),
            StreamChange::TallyPassed(stream) => self.tally_passed(index, stream),
            StreamChange::GiveUp { stream, end } => self.give_up(index, stream, end),
            StreamChange::Disagree { lack, other, stands } => {
                self.added.disagreements.set(index, (lack, other), stands.then_some(()))
            }
            StreamChange::Horizon { stream, horizon } => {
                self.added.horizons.set(index, stream, Some(horizon))
            }
        }
        Ok(())
    }

    pub(super) fn raise_floor(
        &mut self,
        index: u64,
        stream: StreamKey,
        floor: u64,
    ) -> Result<(), Unreadable> {
        if floor >= SEQ_MAX {
            return Err(Unreadable::out_of_range());
        }
        let mut inbox = self.inbox.edit(index, stream);
        inbox.drop_aside(0..floor, |_, slot| slot.is_done());
        inbox.pop_while(|seq, slot| seq < floor && slot.is_done());
        if inbox.items.is_empty() && inbox.base < floor {
            inbox.rebase(floor);
        }
        // Its sender has heard all, and will repeat nothing.
        if stream.track.is_long() && inbox.is_empty() && floor >= inbox.end() {
            self.added.horizons.set(index, stream, None);
        }
        Ok(())
    }

    pub(super) fn forget_inbox(&mut self, index: u64, stream: StreamKey) {
        self.inbox.remove(index, stream);
        self.added.horizons.set(index, stream, None);
    }

    fn begin_epoch(&mut self, index: u64, epoch: Epoch) {
        let (ended, mut rows) = (self.epoch(), Vec::new());
        for (&stream, outbox) in self.outbox.iter().filter(|(_, outbox)| !outbox.is_empty()) {
            let mut epochs =
                self.added.sent_epochs.get(&stream).cloned().unwrap_or_else(|| Epochs::all(ended));
            epochs.begin(outbox.first(), outbox.end(), epoch);
            rows.push((stream, Some(epochs)));
        }
        let old: Vec<_> = self.added.sent_epochs.keys().map(|&stream| (stream, None)).collect();
        old.into_iter().chain(rows).for_each(|(stream, row)| self.added.sent_epochs.set(index, stream, row));
        self.added.epoch.set(index, (), Some(epoch));
    }

    /// Why this message must fail without a turn, if it must.
    #[inline]
    pub(crate) fn blame_of(&self, id: MessageId) -> Option<&Reason> {
        let blamed = Some(&self.added.blamed).filter(|it| !it.is_empty())?;
        blamed.get(&id).map(|it| &it.reason)
    }

    pub(crate) fn era(&self) -> u64 {
        self.added.era.get(&()).copied().unwrap_or(0)
    }

    pub(crate) fn epoch(&self) -> Epoch {
        self.added.epoch.get(&()).copied().unwrap_or_default()
    }

    /// Of a message that was unsettled when the last leader began.
    pub(crate) fn sent_epoch(&self, id: MessageId) -> Epoch {
        self.added.sent_epochs.get(&id.stream).map_or_else(|| self.epoch(), |epochs| epochs.at(id.seq))
    }

    /// What an arrival with this number would be taken to have.
    pub(crate) fn heard_epoch(&self, id: MessageId) -> Epoch {
        self.added.heard_epochs.get(&id.stream).map_or_else(Epoch::default, |epochs| epochs.at(id.seq))
    }

    /// The change that must be logged before a message of this epoch is, if any.
    pub(crate) fn hearing(&self, id: MessageId, epoch: Epoch) -> Option<Op> {
        let is_new = matches!(id.stream.party, Party::Shard(_)) && self.heard_epoch(id) != epoch;
        is_new.then(|| Op::Stream(StreamChange::Heard { stream: id.stream, epoch }))
    }

    /// For a receipt with these runs, from a replica that has had the stream up to `end`.
    pub(crate) fn seen(&self, stream: StreamKey, end: u64, runs: &[Run]) -> Seen {
        match stream.party {
            Party::Shard(_) => Seen::of(end, self.added.heard_epochs.get(&stream), runs),
            Party::Client(_) => Seen::default(),
        }
    }
}
