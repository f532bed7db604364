//! What waits for what, and how much space and rewriting a long run costs.

use tidegate_base::{Lane, Pool, ShardId, Snapshot, Write};

use super::{SEGMENT_BYTES, SimulatedDisk, commit, directory, entry, open};
use crate::{
    DiskError,
    log::Log,
    queue::Request,
    store::{POOLS, name_of},
};

pub(super) const A: ShardId = ShardId(1);
/// The equipment's.
pub(super) const B: ShardId = ShardId(2);

pub(super) fn request(log: &mut Log, shard: ShardId, request: Request) {
    log.handle_request(shard, if shard == B { Pool::Equipment } else { Pool::Planning }, request);
}

pub(super) fn append(index: u64, length: usize, lane: Lane) -> Request {
    Request::Write { number: index, lane, write: Write::Entry(entry(1, index, vec![1; length])) }
}

pub(super) fn snapshot(index: u64) -> Snapshot {
    Snapshot { position: entry(1, index, vec![]).position, bytes: vec![9; 10].into() }
}

pub(super) fn settle(log: &mut Log, disk: &SimulatedDisk) {
    while !log.is_settled() {
        POOLS.into_iter().for_each(|pool| _ = commit(log, pool).unwrap());
        while let Some((pool, chore)) = log.poll_chore() {
            log.handle_done(pool, chore.run(&directory(disk, pool)).unwrap()).unwrap();
        }
    }
}

/// Shards A and B with one entry each.
pub(super) fn two_shards(segment_bytes: usize) -> (Log, SimulatedDisk) {
    let disk = SimulatedDisk::default();
    let (mut log, ..) = open(&disk, segment_bytes).unwrap();
    request(&mut log, A, append(1, 10, Lane::Lazy));
    request(&mut log, B, append(1, 10, Lane::Lazy));
    settle(&mut log, &disk);
    (log, disk)
}

fn segments(disk: &SimulatedDisk, pool: Pool) -> usize {
    let prefix = format!("{}/segment-", name_of(pool));
    disk.files().iter().filter(|(name, _)| name.contains(&prefix)).count()
}

#[test]
fn a_safety_write_passes_the_backlog_of_another_shard() {
    let (mut log, disk) = two_shards(crate::segments::SEGMENT_BYTES);
    (2..200).for_each(|index| request(&mut log, A, append(index, 64_000, Lane::Lazy)));
    request(&mut log, B, append(2, 10, Lane::Safety));
    let before = disk.bytes_written();
    let synced = commit(&mut log, Pool::Equipment).unwrap();
    assert_eq!((synced.lane, synced.numbers.contains(&(B, 2))), (Some(Lane::Safety), true));
    assert!(disk.bytes_written() - before <= 260 << 10);
    assert_eq!(commit(&mut log, Pool::Planning).unwrap().lane, Some(Lane::Lazy));
}

#[test]
fn frames_that_a_stop_may_wait_for_keep_to_what_the_disk_writes_quickly() {
    let (mut log, disk) = two_shards(crate::segments::SEGMENT_BYTES);
    log.limit_frames(128 << 10);
    (2..25).for_each(|index| request(&mut log, A, append(index, 10_000, Lane::Lazy)));
    request(&mut log, B, append(2, 10, Lane::Safety));
    let written = POOLS.map(|pool| {
        let before = disk.bytes_written();
        commit(&mut log, pool).unwrap();
        disk.bytes_written() - before
    });
    assert_eq!(written, [32 << 10, 128 << 10]);
}

#[test]
fn a_stash_outlives_a_crash_and_is_not_written_again_by_the_install() {
    let bytes = Vec::from_iter((0..300_000).map(|at| (at % 251) as u8));
    let stash = |log: &mut Log, until: usize| {
        for offset in (0..until).step_by(50_000) {
            request(log, A, Request::Stash { offset, bytes: bytes[offset..][..50_000].into() });
        }
    };
    let (mut log, disk) = two_shards(SEGMENT_BYTES);
    stash(&mut log, 200_000);
    settle(&mut log, &disk);
    disk.lose_power(&mut fastrand::Rng::with_seed(0));
    let (mut log, shards, _) = open(&disk, SEGMENT_BYTES).unwrap();
    assert!(shards[0].stash == bytes[..200_000]);

    let (before, snapshot) = (disk.bytes_written(), Snapshot { bytes: bytes.clone().into(), ..snapshot(5) });
    stash(&mut log, 250_000);
    request(
        &mut log,
        A,
        Request::Write { number: 5, lane: Lane::Prompt, write: Write::Install(snapshot.clone()) },
    );
    settle(&mut log, &disk);
    assert!(disk.bytes_written() - before < 301_000);
    let shard = open(&disk, SEGMENT_BYTES).unwrap().1.remove(0);
    assert_eq!((shard.snapshot, shard.stash.len()), (Some(snapshot), 0));
}

#[test]
fn both_pools_share_a_sync_until_much_is_waiting() {
    let (mut log, _) = two_shards(crate::segments::SEGMENT_BYTES);
    let mut frames = |index, planning_bytes| {
        request(&mut log, A, append(index, planning_bytes, Lane::Prompt));
        request(&mut log, B, append(index, 10, Lane::Prompt));
        let frames = POOLS.map(|pool| log.begin(pool).unwrap());
        frames.map(|frame| frame.map_or(vec![], |frame| log.finish(frame.write().unwrap()).numbers))
    };
    assert_eq!(frames(2, 100_000), [vec![], vec![(A, 2), (B, 2)]]);
    assert_eq!(frames(3, 300_000), [vec![(B, 3)], vec![(A, 3)]]);
}

#[test]
fn a_stop_is_durable_although_the_frame_with_its_shards_last_write_never_is() {
    let (mut log, disk) = two_shards(SEGMENT_BYTES);
    request(&mut log, B, append(2, 10, Lane::Prompt));
    let _stalled = log.begin(Pool::Planning).unwrap().unwrap();
    request(&mut log, B, append(3, 10, Lane::Safety));
    assert_eq!(commit(&mut log, Pool::Equipment).unwrap().numbers, [(B, 3)]);
    disk.lose_power(&mut fastrand::Rng::with_seed(0));
    let (_, shards, damage) = open(&disk, SEGMENT_BYTES).unwrap();
    assert_eq!((shards[1].entries.len(), damage), (3, vec![]));
}

#[test]
fn no_ordinary_write_is_acknowledged_after_its_shards_frame_has_failed() {
    let (mut log, disk) = two_shards(SEGMENT_BYTES);
    request(&mut log, B, append(2, 10, Lane::Prompt));
    disk.fail_after(Some(0));
    assert!(commit(&mut log, Pool::Planning).is_err());
    disk.fail_after(None);
    request(&mut log, B, append(3, 300_000, Lane::Prompt));
    assert!(POOLS.into_iter().all(|pool| commit(&mut log, pool).unwrap().numbers.is_empty()));
}

#[test]
fn appends_go_on_while_no_chore_finishes() {
    let (mut log, disk) = two_shards(SEGMENT_BYTES);
    let install = Write::Install(snapshot(5));
    request(&mut log, A, Request::Write { number: 5, lane: Lane::Prompt, write: install });
    request(&mut log, A, append(6, 10, Lane::Prompt));
    request(&mut log, B, Request::Compact(snapshot(1)));
    for index in 2..100 {
        request(&mut log, B, append(index, 10, Lane::Prompt));
        assert_eq!(Vec::from_iter(commit(&mut log, Pool::Planning).unwrap().numbers), [(B, index)]);
        while log.poll_chore().is_some() {}
    }
    disk.lose_power(&mut fastrand::Rng::with_seed(0));
    let (_, shards, _) = open(&disk, SEGMENT_BYTES).unwrap();
    assert_eq!((shards[0].entries.len(), shards[1].entries.len()), (1, 99));
}

#[test]
fn an_idle_shard_does_not_pin_segments() {
    let [equipment, planning] = segments_beside_an_idle_shard(A, B, Lane::Lazy);
    assert!(equipment + planning <= 16, "{equipment} and {planning} segments");
}

#[test]
fn nor_those_that_take_stops() {
    let [equipment, _] = segments_beside_an_idle_shard(B, A, Lane::Safety);
    assert!(equipment <= 8, "{equipment} segments");
}

/// By pool.
fn segments_beside_an_idle_shard(busy: ShardId, idle: ShardId, lane: Lane) -> [usize; 2] {
    let (mut log, disk) = two_shards(SEGMENT_BYTES);
    for index in 2..2000 {
        request(&mut log, busy, append(index, 3000, lane));
        if index % 16 == 0 {
            request(&mut log, busy, Request::Compact(snapshot(index)));
        }
        // One small record in each segment.
        if index % 8 == 0 {
            request(&mut log, idle, append(1 + index / 8, 10, Lane::Lazy));
        }
        settle(&mut log, &disk);
    }
    let counts = POOLS.map(|pool| segments(&disk, pool));
    assert_eq!(open(&disk, SEGMENT_BYTES).unwrap().1[usize::from(idle == B)].entries.len(), 250);
    counts
}

#[test]
fn a_long_live_log_is_filed_once_and_its_space_is_given_back() {
    let (mut log, disk) = two_shards(SEGMENT_BYTES);
    for index in 2..=1000 {
        request(&mut log, A, append(index, 4000, Lane::Lazy));
        settle(&mut log, &disk);
    }
    // Once in a segment, and once in a stretch.
    assert!(disk.bytes_written() < 2 * 1100 * 4096);
    assert!(stored_bytes(&disk) < 1000 * 4000 + 20 * SEGMENT_BYTES);
    assert!(log.unsaved_bytes() <= 12 * SEGMENT_BYTES);
    for index in 1001..1600 {
        request(&mut log, A, Request::Compact(snapshot(index - 1)));
        request(&mut log, A, append(index, SEGMENT_BYTES - 100, Lane::Lazy));
        settle(&mut log, &disk);
    }
    let counts = POOLS.map(|pool| segments(&disk, pool));
    assert!(counts.iter().all(|&count| count <= 4), "{counts:?} segments");
    assert!(stored_bytes(&disk) < 10 * SEGMENT_BYTES);
}

fn stored_bytes(disk: &SimulatedDisk) -> usize {
    disk.files().iter().map(|(_, length)| length).sum()
}

#[test]
fn a_log_of_small_entries_takes_their_bytes_and_a_start_does_not_write_it_again() {
    let (mut log, disk) = two_shards(SEGMENT_BYTES);
    for index in 2..=3000 {
        request(&mut log, A, append(index, 1000, Lane::Lazy));
        settle(&mut log, &disk);
    }
    assert!(stored_bytes(&disk) < 3000 * 1010 + 20 * SEGMENT_BYTES, "{}", stored_bytes(&disk));
    let before = disk.bytes_written();
    assert_eq!(open(&disk, SEGMENT_BYTES).unwrap().1[0].entries.len(), 3000);
    assert!(disk.bytes_written() - before < 4 * SEGMENT_BYTES);
}

#[test]
fn a_start_writes_no_more_than_the_log_said_it_owed() {
    let (mut log, disk) = two_shards(SEGMENT_BYTES);
    for index in 2..=500 {
        request(&mut log, A, append(index, 4000, Lane::Lazy));
        commit(&mut log, Pool::Planning).unwrap();
        // No chore finishes.
        while log.poll_chore().is_some() {}
    }
    let before = disk.bytes_written();
    open(&disk, SEGMENT_BYTES).unwrap();
    assert!((499 * 4000..=log.owed_bytes()).contains(&(disk.bytes_written() - before)));
}

#[test]
fn segments_are_freed_while_a_snapshot_is_being_written() {
    let (mut log, disk) = two_shards(SEGMENT_BYTES);
    request(&mut log, A, Request::Compact(snapshot(1)));
    commit(&mut log, Pool::Planning).unwrap();
    let (pool, slow) = log.poll_chore().unwrap();
    for index in 2..=1000 {
        request(&mut log, A, append(index, 4000, Lane::Lazy));
        commit(&mut log, Pool::Planning).unwrap();
        while let Some((pool, chore)) = log.poll_chore() {
            log.handle_done(pool, chore.run(&directory(&disk, pool)).unwrap()).unwrap();
        }
    }
    assert!(segments(&disk, Pool::Planning) <= 16);
    log.handle_done(pool, slow.run(&directory(&disk, pool)).unwrap()).unwrap();
    settle(&mut log, &disk);
    let shard = open(&disk, SEGMENT_BYTES).unwrap().1.remove(0);
    assert_eq!((shard.snapshot, shard.entries.len()), (Some(snapshot(1)), 999));
}

#[test]
fn a_snapshot_ahead_of_the_log_is_durable_before_the_entries_after_it() {
    let (mut log, disk) = two_shards(SEGMENT_BYTES);
    request(&mut log, A, Request::Compact(snapshot(7)));
    request(&mut log, A, append(8, 10, Lane::Prompt));
    assert!(commit(&mut log, Pool::Planning).unwrap().numbers.is_empty());
    settle(&mut log, &disk);
    let shard = open(&disk, SEGMENT_BYTES).unwrap().1.remove(0);
    assert_eq!((shard.snapshot, shard.entries), (Some(snapshot(7)), vec![entry(1, 8, vec![1; 10])]));
}

#[test]
fn an_entry_that_would_leave_a_hole_is_an_error() {
    let (mut log, _) = two_shards(SEGMENT_BYTES);
    request(&mut log, A, append(3, 10, Lane::Prompt));
    assert!(matches!(commit(&mut log, Pool::Planning), Err(DiskError::Misplaced { index: 3, last: 1, .. })));
}
