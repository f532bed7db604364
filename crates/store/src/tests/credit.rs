//! Random writes, snapshots, kills and starts on disks that stay full.

use std::convert::Infallible;

use fastrand::Rng;
use tidegate_base::{Lane, Pool, ShardId, Snapshot, Write};

use super::{SEGMENT_BYTES, SimulatedDisk, commit, directories, entry};
use crate::{
    Disk, DiskError,
    chore::Chore,
    credit,
    disk::Directories,
    log::Log,
    queue::{Request, Synced},
    recovery,
    store::POOLS,
};

/// Each shard's pool, and the least size of its snapshots. The first is too large for a spare.
const SHARDS: [(Pool, usize); 4] =
    [(Pool::Equipment, 1_400_000), (Pool::Equipment, 10), (Pool::Equipment, 10), (Pool::Planning, 10)];

#[derive(Clone, Copy, Debug)]
enum Filled {
    ByAUser,
    ByRoot,
    WithFiles,
}

#[derive(Clone, Copy, Default)]
struct Progress {
    written: u64,
    acknowledged: u64,
    /// Of the last snapshot that was asked for, and whether that is still unanswered.
    snapshot: u64,
    is_saving: bool,
}

/// A store without its threads.
struct Run<'a> {
    log: Log,
    directories: Directories,
    chores: Vec<(Pool, Chore)>,
    shards: &'a mut [Progress; 4],
}

fn bytes_of(index: u64) -> Vec<u8> {
    vec![index as u8; index as usize * 7919 % 6000]
}

fn snapshot_of(shard: usize, index: u64) -> Snapshot {
    let bytes = [vec![9; SHARDS[shard].1], bytes_of(index)].concat();
    Snapshot { position: entry(1, index, vec![]).position, bytes: bytes.into() }
}

impl<'a> Run<'a> {
    fn start(disk: &SimulatedDisk, shards: &'a mut [Progress; 4]) -> Result<Self, DiskError> {
        let directories = directories(disk);
        let mut found = recovery::read(&directories)?;
        assert_eq!(found.damage, []);
        recovery::make_durable(&directories, &mut found)?;
        let log = Log::open(&directories, SEGMENT_BYTES, &found)?;
        assert!(found.stored.len() == SHARDS.len() || shards.iter().all(|it| it.acknowledged == 0));
        for (at, stored) in found.stored.iter().enumerate() {
            let snapshot = stored.snapshot.as_ref().map_or(0, |it| it.position.index);
            let written = snapshot + stored.entries.len() as u64;
            assert!(stored.snapshot == Some(snapshot_of(at, snapshot)) && written >= shards[at].acknowledged);
            assert!((snapshot + 1..).zip(&stored.entries).all(|(at, it)| *it == entry(1, at, bytes_of(at))));
            shards[at] = Progress { written, acknowledged: written, snapshot, is_saving: false };
        }
        directories.of(Pool::Planning).reserve.set_running(true);
        let mut run = Self { log, directories, chores: Vec::new(), shards };
        run.provide();
        Ok(run)
    }

    fn provide(&mut self) {
        self.directories.of(Pool::Planning).reserve.set_owed(self.log.owed_bytes());
        self.log.set_limits(credit::provide(&self.directories, &self.log.debts()));
    }

    fn request(&mut self, shard: usize, request: Request) {
        self.log.handle_request(ShardId(shard as u32), SHARDS[shard].0, request);
    }

    fn append(&mut self, shard: usize) {
        self.shards[shard].written += 1;
        let number = self.shards[shard].written;
        let write = Write::Entry(entry(1, number, bytes_of(number)));
        self.request(shard, Request::Write { number, lane: Lane::Safety, write });
    }

    /// The other replicas may have committed all that waits here. Or it is far behind, and gets theirs.
    fn snapshot(&mut self, shard: usize, is_theirs: bool) {
        let own = &mut self.shards[shard];
        own.written += u64::from(is_theirs);
        if is_theirs || !own.is_saving && own.written > own.snapshot {
            (own.snapshot, own.is_saving) = (own.written, true);
            let (number, snapshot) = (own.written, snapshot_of(shard, own.written));
            match is_theirs {
                true => self.request(
                    shard,
                    Request::Write { number, lane: Lane::Lazy, write: Write::Install(snapshot) },
                ),
                false => self.request(shard, Request::Compact(snapshot)),
            }
        }
    }

    fn note(&mut self, synced: Synced) -> Result<(), DiskError> {
        for (shard, number) in synced.numbers {
            self.shards[shard.0 as usize].acknowledged = number;
        }
        if let Some((shard, index, had_room)) = synced.compacted {
            assert!(had_room, "shard {} had no room for a snapshot", shard.0);
            let own = &mut self.shards[shard.0 as usize];
            own.is_saving &= own.snapshot != index;
        }
        self.log.overtake()?;
        self.chores.extend(std::iter::from_fn(|| self.log.poll_chore()));
        Ok(())
    }

    fn write_frame(&mut self, pool: Pool) -> Result<(), DiskError> {
        let synced = commit(&mut self.log, pool)?;
        self.note(synced)
    }

    /// One that would have to wait for room fails.
    fn do_chore(&mut self, at: usize) -> Result<(), DiskError> {
        let (pool, chore) = self.chores.swap_remove(at);
        let synced = self.log.handle_done(pool, chore.run(&self.directories.of(pool).without_waiting())?)?;
        self.note(synced)
    }

    /// With snapshots, every write gets through.
    fn settle(&mut self) -> Result<(), DiskError> {
        for _ in 0..1000 {
            (0..SHARDS.len()).for_each(|shard| self.snapshot(shard, false));
            self.provide();
            POOLS.into_iter().try_for_each(|pool| self.write_frame(pool))?;
            while !self.chores.is_empty() {
                self.do_chore(0)?;
            }
            if self.log.is_settled() {
                assert!(self.shards.iter().all(|it| it.acknowledged == it.written));
                return Ok(());
            }
        }
        panic!("the store is stuck");
    }

    /// Counts the times that it has found entries waiting for credit.
    fn go_on(
        &mut self,
        disk: &SimulatedDisk,
        rng: &mut Rng,
        waits: &mut usize,
    ) -> Result<Infallible, DiskError> {
        let takes_snapshots = rng.bool();
        for _ in 0..1500 {
            match rng.u8(..100) {
                0..35 => self.append(rng.usize(..SHARDS.len())),
                35..70 => self.write_frame(POOLS[rng.usize(..2)])?,
                70..90 if !self.chores.is_empty() => self.do_chore(rng.usize(..self.chores.len()))?,
                90..99 => self.provide(),
                99 if takes_snapshots => self.snapshot(rng.usize(..SHARDS.len()), rng.u8(..4) == 0),
                _ => {}
            }
        }
        *waits += usize::from(self.log.is_at_rest() && !self.log.is_settled());
        if takes_snapshots {
            self.settle()?;
        }
        disk.fail_after(Some(0));
        self.directories.of(Pool::Planning).list().map(|_| unreachable!("it has crashed"))
    }
}

fn run(filled: Filled, seed: u64) -> usize {
    let (disk, mut rng, mut shards, mut waits) =
        (SimulatedDisk::default(), Rng::with_seed(seed), Default::default(), 0);
    if let Filled::ByRoot = filled {
        disk.withhold_space();
    }
    let mut run = Run::start(&disk, &mut shards).unwrap();
    (0..SHARDS.len()).for_each(|shard| run.snapshot(shard, true));
    run.settle().unwrap();
    run.provide();
    disk.write_back();
    match filled {
        Filled::ByRoot => disk.overdraw(),
        Filled::WithFiles => disk.take_free_inodes(),
        Filled::ByAUser => {
            // As if a large state had spent most of it.
            disk.resize("node/reserve".as_ref(), 2600 << 10).unwrap();
            disk.leave_free(0);
        }
    }
    for round in 0..12 {
        disk.fail_after([Some(rng.usize(..100)), Some(rng.usize(..3000)), None][rng.usize(..3)]);
        let Err(error) =
            Run::start(&disk, &mut shards).and_then(|mut it| it.go_on(&disk, &mut rng, &mut waits));
        assert!(error.to_string().ends_with("crashed"), "{filled:?}, seed {seed}, round {round}: {error}");
        if rng.u8(..3) == 0 {
            disk.lose_power(&mut rng);
        }
    }
    disk.fail_after(None);
    let mut run = Run::start(&disk, &mut shards).unwrap();
    (0..400).for_each(|at| run.append(at % SHARDS.len()));
    run.settle().unwrap();
    waits
}

/// `TIDEGATE_STORE_SEEDS` runs more.
fn starts_and_goes_on(filled: Filled) {
    let seeds = std::env::var("TIDEGATE_STORE_SEEDS").map_or(6, |seeds| seeds.parse::<u64>().unwrap() / 100);
    assert!((0..seeds).map(|seed| run(filled, seed)).sum::<usize>() > 0, "the room never ran out");
}

#[test]
fn every_start_succeeds_and_snapshots_get_every_write_through_on_a_full_disk() {
    starts_and_goes_on(Filled::ByAUser);
}

#[test]
fn likewise_on_one_that_root_has_filled() {
    starts_and_goes_on(Filled::ByRoot);
}

#[test]
fn likewise_on_one_without_inodes() {
    starts_and_goes_on(Filled::WithFiles);
}
