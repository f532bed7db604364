//! What a shard's log shows of a trip's stop that somebody still owes it.

use super::State;
use crate::{
    Moment, Reason, Span,
    stream::{Slot, Status},
    wire::stop::OwedStop,
};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Trace {
    /// It has had its turn, or is to have none, by the entry `index`.
    Settled {
        index: u64,
        is_delivered: bool,
    },
    /// It waits for its turn.
    Pending,
    /// Its handler has failed at it.
    Failed,
    /// It has been refused or missed for another cause.
    Dropped,
    Nothing,
}

impl State {
    /// `now` is on the stop's timeline. A sender waits for an outcome for `settle_within`.
    pub(crate) fn trace_of(&self, owed: &OwedStop, now: Moment, settle_within: Span) -> Trace {
        let inbox = self.inbox.get(&owed.id.stream).filter(|_| self.heard_epoch(owed.id) == owed.epoch);
        let Some(inbox) = inbox else { return Trace::Nothing };
        match inbox.get(owed.id.seq) {
            Some(Slot::Done { status, index }) if status.settles_stop() => {
                Trace::Settled { index: *index, is_delivered: matches!(status, Status::Delivered { .. }) }
            }
            Some(Slot::Done { status: Status::Missed(why), .. })
                if matches!(**why, Reason::HandlerFailed(_)) =>
            {
                Trace::Failed
            }
            Some(slot) if !slot.is_done() => Trace::Pending,
            Some(_) => Trace::Dropped,
            // Its sender has had the outcome, and would have repeated it as late unless that had settled it.
            None if owed.id.seq < inbox.base
                && !owed.is_late
                && now.since(owed.stop.given).most < settle_within =>
            {
                Trace::Settled { index: 0, is_delivered: false }
            }
            None if owed.id.seq < inbox.base => Trace::Dropped,
            None => Trace::Nothing,
        }
    }
}
