//! A new leader puts its predecessor's backlog on its own schedule, a slice at a time.
//!
//! Fifty thousand messages take tens of milliseconds, and the stop that caused the takeover cannot wait for
//! that. Order only binds messages from one sender to one actor, so a new message needs only those.
//!
//! # Why it is safe
//!
//! Each message that waits in the log is given out, and none before an earlier one of its sender to its actor. One
//! that is given out twice is scheduled once. A new message is taken only once all such earlier ones have been given
//! out, or, if it is a safety message, fenced off. A message with a provisional turn has no earlier one that waits.

mod channels;
mod timeless;

use std::{collections::BTreeMap, ops::Range};

use self::channels::Channels;
use super::{context::View, schedule::Loan};
use crate::{
    meter::Slice,
    state::State,
    stream::{Message, MessageId, Party, Slot, StreamKey, Track},
};

/// Slots that a new leader gives out at once, and that one step gives out ahead of their turn.
const AT_ONCE: usize = 512;
const OUT_OF_TURN: usize = 2048;
/// What reading a slot takes. It leaves half of a step to those that are given out.
const READ_COST: usize = 2;
/// Passing this many outcomes costs about as much as one.
const DONE_PER_SLOT: usize = 64;

type Streams = Vec<(StreamKey, Range<u64>)>;

/// What one party has in the inbox and not yet on the schedule.
#[derive(Debug, Default)]
struct Unresumed {
    streams: Streams,
    channels: Channels,
}

#[derive(Debug, Default)]
pub(super) struct Backlog {
    unresumed: BTreeMap<Party, Unresumed>,
    timeless: BTreeMap<Party, timeless::Inquiry>,
    /// Once the members have answered: the shard's clocks as they would have run on, if any could say.
    old_time: Option<Option<crate::net::frame::Stamp>>,
    /// How many more this step may give out ahead of their turn.
    spare: usize,
    /// The last that was given out in its turn, if it has had to wait for a loan, and what is left of that.
    pub lender: Option<(MessageId, Option<Loan>)>,
}

impl Backlog {
    /// Whether all has been given out, apart from what waits for word of the time.
    pub(super) fn is_empty(&self) -> bool {
        self.unresumed.is_empty()
    }

    /// Whether this party's ordinary messages can be looked at in this step.
    pub(super) fn is_ready_for(&self, party: Party) -> bool {
        let is_ready = |it: &Unresumed| it.channels.unread() == 0 && self.spare >= channels::LENGTH_MAX;
        self.unresumed.get(&party).is_none_or(is_ready)
    }

    /// Gives out what cannot wait: the messages whose provisional turns hold their actors, and safety messages.
    pub(super) fn begin(&mut self, view: View) -> Vec<MessageId> {
        let mut backlogs = BTreeMap::<Party, Streams>::new();
        for (&stream, inbox) in view.state.inbox.iter().filter(|(_, inbox)| !inbox.is_empty()) {
            backlogs.entry(stream.party).or_default().push((stream, inbox.first()..inbox.end()));
        }
        for (party, mut backlog) in backlogs {
            self.set_timeless_aside(view, party, &mut backlog);
            self.take_backlog(party, backlog);
        }
        self.begin_step(view);
        let provisional: Vec<_> = view.state.provisionals.keys().copied().collect();
        let mut urgent = Vec::new();
        // The rest of their groups should not wait for other parties' backlogs.
        for id in &provisional {
            let rest = std::iter::from_fn(|| self.next_of(view, id.stream.party, |it| !it.is_safety()));
            urgent.extend(rest.take(AT_ONCE - urgent.len()));
        }
        urgent.extend(provisional);
        for party in self.unresumed.keys().copied().collect::<Vec<_>>() {
            urgent.extend(std::iter::from_fn(|| self.next_of(view, party, Track::is_safety)));
        }
        urgent.sort_by_key(|id| arrival(view.state, id.stream, id.seq));
        urgent
    }

    fn take_backlog(&mut self, party: Party, backlog: Streams) {
        let unresumed = self.unresumed.entry(party).or_default();
        unresumed.channels.add(&backlog);
        unresumed.streams.extend(backlog);
    }

    /// Reads on, the shortest backlogs first, so that a party waits for no longer one.
    pub(super) fn begin_step(&mut self, view: View) {
        self.spare = OUT_OF_TURN;
        let all = self.unresumed.values_mut().map(|it| &mut it.channels);
        let mut unread: Vec<_> = all.filter(|it| it.unread() > 0).collect();
        unread.sort_by_key(|it| it.unread());
        unread
            .into_iter()
            .fold(Slice::begin().room(READ_COST), |left, channels| channels.read(view.state, left));
    }

    /// The next message in its turn. It may have ended, or have been given out before.
    pub(super) fn next(&mut self, view: View) -> Option<MessageId> {
        loop {
            let party = *self.unresumed.first_key_value()?.0;
            if let Some(id) = self.next_of(view, party, |_| true) {
                return Some(id);
            }
        }
    }

    /// Gives out the ordinary messages that this arrival must follow. `None` if they are too many, or not yet known.
    pub(super) fn ahead_of(
        &mut self,
        party: Party,
        message: &Message,
        arrival: u64,
    ) -> Option<Vec<MessageId>> {
        let Some(unresumed) = self.unresumed.get_mut(&party) else { return Some(Vec::new()) };
        unresumed.channels.take(message, arrival, self.spare).inspect(|ahead| self.spare -= ahead.len())
    }

    /// Gives out the messages of some tracks in order of arrival.
    fn next_of(&mut self, view: View, party: Party, wanted: impl Fn(Track) -> bool) -> Option<MessageId> {
        let streams = &mut self.unresumed.get_mut(&party)?.streams;
        streams.retain(|(_, range)| !range.is_empty());
        if streams.is_empty() {
            self.unresumed.remove(&party);
            return None;
        }
        let wanted = streams.iter_mut().filter(|(stream, _)| wanted(stream.track));
        let (stream, range) =
            wanted.min_by_key(|(stream, range)| arrival(view.state, *stream, range.start))?;
        let id = MessageId { stream: *stream, seq: range.start };
        // It goes on to the next that waits, or else some way towards that.
        let later = view.state.inbox.get(stream).into_iter().flat_map(|it| it.range(id.seq + 1..range.end));
        let next = later.enumerate().find(|(passed, (_, slot))| !slot.is_done() || *passed == DONE_PER_SLOT);
        range.start = next.map_or(range.end, |(_, (seq, _))| seq);
        Some(id)
    }
}

/// Zero if it does not wait.
fn arrival(state: &State, stream: StreamKey, seq: u64) -> u64 {
    match state.inbox.item(stream, seq) {
        Some(Slot::Pending { arrival, .. }) => *arrival,
        _ => 0,
    }
}
