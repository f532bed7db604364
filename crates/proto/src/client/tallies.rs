//! How often a gateway has been handed each alarm. A shard that hears no answer tries again with a new command.

use std::collections::VecDeque;

use crate::{
    LowerTime, ShardId,
    stream::Message,
    wire::line::{LineMark, Tally},
};

/// Only an alarm whose outcome its shard has not heard is tried again, so the oldest are long since settled.
const REMEMBERED_MAX: usize = 4096;

type Row = (ShardId, (u64, LowerTime));

#[derive(Debug, Default)]
pub(super) struct Tallies(VecDeque<(Row, u64)>);

impl Tallies {
    /// Counts a command as handed over. False if it is an alarm that has been handed over as often as it was raised.
    pub(super) fn count(&mut self, from: ShardId, message: &Message) -> bool {
        let marked = LineMark::read(message.kind, &message.payload);
        let Some((tally, ..)) = marked.and_then(|(_, kind, payload)| Tally::read(kind, payload)) else {
            return true;
        };
        let known = self.0.iter().rposition(|(row, _)| *row == (from, tally.row));
        let handed =
            known.and_then(|at| self.0.remove(at)).map_or(0, |(_, handed)| handed).max(tally.settled);
        let is_new = handed < tally.raised;
        self.0.drain(..self.0.len().saturating_sub(REMEMBERED_MAX - 1));
        self.0.push_back(((from, tally.row), handed + u64::from(is_new)));
        is_new
    }
}
