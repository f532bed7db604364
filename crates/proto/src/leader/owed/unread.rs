//! The reports and first turns that earlier leaders left owing, until they are on the schedule. There can be too
//! many for one step.

use rustc_hash::FxHashMap;

use crate::state::State;

#[derive(Debug, Default)]
pub(super) struct Unread {
    /// The actors with reports, last first, and the next of each one's.
    slots: Vec<u32>,
    next: FxHashMap<u32, u64>,
    starts: Vec<u32>,
}

impl Unread {
    pub(super) fn of(state: &State) -> Self {
        let firsts =
            state.notices.iter().filter(|(_, it)| !it.is_empty()).map(|(&slot, it)| (slot, it.first()));
        let firsts: Vec<_> = firsts.collect();
        let mut starts: Vec<_> =
            state.actors.iter().filter(|(_, it)| !it.started).map(|(&slot, _)| slot).collect();
        starts.reverse();
        Self {
            slots: firsts.iter().rev().map(|it| it.0).collect(),
            next: firsts.into_iter().collect(),
            starts,
        }
    }

    pub(super) fn is_empty(&self) -> bool {
        self.slots.is_empty() && self.starts.is_empty()
    }

    /// Whether this actor's new reports will be read in their turn, behind its older ones.
    pub(super) fn has_reports(&self, slot: u32) -> bool {
        self.next.contains_key(&slot)
    }

    /// Looks at one more. Gives its actor, and its notice unless it is a first turn, if it is still owed.
    pub(super) fn read(&mut self, state: &State) -> Option<(u32, Option<u64>)> {
        let Some(&slot) = self.slots.last() else {
            let slot = self.starts.pop()?;
            return state.actors.get(&slot).is_some_and(|it| !it.started).then_some((slot, None));
        };
        let next = self.next.remove(&slot).unwrap_or_default();
        let found = state.notices.get(&slot).and_then(|notices| notices.range(next..notices.end()).next());
        match found {
            Some((seq, _)) if seq + 1 < state.notices.end(slot) => _ = self.next.insert(slot, seq + 1),
            _ => _ = self.slots.pop(),
        }
        found.filter(|(_, notice)| notice.is_some()).map(|(seq, _)| (slot, Some(seq)))
    }
}
