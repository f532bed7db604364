//! Keeps the intake of bulk that has piled up from taking the node's own thread.

use rustc_hash::FxHashMap;

use crate::{Span, stream::StreamKey};

/// With this much work waiting, more bulk gains nothing from being admitted quickly.
pub(super) const PILED_UP: Span = Span::millis(50);
/// The streams then share this many messages, which take about a quarter of the node's own thread.
const PILED_PER_MILLISECOND: i64 = 60;
const PILED_PER_STREAM_MIN: usize = 16;

#[derive(Debug, Default)]
pub(super) struct Pacing {
    /// The messages of each paced stream that this tick has looked at.
    pub paced: FxHashMap<StreamKey, usize>,
}

impl Pacing {
    /// How many more a stream may have in this tick, as one of `streams` that wait.
    pub(super) fn bulk_left(&self, stream: StreamKey, streams: usize, tick: Span) -> usize {
        let all = (tick.0 * PILED_PER_MILLISECOND / 1_000_000) as usize;
        (all / streams)
            .max(PILED_PER_STREAM_MIN)
            .saturating_sub(self.paced.get(&stream).map_or(0, |&had| had))
    }
}
