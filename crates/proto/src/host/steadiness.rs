//! Which nodes answer and yet are of little use, since they are slow or restart again and again. A leader *excludes* such a
//! node: it gives its seats to spares.
//!
//! A node measures its own *drag*, and tells its fellows while that is long. They exclude it only if their own is far
//! shorter, so a shortage that all share moves nothing. A wrong verdict costs a copy, and no promise.

use std::collections::VecDeque;

use crate::{Instant, NodeId, Span, observe::Trouble};

pub(crate) const NODE_UNSTEADY: Trouble = Trouble::condition(
    "node_unsteady",
    "check that machine's processor, disk and log. It gets its seats back once it has run well for half a minute",
);

const PERIOD: Span = Span::secs(1);
const PERIODS: usize = 10;
/// This many of those periods may be exceptions, either way.
const EXCEPTIONS: usize = 2;
/// With this drag, a shard that depends on the node cannot confirm a stop in 20 ms.
const DRAG_LONG: Span = Span::millis(10);
const DRAG_RATIO: i64 = 4;
const RESTARTS_MAX: usize = 3;
const RESTARTS_WITHIN: Span = Span::secs(120);
const EXCLUDED_FOR: Span = Span::secs(30);

/// Why a node is excluded.
#[derive(Clone, Copy, Debug)]
pub(crate) enum Failing {
    Drag(Span),
    Restarts,
}

impl std::fmt::Display for Failing {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        match self {
            Self::Drag(drag) => {
                write!(f, "usually waits {} ms for its processor or disk", drag.to_duration().as_millis())
            }
            Self::Restarts => write!(f, "restarts again and again"),
        }
    }
}

#[derive(Debug, Default)]
pub(crate) struct Steadiness {
    /// When this period began, how late its ticks were in all, and their number.
    period: Option<(Instant, Span, i64)>,
    /// The mean lateness of a tick, or the time of a sync if that was longer, in each of the last periods.
    drags: [Span; PERIODS],
    restarts: VecDeque<(NodeId, Instant)>,
    excluded: Vec<(NodeId, Failing, Instant)>,
}

impl Steadiness {
    pub(crate) fn handle_tick(&mut self, now: Instant, late: Span, sync_time: Span) {
        let (began, lateness, ticks) = self.period.get_or_insert((now, Span::ZERO, 0));
        (*lateness, *ticks) = (*lateness + late, *ticks + 1);
        if now - *began >= PERIOD {
            self.drags.rotate_right(1);
            self.drags[0] = sync_time.max(*lateness / *ticks);
            self.period = Some((now, Span::ZERO, 0));
            self.restarts.retain(|&(_, at)| now - at < RESTARTS_WITHIN);
            self.excluded.retain(|&(.., at)| now - at < EXCLUDED_FOR);
        }
    }

    fn sorted_drags(&self) -> [Span; PERIODS] {
        let mut drags = self.drags;
        drags.sort_unstable();
        drags
    }

    /// This node's own, if it has been long nearly all the time.
    pub(crate) fn long_drag(&self) -> Option<Span> {
        Some(self.sorted_drags()[EXCEPTIONS]).filter(|&drag| drag >= DRAG_LONG)
    }

    /// Whether this node's own drag has nearly always been far shorter. One that has just started cannot say.
    pub(crate) fn is_far_below(&self, drag: Span) -> bool {
        self.drags[PERIODS / 2] > Span::ZERO
            && self.sorted_drags()[PERIODS - 1 - EXCEPTIONS] * DRAG_RATIO <= drag
    }

    pub(crate) fn handle_restart(&mut self, now: Instant, node: NodeId) {
        self.restarts.push_back((node, now));
        if self.restarts.iter().filter(|(it, _)| *it == node).count() > RESTARTS_MAX {
            self.exclude(now, node, Failing::Restarts);
        }
    }

    pub(crate) fn exclude(&mut self, now: Instant, node: NodeId, failing: Failing) {
        self.excluded.retain(|(it, ..)| *it != node);
        self.excluded.push((node, failing, now));
    }

    pub(crate) fn failing_of(&self, node: NodeId) -> Option<Failing> {
        self.excluded.iter().find(|(it, ..)| *it == node).map(|&(_, failing, _)| failing)
    }

    pub(crate) fn excludes(&self, node: NodeId) -> bool {
        self.failing_of(node).is_some()
    }
}
