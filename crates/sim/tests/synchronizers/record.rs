//! All that was sent, run and heard in one trial, in true time. The checks read nothing else.

use std::{collections::BTreeMap, ops::Range};

use tidegate_proto::{Kind, NodeId, Report, Span, Ticket, name_hash};

use crate::stage::ACTORS;

/// A fault's effects last this much longer than it does, until each shard is led from its home again.
pub(crate) const AFTERMATH: Span = Span::secs(2);
pub(crate) const NEVER: Span = Span(i64::MAX / 4);
/// The note of an alarm is this plus the number of its rule.
pub(crate) const ALARM_NOTES: u32 = 1 << 30;
pub(crate) const DEFAULT_STOP_NOTE: u32 = ALARM_NOTES - 1;
/// Of a hook or a report.
pub(crate) const NO_NOTE: u32 = u32::MAX;
pub(crate) const REPORT: Kind = Kind(name_hash("Report"));

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Origin {
    Client { client: usize, sender: u32 },
    Turn(usize),
}

#[derive(Clone, Debug, PartialEq)]
pub(crate) enum Way {
    Single,
    /// With the notes of all the members.
    Group {
        notes: Range<u32>,
        ordered: bool,
    },
    /// To this zone.
    Broadcast(u32),
    Timer,
    /// To the actor's gateway.
    Command,
}

/// Something that was sent or set. Its place in the record is its *note*, which its payload carries.
#[derive(Clone, Debug)]
pub(crate) struct Post {
    pub(crate) origin: Origin,
    pub(crate) way: Way,
    pub(crate) to: u32,
    pub(crate) kind: &'static str,
    pub(crate) is_safety: bool,
    pub(crate) is_aliased: bool,
    pub(crate) sent: Span,
    pub(crate) release: Span,
    /// From `sent`.
    pub(crate) deadline: Span,
    pub(crate) ticket: Ticket,
}

/// One run of a handler.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub(crate) struct Run {
    pub(crate) id: usize,
    /// The run that left the state from which this one started.
    pub(crate) previous: Option<usize>,
    pub(crate) node: u32,
    pub(crate) actor: u32,
    pub(crate) from: Option<u32>,
    pub(crate) is_safety: bool,
    /// A [`name_hash`].
    pub(crate) kind: u32,
    pub(crate) note: u32,
    pub(crate) key: u32,
    /// The earliest and the latest time at which rules may take its message to have been sent.
    pub(crate) sent: [Span; 2],
    /// How long the runtime may take it to have been running by `started`, if a pause fell in between.
    pub(crate) head_start: Span,
    pub(crate) started: Span,
    pub(crate) ended: Span,
    pub(crate) failed: bool,
    /// Its actor was told that it came too late to open anything. Only the check of what must be delivered heeds that.
    pub(crate) opened_nothing: bool,
    /// Whether its actor was in each zone. The judge fills it in, where it can be sure.
    pub(crate) inside: [Option<bool>; 2],
}

impl Run {
    pub(crate) fn is(&self, kind: &str) -> bool {
        self.kind == name_hash(kind)
    }

    pub(crate) fn precedes(&self, other: &Self) -> bool {
        self.ended <= other.started
    }
}

/// What a gateway was handed for one actor's machine.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Handed {
    pub(crate) at: Span,
    pub(crate) actor: u32,
    pub(crate) signal: Signal,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum Signal {
    Command {
        note: u32,
        expires: Span,
    },
    /// With its ticket, and the actor that sent it if one did.
    Trip(Ticket, Option<u32>),
    /// The trip of an alarm, which was sent no earlier than this.
    AlarmTrip(Span),
    GoSafe,
}

#[derive(Default)]
pub(crate) struct Record {
    pub(crate) posts: Vec<Post>,
    pub(crate) runs: Vec<Run>,
    /// Reports, each with the run or the client that took it. Only a client's have a time.
    pub(crate) heard: Vec<(Origin, Span, Report)>,
    pub(crate) handed: Vec<Handed>,
    /// When each command first left a node, and which.
    pub(crate) left: BTreeMap<u32, (Span, NodeId)>,
    /// Whether some rules file of the trial makes a stop of the kind that is usually the resume.
    pub(crate) has_second_stop: bool,
    /// From the start to the end of each fault.
    pub(crate) upsets: Vec<Range<Span>>,
    /// The last runs of each actor's body and latch that count, as its state had them at the end.
    pub(crate) confessed: [[Option<usize>; 2]; ACTORS as usize],
}

impl Record {
    /// The runs that count, by their start.
    pub(crate) fn turns(&self) -> Vec<Run> {
        let chain = |&last: &Option<usize>| std::iter::successors(last, |&id| self.runs[id].previous);
        let mut turns: Vec<Run> =
            self.confessed.iter().flatten().flat_map(chain).map(|id| self.runs[id]).collect();
        turns.sort_by_key(|run| run.started);
        turns
    }

    pub(crate) fn post(&self, note: u32) -> Option<&Post> {
        self.posts.get(note as usize)
    }

    pub(crate) fn reports_lost_opening(&self, run: &Run) -> bool {
        let is_for_it = |report: &Report| {
            report.payload.as_ref().is_some_and(|it| postcard::from_bytes(it) == Ok(run.note))
        };
        self.heard.iter().any(|(_, _, report)| report.ticket == Ticket::OPENING && is_for_it(report))
    }

    /// The earliest time from which a post can count.
    pub(crate) fn earliest(&self, post: &Post) -> Span {
        if let Origin::Turn(id) = post.origin { post.sent - self.runs[id].head_start } else { post.sent }
    }

    /// Whether a fault lasted in this time, not counting its aftermath.
    pub(crate) fn has_fault(&self, from: Span, to: Span) -> bool {
        self.upsets.iter().any(|upset| upset.start <= to && from <= upset.end - AFTERMATH)
    }

    pub(crate) fn is_upset(&self, from: Span, to: Span) -> bool {
        self.upsets.iter().any(|upset| upset.start <= to && from <= upset.end)
    }
}

/// How often each thing was checked, so that a test can tell that it was.
pub(crate) type Tally = BTreeMap<&'static str, usize>;

/// Fails the trial unless this holds, and counts the check under its name.
macro_rules! check {
    ($tally:expr, $name:literal, $holds:expr, $($evidence:tt)+) => {{
        *$tally.entry($name).or_default() += 1;
        assert!($holds, "broken: {}: {}", $name, format_args!($($evidence)+));
    }};
}
pub(crate) use check;
