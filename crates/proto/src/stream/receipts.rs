//! What the receiving end keeps of each message, and how it reports that.

use std::{ops::Range, sync::Arc};

use serde::{
    Deserialize, Deserializer, Serialize, Serializer,
    de::{Error, SeqAccess, Visitor},
};

use super::{Message, Party, Status};
use crate::{
    LowerTime, Priority, Span,
    net::frame::{Advice, Run, Runs},
    tables::window::Window,
};

/// An accepted message, with its terms as the rules left them.
#[derive(Clone, Debug, PartialEq)]
pub(crate) struct Inbound {
    pub message: Message,
    pub priority: Priority,
    /// It is not called accepted: it may not fit beside a group, or it is a member, whose coordinator does the accepting.
    pub best_effort: bool,
    /// It fits, and is best-effort only because an everyday stall would make it miss. Plans treat it as accepted.
    pub keeps_its_time: bool,
    /// How old a client's ordinary message was on arrival, by that client's word. Zero stands for at most [`USUAL_AGE`].
    pub claimed_age: Span,
}

/// Most messages are no older on arrival, so their ages are not logged. A rule that comes later holds them this much longer.
const USUAL_AGE: Span = Span::millis(100);
/// No shard loses its power and serves again within this time.
const DATED_AGE_MIN: Span = Span::millis(200);

impl Inbound {
    /// For a message that has just arrived. With `has_terms`, a rule may already go by its age.
    #[inline]
    pub(crate) fn new(
        (from, message): (Party, Message),
        priority: Priority,
        best_effort: bool,
        (now, has_terms): (LowerTime, bool),
    ) -> Self {
        let age = Self::claimed_age(from, &message, now);
        let is_logged = priority != Priority::Safety && (has_terms || age > USUAL_AGE);
        let claimed_age = if is_logged { age } else { Span::ZERO };
        Self { message, priority, best_effort, keeps_its_time: false, claimed_age }
    }

    /// It is not to be called accepted, and loses nothing else.
    pub(crate) fn withhold_acceptance(&mut self) {
        self.keeps_its_time |= !std::mem::replace(&mut self.best_effort, true);
    }

    /// The part of its age that counts toward no `not_before`, also not of a rule that has come while it waits.
    pub(crate) fn unproven_age(&self, from: Party) -> Span {
        match from {
            Party::Client(_) if self.claimed_age == Span::ZERO => USUAL_AGE,
            _ => self.claimed_age,
        }
    }

    /// Nothing shows that a client had sent a message before it arrived.
    #[inline]
    pub(crate) fn claimed_age(from: Party, message: &Message, now: LowerTime) -> Span {
        match from {
            Party::Client(_) => (now - message.sent.lower).max(Span(1)),
            Party::Shard(_) => Span::ZERO,
        }
    }

    /// Whether other work must leave it its time.
    pub(crate) fn is_promised(&self) -> bool {
        !self.best_effort || self.keeps_its_time || self.message.group.is_some()
    }
}

/// Stored in the priority's byte.
const BEST_EFFORT: u8 = 4;
/// Likewise. The claimed age follows that byte.
const HAS_AGE: u8 = 8;
const KEEPS_ITS_TIME: u8 = 16;

impl Serialize for Inbound {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let byte = self.priority as u8
            | (BEST_EFFORT * u8::from(self.best_effort))
            | (KEEPS_ITS_TIME * u8::from(self.keeps_its_time));
        if self.claimed_age == Span::ZERO {
            (&self.message, byte).serialize(serializer)
        } else {
            (&self.message, byte | HAS_AGE, self.claimed_age).serialize(serializer)
        }
    }
}

impl<'de> Deserialize<'de> for Inbound {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        struct Fields;

        impl<'de> Visitor<'de> for Fields {
            type Value = Inbound;

            fn expecting(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
                formatter.write_str("an accepted message")
            }

            #[inline]
            fn visit_seq<A: SeqAccess<'de>>(self, mut fields: A) -> Result<Inbound, A::Error> {
                let cut_short = || A::Error::custom("an accepted message is cut short");
                let message = fields.next_element()?.ok_or_else(cut_short)?;
                let byte: u8 = fields.next_element()?.ok_or_else(cut_short)?;
                let priority =
                    Priority::ALL.get(usize::from(byte & !(BEST_EFFORT | HAS_AGE | KEEPS_ITS_TIME)));
                let priority = *priority.ok_or_else(|| A::Error::custom("no such priority"))?;
                let claimed_age = if byte & HAS_AGE == 0 {
                    Span::ZERO
                } else {
                    fields.next_element()?.ok_or_else(cut_short)?
                };
                let (best_effort, keeps_its_time) = (byte & BEST_EFFORT != 0, byte & KEEPS_ITS_TIME != 0);
                Ok(Inbound { message, priority, best_effort, keeps_its_time, claimed_age })
            }
        }

        deserializer.deserialize_tuple(3, Fields)
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Slot {
    /// `arrival` orders it among the messages of all streams. `index` is the entry that put it here.
    Pending {
        inbound: Arc<Inbound>,
        arrival: u64,
        index: u64,
    },
    Done {
        status: Status,
        index: u64,
    },
}

impl Slot {
    pub(crate) fn index(&self) -> u64 {
        let (Self::Pending { index, .. } | Self::Done { index, .. }) = self;
        *index
    }

    /// An entry leaves out a message that it also decides. Until then a follower has `Accepted` in its place,
    /// where the leader has the message, and every change must treat the two alike. A repeat that waits
    /// for the first message with its id has such a slot too.
    pub(crate) fn is_done(&self) -> bool {
        matches!(self, Self::Done { status, .. } if !matches!(status, Status::Accepted | Status::BestEffort))
    }
}

/// Appends the statuses in `range` that rest on no entry after `index`.
pub(crate) fn runs(window: &Window<Slot>, range: Range<u64>, index: u64, out: &mut Runs) {
    // The next number, and the times of a success that has just been added. A run leaves thousands that are alike.
    let mut last = None;
    window.visit(range, |seq, slot| {
        if let &Slot::Done { status: Status::Delivered { from, until }, index: own } = slot
            && own <= index
            && last.replace((seq + 1, from, until)) == Some((seq, from, until))
            && let Some(run) = out.last_mut()
        {
            return run.count += 1;
        }
        let status = match slot {
            _ if slot.index() > index => return,
            Slot::Pending { inbound, .. } if inbound.best_effort => &Status::BestEffort,
            Slot::Pending { .. } => &Status::Accepted,
            Slot::Done { status, .. } => status,
        };
        let extended = out.last_mut().is_some_and(|run| {
            let extends = run.range().end == seq && run.status.absorb(status);
            run.count += u32::from(extends);
            extends
        });
        if !extended {
            out.push(Run { first: seq, count: 1, status: status.clone() });
        }
    });
}

/// The last waiting message of these runs and when it was sent, if its sender can have had a full outage since.
#[inline]
pub(crate) fn date_last_waiting(window: &Window<Slot>, runs: &[Run], now: LowerTime) -> Option<Advice> {
    let seq = runs.iter().rfind(|run| !run.status.is_final())?.range().end - 1;
    let Slot::Pending { inbound, .. } = window.get(seq)? else { return None };
    let sent = inbound.message.sent.lower;
    (now - sent > DATED_AGE_MIN).then_some(Advice::Date(seq, sent))
}

/// Appends the numbers in `range` that have come and gone. Nothing more can be said of them, or happen to them.
pub(crate) fn forgotten(window: &Window<Slot>, range: Range<u64>, out: &mut Runs) {
    let (mut first, end) = (range.start, range.end.min(window.base));
    if first >= end {
        return;
    }
    for kept in window.aside(first..end).map(|(seq, _)| seq).chain([end]) {
        if first < kept {
            out.push(Run { first, count: (kept - first) as u32, status: Status::Unconfirmed { last: true } });
        }
        first = kept + 1;
    }
}
