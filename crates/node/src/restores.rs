//! Which restore a node's data descends from, and what becomes of the data when the cluster has had a later one.

use std::{path::Path, sync::Arc};

use tidegate_link::{Link, RestoreId};
use tidegate_proto::{Instant, Node, Peer, Span, Transmit, observe::Trouble};
use tidegate_store::{OpenError, Record, Replacing};

use crate::Error;

/// One node may have been restored by mistake, and could serve nothing. So it takes this many to end a process.
pub(crate) const WITNESSES: usize = 2;

/// Beside the data of a node that has given way to a restore, and so may still be given that one.
const LEFT_BEHIND_RECORD: &str = "left-behind.txt";

pub(crate) const RESTORES_DIFFER: Trouble = Trouble::condition(
    "restores_differ",
    "if some nodes were restored by mistake, stop them; otherwise restore every node again, with one file and one `--id`",
);

/// For so long a node that is from before a restore calls the other members of its shards.
const ASK_ZONE_FOR: Span = Span::secs(1);

/// Ends a node that is from before a restore. It gives up its data only if two members of each of its shards are restored.
#[derive(Default)]
pub(crate) struct RestoreWatch {
    ends_at: Option<Instant>,
}

impl RestoreWatch {
    /// Call it in each cycle.
    #[inline]
    pub(crate) fn poll(&mut self, now: Instant, link: &mut Link, node: &Node) -> Option<Error> {
        link.later_restore(1)?;
        let shards = node.holders_of_data();
        let (&restore, witnesses) = link.later_restore(if shards.is_empty() { 1 } else { WITNESSES })?;
        if shards.iter().all(|members| members.intersection(witnesses).count() >= WITNESSES) {
            return Some(Error::LeftBehind(restore));
        }
        let me = link.id();
        for other in shards.into_iter().flatten().filter(|&it| Peer::Node(it) != me) {
            link.transmit(now, Transmit::Connect(other));
        }
        (*self.ends_at.get_or_insert(now + ASK_ZONE_FOR) <= now).then_some(Error::Unrestored(restore))
    }
}

/// Whether the node has its restore only from the others' word.
pub fn was_left_behind(data_dir: &Path) -> bool {
    data_dir.join(LEFT_BEHIND_RECORD).exists()
}

/// Its node may be running.
pub fn restore_of(data_dir: &Path) -> Result<RestoreId, Error> {
    let read = || {
        let record =
            data_dir.is_dir().then(|| Record::peek(data_dir, Replacing::RESTORE_RECORD)).transpose()?;
        let Some(record) = record.filter(|it| !it.is_verified || !it.text.is_empty()) else {
            return Ok(RestoreId::default());
        };
        let restore = record.text.trim().parse().ok().filter(|_| record.is_verified);
        restore.ok_or_else(|| OpenError::DamagedRecord(data_dir.join(record.name)))
    };
    read().map_err(|why| Error::Open(Arc::new(why)))
}

pub fn record_of(restore: RestoreId) -> Record {
    Record::new(Replacing::RESTORE_RECORD, format!("{restore}\n"))
}

/// Of the directory that the data from before a restore is moved to.
pub fn name_before(restore: RestoreId) -> String {
    format!("before-restore-{}", restore.number)
}

/// Leaves the directory of a node that has stopped as that of an empty member of the restored cluster.
pub(crate) fn give_way(data_dir: &Path, restore: RestoreId) -> Result<(), OpenError> {
    let replacing = Replacing::lock(data_dir)?;
    replacing.set_aside(&name_before(restore))?;
    // A start would take the absence of the first for damage.
    for name in ["shapes.txt", LEFT_BEHIND_RECORD] {
        Record::new(name, String::new()).rewrite(data_dir)?;
    }
    Ok(record_of(restore).rewrite(data_dir)?)
}
