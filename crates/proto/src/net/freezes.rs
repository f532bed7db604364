//! Adds up the time for which other nodes have shown that this clock stood still, as under a hypervisor.

use crate::{Instant, Span};

/// Less than this may be the drift of the other node's clock.
const FREEZE_MIN: Span = Span::millis(1);
/// A node shows a freeze from its first word after it, and until it has been contradicted. That takes less than this.
const SHOWN_FOR: Span = Span::millis(100);

#[derive(Debug, Default)]
pub(crate) struct Freezes {
    /// What the node's shards have yet to make up for.
    unmended: Option<Span>,
    /// When the last was first shown, and its length.
    last: Option<(Instant, Span)>,
}

impl Freezes {
    pub(crate) fn take_lost(&mut self) -> Option<Span> {
        self.unmended.take()
    }

    /// A node that was last `heard` then says that this clock is `behind` by so much.
    pub(super) fn note(&mut self, now: Instant, heard: Instant, behind: Span) {
        if behind >= FREEZE_MIN {
            let (shown, known) =
                self.last.filter(|&(shown, _)| heard <= shown + SHOWN_FOR).unwrap_or((now, Span::ZERO));
            *self.unmended.get_or_insert_default() += (behind - known).max(Span::ZERO);
            self.last = Some((shown, behind.max(known)));
        }
    }
}
