//! Plain messages, which run in the next batch and are logged only as delivered.
//!
//! A message is plain if it is small, in no group, named by no rule, and waits for nothing but the tick or the batch
//! that is out. It has passed the test of admission, but has no row in the inbox and no item on the schedule.
//!
//! # Why it is safe
//!
//! Nothing is logged or said of a plain message until its turn is. So a leader that ends before then has only lost a
//! frame, which its sender repeats.
//!
//! They run in the order of their arrival, behind all items that are ready. Either all the plain turns of a job count
//! in one entry, which also moves each stream's end past them, or all plain messages are admitted, in that order.
//! Those in a job are then running items, as if they had never been plain.
//!
//! They are admitted as soon as one has to wait for its actor, fails, is undone or is slow, and before any later
//! arrival is accepted, or refused on one of their streams. Only a stop of another sender and for another actor passes
//! them, as it could have on its way. So a stop finds its sender's earlier messages on the schedule, and no fence ever
//! covers a plain one. One that has expired is left unrun by its job, and so admitted too.

use std::{ops::Range, sync::Arc};

use rustc_hash::FxHashSet;

use super::{
    BATCH_TURNS_MAX, Executor,
    jobs::{Class, Running},
};
use crate::{
    Instant, Moment, Span, UpperTime,
    leader::schedule::{Cost, Schedule},
    stream::{INLINE_BYTES_MAX, Inbound, MESSAGE_OVERHEAD, Message, MessageId, Party, Status, StreamKey},
    wire::IdHash,
};

/// Their turns are numbered from here, above all arrivals and below all other work.
const NUMBERS: Range<u64> = 1 << 62..1 << 63;
/// To admit more at once would hold up a stop.
const BYTES_MAX: usize = 128 << 10;

#[derive(Debug)]
pub(in crate::leader) struct PlainMessage {
    pub id: MessageId,
    pub inbound: Arc<Inbound>,
    pub cost: Cost,
    /// Of its worker's time.
    pub takes: Span,
    /// When its turn started and ended, once that is being logged.
    pub ran: Option<(Moment, Moment)>,
}

/// Neighbours in a stream that share one outcome.
pub(in crate::leader) struct PlainRun {
    pub stream: StreamKey,
    pub range: Range<u64>,
    pub status: Status,
    /// The earliest of their deadlines.
    pub expires: UpperTime,
}

#[derive(Debug, Default)]
pub(in crate::leader) struct Plain {
    /// In the order of their arrival.
    messages: Vec<PlainMessage>,
    takes: Span,
    bytes: usize,
    /// Of those that have one.
    ids: FxHashSet<IdHash>,
    /// The job that has plain turns, and how many of the messages are among those.
    job: Option<u64>,
    started: usize,
    /// The jobs whose messages were admitted while they were out, each with the first one's number.
    admitted: Vec<(u64, u64)>,
}

/// The place of a turn's message, if that was plain when its job began.
#[inline]
pub(super) fn place_of(number: u64) -> Option<usize> {
    NUMBERS.contains(&number).then(|| (number - NUMBERS.start) as usize)
}

/// Gives such a turn the number of its item.
pub(super) fn renumber(number: &mut u64, first: u64) {
    *number = place_of(*number).map_or(*number, |at| first + at as u64);
}

impl Plain {
    #[inline]
    pub(in crate::leader) fn is_empty(&self) -> bool {
        self.messages.is_empty() && self.job.is_none()
    }

    /// Of their worker's time, by those that wait.
    pub(in crate::leader) fn takes(&self) -> Span {
        self.takes
    }

    /// Whether the next batch can have this message too, and `memory` all of them.
    #[inline]
    pub(in crate::leader) fn has_room_for(&self, message: &Message, memory: usize) -> bool {
        self.waiting().len() < BATCH_TURNS_MAX && self.bytes + message.bytes() <= BYTES_MAX.min(memory)
    }

    /// Whether some small message would find no room in the next batch.
    #[inline]
    pub(in crate::leader) fn is_full(&self) -> bool {
        self.waiting().len() >= BATCH_TURNS_MAX
            || self.bytes + INLINE_BYTES_MAX + MESSAGE_OVERHEAD > BYTES_MAX
    }

    /// Whether any is from this party, or for this actor.
    pub(in crate::leader) fn concerns(&self, party: Party, slot: u32) -> bool {
        self.messages.iter().any(|it| it.id.stream.party == party || it.inbound.message.target == slot)
    }

    pub(in crate::leader) fn bytes(&self) -> usize {
        self.bytes
    }

    #[inline]
    pub(in crate::leader) fn add(&mut self, message: PlainMessage) {
        self.takes += message.takes;
        self.bytes += message.inbound.message.bytes();
        if let Some(id) = &message.inbound.message.send_id {
            self.ids.insert(id.name);
        }
        self.messages.push(message);
    }

    pub(in crate::leader) fn ids(&self) -> &FxHashSet<IdHash> {
        &self.ids
    }

    /// The number after this stream's last, if it has any here.
    pub(in crate::leader) fn end_of(&self, stream: StreamKey) -> Option<u64> {
        self.messages.iter().rfind(|it| it.id.stream == stream).map(|it| it.id.seq + 1)
    }

    /// Those that are in a job.
    #[inline]
    pub(in crate::leader) fn started(&self) -> &[PlainMessage] {
        &self.messages[..self.started]
    }

    #[inline]
    pub(super) fn waiting(&self) -> &[PlainMessage] {
        &self.messages[self.started..]
    }

    /// The first that waits.
    #[inline]
    pub(in crate::leader) fn next(&self) -> Option<&PlainMessage> {
        self.messages.get(self.started)
    }

    /// A plain turn joins this job, a timer's or a message's.
    #[inline]
    pub(super) fn join(&mut self, job: u64) {
        self.job = Some(job);
    }

    /// The first that waits has joined. Gives its turn's number.
    #[inline]
    pub(super) fn start_next(&mut self) -> u64 {
        let at = self.started;
        (self.started, self.takes) = (at + 1, self.takes - self.messages[at].takes);
        NUMBERS.start + at as u64
    }

    pub(in crate::leader) fn is_in(&self, job: u64) -> bool {
        self.job == Some(job)
    }

    #[inline]
    pub(super) fn note_turn(&mut self, at: usize, ran: (Moment, Moment)) -> &PlainMessage {
        self.messages[at].ran = Some(ran);
        &self.messages[at]
    }

    /// Call it once all their turns count.
    pub(in crate::leader) fn runs(&self) -> impl Iterator<Item = PlainRun> {
        let alone = |it: &PlainMessage| {
            let (MessageId { stream, seq }, (started, ended)) = (it.id, it.ran.expect("its turn counts"));
            let status = Status::Delivered { from: started.upper, until: ended.lower };
            PlainRun { stream, range: seq..seq + 1, status, expires: it.inbound.message.expires() }
        };
        let mut all = self.started().iter().map(alone).peekable();
        std::iter::from_fn(move || {
            let mut run = all.next()?;
            while let Some(next) = all.next_if(|it| it.stream == run.stream && run.status.absorb(&it.status))
            {
                (run.range.end, run.expires) = (next.range.end, run.expires.min(next.expires));
            }
            Some(run)
        })
    }

    /// Those in the job have been logged as delivered.
    pub(in crate::leader) fn drop_started(&mut self) {
        if !self.ids.is_empty() {
            let ids =
                self.messages[..self.started].iter().filter_map(|it| it.inbound.message.send_id.as_ref());
            ids.for_each(|id| _ = self.ids.remove(&id.name));
        }
        self.bytes -= self.messages.drain(..self.started).map(|it| it.inbound.message.bytes()).sum::<usize>();
        (self.job, self.started) = (None, 0);
    }

    /// For a job that has ended: the number of its first plain message, if they have been admitted.
    pub(super) fn take_first_number(&mut self, job: u64) -> Option<u64> {
        let at = self.admitted.iter().position(|&(own, _)| own == job)?;
        Some(self.admitted.swap_remove(at).1)
    }
}

impl Executor {
    /// Gives all plain messages. Those in a job must be admitted under the numbers from `first` on.
    pub(in crate::leader) fn end_plain(&mut self, first: u64) -> Vec<PlainMessage> {
        let Plain { messages, job, mut admitted, .. } = std::mem::take(&mut self.plain);
        let running = self.jobs.iter_mut().filter(|it| Some(it.number) == job);
        running.flat_map(|it| &mut it.items).for_each(|item| renumber(item, first));
        admitted.extend(job.zip(Some(first)));
        self.plain.admitted = admitted;
        messages
    }

    /// From when the job counts as slow that has plain turns, or that they wait for. It is neither overdue nor in the
    /// way before then.
    #[inline]
    pub(in crate::leader) fn plain_until(&self) -> Instant {
        let is_ahead =
            |job: &Running| self.plain.next().is_some() && job.class == Class::Short && !job.is_overdue();
        let job = self.jobs.iter().find(|job| self.plain.is_in(job.number) || is_ahead(job));
        job.map_or(Instant::NEVER, |job| job.started + job.overrun.allowed())
    }

    pub(super) fn check_plain(&self, schedule: &Schedule) {
        let is_out = self.jobs.iter().any(|job| self.plain.is_in(job.number));
        let has_running = self.plain.started > 0 || schedule.plain_timers.has_running();
        assert!(is_out || !has_running, "a plain turn has outlasted its job");
    }
}
