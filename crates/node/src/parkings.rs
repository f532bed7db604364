//! Keeps a node's note of the parked machines beside its data, where no restore replaces it, and again in `layouts/`.

use std::{
    collections::BTreeSet,
    fs,
    path::{Path, PathBuf},
    sync::mpsc,
    thread::JoinHandle,
};

use tidegate_proto::{ActorId, Node, ShardId};
use tidegate_store::{DiskError, LayoutFile};

use crate::{
    Error, OutsideFiles,
    sys::{Rank, spawn},
};

const FILE: &str = "parked.txt";

/// What a node has noted in either place. `None` if it has left no note, not even an empty one.
pub fn noted_parkings(data_dir: &Path, outside: &OutsideFiles) -> Option<BTreeSet<ActorId>> {
    let texts = places(data_dir, outside).into_iter().filter_map(|path| fs::read(path).ok());
    texts.map(|text| parse(&String::from_utf8_lossy(&text))).reduce(|one, other| &one | &other)
}

/// Replaces the note beside the data.
pub fn note_parkings(data_dir: &Path, parked: &BTreeSet<ActorId>) -> Result<(), DiskError> {
    LayoutFile { directory: data_dir.into(), name: FILE.into() }.write(text_of(parked).as_bytes())
}

fn text_of(parked: &BTreeSet<ActorId>) -> String {
    parked.iter().map(|it| format!("@{}.{}\n", it.shard.0, it.slot)).collect()
}

fn places(data_dir: &Path, outside: &OutsideFiles) -> [PathBuf; 2] {
    [data_dir.join(FILE), outside.parkings()]
}

fn parse(text: &str) -> BTreeSet<ActorId> {
    let actor = |line: &str| {
        let (shard, slot) = line.strip_prefix('@')?.split_once('.')?;
        Some(ActorId { shard: ShardId(shard.parse().ok()?), slot: slot.parse().ok()? })
    };
    text.lines().filter_map(actor).collect()
}

/// A thread that writes the note, so that no stop waits for that. Dropping this waits for the last write.
pub(crate) struct ParkingNote {
    notes: Option<mpsc::Sender<BTreeSet<ActorId>>>,
    thread: Option<JoinHandle<()>>,
}

impl ParkingNote {
    /// The data directory must be locked.
    pub(crate) fn start(data_dir: &Path, outside: &OutsideFiles, node: &mut Node) -> Result<Self, Error> {
        let noted = noted_parkings(data_dir, outside);
        node.recall_parkings(noted.clone().unwrap_or_default());
        let (notes, received) = mpsc::channel();
        let (data_dir, outside) = (data_dir.to_owned(), outside.clone());
        let write = move || {
            for noted in noted.into_iter().chain(received) {
                outside.keep(&outside.parkings(), text_of(&noted).as_bytes());
                if let Err(why) = note_parkings(&data_dir, &noted) {
                    tracing::warn!(%why, "cannot note the parked machines beside the data");
                }
            }
        };
        Ok(Self { notes: Some(notes), thread: Some(spawn("tidegate-parked", Rank::Background, write)?) })
    }

    /// Call it in each cycle.
    #[inline]
    pub(crate) fn tend(&self, node: &mut Node) {
        if let Some((noted, notes)) = node.poll_parkings().zip(self.notes.as_ref()) {
            _ = notes.send(noted);
        }
    }
}

impl Drop for ParkingNote {
    fn drop(&mut self) {
        self.notes = None;
        _ = self.thread.take().map(JoinHandle::join);
    }
}
