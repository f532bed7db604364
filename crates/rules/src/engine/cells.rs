//! A shard's cells, in buckets so small that nothing done on the node's own thread grows with their number.
//!
//! A copy for a snapshot shares the buckets. The table grows and shrinks a bucket at a time (linear hashing).
//! Each bucket notes when its first cell is due, so a new leader has no index to build.

use std::sync::Arc;

use rustc_hash::FxHashMap;
use serde::{Deserialize, Deserializer, Serialize, Serializer, ser::SerializeMap};

use super::{Cell, CellKey, RuleId, UNREADABLE};
use tidegate_base::{UpperTime, ids::scatter, meter, wire::Outages};

/// The table has a bucket for about this many cells.
const LOAD: usize = 64;

#[derive(Clone, Debug, Default)]
pub struct Cells {
    buckets: Vec<Bucket>,
    len: usize,
    /// Where the next look for due cells starts.
    cursor: usize,
    counts: FxHashMap<RuleId, Counts>,
    /// Lapsed demands that were taken and [set aside](Self::set_aside). Their buckets no longer say that they are due.
    aside: Vec<CellKey>,
    /// Only a leader keeps it up to date.
    outages: Outages,
}

/// Of one rule's cells.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
struct Counts {
    all: usize,
    /// Those that [bind](Cell::binds), and of them those that stand for keys which could not be told apart.
    binding: usize,
    unkeyed: usize,
}

impl Counts {
    fn of(key: &CellKey, cell: Option<&Cell>) -> Self {
        let binds = cell.is_some_and(Cell::binds);
        let is_unkeyed = binds && (key.key == *UNREADABLE || key.is_further());
        Self { all: cell.is_some().into(), binding: binds.into(), unkeyed: is_unkeyed.into() }
    }

    fn replace(&mut self, old: Self, new: Self) {
        self.all = self.all + new.all - old.all;
        self.binding = self.binding + new.binding - old.binding;
        self.unkeyed = self.unkeyed + new.unkeyed - old.unkeyed;
    }
}

#[derive(Clone, Debug)]
struct Bucket {
    rows: Arc<FxHashMap<CellKey, Cell>>,
    /// None of them is due before this.
    due: UpperTime,
    /// Likewise for those that have a demand open.
    lapses: UpperTime,
}

/// A walk that meets every cell that stays, at least once, however the table grows or shrinks meanwhile. It goes
/// through the remainders of their hashes.
#[derive(Debug)]
pub struct Scan {
    next: usize,
    /// A power of two.
    divisor: usize,
}

impl Default for Bucket {
    fn default() -> Self {
        Self { rows: Arc::default(), due: UpperTime::NEVER, lapses: UpperTime::NEVER }
    }
}

impl Cells {
    /// One look for due cells ends once it has found this many, or has been through this many buckets.
    pub const DUE_SLICE: usize = 512;

    pub fn len(&self) -> usize {
        self.len
    }

    pub fn is_empty(&self) -> bool {
        self.len == 0
    }

    pub fn get(&self, key: &CellKey) -> Option<&Cell> {
        self.buckets.get(self.home(key))?.rows.get(key)
    }

    pub fn keys(&self) -> impl Iterator<Item = &CellKey> {
        self.iter().map(|(key, _)| key)
    }

    pub fn iter(&self) -> impl Iterator<Item = (&CellKey, &Cell)> {
        meter::walk(self.buckets.iter().flat_map(|bucket| bucket.rows.iter()))
    }

    pub fn scan(&self) -> Scan {
        Scan { next: 0, divisor: self.buckets.len().next_power_of_two() }
    }

    /// About a bucket's worth, until the scan is over.
    pub fn next_keys(&self, scan: &mut Scan) -> Option<impl Iterator<Item = &CellKey> + use<'_>> {
        let remainder = Some(scan.next).filter(|&next| next < scan.divisor && !self.is_empty())?;
        scan.next += 1;
        let buckets = self.buckets[self.fold(remainder)..].iter().step_by(scan.divisor);
        Some(meter::walk(buckets.flat_map(|bucket| bucket.rows.keys())))
    }

    /// Whether any key of this rule has a place taken, a wait running or a demand open.
    pub fn binds(&self, rule: RuleId) -> bool {
        self.counts.get(&rule).is_some_and(|it| it.binding > 0)
    }

    /// Whether a safety message binds it whose key could not be read, or that found its cell full.
    pub(super) fn is_bound_by_safety(&self, rule: RuleId) -> bool {
        self.counts.get(&rule).is_some_and(|it| it.unkeyed > 0)
    }

    /// Those that have any cell.
    pub(super) fn rules(&self) -> impl Iterator<Item = RuleId> {
        self.counts.iter().filter(|(_, it)| it.all > 0).map(|(&rule, _)| rule)
    }

    pub fn doubt(&mut self, outages: Outages) {
        self.outages = outages;
    }

    /// The time of the last entry before the last full stop.
    pub fn stopped_at(&self) -> Option<UpperTime> {
        self.outages.full_stop.map(|last| last.upper)
    }

    /// Likewise for the last one whose length nobody knew.
    pub(crate) fn time_lost_at(&self) -> Option<UpperTime> {
        self.outages.time_lost.map(|last| last.upper)
    }

    /// Gives back what was there.
    pub fn put(&mut self, key: CellKey, cell: Option<Cell>) -> Option<Cell> {
        if self.len >= LOAD * self.buckets.len() {
            self.split();
        } else if self.len < LOAD / 2 * (self.buckets.len() - 1) {
            let last = self.buckets.pop().expect("there are several");
            self.spread(last);
        }
        let (rule, new, old) = (key.rule, Counts::of(&key, cell.as_ref()), self.place(key.clone(), cell));
        let before = Counts::of(&key, old.as_ref());
        self.len = self.len + new.all - before.all;
        if new != before {
            self.counts.entry(rule).or_default().replace(before, new);
        }
        old
    }

    /// Some of the cells that are due, and lapsed demands before all others. Each must then be [`put`](Self::put)
    /// again or set aside, or it may never come up.
    pub fn take_due(&mut self, now: UpperTime) -> Vec<CellKey> {
        let (mut aside, found) = (std::mem::take(&mut self.aside), self.find_due(now));
        if aside.is_empty() {
            return found;
        }
        aside.retain(|key| !found.contains(key) && self.get(key).is_some_and(|cell| cell.due() <= now));
        [aside, found].concat()
    }

    /// Has the next look for due cells give this one again, also in a later term.
    pub fn set_aside(&mut self, key: CellKey) {
        self.aside.push(key);
    }

    pub fn aside(&self) -> &[CellKey] {
        &self.aside
    }

    fn find_due(&mut self, now: UpperTime) -> Vec<CellKey> {
        let (mut found, mut opened) = (Vec::new(), 0);
        for only_lapsed in [true, false] {
            for _ in 0..self.buckets.len() {
                self.cursor = if self.cursor + 1 < self.buckets.len() { self.cursor + 1 } else { 0 };
                let bucket = &mut self.buckets[self.cursor];
                if now < if only_lapsed { bucket.lapses } else { bucket.due } {
                    continue;
                }
                (bucket.due, bucket.lapses) = (UpperTime::NEVER, UpperTime::NEVER);
                for (key, cell) in bucket.rows.iter() {
                    if cell.due() <= now {
                        found.push(key.clone());
                    } else {
                        bucket.due = bucket.due.min(cell.due());
                        bucket.lapses = bucket.lapses.min(cell.lapses());
                    }
                }
                opened += 1;
                if found.len().max(opened) >= Self::DUE_SLICE {
                    return found;
                }
            }
        }
        found
    }

    /// Whether a demand may have lapsed that [`take_due`](Self::take_due) has yet to give.
    pub fn has_lapsed(&self, now: UpperTime) -> bool {
        self.buckets.iter().any(|bucket| bucket.lapses <= now)
    }

    /// No cell is due before this.
    pub fn first_due(&self) -> UpperTime {
        self.buckets.iter().map(|bucket| bucket.due).min().unwrap_or(UpperTime::NEVER)
    }

    fn home(&self, key: &CellKey) -> usize {
        if self.buckets.len() <= 1 { 0 } else { self.fold(scatter(key, 1 << 32) as usize) }
    }

    /// The bucket for a hash.
    fn fold(&self, hash: usize) -> usize {
        let (count, span) = (self.buckets.len(), self.buckets.len().next_power_of_two());
        let at = hash & (span - 1);
        if at < count { at } else { at - span / 2 }
    }

    fn place(&mut self, key: CellKey, cell: Option<Cell>) -> Option<Cell> {
        let at = self.home(&key);
        let Bucket { rows, due, lapses } = &mut self.buckets[at];
        let Some(cell) = cell else { return Arc::make_mut(rows).remove(&key) };
        (*due, *lapses) = (cell.due().min(*due), cell.lapses().min(*lapses));
        Arc::make_mut(rows).insert(key, cell)
    }

    /// Adds a bucket, and moves there the cells that belong to it.
    fn split(&mut self) {
        let new = self.buckets.len();
        self.buckets.push(Bucket::default());
        if let Some(level) = new.checked_ilog2() {
            let parent = std::mem::take(&mut self.buckets[new - (1 << level)]);
            self.spread(parent);
        }
    }

    fn spread(&mut self, bucket: Bucket) {
        Arc::unwrap_or_clone(bucket.rows).into_iter().for_each(|(key, cell)| _ = self.place(key, Some(cell)));
    }
}

/// As one map.
impl Serialize for Cells {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let mut map = serializer.serialize_map(Some(self.len))?;
        let mut rows = self.buckets.iter().flat_map(|bucket| bucket.rows.iter());
        rows.try_for_each(|(key, cell)| map.serialize_entry(key, cell))?;
        map.end()
    }
}

impl<'de> Deserialize<'de> for Cells {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let (rows, mut cells) = (FxHashMap::<CellKey, Cell>::deserialize(deserializer)?, Self::default());
        cells.buckets.resize_with(rows.len().div_ceil(LOAD), Bucket::default);
        cells.len = rows.len();
        for (key, cell) in &rows {
            cells.counts.entry(key.rule).or_default().replace(Counts::default(), Counts::of(key, Some(cell)));
        }
        cells.spread(Bucket { rows: Arc::new(rows), ..Bucket::default() });
        Ok(cells)
    }
}

#[cfg(test)]
mod tests {
    use std::collections::{BTreeMap, BTreeSet};

    use proptest::prelude::*;

    use super::*;
    use tidegate_base::ShardId;

    fn key(number: u32) -> CellKey {
        CellKey { shard: ShardId(0), slot: number % 3, rule: RuleId(7), key: number.to_string().into() }
    }

    #[test]
    fn a_scan_meets_every_cell_that_stays_while_the_table_grows_or_shrinks() {
        for (before, after) in [(1_000, 20_000), (20_000, 1_000), (9_000, 5_000)] {
            let (mut cells, cell) = (Cells::default(), Cell::due_at(UpperTime(0)));
            (0..before).for_each(|number| _ = cells.put(key(number), Some(cell.clone())));
            let (mut scan, mut met) = (cells.scan(), BTreeSet::new());
            let mut changes = before.min(after)..before.max(after);
            while let Some(keys) = cells.next_keys(&mut scan).map(|keys| Vec::from_iter(keys.cloned())) {
                met.extend(keys);
                for number in changes.by_ref().take(2_000) {
                    cells.put(key(number), (before < after).then(|| cell.clone()));
                }
            }
            assert!((0..before.min(after)).all(|number| met.contains(&key(number))));
        }
    }

    #[test]
    fn a_cell_that_is_set_aside_comes_up_again_and_only_once() {
        let (mut cells, now) = (Cells::default(), UpperTime(5));
        for _ in 0..2 {
            cells.put(key(1), Some(Cell::due_at(now)));
            assert_eq!(cells.take_due(now), [key(1)]);
            cells.set_aside(key(1));
        }
        assert_eq!(cells.take_due(now), [key(1)]);
        assert_eq!(cells.take_due(now), []);
    }

    proptest! {
        #![proptest_config(ProptestConfig::with_cases(16))]
        #[test]
        fn it_is_a_map_that_finds_what_is_due(steps in prop::collection::vec((0u32..3000, 0i64..1000), 0..4000)) {
            let (mut cells, mut model) = (Cells::default(), BTreeMap::new());
            for (number, due) in steps {
                let cell = Cell::due_at(UpperTime(due));
                prop_assert_eq!(cells.put(key(number), Some(cell.clone())), model.insert(key(number), cell));
            }
            let (copy, whole) = (cells.clone(), model.clone());
            for now in (0..=1000).step_by(250).map(UpperTime) {
                while let due @ [_, ..] = &cells.take_due(now)[..] {
                    for key in due {
                        prop_assert_eq!(cells.put(key.clone(), None), model.remove(key).filter(|cell| cell.due() <= now));
                    }
                }
                prop_assert!(model.iter().all(|(key, cell)| cell.due() > now && cells.get(key) == Some(cell)));
                prop_assert_eq!(cells.len(), model.len());
            }
            prop_assert!(cells.buckets.len() <= 2);
            let read: Cells = postcard::from_bytes(&postcard::to_stdvec(&copy).unwrap()).unwrap();
            prop_assert!(read.len() == whole.len() && whole.iter().all(|(key, cell)| read.get(key) == Some(cell)));
        }
    }
}
