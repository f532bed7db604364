//! One ordered stream of a client's messages.

use std::sync::Arc;

use futures_lite::{FutureExt, future::block_on};
use tidegate_proto::{Address, HORIZON, Instant, Lane, Letter, Priority, SendId, Ticket, inquiry::Question};

use super::{Broadcast, Connection, Sent, hub::Hub, questions::Repeatable, sent::Progress};
use crate::{
    CodecError, Command, Group, Json, Message, QuestionId, Recipient, Report, Session, Set, Terms,
    TrySendError,
    parcel::Parcel,
    payload::{Thread, json_letter, letter},
    send_id,
    tally::Ledger,
};

/// Replies that a sender holds until they are read. Further ones miss their deadlines.
const REPLIES_MAX: usize = 1024;

/// Why a question has no answer.
#[derive(Debug, thiserror::Error)]
pub enum AskError {
    /// The question was refused or missed.
    #[error("the question was not delivered: {:?}", .0.outcome)]
    NotDelivered(Box<Report>),
    /// The question may have been handled, but no answer came by the deadline, or before the connection ended.
    #[error("no answer came by the deadline")]
    Unanswered,
    /// The question could not be encoded, or the answer is of another type.
    #[error(transparent)]
    Codec(#[from] CodecError),
}

/// The client was [disconnected](super::Client::disconnect), or its thread has panicked.
#[derive(Clone, Copy, Debug, PartialEq, thiserror::Error)]
#[error("the connection has ended")]
pub struct Disconnected;

/// Its messages to any one actor are delivered in the order of sending. Clones are the same sender.
///
/// A send fails at once only if its message cannot be encoded, or its id is bad. Refusals come through the ticket.
#[derive(Clone)]
pub struct Sender {
    identity: Arc<Identity>,
    /// Set if its sends count as called at an earlier time.
    called: Option<Instant>,
}

struct Identity {
    connection: Arc<Connection>,
    number: u32,
    replies: async_channel::Receiver<Command>,
}

impl Drop for Identity {
    fn drop(&mut self) {
        self.connection.release(Lane::Lazy, |hub, _| _ = hub.replies.remove(&self.number));
    }
}

impl Sender {
    pub(super) fn new(connection: Arc<Connection>) -> Self {
        let (queue, replies) = async_channel::bounded(REPLIES_MAX);
        let number = connection.with(Lane::Lazy, |hub, _| {
            let number = hub.next_sender;
            hub.next_sender += 1;
            if !hub.has_ended() {
                hub.replies.insert(number, queue);
            }
            number
        });
        Self { identity: Arc::new(Identity { connection, number, replies }), called: None }
    }

    /// The same sender, whose sends count as called now. For a binding that has a message to encode first.
    #[doc(hidden)]
    pub fn timed_from_now(&self) -> Self {
        Self { identity: self.identity.clone(), called: Some(self.called()) }
    }

    /// For a binding that cannot read replies. They are missed, where they would count as delivered.
    #[doc(hidden)]
    pub fn take_no_replies(&self) {
        self.identity.replies.close();
    }

    /// Read before anything else, since encoding and the client's lock take from the deadline too.
    fn called(&self) -> Instant {
        self.called.unwrap_or_else(|| self.connection().handle.now())
    }

    pub(super) fn connection(&self) -> &Arc<Connection> {
        &self.identity.connection
    }

    /// Sends one message.
    pub fn send<M: Message, Via>(
        &self,
        to: impl Recipient<M, Via>,
        message: &M,
        terms: Terms,
    ) -> Result<Sent, CodecError> {
        Ok(Sent(self.post(self.called(), Parcel::one(to.into(), message, None)?, terms)))
    }

    /// Like [`send`](Self::send), but fails at once if the client can tell that the message is refused, as when its
    /// shard is flooded. Then it is not even encoded, so that costs a small part of a send. Any other refusal, and that
    /// of a safety message, still comes through the ticket.
    pub fn try_send<M: Message, Via>(
        &self,
        to: impl Recipient<M, Via>,
        message: &M,
        terms: Terms,
    ) -> Result<Sent, TrySendError> {
        let (called, to) = (self.called(), to.into());
        self.connection().with(Lane::Lazy, |_, session| {
            session.sender(self.identity.number).foresee(to, message.kind(), terms)
        })?;
        Ok(Sent(self.post(called, Parcel::one(to, message, None)?, terms)))
    }

    /// Sends one message that is given as JSON.
    pub fn send_json(&self, to: Address, message: Json<'_>, terms: Terms) -> Result<Sent, CodecError> {
        Ok(Sent(self.post(self.called(), Parcel::json(to, message, None)?, terms)))
    }

    /// Sends one message under an id of up to 256 bytes, such as a job's number. It is safe to send again until it is
    /// `Delivered`, even after a crash. While its shard keeps the id, a repeat to the same actor under the same
    /// key's name is `Delivered` without another. One with other content is refused.
    ///
    /// A refusal or a miss concerns only this try. A safety message cannot have an id.
    pub fn send_with_id<M: Message, Via>(
        &self,
        id: &str,
        to: impl Recipient<M, Via>,
        message: &M,
        terms: Terms,
    ) -> Result<Sent, CodecError> {
        Ok(self.post_with_id(self.called(), send_id::typed(id, to.into(), message)?, terms))
    }

    /// Like [`send_with_id`](Self::send_with_id), in JSON.
    pub fn send_json_with_id(
        &self,
        id: &str,
        to: Address,
        message: Json<'_>,
        terms: Terms,
    ) -> Result<Sent, CodecError> {
        Ok(self.post_with_id(self.called(), send_id::json(id, to, message)?, terms))
    }

    /// Sends a message to each member of a set. One that fails never holds back the others.
    pub fn broadcast<M: Message>(
        &self,
        set: Set,
        message: &M,
        terms: Terms,
    ) -> Result<Broadcast, CodecError> {
        Ok(self.post(
            self.called(),
            Parcel::broadcast(self.connection().directories.latest(), set, message)?.answerable(terms)?,
            terms,
        ))
    }

    /// Broadcasts a message that is given as JSON.
    pub fn broadcast_json(&self, set: Set, message: Json<'_>, terms: Terms) -> Result<Broadcast, CodecError> {
        Ok(self.post(
            self.called(),
            Parcel::broadcast_json(self.connection().directories.latest(), set, message)?
                .answerable(terms)?,
            terms,
        ))
    }

    /// Sends a group. It has one outcome, which on failure is that of the member that caused it.
    pub fn send_group(&self, group: Group, terms: Terms) -> Result<Sent, CodecError> {
        Ok(Sent(self.post(self.called(), Parcel::group(group)?, terms)))
    }

    /// Sends a question, and returns what the recipient [`answer`](crate::Turn::answer)s. The question
    /// and its answer each get half of the deadline.
    pub async fn ask<Answer: Message, M: Message, Via>(
        &self,
        to: impl Recipient<M, Via>,
        question: &M,
        terms: Terms,
    ) -> Result<Answer, AskError> {
        self.ask_typed(None, to.into(), question, terms).await
    }

    /// Like [`ask`](Self::ask), under an id as for [`send_with_id`](Self::send_with_id). A repeat has no turn, and
    /// gets the answer that the first one's turn gave. So after any error it is safe to ask again.
    pub async fn ask_with_id<Answer: Message, M: Message, Via>(
        &self,
        id: &str,
        to: impl Recipient<M, Via>,
        question: &M,
        terms: Terms,
    ) -> Result<Answer, AskError> {
        self.ask_typed(Some(id), to.into(), question, terms).await
    }

    async fn ask_typed<Answer: Message, M: Message>(
        &self,
        id: Option<&str>,
        to: Address,
        question: &M,
        terms: Terms,
    ) -> Result<Answer, AskError> {
        let encode = |thread| {
            let id = id.map(|id| send_id::typed(id, to, question)).transpose()?;
            Ok((letter(to, question, Some(thread))?, id.map(|(_, id)| id)))
        };
        let answer = self.exchange(encode, terms, &mut None).await?;
        let wrong = || CodecError::new(format!("the answer is not a {}", Answer::NAME)).into();
        answer.message().ok_or_else(wrong)
    }

    /// Like [`ask`](Self::ask), in JSON. [`Command::json`] reads the answer.
    pub async fn ask_json(&self, to: Address, question: Json<'_>, terms: Terms) -> Result<Command, AskError> {
        self.ask_json_keeping(None, to, question, terms, &mut None).await
    }

    /// Like [`ask_with_id`](Self::ask_with_id), in JSON.
    pub async fn ask_json_with_id(
        &self,
        id: &str,
        to: Address,
        question: Json<'_>,
        terms: Terms,
    ) -> Result<Command, AskError> {
        self.ask_json_keeping(Some(id), to, question, terms, &mut None).await
    }

    /// Either, and leaves the question's send in `kept`.
    pub(crate) async fn ask_json_keeping(
        &self,
        id: Option<&str>,
        to: Address,
        question: Json<'_>,
        terms: Terms,
        kept: &mut Option<Sent>,
    ) -> Result<Command, AskError> {
        let encode = |thread| {
            let id = id.map(|id| send_id::json(id, to, question)).transpose()?;
            Ok((json_letter(to, question, Some(thread))?, id.map(|(_, id)| id)))
        };
        self.exchange(encode, terms, kept).await
    }

    /// Blocks for [`ask_with_id`](Self::ask_with_id).
    pub fn blocking_ask_with_id<Answer: Message, M: Message, Via>(
        &self,
        id: &str,
        to: impl Recipient<M, Via>,
        question: &M,
        terms: Terms,
    ) -> Result<Answer, AskError> {
        block_on(self.ask_with_id(id, to, question, terms))
    }

    /// Blocks for [`ask`](Self::ask).
    pub fn blocking_ask<Answer: Message, M: Message, Via>(
        &self,
        to: impl Recipient<M, Via>,
        question: &M,
        terms: Terms,
    ) -> Result<Answer, AskError> {
        block_on(self.ask(to, question, terms))
    }

    /// The next message that an actor has sent to this sender, answers aside. Up to 1,024 wait here, and
    /// count as delivered; while there are that many, further replies are missed, and an answer waits behind
    /// those of its own actor.
    ///
    /// It fails once the connection has ended and all are read.
    pub async fn next_reply(&self) -> Result<Command, Disconnected> {
        self.identity.replies.recv().await.map_err(|_| Disconnected)
    }

    /// [`next_reply`](Self::next_reply) as an `Option`.
    pub async fn next_reply_or_end(&self) -> Option<Command> {
        self.next_reply().await.ok()
    }

    /// Blocks for [`next_reply`](Self::next_reply).
    pub fn blocking_next_reply(&self) -> Result<Command, Disconnected> {
        block_on(self.next_reply())
    }

    async fn exchange(
        &self,
        question: impl FnOnce(Thread) -> Result<(Letter, Option<SendId>), CodecError>,
        terms: Terms,
        kept: &mut Option<Sent>,
    ) -> Result<Command, AskError> {
        let called = self.called();
        let left = terms.0.deadline - terms.0.backdate - (self.connection().handle.now() - called);
        let deadline = async_io::Timer::after(left.to_duration());
        let open = OpenQuestion::new(self.connection());
        let (thread, outward) = Thread::question(open.id, terms);
        let (letter, id) = question(thread)?;
        let sent = kept.insert(match id {
            Some(id) => Sent(self.open(called, outward, |hub, session| {
                let (to, kind, id) = (letter.to, letter.kind, id.of_question());
                let ticket = session.post_with_id((letter, id), outward);
                if let Address::Actor(actor) = to {
                    let (question, sender) = (Question { actor, kind, id }, self.identity.number);
                    let (priority, expires) =
                        (terms.0.priority, called + terms.0.deadline - terms.0.backdate);
                    let repeatable = Repeatable { question, sender, priority, called, expires };
                    hub.questions.note_sent(open.id, ticket, repeatable);
                }
                (Ledger::new(1), ticket)
            })),
            None => Sent(self.post(called, Parcel::One(letter), outward)),
        });
        let answered = async { open.answer.recv().await.map_err(|_| AskError::Unanswered) };
        let failed = async {
            let report = sent.settled().await;
            match report.failure() {
                Some(_) => Err(AskError::NotDelivered(Box::new(report))),
                None => std::future::pending().await,
            }
        };
        let late = async {
            self.connection().ended().or(async { _ = deadline.await }).await;
            Err(AskError::Unanswered)
        };
        answered.or(failed).or(late).await
    }

    fn post(&self, called: Instant, parcel: Parcel<'_>, terms: Terms) -> Broadcast {
        self.open(called, terms, |_, session| (session.ledger(&parcel), session.post(parcel, terms)))
    }

    fn post_with_id(&self, called: Instant, letter: (Letter, SendId), terms: Terms) -> Sent {
        Sent(self.open(called, terms, |_, session| (Ledger::new(1), session.post_with_id(letter, terms))))
    }

    /// What `post` sends is already encoded, so a large message does not hold the lock against a stop.
    fn open(
        &self,
        called: Instant,
        terms: Terms,
        post: impl FnOnce(&mut Hub, &mut Session<'_>) -> (Ledger, Ticket),
    ) -> Broadcast {
        let connection = self.connection().clone();
        let can_wait = terms.0.deadline - terms.0.backdate > connection.layout.cluster().settings.tick * 10;
        let lane = match terms.0.priority {
            Priority::Safety => Lane::Safety,
            Priority::Bulk if can_wait => Lane::Lazy,
            _ => Lane::Prompt,
        };
        let (ticket, progress, is_refused) = connection.with(Lane::Lazy, |hub, session| {
            let (mut ledger, ticket) = post(hub, session.sender(self.identity.number).called(called));
            // In a flood the I/O thread would spend itself on passing these back.
            let refusal = (lane != Lane::Safety && ledger.is_for_one()).then(|| session.take_refusal(ticket));
            let is_refused = refusal.flatten().is_some_and(|report| ledger.record(session.now(), report));
            let awaits_reports = !ledger.all_settled();
            let progress = Progress::new(ledger);
            if lane == Lane::Safety {
                let left = (terms.0.deadline - terms.0.backdate).min(HORIZON) - (session.now() - called);
                progress.expect_brakes(left.to_duration());
                hub.note_stop(ticket, &progress);
            }
            if awaits_reports {
                hub.tickets.insert(ticket, progress.clone());
            }
            if hub.has_ended() {
                hub.pass_on_events(session);
            }
            (ticket, progress, is_refused)
        });
        if !is_refused {
            connection.handle.wake(lane);
        }
        Broadcast { ticket, progress, connection }
    }
}

/// Keeps a question's place in the hub for as long as someone waits for its answer.
struct OpenQuestion<'a> {
    connection: &'a Connection,
    id: QuestionId,
    answer: async_channel::Receiver<Command>,
}

impl<'a> OpenQuestion<'a> {
    fn new(connection: &'a Connection) -> Self {
        let (id, answer) = connection.with(Lane::Lazy, |hub, _| hub.questions.open());
        Self { connection, id, answer }
    }
}

impl Drop for OpenQuestion<'_> {
    fn drop(&mut self) {
        self.connection.release(Lane::Lazy, |hub, _| hub.questions.close(self.id));
    }
}
