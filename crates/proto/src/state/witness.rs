//! Samples of a replica's state, by which a simulator finds replicas that have drifted apart.

use std::hash::BuildHasher;

use rustc_hash::FxBuildHasher;

use super::{
    State,
    digest::{self, Digest},
};

/// A state of up to this many values is sampled after every entry, and a larger one that much less often.
const VALUES_PER_ENTRY: u64 = 512;
const BYTES_PER_VALUE: u64 = 32;

/// A replica's state just after one entry.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Sample {
    /// The entry's index and a hash of its bytes. Samples that agree in this must agree in all.
    pub entry: (u64, u64),
    pub tables: Vec<(&'static str, Digest)>,
}

/// Does nothing until someone has asked for samples.
#[derive(Clone, Debug, Default)]
pub(super) struct Sampler {
    /// A power of two, so that replicas sample the same entries even if they differ in this.
    stride: Option<u64>,
    samples: Vec<Sample>,
}

impl State {
    /// Call it when the state reflects exactly the log up to this entry.
    pub(crate) fn witness(&mut self, index: u64, entry: &[u8]) {
        if self.witness.stride.is_some_and(|stride| index.is_multiple_of(stride)) {
            let tables = self.digests();
            let size: u64 = tables.iter().map(|(_, it)| it.values + it.bytes / BYTES_PER_VALUE).sum();
            self.witness.stride = Some((size / VALUES_PER_ENTRY).next_power_of_two());
            self.witness.samples.push(Sample { entry: (index, FxBuildHasher.hash_one(entry)), tables });
        }
    }

    pub(crate) fn take_samples(&mut self) -> Vec<Sample> {
        self.witness.stride.get_or_insert(1);
        std::mem::take(&mut self.witness.samples)
    }

    pub(crate) fn digests(&self) -> Vec<(&'static str, Digest)> {
        let mut tables = digest::of_fields(self);
        tables.push(("aside", digest::of(&self.all_aside())));
        tables.extend(self.added.digests());
        tables
    }
}
