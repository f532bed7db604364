//! Serves the readers of a shard's [topics](crate::topics), as bulk.
//!
//! # Why it is safe
//!
//! Nothing of a reader is logged, and no turn waits for one. A reader is sent only what it has just asked for, so one
//! that hangs costs a page of memory until it is forgotten.
//!
//! All readers share one slice of work in each step, and a few in each tick. They take turns, and get only the room
//! that the send window leaves to bulk. While the node sheds load they get one slice in a tick.

use std::{collections::BTreeMap, ops::Range};

use super::{
    Shard,
    older_records::Older,
    record_pages::{Committed, Lack},
};
use crate::{
    Blob, ClientId, Instant, Peer, Priority, Role, Span, Term, codec,
    host::Host,
    inquiry::{Case, Finding, Freshness, Inquiry, PART_BYTES, Response, WAIT_MAX},
    job::{FileWork, Task},
    net::Rank,
    tables::journal::Journaled,
    topics::PageRequest,
};

/// Bytes that are sent. Those that are only looked at count for half.
const SLICE_BYTES: usize = 64 << 10;
const SLICES_PER_TICK: usize = 24;
/// What a page counts for, however small.
const PAGE_BYTES_MIN: usize = 2 << 10;
/// Further readers wait until some have gone.
const READERS_MAX: usize = 4096;
/// No page is made while those that readers may ask for again take this much.
const HELD_BYTES_MAX: usize = 64 << 20;
/// The most pages that are made on other threads at once.
const WORKING_MAX: usize = 2;
const FORGET_AFTER: Span = Span::secs(2);
/// How soon it looks again at a send window that was full.
const WINDOW_WAIT: Span = Span::millis(1);

#[derive(Debug)]
enum Stage {
    /// For a reader that wants the present, this entry must be committed first.
    Waiting {
        request: Box<PageRequest>,
        since: Instant,
        confirmed_by: Option<(Term, u64)>,
    },
    Working,
    /// With the bytes that are asked for and not sent.
    Ready(Blob, Range<usize>),
}

#[derive(Debug)]
struct Reader {
    attempt: u64,
    heard: Instant,
    /// How much of the page it takes before it asks again.
    window: usize,
    stage: Stage,
}

/// A client, and its reader.
type Key = (ClientId, u64);

#[derive(Debug, Default)]
pub(super) struct Readers {
    all: BTreeMap<Key, Reader>,
    /// Whose turn it is.
    next: Key,
    /// In this tick.
    spent: usize,
    /// When it goes on before the next tick.
    wake: Option<Instant>,
    /// Readers that wait are answered only if they asked before the last tick, so that records share pages.
    ticked: Instant,
}

impl Readers {
    pub(super) fn next_wake(&self) -> Instant {
        self.wake.unwrap_or(Instant::NEVER)
    }

    pub(super) fn is_empty(&self) -> bool {
        self.all.is_empty()
    }

    /// No page could be made for this request.
    pub(super) fn forget(&mut self, (client, attempt): Case) {
        self.all.retain(|key, reader| (key.0, reader.attempt) != (client, attempt));
    }

    /// Takes a page that another thread has made.
    pub(super) fn handle_page(&mut self, (client, attempt): Case, reply: Blob) {
        let mut own = self.all.range_mut((client, 0)..=(client, u64::MAX)).map(|(_, reader)| reader);
        if let Some(reader) = own.find(|reader| reader.attempt == attempt) {
            (reader.stage, self.wake) = (Stage::Ready(reply, 0..reader.window), Some(Instant::LONG_AGO));
        }
    }
}

impl Shard {
    pub(super) fn handle_page_request(
        &mut self,
        host: &mut Host,
        client: ClientId,
        inquiry: &Inquiry,
        request: &PageRequest,
    ) {
        let (now, key, &Inquiry { attempt, offset, freshness, .. }) =
            (host.net.now(), (client, request.reader), inquiry);
        let (window, count) = (usize::from(inquiry.parts) * PART_BYTES, self.readers.all.len());
        match self.readers.all.get_mut(&key) {
            Some(reader) if reader.attempt == attempt => {
                (reader.heard, reader.window) = (now, window);
                return match &mut reader.stage {
                    Stage::Ready(_, unsent) => {
                        (*unsent, self.readers.wake) = (offset..offset.saturating_add(window), Some(now))
                    }
                    Stage::Waiting { confirmed_by: Some(_), .. } => {}
                    _ => self.respond(host, (client, attempt), Response::Working),
                };
            }
            Some(reader) if reader.attempt > attempt || matches!(reader.stage, Stage::Working) => return,
            None if count == READERS_MAX => return,
            _ => {}
        }
        if offset > 0 || self.role() != Role::Leader && freshness != Freshness::Any {
            return;
        }
        let confirmed_by = (freshness == Freshness::Current).then(|| self.begin_confirming(host));
        let stage = Stage::Waiting { request: Box::new(request.clone()), since: now, confirmed_by };
        self.readers.all.insert(key, Reader { attempt, heard: now, window, stage });
        if !request.waits {
            self.readers.wake = Some(now);
        }
    }

    /// Call it in each step while there are any.
    pub(super) fn serve_readers(&mut self, host: &mut Host) {
        let (now, readers) = (host.net.now(), &mut self.readers);
        if host.net.step.on_tick {
            (readers.spent, readers.ticked) = (0, now);
            readers.all.retain(|_, it| now - it.heard < FORGET_AFTER || matches!(it.stage, Stage::Working));
        } else if now < readers.next_wake() {
            return;
        }
        let mut readers = Readers { wake: None, ..std::mem::take(readers) };
        let allowed =
            SLICE_BYTES * if host.net.shedder.acceptable() == Priority::Bulk { SLICES_PER_TICK } else { 1 };
        let (until, mut spare) = (allowed.min(readers.spent + SLICE_BYTES), Spare::beside(&readers));
        let in_turn = readers.all.range(readers.next..).chain(readers.all.range(..readers.next));
        'step: for key in in_turn.map(|(key, _)| *key).collect::<Vec<_>>() {
            let reader = readers.all.get_mut(&key).expect("it was just listed");
            while self.has_work_for(reader, (now, readers.ticked), &spare) {
                if readers.spent >= until || host.net.room(Peer::Client(key.0), Rank::Bulk) == 0 {
                    let wait = if readers.spent >= until { Span::ZERO } else { WINDOW_WAIT };
                    readers.wake = (readers.spent < allowed).then_some(now + wait);
                    break 'step;
                }
                readers.spent += self.work_for(host, key.0, reader, &mut spare);
                readers.next = (key.0, key.1.saturating_add(1));
            }
        }
        self.readers = readers;
    }

    fn committed_records(&self, is_current: bool) -> Committed<'_> {
        let topics = &self.state.added.topics;
        Committed { topics, end: topics.ring.end_as_of(self.replica.committed()), is_current, older: None }
    }

    fn may_take_thread(&self, request: &PageRequest) -> bool {
        request.wanted.latest_only
            || request.wanted.filter.since.is_some()
            || request.from.mark.next < self.state.added.topics.ring.start().next
    }

    fn has_work_for(&self, reader: &Reader, (now, ticked): (Instant, Instant), spare: &Spare) -> bool {
        match reader.stage {
            Stage::Waiting { ref request, .. }
                if spare.bytes == 0 || spare.threads == 0 && self.may_take_thread(request) =>
            {
                false
            }
            Stage::Waiting { confirmed_by: Some((term, index)), .. } => {
                self.role() == Role::Leader
                    && self.replica.term() == term
                    && index <= self.replica.committed()
            }
            Stage::Waiting { ref request, since, .. } => {
                !request.waits
                    || now - since >= WAIT_MAX
                    || since <= ticked && !self.committed_records(false).has_nothing_after(request.from)
            }
            Stage::Working => false,
            Stage::Ready(ref reply, ref unsent) => unsent.start < unsent.end.min(reply.len()),
        }
    }

    /// Makes a reader's page or sends a part of it, and gives what that counts for.
    fn work_for(&self, host: &mut Host, client: ClientId, reader: &mut Reader, spare: &mut Spare) -> usize {
        let (request, is_due, is_current) = match &mut reader.stage {
            Stage::Working => return 0,
            Stage::Ready(reply, unsent) => {
                let bytes = PART_BYTES.min(reply.len() - unsent.start);
                self.respond(host, (client, reader.attempt), Response::part(reply, unsent.start));
                host.net.pass(Peer::Client(client), bytes);
                unsent.start += bytes;
                return bytes;
            }
            Stage::Waiting { request, since, confirmed_by } => {
                let is_due = !request.waits || host.net.now() - *since >= WAIT_MAX || confirmed_by.is_some();
                (request, is_due, confirmed_by.is_some())
            }
        };
        let committed = self.committed_records(is_current);
        let Ok(draft) = committed.read(request) else {
            self.read_aside(host, (client, reader.attempt), (**request).clone(), is_current);
            (reader.stage, spare.threads) = (Stage::Working, spare.threads.saturating_sub(1));
            return SLICE_BYTES;
        };
        let (looked_at, page) = (draft.bytes, committed.finish(draft));
        if is_due || page.is_behind || !page.found.is_empty() {
            let reply = codec::exactly(&Finding::Records(page));
            spare.bytes = spare.bytes.saturating_sub(reply.len());
            reader.stage = Stage::Ready(reply, 0..reader.window);
        } else {
            request.from = page.end;
        }
        PAGE_BYTES_MIN + looked_at / 2
    }

    /// Makes a page on another thread, from a copy of what is committed.
    fn read_aside(&self, host: &mut Host, case: Case, request: PageRequest, is_current: bool) {
        let (mut topics, mut retained) = (self.state.added.topics.clone(), self.state.added.retained.clone());
        let mut retired = self.state.added.retired_records.clone();
        let (disk, shard, index) = (host.topic_disk().cloned(), self.id, self.replica.committed());
        let read = move || {
            topics.undo(index);
            retained.undo(index);
            retired.undo(index);
            let older =
                Some(Older { retained: &retained, retired: &retired, disk: (disk.as_deref(), shard) });
            let committed = Committed { topics: &topics, end: topics.ring.end(), is_current, older };
            let page = committed.read(&request).map_err(|lack| match lack {
                Lack::File(file) => file,
                Lack::Thread => unreachable!("this is one"),
            });
            FileWork::Page(case, page.map(|draft| codec::exactly(&Finding::Records(committed.finish(draft)))))
        };
        self.start_in_background(host, Task::Files(Box::new(read)));
    }
}

/// What further pages may take.
struct Spare {
    bytes: usize,
    threads: usize,
}

impl Spare {
    fn beside(readers: &Readers) -> Self {
        let mut spare = Self { bytes: HELD_BYTES_MAX, threads: WORKING_MAX };
        for reader in readers.all.values() {
            match &reader.stage {
                Stage::Waiting { .. } => {}
                Stage::Working => spare.threads = spare.threads.saturating_sub(1),
                Stage::Ready(reply, _) => spare.bytes = spare.bytes.saturating_sub(reply.len()),
            }
        }
        spare
    }
}
