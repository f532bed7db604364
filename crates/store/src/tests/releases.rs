//! The directories that releases have written go through starts, writes, snapshots, kills and power cuts.

use std::{convert::Infallible, fs, io::Read, path::Path};

use fastrand::Rng;
use flate2::read::GzDecoder;
use tidegate_base::{Entry, Lane, Pool, Position, Snapshot, StoredShard, Write};

use super::{SimulatedDisk, commit, directories};
use crate::{
    Disk, DiskError, Mode, credit, log::Log, queue::Request, recovery, segments::SEGMENT_BYTES, store::POOLS,
};

const ROUNDS: usize = 16;

#[derive(Clone, Copy, Debug)]
enum Room {
    Ample,
    /// From before the first start.
    Short,
    /// After the first start.
    FilledByAUser,
    FilledByRoot,
}

/// The first node's directory.
fn unpack(archive: &Path) -> SimulatedDisk {
    let (disk, file) = (SimulatedDisk::default(), fs::File::open(archive).unwrap());
    for mut file in tar::Archive::new(GzDecoder::new(file)).entries().unwrap().map(Result::unwrap) {
        let Ok(path) = file.path().unwrap().strip_prefix("n0").map(|it| Path::new("node").join(it)) else {
            continue;
        };
        if path.ends_with(crate::reserve::FILE) {
            disk.resize(&path, file.size()).unwrap();
        } else if file.header().entry_type().is_file() {
            let (mut bytes, mut copy) = (Vec::new(), disk.open(&path, Mode::Fresh).unwrap());
            file.read_to_end(&mut bytes).unwrap();
            copy.write_at(&bytes, 0).and_then(|()| copy.sync()).unwrap();
        }
    }
    disk.write_back();
    disk
}

/// The archive's one shard, and how far the log that continues it is durable.
struct History {
    first: StoredShard,
    acknowledged: u64,
}

impl History {
    fn last_of(stored: &StoredShard) -> Position {
        stored.entries.last().map_or_else(|| stored.snapshot.as_ref().unwrap().position, |it| it.position)
    }

    fn entry(&self, index: u64) -> Entry {
        let own = self.first.entries.iter().find(|it| it.position.index == index).cloned();
        let position = Position { index, ..Self::last_of(&self.first) };
        own.unwrap_or_else(|| Entry {
            position,
            bytes: vec![index as u8; index as usize * 7919 % 60_000].into(),
        })
    }

    fn snapshot(&self, index: u64) -> Snapshot {
        let own = self.first.snapshot.clone().filter(|it| it.position.index == index);
        let bytes = vec![index as u8; index as usize * 7919 % 300_000].into();
        own.unwrap_or_else(|| Snapshot { position: self.entry(index).position, bytes })
    }

    /// Starts, finds all that was acknowledged, and logs so many entries.
    fn run(&mut self, disk: &SimulatedDisk, entries: u64) -> Result<(), DiskError> {
        let directories = directories(disk);
        let mut found = recovery::read(&directories)?;
        assert_eq!(found.damage, []);
        let stored = found.stored[0].clone();
        let (base, last) = (stored.snapshot.as_ref().unwrap().position.index, Self::last_of(&stored).index);
        assert!(last >= self.acknowledged && stored.meta == self.first.meta);
        assert!(stored.snapshot == Some(self.snapshot(base)));
        assert!(stored.entries.into_iter().eq((base + 1..=last).map(|index| self.entry(index))));
        recovery::make_durable(&directories, &mut found)?;
        let mut log = Log::open(&directories, SEGMENT_BYTES, &found)?;
        self.acknowledged = last;
        directories.of(Pool::Planning).reserve.set_running(true);
        for number in last + 1..=last + entries {
            let (lane, write) = (Lane::Safety, Write::Entry(self.entry(number)));
            log.handle_request(stored.shard, Pool::Equipment, Request::Write { number, lane, write });
            if number % 15 == 0 {
                log.handle_request(stored.shard, Pool::Equipment, Request::Compact(self.snapshot(number)));
            }
            for step in 0.. {
                log.set_limits(credit::provide(&directories, &log.debts()));
                log.overtake()?;
                POOLS.into_iter().try_for_each(|pool| commit(&mut log, pool).map(drop))?;
                while let Some((pool, chore)) = log.poll_chore() {
                    log.handle_done(pool, chore.run(&directories.of(pool).without_waiting())?)?;
                }
                if log.is_settled() {
                    break;
                }
                // A crashed disk gives no credit.
                directories.of(Pool::Planning).list()?;
                assert!(step < 20, "the store is stuck");
                // As a node does when its entries wait.
                let snapshot = self.snapshot(number - 1);
                log.handle_request(stored.shard, Pool::Equipment, Request::Compact(snapshot));
            }
            self.acknowledged = number;
        }
        Ok(())
    }

    fn crash(&mut self, disk: &SimulatedDisk, calls: usize, rng: &mut Rng) {
        disk.fail_after(Some(calls));
        let Err(error) = self.run(disk, 1 << 32).map(|()| -> Infallible { unreachable!("it crashes") });
        assert!(error.to_string().ends_with("crashed"), "{error}");
        disk.fail_after(None);
        if rng.u8(..3) > 0 {
            disk.lose_power(rng);
        }
    }
}

fn keeps_everything(room: Room) {
    let seeds = std::env::var("TIDEGATE_STORE_SEEDS").map_or(1, |seeds| seeds.parse::<u64>().unwrap() / 100);
    let archives = fs::read_dir(concat!(env!("CARGO_MANIFEST_DIR"), "/../tidegate/tests/data")).unwrap();
    let archives = archives.map(|file| file.unwrap().path());
    for (archive, seed) in archives.flat_map(|path| (0..seeds).map(move |seed| (path.clone(), seed))) {
        eprintln!("{}, seed {seed}", archive.display());
        let (disk, mut rng) = (unpack(&archive), Rng::with_seed(seed));
        let first = recovery::read(&directories(&disk)).unwrap().stored.remove(0);
        let mut history = History { acknowledged: History::last_of(&first).index, first };
        match room {
            Room::Short => disk.leave_free(14 << 20),
            Room::FilledByRoot => disk.withhold_space(),
            Room::Ample | Room::FilledByAUser => {}
        }
        // Each of these gets further into the first start.
        (1..=ROUNDS).for_each(|round| history.crash(&disk, 12 * round + rng.usize(..12), &mut rng));
        history.run(&disk, 20).unwrap();
        disk.write_back();
        match room {
            Room::FilledByAUser => disk.leave_free(0),
            Room::FilledByRoot => disk.overdraw(),
            Room::Ample | Room::Short => {}
        }
        (0..ROUNDS).for_each(|_| history.crash(&disk, rng.usize(..1000), &mut rng));
        history.run(&disk, 200).unwrap();
        history.run(&disk, 0).unwrap();
    }
}

#[test]
fn each_keeps_all_that_it_had_and_all_that_is_acknowledged_since() {
    keeps_everything(Room::Ample);
}

#[test]
fn likewise_on_a_disk_that_is_short() {
    keeps_everything(Room::Short);
}

#[test]
fn likewise_on_one_that_fills() {
    keeps_everything(Room::FilledByAUser);
}

#[test]
fn likewise_on_one_that_root_fills() {
    keeps_everything(Room::FilledByRoot);
}
