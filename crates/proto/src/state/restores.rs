//! What a shard logs for backups, and after it has gone back to one.

use serde::{Deserialize, Serialize};

use super::{Events, Gateway, LineChange, State, Unreadable, added::BODY, ways_back::KEPT_BYTES_MIN};
use crate::{Blob, EndpointId, Part, Rope, UpperTime};

/// One of the pieces in which a state is encoded for a backup. Joined, they are a snapshot.
pub(crate) struct Volume {
    pub bytes: Rope,
    /// The slots whose bodies are yet to follow, last first, and the bytes that each will take.
    pub rest: Vec<(u32, usize)>,
}

/// Of each but the first and the last.
const VOLUME_BYTES_MIN: usize = 4 << 20;

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) enum RestoreChange {
    /// A [backup](crate::backup) has the entries before this one.
    Cut { number: u32 },
    /// Each actor that has started is owed its hook. That takes the place of its first turn, so no other comes before it.
    TellActors,
    /// No command reaches this endpoint until a resume that is sent after this time. `None` is that resume.
    Bar { endpoint: EndpointId, since: Option<UpperTime> },
}

impl State {
    pub(super) fn apply_restore_change(&mut self, index: u64, change: RestoreChange) {
        match change {
            RestoreChange::Cut { number } => self.added.last_cut.set(index, number),
            RestoreChange::Bar { endpoint, since } => self.added.barred.set(index, endpoint, since),
            RestoreChange::TellActors => {
                let started = self.actors.iter().filter(|(_, it)| it.started).map(|(&slot, _)| slot);
                for slot in Vec::from_iter(started) {
                    self.actors.edit(index, slot).into_iter().for_each(|actor| actor.started = false);
                    self.added.owed_restored.set(index, slot, Some(()));
                }
            }
        }
    }

    pub(crate) fn has_started_an_actor(&self) -> bool {
        self.actors.iter().any(|(slot, it)| it.started || self.added.owed_restored.contains_key(slot))
    }

    /// Begins or ends keeping large bodies as they are now. Gives what was kept, which may be slow to free.
    pub(crate) fn keep_bodies(&mut self, is_wanted: bool) -> impl Send + use<> {
        self.actors.ways_back.keep(is_wanted)
    }

    /// All but the large bodies, of a copy that was made at the cut.
    ///
    /// No gateway outlasts a restore from a backup, and all machines are stopped then, so each counts as having left.
    pub(crate) fn first_volume(mut self) -> Volume {
        let attached = self.added.gateways.iter().filter(|(_, (_, it))| it.client.is_some());
        for (endpoint, (index, old)) in Vec::from_iter(attached.map(|(&endpoint, &row)| (endpoint, row))) {
            let gateway = Gateway { client: None, epoch: old.epoch + 1, may_owe: false, ..old };
            _ = self.apply_line_change(index, &LineChange::Gateway { endpoint, gateway }, &mut Events(None));
        }
        let bodies = self.actors.iter().map(|(&slot, it)| (slot, &it.saved[Part::Body as usize]));
        let size = |it| postcard::experimental::serialized_size(&(BODY, it)).expect("bytes always encode");
        let mut rest =
            Vec::from_iter(bodies.filter(|it| it.1.len() >= KEPT_BYTES_MIN).map(|it| (it.0, size(it))));
        rest.sort_unstable_by(|a, b| b.cmp(a));
        rest.iter().for_each(|&(slot, _)| _ = self.put_body(slot, Blob::default()));
        Volume { bytes: self.encode(), rest }
    }

    /// Gives the work of making the next volume. `None` if this state has not [kept](Self::keep_bodies) its bodies.
    pub(crate) fn next_volume(
        &mut self,
        mut rest: Vec<(u32, usize)>,
    ) -> Option<impl FnOnce() -> Volume + use<>> {
        let (mut ways, mut total) = (Vec::new(), 0);
        while let Some((slot, bytes)) = rest.pop_if(|_| total < VOLUME_BYTES_MIN) {
            let body = self.actors.get(&slot).map(|it| it.saved[Part::Body as usize].clone());
            ways.push((slot, self.actors.ways_back.take(slot, body.as_ref())?));
            total += bytes;
        }
        Some(move || {
            let mut bytes = Vec::with_capacity(total);
            ways.into_iter()
                .for_each(|(slot, way)| crate::codec::append(&(BODY, slot, way.follow()), &mut bytes));
            Volume { bytes: bytes.into(), rest }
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
        fn volumes_have_the_bodies_of_the_cut_whatever_is_changed_retired_or_undone_meanwhile(
            sizes in prop::array::uniform6(prop_oneof![900usize..1100, Just(3 << 20)]),
            changes in prop::collection::vec((0u32..6, 0u8..12, 0usize..200, 0usize..200), 0..40),
        ) {
            let mut state = State::default();
            for (slot, size) in (0..).zip(sizes) {
                let saved = [Vec::from_iter((0..size).map(|at| (at % 251) as u8)).into(), Blob::default()];
                state.actors.set(0, slot, Some(Actor { saved, ..Actor::default() }));
            }
            let (expected, mut volume) = (bodies(&state), state.clone().first_volume());
            state.keep_bodies(true);
            let (mut snapshot, mut changes) = (volume.bytes.whole().to_vec(), (1..).zip(changes));
            let total = snapshot.len() + volume.rest.iter().map(|it| it.1).sum::<usize>();
            while !volume.rest.is_empty() {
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
                volume = state.next_volume(volume.rest).unwrap()();
                snapshot.extend(&*volume.bytes.whole());
            }
            prop_assert!(snapshot.len() == total && bodies(&State::decode(&snapshot).unwrap()) == expected);
        }
    }
}
