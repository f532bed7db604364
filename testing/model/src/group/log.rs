//! A shard as its actors and peers see it, given that replication works.

use super::Message;

/// Records that a leader may have in flight.
const UNCOMMITTED_MAX: usize = 2;

#[derive(Clone, Default, Hash)]
pub(super) struct Log<S> {
    pub(super) committed: S,
    /// The state after each record, and what is sent once that record commits.
    uncommitted: Vec<(S, Option<Message>)>,
}

impl<S: Clone + PartialEq> Log<S> {
    /// What the leader acts on.
    pub(super) fn latest(&self) -> &S {
        self.uncommitted.last().map_or(&self.committed, |(state, _)| state)
    }

    pub(super) fn states_mut(&mut self) -> impl Iterator<Item = &mut S> {
        self.uncommitted.iter_mut().map(|(state, _)| state).chain([&mut self.committed])
    }

    pub(super) fn in_flight(&self) -> usize {
        self.uncommitted.len()
    }

    pub(super) fn is_within_bounds(&self) -> bool {
        self.in_flight() <= UNCOMMITTED_MAX
    }

    /// Logs the state, if it is new.
    pub(super) fn append(&mut self, state: S) {
        if state != *self.latest() {
            self.uncommitted.push((state, None));
        }
    }

    /// Sends once a record of this leader commits, which shows that it still led.
    pub(super) fn send_after_commit(&mut self, message: Message) {
        match self.uncommitted.last_mut() {
            Some((_, send)) => *send = Some(message),
            None => self.uncommitted.push((self.committed.clone(), Some(message))),
        }
    }

    /// Commits the oldest record, and gives what it sends.
    pub(super) fn commit(&mut self) -> Option<Option<Message>> {
        let (state, sends) = (!self.uncommitted.is_empty()).then(|| self.uncommitted.remove(0))?;
        self.committed = state;
        Some(sends)
    }

    /// A new leader has this many of the uncommitted records, and none of their sends.
    pub(super) fn take_over(&mut self, kept: usize) {
        for _ in 0..kept {
            self.commit();
        }
        self.uncommitted.clear();
    }
}
