//! Whether a gateway's program still takes what waits for it. Its client goes on calling while that program hangs.

use crate::{Instant, Span};

/// Less than a round, so the second call that finds a signal waiting says so.
const HUNG_AFTER: Span = Span::millis(500);
/// A program that asks this soon after a command began to wait is not to blame for its expiry. The command came with
/// too little time left, or the gate held it back.
const ASKS_WITHIN: Span = Span::millis(50);

#[derive(Debug, Default)]
pub(super) struct Attention {
    /// When a call first found a signal waiting in the gate, unless the program has taken one since.
    untaken_since: Option<Instant>,
    /// When a tick first found an ordinary command waiting, unless the program has asked since.
    unasked_since: Option<Instant>,
    /// One of those commands has expired.
    has_expired: bool,
    /// The program has let a command expire, and has taken nothing since.
    has_lapsed: bool,
}

impl Attention {
    /// A tick has found an ordinary command that is released and not taken.
    pub(super) fn note_waiting(&mut self, now: Instant, has_expired: bool) {
        self.unasked_since.get_or_insert(now);
        self.has_expired |= has_expired;
    }

    /// Whether the program is to be woken, even if its command has gone. Only by asking can it show that it is awake.
    pub(super) fn awaits_asking(&self) -> bool {
        self.unasked_since.is_some()
    }

    /// The program has asked for its next signal.
    pub(super) fn note_asking(&mut self, now: Instant, has_taken: bool) {
        *self = match has_taken {
            true => Self::default(),
            false => {
                let has_lapsed = self.has_let_expire(now);
                Self { untaken_since: self.untaken_since, has_lapsed, ..Self::default() }
            }
        };
    }

    /// For a call to a replica.
    pub(super) fn is_hung(&mut self, now: Instant, has_signal: bool) -> bool {
        self.untaken_since = has_signal.then(|| self.untaken_since.unwrap_or(now));
        self.untaken_since.is_some_and(|since| now - since >= HUNG_AFTER) || self.has_let_expire(now)
    }

    pub(super) fn is_waiting_again(&self) -> bool {
        self.has_lapsed && !self.awaits_asking()
    }

    fn has_let_expire(&self, now: Instant) -> bool {
        self.has_lapsed || self.has_expired && self.unasked_since.is_some_and(|at| now - at >= ASKS_WITHIN)
    }
}
