//! The layout, for clients that know only some addresses. It goes out in parts, at a bounded pace.

use super::Answer;
use crate::{Blob, Instant, Span};

const PART_BYTES: usize = 16 << 10;
/// So a terminal of gateways that start together takes at most 6.5 MB a second of one node.
const PART_EVERY: Span = Span::micros(2500);
const PARTS_AT_ONCE: i64 = 4;

#[derive(Debug, Default)]
pub(crate) struct Handout {
    layout: Blob,
    free_at: Instant,
}

impl Handout {
    pub(crate) fn set(&mut self, now: Instant, layout: Blob) {
        (self.layout, self.free_at) = (layout, now);
    }

    /// One who gets none asks again.
    pub(crate) fn part(&mut self, now: Instant, offset: usize) -> Option<Answer> {
        let rest = self.layout.get(offset..).filter(|_| self.free_at < now + PART_EVERY * PARTS_AT_ONCE)?;
        self.free_at = self.free_at.max(now) + PART_EVERY;
        Some(Answer::Layout {
            offset,
            total: self.layout.len(),
            bytes: rest[..rest.len().min(PART_BYTES)].into(),
        })
    }
}
