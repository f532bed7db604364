//! Keeps long turns away from where more urgent messages keep coming, which would be refused while one ran.

use rustc_hash::FxHashMap;

use crate::{Priority, Span, UpperTime, state::shrink};

/// Messages keep coming if two have come within this many times a long turn's length, and this long.
const BAR_TURNS: i64 = 100;
const BAR_LASTS: Span = Span::secs(2);

/// The narrowest window that an actor or a worker has lately been asked for, and the last two times that it was.
#[derive(Clone, Copy, Debug)]
pub(super) struct Narrowest {
    window: Span,
    at: [UpperTime; 2],
}

impl Default for Narrowest {
    fn default() -> Self {
        Self { window: Span::ZERO, at: [UpperTime::LONG_AGO; 2] }
    }
}

impl Narrowest {
    pub(super) fn note(&mut self, now: UpperTime, window: Span) {
        if now - self.at[1] >= BAR_LASTS {
            self.window = window;
        }
        if window <= self.window * 5 / 4 {
            *self = Self { window: window.min(self.window), at: [self.at[1], now] };
        }
    }
}

/// Whether a turn would take over half the window of a higher priority. `narrowest` is by priority.
pub(super) fn is_barred(narrowest: &[Narrowest; 4], now: UpperTime, priority: Priority, takes: Span) -> bool {
    let bars = |it: &Narrowest| now - it.at[0] < (takes * BAR_TURNS).min(BAR_LASTS) && takes > it.window / 2;
    narrowest[..priority as usize].iter().any(bars)
}

#[derive(Debug, Default)]
pub(super) struct ActorBars(FxHashMap<u32, [Narrowest; 4]>);

impl ActorBars {
    /// Notes a message's window, and gives all that its actor has been asked for.
    pub(super) fn note(
        &mut self,
        now: UpperTime,
        slot: u32,
        priority: Priority,
        window: Span,
    ) -> &[Narrowest; 4] {
        let narrowest = self.0.entry(slot).or_default();
        narrowest[priority as usize].note(now, window);
        narrowest
    }

    pub(super) fn tidy(&mut self, now: UpperTime) {
        self.0.retain(|_, narrowest| narrowest.iter().any(|it| now - it.at[1] < BAR_LASTS));
        shrink(&mut self.0);
    }
}
