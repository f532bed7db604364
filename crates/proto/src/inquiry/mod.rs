//! What a client may ask of a shard's committed state, and how it gets the answer.
//!
//! A client repeats its [`Inquiry`] until it has every part of the reply, so a replica never repeats anything and
//! needs no timer. Replies are made from a copy of the state, on a background thread, since that runs the program's
//! own code and can take long.

mod desk;
mod fetcher;
mod inspection;

use serde::{Deserialize, Serialize};

pub(crate) use self::desk::{Case, Desk, Next};
pub use self::fetcher::{Fetcher, Question};
pub use self::inspection::{Inspection, Membership, Pending, TimerView};
pub use crate::Shown;
use crate::{
    ActorId, Blob, Grant, KeptAnswer, NodeId, SetId, Span,
    history::{Filter, Page, RingMark, Told},
    rules::{RuleId, RuleView},
    topics::{PATTERNS_MAX, PageRequest, RecordPage, check_pattern},
};

/// A reply travels in parts of this size.
pub(crate) const PART_BYTES: usize = 16 << 10;
/// A reader that waits for records is given an empty page after this long.
pub(crate) const WAIT_MAX: Span = Span::millis(500);

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Query {
    Actor(u32),
    /// What this shard keeps of rules that hold an actor of another.
    Rules(ActorId, Vec<RuleId>),
    History {
        from: [RingMark; 2],
        filter: Filter,
    },
    /// The stops that have had no resume.
    Stops,
    /// What rules hold back just now. Only a leader knows, and none of it is in the log.
    Held,
    Records(Box<PageRequest>),
    /// Who holds each actor stopped, and each set that this shard keeps.
    Holders,
    /// What was answered to these questions, which a key of the asker's name has put.
    Answers(Vec<Question>),
    /// Whether this listed actor is parked.
    Parking(u32),
    /// Every listed actor that lives.
    Fleet,
    /// The listed actors that have retired, or are [pinned](crate::Order::Pin) with this version or a later one.
    Pinned(u32),
}

impl Query {
    /// Whether it needs the [lease](crate::READ_LEASE). The others only finish a question or an order, which need none.
    pub(crate) fn is_read(&self) -> bool {
        !matches!(self, Self::Answers(_) | Self::Parking(_))
    }

    pub(crate) fn is_allowed_by(&self, grant: &Grant) -> bool {
        let request = match self {
            Self::Records(request) => request,
            Self::Answers(questions) => return questions.len() <= fetcher::QUESTIONS_MAX,
            Self::Parking(_) => return grant.operator,
            _ => return grant.may_read(),
        };
        let patterns = &request.wanted.patterns;
        (1..=PATTERNS_MAX).contains(&patterns.len())
            && patterns.iter().all(|it| check_pattern(it).is_ok() && grant.may_subscribe(it))
    }
}

/// Who may answer. All give only what is committed.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Freshness {
    /// A leader that has committed an entry since it was asked.
    Current,
    /// Whoever believes that it leads.
    Leader,
    Any,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Finding {
    /// `None` if it has retired or never was.
    Actor(Option<Box<Inspection>>),
    Rules(Vec<RuleView>),
    History(Page),
    Stops {
        stops: Vec<Told>,
        /// As of this place in the history.
        end: [RingMark; 2],
        /// Some actor has a trip, or takes a message named "stop". No other safety message is known to stop it.
        are_declared: bool,
    },
    Held {
        holdups: Vec<Holdup>,
        /// The backlog was too long to look through.
        is_partial: bool,
    },
    Records(RecordPage),
    Holders(Vec<Standing>),
    /// To the first of the questions, as many as suit one reply. Only a [current](Freshness::Current) reply has any.
    Answers(Vec<Option<KeptAnswer>>),
    Parking {
        is_living: bool,
        /// As in [`Whereabouts`].
        mark: Option<u64>,
    },
    Fleet(Vec<Whereabouts>),
    Pinned(Vec<u32>),
}

/// Where one actor is, and what holds it besides stops.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Whereabouts {
    pub slot: u32,
    /// Of the dynamic sets.
    pub sets: Vec<(SetId, Membership)>,
    /// It waits for a resume, or for `release machines`.
    pub is_held: bool,
    /// It is in a dynamic set whose primary owner may be under its restart hold.
    pub is_held_visitor: bool,
    /// If it is parked: the mark that an [order](crate::Order::Unpark) to end that must quote.
    pub parking: Option<u64>,
}

/// A stop that has had no resume of its own. It is an actor's if it has a slot, and otherwise the set's.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Standing {
    /// The set that it was sent to, if that is known.
    pub set: Option<SetId>,
    /// What its resume must have too: each field or `@sender`, with its value.
    pub holder: Vec<(String, String)>,
    /// An operator's resume can do without that sender. With neither this nor a holder, any resume ends it.
    pub operator_may_end: bool,
    pub stop: Told,
    /// The interlock that it has closed, if that has left the rules file.
    pub former_rule: Option<String>,
}

impl Standing {
    pub(crate) fn new(set: Option<SetId>, holder: Vec<(String, String)>, stop: Told) -> Self {
        Self { set, holder, operator_may_end: false, stop, former_rule: None }
    }
}

/// The messages of one kind that one rule holds.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Holdup {
    pub rule: Box<str>,
    pub kind: String,
    pub count: u64,
    /// Later messages of the same senders, which wait for them.
    pub behind: u64,
    /// The target of one of them, and what that one waits for.
    pub example: (u32, Box<str>),
}

#[derive(Clone, Debug)]
pub struct Reply {
    pub from: NodeId,
    /// Less than was asked for, if no leader answered.
    pub freshness: Freshness,
    pub finding: Finding,
}

#[derive(Clone, Copy, Debug, PartialEq, thiserror::Error)]
pub enum NoReply {
    #[error("the key may not read; issue one with `--read`")]
    Forbidden,
    #[error("no replica answered")]
    Silent,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Inquiry {
    /// A replica makes one reply for each.
    pub attempt: u64,
    pub query: Query,
    pub freshness: Freshness,
    /// How much of that reply the client has.
    pub offset: usize,
    /// How many parts of a page of records it takes at once. Other replies come part by part.
    pub parts: u8,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Response {
    Forbidden,
    Working,
    Part { offset: usize, total: usize, bytes: Blob },
}

impl Response {
    pub(crate) fn part(reply: &[u8], offset: usize) -> Self {
        let rest = reply.get(offset..).unwrap_or_default();
        Self::Part { offset, total: reply.len(), bytes: rest[..rest.len().min(PART_BYTES)].into() }
    }
}
