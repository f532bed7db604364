//! A new leader puts its predecessor's backlog on its own schedule, a slice at a time.
//!
//! Fifty thousand messages take tens of milliseconds, and the stop that caused the takeover cannot wait for
//! that. Order only binds messages from one sender, so a stop needs its party's backlog only if its own
//! sender has a share in it.
//!
//! # Why it is safe
//!
//! Each message that waits in the log is given out once, in its party's order of arrival, and before any new message
//! of its sender is taken.

mod timeless;

pub(super) use self::timeless::is_timeless;

use std::{
    collections::{BTreeMap, VecDeque},
    ops::Range,
};

use rustc_hash::FxHashSet;

use super::context::View;
use crate::{
    state::State,
    stream::{MessageId, Party, Slot, StreamKey, Track},
};

/// Slots looked at in one step.
const SLICE: usize = 512;
/// Passing this many outcomes costs about as much as one.
const DONE_PER_SLOT: usize = 64;

type Streams = Vec<(StreamKey, Range<u64>)>;

/// What one party has in the inbox and not yet on the schedule.
#[derive(Debug, Default)]
struct Unresumed {
    streams: Streams,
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

#[derive(Debug, Default)]
pub(super) struct Backlog {
    unresumed: BTreeMap<Party, Unresumed>,
    timeless: BTreeMap<Party, timeless::Inquiry>,
    resumed: VecDeque<MessageId>,
}

impl Backlog {
    /// Whether all has been given out, apart from what waits for its sender's word.
    pub(super) fn is_empty(&self) -> bool {
        self.unresumed.is_empty()
    }

    /// The next message for the schedule, unless it has ended.
    pub(super) fn poll(&mut self) -> Option<MessageId> {
        self.resumed.pop_front()
    }

    pub(super) fn check_invariants(&self) {
        assert!(self.resumed.is_empty(), "what was given out is on the schedule");
    }
}

impl Backlog {
    pub(super) fn begin(&mut self, view: View) {
        let mut backlogs = BTreeMap::<Party, Streams>::new();
        for (&stream, inbox) in view.state.inbox.iter().filter(|(_, inbox)| !inbox.is_empty()) {
            backlogs.entry(stream.party).or_default().push((stream, inbox.first()..inbox.end()));
        }
        for (party, mut backlog) in backlogs {
            self.set_timeless_aside(view, party, &mut backlog);
            self.take_backlog(party, backlog);
        }
        // Provisional turns hold their actors, so their messages cannot wait.
        for party in view.state.provisionals.keys().map(|id| id.stream.party).collect::<Vec<_>>() {
            self.resume(view, party, |_| true, usize::MAX);
        }
        let stopping = self.unresumed.iter().map(|(&party, it)| (party, it.senders(view.state, true)));
        for (party, senders) in stopping.filter(|(_, senders)| !senders.is_empty()).collect::<Vec<_>>() {
            senders.into_iter().for_each(|sender| self.resume_for(view, party, sender));
            self.resume(view, party, Track::is_safety, usize::MAX);
        }
    }

    fn take_backlog(&mut self, party: Party, backlog: Streams) {
        let unresumed = self.unresumed.entry(party).or_default();
        unresumed.streams.extend(backlog);
        unresumed.senders = None;
    }

    /// False if it has left some for the next step.
    pub(super) fn resume_slice(&mut self, view: View) -> bool {
        let mut left = SLICE;
        while let Some((&party, _)) = self.unresumed.first_key_value() {
            if left == 0 {
                return false;
            }
            left = self.resume(view, party, |_| true, left);
        }
        true
    }

    /// Call it before taking on a message from this sender.
    pub(super) fn resume_for(&mut self, view: View, party: Party, sender: u32) {
        let Some(unresumed) = self.unresumed.get_mut(&party) else { return };
        let senders = unresumed.senders.take().unwrap_or_else(|| unresumed.senders(view.state, false));
        if unresumed.senders.insert(senders).contains(&sender) {
            self.resume(view, party, |_| true, usize::MAX);
        }
    }

    /// Takes on the messages of some tracks in order of arrival. Gives what is left of its allowance of slots.
    fn resume(&mut self, view: View, party: Party, wanted: impl Fn(Track) -> bool, mut left: usize) -> usize {
        let Some(mut unresumed) = self.unresumed.remove(&party) else { return left };
        while left > 0 {
            let inbox = &view.state.inbox;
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
            self.resumed.push_back(id);
        }
        if !unresumed.streams.is_empty() {
            self.unresumed.insert(party, unresumed);
        }
        left
    }
}
