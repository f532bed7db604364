//! All that the judge may know: what was called, what callers were told, and what gateways were handed. Times are true.

use std::{collections::BTreeMap, fmt, ops::Range};

use tidegate::{Outcome, Reason, Span};

use super::{
    cast::{Family, Move, Scope},
    draw::{DYNAMIC_SETS, KEYS, Pairing, Route},
};

pub(super) const NEVER: Span = Span::secs(1_000_000);

#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum Sender {
    /// The runtime, for this reason.
    Nobody(&'static str),
    Key(usize),
    Cart(u32, Route),
}

impl Sender {
    /// Whether `paired_by = "@sender"` takes them for the same.
    pub(super) fn is(self, other: Self) -> bool {
        matches!((self, other), (Self::Cart(own, _), Self::Cart(its, _)) if own == its) || self == other
    }
}

/// A stop or a resume.
#[derive(Clone)]
pub(super) struct Call {
    pub is_stop: bool,
    pub family: Family,
    pub sender: Sender,
    pub scope: Scope,
    pub by: String,
    /// Whether its fields are too large to travel with a trip.
    pub is_large: bool,
    /// When it was asked for.
    pub asked: Span,
    /// It cannot have set out before this. For a stop, that is when it was given at the earliest.
    pub given: Span,
    /// It cannot have been decided after this.
    pub decided: Span,
    /// From when it has surely been given.
    pub surely_given: Span,
    pub deadline: Span,
    /// When its sender died or was shut out.
    pub silenced: Span,
    /// How many reports its sender waits for, if that is a client.
    pub recipients: Option<usize>,
    /// The latest for each cart. Of a cart's calls, only deliveries are known.
    pub outcomes: BTreeMap<u32, (Span, Outcome)>,
    pub braked: BTreeMap<u32, Span>,
    /// For the story.
    pub remark: String,
}

impl Call {
    pub(super) fn new(is_stop: bool, sender: Sender, scope: Scope, now: Span) -> Self {
        Self {
            is_stop,
            family: Family::Stop,
            sender,
            scope,
            by: "default".into(),
            is_large: false,
            asked: now,
            given: now,
            decided: now,
            surely_given: now,
            deadline: now,
            silenced: NEVER,
            recipients: None,
            outcomes: BTreeMap::new(),
            braked: BTreeMap::new(),
            remark: String::new(),
        }
    }

    pub(super) fn set(&self) -> Option<&str> {
        if let Scope::Set(set) = &self.scope { Some(set) } else { None }
    }

    pub(super) fn delivered_to(&self, cart: u32) -> Option<Span> {
        self.outcomes.get(&cart).filter(|it| matches!(it.1, Outcome::Delivered(_))).map(|it| it.0)
    }

    /// When its sender had an outcome for every recipient, each of which passes this test or is no member.
    pub(super) fn told_of_all(&self, test: impl Fn(u32, &Outcome) -> bool) -> Option<Span> {
        let passes = |(&cart, (_, it)): (_, &(_, Outcome))| is_no_member(it) || test(cart, it);
        let is_told = self.outcomes.len() >= self.recipients? && self.outcomes.iter().all(passes);
        is_told.then(|| self.outcomes.values().map(|it| it.0).fold(self.given, Span::max))
    }
}

pub(super) fn is_no_member(outcome: &Outcome) -> bool {
    *outcome == Outcome::Refused(Reason::NotAMember)
}

/// One cart's time in one set. It is surely a member from `confirmed` until `left`.
pub(super) struct Stay {
    pub cart: u32,
    pub set: String,
    /// When the join or the `apply` was called.
    pub asked: Span,
    pub confirmed: Span,
    /// When the leave or the `apply` was called.
    pub left: Span,
    /// When it was surely out of a fixed set.
    pub gone: Span,
}

impl Stay {
    pub(super) fn new(cart: u32, set: &str, asked: Span, confirmed: Span) -> Self {
        Self { cart, set: set.into(), asked, confirmed, left: NEVER, gone: NEVER }
    }

    pub(super) fn is_dynamic(&self) -> bool {
        DYNAMIC_SETS.contains(&&*self.set)
    }
}

#[derive(Default)]
pub(super) struct Record {
    pub calls: Vec<Call>,
    pub stays: Vec<Stay>,
    /// Each with its time and its cart.
    pub moves: Vec<(Span, u32, Move)>,
    /// When each cart that `apply` has added was first seen to live, or [`NEVER`].
    pub births: BTreeMap<u32, Span>,
    /// Faults and changes of the layout, in the order of their starts.
    pub unrest: Vec<Range<Span>>,
    /// Each pairing, with the time in which it may have been in force.
    pub pairings: Vec<(Pairing, Range<Span>)>,
    /// When each cart lost a gateway.
    pub crashes: Vec<(u32, Span)>,
    /// When a key was revoked, or a cart retired.
    pub ended: Vec<(Sender, Span)>,
    /// From each backup to its restore.
    pub restores: Vec<Range<Span>>,
    /// For the story: all that is no call.
    pub remarks: Vec<(Span, String)>,
}

impl Record {
    pub(super) fn ended_at(&self, sender: Sender) -> Span {
        self.ended.iter().find(|it| it.0.is(sender)).map_or(NEVER, |it| it.1)
    }

    pub(super) fn is_retired(&self, cart: u32) -> bool {
        self.ended_at(Sender::Cart(cart, Route::Turn)) != NEVER
    }

    pub(super) fn open_stay(&mut self, cart: u32, set: &str) -> Option<&mut Stay> {
        self.stays.iter_mut().find(|it| it.cart == cart && it.set == set && it.left == NEVER)
    }

    /// One line for each call and remark up to that time, with what the callers were told of this cart.
    pub(super) fn story(&self, cart: Option<u32>, until: Span) -> String {
        let line = |(number, call): (usize, &Call)| {
            let is_shown = |of: &u32| cart.is_none_or(|cart| cart == *of || call.is_stop);
            let outcomes = call.outcomes.iter().filter(|it| is_shown(it.0) && !is_no_member(&it.1.1));
            let outcomes = outcomes.map(|(cart, (at, outcome))| match outcome {
                Outcome::Delivered(_) => format!("; cart {cart} Delivered at {}", Time(*at)),
                Outcome::Unconfirmed { .. } => format!("; cart {cart} Unconfirmed"),
                Outcome::Refused(why) => format!("; cart {cart} Refused({})", <&str>::from(why)),
                Outcome::Missed(why) => format!("; cart {cart} Missed({})", <&str>::from(why)),
                Outcome::Accepted => format!("; cart {cart} Accepted"),
            });
            let braked = call.braked.iter().filter(|it| cart.is_none_or(|cart| cart == *it.0));
            let braked = braked.map(|(cart, at)| format!("; cart {cart} braked at {}", Time(*at)));
            (call.asked, format!("#{number} {call}{}", String::from_iter(outcomes.chain(braked))))
        };
        let joins = self.stays.iter().filter(|it| it.is_dynamic() && it.confirmed > Span::ZERO);
        let joins = joins.map(|it| (it.confirmed, format!("cart {} is in the {}", it.cart, it.set)));
        let calls = self.calls.iter().enumerate().filter(|it| it.1.asked > Span::ZERO).map(line);
        let mut lines = Vec::from_iter(self.remarks.iter().cloned().chain(calls).chain(joins));
        lines.sort_by_key(|it| it.0);
        lines
            .iter()
            .filter(|it| it.0 <= until)
            .map(|(at, line)| format!("  {} {line}\n", Time(*at)))
            .collect()
    }
}

/// In seconds.
pub(super) struct Time(pub Span);

impl fmt::Display for Time {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:.3}", self.0.to_duration().as_secs_f64())
    }
}

impl fmt::Display for Call {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let kind = self.family.kind(self.is_stop);
        match &self.scope {
            Scope::Cart(cart) => write!(f, "{kind} of cart {cart}")?,
            Scope::Set(set) => write!(f, "{kind} of the {set}")?,
        }
        match self.sender {
            Sender::Nobody(why) => write!(f, " with no sender ({why})"),
            Sender::Key(key) => write!(f, " from {} (by {}{})", KEYS[key], self.by, self.remark),
            Sender::Cart(cart, route) => {
                write!(f, " from cart {cart} ({route:?}, by {}{})", self.by, self.remark)
            }
        }
    }
}
