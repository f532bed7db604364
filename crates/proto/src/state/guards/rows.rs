//! The table of guards, with an index by cell, so that a closing costs only what it withdraws.

use std::{collections::BTreeSet, ops::Deref};

use rustc_hash::{FxBuildHasher, FxHashMap};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use super::{Guard, Guarded};
use crate::{
    Ticket, UpperTime,
    tables::journal::{Map, Table},
};

pub(crate) type Guards = Table<Guarded, Guard, Rows>;

/// Only the rows are stored.
#[derive(Clone, Debug, Default)]
pub(crate) struct Rows {
    rows: FxHashMap<Guarded, Guard>,
    /// Of those that are not withdrawn.
    by_cell: BTreeSet<ExpiryKey>,
}

/// A cell, and the expiry and name of a command that rests on it.
type ExpiryKey = (u64, UpperTime, Guarded);

impl Rows {
    /// The commands that are not withdrawn, rest on this cell, and expire no earlier than `from`.
    pub(crate) fn resting_on(&self, cell: u64, from: UpperTime) -> impl Iterator<Item = Guarded> {
        self.range(cell, from).map(|&(.., command)| command)
    }

    pub(crate) fn last_expiry(&self, cell: u64) -> Option<UpperTime> {
        self.range(cell, UpperTime::LONG_AGO).next_back().map(|&(_, expires, _)| expires)
    }

    fn range(&self, cell: u64, from: UpperTime) -> impl DoubleEndedIterator<Item = &ExpiryKey> {
        let any = (0, Ticket(0), UpperTime(i64::MIN));
        self.by_cell.range((cell, from, any)..=(cell, UpperTime(i64::MAX), any))
    }
}

fn places(command: Guarded, guard: Option<&Guard>) -> impl Iterator<Item = ExpiryKey> {
    let standing = guard.filter(|guard| !guard.is_withdrawn).into_iter();
    standing.flat_map(move |guard| guard.cells.iter().map(move |&cell| (cell, guard.expires, command)))
}

impl Map<Guarded, Guard> for Rows {
    const EMPTY: &'static Self =
        &Self { rows: FxHashMap::with_hasher(FxBuildHasher), by_cell: BTreeSet::new() };

    fn has_no_rows(&self) -> bool {
        self.rows.is_empty()
    }

    fn put(&mut self, command: Guarded, guard: Option<Guard>) -> Option<Guard> {
        let (old, new) = (self.rows.get(&command), guard.as_ref());
        if !places(command, old).eq(places(command, new)) {
            places(command, old).for_each(|place| _ = self.by_cell.remove(&place));
            self.by_cell.extend(places(command, new));
        }
        self.rows.put(command, guard)
    }

    fn shrink(&mut self) {
        self.rows.shrink();
    }

    fn unshared(&self) -> usize {
        self.rows.len()
    }
}

impl Deref for Rows {
    type Target = FxHashMap<Guarded, Guard>;
    fn deref(&self) -> &Self::Target {
        &self.rows
    }
}

impl Serialize for Rows {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        self.rows.serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for Rows {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let rows = FxHashMap::<Guarded, Guard>::deserialize(deserializer)?;
        let by_cell = rows.iter().flat_map(|(&command, guard)| places(command, Some(guard))).collect();
        Ok(Self { rows, by_cell })
    }
}
