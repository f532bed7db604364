"""What the blocking and asyncio forms share: everything that does not wait."""

from collections.abc import Callable, Iterable
from typing import Generic, NamedTuple, TypeVar

from . import _native, _process
from ._native import Terms

_Sent = TypeVar("_Sent")
_Broadcast = TypeVar("_Broadcast")


class Member(NamedTuple):
    """One message of a group. A plain tuple does as well."""

    to: str
    kind: str
    message: object


class SenderBase(Generic[_Sent, _Broadcast]):
    """Sending never waits. It raises only for an unknown name, a bad id or a message that is not JSON."""

    _sent: Callable[[_native.Ticket], _Sent]
    _broadcast: Callable[[_native.Ticket], _Broadcast]

    def __init__(self, connection: _native.Connection) -> None:
        self._connection = connection
        self._sender = connection.new_sender()

    def send(self, to: str, kind: str, message: object, terms: Terms, *, id: str | None = None) -> _Sent:
        """Sends one message to an actor, such as `crane/7`.

        With an `id` it is safe to send again until it is delivered, even after a crash: a repeat to the same
        actor under the same key's name gets the first outcome, and never runs again.
        """
        return self._sent(self._sender.send(to, kind, message, terms, id))

    def broadcast(self, to_set: str, kind: str, message: object, terms: Terms) -> _Broadcast:
        """Sends a message to each member of a set. One that fails never holds back the others."""
        return self._broadcast(self._sender.broadcast(to_set, kind, message, terms))

    def send_atomic(self, members: Iterable[tuple[str, str, object]], terms: Terms) -> _Sent:
        """Sends messages to distinct actors. Either every one is delivered or none is."""
        return self._sent(self._sender.send_group(list(members), terms, ordered=False))

    def send_ordered(self, members: Iterable[tuple[str, str, object]], terms: Terms) -> _Sent:
        """Like `send_atomic`, and each member's turn ends before the next one's starts."""
        return self._sent(self._sender.send_group(list(members), terms, ordered=True))


class ClientBase(SenderBase[_Sent, _Broadcast]):
    def __init__(self, connection: _native.Connection) -> None:
        super().__init__(connection)
        _process.connections.add(connection)

    @property
    def nodes_connected(self) -> int:
        """How many nodes the client has heard in the last four seconds."""
        return self._connection.nodes_connected()

    def members(self, of_set: str) -> list[str]:
        """The names of a set's actors."""
        return self._connection.members(of_set)
