//! A disk that something else fills.

use tidegate_base::{Lane, Pool, Snapshot};

use super::{
    SEGMENT_BYTES, SimulatedDisk, commit, directories, directory, open,
    scheduling::{A, B, append, request, settle, snapshot, two_shards},
};
use crate::{log::Log, queue::Request};

/// What the store's own thread does now and then.
fn replenish(log: &Log, disk: &SimulatedDisk) {
    let reserve = directory(disk, Pool::Planning).reserve;
    reserve.set_owed(log.owed_bytes());
    reserve.replenish();
}

#[test]
fn a_node_starts_again_and_again_although_it_had_much_to_file() {
    let (mut log, disk) = two_shards(SEGMENT_BYTES);
    for index in 2..=3000 {
        request(&mut log, A, append(index, 4000, Lane::Lazy));
        commit(&mut log, Pool::Planning).unwrap();
    }
    replenish(&log, &disk);
    for _ in 0..20 {
        disk.leave_free(0);
        assert_eq!(open(&disk, SEGMENT_BYTES).unwrap().1[0].entries.len(), 3000);
    }
}

#[test]
fn a_node_starts_while_another_program_keeps_taking_what_is_free() {
    for every in 50..60 {
        let (mut log, disk) = two_shards(SEGMENT_BYTES);
        for index in 2..=400 {
            request(&mut log, A, append(index, 30_000, Lane::Lazy));
            commit(&mut log, Pool::Planning).unwrap();
        }
        replenish(&log, &disk);
        // It died with this much of its debt written, from the reserve.
        disk.leave_free(0);
        let directory = directory(&disk, Pool::Planning);
        directory.draft("shard-1.0.entries").unwrap().append(&vec![0; 11 << 20]).unwrap();
        disk.rob_every(every);
        assert_eq!(open(&disk, SEGMENT_BYTES).unwrap().1[0].entries.len(), 400);
    }
}

#[test]
fn stops_and_their_snapshots_go_on_for_good_although_all_that_is_freed_is_taken() {
    let (mut log, disk) = two_shards(SEGMENT_BYTES);
    replenish(&log, &disk);
    for index in 2..=3000 {
        disk.leave_free(0);
        request(&mut log, B, append(index, 300, Lane::Safety));
        if index % 10 == 0 {
            request(&mut log, B, Request::Compact(snapshot(index)));
        }
        settle(&mut log, &disk);
    }
    assert_eq!(open(&disk, SEGMENT_BYTES).unwrap().1[1].snapshot, Some(snapshot(3000)));
}

#[test]
fn stops_go_on_in_the_segments_that_a_start_has_left() {
    let (mut log, disk) = two_shards(crate::segments::SEGMENT_BYTES);
    replenish(&log, &disk);
    for index in 2..=5000 {
        disk.leave_free(0);
        request(&mut log, B, append(index, 100, Lane::Safety));
        settle(&mut log, &disk);
    }
    assert_eq!(open(&disk, crate::segments::SEGMENT_BYTES).unwrap().1[1].entries.len(), 5000);
}

#[test]
fn a_large_snapshot_or_a_stash_gives_up_and_leaves_the_reserve_alone() {
    let (log, disk) = two_shards(SEGMENT_BYTES);
    replenish(&log, &disk);
    let (mut log, before) = (log, disk.files());
    request(&mut log, A, Request::Compact(Snapshot { bytes: vec![9; 3 << 20].into(), ..snapshot(1) }));
    request(&mut log, A, Request::Stash { offset: 0, bytes: vec![9; 3 << 20] });
    commit(&mut log, Pool::Planning).unwrap();
    let directories = directories(&disk);
    // The disk says that it has room, as if it filled while they were being written.
    disk.leave_free(2 << 20);
    disk.claim_endless_room();
    let mut answers = Vec::new();
    while let Some((pool, chore)) = log.poll_chore() {
        let synced = log.handle_done(pool, chore.run(directories.of(pool)).unwrap()).unwrap();
        answers.push((synced.compacted, synced.stashed));
    }
    assert_eq!(answers, [(Some((A, 1, false)), None), (None, Some(A))]);
    assert_eq!((disk.files(), directories.of(Pool::Planning).reserve.net_of(0)), (before, 8 << 20));
}
