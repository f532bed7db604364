//! The part of a node's disk that has the files of topics. A write is durable once its job has run.

use std::{
    collections::BTreeMap,
    sync::{
        Mutex, MutexGuard,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
};

use tidegate_proto::{
    Blob, ShardId,
    topics::{TopicDisk, TopicFile},
};

pub(crate) type TopicFiles = BTreeMap<(ShardId, TopicFile), Blob>;

#[derive(Default)]
pub(crate) struct SimulatedTopicDisk {
    files: Mutex<TopicFiles>,
    pub(crate) refuses_writes: AtomicBool,
}

impl SimulatedTopicDisk {
    pub(crate) fn with(files: TopicFiles) -> Self {
        Self { files: files.into(), ..Self::default() }
    }

    pub(crate) fn files(&self) -> MutexGuard<'_, TopicFiles> {
        self.files.lock().expect("nothing panics while it has the files")
    }
}

impl TopicDisk for SimulatedTopicDisk {
    fn had_files(&self, shard: ShardId) -> bool {
        self.files().keys().any(|(of, _)| *of == shard)
    }

    fn list(&self, shard: ShardId) -> Result<Vec<TopicFile>, String> {
        Ok(self.files().keys().filter(|(of, _)| *of == shard).map(|(_, file)| *file).collect())
    }

    fn read(&self, shard: ShardId, file: TopicFile) -> Result<Option<Vec<u8>>, String> {
        Ok(self
            .files()
            .get(&(shard, file))
            .filter(|rows| rows.len() as u64 == file.bytes)
            .map(|rows| rows.to_vec()))
    }

    fn write(&self, shard: ShardId, file: TopicFile, rows: &[u8]) -> Result<(), String> {
        if self.refuses_writes.load(Relaxed) {
            return Err("the disk is full".into());
        }
        let old = self.files().insert((shard, file), rows.into()).filter(|old| old.len() == rows.len());
        assert!(
            rows.len() as u64 == file.bytes && old.is_none_or(|old| *old == *rows),
            "{file:?} has other bytes"
        );
        Ok(())
    }

    fn remove(&self, shard: ShardId, file: TopicFile) -> Result<(), String> {
        self.files().remove(&(shard, file));
        Ok(())
    }

    fn set_aside(&self, shard: ShardId, file: TopicFile) -> Result<(), String> {
        self.remove(shard, file)
    }
}
