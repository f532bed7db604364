//! Exactly-once messages in send order, between shards and clients.
//!
//! Everything from one party to another at one priority is a *stream*, numbered without gaps. The
//! receiver takes a stream strictly in order and keeps each outcome until the sender's floor passes it, so
//! a pair of actors needs no state of its own. Where one sender uses several streams to one target, a
//! message names its predecessors on the others.

mod echo;
mod gathering;
mod intake;
mod outbound;
mod outflow;
mod pace;
mod post;
mod receipts;
mod report_book;
mod room;
pub(crate) mod send_budget;
mod send_times;
pub(crate) mod throttle;
mod window_use;

pub(crate) use crate::timeouts::SHORT_DEADLINE_MAX;
pub use crate::wire::Status;
pub(crate) use crate::wire::{Cursor, Epoch, Epochs, PACKED_MIN, Packed, Record, Seen, Sieve};
pub(crate) use crate::wire::{
    INLINE_BYTES_MAX, MEMORY_SHARE, MESSAGE_OVERHEAD, Message, MessageId, Party, REJECTED_MAX, SEQ_MAX,
    StreamKey, Track, local_part,
};

pub(crate) use self::{
    gathering::Gathering,
    intake::{Arrival, Intake, Wait},
    outbound::{LateSend, Outbound},
    outflow::{Flight, Listener, OUTCOMES_LEFT_MAX, Stub},
    post::{Poster, Posting, check_terms},
    receipts::{Inbound, Slot, date_last_waiting, forgotten, runs},
    room::{Room, Share, within_limits},
};
