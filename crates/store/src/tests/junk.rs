//! The parsers, on bytes that the store did not write.

use proptest::{collection::vec, prelude::*};
use tidegate_base::{Pool, ShardId, StoredShard};

use super::{SEGMENT_BYTES, SimulatedDisk, directory, entry, open};
use crate::{
    checkpoint::{Checkpoint, STRETCH_BYTES_MAX},
    disk::{AlignedBuffer, BLOCK},
    files::Save,
    frame::{self, Change, Record},
    recovery::Damage,
};

fn scanned(segment: &[u8]) -> Vec<Record> {
    let mut records = Vec::new();
    frame::scan(segment, |record, _| records.push(record));
    records
}

fn framed(records: &[Record]) -> Vec<u8> {
    frame::encode(records, &mut AlignedBuffer::default()).to_vec()
}

proptest! {
    #[test]
    fn a_changed_frame_gives_its_records_or_none(
        payloads in vec(vec(any::<u8>(), 0..3000), 1..4),
        number in prop_oneof![Just(u64::MAX), any::<u64>()],
        at in prop_oneof![0..frame::HEADER_BYTES, 0..3 * BLOCK],
        flip in 1..=u8::MAX,
    ) {
        let change = |bytes| Change::Entry(entry(number, number, bytes));
        let record = |bytes| Record { lineage: number, serial: number, change: change(bytes) };
        let records: Vec<_> = payloads.into_iter().map(record).collect();
        let mut bytes = framed(&records);
        prop_assert_eq!(&scanned(&bytes), &records);
        let at = at % bytes.len();
        bytes[at] ^= flip;
        let found = scanned(&bytes);
        prop_assert!(found.is_empty() || found == records);
    }

    #[test]
    fn junk_under_a_right_checksum_adds_nothing_to_a_shard(junk in vec(prop_oneof![0..3u8, any::<u8>()], 0..300)) {
        let disk = SimulatedDisk::default();
        Save::of(&mut Checkpoint::empty(ShardId(0)), None, STRETCH_BYTES_MAX).run(&directory(&disk, Pool::Planning)).unwrap();
        let header = [*b"TGLF", (junk.len() as u32).to_le_bytes(), crc32fast::hash(&junk).to_le_bytes()];
        directory(&disk, Pool::Planning).replace("segment-0.log", header.as_flattened(), &junk).unwrap();
        prop_assert_eq!(open(&disk, SEGMENT_BYTES).unwrap().1, [StoredShard::default()]);
    }

    #[test]
    fn a_junk_checkpoint_is_reported_and_dropped(junk in vec(any::<u8>(), 0..300)) {
        let disk = SimulatedDisk::default();
        directory(&disk, Pool::Planning).replace("shard-7.checkpoint", &junk, &[]).unwrap();
        let (_, shards, damage) = open(&disk, SEGMENT_BYTES).unwrap();
        prop_assert_eq!((shards, damage), (vec![], vec![Damage::Checkpoint(ShardId(7))]));
    }
}

#[test]
fn a_damaged_frame_in_the_middle_ends_the_log_there_and_is_reported() {
    let disk = SimulatedDisk::default();
    open(&disk, SEGMENT_BYTES).unwrap();
    let mut state = Checkpoint::empty(ShardId(0));
    Save::of(&mut state, None, STRETCH_BYTES_MAX).run(&directory(&disk, Pool::Planning)).unwrap();
    let records = (1..=4).map(|index| state.apply(Change::Entry(entry(1, index, vec![7; 10]))).unwrap());
    let mut segment: Vec<u8> = records.flat_map(|record| framed(&[record])).collect();
    segment[BLOCK + 20] ^= 1;
    segment.resize(SEGMENT_BYTES, 0);
    directory(&disk, Pool::Planning).replace("segment-0.log", &segment, &[]).unwrap();

    let (_, shards, damage) = open(&disk, SEGMENT_BYTES).unwrap();
    assert_eq!(shards[0].entries, [entry(1, 1, vec![7; 10])]);
    assert_eq!(
        damage.iter().map(Damage::to_string).collect::<Vec<_>>(),
        [
            "planning/segment-0.log has a damaged frame",
            "the last 3 writes of shard 0 are lost; this replica is blank"
        ]
    );
}
