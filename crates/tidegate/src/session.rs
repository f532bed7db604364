//! A typed view of a client's state machine, free of sockets and clocks.

use std::sync::Arc;

use rustc_hash::FxHashMap;
use tidegate_proto::{
    self as proto, Address, Blob, ClientEvent, Cluster, Instant, Kind, Letter, Reason, SendId, SetId, Ticket,
    Together,
};

use crate::{
    ActorId, CodecError, Command, Directory, Endpoint, Group, Json, Message, QuestionId, Recipient, Report,
    Set, Signal, Terms,
    parcel::{Outlet, Parcel},
    payload::{Thread, with_postcard},
    send_id,
    tally::Ledger,
};

/// What a client is told.
#[derive(Clone, Debug)]
pub enum Event {
    /// On one recipient of a send. [`GroupTally`](crate::GroupTally) folds those of a group.
    Report(Report),
    /// Every shard that may send to this endpoint now sends here.
    Attached(Endpoint),
    /// Another client has attached under this name, or the key does not allow it.
    Detached(Endpoint),
}

/// Why [`try_send`](crate::Sender::try_send) has sent nothing.
#[derive(Clone, Debug, PartialEq, thiserror::Error)]
pub enum TrySendError {
    /// The client has refused it. No report follows.
    #[error("the message was refused: {0:?}")]
    Refused(Reason),
    /// It could not be encoded.
    #[error(transparent)]
    Codec(#[from] CodecError),
}

/// A client at one moment. Code written against it runs unchanged on a real client's I/O thread and
/// in the simulator. Most programs want the blocking or async [`Client`](crate::Client).
///
/// A send fails here only if its message cannot be encoded. Every refusal comes as an [`Event`].
pub struct Session<'a> {
    client: &'a mut proto::Client,
    directory: &'a Directory,
    now: Instant,
    /// When its sends count as made.
    called: Instant,
    sender: u32,
    /// If given, each send gets a ledger here.
    ledgers: Option<&'a mut FxHashMap<Ticket, Ledger>>,
}

impl Outlet for Session<'_> {
    fn letters(&mut self, letters: impl Iterator<Item = Letter>, together: Together, terms: Terms) -> Ticket {
        self.client.send_called(self.now, self.called, self.sender, letters, together, terms.0)
    }

    fn members(&mut self, set: SetId, kind: Kind, payload: &[u8], terms: Terms) -> Ticket {
        self.client.broadcast(self.now, self.called, self.sender, set, (kind, payload), terms.0)
    }

    fn copies(
        &mut self,
        (cluster, set): (&Arc<Cluster>, SetId),
        to: &[ActorId],
        message: (Kind, Blob),
        terms: Terms,
    ) -> Ticket {
        self.client.broadcast_to((self.now, self.called), self.sender, (cluster, set, to), message, terms.0)
    }
}

impl<'a> Session<'a> {
    /// Sends as sender 0 at first.
    pub fn new(client: &'a mut proto::Client, directory: &'a Directory, now: Instant) -> Self {
        Self { client, directory, now, called: now, sender: 0, ledgers: None }
    }

    pub(crate) fn called(&mut self, called: Instant) -> &mut Self {
        self.called = called;
        self
    }

    #[cfg(feature = "testing")]
    pub(crate) fn keeping(self, ledgers: &'a mut FxHashMap<Ticket, Ledger>) -> Self {
        Self { ledgers: Some(ledgers), ..self }
    }

    /// The time on the client's clock.
    pub fn now(&self) -> Instant {
        self.now
    }

    /// What actors see as the source of this sender's messages.
    pub fn address(&self) -> Address {
        Address::Client { client: self.client.id(), sender: self.sender }
    }

    /// The cluster's names.
    pub fn directory(&self) -> &'a Directory {
        self.directory
    }

    /// How many nodes the client has heard in the last four seconds.
    pub fn nodes_connected(&self) -> usize {
        self.client.nodes_connected()
    }

    /// Sends as this sender from now on. Order is kept for each sender and target.
    pub fn sender(&mut self, sender: u32) -> &mut Self {
        self.sender = sender;
        self
    }

    /// Sends one message.
    pub fn send<M: Message, Via>(
        &mut self,
        to: impl Recipient<M, Via>,
        message: &M,
        terms: Terms,
    ) -> Result<Ticket, CodecError> {
        self.send_one(to.into(), message, terms)
    }

    #[inline]
    fn send_one<M: Message>(&mut self, to: Address, message: &M, terms: Terms) -> Result<Ticket, CodecError> {
        let (Address::Actor(actor), None) = (to, &self.ledgers) else {
            return Ok(self.post(Parcel::one(to, message, None)?, terms));
        };
        let (times, kind) = ((self.now, self.called), message.kind());
        with_postcard(message, None, |bytes| {
            self.client.send_bytes(times, self.sender, (actor, kind, bytes), &terms.0)
        })
    }

    /// Sends one message, [unless the client can tell at once that it is refused](crate::Sender::try_send).
    #[inline]
    pub fn try_send<M: Message, Via>(
        &mut self,
        to: impl Recipient<M, Via>,
        message: &M,
        terms: Terms,
    ) -> Result<Ticket, TrySendError> {
        let to = to.into();
        self.foresee(to, message.kind(), terms)?;
        Ok(self.send_one(to, message, terms)?)
    }

    #[inline]
    pub(crate) fn foresee(&mut self, to: Address, kind: Kind, terms: Terms) -> Result<(), TrySendError> {
        self.client.foresee(self.now, self.sender, (to, kind), &terms.0).map_err(TrySendError::Refused)
    }

    pub(crate) fn take_refusal(&mut self, ticket: Ticket) -> Option<Report> {
        self.client.take_refusal(ticket).map(Report::from)
    }

    /// Sends one message that is given as JSON.
    pub fn send_json(&mut self, to: Address, message: Json<'_>, terms: Terms) -> Result<Ticket, CodecError> {
        Ok(self.post(Parcel::json(to, message, None)?, terms))
    }

    /// Sends one message [with an id](crate::Sender::send_with_id).
    pub fn send_with_id<M: Message, Via>(
        &mut self,
        id: &str,
        to: impl Recipient<M, Via>,
        message: &M,
        terms: Terms,
    ) -> Result<Ticket, CodecError> {
        Ok(self.post_with_id(send_id::typed(id, to.into(), message)?, terms))
    }

    pub(crate) fn post_with_id(&mut self, letter: (Letter, SendId), terms: Terms) -> Ticket {
        let ticket = self.client.send_with_id(self.now, self.called, self.sender, letter, terms.0);
        self.ledgers.iter_mut().for_each(|ledgers| _ = ledgers.insert(ticket, Ledger::new(1)));
        ticket
    }

    /// Sends a message to each member of a set. Each has its own outcome, under the one ticket. If the
    /// set changes, others may be reported too, as [`NotAMember`](crate::Reason::NotAMember).
    pub fn broadcast<M: Message>(
        &mut self,
        set: Set,
        message: &M,
        terms: Terms,
    ) -> Result<Ticket, CodecError> {
        Ok(self.post(Parcel::broadcast(self.directory, set, message)?.answerable(terms)?, terms))
    }

    /// Sends a group. Each member is reported on its own, under the one ticket.
    pub fn send_group(&mut self, group: Group, terms: Terms) -> Result<Ticket, CodecError> {
        Ok(self.post(Parcel::group(group)?, terms))
    }

    /// Sends a question under a number of the caller's choice. It and its answer each get half of the
    /// deadline. The answer is a [`Command`] for this sender, which [`answers`](Command::answers) that id.
    pub fn ask<M: Message, Via>(
        &mut self,
        number: u32,
        to: impl Recipient<M, Via>,
        question: &M,
        terms: Terms,
    ) -> Result<(Ticket, QuestionId), CodecError> {
        let (thread, terms) = Thread::question(QuestionId(number), terms);
        Ok((self.post(Parcel::one(to.into(), question, Some(thread))?, terms), QuestionId(number)))
    }

    pub(crate) fn post(&mut self, parcel: Parcel<'_>, terms: Terms) -> Ticket {
        let ledger = self.ledgers.is_some().then(|| self.ledger(&parcel));
        let ticket = parcel.hand_over(self, terms);
        if let Some((ledgers, ledger)) = self.ledgers.as_mut().zip(ledger) {
            ledgers.insert(ticket, ledger);
        }
        ticket
    }

    /// Somewhere to keep the reports on a parcel that is posted in this session.
    pub(crate) fn ledger(&self, parcel: &Parcel<'_>) -> Ledger {
        parcel.ledger(|set| self.client.recipients(self.now, set).len())
    }

    /// Asks for what actors send to this endpoint.
    pub fn attach(&mut self, endpoint: Endpoint) {
        self.client.attach(self.now, endpoint.0);
    }

    /// The next thing that the client has been told.
    #[inline]
    pub fn next_event(&mut self) -> Option<Event> {
        Some(match self.client.poll_event()? {
            ClientEvent::Report(report) => Event::Report(report.into()),
            ClientEvent::Attached(endpoint) => Event::Attached(Endpoint(endpoint)),
            ClientEvent::Detached(endpoint) => Event::Detached(Endpoint(endpoint)),
        })
    }

    /// [Leaves](crate::Attachment::leave) in good order, or gives up the attempt to attach. Every other end of an
    /// attachment is a crash.
    pub fn detach(&mut self, endpoint: Endpoint) {
        self.client.detach(self.now, endpoint.0);
    }

    /// Ends an attachment as a crash.
    pub(crate) fn abandon(&mut self, endpoint: Endpoint) {
        self.client.abandon(self.now, endpoint.0);
    }

    /// What is next for one endpoint or sender. Taking a command is what makes it `Delivered`.
    pub fn take_signal(&mut self, to: impl Into<Address>) -> Option<Signal> {
        self.client.take_signal(self.now, to.into()).map(Signal::from)
    }

    pub(crate) fn set_passing_on(&mut self, endpoint: Endpoint, is_passing_on: bool) {
        self.client.set_passing_on(self.now, endpoint.0, is_passing_on);
    }

    /// What is next for any endpoint or sender, and for which.
    pub fn next_signal(&mut self) -> Option<(Address, Signal)> {
        self.addresses_with_commands().into_iter().find_map(|to| Some((to, self.take_signal(to)?)))
    }

    /// The next unexpired message for this sender.
    pub fn take_reply(&mut self) -> Option<Command> {
        match self.take_signal(self.address())? {
            Signal::Command(reply) => Some(reply),
            _ => None,
        }
    }

    /// The next answer to a question, past other actors' replies.
    pub(crate) fn take_answer(&mut self) -> Option<Command> {
        let is_answer = |payload: &[u8]| crate::payload::thread(payload).and_then(Thread::answered).is_some();
        self.client.take_reply(self.now, self.sender, is_answer).map(Command::from)
    }

    /// An actor whose gateways have been handed the trip of this send. It may be told more than once.
    pub fn next_braked(&mut self) -> Option<(Ticket, ActorId)> {
        self.client.poll_braked()
    }

    /// The endpoints and senders for which a command waits.
    pub fn addresses_with_commands(&self) -> Vec<Address> {
        self.client.addresses_with_commands().collect()
    }
}
