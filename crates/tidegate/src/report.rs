//! What comes back to a sender: outcomes, and commands for clients.

use std::time::Duration;

use tidegate_proto::{
    self as proto, ActorId, Address, Blob, Instant, Kind, Outcome, Priority, Reason, Ticket,
};

use crate::{
    Message, QuestionId,
    payload::{self, Thread},
};

/// What became of one message.
#[derive(Clone, Debug, PartialEq)]
pub struct Report {
    /// What the send returned.
    pub ticket: Ticket,
    /// The recipient that this concerns.
    pub to: Address,
    /// The message's kind.
    pub kind: Kind,
    /// What became of it.
    pub outcome: Outcome,
    /// How long it lay in an actor's mailbox because the actor was waiting for a group's verdict or a set's stops, was in a long
    /// turn, or had a large one being logged.
    pub held: Duration,
    /// If the shard changed its leader while it lay there: its wait until then, which is not part of
    /// [`held`](Self::held). It may have been held for some of that time too, but only the earlier leader knew.
    pub before_takeover: Duration,
    payload: Option<Blob>,
}

impl Report {
    /// Whether its turn ran inside its window, and counts.
    pub fn is_delivered(&self) -> bool {
        matches!(self.outcome, Outcome::Delivered(_))
    }

    /// Whether it concerns no send of a handler, but a timer, a hook or a rule's alarm in this actor's name.
    /// [`message`](Self::message) gives what a timer carried.
    pub fn is_timer(&self) -> bool {
        self.ticket == Ticket::RUNTIME
    }

    /// Whether it says that a turn of this actor has run, but has granted no permit and opened no interlock: its timer
    /// was set, its alarm armed or its message sent before a closing. [`message`](Self::message) gives what it carried.
    pub fn is_lost_opening(&self) -> bool {
        self.ticket == Ticket::OPENING
    }

    /// Why it was refused or missed. `Unconfirmed` is not a failure: the message may yet turn out to count.
    pub fn failure(&self) -> Option<&Reason> {
        match &self.outcome {
            Outcome::Refused(why) | Outcome::Missed(why) => Some(why),
            _ => None,
        }
    }

    /// The message given back, if it is an `M` and was neither delivered nor accepted.
    pub fn message<M: Message>(&self) -> Option<M> {
        payload::decode_as(self.kind, self.payload.as_ref()?)
    }
}

impl From<proto::Report> for Report {
    #[inline]
    fn from(
        proto::Report { ticket, to, kind, outcome, payload, held, before_takeover }: proto::Report,
    ) -> Self {
        Self {
            ticket,
            to,
            kind,
            outcome,
            held: held.to_duration(),
            before_takeover: before_takeover.to_duration(),
            payload,
        }
    }
}

/// What an actor sent to an endpoint, or in reply to a client.
#[derive(Clone, Debug)]
pub struct Command {
    /// The actor that sent it.
    pub from: ActorId,
    /// The endpoint, or the client's sender.
    pub to: Address,
    /// The message's kind.
    pub kind: Kind,
    /// The priority that it was sent with.
    pub priority: Priority,
    /// On the client's clock. It must not be acted on after this.
    pub expires: Instant,
    /// If its turn latched a [`Trip`](crate::Trip) that this gateway was handed: that one's sender and ticket.
    pub trip: Option<(Address, Ticket)>,
    payload: Blob,
}

impl Command {
    /// The message, if it is an `M`.
    pub fn message<M: Message>(&self) -> Option<M> {
        payload::decode_as(self.kind, &self.payload)
    }

    /// The name of its kind and its JSON text. Only a reply to a typed send has none.
    pub fn json(&self) -> Option<(String, &str)> {
        self.raw_json().map(|(kind, message)| (kind, message.get()))
    }

    pub(crate) fn raw_json(&self) -> Option<(String, &serde_json::value::RawValue)> {
        payload::json(&self.payload)
    }

    /// The question that this answers, if any.
    pub fn answers(&self) -> Option<QuestionId> {
        payload::thread(&self.payload).and_then(Thread::answered)
    }
}

impl From<proto::Command> for Command {
    fn from(proto::Command { from, to, kind, priority, payload, expires, trip }: proto::Command) -> Self {
        Self { from, to, kind, priority, expires, trip, payload }
    }
}
