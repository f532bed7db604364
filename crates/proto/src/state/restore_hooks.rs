//! The hook that each actor is owed after its shard has gone back.
//!
//! The hook takes the place of the actor's first turn: the actor counts as not started until the hook has run, which
//! holds back its ordinary messages, timers and groups.

use super::State;

impl State {
    pub(super) fn owe_restore_hooks(&mut self, index: u64) {
        let started = self.actors.iter().filter(|(_, it)| it.started).map(|(&slot, _)| slot);
        for slot in Vec::from_iter(started) {
            self.actors.edit(index, slot).into_iter().for_each(|actor| actor.started = false);
            self.added.owed_restored.set(index, slot, Some(()));
        }
    }

    pub(super) fn forget_restore_hook(&mut self, index: u64, slot: u32) {
        if self.is_owed_restore_hook(slot) {
            self.added.owed_restored.set(index, slot, None);
        }
    }

    pub(crate) fn is_owed_restore_hook(&self, slot: u32) -> bool {
        self.added.owed_restored.contains_key(&slot)
    }

    /// Whether this actor has ever had its first turn.
    pub(crate) fn has_started(&self, slot: u32) -> bool {
        self.actors.get(&slot).is_some_and(|it| it.started) || self.is_owed_restore_hook(slot)
    }
}
