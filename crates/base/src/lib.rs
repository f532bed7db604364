//! The plain values that Tidegate's crates share: ids, time, bytes, messages and the cluster.
//!
//! Nothing here knows who handles them, or touches a socket, disk, thread or clock.

mod blob;
pub mod cache;
pub mod cluster;
pub mod codec;
pub mod disk;
pub mod ids;
pub mod io;
pub mod manifest;
pub mod message;
pub mod meter;
pub mod outcome;
pub mod program;
pub mod rope;
pub mod slab;
pub mod spawning;
mod term;
pub mod time;
pub mod timeouts;
pub mod topic_names;
pub mod trips;
pub mod wire;

pub use blob::Blob;
pub use cluster::*;
pub use disk::{SMALL_SNAPSHOT_BYTES, SPARE_BYTES_MAX, held_snapshot_bytes, mark_register_damaged};
pub use ids::*;
pub use io::*;
pub use manifest::{Form, Manifest, Misfit, Purpose};
pub use message::*;
pub use outcome::*;
pub use program::*;
pub use rope::{Piece, Rope};
pub use slab::{Slab, SlabHash};
pub use spawning::{FIRST_SPAWNED_SLOT, SHARD_ACTORS_MAX, SpawnError};
pub use term::Term;
pub use time::*;
pub use timeouts::{CLIENT_IDLE_MAX, COMMAND_LIFE_MAX, HORIZON};
pub use trips::{TripSpec, Trips};
pub use wire::{BadId, KeptAnswer, SendId};
