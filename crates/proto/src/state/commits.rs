//! Decides when a commit must visit all of a state's tables. Plain traffic changes five of about forty, and each
//! visit is a cache miss.
//!
//! A table that a commit passes over only keeps its ways back for longer. No entry that is committed is ever
//! undone, so that can cost memory, and nothing else.

use super::Op;

/// A plain change can touch other tables too, so all are visited at least once in this many entries.
const ENTRIES_MAX: u64 = 64;

#[derive(Clone, Debug, Default)]
pub(super) struct Commits {
    latest: u64,
    /// The last one that visited all.
    whole: u64,
    /// The last entry with a change that is not plain.
    unusual: u64,
}

impl Commits {
    /// Whether this commit must visit all. One that goes back must, as after a crash that has cost the log its end: a
    /// table keeps no way back from the entries that it takes for committed.
    pub(super) fn advance(&mut self, index: u64) -> bool {
        self.latest = index;
        let is_whole = self.whole < self.unusual || index < self.whole || index - self.whole >= ENTRIES_MAX;
        if is_whole {
            self.whole = index;
        }
        is_whole
    }

    /// The commit that all must hear of before this change, so that they keep no needless way back.
    pub(super) fn prepare(&mut self, index: u64, op: &Op) -> Option<u64> {
        use Op::{Admit, Answer, Decide, Floor, Nothing, Send, Settle, State, Timer, UnlessTouched};
        if let Admit { .. }
        | Decide { .. }
        | Answer { .. }
        | Floor { .. }
        | Send { .. }
        | Settle { .. }
        | State { .. }
        | Timer { .. }
        | UnlessTouched { .. }
        | Nothing = op
        {
            return None;
        }
        self.unusual = index;
        let is_behind = index <= self.latest && self.whole < index;
        is_behind.then(|| {
            self.whole = self.latest;
            self.latest
        })
    }

    pub(super) fn undo(&mut self, index: u64) {
        (self.latest, self.whole) = (self.latest.min(index), self.whole.min(index));
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::state::{Events, FragmentQueue, State};

    #[test]
    fn all_tables_are_visited_until_an_unusual_change_is_committed_and_otherwise_seldom() {
        let mut commits = Commits::default();
        assert_eq!((1..=640).filter(|&index| commits.advance(index)).count(), 10);
        assert_eq!(commits.prepare(643, &Op::Begin), None);
        assert_eq!([641, 642, 643, 644].map(|index| commits.advance(index)), [true, true, true, false]);
        // A follower applies what is committed already.
        assert!(!commits.advance(650));
        assert_eq!(commits.prepare(645, &Op::Nothing), None);
        assert_eq!([646, 647].map(|index| commits.prepare(index, &Op::Begin)), [Some(650), None]);
    }

    #[test]
    fn every_table_can_undo_what_follows_a_commit_that_has_gone_back() {
        for lost in [1, 10, ENTRIES_MAX, 99] {
            let mut state = State::default();
            state.commit(100);
            state.commit(100 - lost);
            let before = state.encode();
            let op = Op::Piece { queue: FragmentQueue::Turns, bytes: vec![1].into() };
            state.apply(101 - lost, &op, &mut Events(None)).unwrap();
            state.undo(100 - lost);
            assert_eq!(state.encode(), before, "{lost} entries were lost");
        }
    }
}
