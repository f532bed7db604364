//! What senders and handlers write down, and its form in 40 bytes.

use bytemuck::{Pod, Zeroable};
use serde::{Deserialize, Serialize};

use crate::{MessageId, Nanos};

/// A turn's length is stored in these units, rounded down, so it is never overstated.
const TOOK_UNIT: Nanos = 16;
const INDEX_MAX: u32 = (1 << 24) - 1;

/// The two parts of an actor's state, which commit apart and so have a chain each.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Part {
    Body,
    Latch,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Author {
    Actor(u32, Part),
    /// One traffic of one client, by its number among all senders.
    ClientSender(u32),
    /// The client of this zone.
    Client(u32),
    /// The gateway of this carrier or crane.
    Gateway(u32),
    /// What watches this node's processor and disk.
    Node(u32),
}

/// The innermost reason for a refusal or a miss.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, Hash, strum::FromRepr, strum::Display, Serialize, Deserialize,
)]
#[strum(serialize_all = "snake_case")]
#[repr(u8)]
pub enum Why {
    Overloaded,
    DeadlineTooShort,
    ClockTooUncertain,
    Expired,
    Constraint,
    Superseded,
    VotesMissing,
    HandlerFailed,
    NoHandler,
    TooLarge,
    SafetyCannotWait,
    Other,
    TimeLost,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Outcome {
    /// The report says that the turn ended at least this many microseconds ago.
    Delivered {
        ago_us: u32,
    },
    Refused(Why),
    Missed(Why),
    Unconfirmed,
}

/// What an actor passes on to its machine: the message, and the place in the actor's chain and the
/// [stamp](Record::stamp) of that message's turn.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Passed {
    pub message: MessageId,
    pub turn: u32,
    pub stamp: u32,
}

/// What a gateway is handed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Signal {
    Command(Passed),
    /// With the latest safety command that it stands for.
    GoSafe(Option<Passed>),
    /// Of the stop that was [`Event::Named`] so.
    Trip(u64),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Event {
    /// A message's turn. `stamp` is the [`Record::stamp`] of the turn that sent it. In place of `latch_turns`, a
    /// [replay](MessageId::replay) has the sender that its handler saw: an actor's number plus one, or 0 for a client.
    Delivery { message: MessageId, stamp: u32, took: Nanos, latch_turns: u32 },
    /// The sender sent `count` operations of its schedule, from position `first`.
    Sent { first: u64, count: u32 },
    /// Names the message of later [`Event::TicketReport`]s.
    Ticket { ticket: u64, message: MessageId },
    /// Only a client knows `accepted`. Its `waited_us` is the time since the message was due, on its own
    /// clock. An actor's is how long the report lay in its mailbox while a group held the actor.
    Report { message: MessageId, target: u32, outcome: Outcome, accepted: bool, waited_us: u32 },
    /// A report that does not give the message back.
    TicketReport { ticket: u64, target: u32, outcome: Outcome, waited_us: u32 },
    /// A crane's command reached the endpoint, no earlier than [`Record::at`]. `turn` is the place in
    /// the crane's chain, and `stamp` the stamp, of the turn that sent it.
    HandOver { message: MessageId, crane: u32, turn: u32, stamp: u32 },
    /// An actor's answer at the end, made at [`Record::at`]. `intact` speaks for the rest of its state.
    Head { actor: u32, body: Chain, latch: Chain, intact: bool },
    /// From an actor's answer at the end: one of its [`Moves`].
    Moved { actor: u32, part: Part, chain: Chain },
    /// The machine took up to `lost` from a node, a client or a gateway, between `since` and [`Record::at`].
    /// Unless it `is_outside`, the drill's own load may have caused it.
    Stall { since: Nanos, lost: Nanos, is_outside: bool },
    /// A gateway was handed this, at most `doubt_us` before [`Record::at`].
    Signal { signal: Signal, doubt_us: u32 },
    /// Trips of this stop will go by this name.
    Named { name: u64, message: MessageId },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Record {
    pub author: Author,
    /// The author's chain before this record.
    pub after: Chain,
    pub at: Nanos,
    pub event: Event,
}

/// A hash chain over an author's records.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Chain {
    #[serde(with = "postcard::fixint::le")]
    pub length: u32,
    /// Only has to tell apart the few records that compete for one place.
    #[serde(with = "postcard::fixint::le")]
    pub hash: u32,
}

impl Chain {
    pub fn append(&mut self, author: Author, at: Nanos, event: Event) -> Packed {
        let packed = Record { author, after: *self, at, event }.pack();
        *self = packed.chain();
        packed
    }

    fn bits(self) -> u64 {
        pair(self.length, self.hash)
    }

    fn from_bits(bits: u64) -> Self {
        Self { length: bits as u32, hash: (bits >> 32) as u32 }
    }
}

/// Where a chain stood each time that another process took it up. Drills across hosts need this.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Moves {
    #[serde(with = "postcard::fixint::le")]
    process: u64,
    pub chains: Vec<Chain>,
}

impl Moves {
    /// Keeps a latch small. A chain that has moved this often cannot be checked across hosts.
    pub(crate) const MAX: usize = 2048;

    /// To be called before each append.
    pub fn note(&mut self, process: u64, chain: Chain) {
        let has_moved = std::mem::replace(&mut self.process, process) != process;
        if has_moved && chain.length > 0 && self.chains.len() < Self::MAX {
            self.chains.push(chain);
        }
    }
}

/// A [`Record`] as stored. The first word is never zero, and is written last.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Pod, Zeroable)]
#[repr(transparent)]
pub struct Packed(pub(crate) [u64; 5]);

fn pair(low: u32, high: u32) -> u64 {
    u64::from(low) | u64::from(high) << 32
}

impl Outcome {
    /// Two bits, and a number.
    fn pack(self) -> (u8, u32) {
        match self {
            Self::Delivered { ago_us } => (0, ago_us),
            Self::Refused(why) => (1, why as u32),
            Self::Missed(why) => (2, why as u32),
            Self::Unconfirmed => (3, 0),
        }
    }

    fn unpack(flags: u8, number: u32) -> Option<Self> {
        Some(match flags & 3 {
            0 => Self::Delivered { ago_us: number },
            1 => Self::Refused(Why::from_repr(number as u8)?),
            2 => Self::Missed(Why::from_repr(number as u8)?),
            _ => Self::Unconfirmed,
        })
    }
}

impl Record {
    /// Tells the sends of a turn at this time from those of another try at the same turn.
    pub fn stamp(at: Nanos) -> u32 {
        at as u32
    }

    pub fn pack(self) -> Packed {
        let (tag, flags, index, first, second): (u8, u8, u32, u64, u64) = match self.event {
            Event::Delivery { message, stamp, took, latch_turns } => {
                let took = (took / TOOK_UNIT).clamp(0, u32::MAX.into()) as u32;
                (1, 0, latch_turns, message.0, pair(stamp, took))
            }
            Event::Sent { first, count } => (2, 0, 0, first, count.into()),
            Event::Ticket { ticket, message } => (3, 0, 0, message.0, ticket),
            Event::Report { message, target, outcome, accepted, waited_us } => {
                let (flags, number) = outcome.pack();
                (4, flags | u8::from(accepted) << 2, target, message.0, pair(number, waited_us))
            }
            Event::TicketReport { ticket, target, outcome, waited_us } => {
                let (flags, number) = outcome.pack();
                (5, flags, target, ticket, pair(number, waited_us))
            }
            Event::HandOver { message, crane, turn, stamp } => (6, 0, crane, message.0, pair(turn, stamp)),
            Event::Head { actor, body, latch, intact } => {
                (7, intact.into(), actor, body.bits(), latch.bits())
            }
            Event::Stall { since, lost, is_outside } => (8, is_outside.into(), 0, since as u64, lost as u64),
            Event::Moved { actor, part, chain } => (9, part as u8, actor, chain.bits(), 0),
            Event::Signal { signal, doubt_us } => {
                let words = |it: Passed| (it.message.0, pair(it.turn, it.stamp));
                let (flags, (first, second)) = match signal {
                    Signal::Command(passed) => (0, words(passed)),
                    Signal::GoSafe(Some(passed)) => (1, words(passed)),
                    Signal::GoSafe(None) => (2, (0, 0)),
                    Signal::Trip(name) => (3, (name, 0)),
                };
                (10, flags, doubt_us.min(INDEX_MAX), first, second)
            }
            Event::Named { name, message } => (11, 0, 0, message.0, name),
        };
        let author = match self.author {
            Author::Actor(actor, part) => actor << 3 | part as u32,
            Author::ClientSender(sender) => sender << 3 | 2,
            Author::Client(zone) => zone << 3 | 3,
            Author::Gateway(machine) => machine << 3 | 4,
            Author::Node(node) => node << 3 | 5,
        };
        let head = pair(author, index << 8 | u32::from(flags) << 4 | u32::from(tag));
        Packed([head, self.after.bits(), self.at as u64, first, second])
    }
}

impl Packed {
    pub(crate) fn author(&self) -> Author {
        let index = self.0[0] as u32 >> 3;
        match self.0[0] & 7 {
            0 => Author::Actor(index, Part::Body),
            1 => Author::Actor(index, Part::Latch),
            2 => Author::ClientSender(index),
            3 => Author::Client(index),
            4 => Author::Gateway(index),
            _ => Author::Node(index),
        }
    }

    pub(crate) fn after(&self) -> Chain {
        Chain::from_bits(self.0[1])
    }

    pub(crate) fn at(&self) -> Nanos {
        self.0[2] as Nanos
    }

    /// For most events, the message.
    pub(crate) fn subject(&self) -> u64 {
        self.0[3]
    }

    /// The author's chain with this record.
    pub(crate) fn chain(&self) -> Chain {
        let mix = |hash: u64, word: &u64| {
            let product = u128::from(hash ^ word) * 0x9e37_79b9_7f4a_7c15;
            product as u64 ^ (product >> 64) as u64
        };
        let hash = self.0.iter().fold(0x243f_6a88_85a3_08d3, mix);
        Chain { length: self.after().length.wrapping_add(1), hash: (hash ^ hash >> 32) as u32 }
    }

    /// `None` for space that was never written.
    pub fn unpack(&self) -> Option<Record> {
        let [head, _, _, first, second] = self.0;
        let (flags, index) = ((head >> 36) as u8 & 15, (head >> 40) as u32);
        let (message, low, high) = (MessageId(first), second as u32, (second >> 32) as u32);
        let event = match head >> 32 & 15 {
            1 => Event::Delivery {
                message,
                stamp: low,
                took: Nanos::from(high) * TOOK_UNIT,
                latch_turns: index,
            },
            2 => Event::Sent { first, count: low },
            3 => Event::Ticket { ticket: second, message },
            4 => {
                let (outcome, accepted) = (Outcome::unpack(flags, low)?, flags & 4 != 0);
                Event::Report { message, target: index, outcome, accepted, waited_us: high }
            }
            5 => Event::TicketReport {
                ticket: first,
                target: index,
                outcome: Outcome::unpack(flags, low)?,
                waited_us: high,
            },
            6 => Event::HandOver { message, crane: index, turn: low, stamp: high },
            7 => {
                let (body, latch) = (Chain::from_bits(first), Chain::from_bits(second));
                Event::Head { actor: index, body, latch, intact: flags != 0 }
            }
            8 => Event::Stall { since: first as Nanos, lost: second as Nanos, is_outside: flags != 0 },
            9 => {
                let part = if flags == 0 { Part::Body } else { Part::Latch };
                Event::Moved { actor: index, part, chain: Chain::from_bits(first) }
            }
            10 => {
                let passed = Passed { message, turn: low, stamp: high };
                let signal = match flags {
                    0 => Signal::Command(passed),
                    1 => Signal::GoSafe(Some(passed)),
                    2 => Signal::GoSafe(None),
                    _ => Signal::Trip(first),
                };
                Event::Signal { signal, doubt_us: index }
            }
            11 => Event::Named { name: second, message },
            _ => return None,
        };
        Some(Record { author: self.author(), after: self.after(), at: self.at(), event })
    }
}
