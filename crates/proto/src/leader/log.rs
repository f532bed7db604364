//! How changes become entries. A change is applied at once, and waits in the open entry for company.
//!
//! # Why it is safe
//!
//! Only a [`LogWriter`] changes a leader's [`State`], and it adds each change to the open entry as it applies it. So
//! the state is always the log followed by the open entry, which is what a follower gets by applying them.
//!
//! It calls nobody. What a change means for the other components is queued as an [`Event`], and what may be said of it
//! is queued until its entry is committed.
//!
//! What rules remember of a turn must count together with it. So whoever appends a delivered turn has the events
//! handled before the entry can be sealed.

mod open_entry;

use std::{collections::VecDeque, ops::Range};

use self::open_entry::OpenEntry;
use super::{commits::AfterCommit, link_share::FOLLOWERS, staged::PIECE_BYTES};
use crate::{
    Instant, Job, Lane, Moment, Pool, UpperTime,
    cache::fetch_after,
    codec,
    invariants::Check,
    net::{SendBy, Step, frame::Frame},
    replication::Replica,
    state::{Event, Events, FragmentQueue, Op, State, StreamChange},
    stream::{MessageId, Party, Slot, StreamKey},
};

/// An entry is sealed before it would pass this size.
const ENTRY_BYTES_MAX: usize = 60 << 10;
/// Larger changes are logged in pieces, so that a stop can pass between them.
pub(super) const UNIT_BYTES_MAX: usize = 40 << 10;
/// Nothing waits in the open entry for more ticks than this.
const LINGER_TICKS_MAX: i64 = 3;
/// With more parties than this waiting in one tick, the rest share its entry.
const WAITING_MAX: usize = 16;

/// What a [`LogWriter`] keeps from one step to the next. Each term has a new one.
#[derive(Debug)]
pub(crate) struct LogTail {
    pool: Pool,
    open: OpenEntry,
    seal_by: SendBy,
    /// When the first job of stops began since the last seal.
    stops_began: Option<Instant>,
    events: Vec<Event>,
    /// With the entry that each waits for, in order.
    after_commit: VecDeque<(u64, AfterCommit)>,
    /// The most urgent lane among the entries sealed since the shard last asked.
    sealed: Option<Lane>,
    sealed_until: u64,
    /// The last that it has logged.
    era: u64,
    /// What the entries sealed since the shard last asked will take of the link.
    sealed_bytes: usize,
    draining: bool,
    /// Those whose answers are not batched, and until when.
    waiting: Vec<(Party, crate::Instant)>,
    /// The messages that they wait for, however long those take: the end of them in each stream.
    urged: Vec<MessageId>,
}

/// A leader's log and state, at one moment.
pub(crate) struct LogWriter<'a> {
    tail: &'a mut LogTail,
    state: &'a mut State,
    replica: &'a mut Replica,
    step: Step,
    now: Moment,
    /// The node's. It is logged ahead of the next change, so that what follows from that carries it after any restart.
    pub(super) era: u64,
}

impl LogTail {
    pub(crate) fn new(pool: Pool) -> Self {
        Self {
            pool,
            open: OpenEntry::default(),
            seal_by: SendBy::NONE,
            stops_began: None,
            events: Vec::new(),
            after_commit: VecDeque::new(),
            sealed: None,
            sealed_until: 0,
            era: 0,
            sealed_bytes: 0,
            draining: false,
            waiting: Vec::new(),
            urged: Vec::new(),
        }
    }

    pub(crate) fn writer<'a>(
        &'a mut self,
        state: &'a mut State,
        replica: &'a mut Replica,
        step: Step,
        now: Moment,
        era: u64,
    ) -> LogWriter<'a> {
        LogWriter { tail: self, state, replica, step, now, era }
    }

    /// Whether the state has changes that are not in the log yet.
    pub(crate) fn has_open_entry(&self) -> bool {
        !self.open.is_empty()
    }

    /// How many things wait for a commit.
    pub(crate) fn awaiting(&self) -> usize {
        self.after_commit.len()
    }

    /// Whether the first of those need wait no longer.
    pub(crate) fn has_committed_action(&self, replica: &Replica) -> bool {
        self.after_commit.front().is_some_and(|(index, _)| *index <= replica.committed())
    }

    /// When the open entry must be sealed.
    pub(crate) fn due(&self) -> SendBy {
        self.seal_by
    }

    pub(crate) fn sealed(&self) -> Option<Lane> {
        self.sealed
    }

    pub(crate) fn take_sealed(&mut self) -> Option<Lane> {
        self.sealed.take()
    }

    /// The last entry that it sealed. Later changes are in the state, but not in the log.
    pub(crate) fn sealed_until(&self) -> u64 {
        self.sealed_until
    }

    /// A hand-over is near, so nothing new is begun but safety work.
    pub(crate) fn set_draining(&mut self, draining: bool) {
        self.draining = draining;
    }

    pub(crate) fn is_draining(&self) -> bool {
        self.draining
    }

    /// How much of the allowance for uncommitted bytes is used, in percent. A stop commits only after them.
    pub(super) fn uncommitted_share(&self, replica: &Replica) -> usize {
        let bytes = uncommitted_bytes(replica) * 100;
        if self.pool == Pool::Equipment { bytes / (256 << 10) } else { bytes / (4 << 20) }
    }

    /// Whether work that may fill this much of the allowance can add to the log.
    pub(super) fn has_share(&self, replica: &Replica, percent: usize) -> bool {
        !self.draining && self.uncommitted_share(replica) < percent
    }

    /// The index of the entry that holds the latest change.
    pub(super) fn last_change(&self, replica: &Replica) -> u64 {
        replica.log().last().index + u64::from(self.has_open_entry())
    }

    /// Between steps.
    pub(crate) fn check_invariants(&self, check: Check, replica: &Replica) {
        assert!(self.events.is_empty(), "events were left unhandled: {:?}", self.events);
        assert!(self.sealed_until <= replica.log().last().index);
        assert!(!self.has_open_entry() || self.seal_by.at != Instant::NEVER, "nothing will seal it");
        let awaited = || self.after_commit.iter().map(|(index, _)| *index);
        if check.scans(self.after_commit.len()) {
            assert!(awaited().is_sorted() && awaited().all(|index| index <= self.last_change(replica)));
        }
    }
}

pub(super) fn uncommitted_bytes(replica: &Replica) -> usize {
    replica.log().bytes_after(replica.committed())
}

impl LogWriter<'_> {
    pub(crate) fn state(&self) -> &State {
        self.state
    }

    /// Whether there are events or sealed bytes to take.
    #[inline]
    pub(super) fn has_news(&self) -> bool {
        !self.tail.events.is_empty() || self.tail.sealed_bytes > 0
    }

    pub(super) fn take_sealed_bytes(&mut self) -> usize {
        std::mem::take(&mut self.tail.sealed_bytes)
    }

    /// The events so far. Those that handling them causes are queued afresh.
    pub(super) fn take_events(&mut self) -> Vec<Event> {
        std::mem::take(&mut self.tail.events)
    }

    /// Saves the next events an allocation.
    pub(super) fn reuse(&mut self, handled: Vec<Event>) {
        debug_assert!(handled.is_empty() && self.tail.events.is_empty());
        self.tail.events = handled;
    }

    /// The next thing that has waited for a commit, and need wait no longer.
    pub(super) fn poll_committed(&mut self) -> Option<AfterCommit> {
        let committed = self.committed();
        self.tail.after_commit.pop_front_if(|(index, _)| *index <= committed).map(|(_, action)| action)
    }

    pub(crate) fn replica(&self) -> &Replica {
        self.replica
    }

    pub(crate) fn now(&self) -> Moment {
        self.now
    }

    pub(crate) fn step(&self) -> Step {
        self.step
    }

    /// The index that the open entry will have.
    pub(super) fn index(&self) -> u64 {
        self.replica.log().last().index + 1
    }

    /// The index of the entry that holds the latest change.
    pub(super) fn last_change(&self) -> u64 {
        self.tail.last_change(self.replica)
    }

    pub(super) fn committed(&self) -> u64 {
        self.replica.committed()
    }

    pub(crate) fn open_bytes(&self) -> usize {
        self.tail.open.bytes()
    }

    pub(super) fn uncommitted_bytes(&self) -> usize {
        uncommitted_bytes(self.replica)
    }

    pub(super) fn uncommitted_share(&self) -> usize {
        self.tail.uncommitted_share(self.replica)
    }

    pub(super) fn has_share(&self, percent: usize) -> bool {
        self.tail.has_share(self.replica, percent)
    }

    /// The cells that have come due. Their alarms are each replica's own, so this logs nothing.
    pub(super) fn take_due_cells(&mut self) -> Vec<crate::rules::CellKey> {
        self.state.cells.take_due(self.now.upper)
    }

    pub(super) fn set_cell_aside(&mut self, key: crate::rules::CellKey) {
        self.state.cells.set_aside(key);
    }

    /// Nor does this.
    pub(super) fn doubt_cells(&mut self) {
        self.state.doubt_cells();
    }

    pub(super) fn is_draining(&self) -> bool {
        self.tail.draining
    }

    /// Logs a change that stands alone.
    pub(crate) fn record(&mut self, op: Op) {
        self.make_room(op.bytes());
        self.append(op);
    }

    /// Call this before changes that must be in one entry.
    pub(super) fn make_room(&mut self, bytes: usize) {
        if self.tail.open.bytes() + bytes > ENTRY_BYTES_MAX {
            self.seal_early();
        }
    }

    /// Likewise for changes that decide these messages, which the open entry then need not carry.
    pub(super) fn make_room_deciding(&mut self, bytes: usize, decided: impl Iterator<Item = MessageId>) {
        let (index, inbox) = (self.index(), &self.state.inbox);
        let carried = |id: MessageId| match inbox.item(id.stream, id.seq)? {
            Slot::Pending { inbound, index: admitted, .. } if *admitted == index => {
                // A larger one came in pieces.
                Some(inbound.message.bytes()).filter(|bytes| bytes + Op::OVERHEAD <= UNIT_BYTES_MAX)
            }
            _ => None,
        };
        // One byte stands in for each.
        let saved: usize = decided.filter_map(carried).map(|bytes| bytes - 1).sum();
        if self.tail.open.bytes() + bytes <= ENTRY_BYTES_MAX + saved {
            self.tail.open.save_bytes(saved);
        } else {
            self.make_room(bytes);
        }
    }

    /// Applies a change and adds it to the open entry.
    pub(crate) fn append(&mut self, op: Op) {
        if self.era > self.tail.era {
            self.append_era();
        }
        let (index, step, tail) = (self.index(), self.step, &mut *self.tail);
        self.state.changed_at = self.now.upper;
        tail.open.push(&op, self.state);
        if let Err(error) = self.state.consume(index, op, &mut Events(Some(&mut tail.events))) {
            panic!("a leader's own change does not apply: {error}");
        }
        tail.seal_by = tail.seal_by.sooner(step.within(step.tick * LINGER_TICKS_MAX));
    }

    #[cold]
    fn append_era(&mut self) {
        self.tail.era = self.era;
        self.append(Op::Stream(StreamChange::Era(self.era)));
    }

    /// Logs changes of any size at once, to count together with up to `to_follow` bytes that they cause.
    pub(super) fn append_together(&mut self, ops: Vec<Op>, to_follow: usize) {
        self.fit_together(ops, to_follow).into_iter().for_each(|op| self.append(op));
    }

    /// Makes room for that, and gives what is then to be appended.
    pub(super) fn fit_together(&mut self, ops: Vec<Op>, to_follow: usize) -> Vec<Op> {
        let whole = ops.iter().map(Op::bytes).sum::<usize>() + to_follow;
        if whole <= ENTRY_BYTES_MAX {
            self.make_room(whole);
            return ops;
        }
        let mut bytes = Vec::new();
        codec::append(&ops, &mut bytes);
        for piece in bytes.chunks(PIECE_BYTES) {
            self.record(Op::Piece { queue: FragmentQueue::AtOnce, bytes: piece.into() });
        }
        self.make_room(Op::OVERHEAD + to_follow);
        vec![Op::Assemble { queue: FragmentQueue::AtOnce, whole: None }]
    }

    pub(super) fn seal_by(&mut self, send_by: SendBy) {
        self.tail.seal_by = self.tail.seal_by.sooner(send_by);
    }

    /// A stop that is logged without its turn would be accepted, and then missed if the leader changed in between.
    pub(super) fn await_stops(&mut self) {
        self.tail.stops_began.get_or_insert(self.step.now);
    }

    pub(super) fn seal_if_due(&mut self) {
        if self.tail.stops_began == Some(self.step.now) && self.tail.seal_by.lane == Lane::Safety {
            self.tail.seal_by.at = self.tail.seal_by.at.max(self.step.now + Job::BRIEF);
        } else if self.step.is_due(self.tail.seal_by) {
            self.seal();
        }
    }

    /// An entry that fills or falls due while the next batch is out would have to carry that batch's messages.
    pub(super) fn seal_before_next_batch(&mut self) {
        if self.tail.open.bytes() > ENTRY_BYTES_MAX / 4
            || self.tail.seal_by.wake() <= self.step.now + Job::BRIEF
        {
            self.seal();
        }
    }

    pub(super) fn seal_early(&mut self) {
        let seal_by = self.tail.seal_by;
        self.seal();
        // What asked for the seal may be about to follow.
        self.tail.seal_by = seal_by;
    }

    /// Hands the open entry to the replicas.
    pub(crate) fn seal(&mut self) {
        let (index, tail) = (self.index(), &mut *self.tail);
        let lane = std::mem::replace(&mut tail.seal_by, SendBy::NONE).lane;
        tail.stops_began = None;
        if tail.open.is_empty() {
            // What asks for this lane may be in an entry that has just been sealed for its size.
            tail.sealed = tail.sealed.map(|sealed| sealed.min(lane));
            return;
        }
        debug_assert!(!tail.events.iter().any(Event::is_delivery), "rules have yet to hear of a turn");
        let bytes = tail.open.seal(self.now, self.state);
        self.state.set_time(index, self.now);
        self.state.witness(index, &bytes);
        tail.sealed_bytes += bytes.len() * FOLLOWERS;
        self.replica.propose(bytes);
        tail.sealed_until = index;
        let lane = if tail.has_share(self.replica, 50) { lane } else { lane.min(Lane::Prompt) };
        tail.sealed = Some(tail.sealed.map_or(lane, |sealed| sealed.min(lane)));
    }

    /// Does this once every change so far is committed.
    pub(super) fn after_commit(&mut self, action: AfterCommit) {
        let (index, waiting) = (self.last_change(), &mut self.tail.after_commit);
        if !waiting.back_mut().is_some_and(|(at, last)| *at == index && last.absorb(&action)) {
            fetch_after(waiting.push_back_mut((index, action)), 4);
        }
    }

    /// Logs a change that does nothing, which a deposed leader cannot commit. So what is then left to
    /// [`after_commit`](Self::after_commit) is done only if this one still leads, and has missed nothing. It serves as
    /// the read index does in Raft.
    pub(super) fn confirm_leadership(&mut self) {
        self.record(Op::Nothing);
    }

    /// For a reply that a deposed leader might get wrong.
    pub(super) fn reply_when_committed(&mut self, reply: AfterCommit) {
        self.confirm_leadership();
        self.after_commit(reply);
    }

    pub(super) fn send_after_commit(&mut self, to: Party, frame: Frame) {
        self.after_commit(AfterCommit::Send { to, lane: Lane::Prompt, frame: Box::new(frame) });
    }

    /// A party has sent the messages before `end` unbatched. Their outcomes are not batched either, nor is whatever else
    /// it is told for a tick.
    pub(super) fn note_waiting(&mut self, end: MessageId) {
        let (now, party, urged) = (self.step.now, end.stream.party, &mut self.tail.urged);
        self.tail.waiting.retain(|&(other, until)| other != party && now < until);
        if self.tail.waiting.len() < WAITING_MAX {
            self.tail.waiting.push((party, now + self.step.tick));
            let earlier = urged.extract_if(.., |it| it.stream == end.stream).max();
            urged.drain(..urged.len().saturating_sub(WAITING_MAX - 1));
            urged.push(earlier.map_or(end, |earlier| earlier.max(end)));
        }
    }

    pub(super) fn is_urged(&self, id: MessageId) -> bool {
        self.tail.urged.iter().any(|end| end.stream == id.stream && id.seq < end.seq)
    }

    pub(super) fn is_waiting(&self, party: Party) -> bool {
        let mut recent = self.tail.waiting.iter().rev().take_while(|&&(_, until)| self.step.now < until);
        recent.any(|&(other, _)| other == party)
    }

    /// Has these messages' statuses reported, and their entry committed, in time for `needed`.
    pub(super) fn report(&mut self, stream: StreamKey, range: Range<u64>, needed: UpperTime) {
        let is_urged = self.is_urged(MessageId { stream, seq: range.start });
        let needed =
            if is_urged || self.is_waiting(stream.party) { needed.min(self.now.upper) } else { needed };
        self.seal_by(self.step.send_by(stream.track.priority(), needed - self.now.upper));
        self.after_commit(AfterCommit::Receipt { stream, range, needed });
    }

    /// What need wait no longer.
    pub(super) fn committed_actions(&self) -> impl Iterator<Item = &AfterCommit> {
        let committed = self.committed();
        self.tail.after_commit.iter().take_while(move |(at, _)| *at <= committed).map(|(_, action)| action)
    }

    /// What waits for the entries after `after`, up to `until`.
    pub(super) fn awaiting(&self, after: u64, until: u64) -> impl Iterator<Item = &AfterCommit> {
        let waiting = &self.tail.after_commit;
        let later = waiting.range(waiting.partition_point(|(at, _)| *at <= after)..);
        later.take_while(move |(at, _)| *at <= until).map(|(_, action)| action)
    }
}
