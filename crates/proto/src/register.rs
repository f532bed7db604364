//! What a node keeps on its disk about shards, apart from their own files: that they have run.
//!
//! Three empty replicas look like a new shard. A node that remembers otherwise keeps them from starting it.
//!
//! The register's only entry is the note of the node's [fallback node](crate::brake::fallback).

use crate::{Blob, Entry, Lane, Output, Pool, Position, ShardId, StoredShard, Write, disk::REGISTER_DAMAGED};

#[derive(Debug, Default)]
pub(crate) struct Register {
    /// A bit for each shard that has had a leader.
    bits: Vec<u8>,
    is_unwritten: bool,
    writes: u64,
    /// As the disk had it at the start.
    note: Blob,
}

impl Register {
    /// One that is damaged may have named any of the `shards` that the node knew of.
    pub(crate) fn read(stored: Option<&StoredShard>, shards: usize) -> Self {
        let mut register =
            Self { bits: stored.map_or_else(Vec::new, |stored| stored.meta.to_vec()), ..Self::default() };
        register.note = stored.and_then(|it| Some(it.entries.first()?.bytes.clone())).unwrap_or_default();
        if register.bits.pop_if(|last| *last == REGISTER_DAMAGED).is_some() {
            (0..shards as u32).for_each(|shard| register.note_run(ShardId(shard)));
            register.is_unwritten = true;
        }
        register
    }

    pub(crate) fn has_run(&self, ShardId(shard): ShardId) -> bool {
        self.bits.get(shard as usize / 8).is_some_and(|byte| byte & 1 << (shard % 8) != 0)
    }

    pub(crate) fn note_run(&mut self, shard: ShardId) {
        if !self.has_run(shard) {
            let at = shard.0 as usize / 8;
            self.bits.resize(self.bits.len().max(at + 1), 0);
            self.bits[at] |= 1 << (shard.0 % 8);
            self.is_unwritten = true;
        }
    }

    pub(crate) fn bits(&self) -> &[u8] {
        &self.bits
    }

    /// Adds the [`bits`](Self::bits) of another register.
    pub(crate) fn merge(&mut self, bits: &[u8]) {
        let shards = (0..bits.len() * 8).filter(|shard| bits[shard / 8] & 1 << (shard % 8) != 0);
        shards.for_each(|shard| self.note_run(ShardId(shard as u32)));
    }

    pub(crate) fn is_unwritten(&self) -> bool {
        self.is_unwritten
    }

    pub(crate) fn write(&mut self) -> Output {
        self.is_unwritten = false;
        self.output(Lane::Lazy, Write::Meta(Blob::from(self.bits.clone())))
    }

    /// The fallback node's, from an earlier run.
    pub(crate) fn take_note(&mut self) -> Blob {
        std::mem::take(&mut self.note)
    }

    pub(crate) fn write_note(&mut self, bytes: Blob) -> Output {
        let position = Position { index: 1, ..Position::default() };
        self.output(Lane::Prompt, Write::Entry(Entry { position, bytes }))
    }

    fn output(&mut self, lane: Lane, write: Write) -> Output {
        self.writes += 1;
        Output::Write { shard: ShardId::REGISTER, pool: Pool::Planning, number: self.writes, lane, write }
    }
}
