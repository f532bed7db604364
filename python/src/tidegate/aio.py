"""The asyncio form. Each class and method is documented on its twin in `tidegate`.

    async with await tidegate.aio.connect("cluster.toml", "keys/operator.key") as client:
        stop = client.broadcast("quay", "stop", None, tidegate.Terms("safety", within_ms=20))
        print(await stop.outcomes())

Sending is a plain call. Cancelling a wait neither cancels a message nor loses a command.
"""

from __future__ import annotations

import json
from datetime import datetime
from typing import Any

from . import _native
from ._gateway import EndpointBase
from ._history import Event, ReaderBase, seconds
from ._loop import finish
from ._native import Command, Report, Terms
from ._process import FilePath, connections, start_connecting
from ._sending import ClientBase, SenderBase
from ._signals import Silence, signal_of

__all__ = ["Broadcast", "Client", "Endpoint", "History", "Sender", "Sent", "connect"]


class Sent:
    __slots__ = ("_ticket",)

    def __init__(self, ticket: _native.Ticket) -> None:
        self._ticket = ticket

    async def acceptance(self) -> Report:
        return (await finish(self._ticket.acceptances()))[0]

    async def outcome(self) -> Report:
        return (await finish(self._ticket.outcomes()))[0]

    async def settled(self) -> Report:
        return (await finish(self._ticket.settled()))[0]

    async def braked(self) -> bool:
        return not await finish(self._ticket.not_braked())


class Broadcast:
    __slots__ = ("_ticket",)

    def __init__(self, ticket: _native.Ticket) -> None:
        self._ticket = ticket

    async def acceptances(self) -> list[Report]:
        return await finish(self._ticket.acceptances())

    async def outcomes(self) -> list[Report]:
        return await finish(self._ticket.outcomes())

    async def settled(self) -> list[Report]:
        return await finish(self._ticket.settled())

    async def not_braked(self) -> list[str]:
        return await finish(self._ticket.not_braked())


class Endpoint(EndpointBase):
    async def next(self) -> Command | Silence:
        return signal_of(await finish(self._endpoint.next()))

    def __aiter__(self) -> Endpoint:
        return self

    async def __anext__(self) -> Command | Silence:
        return await self.next()


class Reader(ReaderBase):
    async def next(self) -> Event | None:
        event: Event | None = json.loads(await finish(self._reader.next()))
        return event

    def __aiter__(self) -> Reader:
        return self

    async def __anext__(self) -> Event:
        if (event := await self.next()) is None:
            raise StopAsyncIteration
        return event


History = Reader


class Sender(SenderBase[Sent, Broadcast]):
    _sent = Sent
    _broadcast = Broadcast

    async def ask(
        self, to: str, kind: str, question: object, terms: Terms, *, id: str | None = None
    ) -> Command:
        return await finish(self._sender.ask(to, kind, question, terms, id))

    async def next_reply(self) -> Command:
        return await finish(self._sender.next_reply())


class Client(ClientBase[Sent, Broadcast], Sender):
    def new_sender(self) -> Sender:
        return Sender(self._connection)

    async def attach(self, endpoint: str, *, silence_after_ms: float | None = None) -> Endpoint:
        attached = await finish(self._connection.attach(endpoint, silence_after_ms))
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
        return Reader(
            self._connection.subscribe(list(topics), (actor, seconds(since)), cursor, latest, follow)
        )

    async def inspect(self, actor: str) -> dict[str, Any]:
        found: dict[str, Any] = json.loads(await finish(self._connection.inspect(actor)))
        return found

    async def stops(self) -> dict[str, Any]:
        found: dict[str, Any] = json.loads(await finish(self._connection.stops()))
        return found

    async def close(self) -> None:
        try:
            await finish(self._connection.flush())
        finally:
            await finish(self._connection.close())
            connections.discard(self._connection)

    async def __aenter__(self) -> Client:  # noqa: PYI034 (`Self` needs Python 3.11)
        return self

    async def __aexit__(self, *_raised: object) -> None:
        await self.close()


async def connect(cluster: FilePath, key: FilePath, *, wait: bool = False) -> Client:
    return Client(await finish(start_connecting(cluster, key, wait)))
