//! Disks on which freeing space gives the store nothing: root has filled one, and another has no inodes.

use fastrand::Rng;
use tidegate_base::{Lane, Pool, Snapshot, StoredShard};

use super::{
    SEGMENT_BYTES, SimulatedDisk, commit, directories,
    scheduling::{A, B, append, request, snapshot},
};
use crate::{DiskError, credit, disk::Directories, log::Log, queue::Request, recovery, store::POOLS};

/// A store without its threads.
struct Run {
    log: Log,
    directories: Directories,
}

impl Run {
    fn start(disk: &SimulatedDisk) -> Result<(Self, Vec<StoredShard>), DiskError> {
        let directories = directories(disk);
        let mut found = recovery::read(&directories)?;
        assert_eq!(found.damage, []);
        recovery::make_durable(&directories, &mut found)?;
        let log = Log::open(&directories, SEGMENT_BYTES, &found)?;
        Ok((Self { log, directories }, found.stored))
    }

    fn provide(&mut self) {
        self.log.set_limits(credit::provide(&self.directories, &self.log.debts()));
    }

    fn settle(&mut self) -> Result<(), DiskError> {
        while !self.log.is_settled() {
            self.provide();
            self.log.overtake()?;
            for pool in POOLS {
                commit(&mut self.log, pool)?;
            }
            while let Some((pool, chore)) = self.log.poll_chore() {
                self.log.handle_done(pool, chore.run(self.directories.of(pool))?)?;
            }
        }
        Ok(())
    }

    /// Logs a stop, and now and then takes a snapshot. Their sizes go up and down.
    fn stop(&mut self, index: u64) -> Result<(), DiskError> {
        request(&mut self.log, B, append(index, 300, Lane::Safety));
        if index.is_multiple_of(10) {
            request(&mut self.log, B, Request::Compact(uneven_snapshot(index)));
        }
        self.settle()
    }
}

fn uneven_snapshot(index: u64) -> Snapshot {
    Snapshot { bytes: vec![index as u8; index as usize * 7919 % 40_000].into(), ..snapshot(index) }
}

/// Each has a planning shard with 20 entries yet to file, and an equipment shard with 10 stops.
fn full_disks() -> [SimulatedDisk; 2] {
    [true, false].map(|is_by_root| {
        let disk = SimulatedDisk::default();
        if is_by_root {
            disk.withhold_space();
        }
        let (mut run, _) = Run::start(&disk).unwrap();
        (1..=10).for_each(|index| run.stop(index).unwrap());
        request(&mut run.log, A, append(1, 10, Lane::Lazy));
        run.settle().unwrap();
        for index in 2..=20 {
            request(&mut run.log, A, append(index, 12_000, Lane::Lazy));
            commit(&mut run.log, Pool::Planning).unwrap();
        }
        run.provide();
        if is_by_root {
            disk.overdraw()
        } else {
            disk.take_free_inodes()
        }
        disk
    })
}

#[test]
fn a_node_serves_stops_and_starts_again_and_again() {
    for disk in full_disks() {
        for last in (10..600).step_by(30) {
            let (mut run, found) = Run::start(&disk).unwrap();
            assert_eq!((found[0].entries.len(), &found[1].snapshot), (20, &Some(uneven_snapshot(last))));
            (last + 1..=last + 30).for_each(|index| run.stop(index).unwrap());
        }
    }
}

#[test]
fn a_power_cut_at_any_call_loses_nothing_that_was_written_over_a_spare() {
    for disk in full_disks() {
        let (mut rng, mut acknowledged) = (Rng::with_seed(1), 10);
        for _ in 0..150 {
            disk.fail_after(Some(rng.usize(..250)));
            let mut run_until_crash = || -> Result<std::convert::Infallible, DiskError> {
                let (mut run, found) = Run::start(&disk)?;
                let snapshot = found[1].snapshot.clone().unwrap();
                assert_eq!(
                    (found[0].entries.len(), &snapshot),
                    (20, &uneven_snapshot(snapshot.position.index))
                );
                let last = snapshot.position.index + found[1].entries.len() as u64;
                assert!(last >= acknowledged);
                acknowledged = last;
                loop {
                    run.stop(acknowledged + 1)?;
                    acknowledged += 1;
                }
            };
            let Err(error) = run_until_crash();
            assert!(error.to_string().ends_with("crashed"), "{error}");
            if rng.u8(..3) > 0 {
                disk.lose_power(&mut rng);
            }
        }
        assert!(acknowledged > 200, "{acknowledged}");
    }
}
