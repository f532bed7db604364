//! Messages, their outcomes, and the names of streams.

use std::{ops::Range, sync::Arc};

use serde::{Deserialize, Deserializer, Serialize, Serializer};
use smallvec::SmallVec;

use super::{GroupMembership, SendId};
use crate::{
    ActorId, Address, Age, Blob, ClientId, EndpointId, Kind, Letter, LowerTime, Moment, NodeId, Outcome,
    Priority, Reason, ShardId, Span, Term, Terms, UpperTime, timeouts::SHORT_DEADLINE_MAX,
};

/// No stream gets this far, and numbers below it cannot overflow.
pub const SEQ_MAX: u64 = 1 << 62;

/// The most messages that are turned away in one step, or by one change in the log.
pub const REJECTED_MAX: u32 = 1 << 16;

/// A larger payload is fetched in chunks, so that nothing waits behind it on the wire.
pub const INLINE_BYTES_MAX: usize = 16 << 10;

/// A control message with a longer deadline can wait for the others.
pub(crate) const PRESSING_DEADLINE_MAX: Span = Span::secs(1);

/// The share of the memory for messages that each priority may fill, in sixteenths.
pub const MEMORY_SHARE: [usize; 4] = [16, 14, 12, 8];

/// About what a message takes beyond its payload, in a frame or an entry.
pub const MESSAGE_OVERHEAD: usize = 96;

/// One end of a stream.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Party {
    Shard(ShardId),
    Client(ClientId),
}

impl Party {
    /// The address that a message's `sender` or `target` stands for at this party.
    pub fn address(self, local: u32) -> Address {
        match self {
            Self::Shard(shard) => Address::Actor(ActorId { shard, slot: local }),
            Self::Client(_) if local & 1 == 1 => Address::Endpoint(EndpointId(local >> 1)),
            Self::Client(client) => Address::Client { client, sender: local >> 1 },
        }
    }
}

/// The inverse of [`Party::address`].
pub fn local_part(address: Address) -> u32 {
    match address {
        Address::Actor(actor) => actor.slot,
        Address::Endpoint(endpoint) => endpoint.0 << 1 | 1,
        Address::Client { sender, .. } => sender << 1,
    }
}

/// Which of the streams between two parties: a priority, and four bits that part its messages further.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Track(u8);

impl Track {
    /// A stream is taken strictly in order, so what is slow to take, or in no hurry, goes beside the rest.
    pub(crate) const ASIDE: u8 = 8;
    /// A client's sender takes one of three detours while another has a backlog on the usual track. They are this far apart.
    const DETOUR: u8 = 16;
    const END: u8 = 4 * Self::DETOUR;
    /// A shard takes no detours. It has these numbers for its normal and bulk replies, which no shortage refuses.
    const REPLY: u8 = Self::DETOUR;

    pub fn all() -> impl Iterator<Item = Self> {
        (0..Self::END).map(Self).filter(|track| track.exists())
    }

    /// Those on which a shard sends.
    pub fn usual() -> impl Iterator<Item = Self> {
        Self::used_by(Party::Shard(ShardId(0)))
    }

    pub fn used_by(sender: Party) -> impl Iterator<Item = Self> {
        const ALL: u64 = Track::bits_of(false);
        const USUAL: u64 = Track::bits_of(true);
        Self::among(if let Party::Shard(_) = sender { USUAL } else { ALL })
    }

    const fn bits_of(is_shard: bool) -> u64 {
        let (mut bits, mut number) = (0, 0);
        while number < Self::END {
            let priority = number >> 1 & 3;
            let is_used =
                number < Self::REPLY || number < 2 * Self::REPLY && priority > Priority::Control as u8;
            if (number < Self::ASIDE || priority != Priority::Safety as u8) && (is_used || !is_shard) {
                bits |= 1 << number;
            }
            number += 1;
        }
        bits
    }

    /// For an actor's reply to another actor. A control message needs no mark, since no shortage refuses its arrival.
    pub fn for_reply(self) -> Self {
        if self.priority() > Priority::Control { Self(self.0 | Self::REPLY) } else { self }
    }

    pub fn for_letter(letter: &Letter, terms: &Terms) -> Self {
        Self::for_payload(letter.payload.len(), terms)
    }

    #[inline]
    pub fn for_payload(bytes: usize, terms: &Terms) -> Self {
        let track = Self::of(terms.priority, terms.deadline);
        let is_patient = terms.priority == Priority::Control && terms.deadline > PRESSING_DEADLINE_MAX;
        let is_large = bytes > INLINE_BYTES_MAX && !track.is_safety();
        if is_large || is_patient && !track.is_long() { Self(track.0 | Self::ASIDE) } else { track }
    }

    pub fn of(priority: Priority, deadline: Span) -> Self {
        Self((priority as u8) << 1 | u8::from(deadline > SHORT_DEADLINE_MAX))
    }

    pub fn with_detours(self) -> [Self; 4] {
        [0, 1, 2, 3].map(|detour| Self(self.0 + detour * Self::DETOUR))
    }

    pub fn priority(self) -> Priority {
        Priority::ALL[usize::from(self.0 >> 1 & 3)]
    }

    pub fn number(self) -> usize {
        self.0.into()
    }

    /// The inverse of [`number`](Self::number). It may not [exist](Self::exists).
    pub(super) fn numbered(number: u8) -> Self {
        Self(number)
    }

    pub fn exists(self) -> bool {
        self.0 < Self::ASIDE || self.0 < Self::END && !self.is_safety()
    }

    pub fn is_long(self) -> bool {
        self.0 & 1 == 1
    }

    pub fn is_safety(self) -> bool {
        self.priority() == Priority::Safety
    }

    /// The unanswered bytes that this sender may have on the wire. Shards are many, and what they all send to
    /// one node must not bury its urgent traffic.
    pub fn window(self, from: Party) -> usize {
        match (self.priority(), from) {
            (Priority::Safety | Priority::Control, _) => 4 << 20,
            (Priority::Normal, Party::Client(_)) => 1 << 20,
            (Priority::Bulk, Party::Client(_)) => 512 << 10,
            (Priority::Normal, Party::Shard(_)) => 256 << 10,
            (Priority::Bulk, Party::Shard(_)) => 128 << 10,
        }
    }

    /// Those whose [bits](Self::bit) are set.
    pub fn among(mut bits: u64) -> impl Iterator<Item = Self> {
        std::iter::from_fn(move || {
            let lowest = (bits != 0).then(|| Self(bits.trailing_zeros() as u8))?;
            bits ^= lowest.bit();
            Some(lowest)
        })
    }

    pub fn bit(self) -> u64 {
        1 << (self.0 % Self::END)
    }
}

/// A stream as one of its ends sees it: the other party, and the track.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord, Serialize, Deserialize)]
pub struct StreamKey {
    pub party: Party,
    pub track: Track,
}

impl StreamKey {
    pub fn to_actor(to: ActorId, letter: &Letter, terms: &Terms) -> Self {
        Self { party: Party::Shard(to.shard), track: Track::for_letter(letter, terms) }
    }

    /// At its receiver.
    pub fn brings_replies(self) -> bool {
        matches!(self.party, Party::Shard(_)) && self.track.0 & Track::REPLY != 0
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord, Serialize, Deserialize)]
pub struct MessageId {
    pub stream: StreamKey,
    pub seq: u64,
}

/// Its times are on the timeline of whoever holds it.
#[derive(Clone, Debug, PartialEq)]
pub struct Message {
    pub sender: u32,
    pub target: u32,
    pub kind: Kind,
    pub payload: Blob,
    pub sent: Moment,
    pub deadline: Span,
    pub release: Span,
    /// How long after `sent` it was given. That is positive for a backdated safety message, and negative for what a timer
    /// or a command had decided earlier.
    pub given_after: Span,
    pub group: Option<Box<GroupMembership>>,
    pub send_id: Option<Box<SendId>>,
}

/// The fields that most messages lack share one byte. Up to 0.7.0 it was that of an optional group.
#[derive(Serialize, Deserialize)]
enum Extras<Group, Id> {
    None,
    Group(Group),
    Id(Id),
    /// A rule has gathered it.
    Both(Group, Id),
    Given(Span, Option<Group>, Option<Id>),
}

impl Serialize for Message {
    #[inline]
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let Self { sender, target, kind, payload, sent, deadline, release, given_after, group, send_id } =
            self;
        let extras = match (group, send_id) {
            _ if *given_after != Span::ZERO => Extras::Given(*given_after, group.as_ref(), send_id.as_ref()),
            (None, None) => Extras::None,
            (Some(group), None) => Extras::Group(group),
            (None, Some(id)) => Extras::Id(id),
            (Some(group), Some(id)) => Extras::Both(group, id),
        };
        (sender, target, kind, payload, sent, deadline, release, extras).serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for Message {
    #[inline]
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let (sender, target, kind, payload, sent, deadline, release, extras) =
            Deserialize::deserialize(deserializer)?;
        let (given_after, group, send_id) = match extras {
            Extras::None => (Span::ZERO, None, None),
            Extras::Group(group) => (Span::ZERO, Some(group), None),
            Extras::Id(id) => (Span::ZERO, None, Some(id)),
            Extras::Both(group, id) => (Span::ZERO, Some(group), Some(id)),
            Extras::Given(after, group, id) => (after, group, id),
        };
        Ok(Self { sender, target, kind, payload, sent, deadline, release, given_after, group, send_id })
    }
}

impl Message {
    /// Stands in for one that is settled and gone. Should it ever arrive, it has long expired.
    pub fn tombstone() -> Self {
        let sent = Moment { upper: UpperTime::LONG_AGO, lower: LowerTime::LONG_AGO };
        let (deadline, release, payload) = Default::default();
        Self {
            sender: u32::MAX,
            target: u32::MAX,
            kind: Kind(0),
            payload,
            sent,
            deadline,
            release,
            given_after: Span::ZERO,
            group: None,
            send_id: None,
        }
    }

    /// When it counts from if it is a stop. Backdating changes only a stop's deadline.
    pub fn given(&self) -> Moment {
        self.sent + self.given_after.max(Span::ZERO)
    }

    /// When it counts from if it is a resume, or opens a rule.
    pub fn decided(&self) -> Moment {
        self.sent + self.given_after.min(Span::ZERO)
    }

    /// What was left of its deadline when it was [given](Self::given).
    pub fn time_allowed(&self) -> Span {
        self.deadline - self.given_after.max(Span::ZERO)
    }

    /// The deadline may have passed.
    pub fn expires(&self) -> UpperTime {
        self.sent.upper + self.deadline
    }

    /// The deadline has surely passed.
    pub fn expired(&self) -> LowerTime {
        self.sent.lower + self.deadline
    }

    /// The release has surely come. With none, having arrived is proof enough.
    pub fn opens(&self) -> LowerTime {
        if self.release > Span::ZERO { self.sent.lower + self.release } else { LowerTime::LONG_AGO }
    }

    pub fn bytes(&self) -> usize {
        self.payload.len() + MESSAGE_OVERHEAD
    }

    /// What it takes of a frame.
    pub fn inline_bytes(&self) -> usize {
        MESSAGE_OVERHEAD / 4 + if self.payload.len() > INLINE_BYTES_MAX { 0 } else { self.payload.len() }
    }

    /// What it takes of a stream's window. A large payload waits until it is fetched.
    pub fn window_bytes(&self) -> usize {
        self.bytes().min(32 << 10)
    }
}

/// Whether batching by ticks of this period, or one lost packet and its timeout, could take all of this time.
#[inline]
pub fn is_tight(deadline: Span, period: Span) -> bool {
    deadline < period * 9 / 2
}

/// The deadline to batch a message by that is in no group.
#[inline]
pub fn wanted_alone_by(sent: Moment, deadline: Span, period: Span) -> UpperTime {
    sent.upper + if is_tight(deadline, period) { deadline.min(period) } else { deadline }
}

/// An [`Outcome`], with its times on a timeline.
#[derive(Clone, Debug, PartialEq, Hash, Serialize, Deserialize)]
pub enum Status {
    Accepted,
    Delivered {
        from: UpperTime,
        until: LowerTime,
    },
    Refused(Arc<Reason>),
    Missed(Arc<Reason>),
    Unconfirmed {
        last: bool,
    },
    /// In the receiver's log, but not accepted. It only keeps the stream from sending it again.
    BestEffort,
}

impl Status {
    /// Turns this close together share one report, whose error bar covers them all.
    pub const SHARED_WITHIN: Span = Span::millis(1);

    pub fn refused(reason: Reason) -> Self {
        Self::Refused(Arc::new(reason))
    }

    pub fn missed(reason: Reason) -> Self {
        Self::Missed(Arc::new(reason))
    }

    pub fn is_final(&self) -> bool {
        !matches!(self, Self::Accepted | Self::BestEffort | Self::Unconfirmed { last: false })
    }

    /// Whether a trip's stop with this outcome is owed no longer: it has had its turn, or is to have none.
    pub fn settles_stop(&self) -> bool {
        use Reason::{Forbidden, NoHandler, NotAMember, Retired, TooLarge};
        match self {
            Self::Delivered { .. } => true,
            Self::Refused(why) | Self::Missed(why) => {
                matches!(**why, NotAMember | Forbidden | Retired | NoHandler | TooLarge { .. })
            }
            Self::Accepted | Self::BestEffort | Self::Unconfirmed { .. } => false,
        }
    }

    pub fn outcome(&self, now: Moment) -> Outcome {
        match self {
            Self::Accepted => Outcome::Accepted,
            Self::Delivered { from, until } => Outcome::Delivered(Age {
                least: (now.lower - *until).max(Span::ZERO),
                most: now.upper - *from,
            }),
            Self::Refused(reason) => Outcome::Refused((**reason).clone()),
            Self::Missed(reason) => Outcome::Missed((**reason).clone()),
            Self::Unconfirmed { last } => Outcome::Unconfirmed { last: *last },
            Self::BestEffort => Outcome::Unconfirmed { last: false },
        }
    }

    /// Moves it between timelines, given the same moment on both.
    pub fn convert(&mut self, theirs: Moment, ours: Moment) {
        if let Self::Delivered { from, until } = self {
            (*from, *until) = (ours.upper - (theirs.upper - *from), ours.lower - (theirs.lower - *until));
        }
    }

    /// Makes one success stand for another too.
    pub fn widen(&mut self, other: &Self) {
        if let (Self::Delivered { from, until }, Self::Delivered { from: also_from, until: also_until }) =
            (self, other)
        {
            (*from, *until) = ((*from).min(*also_from), (*until).max(*also_until));
        }
    }

    /// Widens this status to stand for `other` too, if that loses little.
    pub fn absorb(&mut self, other: &Self) -> bool {
        let is_near = match (&*self, other) {
            (Self::Delivered { from, .. }, Self::Delivered { from: also_from, .. }) => {
                (*also_from - *from).max(*from - *also_from) <= Self::SHARED_WITHIN
            }
            (this, other) => this == other,
        };
        if is_near {
            self.widen(other);
        }
        is_near
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Leadership {
    pub term: Term,
    pub node: NodeId,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Run {
    pub first: u64,
    pub count: u32,
    pub status: Status,
}

/// Most receipts have one.
pub type Runs = SmallVec<[Run; 1]>;

impl Run {
    pub fn range(&self) -> Range<u64> {
        self.first..self.first.saturating_add(self.count.into())
    }
}
