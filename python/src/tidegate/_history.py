"""What the blocking and the asyncio readers of the history and of topics share."""

from datetime import datetime
from typing import Any

from . import _native

Event = dict[str, Any]
"""One event, record or gap, with the fields of `tidegate history --json` or `tidegate subscribe`."""


def seconds(time: datetime | None) -> float | None:
    return None if time is None else time.timestamp()


class ReaderBase:
    def __init__(self, reader: _native.Reader) -> None:
        self._reader = reader

    @property
    def cursor(self) -> str:
        """The place after the last event that was given. Store it in one transaction with that event."""
        return self._reader.cursor()

    @property
    def unreached(self) -> list[int]:
        """The shards whose leaders did not answer when last asked. Their latest events may be missing."""
        return self._reader.unreached()

    @property
    def ready(self) -> bool:
        """Whether the next event has come already. When it has not is a good time to commit a batch."""
        return self._reader.is_ready()
