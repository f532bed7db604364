//! Keeps a backlog of bulk from costing more urgent traffic its place.

use rustc_hash::FxHashMap;

use crate::{Fast, Priority, Span, stream::StreamKey};

/// Each higher priority may take one part in this many of a worker from deadlines that are far off, however
/// full they are. The shares leave more than that free.
const RESERVED_ONE_IN: i64 = 32;
pub(super) const FAR_OFF: Span = Span::millis(500);
/// With this much work waiting, more bulk gains nothing from being admitted quickly.
pub(super) const PILED_UP: Span = Span::millis(50);
/// The streams then share this many messages, which take about a quarter of the node's own thread.
const PILED_PER_MILLISECOND: i64 = 60;
const PILED_PER_STREAM_MIN: usize = 16;
/// For about this long, work that was brought forward is remembered.
const LENT_MEMORY: Span = Span::millis(500);

#[derive(Debug, Default)]
pub(super) struct Headroom {
    /// By priority: when its reserve will be whole again.
    used_until: [Fast; 4],
    /// The work that urgent messages have lately lent their deadlines to, and when that was last added to.
    lent: (Span, Fast),
    /// The messages of each paced stream that this tick has looked at.
    pub paced: FxHashMap<StreamKey, usize>,
}

impl Headroom {
    /// How many more a stream may have in this tick, as one of `streams` that wait.
    pub(super) fn bulk_left(&self, stream: StreamKey, streams: usize, tick: Span) -> usize {
        let all = (tick.0 * PILED_PER_MILLISECOND / 1_000_000) as usize;
        (all / streams)
            .max(PILED_PER_STREAM_MIN)
            .saturating_sub(self.paced.get(&stream).map_or(0, |&had| had))
    }

    pub(super) fn note_lent(&mut self, work: Span, now: Fast) {
        self.lent = (self.lent_work(now) + work, now);
    }

    /// The thousandths of a worker that go to messages which pass older ones, ahead of an urgent successor.
    /// The oldest do not get that time, so the backlog must be shorter by as much.
    pub(super) fn lent(&self, now: Fast) -> i64 {
        self.lent_work(now).0 * 1000 / LENT_MEMORY.0
    }

    fn lent_work(&self, now: Fast) -> Span {
        let (work, at) = self.lent;
        if work == Span::ZERO {
            return work;
        }
        work - Span(work.0 / 1000 * (now - at).min(LENT_MEMORY).0 / (LENT_MEMORY.0 / 1000))
    }

    pub(super) fn draw(&mut self, priority: Priority, cost: Span, now: Fast) -> bool {
        let used_until = &mut self.used_until[priority as usize];
        let after = now.max(*used_until) + cost * RESERVED_ONE_IN;
        let covered = priority != Priority::Bulk && after <= now + FAR_OFF;
        if covered {
            *used_until = after;
        }
        covered
    }
}
