//! The changes that one entry makes to cells, written so that they fill fewer datagrams.
//!
//! Cells that change together have the same rule, similar keys and nearly the same times. So each is
//! written as its difference from the one before, and a cell that changed twice is written once.

use serde::{Deserialize, Serialize};

use super::{Op, Unreadable};
use crate::{
    ShardId,
    rules::{Cell, CellKey, RuleId},
};

/// Fewer changes than this leave room in a datagram anyway.
pub(crate) const PACKED_FROM: usize = 8;

/// Of one rule.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct PackedCells {
    shard: ShardId,
    rule: RuleId,
    rows: Vec<Row>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
struct Row {
    slot: u32,
    /// Its key is this many bytes of the last row's, and then `rest`.
    common: usize,
    rest: Box<str>,
    /// Its times are steps, as in [`Stride`].
    cell: Option<Cell>,
}

/// Expects each time in a cell to have moved on from the last cell's as far as the time before it did.
#[derive(Default)]
struct Stride([i64; 4]);

impl Stride {
    /// `convert` is given a field and the time expected there. It rewrites the field and returns the time.
    fn follow(&mut self, cell: &mut Cell, convert: impl Fn(&mut i64, i64) -> i64) {
        let mut moved = 0_i64;
        for (field, last) in cell.times_mut().zip(&mut self.0) {
            let time = convert(field, last.wrapping_add(moved));
            (moved, *last) = (time.wrapping_sub(*last), time);
        }
    }
}

/// Changes that have the same effect as these, in this order.
pub(crate) fn pack_cells(mut changes: Vec<(CellKey, Option<Cell>)>) -> Vec<Op> {
    let mut ops = Vec::new();
    changes.reverse();
    changes
        .sort_by(|(a, _), (b, _)| (a.shard, a.rule, &a.key, a.slot).cmp(&(b.shard, b.rule, &b.key, b.slot)));
    changes.dedup_by(|(earlier, _), (latest, _)| earlier == latest);
    for changes in changes.chunk_by_mut(|(a, _), (b, _)| (a.shard, a.rule) == (b.shard, b.rule)) {
        let CellKey { shard, rule, .. } = changes[0].0;
        let (mut rows, mut stride, mut last) = (Vec::with_capacity(changes.len()), Stride::default(), "");
        for (CellKey { slot, key, .. }, cell) in changes {
            let same = key.bytes().zip(last.bytes()).take_while(|(a, b)| a == b).count();
            let (common, mut cell) = (key.floor_char_boundary(same), cell.take());
            if let Some(cell) = &mut cell {
                stride.follow(cell, |field, expected| std::mem::replace(field, field.wrapping_sub(expected)));
            }
            rows.push(Row { slot: *slot, common, rest: key[common..].into(), cell });
            last = key;
        }
        ops.push(Op::Cells(Box::new(PackedCells { shard, rule, rows })));
    }
    ops
}

impl PackedCells {
    pub(super) fn unpack(&self, mut set: impl FnMut(CellKey, Option<Cell>)) -> Result<(), Unreadable> {
        let (mut key, mut stride) = (String::new(), Stride::default());
        for Row { slot, common, rest, cell } in &self.rows {
            if !key.is_char_boundary(*common) {
                return Err(Unreadable::out_of_range());
            }
            key.replace_range(common.., rest);
            let mut cell = cell.clone();
            if let Some(cell) = &mut cell {
                stride.follow(cell, |field, expected| {
                    *field = field.wrapping_add(expected);
                    *field
                });
            }
            set(CellKey { shard: self.shard, slot: *slot, rule: self.rule, key: key.as_str().into() }, cell);
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;
    use crate::{
        UpperTime,
        state::{Events, State},
    };

    fn after(ops: &[Op]) -> Vec<(CellKey, Cell)> {
        let mut state = State::default();
        ops.iter().for_each(|op| state.apply(1, op, &mut Events(None)).unwrap());
        let mut cells: Vec<_> =
            state.cells.keys().map(|key| (key.clone(), state.cells.get(key).unwrap().clone())).collect();
        cells.sort_by(|(a, _), (b, _)| a.cmp(b));
        cells
    }

    proptest! {
        #[test]
        fn packed_changes_have_the_same_effect(
            changes in prop::collection::vec((0u32..2, 0u64..2, "[aéè]{0,3}", any::<Option<i64>>()), PACKED_FROM..60),
        ) {
            let change = |(slot, rule, key, due): (u32, u64, String, Option<i64>)| {
                let key = CellKey { shard: ShardId(3), slot, rule: RuleId(rule), key: key.into() };
                (key, due.map(|due| Cell::due_at(UpperTime(due))))
            };
            let changes: Vec<_> = changes.into_iter().map(change).collect();
            let ops: Vec<_> = changes.iter().cloned().map(|(key, cell)| Op::Cell { key, cell }).collect();
            let packed = pack_cells(changes);
            prop_assert!(packed.len() <= 2);
            prop_assert_eq!(after(&packed), after(&ops));
        }
    }
}
