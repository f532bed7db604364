"""Ways to drive the starter quay that hold however slow the machine is.

A crane gives its commands 20 to 100 ms, so a test repeats the cause of a command until one arrives.
"""

import threading
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress

import tidegate
from tidegate import Terms

PATIENT = Terms("control", within_ms=20_000)
SAFETY = Terms("safety", within_ms=20_000)


def bring(container: str) -> dict[str, str]:
    return {"container": container, "crane": "crane/0"}


def container_of(client: tidegate.Client, actor: str) -> object:
    return client.ask(actor, "where", None, PATIENT).message["container"]


@contextmanager
def repeating(action: Callable[[], object]) -> Iterator[None]:
    done = threading.Event()

    def repeat() -> None:
        while not done.wait(0.02):
            action()

    thread = threading.Thread(target=repeat)
    thread.start()
    try:
        yield
    finally:
        done.set()
        thread.join()


@contextmanager
def driven(client: tidegate.Client, carriers: int) -> Iterator[None]:
    """Gives the first carriers gateways, without which a group that moves them fails."""
    drives = [client.attach(f"drive/{n}") for n in range(carriers)]
    for drive in drives:
        drive.next()

    def take_signals() -> None:
        for drive in drives:
            with suppress(TimeoutError):
                drive.next(timeout_ms=1)

    with repeating(take_signals):
        yield
