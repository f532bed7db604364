//! An actor that does what a test has scripted, and keeps a history of its turns in its own state.
//! So a history holds exactly the turns that counted.

use std::{
    collections::BTreeMap,
    sync::{Arc, LazyLock, Mutex},
};

use serde::{Deserialize, Serialize};
use tidegate_proto::*;
use tidegate_sim::TrueClock;

use crate::lab::terms;

pub(crate) const CARRIER: ActorType = ActorType(1);
pub(crate) const PLANNER: ActorType = ActorType(2);

pub(crate) const STOP: Kind = Kind(1);
/// It counts as a stop where no trip is declared.
pub(crate) const NAMED_STOP: Kind = Kind(name_hash("stop"));
pub(crate) const RESUME: Kind = Kind(5_002);
pub(crate) const UNKNOWN: Kind = Kind(2);
/// Leaves no trace, so that there can be many.
pub(crate) const QUIET: Kind = Kind(19);
/// Likewise, and a whole batch of them is brief.
pub(crate) const TINY: Kind = Kind(5_003);
/// Likewise, and it takes its whole budget.
pub(crate) const BUSY: Kind = Kind(101);
/// Declares that it writes and sends 4 MB.
pub(crate) const WRITES_MEGABYTES: Kind = Kind(23);
/// Answered with the actor's [`History`].
pub(crate) const QUERY: Kind = Kind(5_001);

/// Any other kind goes to the body, and its number is its budget in microseconds.
pub(crate) const fn kind_with_budget(budget: Span) -> Kind {
    Kind((budget.0 / 1_000) as u32)
}

/// Every payload starts with a number that names it.
pub(crate) fn note_of(payload: &[u8]) -> u32 {
    u32::from_le_bytes(*payload.first_chunk().unwrap())
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) enum Cause {
    Start,
    Message(u32),
    /// Of a trip's stop whose own message has had no turn.
    Replay(u32),
    Timer(u32),
    Report {
        returned: Option<u32>,
        outcome: Outcome,
    },
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Seen {
    pub(crate) cause: Cause,
    /// In true time.
    pub(crate) started: Span,
    pub(crate) ended: Span,
    pub(crate) timeline: UpperTime,
    pub(crate) payload_bytes: usize,
    pub(crate) latched: bool,
    /// Only a report has these, so other turns spend one byte on them. Thousands of stops must fit in one latch.
    waits: Option<(Span, Span)>,
}

impl Seen {
    /// For a report, how long a group kept it waiting.
    pub(crate) fn held(&self) -> Span {
        self.waits.unwrap_or_default().0
    }

    /// For a report, how long it waited under earlier leaders.
    pub(crate) fn before_takeover(&self) -> Span {
        self.waits.unwrap_or_default().1
    }
}

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct State {
    seen: Vec<Seen>,
    pub(crate) ballast: Vec<u8>,
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct History {
    pub(crate) body: Vec<Seen>,
    pub(crate) latch: Vec<Seen>,
    pub(crate) ballast_sum: u64,
}

pub(crate) type Script = Arc<dyn Fn(&mut Turn<'_>, &mut State) + Send + Sync>;

#[derive(Clone, Default)]
pub(crate) struct Puppets {
    /// What a turn does, by the note in its payload. For the report that gives a note back, its bits are flipped.
    pub(crate) scripts: Arc<Mutex<BTreeMap<u32, Script>>>,
    pub(crate) true_clock: TrueClock,
    /// What it takes to load or save a kibibyte of state.
    pub(crate) kib_takes: Arc<Mutex<Span>>,
}

fn decode(saved: &[u8]) -> State {
    if saved.is_empty() { State::default() } else { postcard::from_bytes(saved).unwrap() }
}

impl Puppets {
    fn spend_on(&self, state: &[u8]) {
        self.true_clock.spend(*self.kib_takes.lock().unwrap() * state.len() as i64 / 1024);
    }
}

impl Program for Puppets {
    fn handler(&self, actor_type: ActorType, kind: Kind) -> Option<HandlerSpec> {
        match kind {
            UNKNOWN => None,
            STOP | NAMED_STOP | RESUME => {
                (actor_type == CARRIER).then_some(HandlerSpec { part: Part::Latch, budget: Span::micros(20) })
            }
            TINY => Some(HandlerSpec { part: Part::Body, budget: Span::micros(1) }),
            Kind(micros) => Some(HandlerSpec { part: Part::Body, budget: Span::micros(micros.into()) }),
        }
    }

    fn byte_budget(&self, _: ActorType, kind: Kind) -> usize {
        if kind == WRITES_MEGABYTES { 4_100_000 } else { BYTE_BUDGET_DEFAULT }
    }

    fn retentions(&self) -> &[(String, Retention)] {
        static ALL: LazyLock<[(String, Retention); 2]> = LazyLock::new(|| {
            let retention = |seconds| Retention { time: Span::secs(seconds), bytes: 1 << 30 };
            [("brief*".into(), retention(2)), ("lasting/*".into(), retention(86_400))]
        });
        &*ALL
    }

    fn field(&self, _: Kind, _: &str, _: &[u8]) -> Option<String> {
        None
    }

    fn load(&self, _: ActorId, _: ActorType, _: Part, saved: &[u8]) -> Result<Box<dyn Live>, String> {
        self.spend_on(saved);
        Ok(Box::new(Puppet { program: self.clone(), state: decode(saved) }))
    }
}

struct Puppet {
    program: Puppets,
    state: State,
}

impl Puppet {
    fn answer(&self, to: Address, turn: &mut Turn<'_>) {
        let history = History {
            body: self.state.seen.clone(),
            latch: decode(turn.latch()).seen,
            ballast_sum: self.state.ballast.iter().map(|&byte| u64::from(byte)).sum(),
        };
        let letter = Letter { to, kind: QUERY, payload: postcard::to_stdvec(&history).unwrap().into() };
        turn.send([letter], Together::Independent, terms(Priority::Normal, 2_000));
    }
}

impl Live for Puppet {
    fn run(&mut self, input: Input<'_>, turn: &mut Turn<'_>) -> Result<(), String> {
        let started = self.program.true_clock.now();
        let waits = match input {
            Input::Report(report) => Some((report.held, report.before_takeover)),
            _ => None,
        };
        let (cause, payload_bytes) = match input {
            Input::Message { from, kind: QUERY, .. } => {
                self.answer(from, turn);
                return Ok(());
            }
            Input::Message { kind: QUIET | TINY, .. } => return Ok(()),
            Input::Message { kind: BUSY, .. } => {
                turn.clock().spend(Span::micros(BUSY.0.into()));
                return Ok(());
            }
            Input::Start => (Cause::Start, 0),
            Input::Restored => return Ok(()),
            Input::Message { payload, .. } if turn.is_replay() => {
                (Cause::Replay(note_of(payload)), payload.len())
            }
            Input::Message { payload, .. } => (Cause::Message(note_of(payload)), payload.len()),
            Input::Timer { payload, .. } => (Cause::Timer(note_of(payload)), payload.len()),
            Input::Report(report) if report.kind == QUERY => return Ok(()),
            Input::Report(report) => {
                let returned = report.payload.as_deref().map(note_of);
                (Cause::Report { returned, outcome: report.outcome.clone() }, 0)
            }
        };
        let script = match cause {
            Cause::Message(note) | Cause::Timer(note) => {
                self.program.scripts.lock().unwrap().get(&note).cloned()
            }
            Cause::Report { returned: Some(note), .. } => {
                self.program.scripts.lock().unwrap().get(&!note).cloned()
            }
            Cause::Start | Cause::Replay(_) | Cause::Report { .. } => None,
        };
        // Noted before the script runs, so that a turn that panics and is not undone shows.
        let (timeline, latched) = (turn.now(), !turn.latch().is_empty());
        self.state.seen.push(Seen {
            cause,
            started,
            ended: started,
            timeline,
            payload_bytes,
            latched,
            waits,
        });
        if let Some(script) = script {
            script(turn, &mut self.state);
        }
        self.state.seen.last_mut().unwrap().ended = self.program.true_clock.now();
        Ok(())
    }

    fn save(&self, out: &mut Vec<u8>) -> Result<(), String> {
        postcard::to_io(&self.state, &mut *out).map_err(|error| error.to_string())?;
        self.program.spend_on(out);
        Ok(())
    }
}
