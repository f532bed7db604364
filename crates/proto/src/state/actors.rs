//! The actors' saved states. A turn changes few of a state's bytes, so those are changed in place.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use super::{Delta, rows::Rows, sends::LatchSends, ways_back::WaysBack};
use crate::{
    ActorType, Blob, Part,
    tables::journal::{Journal, Journaled, counted},
};

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Actor {
    pub actor_type: ActorType,
    pub started: bool,
    /// By [`Part`].
    pub saved: [Blob; 2],
    pub tickets: [u64; 2],
    /// Counts batches of safety turns.
    #[serde(deserialize_with = "counted")]
    pub latch_version: u64,
    pub(super) latch_sends: Option<Arc<LatchSends>>,
    /// Counts batches of ordinary turns, but only since this replica read the state.
    #[serde(skip)]
    pub(super) body_version: u64,
}

impl Actor {
    pub(super) fn new(actor_type: ActorType) -> Self {
        Self { actor_type, tickets: [0, 1], ..Self::default() }
    }

    /// Goes up by one with each change to that part.
    pub(crate) fn version(&self, part: Part) -> u64 {
        if part == Part::Latch { self.latch_version } else { self.body_version }
    }

    fn version_mut(&mut self, part: Part) -> &mut u64 {
        if part == Part::Latch { &mut self.latch_version } else { &mut self.body_version }
    }
}

/// Copying a larger state takes long enough to count.
const LARGE_BYTES: usize = 32 << 10;

#[derive(Clone, Debug)]
enum Undo {
    Row(Option<Actor>),
    Patch { part: Part, tickets: u64, back: Delta },
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Actors {
    rows: Rows,
    #[serde(skip)]
    journal: Journal<(u32, Undo)>,
    #[serde(skip)]
    copied: u64,
    #[serde(skip)]
    has_large: bool,
    #[serde(skip)]
    pub(super) ways_back: WaysBack,
}

impl std::ops::Deref for Actors {
    type Target = Rows;
    fn deref(&self) -> &Self::Target {
        &self.rows
    }
}

impl Actors {
    /// The bytes of large states that changes have had to copy, since this replica read the state. A few bytes of
    /// log can stand for much of that.
    pub(crate) fn copied(&self) -> u64 {
        self.copied
    }

    /// Whether a large state has been changed since then.
    pub(crate) fn has_large(&self) -> bool {
        self.has_large
    }

    pub(super) fn set(&mut self, index: u64, slot: u32, actor: Option<Actor>) {
        let old = self.replace(slot, actor);
        self.journal.note(index, || (slot, Undo::Row(old)));
    }

    fn replace(&mut self, slot: u32, actor: Option<Actor>) -> Option<Actor> {
        self.rows
            .put(slot, actor)
            .inspect(|old| self.ways_back.note(slot, &old.saved[Part::Body as usize], None))
    }

    /// For all but its saved bytes.
    pub(super) fn edit(&mut self, index: u64, slot: u32) -> Option<&mut Actor> {
        let actor = self.rows.get_mut(&slot)?;
        self.journal.note(index, || (slot, Undo::Row(Some(actor.clone()))));
        Some(actor)
    }

    /// Takes `whole` if there is one, and else applies `delta`. `None` if that does not fit.
    pub(super) fn save(
        &mut self,
        index: u64,
        (slot, part): (u32, Part),
        delta: Delta<&[u8]>,
        whole: Option<&Blob>,
        tickets: u64,
    ) -> Option<()> {
        let (actor, side) = (self.rows.get_mut(&slot)?, part as usize);
        if part == Part::Body {
            self.ways_back.note(slot, &actor.saved[side], Some(delta));
        }
        let (needs_undo, old_tickets) = (self.journal.needs(index), actor.tickets[side]);
        let patch = |back| Undo::Patch { part, tickets: old_tickets, back };
        if needs_undo && whole.is_none() && delta.is_patch() {
            let back = delta.exchange(&mut actor.saved[side])?;
            self.journal.note(index, || (slot, patch(back)));
        } else {
            if needs_undo {
                // The journal must stay in proportion to the log, so an old state is kept only if much of it goes.
                let undo = match delta.dropped()? < actor.saved[side].len() / 4 {
                    true => patch(delta.reverse(&actor.saved[side])?),
                    false => Undo::Row(Some(actor.clone())),
                };
                self.journal.note(index, || (slot, undo));
            }
            match whole {
                Some(whole) => actor.saved[side] = whole.clone(),
                None => delta.apply(&mut actor.saved[side])?,
            }
        }
        if actor.saved[side].len() > LARGE_BYTES {
            self.has_large = true;
            self.copied += if delta.keeps_length() { 0 } else { actor.saved[side].len() as u64 };
        }
        actor.tickets[side] = tickets;
        *actor.version_mut(part) += 1;
        Some(())
    }
}

impl Journaled for Actors {
    fn undo(&mut self, index: u64) {
        while let Some((slot, undo)) = self.journal.pop_after(index) {
            match undo {
                Undo::Row(old) => drop(self.replace(slot, old)),
                Undo::Patch { part, tickets, back } => {
                    let actor = self.rows.get_mut(&slot).expect("it was patched");
                    if part == Part::Body {
                        self.ways_back.note(slot, &actor.saved[part as usize], Some(back.borrowed()));
                    }
                    back.apply(&mut actor.saved[part as usize]).expect("it was made for these bytes");
                    actor.tickets[part as usize] = tickets;
                    *actor.version_mut(part) -= 1;
                }
            }
        }
    }

    fn commit(&mut self, index: u64) {
        self.journal.commit(index, |_| {});
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    #[test]
    fn the_way_back_from_small_changes_to_a_large_state_is_small() {
        let (mut actors, mut bytes) = (Actors::default(), vec![7; 1 << 20]);
        actors.set(0, 7, Some(Actor { saved: [bytes.clone().into(), Blob::default()], ..Actor::default() }));
        for index in 1..=20 {
            bytes.push(index as u8);
            let delta = Delta::between(&actors[&7].saved[0], &bytes);
            let whole = (index % 2 == 0).then(|| Blob::from(&bytes[..]));
            actors.save(index, (7, Part::Body), delta.borrowed(), whole.as_ref(), index).unwrap();
        }
        let undos = Vec::from_iter(std::iter::from_fn(|| actors.journal.pop_after(0)));
        assert_eq!(undos.len(), 20);
        assert!(undos.iter().all(|(_, undo)| matches!(undo, Undo::Patch { back, .. } if back.bytes() < 32)));
    }

    proptest! {
        #[test]
        fn undoing_gives_each_earlier_state_and_leaves_copies_alone(
            saves in prop::collection::vec((prop::collection::vec(0u8..2, 38..41), any::<bool>(), any::<bool>()), 1..20),
        ) {
            let (mut actors, mut earlier) = (Actors::default(), Vec::new());
            actors.set(0, 7, Some(Actor::default()));
            for (index, (bytes, is_latch, is_whole)) in (1..).zip(saves) {
                earlier.push(postcard::to_stdvec(&actors).unwrap());
                let part = if is_latch { Part::Latch } else { Part::Body };
                let delta = Delta::between(&actors[&7].saved[part as usize], &bytes);
                let whole = is_whole.then(|| Blob::from(&bytes[..]));
                actors.save(index, (7, part), delta.borrowed(), whole.as_ref(), index).unwrap();
                prop_assert_eq!(&actors[&7].saved[part as usize][..], &bytes[..]);
            }
            let (copy, last) = (actors.clone(), postcard::to_stdvec(&actors).unwrap());
            while let Some(expected) = earlier.pop() {
                actors.undo(earlier.len() as u64);
                prop_assert_eq!(postcard::to_stdvec(&actors).unwrap(), expected);
            }
            prop_assert_eq!(postcard::to_stdvec(&copy).unwrap(), last);
        }
    }
}
