//! What keeps a full disk from trapping the store: **the log takes an entry only if there is room to file it.**
//!
//! Segments are on disk already, so a frame would always fit. But a start must file all that they hold, and so must
//! the checkpoints that free them. On a tight disk each pool therefore has *credit*: what the reserve or the spares
//! hold beyond the log's debt. Filing leaves that as it is, and only a snapshot raises it. A snapshot has
//! [space of its own](crate::next_snapshots), and passes the entries that wait for credit.

use tidegate_base::{Pool, SPARE_BYTES_MAX, ShardId};

use crate::{checkpoint::OWN_BYTES_MAX, disk::Directories, store::POOLS};

/// No more is given at a time, so that other writes know what to leave.
pub(crate) const CREDIT_BYTES_MAX: usize = 2 * OWN_BYTES_MAX;
/// What the log and its segments may grow by before a disk that is short has had its snapshots.
const GROWTH_BYTES: u64 = 16 << 20;

/// A pool's debt at one moment.
pub(crate) struct Debt {
    /// Each stored shard, with its files and the bytes that it has yet to file.
    pub(crate) shards: Vec<(ShardId, Vec<String>, usize)>,
    /// The bytes of all records that its shards have taken in this run.
    pub(crate) taken: usize,
}

impl Debt {
    fn unfiled(&self) -> usize {
        self.shards.iter().map(|(.., bytes)| bytes).sum()
    }
}

/// Sets aside what these debts call for, as far as the disk allows. If it is tight, gives how far each pool's
/// [`Debt::taken`] may rise. What has been filed since the debts were noted counts twice, which is safe.
pub(crate) fn provide(directories: &Directories, debts: &[Debt; 2]) -> Option<[usize; 2]> {
    let shared = directories.of(Pool::Planning);
    shared.reserve.replenish();
    let snapshots = POOLS.into_iter().zip(debts).flat_map(|(pool, debt)| {
        debt.shards.iter().map(move |(_, files, _)| directories.of(pool).snapshot_bytes(files))
    });
    let kept = snapshots.sum::<u64>() + SPARE_BYTES_MAX + GROWTH_BYTES;
    for (pool, debt) in POOLS.into_iter().zip(debts) {
        directories.of(pool).spares.provide_for(debt.shards.len(), debt.unfiled());
        directories.of(pool).replenish_spares();
        directories.of(pool).replenish_next_snapshots(&debt.shards, kept);
    }
    shared.is_tight().then(|| {
        let of_reserve = shared.reserve.credit(debts.iter().map(Debt::unfiled).sum()) / POOLS.len();
        POOLS.map(|pool| {
            let credit = directories.of(pool).spares.credit(of_reserve);
            debts[pool as usize].taken + credit.min(CREDIT_BYTES_MAX)
        })
    })
}
