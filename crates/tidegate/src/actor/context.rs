//! A handler's only way to the world.

use std::{
    cell::{Cell, RefCell},
    ops::{Deref, DerefMut},
    time::Duration,
};

use tidegate_proto::{
    self as proto, ActorId, ActorType, Address, Blob, Input, Kind, Letter, Priority, SetId, Span, SpawnError,
    Ticket, Together, name_hash,
};

use super::{Time, World, live::read_latch, state::Shapes};
use crate::{
    Actor, Addr, CodecError, Directory, Endpoint, Failure, Group, Handle, HandleSafety, Handled, Message,
    QuestionId, Recipient, Set, Terms, Unknown,
    directory::index_in,
    parcel::{Outlet, Parcel},
    payload::{self, Format, Thread},
};

/// The timer that ends the wait for an answer.
pub(crate) const UNANSWERED: Kind = Kind(name_hash("tidegate/unanswered"));

/// The protocol's turn, behind a trait so that its lifetime stays out of handlers' signatures.
pub(super) trait RawTurn {
    fn view(&self) -> &proto::Turn<'_>;
    fn post(&mut self, parcel: Parcel<'_>, terms: Terms) -> Ticket;
    fn set_timer(&mut self, kind: Kind, timer: Timer, payload: Blob);
    fn cancel_timer(&mut self, kind: Kind, key: u32);
    fn spawn(&mut self, actor_type: ActorType, saved: Blob) -> Result<ActorId, SpawnError>;
    fn retire(&mut self);
    fn publish(&mut self, record: proto::topics::Published<'_>);
    fn set_membership(&mut self, set: SetId, wanted: bool);
}

impl RawTurn for proto::Turn<'_> {
    fn view(&self) -> &proto::Turn<'_> {
        self
    }

    fn post(&mut self, parcel: Parcel<'_>, terms: Terms) -> Ticket {
        parcel.hand_over(self, terms)
    }

    fn set_timer(&mut self, kind: Kind, timer: Timer, payload: Blob) {
        proto::Turn::set_timer(self, timer_key(kind, timer.key), timer.after, timer.slack, kind, payload);
        if let Some(within) = timer.deadline {
            self.set_timer_deadline(within);
        }
    }

    fn cancel_timer(&mut self, kind: Kind, key: u32) {
        proto::Turn::cancel_timer(self, timer_key(kind, key));
    }

    fn spawn(&mut self, actor_type: ActorType, saved: Blob) -> Result<ActorId, SpawnError> {
        proto::Turn::spawn(self, actor_type, saved)
    }

    fn publish(&mut self, record: proto::topics::Published<'_>) {
        record.publish_in(self);
    }

    fn retire(&mut self) {
        proto::Turn::retire(self);
    }

    fn set_membership(&mut self, set: SetId, wanted: bool) {
        proto::SetEffects::set_membership(self, set, wanted);
    }
}

impl Outlet for proto::Turn<'_> {
    fn letters(&mut self, letters: impl Iterator<Item = Letter>, together: Together, terms: Terms) -> Ticket {
        self.send(letters, together, terms.0)
    }

    fn members(&mut self, set: SetId, kind: Kind, payload: &[u8], terms: Terms) -> Ticket {
        proto::SetEffects::broadcast(self, set, kind, payload, terms.0)
    }

    fn copies(
        &mut self,
        (_, set): (&std::sync::Arc<proto::Cluster>, SetId),
        to: &[proto::ActorId],
        message: (Kind, proto::Blob),
        terms: Terms,
    ) -> Ticket {
        proto::SetEffects::broadcast_to(self, (set, to), message, terms.0)
    }
}

fn timer_key(kind: Kind, key: u32) -> u64 {
    u64::from(kind.0) << 32 | u64::from(key)
}

/// When a timer fires. An actor has one timer for each kind of message and key.
#[derive(Clone, Copy, Debug)]
#[must_use]
pub struct Timer {
    after: Span,
    slack: Span,
    deadline: Option<Span>,
    key: u32,
}

impl Timer {
    /// No sooner than this after the start of the turn, with a tenth of that as slack and key 0.
    pub fn after(wait: Duration) -> Self {
        Self { after: wait.into(), slack: Span::from(wait) / 10, deadline: None, key: 0 }
    }

    /// How much later it aims to fire at the latest. Slack lets timers share a wake-up. A timer that a rule
    /// still holds by then is missed, and [`Actor::outcome`] is told.
    pub fn slack(self, slack: Duration) -> Self {
        Self { slack: slack.into(), ..self }
    }

    /// It is missed, and [`Actor::outcome`] is told, unless its turn ends within this of its falling due. Without a
    /// deadline it runs however late an outage has made it.
    pub fn deadline(self, within: Duration) -> Self {
        Self { deadline: Some(within.into()), ..self }
    }

    /// Tells this timer from others that carry the same kind of message.
    pub fn key(self, key: u32) -> Self {
        Self { key, ..self }
    }
}

/// What every handler can do. Nothing done here is seen unless the turn counts, and a message that
/// cannot be encoded undoes the turn.
pub struct Turn<'a> {
    // Sending takes `&self`, since `cx.send(cx.own_endpoint(..)?, ..)` would not compile through `DerefMut`.
    pub(super) raw: RefCell<&'a mut dyn RawTurn>,
    pub(super) world: &'a World,
    sender: Option<(Address, Format)>,
    /// The kind under which its message came, which is all that rules and grants know of it.
    came_as: Option<Kind>,
    thread: Cell<Option<Thread>>,
    pub(super) failure: Cell<Option<CodecError>>,
}

impl<'a> Turn<'a> {
    pub(super) fn new(raw: &'a mut dyn RawTurn, world: &'a World, input: &Input<'_>) -> Self {
        let sender = match *input {
            Input::Message { from, payload, .. } => Some((from, Format::of(payload))),
            _ => None,
        };
        let came_as = if let Input::Message { kind, .. } = *input { Some(kind) } else { None };
        Self {
            raw: RefCell::new(raw),
            world,
            sender,
            came_as,
            thread: Cell::new(None),
            failure: Cell::new(None),
        }
    }

    pub(super) fn open<M: Message>(&mut self, payload: &[u8]) -> Result<M, CodecError> {
        let (message, thread) = payload::decode::<M>(payload)?;
        let own = message.kind();
        // A type that is registered only under other names, and does not choose among them, can be any of them.
        let is_nameless = || own == Kind(name_hash(M::NAME)) && !self.world.kinds_of::<M>().contains(&own);
        if self.came_as.is_some_and(|kind| kind != own) && !is_nameless() {
            return Err(CodecError::new(format!(
                "this {} was sent under another name than its own",
                M::NAME
            )));
        }
        self.thread.set(thread);
        Ok(message)
    }

    fn cancel_timers<M: Message>(&self, key: u32) {
        let (own, aliases) = (Kind(name_hash(M::NAME)), self.world.kinds_of::<M>().iter().copied());
        for kind in aliases.filter(|&kind| kind != own).chain([own]) {
            self.raw.borrow_mut().cancel_timer(kind, key);
        }
    }

    pub(super) fn failed_send(&mut self) -> Handled {
        self.failure.take().map_or(Ok(()), |why| Err(why.into()))
    }

    /// This actor.
    pub fn id(&self) -> ActorId {
        self.raw.borrow().view().actor()
    }

    /// This actor's name, such as `crane/7`. A spawned actor's is empty.
    pub fn name(&self) -> &'a str {
        self.directory().name(Address::Actor(self.id())).unwrap_or_default()
    }

    /// The 7 of `crane/7`. A spawned actor's is 0.
    pub fn index(&self) -> u32 {
        index_in(self.name())
    }

    /// The start of this turn. Subtract an earlier one for bounds on the time between them.
    pub fn now(&self) -> Time {
        Time::of(self.raw.borrow().view().moment())
    }

    /// These terms, with a deadline that is no later than this turn's limit: the tightest that its rules and its
    /// group set. Commands and replies to clients always have it, and a message to an actor only through this.
    pub fn limited(&self, terms: Terms) -> Terms {
        Terms(self.raw.borrow().view().limited(terms.0))
    }

    /// How long ago this turn started, on the node's own clock.
    pub fn elapsed(&self) -> Span {
        self.raw.borrow().view().elapsed()
    }

    /// The cluster's actors, sets and endpoints, by name.
    pub fn directory(&self) -> &'a Directory {
        &self.world.directory
    }

    /// This actor's endpoint in a family that the cluster file declares with `each`: for `crane/7` and
    /// `"hoist"`, it is `hoist/7`. A spawned actor has none.
    pub fn own_endpoint(&self, family: &str) -> Result<Endpoint, Unknown> {
        let index = self.name().rsplit('/').next().unwrap_or_default();
        self.directory().endpoint(&format!("{family}/{index}"))
    }

    /// The value of this type that was given to [`App::provide`](crate::App::provide).
    pub fn resource<T: 'static>(&self) -> Result<&'a T, Failure> {
        let found = self.world.resources.iter().find_map(|resource| resource.downcast_ref());
        found.ok_or_else(|| Failure::new(format_args!("the app provides no {}", std::any::type_name::<T>())))
    }

    /// Stands in for real work in drills and tests: spins, or advances virtual time.
    pub fn spend(&self, work: Duration) {
        self.raw.borrow().view().clock().spend(work.into());
    }

    /// The actor or client that sent this turn's message. Timers and outcomes have none.
    pub fn sender(&self) -> Option<Address> {
        self.sender.map(|(address, _)| address)
    }

    /// Whether this turn's stop was sent earlier, and is given to this actor now because it still stands: its own
    /// message had no turn, or the actor has joined its set since. Its sender was told no outcome of this turn.
    pub fn is_replay(&self) -> bool {
        self.raw.borrow().view().is_replay()
    }

    /// Sends a message to an actor, an endpoint or a client.
    pub fn send<M: Message, Via>(&self, to: impl Recipient<M, Via>, message: &M, terms: Terms) -> Ticket {
        self.post(Parcel::one(to.into(), message, None), terms)
    }

    /// Sends a message to each member of a set. Each has its own outcome, under the one ticket.
    ///
    /// The turn fails if a fixed set has over 10,000 members, unless this is a safety message.
    pub fn broadcast<M: Message>(&self, set: Set, message: &M, terms: Terms) -> Ticket {
        /// A node applies a turn's sends in one step, and would be taken for dead during a longer one.
        const RECIPIENTS_MAX: usize = 10_000;
        let parcel = match Parcel::broadcast(self.directory(), set, message) {
            Ok(Parcel::Copies { to, .. })
                if to.len() > RECIPIENTS_MAX && terms.0.priority != Priority::Safety =>
            {
                Err(CodecError::new(format!(
                    "an actor may broadcast to {RECIPIENTS_MAX} members, and this set has {}; \
                     send to a part in each turn, or broadcast from a client",
                    to.len()
                )))
            }
            parcel => parcel,
        };
        self.post(parcel, terms)
    }

    /// Sends a group, which has one outcome.
    pub fn send_group(&self, group: Group, terms: Terms) -> Ticket {
        self.post(Parcel::group(group), terms)
    }

    /// Sends a message to [`sender`](Self::sender).
    pub fn reply<M: Message>(&self, message: &M, terms: Terms) -> Result<Ticket, Failure> {
        self.send_back(message, None, terms)
    }

    /// Answers this turn's message, which must have come from an `ask`, within the asker's deadline.
    pub fn answer<M: Message>(&self, answer: &M) -> Result<Ticket, Failure> {
        let Some(Thread::Question { id, priority, answer_within }) = self.thread.get() else {
            return Err(Failure::new("there is no question to answer; send the message with `ask`"));
        };
        self.thread.set(None);
        // An asking actor takes the answer in its body, and no client may call up safety traffic this way.
        let priority = priority.max(Priority::Control);
        self.send_back(answer, Some(Thread::Answer(id)), Terms::new(priority, answer_within.to_duration()))
    }

    /// Hands `message` to this actor's safety handler later. `A` is this actor's type. Such a timer fires as soon as
    /// it is due, and no rule, group or ordinary turn holds it up. It is otherwise like [`Context::set_timer`]'s.
    pub fn set_safety_timer<A: HandleSafety<M>, M: Message>(&self, timer: Timer, message: &M) {
        self.start_timer(timer, message, proto::SAFETY_BYTES_MAX);
    }

    /// Cancels the safety timer for `M` with this key, if there is one.
    pub fn cancel_safety_timer<A: HandleSafety<M>, M: Message>(&self, key: u32) {
        self.cancel_timers::<M>(key);
    }

    fn start_timer<M: Message>(&self, timer: Timer, message: &M, bytes_max: usize) {
        // Nobody waits for a timer, so one that is too large or cannot be read back must fail now.
        let readable = |payload: Blob| match payload.len() {
            bytes if bytes > bytes_max => Err(CodecError::new(format!(
                "a timer's payload has {bytes} bytes, past the limit of {bytes_max}"
            ))),
            _ => payload::decode::<M>(&payload).map(|_| payload),
        };
        match payload::encode(message, Format::Postcard, None).and_then(readable) {
            Ok(payload) => self.raw.borrow_mut().set_timer(message.kind(), timer, payload),
            Err(why) => self.failure.set(Some(why)),
        }
    }

    fn send_back<M: Message>(
        &self,
        message: &M,
        thread: Option<Thread>,
        terms: Terms,
    ) -> Result<Ticket, Failure> {
        let (to, format) = self.sender.ok_or_else(|| Failure::new("this turn has no sender to reply to"))?;
        let letter = Letter { to, kind: message.kind(), payload: payload::encode(message, format, thread)? };
        Ok(self.post(Ok(Parcel::One(letter)), terms))
    }

    fn post(&self, parcel: Result<Parcel<'_>, CodecError>, terms: Terms) -> Ticket {
        match parcel {
            Ok(parcel) => self.raw.borrow_mut().post(parcel, terms),
            Err(why) => {
                self.failure.set(Some(why));
                // The turn is undone, so this ticket is never seen again.
                Ticket::default()
            }
        }
    }
}

/// What an ordinary handler can do: all of [`Turn`], and read the latch, set timers and ask.
pub struct Context<'a, A: Actor> {
    turn: Turn<'a>,
    latch: &'a Shapes<A::Latch>,
    questions_asked: &'a mut u32,
}

impl<'a, A: Actor> Context<'a, A> {
    pub(super) fn new(turn: Turn<'a>, latch: &'a Shapes<A::Latch>, questions_asked: &'a mut u32) -> Self {
        Self { turn, latch, questions_asked }
    }

    /// This actor's address.
    pub fn me(&self) -> Addr<A> {
        Addr::assume(self.id())
    }

    /// A copy of the latch, as it was at the start of this turn.
    pub fn latch(&self) -> Result<A::Latch, Failure> {
        read_latch::<A>(self.latch, self.raw.borrow().view().latch()).map_err(Failure::new)
    }

    /// Hands `message` to this actor later. The timer survives crashes, and replaces any with the same
    /// kind of message and key. Rules hold and remember it like any other message. If its turn fails, it is tried
    /// again, and [`Actor::outcome`] is told once.
    pub fn set_timer<M: Message>(&mut self, timer: Timer, message: &M)
    where
        A: Handle<M>,
    {
        self.start_timer(timer, message, proto::BYTES_MAX);
    }

    /// Cancels the timer for `M` with this key, if there is one, under each of its names.
    pub fn cancel_timer<M: Message>(&mut self, key: u32) {
        self.cancel_timers::<M>(key);
    }

    /// Sends a question, which the recipient [`answer`](Turn::answer)s. It and its answer each get half
    /// of the deadline. The answer comes to a handler here, where [`answered`](Self::answered) names the
    /// question; or else [`Actor::unanswered`] runs after the deadline.
    pub fn ask<M: Message, Via>(
        &mut self,
        to: impl Recipient<M, Via>,
        question: &M,
        terms: Terms,
    ) -> QuestionId {
        *self.questions_asked = self.questions_asked.wrapping_add(1);
        let id = QuestionId(*self.questions_asked);
        let (thread, outward) = Thread::question(id, terms);
        self.post(Parcel::one(to.into(), question, Some(thread)), outward);
        let timer = Timer::after((terms.0.deadline - terms.0.backdate).to_duration()).key(id.0);
        // Whoever asks has said how long it can wait.
        let timer = timer.slack(Duration::ZERO);
        self.raw.borrow_mut().set_timer(UNANSWERED, timer, Blob::from(&id.0.to_le_bytes()[..]));
        id
    }

    /// The question that this turn's message answers, if any.
    pub fn answered(&self) -> Option<QuestionId> {
        self.thread.get().and_then(Thread::answered)
    }

    pub(super) fn forget_answered_question(&mut self) {
        if let Some(id) = self.answered() {
            self.raw.borrow_mut().cancel_timer(UNANSWERED, id.0);
        }
    }
}

/// What a safety handler can do: all of [`Turn`], and nothing that touches the actor's other state.
pub struct SafetyContext<'a> {
    turn: Turn<'a>,
}

impl<'a> SafetyContext<'a> {
    pub(super) fn new(turn: Turn<'a>) -> Self {
        Self { turn }
    }
}

impl<'a, A: Actor> Deref for Context<'a, A> {
    type Target = Turn<'a>;
    fn deref(&self) -> &Turn<'a> {
        &self.turn
    }
}

impl<A: Actor> DerefMut for Context<'_, A> {
    fn deref_mut(&mut self) -> &mut Self::Target {
        &mut self.turn
    }
}

impl<'a> Deref for SafetyContext<'a> {
    type Target = Turn<'a>;
    fn deref(&self) -> &Turn<'a> {
        &self.turn
    }
}

impl DerefMut for SafetyContext<'_> {
    fn deref_mut(&mut self) -> &mut Self::Target {
        &mut self.turn
    }
}
