"""A client for Tidegate, where every message meets its deadline or says that it cannot.

    with tidegate.connect("cluster.toml", "keys/operator.key") as client:
        stop = client.broadcast("quay", "stop", None, tidegate.Terms("safety", within_ms=20))
        print(stop.outcomes())

This module blocks. `tidegate.aio` has the same classes for asyncio.
"""

from ._blocking import Broadcast, Client, Endpoint, History, Reader, Sender, Sent, connect
from ._errors import Closed, ConnectError, Detached, Error, Forbidden, NotDelivered, Unanswered, UnknownName
from ._history import Event
from ._native import Command, Report, Terms
from ._sending import Member
from ._signals import GoSafe, Silence, Trip

__all__ = [
    "Broadcast",
    "Client",
    "Closed",
    "Command",
    "ConnectError",
    "Detached",
    "Endpoint",
    "Error",
    "Event",
    "Forbidden",
    "GoSafe",
    "History",
    "Member",
    "NotDelivered",
    "Reader",
    "Report",
    "Sender",
    "Sent",
    "Silence",
    "Terms",
    "Trip",
    "Unanswered",
    "UnknownName",
    "connect",
]
