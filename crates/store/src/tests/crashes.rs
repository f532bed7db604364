//! Random requests, crashes and corruption, against a model that lists every state of each shard.

use std::collections::BTreeMap;

use fastrand::Rng;
use tidegate_base::{Lane, Pool, Position, Rope, ShardId, Slab, Snapshot, StoredShard, Term, Write};
use tidegate_replication::mark_damaged;

use super::{SEGMENT_BYTES, SimulatedDisk, directory, entry, open};
use crate::{
    DiskError,
    chore::Chore,
    disk::BLOCK,
    log::{Frame, Log, SHARED_BYTES_MAX, Written},
    queue::{Request, Synced},
    recovery::Damage,
    store::POOLS,
};

/// `TIDEGATE_STORE_SEEDS` runs more.
fn seeds() -> std::ops::Range<u64> {
    0..std::env::var("TIDEGATE_STORE_SEEDS").map_or(600, |seeds| seeds.parse().unwrap())
}

#[test]
fn acknowledged_writes_survive_crashes_at_any_call() {
    let acknowledged: usize = seeds().map(|seed| World::new(seed, false).run().acknowledged).sum();
    assert!(acknowledged > 10 * seeds().count());
}

#[test]
fn likewise_when_snapshots_pass_writes_that_wait_for_room() {
    let run = |seed| World { lacks_room: true, ..World::new(seed, false) }.run().acknowledged;
    assert!(seeds().map(run).sum::<usize>() > 10 * seeds().count());
}

#[test]
fn likewise_when_snapshots_share_volumes() {
    let run =
        |seed| World { has_slabs: true, lacks_room: seed % 3 == 0, ..World::new(seed, seed % 3 == 1) }.run();
    assert!(seeds().map(|seed| run(seed).volumes).sum::<usize>() > seeds().count() / 4);
}

/// With a few slabs, most of which the snapshots of nearby entries have too.
fn with_slabs(bytes: &[u8], index: u64) -> Rope {
    let slab =
        |number: u64| Slab::from(Vec::from_iter((0..1100 + number).map(|at| (at * (number + 1)) as u8)));
    let slabs = Vec::from_iter((index..index + 6).map(slab));
    Rope::encoding(&(index, &slabs, bytes), [].into_iter(), slabs.iter())
}

#[test]
fn corruption_leaves_only_states_that_a_shard_really_had() {
    let totals: Vec<_> = seeds().map(|seed| World::new(seed, true).run()).collect();
    let rolled_back: usize = totals.iter().map(|it| it.rolled_back).sum();
    assert!(totals.iter().any(|it| it.marked > 0), "no meta ever had to be marked");
    assert!(rolled_back > seeds().count() / 2, "the corruption hardly ever hit anything");
}

/// A shard with its whole log since the last install, and every snapshot that may stand for a part.
#[derive(Clone, Debug, Default)]
struct State {
    stored: StoredShard,
    compactions: Vec<Snapshot>,
}

impl State {
    /// Compaction is not ordered with writes, so any of the snapshots may have taken effect.
    fn explains(&self, found: &StoredShard) -> bool {
        let is_compacted_by = |snapshot: &Snapshot| {
            let after =
                self.stored.entries.iter().filter(|entry| entry.position.index > snapshot.position.index);
            found.meta == self.stored.meta
                && found.snapshot.as_ref() == Some(snapshot)
                && after.eq(&found.entries)
        };
        *found == self.stored || self.compactions.iter().any(is_compacted_by)
    }

    fn committed(&self) -> u64 {
        self.compactions
            .last()
            .or(self.stored.snapshot.as_ref())
            .map_or(0, |snapshot| snapshot.position.index)
    }

    fn last(&self) -> u64 {
        self.stored.entries.last().map_or(self.committed(), |entry| entry.position.index)
    }
}

/// A shard's states since the last recovery. A write's number is the place of its result.
struct History {
    states: Vec<State>,
    acknowledged: usize,
}

#[derive(Default)]
struct Totals {
    acknowledged: usize,
    rolled_back: usize,
    marked: usize,
    volumes: usize,
}

struct World {
    seed: u64,
    rng: Rng,
    corrupting: bool,
    corrupted: bool,
    lacks_room: bool,
    has_slabs: bool,
    /// A start has crashed since the corruption, perhaps after it had marked a shard.
    was_interrupted: bool,
    disk: SimulatedDisk,
    shards: BTreeMap<ShardId, History>,
    term: u64,
    totals: Totals,
}

fn empty(shard: ShardId) -> StoredShard {
    StoredShard { shard, ..StoredShard::default() }
}

impl History {
    fn from(stored: StoredShard) -> Self {
        Self { states: vec![State { stored, compactions: vec![] }], acknowledged: 0 }
    }
}

impl World {
    fn new(seed: u64, corrupting: bool) -> Self {
        Self {
            seed,
            rng: Rng::with_seed(seed),
            corrupting,
            corrupted: false,
            lacks_room: false,
            has_slabs: false,
            was_interrupted: false,
            disk: SimulatedDisk::default(),
            shards: (0..3).map(ShardId).map(|shard| (shard, History::from(empty(shard)))).collect(),
            term: 0,
            totals: Totals::default(),
        }
    }

    fn run(mut self) -> Totals {
        for _ in 0..8 {
            let calls = [40, 150, 600][self.rng.usize(..3)];
            self.disk.fail_after(Some(self.rng.usize(..calls)));
            let Err(error) = self.run_until_crash();
            assert!(error.to_string().ends_with("crashed"), "seed {}: {error}", self.seed);
            // Otherwise only the process died, and the next one sees what it left in the cache.
            if self.rng.u8(..3) > 0 {
                self.disk.lose_power(&mut self.rng);
            }
            if self.corrupting && self.rng.bool() {
                self.corrupt();
            }
        }
        self.disk.fail_after(None);
        self.recover().unwrap();
        let names: Vec<_> = self.disk.files().into_iter().map(|(name, _)| name).collect();
        let count = |suffix| names.iter().filter(|name| name.ends_with(suffix)).count();
        let snapshots =
            self.shards.values().filter(|shard| shard.states[0].stored.snapshot.is_some()).count();
        assert_eq!((count(".draft"), count(".snapshot")), (0, snapshots), "seed {}: litter", self.seed);
        self.totals.volumes = count(".volume");
        assert!(self.totals.volumes <= 6 * snapshots, "seed {}: litter", self.seed);
        self.totals
    }

    fn run_until_crash(&mut self) -> Result<std::convert::Infallible, DiskError> {
        let mut log = self.recover()?;
        let mut chores: Vec<(Pool, Chore)> = Vec::new();
        let (mut begun, mut written): (Vec<Frame>, Vec<Written>) = Default::default();
        loop {
            match self.rng.u8(..19) {
                0..4 => self.request(&mut log),
                4..10 => begun.extend(log.begin(POOLS[self.rng.usize(..2)])?),
                10..13 => written.extend(self.take_any(&mut begun).map(Frame::write).transpose()?),
                13..16 => {
                    self.take_any(&mut written).into_iter().for_each(|it| self.acknowledge(log.finish(it)))
                }
                _ => {
                    if let Some((pool, chore)) = self.take_any(&mut chores) {
                        self.acknowledge(log.handle_done(pool, chore.run(&directory(&self.disk, pool))?)?);
                    }
                }
            }
            if self.lacks_room && self.rng.u8(..100) == 0 {
                log.set_limits(Some(log.debts().map(|debt| debt.taken + self.rng.usize(..2) * BLOCK)));
            }
            log.overtake()?;
            chores.extend(std::iter::from_fn(|| log.poll_chore()));
        }
    }

    fn take_any<T>(&mut self, items: &mut Vec<T>) -> Option<T> {
        self.rng.choice(0..items.len()).map(|at| items.swap_remove(at))
    }

    fn recover(&mut self) -> Result<Log, DiskError> {
        let (log, found, damage) =
            open(&self.disk, SEGMENT_BYTES).inspect_err(|_| self.was_interrupted = self.corrupted)?;
        let seed = self.seed;
        assert!(self.corrupted || damage.is_empty(), "seed {seed}: a crash was reported as {damage:?}");
        for (&shard, history) in &mut self.shards {
            let found = found.iter().find(|found| found.shard == shard).cloned().unwrap_or(empty(shard));
            // It promises nothing.
            let found = StoredShard { stash: Vec::new(), ..found };
            if damage.iter().any(|it| matches!(it, Damage::Records { shard: which, .. } if *which == shard)) {
                self.totals.marked += usize::from(history.states.iter().all(|it| !it.stored.meta.is_empty()));
                history
                    .states
                    .iter_mut()
                    .for_each(|state| state.stored.meta = mark_damaged(&state.stored.meta));
            }
            let current = &history.states[history.acknowledged..];
            if !current.iter().any(|state| state.explains(&found)) {
                let had = |state: &State| {
                    let is_marked = self.was_interrupted && found.meta == mark_damaged(&state.stored.meta);
                    let meta = if is_marked { &state.stored.meta } else { &found.meta };
                    state.explains(&StoredShard { meta: meta.clone(), ..found.clone() })
                };
                let honest = found == empty(shard) || history.states.iter().any(had);
                assert!(honest, "seed {seed}: the shard never was {found:?}");
                assert!(self.corrupted, "seed {seed}: an acknowledged write is missing from {found:?}");
                self.totals.rolled_back += 1;
            }
            *history = History::from(found);
        }
        (self.corrupted, self.was_interrupted) = (false, false);
        Ok(log)
    }

    fn request(&mut self, log: &mut Log) {
        // Shard 0 is nearly idle, so that its records get carried forward.
        let shard = ShardId(if self.rng.u8(..30) == 0 { 0 } else { self.rng.u32(1..3) });
        let (bytes, rng) = (self.bytes(), &mut self.rng);
        let states = &mut self.shards.get_mut(&shard).unwrap().states;
        let mut state = states.last().unwrap().clone();
        let lane = [Lane::Safety, Lane::Prompt, Lane::Lazy][rng.usize(..3)];
        let numbered = |write| Request::Write { number: states.len() as u64, lane, write };
        let (committed, last) = (state.committed(), state.last());
        let pool = if shard.0 == 1 { Pool::Planning } else { Pool::Equipment };
        self.term += 1;
        let request = match rng.u8(..100) {
            0 => {
                state = State { stored: empty(shard), compactions: vec![] };
                Request::Forget
            }
            1..4 => {
                let position = Position { term: Term(self.term), index: rng.u64(1..last + 3) };
                // The stash has a part of it, or other bytes, which may be more.
                let fetched = if rng.bool() { bytes.clone() } else { [&[7], &bytes[..], &[7; 9]].concat() };
                let pieces = fetched.chunks(1 + rng.usize(..=fetched.len())).take(rng.usize(..4));
                pieces.fold(0, |offset, piece| {
                    log.handle_request(shard, pool, Request::Stash { offset, bytes: piece.into() });
                    offset + piece.len()
                });
                let snapshot = Snapshot { position, bytes: bytes.into() };
                (state.stored.snapshot, state.stored.entries) = (Some(snapshot.clone()), vec![]);
                state.compactions.clear();
                numbered(Write::Install(snapshot))
            }
            4..12 if last > committed => {
                let index = rng.u64(committed + 1..=last);
                let covered =
                    state.stored.entries.iter().find(|entry| entry.position.index == index).unwrap();
                let bytes = if self.has_slabs { with_slabs(&bytes, index) } else { bytes.into() };
                let snapshot = Snapshot { position: covered.position, bytes };
                state.compactions.push(snapshot.clone());
                Request::Compact(snapshot)
            }
            12..20 => {
                // A replica's own begins with its epoch. Other bytes could not take the mark of damage.
                let epoch = [self.term as u8 | 0x80, (self.term >> 7) as u8 & 0x7f];
                state.stored.meta = [&epoch[..], &[0; 32], &bytes].concat().into();
                assert_ne!(mark_damaged(&state.stored.meta), state.stored.meta);
                numbered(Write::Meta(state.stored.meta.clone()))
            }
            kind => {
                let index = if kind < 30 { rng.u64(committed + 1..=last + 1) } else { last + 1 };
                let entry = entry(self.term, index, bytes);
                state.stored.entries.retain(|kept| kept.position.index < index);
                state.stored.entries.push(entry.clone());
                numbered(Write::Entry(entry))
            }
        };
        // It may pass the writes before it, back to the one that it was taken at.
        if let (Request::Compact(snapshot), true) = (&request, self.lacks_room) {
            let holds = |it: &&mut State| it.stored.entries.iter().any(|it| it.position == snapshot.position);
            states.iter_mut().filter(holds).for_each(|it| it.compactions.push(snapshot.clone()));
        }
        states.push(state);
        log.handle_request(shard, pool, request);
    }

    fn bytes(&mut self) -> Vec<u8> {
        let longest = match self.rng.u16(..500) {
            0 => 2 * SHARED_BYTES_MAX,
            1..10 => 2 * SEGMENT_BYTES,
            10..150 => 3 * BLOCK,
            _ => 100,
        };
        let mut bytes = vec![0; self.rng.usize(..longest)];
        self.rng.fill(&mut bytes);
        bytes
    }

    fn acknowledge(&mut self, synced: Synced) {
        for (shard, number) in synced.numbers {
            let history = self.shards.get_mut(&shard).unwrap();
            assert!(number as usize > history.acknowledged, "seed {}: acknowledged out of order", self.seed);
            history.acknowledged = number as usize;
            self.totals.acknowledged += 1;
        }
    }

    fn corrupt(&mut self) {
        let files = self.disk.files().into_iter().filter(|(_, length)| *length > 0).collect::<Vec<_>>();
        let Some((name, length)) = self.rng.choice(files) else { return };
        let (at, from) = (self.rng.usize(..length), self.rng.usize(..length) / BLOCK * BLOCK);
        self.disk.corrupt(&name, |bytes| match self.rng.u8(..4) {
            0 => bytes.truncate(at),
            1 => bytes[at] ^= 1 << self.rng.u8(..8),
            2 => bytes[from..length.min(from + BLOCK)].fill(0),
            // A write that went to the wrong place.
            _ if length >= from + BLOCK => bytes.copy_within(from..from + BLOCK, 0),
            _ => bytes.clear(),
        });
        self.corrupted = true;
    }
}
