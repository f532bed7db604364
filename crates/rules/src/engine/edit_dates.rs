//! The [dates](super::dates) that an edit writes, where the rules before it did not record when a closing was.

use std::sync::{Arc, LazyLock};

use super::{Cell, CellKey, Cells, ClosingTurn, Date, Role, RuleId, Touch, dates::PREFIX};
use tidegate_base::{LowerTime, ShardId, UpperTime};

/// The key of the date that stands for every revocation from before a rule's start.
static START: LazyLock<Arc<str>> = LazyLock::new(|| format!("{PREFIX}start").into());
/// That date counts for all actors, so it is kept under a slot that none has.
const NO_SLOT: u32 = u32::MAX;

impl CellKey {
    /// Part of the disk format.
    fn start(shard: ShardId, rule: RuleId) -> Self {
        Self { shard, slot: NO_SLOT, rule, key: START.clone() }
    }

    pub(super) fn is_start(&self) -> bool {
        self.key == *START
    }
}

/// The cell by which a `requires` takes all of its keys to have been revoked then.
pub fn date_start(rule: RuleId, last: ClosingTurn) -> (CellKey, Option<Cell>) {
    (CellKey::start(last.shard, rule), Some(closed(last)))
}

pub(super) fn date_of_start(cells: &Cells, shard: ShardId, rule: RuleId) -> Option<ClosingTurn> {
    cells.get(&CellKey::start(shard, rule))?.date()?.unknown_to(None)
}

/// An interlock stops counting, so one `until` will free all of a holder's places. Only the first has a date, so those
/// of a holder with several are as late as the `edit`.
pub(super) fn date_places(key: &CellKey, cell: &Cell, edit: ClosingTurn) -> Vec<(CellKey, Option<Cell>)> {
    let holders = cell.holders().into_iter().flat_map(|holders| holders.with_several_places());
    holders.map(|holder| (key.date(holder), Some(closed(edit)))).collect()
}

/// Leaves out the openings of a pass that was `lent` before an edit dated their places. Nothing else changes a date while
/// a pass is out. Likewise the permits of a turn that began before their rule's start, as one in a backup did.
pub(super) fn without_overtaken_openings(cells: &Cells, touches: &[Touch], lent: UpperTime) -> Vec<Touch> {
    let is_overtaken = |touch: &Touch| {
        let date = cells.get(&touch.cell.date(&touch.holder)).and_then(Cell::date);
        matches!(date, Some(Date::Closed { last, .. }) if last.ended.upper > lent)
    };
    let is_heeded = |touch: &&Touch| match touch.role {
        Role::Ends => !is_overtaken(touch),
        Role::Starts => !touch.precedes_start(cells, lent),
        _ => true,
    };
    touches.iter().filter(is_heeded).cloned().collect()
}

impl Touch {
    /// Whether it grants a permit in a turn that began before its rule last dropped all of them.
    pub fn precedes_start(&self, cells: &Cells, began: UpperTime) -> bool {
        let start = || date_of_start(cells, self.cell.shard, self.cell.rule);
        self.role == Role::Starts && start().is_some_and(|start| began < start.ended.upper)
    }
}

fn closed(last: ClosingTurn) -> Cell {
    Cell::of_date(Date::Closed { last, pair: None, others: None }, LowerTime::NEVER, last.ended)
}
