"""Records the failures of the code that serves an endpoint, whose machine must then be stopped.

A gateway leaves only when its program says so, and a drop says nothing. An exception that is recorded here, before
or after, overrules that word for good. The native half adds the exit status.
"""

from __future__ import annotations

import asyncio
import concurrent.futures
import sys
import threading
import traceback
import weakref
from collections.abc import Callable
from typing import Any, TypeAlias

from . import _native
from ._errors import Closed

Job: TypeAlias = "asyncio.Future[Any] | concurrent.futures.Future[Any]"

# Other code ends a generator or a task with these, whether that has failed or not.
_INTERRUPTIONS = (GeneratorExit, asyncio.CancelledError)

# The latest for each endpoint, also after it has left.
_gateways: set[Gateway] = set()
_watched_jobs: weakref.WeakSet[Job] = weakref.WeakSet()
_hooks: list[object] = []


class Gateway:
    """What is known of the code that serves one attachment."""

    def __init__(self, connection: _native.Connection, name: str, service: _native.Service) -> None:
        self.connection, self.name, self.service = connection, name, service
        self.users: weakref.WeakSet[threading.Thread | Job] = weakref.WeakSet()
        _gateways.difference_update([it for it in _gateways.copy() if it.service.is_for_same(service)])
        _gateways.add(self)

    def note(self, raised: BaseException | None) -> None:
        if _is_failure(raised) and not (isinstance(raised, Closed) and self.connection.is_closed()):
            self.service.fail()

    def note_end(self, cause: BaseException | None) -> bool:
        """True if it stays attached, since clean-up during an interruption is not its program's word."""
        self.note(cause)
        return isinstance(cause, _INTERRUPTIONS) and self.service.stay()

    def note_use(self, task: Job | None = None) -> None:
        """The caller has attached, or is handed a signal. So the gateway fails if its task or its pool's job does."""
        if (thread := threading.current_thread()) not in self.users:
            self.users.add(thread)
            _watch_process()
        for job in task, None if thread is threading.main_thread() else _pool_job():
            if job is not None and job not in self.users:
                self.users.add(job)
                if job not in _watched_jobs:
                    _watched_jobs.add(job)
                    job.add_done_callback(_handle_done)

    def handle_drop(self, raised: BaseException | None) -> None:
        self.note(raised)
        self.note(sys.exc_info()[1])


class EndpointBase:
    def __init__(self, connection: _native.Connection, name: str, endpoint: _native.Endpoint) -> None:
        self._gateway = Gateway(connection, name, endpoint.service())
        self._on_drop = _native.OnDrop(self._gateway.handle_drop)
        self._endpoint = endpoint
        self._gateway.note_use(current_task())

    def leave(self) -> None:
        """Gives the endpoint up, without waiting to be heard. `next` then gives `Silence`, and raises `Detached`."""
        if not self._gateway.note_end(sys.exc_info()[1]):
            self._gateway.service.leave()


def current_task() -> Job | None:
    return asyncio.current_task() if asyncio._get_running_loop() else None


def note_closing(connection: _native.Connection, cause: BaseException | None) -> bool:
    """`cause` is the exception during which the connection is closed. True if a gateway stays attached through it."""
    staying = [it for it in _gateways.copy() if it.connection is connection and it.note_end(cause)]
    return bool(staying)


def note_uncaught(raised: BaseException | None) -> None:
    """Any thread or worker's job may be what drives a machine, though another takes the signals."""
    gateways = _gateways.copy()
    own = {it for it in gateways if threading.current_thread() in it.users}
    # Closing one client ends its reader so, which says nothing of other clients' gateways.
    is_dismissed = isinstance(raised, Closed) and any(it.connection.is_closed() for it in own)
    for gateway in own if is_dismissed else gateways:
        gateway.note(raised)
    _native.retractions().block()


def _is_failure(raised: BaseException | None) -> bool:
    if isinstance(raised, SystemExit):
        status = 0 if raised.code is None else raised.code
        return not (isinstance(status, int) and _native.is_orderly(status))
    if isinstance(raised, _INTERRUPTIONS):
        return _is_failure(raised.__context__)
    return raised is not None and not isinstance(raised, KeyboardInterrupt)


def _exception_of(user: object) -> BaseException | None:
    """Calling `exception()` would keep asyncio from logging one that the program never looks at."""
    return getattr(user, "_exception", None)


def _handle_done(job: Job) -> None:
    for gateway in _gateways.copy():
        if job in gateway.users:
            gateway.note(_exception_of(job))


def _pool_job() -> Job | None:
    """A thread pool keeps a job's exception in its future, and tells no hook."""
    for frame, _ in traceback.walk_stack(sys._getframe()):
        if frame.f_code.co_name == "run" and frame.f_globals.get("__name__") == "concurrent.futures.thread":
            job: Job | None = getattr(frame.f_locals["self"], "future", None)
            if job is not None:
                return job
    return None


def _note_result(job: object, _index: int, result: tuple[bool, Any]) -> None:
    """A `ThreadPool` does not tell which of its threads ran a job, so each of them counts."""
    is_success, raised = result
    if not is_success:
        workers = list(getattr(getattr(job, "_pool", None), "_pool", ()))
        for gateway in _gateways.copy():
            if any(it in gateway.users for it in workers):
                gateway.note(raised)


def _watch_process() -> None:
    """Listens where the standard library is handed the exception of a program, a thread or a worker's job."""
    _hook(
        sys,
        "excepthook",
        lambda _type, raised, _traceback: None if hasattr(sys, "ps1") else note_uncaught(raised),
    )
    _hook(threading, "excepthook", lambda failure: note_uncaught(failure.exc_value))
    if pools := sys.modules.get("concurrent.futures.process"):
        _hook(pools._ExceptionWithTraceback, "__init__", lambda _, raised, _traceback: note_uncaught(raised))
    if pools := sys.modules.get("multiprocessing.pool"):
        _hook(pools.ExceptionWithTraceback, "__init__", lambda _, raised, _traceback: note_uncaught(raised))
        _hook(pools.ApplyResult, "_set", _note_result)


def _hook(owner: object, name: str, note: Callable[..., object]) -> None:
    report = getattr(owner, name)

    def hook(*arguments: object) -> None:
        try:
            note(*arguments)
        finally:
            report(*arguments)

    if report not in _hooks:
        _hooks.append(hook)
        setattr(owner, name, hook)
