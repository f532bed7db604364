//! The handlers that have lately failed, for which a job saves the state before each turn.

use crate::{ActorType, Instant, Kind, Span, job::FailingHandlers};

const REMEMBERED_FOR: Span = Span::secs(10);

/// Each with its last failure.
#[derive(Default)]
pub(super) struct Failing(Vec<((ActorType, Kind), Instant)>);

impl Failing {
    /// True if it had not lately failed.
    pub(super) fn note(&mut self, now: Instant, handler: (ActorType, Kind)) -> bool {
        let count = self.0.len();
        self.0.retain(|&(other, _)| other != handler);
        self.0.push((handler, now));
        self.0.len() > count
    }

    #[inline]
    pub(super) fn list(&mut self, now: Instant) -> Option<Box<FailingHandlers>> {
        self.0.retain(|&(_, failed)| now - failed < REMEMBERED_FOR);
        (!self.0.is_empty()).then(|| Box::new(self.0.iter().map(|&(handler, _)| handler).collect()))
    }
}
