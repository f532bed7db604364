"""Records the failures of the code that serves an endpoint, whose machine must then be stopped.

Nothing here decides that a gateway has ended well. A drop or a close leaves at once, and a failure that is recorded
at any time, before or after, makes a crash of it for good. The native half adds the exit status.
"""

from __future__ import annotations

import asyncio
import concurrent.futures
import dis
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
        # Its end may have come of an exception that the program went on to catch.
        self.is_in_doubt = False
        self.users: weakref.WeakSet[threading.Thread | Job] = weakref.WeakSet()
        _gateways.difference_update([it for it in _gateways.copy() if it.service.is_for_same(service)])
        _gateways.add(self)

    def note(self, raised: BaseException | None) -> None:
        if _is_failure(raised) and not (isinstance(raised, Closed) and self.connection.is_closed()):
            self.service.fail()

    def note_end(self, cause: BaseException | None) -> None:
        self.note(cause)
        self.is_in_doubt |= isinstance(cause, _INTERRUPTIONS)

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
        self.note_end(raised)
        self.note_end(sys.exc_info()[1])
        # The end of an `except` block frees the traceback, and with it the variables of the functions that died.
        if (frame := sys._getframe().f_back) is not None:
            steps = frame.f_code.co_code[max(frame.f_lasti - 4, 0) : frame.f_lasti + 1 : 2]
            self.is_in_doubt |= dis.opmap["POP_EXCEPT"] in steps


class EndpointBase:
    def __init__(self, connection: _native.Connection, name: str, endpoint: _native.Endpoint) -> None:
        self._gateway = Gateway(connection, name, endpoint.service())
        # Attributes are dropped in this order, so a failure is recorded before the endpoint is given up.
        self._on_drop = _native.OnDrop(self._gateway.handle_drop)
        self._endpoint = endpoint
        self._gateway.note_use(current_task())


def current_task() -> Job | None:
    return asyncio.current_task() if asyncio._get_running_loop() else None


def note_attaching(connection: _native.Connection, name: str) -> None:
    """A program that starts again with a new client, after an end that was in doubt, has crashed."""
    for earlier in _gateways.copy():
        if earlier.name == name:
            # Whoever awaits a job may run before its other callbacks.
            for user in earlier.users.copy():
                earlier.note(_exception_of(user))
            if earlier.is_in_doubt and earlier.connection is not connection:
                earlier.service.fail()


def note_closing(connection: _native.Connection, cause: BaseException | None) -> None:
    """`cause` is the exception during which the connection is closed."""
    for gateway in _gateways.copy():
        if gateway.connection is connection:
            gateway.note_end(cause)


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


def _watch_process() -> None:
    """Listens where the standard library is handed the exception of a program, a thread or a worker's job."""
    _hook(sys, "excepthook", lambda _type, raised, _traceback: None if hasattr(sys, "ps1") else raised)
    _hook(threading, "excepthook", lambda failure: failure.exc_value)
    if pools := sys.modules.get("concurrent.futures.process"):
        _hook(pools._ExceptionWithTraceback, "__init__", lambda _, raised, _traceback: raised)
    if pools := sys.modules.get("multiprocessing.pool"):
        _hook(pools.ExceptionWithTraceback, "__init__", lambda _, raised, _traceback: raised)
        # Its pool of threads wraps no exception.
        _hook(pools.ApplyResult, "_set", lambda _, _index, result: None if result[0] else result[1])


def _hook(owner: object, name: str, exception_in: Callable[..., BaseException | None]) -> None:
    report = getattr(owner, name)

    def hook(*arguments: object) -> None:
        try:
            note_uncaught(exception_in(*arguments))
        finally:
            report(*arguments)

    if report not in _hooks:
        _hooks.append(hook)
        setattr(owner, name, hook)
