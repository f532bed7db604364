//! Withdraws the commands that a rule across actors has permitted, before a turn closes that rule.
//!
//! # Why it is safe
//!
//! A pass comes back with how long its turn's commands can still leave, and the owner logs that before the loan
//! ends. A pass that would close a cell is lent at once, so that no further turn is permitted, but is offered only
//! when every such command has expired or its shard has committed the withdrawal. The answer names the pass, so it
//! was made after all the turns that the cell had permitted.
//!
//! It waits for shards, never for gateways. If the closing turn then fails, commands were withdrawn for nothing.

use std::collections::BTreeMap;

use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

use super::{Action, Kept, Loan, Present, RuleMessage, Serial, ToOwner};
use tidegate_base::{LowerTime, Moment, ShardId, Span, UpperTime};

/// By a cell's fingerprint: the shards whose commands may rest on it, and when those will surely have expired.
pub type Permitted = FxHashMap<u64, Vec<(ShardId, LowerTime)>>;

/// An owner's demand that a shard withdraw what rests on these cells.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Recall {
    pass: Serial,
    cells: Vec<u64>,
    lent: Moment,
}

impl Loan {
    /// What must be answered before this pass is offered.
    pub(super) fn recalls(&self, pass: Serial, kept: Kept<'_>, now: Moment) -> BTreeMap<ShardId, Recall> {
        let mut recalls = BTreeMap::new();
        if kept.permitted.is_empty() {
            return recalls;
        }
        for cell in kept.rules.would_close(kept.cells, &self.touches, now) {
            for (shard, _) in standing(kept.permitted, cell, now) {
                let empty = || Recall { pass, cells: Vec::new(), lent: self.since };
                recalls.entry(shard).or_insert_with(empty).cells.push(cell);
            }
        }
        recalls
    }

    /// Its turn has sent commands that can leave for this long.
    pub(super) fn note_commands(&self, lasts: Span, kept: Kept<'_>, now: Moment, out: &mut Vec<Action>) {
        for cell in kept.rules.permitting(&self.touches) {
            let mut shards: BTreeMap<_, _> = standing(kept.permitted, cell, now).collect();
            let until = shards.entry(self.claim.shard).or_insert(now.lower);
            *until = (now.lower + lasts).max(*until);
            out.push(set(cell, shards));
        }
    }
}

impl Recall {
    /// At the shard that is recalled.
    pub fn answer(
        self,
        from: ShardId,
        has_permitted_since: impl Fn(u64, UpperTime) -> bool,
        present: Present,
        out: &mut Vec<Action>,
    ) {
        // A later turn shows that the loan is over, and its commands are good.
        let age = present.theirs.since(self.lent).least;
        if self.cells.iter().any(|&cell| has_permitted_since(cell, present.ours.upper - age)) {
            return;
        }
        out.extend(self.cells.iter().copied().map(Action::Withdraw));
        // A deposed leader might not know of a command, but it cannot commit even nothing.
        out.push(Action::RecordNothing);
        let owner = self.pass.shard;
        out.push(Action::Vouch(owner, RuleMessage::ToOwner(ToOwner::Recalled { recall: self, from })));
    }

    /// At the owner. Gives the loan if this was the last answer that it needed.
    pub(super) fn note_answer<'a>(
        &self,
        from: ShardId,
        kept: Kept<'a>,
        now: Moment,
        out: &mut Vec<Action>,
    ) -> Option<(Serial, &'a Loan)> {
        let loan = kept.loans.get(&self.pass)?;
        let mut awaited = loan.recalls(self.pass, kept, now);
        let asked = awaited.remove(&from).filter(|asked| asked.cells == self.cells)?;
        for cell in asked.cells {
            out.push(set(cell, standing(kept.permitted, cell, now).filter(|&(shard, _)| shard != from)));
        }
        awaited.is_empty().then_some((self.pass, loan))
    }
}

/// The cells whose commands have all expired.
pub fn lapsed(permitted: &Permitted, now: Moment) -> impl Iterator<Item = u64> {
    let lapsed = permitted.keys().filter(move |&&cell| standing(permitted, cell, now).next().is_none());
    lapsed.copied()
}

fn standing(permitted: &Permitted, cell: u64, now: Moment) -> impl Iterator<Item = (ShardId, LowerTime)> {
    permitted.get(&cell).into_iter().flatten().copied().filter(move |&(_, until)| now.lower < until)
}

fn set(cell: u64, shards: impl IntoIterator<Item = (ShardId, LowerTime)>) -> Action {
    Action::Permit(cell, shards.into_iter().collect())
}
