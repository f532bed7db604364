//! When a replica repeats what a gateway has not answered.
//!
//! Copies that leave together share a radio's fade, so there a repeat must follow soon. On a wire a packet is almost
//! never lost, only queued, and a needless repeat queues ahead of the stop's own receipts. Only the gateway can tell the
//! two apart: it says when a repeat was the first copy that it got.
//!
//! A trip and its command reach a gateway three times over. So on a wire their answers travel on the lazy lane, where
//! they wake nobody, and only the answer to a repeat is read at once.

use rustc_hash::FxHashSet;

use crate::{EndpointId, Span};

const SOON: Span = Span::millis(3);
/// Leaves a stop of 20 ms room for a repeat.
pub(super) const WAIT_MAX: Span = Span::millis(9);
pub(super) const SLOWLY: Span = Span::millis(100);
/// A gateway that has ignored this many copies is probably gone.
const QUICK_REPEATS_MAX: u32 = 16;

/// What has just been sent to a gateway.
#[derive(Clone, Copy, Debug)]
pub(super) enum Sent {
    /// A trip, or the command of one. Other replicas brake the machine too.
    Tripped,
    Untripped,
    /// It can no longer be on time.
    Late,
}

#[derive(Debug, Default)]
pub(crate) struct Answers {
    /// How long answers have lately taken.
    smoothed: Span,
    lossy: FxHashSet<EndpointId>,
}

impl Answers {
    pub(super) fn observe(&mut self, took: Span) {
        self.smoothed += (took.min(WAIT_MAX) - self.smoothed) / 8;
    }

    pub(crate) fn note_link(&mut self, endpoint: EndpointId, is_lossy: bool) {
        if is_lossy {
            self.lossy.insert(endpoint)
        } else {
            self.lossy.remove(&endpoint)
        };
    }

    /// How long to wait for the answer to something that can still be on time.
    pub(super) fn patience(&self, endpoint: EndpointId) -> Span {
        if self.lossy.contains(&endpoint) { SOON } else { (self.smoothed * 5 / 2).clamp(SOON, WAIT_MAX) }
    }

    /// The same for anything, once it has been sent this many times before.
    pub(super) fn repeat_after(&self, endpoint: EndpointId, tries: u32, sent: Sent) -> Span {
        match sent {
            Sent::Late => SLOWLY,
            _ if tries >= QUICK_REPEATS_MAX => SLOWLY,
            Sent::Tripped if tries == 0 && !self.lossy.contains(&endpoint) => WAIT_MAX,
            Sent::Tripped | Sent::Untripped => self.patience(endpoint),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn slow_answers_delay_a_repeat_except_on_a_link_that_loses() {
        let (mut answers, [wire, radio]) = (Answers::default(), [0, 1].map(EndpointId));
        answers.note_link(radio, true);
        (0..50).for_each(|_| answers.observe(Span::millis(5)));
        assert_eq!([wire, radio].map(|endpoint| answers.patience(endpoint)), [WAIT_MAX, SOON]);
    }
}
