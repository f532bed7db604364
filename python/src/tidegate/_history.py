"""What the blocking and the asyncio form of the history share."""

from datetime import datetime
from typing import Any

from . import _native

Event = dict[str, Any]
"""One event, with the fields of `tidegate history --json`."""


class HistoryBase:
    def __init__(
        self,
        connection: _native.Connection,
        *,
        actor: str | None,
        since: datetime | None,
        until: datetime | None,
        cursor: str,
        follow: bool,
    ) -> None:
        first, last = (None if time is None else time.timestamp() for time in (since, until))
        self._history = connection.history((actor, first, last), cursor, follow)

    @property
    def cursor(self) -> str:
        """The place after the last event that was given. Store it in one transaction with that event."""
        return self._history.cursor()

    @property
    def unreached(self) -> list[int]:
        """The shards whose leaders did not answer when last asked. Their latest events may be missing."""
        return self._history.unreached()
