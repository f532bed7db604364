//! A turn with very many sends or records logs them as one list, from which the leader then posts them in slices.
//!
//! Posting them in the turn's own entry would take every replica's I/O thread for longer than a stop can wait.
//!
//! # Why it is safe
//!
//! The list counts with its turn, and each slice is logged together with how far it has read. So each send leaves once,
//! under any leaders. The actor has no ordinary turn until its list is used up, and only what follows the turn's last
//! unlisted send is listed, which keeps send order. Its safety turns do not wait. To them the turn is still open, so what
//! they send to a target supersedes what is still listed for that target, and for no other.
//!
//! A stop, a resume or a command is never listed.

use serde::{Deserialize, Serialize};

use crate::{
    ActorId, Address, Blob, Instant, Kind, Letter, Moment, Priority, Span, Terms, Ticket, codec,
    program::Effect,
};

/// A turn with no more effects than this has no list.
pub(crate) const LISTED_FROM: usize = 1024;
/// A step posts whole pages. Each has no more than this.
const PAGE_EFFECTS_MAX: usize = 128;
const PAGE_BYTES: usize = 8 << 10;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct SendList {
    /// The version of the latch that its turn saw.
    pub saw: u64,
    /// Its pages.
    pub bytes: Blob,
    /// How many of those bytes have been posted.
    pub read: usize,
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Page {
    /// The start of the turn that they are of, and whom that replies to.
    pub at: Moment,
    pub asker: Option<Address>,
    runs: Vec<Run>,
}

#[derive(Debug, Serialize, Deserialize)]
enum Run {
    Sends { kind: Kind, payload: Blob, terms: ListedTerms, is_copy: bool, each: Vec<(ActorId, Ticket)> },
    Record(Blob),
}

/// [`Terms`] may gain fields, and this is part of the disk format.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
struct ListedTerms(Priority, [Span; 4], [bool; 2]);

impl From<Terms> for ListedTerms {
    fn from(terms: Terms) -> Self {
        let Terms { priority, deadline, release, backdate, decided_before, report_success, unbatched } =
            terms;
        Self(priority, [deadline, release, backdate, decided_before], [report_success, unbatched])
    }
}

impl From<ListedTerms> for Terms {
    fn from(ListedTerms(priority, spans, [report_success, unbatched]): ListedTerms) -> Self {
        let [deadline, release, backdate, decided_before] = spans;
        Self { priority, deadline, release, backdate, decided_before, report_success, unbatched }
    }
}

impl SendList {
    pub(crate) fn is_used_up(&self) -> bool {
        self.read >= self.bytes.len()
    }

    pub(crate) fn next_page(&mut self) -> Option<Page> {
        let taken = postcard::take_from_bytes::<Page>(self.bytes.get(self.read..)?).ok();
        self.read = self.bytes.len() - taken.as_ref().map_or(0, |(_, rest)| rest.len());
        taken.map(|(page, _)| page)
    }
}

impl Page {
    /// As its turn had them.
    pub(crate) fn effects(self) -> Vec<Effect> {
        let mut effects = Vec::with_capacity(PAGE_EFFECTS_MAX);
        for run in self.runs {
            match run {
                Run::Record(what) => effects.push(Effect::Publish(what)),
                Run::Sends { kind, payload, terms, is_copy, each } => {
                    effects.extend(each.into_iter().map(|(to, ticket)| {
                        let letter = Letter { to: Address::Actor(to), kind, payload: payload.clone() };
                        Effect::Send { ticket, letter, terms: terms.into(), is_copy }
                    }))
                }
            }
        }
        effects
    }
}

/// Writes a list page by page.
struct Writer {
    bytes: Vec<u8>,
    page: Page,
    effects: usize,
    payload_bytes: usize,
}

impl Writer {
    fn add(&mut self, effect: Effect) {
        if self.effects == PAGE_EFFECTS_MAX || self.payload_bytes > PAGE_BYTES {
            self.end_page();
        }
        self.effects += 1;
        let bytes = effect.bytes();
        let run = match effect {
            Effect::Publish(what) => Run::Record(what),
            Effect::Send {
                ticket,
                letter: Letter { to: Address::Actor(to), kind, payload },
                terms,
                is_copy,
            } => {
                let terms = ListedTerms::from(terms);
                if let Some(Run::Sends { kind: its, payload: same, terms: as_before, is_copy: also, each }) =
                    self.page.runs.last_mut()
                    && (*its, *as_before, *also, &*same) == (kind, terms, is_copy, &payload)
                {
                    return each.push((to, ticket));
                }
                Run::Sends { kind, payload, terms, is_copy, each: vec![(to, ticket)] }
            }
            _ => unreachable!("nothing else is listed"),
        };
        self.payload_bytes += bytes;
        self.page.runs.push(run);
    }

    fn end_page(&mut self) {
        if self.effects > 0 {
            codec::append(&self.page, &mut self.bytes);
        }
        self.page.runs.clear();
        (self.effects, self.payload_bytes) = (0, 0);
    }
}

/// Which of a turn's effects can be listed. `is_plain` rules out stops and resumes.
fn listable(effects: &[Effect], is_plain: impl Fn(&Letter) -> bool) -> Vec<bool> {
    let (mut takes_sends, mut takes_records) = (true, true);
    let is_listed = |effect: &Effect| match effect {
        Effect::Send { letter: letter @ Letter { to: Address::Actor(_), .. }, terms, .. } => {
            takes_sends &=
                terms.priority != Priority::Safety && effect.bytes() <= PAGE_BYTES && is_plain(letter);
            takes_sends
        }
        Effect::Group { .. } | Effect::Broadcast { .. } => {
            takes_sends = false;
            false
        }
        Effect::Publish(what) => {
            takes_records &= what.len() <= PAGE_BYTES;
            takes_records
        }
        _ => false,
    };
    let mut listed = Vec::from_iter(effects.iter().rev().map(is_listed));
    listed.reverse();
    listed
}

/// Moves what it can of a turn's effects, which start at `first`, to a list if that is very much. True if it did.
/// `moment` gives the start of a report's turn among them.
pub(crate) fn list_sends(
    (effects, first): (&mut Vec<Effect>, usize),
    (at, asker): (Moment, Option<Address>),
    moment: impl Fn(Instant) -> Moment,
    is_plain: impl Fn(&Letter) -> bool,
) -> bool {
    let listed = listable(&effects[first..], is_plain);
    if listed.iter().filter(|it| **it).count() <= LISTED_FROM {
        return false;
    }
    let page = Page { at, asker, runs: Vec::new() };
    let mut writer = Writer { bytes: Vec::new(), page, effects: 0, payload_bytes: 0 };
    for (effect, is_listed) in effects.split_off(first).into_iter().zip(listed) {
        if is_listed {
            writer.add(effect);
            continue;
        } else if let Effect::NextTurn { started } = effect {
            writer.end_page();
            (writer.page.at, writer.page.asker) = (moment(started), None);
        }
        effects.push(effect);
    }
    writer.end_page();
    effects.push(Effect::SendList(writer.bytes.into()));
    true
}
