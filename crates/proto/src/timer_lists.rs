//! A turn that sets very many timers logs them as one list, which the leader then sets in slices.
//!
//! Setting them in the turn's own entry would take every replica's I/O thread for longer than a stop can wait. The
//! actor has no ordinary turn until its list is used up, so it cannot tell the difference.

use rustc_hash::FxHashSet;
use serde::{Deserialize, Serialize};

use crate::{ActorType, Blob, Kind, Moment, Part, Program, Span, codec, program::Effect};

/// The most timers that one change, or one step of a leader, sets.
pub(crate) const TIMERS_AT_ONCE: usize = 512;

type Listed = (u64, Span, Span, Option<Span>, Kind, Blob);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct TimerList {
    /// The start of its turn.
    pub at: Moment,
    pub bytes: Blob,
    /// How many of those bytes have been set.
    pub read: usize,
}

impl TimerList {
    /// The next timer, as its turn set it.
    pub(crate) fn next(&mut self) -> Option<Effect> {
        let taken = postcard::take_from_bytes::<Listed>(self.bytes.get(self.read..)?).ok();
        self.read = self.bytes.len() - taken.as_ref().map_or(0, |(_, rest)| rest.len());
        let ((key, after, slack, deadline, kind, payload), _) = taken?;
        Some(Effect::SetTimer { key, after, slack, deadline, kind, payload })
    }
}

/// Moves the timers of a turn, whose effects start at `first`, to a list if they are too many. True if it did.
///
/// A safety timer stays, since safety turns do not wait for the list. Of several effects on one key, the last holds.
pub(crate) fn list_timers(
    effects: &mut Vec<Effect>,
    first: usize,
    program: &dyn Program,
    actor_type: ActorType,
) -> bool {
    let timers = effects[first..].iter().filter(|effect| matches!(effect, Effect::SetTimer { .. }));
    if effects.len() - first <= TIMERS_AT_ONCE || timers.count() <= TIMERS_AT_ONCE {
        return false;
    }
    let is_safety = |kind| program.handler(actor_type, kind).is_some_and(|it| it.part == Part::Latch);
    let (mut keys, mut bytes, mut kept) = (FxHashSet::default(), Vec::new(), Vec::new());
    for effect in effects.drain(first..).rev() {
        match effect {
            Effect::SetTimer { key, .. } | Effect::CancelTimer { key } if !keys.insert(key) => {}
            Effect::SetTimer { key, after, slack, deadline, kind, payload } if !is_safety(kind) => {
                codec::append(&(key, after, slack, deadline, kind, payload), &mut bytes)
            }
            other => kept.push(other),
        }
    }
    effects.extend(kept.into_iter().rev().chain([Effect::TimerList(bytes.into())]));
    true
}
