//! Acknowledged writes that are lost never go unnoticed, unless nothing was written after them.

use tidegate_base::{Blob, Lane, Pool, ShardId, Write};
use tidegate_replication::mark_damaged;

use super::{
    SEGMENT_BYTES, SimulatedDisk, open,
    scheduling::{A, B, append, request, settle, two_shards},
};
use crate::{disk::BLOCK, log::Log, queue::Request};

/// One that a replica could have written.
fn meta() -> Blob {
    vec![0; 40].into()
}

/// After a restart, so that all of the segments are as that found them.
fn running() -> (Log, SimulatedDisk) {
    let (mut log, disk) = two_shards(SEGMENT_BYTES);
    for shard in [A, B] {
        request(&mut log, shard, Request::Write { number: 2, lane: Lane::Lazy, write: Write::Meta(meta()) });
    }
    settle(&mut log, &disk);
    (open(&disk, SEGMENT_BYTES).unwrap().0, disk)
}

/// Twice, since the mark must outlast the repair.
fn blanks(disk: &SimulatedDisk) -> Vec<ShardId> {
    open(disk, SEGMENT_BYTES).unwrap();
    let (_, shards, damage) = open(disk, SEGMENT_BYTES).unwrap();
    assert_eq!(damage, []);
    shards.iter().filter(|it| it.meta == mark_damaged(&meta())).map(|it| it.shard).collect()
}

#[test]
fn segments_that_are_removed_zeroed_or_cut_short_make_every_shard_blank() {
    let harms: [fn(&SimulatedDisk, &str); 3] = [
        |disk, name| disk.lose(name),
        |disk, name| disk.corrupt(name, |bytes| bytes.fill(0)),
        |disk, name| disk.corrupt(name, |bytes| bytes.truncate(BLOCK)),
    ];
    for (harm, part) in
        harms.into_iter().flat_map(|harm| [".log", "equipment/segment-0"].map(|it| (harm, it)))
    {
        let (mut log, disk) = running();
        for index in 2..4 {
            request(&mut log, B, append(index, 10, Lane::Safety));
            settle(&mut log, &disk);
        }
        disk.files().iter().filter(|(name, _)| name.contains(part)).for_each(|(name, _)| harm(&disk, name));
        assert_eq!(blanks(&disk), [A, B], "{part}");
    }
}

#[test]
fn so_does_a_directory_with_nothing_but_its_checkpoints() {
    let (_, disk) = running();
    assert_eq!(blanks(&disk), []);
    disk.files()
        .iter()
        .filter(|(name, _)| !name.ends_with(".checkpoint"))
        .for_each(|(name, _)| disk.lose(name));
    assert_eq!(blanks(&disk), [A, B]);
}

#[test]
fn a_shard_whose_last_frame_is_damaged_is_blank_if_any_other_has_written_since() {
    for (lane, pool) in [(Lane::Lazy, Pool::Planning), (Lane::Safety, Pool::Equipment)] {
        let (mut log, disk) = running();
        for (shard, lane) in [(B, lane), (A, Lane::Lazy)] {
            request(&mut log, shard, append(2, 10, lane));
            settle(&mut log, &disk);
        }
        disk.corrupt(&format!("node/{}/segment-0.log", crate::store::name_of(pool)), |bytes| bytes[20] ^= 1);
        assert_eq!(blanks(&disk), [B]);
    }
}
