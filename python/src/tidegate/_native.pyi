from os import PathLike
from types import GenericAlias
from typing import Any, Generic, Literal, NoReturn, Self, TypeAlias, TypeVar, final

__all__ = [
    "Bell",
    "Command",
    "Connection",
    "Endpoint",
    "Reader",
    "Report",
    "Sender",
    "Terms",
    "Ticket",
    "Wait",
    "connect",
    "encode",
]

_T = TypeVar("_T")
_Priority: TypeAlias = Literal["safety", "control", "normal", "bulk"]

@final
class Terms:
    """When and how urgently to deliver. All times run from the send, less `backdate_ms`.

    Priority decides who is refused under overload. The message is delivered no later than `within_ms`
    and no earlier than `release_ms`, or not at all.
    """

    def __new__(
        cls, priority: _Priority, *, within_ms: float, release_ms: float = 0.0, backdate_ms: float = 0.0
    ) -> Self: ...

@final
class Report:
    """What became of one message, or of a whole group."""

    @property
    def delivered(self) -> bool:
        """Whether its turn ran inside its window, and counts."""

    @property
    def to(self) -> str:
        """The recipient. For a group that failed, the member that caused it, if one did."""

    @property
    def outcome(self) -> Literal["accepted", "delivered", "refused", "missed", "unconfirmed"]:
        """`unconfirmed` is not a failure: the message ran in time or not at all."""

    @property
    def final(self) -> bool:
        """Whether no further report follows."""

    @property
    def reason(self) -> str | None:
        """Why it was refused or missed, such as `overloaded` or `constraint`."""

    @property
    def detail(self) -> str | None:
        """The reason in words."""

    @property
    def retry_after_ms(self) -> float | None:
        """When to try again after `overloaded`."""

    @property
    def age_ms(self) -> tuple[float, float] | None:
        """The least and the most time from a delivered message's turn to this report's arrival."""

    def __bool__(self) -> NoReturn: ...

@final
class Command:
    """What an actor sent to an endpoint, or in reply to a client."""

    @property
    def sender(self) -> str:
        """The actor's name."""

    @property
    def kind(self) -> str: ...
    @property
    def priority(self) -> _Priority: ...
    @property
    def json(self) -> str:
        """The message as JSON text."""

    @property
    def message(self) -> Any:  # noqa: ANN401
        """The message as `json.loads` reads it. `None` for a kind without fields."""

    def time_left_ms(self) -> float:
        """How long it may still be acted on. Zero once it has expired: check just before acting."""

@final
class Wait(Generic[_T]):
    def block(self, timeout_ms: float | None = None) -> _T: ...
    def poll(self, bell: Bell | None = None, token: int = 0) -> _T | None: ...
    def cancel(self) -> None: ...
    def __class_getitem__(cls, key: object) -> GenericAlias: ...

@final
class Bell:
    def fileno(self) -> int: ...
    def take(self) -> list[int]: ...

@final
class Ticket:
    def acceptances(self) -> Wait[list[Report]]: ...
    def outcomes(self) -> Wait[list[Report]]: ...
    def settled(self) -> Wait[list[Report]]: ...
    def not_braked(self) -> Wait[list[str]]: ...

@final
class Sender:
    def send(self, to: str, kind: str, message: object, terms: Terms, id: str | None) -> Ticket: ...
    def broadcast(self, set: str, kind: str, message: object, terms: Terms) -> Ticket: ...
    def send_group(self, members: list[tuple[str, str, object]], terms: Terms, ordered: bool) -> Ticket: ...
    def ask(self, to: str, kind: str, message: object, terms: Terms, id: str | None) -> Wait[Command]: ...
    def next_reply(self) -> Wait[Command]: ...

@final
class Endpoint:
    def next(self) -> Wait[Command | tuple[str, float | None, Command | None]]: ...
    def leave(self) -> None: ...

@final
class Reader:
    def next(self) -> Wait[str]: ...
    def cursor(self) -> str: ...
    def unreached(self) -> list[int]: ...
    def is_ready(self) -> bool: ...

@final
class Connection:
    def new_sender(self) -> Sender: ...
    def nodes_connected(self) -> int: ...
    def members(self, set: str) -> list[str]: ...
    def attach(self, name: str, silence_after_ms: float | None) -> Wait[Endpoint]: ...
    def inspect(self, actor: str) -> Wait[str]: ...
    def stops(self) -> Wait[str]: ...
    def history(
        self, filter: tuple[str | None, float | None, float | None], cursor: str, follow: bool
    ) -> Reader: ...
    def subscribe(
        self,
        topics: list[str],
        filter: tuple[str | None, float | None],
        cursor: str,
        latest: bool,
        follow: bool,
    ) -> Reader: ...
    def flush(self) -> Wait[Literal[True]]: ...
    def close(self) -> Wait[Literal[True]]: ...
    def abandon(self) -> None: ...

def connect(cluster: str | PathLike[str], key: str | PathLike[str], wait: bool) -> Wait[Connection]: ...
def encode(message: object) -> str: ...
