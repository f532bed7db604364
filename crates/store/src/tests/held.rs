//! How much of a small disk the files for the next snapshots take.

use tidegate_base::{Lane, Pool, SPARE_BYTES_MAX, ShardId, Snapshot, Write};

use super::{
    SEGMENT_BYTES, SimulatedDisk, directories, directory, open,
    scheduling::{settle, snapshot},
};
use crate::{Disk, credit, disk::Directories, log::Log, queue::Request};

const SHARDS: usize = 3;
const MIB: usize = 1 << 20;

/// Equipment shards that each have a snapshot of this size.
fn shards_of(bytes: usize) -> (Log, SimulatedDisk) {
    let disk = SimulatedDisk::default();
    let (mut log, ..) = open(&disk, SEGMENT_BYTES).unwrap();
    install(&mut log, &disk, 1, bytes);
    (log, disk)
}

fn install(log: &mut Log, disk: &SimulatedDisk, number: u64, bytes: usize) {
    for shard in (0..SHARDS as u32).map(ShardId) {
        let write = Write::Install(Snapshot { bytes: vec![9; bytes].into(), ..snapshot(number) });
        log.handle_request(shard, Pool::Equipment, Request::Write { number, lane: Lane::Lazy, write });
    }
    settle(log, disk);
}

/// Gives the size of each file that is then held.
fn provide(log: &Log, disk: &SimulatedDisk, directories: &Directories) -> Vec<usize> {
    credit::provide(directories, &log.debts());
    disk.files().into_iter().filter(|(name, _)| name.contains("next-")).map(|(_, bytes)| bytes).collect()
}

#[test]
fn they_leave_the_room_that_ordinary_work_needs_and_are_whole_once_there_is_more() {
    let (log, disk) = shards_of(12 * MIB);
    let directories = directories(&disk);
    for free in [90, 100, 110, 120] {
        disk.leave_free(free * MIB);
        provide(&log, &disk, &directories);
        let left = directory(&disk, Pool::Equipment).free_bytes().unwrap();
        assert!(left >= (SHARDS * 12 * MIB) as u64 + SPARE_BYTES_MAX, "{left} of {free} MiB");
    }
    disk.leave_free(200 * MIB);
    let held = provide(&log, &disk, &directories);
    assert!(held.len() == 2 * SHARDS && held.iter().all(|&bytes| bytes >= 13 * MIB), "{held:?}");
    disk.leave_free(0);
    assert_eq!(provide(&log, &disk, &directories), held);
}

#[test]
fn a_small_state_has_them_on_a_disk_that_is_short() {
    let (log, disk) = shards_of(MIB / 2);
    disk.leave_free(20 * MIB);
    let held = provide(&log, &disk, &directories(&disk));
    assert!(held.len() == 2 * SHARDS && held.iter().all(|&bytes| bytes > 3 * MIB / 2), "{held:?}");
}

#[test]
fn a_state_that_has_outgrown_them_gets_their_space_back() {
    let (mut log, disk) = shards_of(16 * MIB);
    let directories = directories(&disk);
    assert_eq!(provide(&log, &disk, &directories), [17 * MIB; 2 * SHARDS]);
    install(&mut log, &disk, 2, 18 * MIB);
    disk.leave_free(0);
    provide(&log, &disk, &directories);
    assert!(disk.free_bytes("node".as_ref()).unwrap() >= 90 * MIB as u64);
}

#[test]
fn a_large_state_has_them_only_on_an_ample_disk_and_keeps_them_when_that_fills() {
    let (log, disk) = shards_of(20 * MIB);
    disk.leave_free(300 * MIB);
    assert_eq!(provide(&log, &disk, &directories(&disk)), [2 * MIB; 2 * SHARDS]);
    disk.leave_free(500 * MIB);
    assert_eq!(provide(&log, &disk, &directories(&disk)), [21 * MIB; 2 * SHARDS]);
    disk.leave_free(0);
    assert_eq!(provide(&log, &disk, &directories(&disk)), [21 * MIB; 2 * SHARDS]);
}

#[test]
fn a_large_state_that_has_shrunk_gives_their_space_back() {
    for restarts in [false, true] {
        let (mut log, disk) = shards_of(20 * MIB);
        let [first, second] = [(); 2].map(|()| directories(&disk));
        assert_eq!(provide(&log, &disk, &first), [21 * MIB; 2 * SHARDS]);
        install(&mut log, &disk, 2, MIB / 2);
        let held = provide(&log, &disk, if restarts { &second } else { &first });
        assert!(held.len() == 2 * SHARDS && held.iter().all(|&bytes| bytes <= 2 * MIB), "{held:?}");
    }
}
