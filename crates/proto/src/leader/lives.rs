//! Hands out slots for new actors, and clears away what retired ones leave behind.

use std::sync::{Arc, atomic::AtomicU32};

use super::Leading;
use crate::{
    Instant, SHARD_ACTORS_MAX, Span,
    spawning::SlotAllocator,
    state::{Life, Op},
};

/// Clearing looks at every item and cell of the shard, so it is done for many actors at once.
const CLEAR_EVERY: Span = Span::millis(50);

#[derive(Debug, Default)]
pub(super) struct Lives {
    next_slot: Arc<AtomicU32>,
    clear_at: Option<Instant>,
}

impl Leading<'_> {
    pub(super) fn resume_lives(&mut self) {
        self.leader.lives.next_slot = Arc::new(self.state.first_free_slot().into());
    }

    pub(super) fn slot_allocator(&self) -> SlotAllocator {
        let room = SHARD_ACTORS_MAX.saturating_sub(self.state.actors.len());
        SlotAllocator { next: self.leader.lives.next_slot.clone(), room }
    }

    pub(super) fn clear_retired(&mut self) {
        let now = self.host.net.now();
        if self.state.leaving.is_empty()
            || self.leader.lives.clear_at.is_some_and(|at| now < at)
            || !self.has_log_room()
        {
            return;
        }
        self.leader.lives.clear_at = Some(now + CLEAR_EVERY);
        self.leader.owed.reread();
        for number in self.leader.agenda.of_actors(|slot| self.state.leaving.contains_key(&slot)) {
            self.dismiss(number);
        }
        for key in self.state.cells.keys().filter(|key| self.is_orphan(key)).cloned().collect::<Vec<_>>() {
            self.record(Op::Cell { key, cell: None });
        }
        for slot in self.state.leaving.keys().copied().collect::<Vec<_>>() {
            self.record(Op::Life { slot, life: Life::Cleared });
            self.unpark(slot);
            self.leader.actors.remove(&slot);
        }
    }
}
