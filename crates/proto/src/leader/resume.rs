//! A new leader puts its predecessor's backlog on its own agenda, a slice at a time.
//!
//! Fifty thousand messages take tens of milliseconds, and the stop that caused the takeover cannot wait for
//! that. Order only binds messages from one sender, so a stop needs its party's backlog only if its own
//! sender has a share in it.

use std::{collections::BTreeMap, ops::Range};

use rustc_hash::FxHashSet;

use super::Leading;
use crate::{
    state::State,
    stream::{MessageId, Party, Slot, StreamKey, Track},
};

/// Slots looked at in one step.
const SLICE: usize = 512;
/// Passing this many outcomes costs about as much as one.
const DONE_PER_SLOT: usize = 64;

pub(super) type Backlog = Vec<(StreamKey, Range<u64>)>;

/// What one party has in the inbox and not yet on the agenda.
#[derive(Debug, Default)]
pub(super) struct Unresumed {
    streams: Backlog,
    /// Of its ordinary messages, once someone has asked.
    senders: Option<FxHashSet<u32>>,
}

impl Unresumed {
    /// The senders of the messages that wait on its safety streams, or on the others.
    fn senders(&self, state: &State, safety: bool) -> FxHashSet<u32> {
        let streams = self.streams.iter().filter(|(stream, _)| stream.track.is_safety() == safety);
        let slots = streams
            .filter_map(|(stream, range)| Some(state.inbox.get(stream)?.range(range.clone())))
            .flatten();
        let sender = |(_, slot): (u64, &Slot)| match slot {
            Slot::Pending { inbound, .. } => Some(inbound.message.sender),
            Slot::Done { .. } => None,
        };
        slots.filter_map(sender).collect()
    }
}

impl Leading<'_> {
    pub(super) fn begin_backlog(&mut self) {
        let mut backlogs = BTreeMap::<Party, Backlog>::new();
        for (&stream, inbox) in self.state.inbox.iter().filter(|(_, inbox)| !inbox.is_empty()) {
            backlogs.entry(stream.party).or_default().push((stream, inbox.first()..inbox.end()));
        }
        for (party, mut backlog) in backlogs {
            self.set_timeless_aside(party, &mut backlog);
            self.take_backlog(party, backlog);
        }
        // Provisional turns hold their actors, so their messages cannot wait.
        for party in self.state.provisionals.keys().map(|id| id.stream.party).collect::<Vec<_>>() {
            self.resume(party, |_| true, usize::MAX);
        }
        let stopping = self.leader.unresumed.iter().map(|(&party, it)| (party, it.senders(self.state, true)));
        for (party, senders) in stopping.filter(|(_, senders)| !senders.is_empty()).collect::<Vec<_>>() {
            senders.into_iter().for_each(|sender| self.resume_sender(party, sender));
            self.resume(party, Track::is_safety, usize::MAX);
        }
    }

    pub(super) fn take_backlog(&mut self, party: Party, backlog: Backlog) {
        let unresumed = self.leader.unresumed.entry(party).or_default();
        unresumed.streams.extend(backlog);
        unresumed.senders = None;
    }

    pub(super) fn resume_backlog(&mut self) {
        let mut left = SLICE;
        while let Some((&party, _)) = self.leader.unresumed.first_key_value() {
            if left == 0 {
                self.leader.unfinished = true;
                return;
            }
            left = self.resume(party, |_| true, left);
        }
    }

    /// Call it before taking on a message from this sender.
    pub(super) fn resume_sender(&mut self, party: Party, sender: u32) {
        let Some(unresumed) = self.leader.unresumed.get_mut(&party) else { return };
        let senders = unresumed.senders.take().unwrap_or_else(|| unresumed.senders(self.state, false));
        if unresumed.senders.insert(senders).contains(&sender) {
            self.resume(party, |_| true, usize::MAX);
        }
    }

    /// Takes on the messages of some tracks in order of arrival. Gives what is left of its allowance of slots.
    fn resume(&mut self, party: Party, wanted: impl Fn(Track) -> bool, mut left: usize) -> usize {
        let Some(mut unresumed) = self.leader.unresumed.remove(&party) else { return left };
        while left > 0 {
            let inbox = &self.state.inbox;
            let next = unresumed.streams.iter_mut().filter(|(stream, _)| wanted(stream.track)).min_by_key(
                |(stream, range)| match inbox.item(*stream, range.start) {
                    Some(Slot::Pending { arrival, .. }) => *arrival,
                    _ => 0,
                },
            );
            let Some((stream, range)) = next else { break };
            let id = MessageId { stream: *stream, seq: range.start };
            // It goes on to the next that waits, or else some way towards that.
            let later = inbox.get(stream).into_iter().flat_map(|inbox| inbox.range(id.seq + 1..range.end));
            let next =
                later.enumerate().find(|(passed, (_, slot))| !slot.is_done() || *passed == DONE_PER_SLOT);
            (range.start, left) = (next.map_or(range.end, |(_, (seq, _))| seq), left - 1);
            unresumed.streams.retain(|(_, range)| !range.is_empty());
            if let Some(Slot::Pending { inbound, arrival, .. }) = inbox.item(id.stream, id.seq) {
                self.schedule_message(id, self.with_present_terms(id, inbound), *arrival);
            }
        }
        if !unresumed.streams.is_empty() {
            self.leader.unresumed.insert(party, unresumed);
        }
        self.leader.eager = true;
        left
    }
}
