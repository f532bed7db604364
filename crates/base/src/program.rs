//! What the runtime needs from the user's actors, with their types erased.

use std::{
    panic::{AssertUnwindSafe, catch_unwind},
    sync::{Arc, atomic::AtomicU32},
};

use serde::{Deserialize, Serialize};

use crate::{
    ActorId, ActorType, Address, Blob, Instant, Kind, Letter, Manifest, Moment, Part, Reason, Report, SetId,
    Span, Terms, Ticket, Together, UpperTime, name_hash,
};

/// The kind in the report that an actor's first turn has failed.
pub const START: Kind = Kind(name_hash("tidegate/start"));

/// What a turn is taken to write and send, unless its handler says otherwise.
pub const BYTE_BUDGET_DEFAULT: usize = 512;

impl Ticket {
    /// Of a report on what the runtime owed an actor: a timer, a hook or an alarm.
    pub const RUNTIME: Self = Self(u64::MAX);
    /// Of a report that a turn has run but opened nothing, because a closing had come since it was decided.
    pub const OPENING: Self = Self(u64::MAX - 1);
}

/// How an actor type handles one kind of message.
#[derive(Clone, Copy, Debug)]
pub struct HandlerSpec {
    /// [`Part::Latch`] handlers take safety messages, and only those.
    pub part: Part,
    /// The time that the handler declares that it needs.
    pub budget: Span,
}

/// The actors and messages that a node can run.
pub trait Program: Send + Sync {
    fn handler(&self, actor_type: ActorType, kind: Kind) -> Option<HandlerSpec>;

    /// The bytes that such a turn declares that it writes and sends.
    fn byte_budget(&self, _actor_type: ActorType, _kind: Kind) -> usize {
        BYTE_BUDGET_DEFAULT
    }

    /// Whether actors of this type can come to be in any shard.
    fn may_spawn(&self, _actor_type: ActorType) -> bool {
        true
    }

    /// The kind that a payload has, where it can be sent under another. Asked for every message.
    fn true_kind(&self, kind: Kind, _payload: &[u8]) -> Kind {
        kind
    }

    /// The canonical text of one field of a message, by which rules match messages.
    fn field(&self, kind: Kind, field: &str, payload: &[u8]) -> Option<String>;

    /// Whether a resume with these fields surely undoes a stop with those. A latch may have a flag for each value of a field.
    fn is_resume_for(&self, _resume: (Kind, &[u8]), _stop: (Kind, &[u8])) -> bool {
        true
    }

    /// Makes one part of an actor from what [`Live::save`] wrote, or a fresh one if `saved` is empty.
    fn load(
        &self,
        actor: ActorId,
        actor_type: ActorType,
        part: Part,
        saved: &[u8],
    ) -> Result<Box<dyn Live>, String>;

    /// Whether what a turn sends back to a client answers that one's question.
    fn is_answer(&self, _payload: &[u8]) -> bool {
        true
    }

    /// What a shard keeps of the topics that match each pattern, in place of the cluster's settings. The first counts.
    fn retentions(&self) -> &[(String, Retention)] {
        &[]
    }

    /// Tells people one binary from another.
    fn build(&self) -> &str {
        ""
    }

    /// What people call a kind.
    fn kind_name(&self, _kind: Kind) -> Option<&str> {
        None
    }

    /// A message as people read it. It is never asked on the node's own thread.
    fn show(&self, _kind: Kind, _payload: &[u8]) -> Option<Shown> {
        None
    }

    /// The types that it stores. Nodes that differ in this do not all run turns.
    fn manifest(&self) -> &Manifest {
        Manifest::NONE
    }

    /// Whether these bytes were read back when they were saved, so that a failure to load them is this program's.
    fn was_readable(&self, _part: Part, _saved: &[u8]) -> bool {
        false
    }

    /// Whether a stored timer of this kind would get a turn.
    fn takes_timer(&self, actor_type: ActorType, kind: Kind) -> bool {
        self.handler(actor_type, kind).is_some()
    }
}

/// How long a shard keeps the records of one topic, and how many bytes of them.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Retention {
    pub time: Span,
    pub bytes: u64,
}

/// One part of one actor, deserialized. It is dropped and loaded again whenever a turn is undone.
pub trait Live: Send {
    /// Runs one turn. An error or a panic undoes it.
    fn run(&mut self, input: Input<'_>, turn: &mut Turn<'_>) -> Result<(), String>;

    /// Appends the state, in at least one byte.
    fn save(&self, out: &mut Vec<u8>) -> Result<(), String>;

    /// Likewise, given what it was loaded from or last saved as. The same bytes need no second check.
    fn save_after(&self, _saved: &[u8], out: &mut Vec<u8>) -> Result<(), String> {
        self.save(out)
    }

    /// The state as JSON.
    fn show(&self) -> Result<String, String> {
        Err("this program cannot show its states".into())
    }
}

/// What a turn is run for.
#[derive(Debug)]
pub enum Input<'a> {
    /// The first turn of a body, once in the actor's life.
    Start,
    /// Its first turn after its shard has gone back to an earlier state.
    Restored,
    Message {
        from: Address,
        kind: Kind,
        payload: &'a [u8],
    },
    Timer {
        kind: Kind,
        payload: &'a [u8],
    },
    /// Always goes to the body. A group has one report, under its first letter.
    Report(&'a Report),
}

/// The clock of the thread that runs a job.
pub trait Clock {
    fn now(&self) -> Instant;

    /// Stands in for real work in drills and tests: spins, or advances virtual time.
    fn spend(&self, work: Span);
}

/// A handler's only way to the world. Nothing done here is seen unless the turn counts.
pub struct Turn<'a> {
    pub actor: ActorId,
    pub now: Moment,
    /// The tightest that its rules and its group set.
    pub limit: UpperTime,
    pub is_replay: bool,
    /// The reading of `clock` that `now` was made from.
    pub started: Instant,
    pub latch: &'a [u8],
    pub clock: &'a dyn Clock,
    pub next_ticket: &'a mut u64,
    pub slot_allocator: &'a mut SlotAllocator,
    pub effects: &'a mut Vec<Effect>,
}

#[derive(Clone, Debug)]
pub enum Effect {
    // With `is_copy`, it is one letter of a broadcast.
    Send { ticket: Ticket, letter: Letter, terms: Terms, is_copy: bool },
    Group { ticket: Ticket, letters: Vec<Letter>, terms: Terms, ordered: bool },
    SetTimer { key: u64, after: Span, slack: Span, deadline: Option<Span>, kind: Kind, payload: Blob },
    CancelTimer { key: u64 },
    // Stands for very many that set a timer.
    TimerList(Blob),
    Spawn { slot: u32, actor_type: ActorType, saved: Blob },
    Retire,
    // An encoded record.
    Publish(Blob),
    Broadcast { ticket: Ticket, set: SetId, payload: Blob, terms: Terms },
    Membership { set: SetId, wanted: bool },
    // A send that was refused, and reported, in the job.
    Shed { to: Address, kind: Kind, bytes: u32, terms: Terms, reason: Reason },
    // What follows was done by the turn that took such a report.
    NextTurn { started: Instant },
}

impl Effect {
    /// The kind of the timer or message, if it gives its own actor one.
    #[inline]
    pub fn kind_for(&self, own: ActorId) -> Option<Kind> {
        match self {
            Self::SetTimer { kind, .. } => Some(*kind),
            Self::Send { letter, .. } if letter.to == Address::Actor(own) => Some(letter.kind),
            _ => None,
        }
    }

    /// Of the payloads that it adds to the log.
    #[inline]
    pub fn bytes(&self) -> usize {
        match self {
            Self::Send { letter, .. } => letter.payload.len(),
            Self::Group { letters, .. } => letters.iter().map(|letter| letter.payload.len()).sum(),
            Self::SetTimer { payload, .. } | Self::Broadcast { payload, .. } => payload.len(),
            Self::Spawn { saved, .. } => saved.len(),
            Self::Publish(what) => what.len(),
            _ => 0,
        }
    }
}

impl Turn<'_> {
    pub fn actor(&self) -> ActorId {
        self.actor
    }

    /// Whether its message is a set's standing stop, which the runtime gives this actor in the sender's name.
    pub fn is_replay(&self) -> bool {
        self.is_replay
    }

    /// The start of this turn on the shard's timeline, which never goes backwards.
    pub fn now(&self) -> UpperTime {
        self.now.upper
    }

    /// The same, on both of the timeline's clocks.
    pub fn moment(&self) -> Moment {
        self.now
    }

    /// These terms, with a deadline that is no later than this turn's limit.
    pub fn limited(&self, terms: Terms) -> Terms {
        if self.limit == UpperTime::NEVER {
            return terms;
        }
        let left = self.limit - self.now.upper + terms.backdate.max(Span::ZERO);
        Terms { deadline: terms.deadline.min(left), ..terms }
    }

    /// How long this turn has run, on the local clock.
    pub fn elapsed(&self) -> Span {
        self.clock.now() - self.started
    }

    /// For a body's turn, the saved latch; empty if no safety message has come yet.
    pub fn latch(&self) -> &[u8] {
        self.latch
    }

    pub fn clock(&self) -> &dyn Clock {
        self.clock
    }

    pub fn send(
        &mut self,
        letters: impl IntoIterator<Item = Letter>,
        together: Together,
        terms: Terms,
    ) -> Ticket {
        let ticket = self.ticket();
        let letters = letters.into_iter();
        if together == Together::Independent {
            // What leaves the cluster expires with the turn's limit.
            let limited = self.limited(terms);
            self.effects.extend(letters.map(|letter| {
                let terms = if let Address::Actor(_) = letter.to { terms } else { limited };
                Effect::Send { ticket, letter, terms, is_copy: false }
            }));
        } else {
            let ordered = together == Together::Ordered;
            self.effects.push(Effect::Group { ticket, letters: letters.collect(), terms, ordered });
        }
        ticket
    }

    pub fn ticket(&mut self) -> Ticket {
        let ticket = Ticket(*self.next_ticket);
        // Bodies count the even tickets and latches the odd ones, since they run side by side.
        *self.next_ticket += 2;
        ticket
    }

    /// Gives the part that handles this kind an [`Input::Timer`] no sooner than `after` from now, and aims for no
    /// more than `slack` later than that. It replaces any timer with this key, and is never lost.
    pub fn set_timer(&mut self, key: u64, after: Span, slack: Span, kind: Kind, payload: Blob) {
        self.effects.push(Effect::SetTimer { key, after, slack, deadline: None, kind, payload });
    }

    /// The timer that was just set is missed, and reported, unless its turn ends within this of its falling due.
    pub fn set_timer_deadline(&mut self, within: Span) {
        if let Some(Effect::SetTimer { deadline, .. }) = self.effects.last_mut() {
            *deadline = Some(within);
        }
    }

    pub fn cancel_timer(&mut self, key: u64) {
        self.effects.push(Effect::CancelTimer { key });
    }
}

/// Gives slots to the turns of one batch.
pub struct SlotAllocator {
    /// Shared by all of a term's jobs, which run side by side. A turn that is undone leaves a gap.
    pub next: Arc<AtomicU32>,
    pub room: usize,
}

impl Kind {
    /// What people call a kind that the program does not list: one of the runtime's own, or else its number.
    #[doc(hidden)]
    pub fn unlisted_name(self) -> String {
        const OWN: [&str; 9] = [
            "alarm",
            "alarm-failed",
            "default-stop",
            "go-safe",
            "joined",
            "repeat",
            "start",
            "unanswered",
            "withdrawn",
        ];
        let own = OWN.iter().find(|name| name_hash(&format!("tidegate/{name}")) == self.0);
        own.map_or_else(|| format!("{:08x}", self.0), |name| name.replace('-', "_"))
    }

    /// The name that a JSON payload gives this kind. The protocol's own marks may come before the JSON.
    #[doc(hidden)]
    pub fn name_in(self, payload: &[u8]) -> Option<&str> {
        const KEY: &[u8] = br#"{"kind":""#;
        const HEAD_BYTES: usize = 512;
        let head = &payload[..payload.len().min(HEAD_BYTES)];
        let start = head.windows(KEY.len()).position(|it| it == KEY)? + KEY.len();
        let name = head[start..].split(|&byte| byte == b'"').next()?;
        str::from_utf8(name).ok().filter(|name| name_hash(name) == self.0)
    }
}

/// A message as people read it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Shown {
    pub kind: String,
    pub json: Option<String>,
}

impl Shown {
    pub fn of(program: &dyn Program, kind: Kind, payload: Option<&[u8]>) -> Self {
        let name = || program.kind_name(kind).or_else(|| kind.name_in(payload?));
        let payload = payload.filter(|payload| payload.len() <= SHOWN_BYTES_MAX);
        let shown = payload.and_then(|payload| guarded(|| Ok(program.show(kind, payload))).ok()?);
        shown.unwrap_or_else(|| Self {
            kind: name().map_or_else(|| kind.unlisted_name(), Into::into),
            json: None,
        })
    }
}

pub(crate) const SHOWN_BYTES_MAX: usize = 4 << 10;

/// A reason quotes no more of a handler's error than this.
pub(crate) const ERROR_CHARS_MAX: usize = 120;

/// Runs the user's code, and turns a panic into an error.
pub fn guarded<T>(run: impl FnOnce() -> Result<T, String>) -> Result<T, Box<str>> {
    let result = catch_unwind(AssertUnwindSafe(run)).unwrap_or_else(|panic| {
        let text =
            panic.downcast_ref::<String>().map(String::as_str).or(panic.downcast_ref::<&str>().copied());
        Err(format!("panicked: {}", text.unwrap_or("with no message")))
    });
    result.map_err(|error| error.chars().take(ERROR_CHARS_MAX).collect())
}

#[cfg(test)]
mod tests {
    use crate::{
        Kind,
        wire::line::{DEFAULT_STOP, GO_SAFE},
    };

    #[test]
    fn the_runtimes_own_kinds_have_names() {
        let names = [DEFAULT_STOP, GO_SAFE, super::START, Kind(7)].map(Kind::unlisted_name);
        assert_eq!(names, ["default_stop", "go_safe", "start", "00000007"]);
    }
}
