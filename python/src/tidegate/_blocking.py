"""The blocking form. Any thread may use any object, and Ctrl-C interrupts every wait."""

from __future__ import annotations

import json
from datetime import datetime
from typing import Any

from . import _native
from ._gateway import EndpointBase
from ._history import Event, ReaderBase, seconds
from ._native import Command, Report, Terms
from ._process import FilePath, connections, start_connecting
from ._sending import ClientBase, SenderBase
from ._signals import Silence, signal_of


class Sent:
    """A message or a group on its way. Dropping this does not cancel it."""

    __slots__ = ("_ticket",)

    def __init__(self, ticket: _native.Ticket) -> None:
        self._ticket = ticket

    def acceptance(self) -> Report:
        """The first word, or a later one. `accepted` means that time is reserved and it is on two disks."""
        return self._ticket.acceptances().block()[0]

    def outcome(self) -> Report:
        """`delivered`, `refused`, `missed` or `unconfirmed`, shortly after the deadline at the latest."""
        return self._ticket.outcomes().block()[0]

    def settled(self) -> Report:
        """Like `outcome`, but waits for `unconfirmed` to settle."""
        return self._ticket.settled().block()[0]

    def braked(self) -> bool:
        """Whether the gateway is known by the deadline to have been handed this stop as a trip."""
        return not self._ticket.not_braked().block()


class Broadcast:
    """Like `Sent`, with a report for each member of the set."""

    __slots__ = ("_ticket",)

    def __init__(self, ticket: _native.Ticket) -> None:
        self._ticket = ticket

    def acceptances(self) -> list[Report]:
        return self._ticket.acceptances().block()

    def outcomes(self) -> list[Report]:
        return self._ticket.outcomes().block()

    def settled(self) -> list[Report]:
        return self._ticket.settled().block()

    def not_braked(self) -> list[str]:
        """The members whose gateways are not known by the deadline to have been handed this trip."""
        return self._ticket.not_braked().block()


class Endpoint(EndpointBase):
    """An endpoint's commands, in order and at most once. Iterating calls `next` for ever.

    Only `leave` ends the gateway in good order. Dropping this, closing the client and exiting are crashes.
    """

    def next(self, *, timeout_ms: float | None = None) -> Command | Silence:
        """The next command that has not expired, or a call to brake. Only this makes a command `delivered`.

        Raises `Detached` or `TimeoutError`.
        """
        return signal_of(self._endpoint.next().block(timeout_ms))

    def __iter__(self) -> Endpoint:
        return self

    def __next__(self) -> Command | Silence:
        return self.next()


class Reader(ReaderBase):
    """Events, in order for each actor. Iterating ends at the present, unless it follows."""

    def next(self, *, timeout_ms: float | None = None) -> Event | None:
        """`None` at the end. Raises `Forbidden` or `TimeoutError`."""
        event: Event | None = json.loads(self._reader.next().block(timeout_ms))
        return event

    def __iter__(self) -> Reader:
        return self

    def __next__(self) -> Event:
        if (event := self.next()) is None:
            raise StopIteration
        return event


History = Reader


class Sender(SenderBase[Sent, Broadcast]):
    """Its messages to any one actor are delivered in the order of sending."""

    _sent = Sent
    _broadcast = Broadcast

    def ask(self, to: str, kind: str, question: object, terms: Terms, *, id: str | None = None) -> Command:
        """Sends a question and returns the answer. Each gets half of the deadline.

        Raises `NotDelivered` or `Unanswered`. With an `id`, as for `send`, a repeat has no turn and gets the
        first answer, so it is safe to ask again after either.
        """
        return self._sender.ask(to, kind, question, terms, id).block()

    def next_reply(self, *, timeout_ms: float | None = None) -> Command:
        """The next message that an actor has sent to this sender, answers aside. Raises `TimeoutError`."""
        return self._sender.next_reply().block(timeout_ms)


class Client(ClientBase[Sent, Broadcast], Sender):
    """A connection, made by `connect`. It is also its own first sender."""

    def new_sender(self) -> Sender:
        """A further sender, whose messages do not queue behind those of the others."""
        return Sender(self._connection)

    def attach(
        self, endpoint: str, *, silence_after_ms: float | None = None, timeout_ms: float | None = None
    ) -> Endpoint:
        """Takes an endpoint's commands, in place of any other client that did.

        Returns when every actor that may send to it sends here. Raises `Detached` or `TimeoutError`.
        """
        attached = self._connection.attach(endpoint, silence_after_ms).block(timeout_ms)
        return Endpoint(attached)

    def history(
        self,
        *,
        actor: str | None = None,
        since: datetime | None = None,
        until: datetime | None = None,
        cursor: str = "",
        follow: bool = False,
    ) -> Reader:
        """The events after a cursor. The key must be an operator's, or have been issued with `--read`."""
        return Reader(self._connection.history((actor, seconds(since), seconds(until)), cursor, follow))

    def subscribe(
        self,
        *topics: str,
        cursor: str = "",
        latest: bool = False,
        actor: str | None = None,
        since: datetime | None = None,
        follow: bool = True,
    ) -> Reader:
        """The records of these topics after a cursor, and the gaps among them. In a name, `*` is any text.

        With `latest`, a record is left out once a later one of its actor and topic has replaced it.
        """
        return Reader(
            self._connection.subscribe(list(topics), (actor, seconds(since)), cursor, latest, follow)
        )

    def inspect(self, actor: str) -> dict[str, Any]:
        """What `tidegate inspect --json` prints. Raises `Forbidden` or `Unanswered`."""
        found: dict[str, Any] = json.loads(self._connection.inspect(actor).block())
        return found

    def stops(self) -> dict[str, Any]:
        """What `tidegate stops --json` prints. Raises `Forbidden` or `Unanswered`."""
        found: dict[str, Any] = json.loads(self._connection.stops().block())
        return found

    def close(self) -> None:
        """Waits until every send is accepted or has an outcome. Then whatever still waits raises `Closed`."""
        try:
            self._connection.flush().block()
        finally:
            self._connection.close().block()
            connections.discard(self._connection)

    def __enter__(self) -> Client:  # noqa: PYI034 (`Self` needs Python 3.11)
        return self

    def __exit__(self, *_raised: object) -> None:
        self.close()


def connect(cluster: FilePath, key: FilePath, *, wait: bool = False) -> Client:
    """Reads a cluster file and a key file. Raises `ConnectError` if no node answers in five seconds.

    With `wait`, it waits for as long as none answers.
    """
    return Client(start_connecting(cluster, key, wait).block())
