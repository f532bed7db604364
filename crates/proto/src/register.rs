//! What a node keeps on its disk about shards that it does not hold: that they have run.
//!
//! Three empty replicas look like a new shard. A neighbour that remembers otherwise keeps them from starting it.

use crate::{Blob, Lane, Output, Pool, ShardId, StoredShard, Write};

impl ShardId {
    /// The store keeps a node's register as the meta of a shard with this number.
    pub const REGISTER: Self = Self(u32::MAX);
}

#[derive(Debug, Default)]
pub(crate) struct Register {
    /// A bit for each shard that has had a leader.
    bits: Vec<u8>,
    is_unwritten: bool,
    writes: u64,
}

impl Register {
    pub(crate) fn read(stored: Option<&StoredShard>) -> Self {
        Self { bits: stored.map_or_else(Vec::new, |stored| stored.meta.to_vec()), ..Self::default() }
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

    pub(crate) fn is_unwritten(&self) -> bool {
        self.is_unwritten
    }

    pub(crate) fn write(&mut self) -> Output {
        (self.is_unwritten, self.writes) = (false, self.writes + 1);
        let write = Write::Meta(Blob::from(self.bits.clone()));
        Output::Write {
            shard: ShardId::REGISTER,
            pool: Pool::Planning,
            number: self.writes,
            lane: Lane::Lazy,
            write,
        }
    }
}
