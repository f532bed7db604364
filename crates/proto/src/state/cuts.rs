//! Encodes a state for a [backup](crate::backup), a few megabytes at a time.

use super::{State, Unreadable, added::BODY, ways_back::KEPT_BYTES_MIN};
use crate::{Blob, Part, Rope};

/// One of the pieces in which a state is encoded for a backup. Joined, they are a snapshot.
pub(crate) struct Portion {
    pub bytes: Rope,
    /// The slots whose bodies are yet to follow, last first, and the bytes that each will take.
    pub rest: Vec<(u32, usize)>,
}

/// Of each but the first and the last.
const PORTION_BYTES_MIN: usize = 4 << 20;

impl State {
    /// Begins or ends keeping large bodies as they are now. Gives what was kept, which may be slow to free.
    pub(crate) fn keep_bodies(&mut self, is_wanted: bool) -> impl Send + use<> {
        self.actors.ways_back.keep(is_wanted)
    }

    /// All but the large bodies, of a copy that was made at the cut.
    pub(crate) fn first_portion(mut self) -> Portion {
        let bodies = self.actors.iter().map(|(&slot, it)| (slot, &it.saved[Part::Body as usize]));
        let size = |it| postcard::experimental::serialized_size(&(BODY, it)).expect("bytes always encode");
        let mut rest =
            Vec::from_iter(bodies.filter(|it| it.1.len() >= KEPT_BYTES_MIN).map(|it| (it.0, size(it))));
        rest.sort_unstable_by(|a, b| b.cmp(a));
        rest.iter().for_each(|&(slot, _)| _ = self.put_body(slot, Blob::default()));
        Portion { bytes: self.encode(), rest }
    }

    /// Gives the work of making the next portion. `None` if this state has not [kept](Self::keep_bodies) its bodies.
    pub(crate) fn next_portion(
        &mut self,
        mut rest: Vec<(u32, usize)>,
    ) -> Option<impl FnOnce() -> Portion + use<>> {
        let (mut ways, mut total) = (Vec::new(), 0);
        while let Some((slot, bytes)) = rest.pop_if(|_| total < PORTION_BYTES_MIN) {
            let body = self.actors.get(&slot).map(|it| it.saved[Part::Body as usize].clone());
            ways.push((slot, self.actors.ways_back.take(slot, body.as_ref())?));
            total += bytes;
        }
        Some(move || {
            let mut bytes = Vec::with_capacity(total);
            ways.into_iter()
                .for_each(|(slot, way)| crate::codec::append(&(BODY, slot, way.follow()), &mut bytes));
            Portion { bytes: bytes.into(), rest }
        })
    }

    pub(super) fn read_body<'a>(&mut self, bytes: &'a [u8]) -> Result<&'a [u8], Unreadable> {
        let ((slot, body), rest) = postcard::take_from_bytes(bytes)?;
        self.put_body(slot, body).map(|()| rest)
    }

    /// Only for a state that is being encoded or decoded, since it leaves no way back.
    fn put_body(&mut self, slot: u32, body: Blob) -> Result<(), Unreadable> {
        self.actor(0, slot).map(|actor| actor.saved[Part::Body as usize] = body)
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;
    use crate::state::{Actor, Delta};

    fn bodies(state: &State) -> Vec<Option<Blob>> {
        (0..6).map(|slot| Some(state.actors.get(&slot)?.saved[Part::Body as usize].clone())).collect()
    }

    proptest! {
        #![proptest_config(ProptestConfig::with_cases(24))]
        #[test]
        fn portions_have_the_bodies_of_the_cut_whatever_is_changed_retired_or_undone_meanwhile(
            sizes in prop::array::uniform6(prop_oneof![900usize..1100, Just(3 << 20)]),
            changes in prop::collection::vec((0u32..6, 0u8..12, 0usize..200, 0usize..200), 0..40),
        ) {
            let mut state = State::default();
            for (slot, size) in (0..).zip(sizes) {
                let saved = [Vec::from_iter((0..size).map(|at| (at % 251) as u8)).into(), Blob::default()];
                state.actors.set(0, slot, Some(Actor { saved, ..Actor::default() }));
            }
            let (expected, mut portion) = (bodies(&state), state.clone().first_portion());
            state.keep_bodies(true);
            let (mut snapshot, mut changes) = (portion.bytes.whole().to_vec(), (1..).zip(changes));
            let total = snapshot.len() + portion.rest.iter().map(|it| it.1).sum::<usize>();
            while !portion.rest.is_empty() {
                for (index, (slot, kind, dropped, inserted)) in changes.by_ref().take(20) {
                    match (kind, &bodies(&state)[slot as usize]) {
                        (0, _) => state.actors.set(index, slot, None),
                        (1, _) | (_, None) => state.undo(index / 2),
                        (_, Some(old)) => {
                            let inserted = vec![kind; if kind < 7 { inserted } else { dropped }];
                            let delta = Delta::between(old, &[&inserted, &old[dropped.min(old.len())..]].concat());
                            state.actors.save(index, (slot, Part::Body), delta.borrowed(), None, 0).unwrap();
                        }
                    }
                }
                portion = state.next_portion(portion.rest).unwrap()();
                snapshot.extend(&*portion.bytes.whole());
            }
            prop_assert!(snapshot.len() == total && bodies(&State::decode(&snapshot).unwrap()) == expected);
        }
    }
}
