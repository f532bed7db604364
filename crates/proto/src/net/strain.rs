//! How late this process's ticks are, which lengthens its waits for answers.

use crate::Span;

const LATENESS_MAX: Span = Span::millis(500);

#[derive(Debug, Default)]
pub(crate) struct Strain {
    /// How late its recent ticks have been, for whatever reason.
    lateness: Span,
    /// The latest of them, slowly forgotten.
    worst: Span,
}

impl Strain {
    pub(super) fn observe_tick(&mut self, late: Span, tick: Span) {
        self.lateness += (late.min(self.lateness * 4 + tick * 2).min(LATENESS_MAX) - self.lateness) / 8;
        self.worst = (self.worst - self.worst / 64).max(late.min(self.worst * 2 + tick / 2).min(tick * 3));
    }

    /// What to add to any wait for an answer. The neighbours of a process that is short of processor time
    /// probably are too, and then every retry and takeover makes matters worse.
    pub(super) fn lag(&self, tick: Span) -> Span {
        (self.lateness - tick / 8).max(Span::ZERO) * 6
    }

    /// What to add where only ordinary traffic waits. It rises at once, so that a stall of the whole machine
    /// is not met by a storm of retries and takeovers.
    pub(super) fn unease(&self, tick: Span) -> Span {
        (self.worst - tick / 5).max(Span::ZERO) * 8
    }
}
