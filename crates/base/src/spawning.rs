//! How a turn makes an actor, or ends its own.

pub use crate::program::SlotAllocator;
use std::sync::atomic::Ordering;

use crate::{ActorId, ActorType, BYTES_MAX, Blob, Turn, program::Effect};

/// Spawned actors are numbered from here. The slots below are the cluster file's, however it grows.
pub const FIRST_SPAWNED_SLOT: u32 = 1 << 20;
/// A shard with this many living actors spawns no more.
pub const SHARD_ACTORS_MAX: usize = 100_000;

/// Why an actor cannot be spawned.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum SpawnError {
    #[error("its shard already has {SHARD_ACTORS_MAX} actors; retire some")]
    Full,
    #[error("its shard has used up its addresses; spawn in another")]
    Exhausted,
    #[error("its state is larger than the limit of {BYTES_MAX} bytes")]
    TooLarge,
}

impl Turn<'_> {
    /// Makes an actor in this shard, whose body is what [`Live::save`](crate::Live::save) would write.
    pub fn spawn(&mut self, actor_type: ActorType, saved: Blob) -> Result<ActorId, SpawnError> {
        if saved.len() > BYTES_MAX {
            return Err(SpawnError::TooLarge);
        }
        self.slot_allocator.room = self.slot_allocator.room.checked_sub(1).ok_or(SpawnError::Full)?;
        let slot = self
            .slot_allocator
            .next
            .fetch_update(Ordering::Relaxed, Ordering::Relaxed, |slot| slot.checked_add(1))
            .map_err(|_| SpawnError::Exhausted)?;
        self.effects.push(Effect::Spawn { slot, actor_type, saved });
        Ok(ActorId { slot, ..self.actor })
    }

    /// Makes this the actor's last turn. Only for a body's turn.
    pub fn retire(&mut self) {
        self.effects.push(Effect::Retire);
    }
}
