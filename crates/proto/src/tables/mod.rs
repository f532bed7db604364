//! Containers that keep every step short, and can undo what an entry did to them.

pub(crate) mod buckets;
pub(crate) mod chunks;
pub(crate) mod direct;
pub(crate) mod journal;
pub(crate) mod window;

use std::hash::{BuildHasher, Hash};

use rustc_hash::FxBuildHasher;

/// A number below `bound` that looks random, and is the same for the same seed.
pub(crate) fn scatter(seed: impl Hash, bound: u64) -> u64 {
    (FxBuildHasher.hash_one(seed).wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 32) % bound
}
