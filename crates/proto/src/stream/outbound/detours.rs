//! Keeps a client's senders from queueing behind each other. Send order holds across streams.
//!
//! A sender that finds another's backlog on its usual track takes a detour for itself. Tracks are few, so the last
//! detour is shared, and takes from each sender that has no backlog of its own whatever can leave at once.

use rustc_hash::FxHashMap;

use super::Outbound;
use crate::stream::{Message, StreamKey, Track, outflow::Outflow};

/// The shared detour takes anything while it holds less than this part of its window, and so has no queue.
const SHARED_FREELY_ONE_IN: usize = 2;
/// The rest of the window is for senders that have fewer messages and bytes unanswered there than this.
const SHARED_MESSAGES_MAX: usize = 64;
const SHARED_BYTES_MAX: usize = 128 << 10;

/// Whose messages are unanswered on a stream. It is kept only for streams that have been slow, and their detours.
#[derive(Default)]
pub(super) struct Occupants {
    /// Each sender's latest message below `indexed`.
    latest: FxHashMap<u32, u64>,
    indexed: u64,
    /// Those below this have been taken out.
    answered: u64,
}

#[derive(Clone, Copy, Default)]
struct Occupancy {
    has_own: bool,
    has_others: bool,
}

impl Outbound {
    #[inline]
    pub(in crate::stream) fn clear_stream(&mut self, usual: StreamKey, message: &Message) -> StreamKey {
        if self.leader.is_some() {
            return usual;
        }
        self.has_many_senders |= *self.first_sender.get_or_insert(message.sender) != message.sender;
        let has_choice = self.has_many_senders && !usual.track.is_safety();
        if has_choice && (self.occupants.contains_key(&usual) || self.is_slow(usual)) {
            self.choose_stream(usual, message.sender, message.payload.len())
        } else {
            usual
        }
    }

    /// Whether this sender's next message is sure to stay on its usual stream.
    #[inline]
    pub(super) fn needs_no_detour(&self, usual: StreamKey, sender: u32) -> bool {
        match self.has_many_senders {
            true => !self.occupants.contains_key(&usual) && !self.is_slow(usual),
            false => self.first_sender == Some(sender),
        }
    }

    fn choose_stream(&mut self, usual: StreamKey, sender: u32, bytes: usize) -> StreamKey {
        let streams = usual.track.with_detours().map(|track| StreamKey { track, ..usual });
        let all = streams.map(|stream| (stream, self.occupancy(stream, sender), self.is_slow(stream)));
        if all.iter().all(|(.., is_slow)| !is_slow)
            && all[1..].iter().all(|(_, it, _)| !it.has_own && !it.has_others)
        {
            streams.iter().for_each(|stream| _ = self.occupants.remove(stream));
            return usual;
        }
        let [(_, on_usual, is_slow), ref private @ .., (shared, on_shared, _)] = all;
        // Elsewhere its message would wait for its own backlog, and hold up those behind it.
        if let Some(&(own, ..)) = private.iter().find(|(_, it, is_slow)| it.has_own && *is_slow) {
            return own;
        } else if !is_slow || !on_usual.has_others {
            return usual;
        }
        let free = private.iter().filter(|(_, it, _)| !it.has_others).min_by_key(|(_, it, _)| !it.has_own);
        let is_idle = all[..all.len() - 1].iter().all(|(_, it, _)| !it.has_own)
            && !(on_shared.has_own && self.has_had_share(shared, sender));
        free.map_or(if is_idle && bytes <= SHARED_BYTES_MAX { shared } else { usual }, |&(stream, ..)| stream)
    }

    fn has_had_share(&self, shared: StreamKey, sender: u32) -> bool {
        let is_filling =
            |flow: &&Outflow| flow.bytes() >= shared.track.window(self.me) / SHARED_FREELY_ONE_IN;
        let Some(flow) = self.flows.get(&shared).filter(is_filling) else { return false };
        let waiting = (flow.unanswered..flow.end()).filter_map(|seq| flow.flight(seq));
        let own = waiting.filter(|it| it.message.sender == sender).map(|it| it.message.payload.len());
        let (count, bytes) = own.fold((0, 0), |(count, sum), bytes| (count + 1, sum + bytes));
        count >= SHARED_MESSAGES_MAX || bytes >= SHARED_BYTES_MAX
    }

    /// Whether a new message would wait long there, also if only because the first waits for another stream.
    fn is_slow(&self, stream: StreamKey) -> bool {
        let Some(flow) = self.flows.get(&stream) else { return false };
        let holds_up = |&(track, seq): &(Track, u64)| {
            self.flows
                .get(&StreamKey { track, ..stream })
                .is_some_and(|it| it.unanswered <= seq && it.is_slow())
        };
        flow.is_slow() || flow.flight(flow.unanswered).is_some_and(|first| first.after.iter().any(holds_up))
    }

    fn occupancy(&mut self, stream: StreamKey, sender: u32) -> Occupancy {
        let Some(flow) = self.flows.get(&stream) else { return Occupancy::default() };
        let Occupants { latest, indexed, answered } = self.occupants.entry(stream).or_default();
        let fresh = std::mem::replace(indexed, flow.end()).max(flow.unanswered)..flow.end();
        latest.extend(fresh.filter_map(|seq| Some((flow.flight(seq)?.message.sender, seq))));
        if std::mem::replace(answered, flow.unanswered) < flow.unanswered {
            latest.retain(|_, seq| *seq >= flow.unanswered);
        }
        let has_own = latest.contains_key(&sender);
        Occupancy { has_own, has_others: latest.len() > usize::from(has_own) }
    }
}
