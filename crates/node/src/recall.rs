//! Tells a restarted node's clients that it is back.
//!
//! Only a client can open its session, and an idle gateway speaks once a second. Until then the node could pass it no
//! stop. So a node keeps a list of its clients' sessions, and its next run tells each that the session is unknown. That
//! prompts a handshake and does nothing else, so a torn or old list does no harm. It is synced, since a power cut is just
//! when all of a shard's nodes restart together.

use std::{
    collections::HashSet,
    fs::{self, File},
    io,
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
    sync::mpsc,
};

use tidegate_link::{ClientSession, Link};
use tidegate_proto::{Instant, Span};

use crate::{
    Error,
    sys::{Rank, spawn},
};

const FILE: &str = "clients.txt";
/// Each call brings a handshake, so thousands of clients are called in batches.
const BATCH: usize = 64;
const BATCH_GAP: Span = Span::millis(10);
/// Those that have not come are called again, after twice as long each time. By the last round, all that still run
/// have spoken by themselves.
const ROUNDS: u32 = 7;
/// A new session is listed this soon after the last one.
const LIST_GAP: Span = Span::millis(20);
/// Clients also leave, and change their addresses.
const LIST_EVERY: Span = Span::secs(1);

pub(crate) struct Recall {
    /// The clients of the last run that have not come back, and how many of them this round has called.
    missing: Vec<ClientSession>,
    called: usize,
    round: u32,
    call_at: Instant,
    listed: Vec<ClientSession>,
    listed_at: Instant,
    sessions_opened: u64,
    writer: mpsc::SyncSender<Vec<ClientSession>>,
}

impl Recall {
    /// The data directory must be locked.
    pub(crate) fn start(data_dir: &Path) -> Result<Self, Error> {
        let path = data_dir.join(FILE);
        let missing = parse(&String::from_utf8_lossy(&fs::read(&path).unwrap_or_default()));
        let (writer, lists) = mpsc::sync_channel(1);
        // Opened now, so that a later write cannot put a file into a directory that has been emptied.
        let file = File::options().create(true).write(true).truncate(false).open(&path);
        let file = file.and_then(|file| File::open(data_dir)?.sync_all().map(|()| file));
        spawn("tidegate-recall", Rank::Background, move || write_lists(path, file, &lists))?;
        Ok(Self::new(missing, writer))
    }

    fn new(missing: Vec<ClientSession>, writer: mpsc::SyncSender<Vec<ClientSession>>) -> Self {
        let (call_at, listed_at) = (Instant::LONG_AGO, Instant::LONG_AGO);
        Self {
            listed: missing.clone(),
            missing,
            called: 0,
            round: 0,
            call_at,
            listed_at,
            sessions_opened: 0,
            writer,
        }
    }

    /// Call it in each cycle.
    pub(crate) fn tend(&mut self, now: Instant, link: &mut Link) {
        if self.call_at <= now {
            self.call(now, link);
        }
        let has_news = link.sessions_opened() != self.sessions_opened;
        if now >= self.listed_at + if has_news { LIST_GAP } else { LIST_EVERY } {
            self.listed_at = now;
            self.list(now, link);
        }
    }

    fn call(&mut self, now: Instant, link: &mut Link) {
        if self.called == 0 {
            let back: HashSet<_> = link.client_sessions(now).map(|session| session.address).collect();
            self.missing.retain(|session| self.round < ROUNDS && !back.contains(&session.address));
        }
        self.missing.iter().skip(self.called).take(BATCH).for_each(|&session| link.recall(session));
        self.called += BATCH;
        self.call_at = if self.missing.is_empty() {
            Instant::NEVER
        } else if self.called < self.missing.len() {
            now + BATCH_GAP
        } else {
            (self.called, self.round) = (0, self.round + 1);
            now + BATCH_GAP * (1 << (self.round - 1))
        };
    }

    fn list(&mut self, now: Instant, link: &Link) {
        // Those that are missing stay listed, in case this run is as short as the last.
        let list: Vec<_> = link.client_sessions(now).chain(self.missing.iter().copied()).collect();
        if list == self.listed || self.writer.try_send(list.clone()).is_ok() {
            (self.listed, self.sessions_opened) = (list, link.sessions_opened());
        }
    }
}

fn parse(text: &str) -> Vec<ClientSession> {
    let session = |line: &str| {
        let (address, id) = line.split_once(' ')?;
        Some(ClientSession { address: address.parse().ok()?, id: id.parse().ok()? })
    };
    text.lines().filter_map(session).collect()
}

/// In place, since a rename would make the file system flush ahead of a stop's sync.
fn write_lists(path: PathBuf, file: io::Result<File>, lists: &mpsc::Receiver<Vec<ClientSession>>) {
    let warn = |why: &io::Error| {
        let path = path.display();
        tracing::warn!(%why, "cannot write {path}; after a restart, gateways may take a second to call");
    };
    let Ok(file) = file.inspect_err(warn) else { return };
    let mut has_failed = false;
    for list in lists {
        let text: String =
            list.iter().map(|session| format!("{} {}\n", session.address, session.id)).collect();
        let written = file.write_all_at(text.as_bytes(), 0).and_then(|()| file.set_len(text.len() as u64));
        let written = written.and_then(|()| file.sync_data());
        written.iter().for_each(|()| has_failed = false);
        if let Err(why) = written
            && !std::mem::replace(&mut has_failed, true)
        {
            warn(&why);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::net::{Ipv4Addr, SocketAddr};

    use tidegate_link::{Network, NodeKeys};
    use tidegate_proto::{Lane, NodeId};

    use super::*;

    #[test]
    fn a_torn_list_gives_its_whole_lines() {
        let sessions = parse("10.0.0.1:4000 7\n0.2:4001 8\n\0\0\n[::1]:4002 9\n10.0.0.3");
        assert_eq!(sessions.iter().map(|session| session.id).collect::<Vec<_>>(), [7, 9]);
    }

    #[test]
    fn clients_that_are_gone_are_called_in_batches_a_few_times_and_then_forgotten() {
        let address = |port| SocketAddr::from((Ipv4Addr::LOCALHOST, port));
        let (host_names, cluster) = Default::default();
        let network = Network { nodes: vec![address(7000)], host_names, mtu: 1500, cluster };
        let mut link = Link::node(NodeId(0), network, NodeKeys::generate()).unwrap();
        let gone = (1..=200).map(|port| ClientSession { address: address(port), id: 1 }).collect();
        let (writer, lists) = mpsc::sync_channel(100);
        let (mut recall, mut calls) = (Recall::new(gone, writer), 0);
        for millis in 0..5_000 {
            recall.tend(Instant(0) + Span::millis(millis), &mut link);
            let batch = link.outbox(Lane::Prompt).bursts().count();
            link.outbox(Lane::Prompt).clear();
            assert!(batch <= BATCH);
            calls += batch;
        }
        assert_eq!(calls, 200 * ROUNDS as usize);
        assert_eq!(lists.try_iter().collect::<Vec<_>>(), [vec![]]);
    }
}
