//! An ordinary turn that sends to very many actors logs the rest as one list, which the leader then sends in slices.
//!
//! Putting them in outboxes with the turn would take every replica's I/O thread for longer than a stop can wait.
//!
//! # Why it is safe
//!
//! A list counts with its turn, and each slice is logged together with the mark of how far it got. So each letter is
//! sent or refused once, under whichever leader, and as of its turn's start. While an actor has a list, all that its
//! ordinary turns send to actors is listed behind it, so send order holds. A safety turn does not wait, and supersedes
//! what is still listed for its target, as it does the sends of a turn that is still running.

use serde::{Deserialize, Serialize};

use super::{
    context::{Context, View},
    effects::compile_effect,
    rules::RuleGate,
};
use crate::{
    ActorId, Address, Blob, CANDIDATES_MAX, HORIZON, Kind, Lane, Letter, Moment, Priority, ShardId, Span,
    Terms, Ticket, UpperTime, codec, leader,
    program::Effect,
    sets::FOR_MEMBER,
    state::{Author, Bookmark, Op, SendList, SendListChange, State},
    stream::{MESSAGE_OVERHEAD, Outbound},
};

/// The most that an actor's turns in one batch put in outboxes themselves.
const AT_ONCE_MAX: usize = 2048;
/// About what one entry takes of a list, and one step.
const ENTRY_BYTES: usize = 24 << 10;
const STEP_BYTES: usize = 3 * ENTRY_BYTES;
/// An actor with more letters in lists has no ordinary turn.
const LISTED_MAX: u64 = 2 * CANDIDATES_MAX as u64;

/// It is part of the disk format.
#[derive(Serialize, Deserialize)]
struct Entry<'a> {
    head: Head,
    #[serde(borrow)]
    letters: Letters<'a>,
}

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
struct Head {
    at: Moment,
    ticket: Ticket,
    terms: (Priority, [Span; 3], [bool; 2]),
}

#[derive(Serialize, Deserialize)]
enum Letters<'a> {
    /// Each recipient takes eight bytes, so that a slice can begin at any.
    Alike {
        kind: Kind,
        payload: &'a [u8],
        to: &'a [u8],
    },
    Group {
        ordered: bool,
        letters: Vec<(Address, Kind, Blob)>,
    },
}

impl Head {
    fn new(at: Moment, ticket: Ticket, terms: &Terms) -> Self {
        let &Terms { priority, deadline, release, backdate, report_success, unbatched } = terms;
        Self { at, ticket, terms: (priority, [deadline, release, backdate], [report_success, unbatched]) }
    }

    fn terms(&self) -> Terms {
        let (priority, [deadline, release, backdate], [report_success, unbatched]) = self.terms;
        Terms { priority, deadline, release, backdate, report_success, unbatched }
    }
}

/// Makes the lists of one actor's turns in a batch.
pub(super) struct Lister {
    /// How many more letters need no list.
    at_once: usize,
    bytes: Vec<u8>,
    letters: u64,
    due: UpperTime,
    /// The last entry, while more recipients may join it.
    open: Option<(Head, Kind, Blob, Vec<u8>)>,
}

impl Lister {
    /// `is_held` says that the actor has a provisional turn, whose sends are made already and could pass a new list.
    pub(super) fn new(state: &State, slot: u32, author: Author, is_held: bool) -> Self {
        let at_once = match author {
            Author::Body { .. } if state.added.send_lists.contains_key(&slot) => 0,
            Author::Body { .. } if !is_held => AT_ONCE_MAX,
            _ => usize::MAX,
        };
        Self { at_once, bytes: Vec::new(), letters: 0, due: UpperTime::NEVER, open: None }
    }

    /// False if the effect is left to [`compile_effect`].
    #[inline]
    pub(super) fn take(&mut self, view: View, effect: &Effect, at: Moment, ops: &mut Vec<Op>) -> bool {
        match effect {
            Effect::Send { ticket, letter: Letter { to: Address::Actor(to), kind, payload }, terms }
                if self.lists(1) =>
            {
                self.add(Head::new(at, *ticket, terms), *kind, payload, &[*to]);
            }
            Effect::Group { ticket, letters, terms, ordered } if self.lists(letters.len()) => {
                let letters = letters.iter().map(|it| (it.to, it.kind, it.payload.clone())).collect();
                let letters = Letters::Group { ordered: *ordered, letters };
                self.close();
                codec::append(&Entry { head: Head::new(at, *ticket, terms), letters }, &mut self.bytes);
            }
            Effect::Broadcast { ticket, set, payload, terms }
                if let all = leader::sets::recipients(view, *set, at)
                    && self.lists(all.len()) =>
            {
                leader::sets::broadcast_news(view, (payload, terms), at, false, ops);
                let kind = FOR_MEMBER[leader::sets::listing(view, *set) as usize];
                self.add(Head::new(at, *ticket, terms), kind, payload, &all);
            }
            _ => return false,
        }
        if let Effect::Send { terms, .. } | Effect::Group { terms, .. } | Effect::Broadcast { terms, .. } =
            effect
        {
            let is_pressing = terms.priority == Priority::Safety || terms.unbatched;
            let left = (terms.deadline - terms.backdate.max(Span::ZERO)).clamp(Span::ZERO, HORIZON);
            self.due = self.due.min(if is_pressing { at.upper } else { at.upper + left });
        }
        true
    }

    /// Counts the letters of one effect. Once some are listed, so are all that follow.
    fn lists(&mut self, count: usize) -> bool {
        let lists = count > self.at_once;
        self.at_once = self.at_once.saturating_sub(count);
        self.letters += if lists { count as u64 } else { 0 };
        lists
    }

    fn add(&mut self, head: Head, kind: Kind, payload: &Blob, to: &[ActorId]) {
        if self.open.as_ref().is_some_and(|open| (open.0, open.1, &open.2) != (head, kind, payload)) {
            self.close();
        }
        let (.., bytes) = self.open.get_or_insert_with(|| (head, kind, payload.clone(), Vec::new()));
        for actor in to {
            bytes.extend((u64::from(actor.shard.0) << 32 | u64::from(actor.slot)).to_le_bytes());
        }
    }

    fn close(&mut self) {
        if let Some((head, kind, payload, to)) = self.open.take() {
            codec::append(
                &Entry { head, letters: Letters::Alike { kind, payload: &payload, to: &to } },
                &mut self.bytes,
            );
        }
    }

    /// The change that adds what one turn has listed.
    #[inline]
    pub(super) fn end_turn(&mut self, slot: u32, author: Author) -> Option<Op> {
        self.close();
        let letters = Some(std::mem::take(&mut self.letters)).filter(|&letters| letters > 0)?;
        let (bytes, due) =
            (std::mem::take(&mut self.bytes).into(), std::mem::replace(&mut self.due, UpperTime::NEVER));
        Some(Op::SendList(Box::new(SendListChange::Add { slot, author, bytes, letters, due })))
    }
}

/// Whether an actor lists its sends faster than they leave.
#[inline]
pub(super) fn is_far_behind(state: &State, slot: u32) -> bool {
    state.listed_letters(slot) > LISTED_MAX
}

/// Whether a slice a tick leaves an actor's letters most of their time. At full speed they would fill its node's own
/// thread, and that of each receiver.
fn can_go_by_ticks(view: View, slot: u32) -> bool {
    let ticks = view.state.listed_letters(slot) as i64 / (STEP_BYTES / MESSAGE_OVERHEAD) as i64 + 1;
    let own = view.state.added.send_lists.get(&slot).filter(|own| own.len() == 1);
    let list = own.and_then(|own| own.items.front());
    // Large payloads take more slices, and go at full speed once their time runs short.
    list.is_some_and(|list| view.host.net.step.tick * ticks * 8 + Span::secs(1) < list.due - view.now.upper)
}

/// Sends the next slices. Gives the actors that were far behind, and no longer are.
pub(super) fn send_listed(cx: &mut Context, rules: &RuleGate, outbound: &mut Outbound) -> Vec<u32> {
    let (mut spent, mut freed) = (0, Vec::new());
    // The shortest first, so that no actor's sends wait for a longer list of another's.
    let lists = &cx.state().added.send_lists;
    let mut slots: Vec<_> = lists.keys().map(|&slot| (cx.state().listed_letters(slot), slot)).collect();
    slots.sort_unstable();
    for (_, slot) in slots {
        if !cx.host.net.step.on_tick && can_go_by_ticks(cx.view(), slot) {
            continue;
        }
        let was_behind = is_far_behind(cx.state(), slot);
        while spent < STEP_BYTES
            && cx.log.has_share(50)
            && let Some(list) =
                cx.state().added.send_lists.get(&slot).and_then(|own| own.items.front()).cloned()
        {
            let (effects, read, bytes) = next_slice(&list);
            let mut ops = Vec::new();
            for (at, effect) in effects {
                compile_effect(cx, rules, outbound, &effect, (slot, list.author), at, &mut ops);
            }
            ops.push(Op::SendList(Box::new(SendListChange::Read { slot, read })));
            cx.log.append_together(ops, 0);
            cx.log.seal_by(cx.host.net.step.at_once(Lane::Prompt));
            cx.urgency.again();
            spent += bytes;
        }
        freed.extend((was_behind && !is_far_behind(cx.state(), slot)).then_some(slot));
    }
    freed
}

/// Its effects with the starts of their turns, where it ends, and about what it takes in the log.
fn next_slice(list: &SendList) -> (Vec<(Moment, Effect)>, Bookmark, usize) {
    let (mut effects, mut read, mut bytes) = (Vec::new(), list.read, MESSAGE_OVERHEAD);
    while bytes < ENTRY_BYTES && read.bytes < list.bytes.len() {
        let Ok((Entry { head, letters }, rest)) = postcard::take_from_bytes(&list.bytes[read.bytes..]) else {
            read.bytes = list.bytes.len();
            break;
        };
        let (ticket, terms) = (head.ticket, head.terms());
        match letters {
            Letters::Alike { kind, payload, to } => {
                let (payload, to) =
                    (Blob::from(payload), to.as_chunks().0.get(read.of_entry..).unwrap_or_default());
                let count = to.len().min((ENTRY_BYTES - bytes).div_ceil(payload.len() + MESSAGE_OVERHEAD));
                for actor in to[..count].iter().copied().map(u64::from_le_bytes) {
                    let to =
                        Address::Actor(ActorId { shard: ShardId((actor >> 32) as u32), slot: actor as u32 });
                    let send =
                        Effect::Send { ticket, letter: Letter { to, kind, payload: payload.clone() }, terms };
                    effects.extend((!list.is_overtaken(to)).then_some((head.at, send)));
                }
                bytes += count * (payload.len() + MESSAGE_OVERHEAD);
                (read.of_entry, read.letters) = (read.of_entry + count, read.letters + count as u64);
                if count < to.len() {
                    break;
                }
            }
            Letters::Group { ordered, letters } => {
                let letters: Vec<_> =
                    letters.into_iter().map(|(to, kind, payload)| Letter { to, kind, payload }).collect();
                bytes += letters.iter().map(|it| it.payload.len() + MESSAGE_OVERHEAD).sum::<usize>();
                read.letters += letters.len() as u64;
                if !letters.iter().any(|it| list.is_overtaken(it.to)) {
                    effects.push((head.at, Effect::Group { ticket, letters, terms, ordered }));
                }
            }
        }
        (read.bytes, read.of_entry) = (list.bytes.len() - rest.len(), 0);
    }
    (effects, read, bytes)
}
