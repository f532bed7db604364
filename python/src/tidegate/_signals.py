"""What an endpoint is told, commands aside."""

from __future__ import annotations

from dataclasses import dataclass

from ._native import Command


@dataclass(frozen=True)
class Silence:
    """No command holds, so the machine must brake. By itself: none has come for `silence_after_ms`.

    `Trip` and `GoSafe` are kinds of it, so that a gateway that brakes on this brakes on them all.
    """


@dataclass(frozen=True)
class Trip(Silence):
    """A declared stop, ahead of its turn. No ordinary command follows until the actor's latch has it too."""

    age_ms: float | None
    """The most that can have passed since it was sent, if that is known."""


@dataclass(frozen=True)
class GoSafe(Silence):
    """A safety command could not be handed over as it was, or the attachment has just begun."""

    stands_for: Command | None
    """The latest such command. It has expired, and is only information."""


def signal_of(heard: Command | tuple[str, float | None, Command | None]) -> Command | Silence:
    if isinstance(heard, Command):
        return heard
    name, age_ms, command = heard
    return {"trip": Trip(age_ms), "go_safe": GoSafe(command), "silence": Silence()}[name]
