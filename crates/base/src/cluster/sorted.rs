//! Sorted lists of actors, as sets have them. A cluster may have thousands, each of thousands, and these are read in a
//! leader's step. So nothing here looks at each actor.

use std::ops::Range;

use crate::{ActorId, ShardId};

/// Splits `actors` at the lengths that `first_len` gives of what is left. Each must be at least one.
pub(crate) fn split<'a>(
    mut actors: &'a [ActorId],
    first_len: impl Fn(&'a [ActorId]) -> usize,
) -> impl Iterator<Item = &'a [ActorId]> {
    std::iter::from_fn(move || {
        let length = (!actors.is_empty()).then(|| first_len(actors))?;
        actors.split_off(..length)
    })
}

/// The shards that have any of them.
pub fn shards(actors: &[ActorId]) -> impl Iterator<Item = ShardId> {
    split(actors, |rest| rest.partition_point(|it| it.shard == rest[0].shard)).map(|own| own[0].shard)
}

pub fn in_shard(actors: &[ActorId], shard: ShardId) -> &[ActorId] {
    let first = actors.partition_point(|it| it.shard < shard);
    &actors[first..actors.partition_point(|it| it.shard <= shard)]
}

/// The slots of one shard's actors, in runs without gaps.
pub fn slot_runs(actors: &[ActorId]) -> impl Iterator<Item = Range<u32>> {
    let first_len = |rest: &[ActorId]| {
        let (mut known, mut beyond) = (1, rest.len() + 1);
        while known + 1 < beyond {
            let length = known.midpoint(beyond);
            let is_whole = (rest[length - 1].slot - rest[0].slot) as usize == length - 1;
            *if is_whole { &mut known } else { &mut beyond } = length;
        }
        known
    };
    split(actors, first_len).map(|run| run[0].slot..run[run.len() - 1].slot + 1)
}

/// Remembers what was found of the latest few lists, since many sets have the same candidates.
pub struct Memo<'a, T>(Vec<(&'a [ActorId], T)>);

impl<T> Default for Memo<'_, T> {
    fn default() -> Self {
        Self(Vec::new())
    }
}

impl<'a, T> Memo<'a, T> {
    pub fn get(&mut self, actors: &'a [ActorId], find: impl FnOnce() -> T) -> &T {
        const KEPT: usize = 16;
        let known = self.0.iter().position(|it| it.0 == actors);
        let at = known.unwrap_or_else(|| {
            self.0.truncate(KEPT - 1);
            self.0.insert(0, (actors, find()));
            0
        });
        &self.0[at].1
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_list_of_a_few_slots_is_split_where_it_has_gaps() {
        for bits in 0..1u32 << 9 {
            let slots = Vec::from_iter((0..9).filter(|slot| bits >> slot & 1 == 1));
            let actors = Vec::from_iter(slots.iter().map(|&slot| ActorId { shard: ShardId(1), slot }));
            let wanted = slots.chunk_by(|a, b| a + 1 == *b).map(|run| run[0]..run[run.len() - 1] + 1);
            assert!(slot_runs(&actors).eq(wanted), "{slots:?}");
        }
    }
}
