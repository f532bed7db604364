//! The work on a replica's [files](super::filing) of topics that waits for the disk.

use std::{collections::BTreeSet, sync::Arc};

use super::older_records::joined;
use crate::{
    Blob, ShardId,
    room::MIB,
    state::Retained,
    tables::journal::Journaled,
    topics::{OnDisk, Survey, Tended, TopicDisk, TopicFile},
};

/// The most files that a frame names, or a survey hands to the node's own thread.
pub(super) const NAMED_AT_ONCE: usize = 1024;
/// What one chore reads for the scrub: in the first pass after a start, and in later ones.
const SCRUBBED_BYTES: [u64; 2] = [8 * MIB, MIB];
/// What a file counts for there, however small.
const SCRUBBED_FILE_BYTES_MIN: u64 = 16 << 10;

/// One piece of work on the disk, for another thread.
#[derive(Default)]
pub(super) struct Chore {
    pub on_disk: Option<OnDisk>,
    /// It reads the directory even so, and begins a pass of the scrub unless one is under way.
    pub lists: bool,
    /// It reads the next files of that pass.
    pub scrubs: bool,
    /// Each could not be read.
    pub unreadable: Vec<TopicFile>,
    pub to_write: Vec<(TopicFile, Vec<Blob>)>,
    /// To compare with the disk.
    pub list: Option<(Retained, Option<Sweep>)>,
}

/// Removes the files that the list lacks, and lacked at the last committed entry.
#[derive(Default)]
pub(super) struct Sweep {
    pub committed: u64,
    /// But for these, which a backup has yet to read.
    pub spared: Arc<BTreeSet<TopicFile>>,
}

impl Chore {
    pub(super) fn run(self, disk: Arc<dyn TopicDisk>, shard: ShardId) -> Tended {
        let Self { on_disk, lists, scrubs, mut unreadable, to_write, list } = self;
        let (lists, mut on_disk) = (lists || on_disk.is_none(), on_disk.unwrap_or_default());
        if lists {
            match disk.list(shard) {
                Ok(files) => on_disk.files = BTreeSet::from_iter(files),
                Err(why) => {
                    return Tended { on_disk: None, found_damage: true, survey: None, refusal: Some(why) };
                }
            }
            unreadable.extend(std::mem::take(&mut on_disk.failing));
            on_disk.scrub_from.get_or_insert_default();
        }
        if scrubs {
            unreadable.extend(on_disk.next_to_scrub());
        }
        let count = on_disk.files.len();
        unreadable.into_iter().for_each(|file| on_disk.check(&*disk, shard, file));
        let found_damage = on_disk.files.len() < count;
        let mut refusal = None;
        for (file, pieces) in to_write {
            if refusal.is_none() && !on_disk.files.contains(&file) {
                refusal = disk.write(shard, file, &joined(&pieces)).err();
                on_disk.files.extend(refusal.is_none().then_some(file));
            }
        }
        let survey = list.map(|(mut list, sweep)| {
            let (mut lacking, edition) = (list.filed(), list.edition());
            lacking.retain(|file| !on_disk.files.contains(file));
            let more = lacking.drain(lacking.len().min(NAMED_AT_ONCE)..).count();
            let lacking = (lacking.clone(), more);
            let mut is_swept = false;
            if let Some(Sweep { committed, spared }) = sweep {
                let mut listed = BTreeSet::from_iter(list.files());
                list.undo(committed);
                listed.extend(list.files());
                let spares_none = spared.is_subset(&listed);
                listed.extend(spared.iter());
                for files in [&mut on_disk.files, &mut on_disk.failing] {
                    files.retain(|&file| listed.contains(&file) || disk.remove(shard, file).is_err());
                }
                is_swept = list.edition() == edition && spares_none;
            }
            Survey { lacking, swept_for: is_swept.then_some(edition) }
        });
        Tended { on_disk: Some(on_disk), found_damage, survey, refusal }
    }
}

impl OnDisk {
    fn next_to_scrub(&mut self) -> Vec<TopicFile> {
        let Some(from) = self.scrub_from else { return Vec::new() };
        let (mut rest, mut left) = (self.files.range(from..), SCRUBBED_BYTES[usize::from(self.is_scrubbed)]);
        let mut next = Vec::new();
        while left > 0
            && let Some(&file) = rest.next()
        {
            left = left.saturating_sub(file.bytes.max(SCRUBBED_FILE_BYTES_MIN));
            next.push(file);
        }
        self.scrub_from = rest.next().copied();
        self.is_scrubbed |= self.scrub_from.is_none();
        next
    }

    /// Reads a file, which counts as lacking if that fails.
    fn check(&mut self, disk: &dyn TopicDisk, shard: ShardId, file: TopicFile) {
        let stays = match disk.read(shard, file) {
            Ok(Some(_)) => return,
            // Its name would pass for the file after a restart.
            Ok(None) => disk.set_aside(shard, file).is_err(),
            // It may yet be sound.
            Err(_) => true,
        };
        if self.files.remove(&file) && stays {
            self.failing.insert(file);
        }
    }
}
