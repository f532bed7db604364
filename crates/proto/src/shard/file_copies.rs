//! Copies the [files](super::filing) of topics that a replica lacks from any node that has them, one at a time.
//!
//! The receiver repeats its requests and sets the pace, as for a snapshot. A source holds one file in memory for each.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use super::{Shard, filing::say};
use crate::{
    Blob, Instant, NodeId, Pool, Span,
    host::Host,
    job::{FileWork, Task},
    net::{download::CHUNK_BYTES, parts::Parts},
    topics::{CopyWord, FileWord, TopicFile},
};

const REPEAT_AFTER: Span = Span::millis(100);
/// A source that gets no further for so long gives way to the next.
const PATIENCE: Span = Span::millis(500);
/// A file that no node had is asked for again after this long.
const RETRY_AFTER: Span = Span::secs(1);
/// Nothing more is fetched while the disk has yet to be given this much.
const FETCHED_BYTES_MAX: u64 = 8 << 20;
/// A source lets go of a file of which it has not heard for so long.
const SERVED_FOR: Span = Span::secs(2);

#[derive(Default)]
pub(super) struct FileCopies {
    /// In the order in which they are fetched, each with the time from which it may be.
    wanted: VecDeque<(TopicFile, Instant)>,
    /// How many the next survey will add.
    more: usize,
    /// Those of them that no running node had, when each was last asked for.
    lost: BTreeSet<TopicFile>,
    unreadable: Vec<TopicFile>,
    fetching: Option<Fetching>,
    fetched: Vec<(TopicFile, Vec<Blob>)>,
    /// The node that had the last file is asked first.
    last_source: Option<NodeId>,
    /// What each node is being sent: the bytes once they are read, and when it last asked.
    served: BTreeMap<NodeId, (TopicFile, Option<Blob>, Instant)>,
}

struct Fetching {
    file: TopicFile,
    /// The one that is asked comes last.
    sources: Vec<NodeId>,
    /// `None` until that has the file ready.
    parts: Option<Parts>,
    pieces: Vec<Blob>,
    progressed: Instant,
    ask_at: Instant,
    /// A source that runs, and may have it, was too slow.
    was_slow: bool,
}

impl Fetching {
    fn give_up_source(&mut self, now: Instant) {
        self.sources.pop();
        (self.parts, self.pieces, self.progressed, self.ask_at) = (None, Vec::new(), now, now);
    }
}

impl FileCopies {
    pub(super) fn is_busy(&self) -> bool {
        self.fetching.is_some() || !self.fetched.is_empty()
    }

    pub(super) fn lacking(&self) -> usize {
        self.wanted.len() + self.more + usize::from(self.fetching.is_some())
    }

    pub(super) fn lost(&self) -> &BTreeSet<TopicFile> {
        &self.lost
    }

    /// Takes a survey's list, in place of the last.
    pub(super) fn want(&mut self, (lacking, more): (Vec<TopicFile>, usize)) {
        self.more = more;
        self.fetching.take_if(|it| lacking.binary_search(&it.file).is_err());
        self.lost.retain(|file| lacking.binary_search(file).is_ok());
        let fetching = self.fetching.as_ref().map(|it| it.file);
        let is_under_way = |file| Some(file) == fetching || self.fetched.iter().any(|it| it.0 == file);
        let mut waiting = Vec::from_iter(lacking.into_iter().filter(|&file| !is_under_way(file)));
        // A lost file is slow to ask for, and must not keep the others back.
        waiting.sort_by_key(|file| self.lost.contains(file));
        self.wanted = waiting.into_iter().map(|file| (file, Instant::LONG_AGO)).collect();
    }

    pub(super) fn stop_fetching(&mut self) {
        *self = Self { served: std::mem::take(&mut self.served), ..Self::default() };
    }

    /// For a file that somebody waits for.
    pub(super) fn want_first(&mut self, file: TopicFile) {
        let is_known = self.fetching.as_ref().is_some_and(|it| it.file == file)
            || self.fetched.iter().any(|it| it.0 == file)
            || self.wanted.front().is_some_and(|it| it.0 == file);
        if !is_known {
            self.wanted.retain(|it| it.0 != file);
            self.wanted.push_front((file, Instant::LONG_AGO));
            self.note_unreadable(file);
        }
    }

    fn note_unreadable(&mut self, file: TopicFile) {
        if !self.unreadable.contains(&file) {
            self.unreadable.push(file);
        }
    }

    /// The files that could not be read, and those that have come.
    pub(super) fn take_for_disk(&mut self) -> (Vec<TopicFile>, Vec<(TopicFile, Vec<Blob>)>) {
        (std::mem::take(&mut self.unreadable), std::mem::take(&mut self.fetched))
    }

    pub(super) fn forget_served(&mut self, now: Instant) {
        self.served.retain(|_, (.., asked)| now - *asked < SERVED_FOR);
    }
}

impl Shard {
    pub(super) fn fetch_files(&mut self, host: &mut Host) {
        let now = host.net.now();
        while let Some(mut fetching) = self.filing.copies.fetching.take().or_else(|| self.begin_fetch(host)) {
            let (copies, file) = (&mut self.filing.copies, fetching.file);
            if now - fetching.progressed > PATIENCE {
                // A node with no replica never answers.
                let runs = |&node: &NodeId| {
                    self.replica.rank(node).is_some() && host.net.heard(node) > fetching.progressed
                };
                fetching.was_slow |= fetching.parts.is_some() || fetching.sources.last().is_some_and(runs);
                fetching.give_up_source(now);
            }
            let Some(&source) = fetching.sources.last() else {
                copies.lost.extend((!fetching.was_slow).then_some(file));
                copies.wanted.push_back((file, now + RETRY_AFTER));
                continue;
            };
            if let Some(parts) = &mut fetching.parts {
                fetching.pieces.extend(std::iter::from_fn(|| parts.pop()));
                if parts.has_all_below(file.bytes) {
                    copies.fetched.push((file, fetching.pieces));
                    copies.last_source = Some(source);
                    continue;
                }
                host.pacer.give_up(&host.net);
                // Planning's place in the window, so that no snapshot of equipment waits for it.
                while let Some(part) =
                    parts.ask(&host.net, &mut host.pacer, (self.id, Pool::Planning), source, file.bytes)
                {
                    say(host, (source, self.id), FileWord::Copy(file, CopyWord::Fetch(part)));
                }
            } else if fetching.ask_at <= now {
                fetching.ask_at = now + REPEAT_AFTER;
                say(host, (source, self.id), FileWord::Copy(file, CopyWord::Open));
            }
            return copies.fetching = Some(fetching);
        }
    }

    fn begin_fetch(&mut self, host: &Host) -> Option<Fetching> {
        let (now, copies) = (host.net.now(), &mut self.filing.copies);
        let has_room = copies.fetched.iter().map(|it| it.0.bytes).sum::<u64>() < FETCHED_BYTES_MAX;
        let (file, _) = copies.wanted.pop_front_if(|(_, from)| has_room && *from <= now)?;
        let (members, leader) = (self.replica.members(), self.replica.leader());
        let mut sources = host.net.cluster.nodes_near(self.id);
        sources.extend(members);
        let mut sources = Vec::from_iter(sources.into_iter().filter(|&node| node != host.id()));
        // A follower has more time for it than the leader.
        sources.sort_by_key(|&node| {
            (
                host.net.is_warm(node),
                Some(node) == copies.last_source,
                members.contains(&node),
                Some(node) != leader,
            )
        });
        Some(Fetching {
            file,
            sources,
            parts: None,
            pieces: Vec::new(),
            progressed: now,
            ask_at: now,
            was_slow: false,
        })
    }

    pub(super) fn handle_copy_word(
        &mut self,
        host: &mut Host,
        from: NodeId,
        file: TopicFile,
        word: CopyWord,
    ) {
        let (now, copies) = (host.net.now(), &mut self.filing.copies);
        let served = copies.served.get_mut(&from).filter(|it| it.0 == file);
        let fetching =
            copies.fetching.as_mut().filter(|it| it.file == file && it.sources.last() == Some(&from));
        match (word, served, fetching) {
            (CopyWord::Open, Some((_, Some(_), asked)), _) => {
                *asked = now;
                say(host, (from, self.id), FileWord::Copy(file, CopyWord::Ready));
            }
            (CopyWord::Open, None, _) => {
                let (disk, shard) = (host.topic_disk().cloned(), self.id);
                copies.served.insert(from, (file, None, now));
                let read = move || {
                    FileWork::Read(from, file, disk.and_then(|it| Some(it.read(shard, file).ok()??.into())))
                };
                self.start_in_background(host, Task::Files(Box::new(read)));
            }
            (CopyWord::Fetch(part), Some((_, Some(bytes), asked)), _) => {
                let rest = bytes.get(part.offset as usize..).unwrap_or_default();
                let bytes = rest[..rest.len().min(CHUNK_BYTES).min(part.bytes as usize)].into();
                *asked = now;
                say(host, (from, self.id), FileWord::Copy(file, CopyWord::Part(part, bytes)));
            }
            (CopyWord::Ready, _, Some(fetching)) => {
                fetching.parts.get_or_insert_default();
                copies.lost.remove(&file);
                fetching.progressed = now;
            }
            (CopyWord::Lacks, _, Some(fetching)) => fetching.give_up_source(now),
            (CopyWord::Part(part, bytes), _, Some(Fetching { parts: Some(parts), progressed, .. })) => {
                host.pacer.handle_answer(now, part.ticket);
                parts.handle(part.offset, bytes);
                *progressed = now;
            }
            _ => {}
        }
        if self.is_seated() {
            self.fetch_files(host);
        }
    }

    /// The disk has been read for this node.
    pub(super) fn offer_file(&mut self, host: &mut Host, to: NodeId, file: TopicFile, bytes: Option<Blob>) {
        let copies = &mut self.filing.copies;
        let Some((_, served, _)) = copies.served.get_mut(&to).filter(|it| it.0 == file) else { return };
        let word = if bytes.is_some() { CopyWord::Ready } else { CopyWord::Lacks };
        *served = bytes;
        if served.is_none() {
            copies.served.remove(&to);
            if self.replica.is_seated() {
                copies.note_unreadable(file);
                self.filing.doubt();
            }
        }
        say(host, (to, self.id), FileWord::Copy(file, word));
    }
}
