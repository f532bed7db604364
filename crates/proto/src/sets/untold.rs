//! The sets' stops that a replica has received, until its shard's log has them.
//!
//! A stop can brake by its trip and then expire before any leader has seen it. Its set is stopped all the same, so the
//! replica tells each leader until it sees that committed.

use std::collections::BTreeMap;

use super::SeenStop;
use crate::{Instant, Kind, SetId, Span};

/// The log has nearly every stop sooner than this.
const REPEAT: Span = Span::millis(50);
const TOLD_AT_ONCE_MAX: usize = 512;

#[derive(Debug, Default)]
pub(crate) struct Untold {
    /// The latest of each kind for each actor, and when it came.
    stops: BTreeMap<(u32, SetId, Kind), (SeenStop, Instant)>,
    look_at: Instant,
}

impl Untold {
    pub(crate) fn add(&mut self, now: Instant, stop: SeenStop) {
        let known = self.stops.entry((stop.slot, stop.set, stop.kind)).or_insert((stop, now));
        let is_later = match known.0.id.stream == stop.id.stream {
            true => known.0.id.seq < stop.id.seq,
            false => known.0.sent.lower < stop.sent.lower,
        };
        if is_later {
            *known = (stop, now);
        }
    }

    pub(crate) fn is_due(&self, now: Instant) -> bool {
        !self.stops.is_empty() && self.look_at <= now
    }

    /// Those that the leader should be told of now.
    pub(crate) fn overdue(&mut self, now: Instant, is_logged: impl Fn(&SeenStop) -> bool) -> Vec<SeenStop> {
        self.look_at = now + REPEAT;
        self.stops.retain(|_, (stop, _)| !is_logged(stop));
        let overdue = self.stops.values().filter(|(_, came)| now - *came >= REPEAT);
        overdue.map(|(stop, _)| *stop).take(TOLD_AT_ONCE_MAX).collect()
    }
}
