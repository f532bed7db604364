//! Exhaustive checks of Tidegate's protocols, within small bounds.
//!
//! A [`Model`] is ordinary code that asks [`Choices`] wherever the world could go several ways.
//! [`explore`] tries every answer in every reachable state; [`walk`] takes long random paths through
//! models that are too large for that.

mod choices;
pub mod group;
pub mod replication;
mod search;
pub mod suite;

/// A search does little but copy small states, on many threads.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

pub use choices::Choices;
pub use search::{Counterexample, Coverage, Model, Stop, ensure, explore, require, walk};
