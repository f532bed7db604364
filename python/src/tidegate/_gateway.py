"""Tells a gateway that ends in good order from one that has crashed, whose machine must be stopped.

Python drops an endpoint, and runs `with` and `finally`, in either case. So none of those is enough to leave.
"""

from __future__ import annotations

import asyncio
import concurrent.futures
import dis
import inspect
import sys
import threading
import traceback
import weakref
from types import FrameType
from typing import Any, TypeAlias

from . import _native
from ._errors import Closed

_Job: TypeAlias = "asyncio.Future[Any] | concurrent.futures.Future[Any]"

_NO_FAILURES = (
    KeyboardInterrupt,
    GeneratorExit,
    StopIteration,
    StopAsyncIteration,
    Closed,
)
# Other code ends a generator or a task with these, whether that has failed or not.
_INTERRUPTIONS = (GeneratorExit, asyncio.CancelledError)
_PROCESS_POOLS = ("multiprocessing.pool", "concurrent.futures.process")

_gateways: set[Gateway] = set()
# The program has closed these, but their gateways stay attached until the exit status is known.
_undecided: set[_native.Connection] = set()
_watched_jobs: weakref.WeakSet[_Job] = weakref.WeakSet()
_thread_hook: object = None


class Gateway:
    """What is known of the code that serves one attachment."""

    def __init__(self, connection: _native.Connection, name: str, endpoint: _native.Endpoint) -> None:
        self.connection, self.name, self.endpoint = connection, name, endpoint
        self.has_failed = False
        # It has asked for a further signal, so it has dealt with the last.
        self.is_waiting = False
        # A generator or a cancelled task had it last, so its drop does not show how the machine's driver ended.
        self.is_relayed = False
        self.users: weakref.WeakSet[threading.Thread | _Job] = weakref.WeakSet()
        for earlier in connection, *_undecided:
            for replaced in [it for it in _of(earlier) if it.name == name]:
                # It is still attached only if it is another cluster's.
                replaced.set_failed(True)
                _gateways.discard(replaced)
            if earlier is not connection and not _of(earlier):
                _undecided.discard(earlier)
                earlier.disconnect_later()
        _gateways.add(self)

    def set_failed(self, has_failed: bool) -> None:
        if has_failed != self.has_failed:
            self.has_failed = has_failed
            self.endpoint.set_failed(has_failed)

    def note_use(self, task: _Job | None = None) -> None:
        """It fails if this thread, task or pool's job does, unless another then goes on with it."""
        self.set_failed(False)
        self.is_relayed = _is_called_by_generator()
        if (thread := threading.current_thread()) not in self.users:
            self.users.add(thread)
            _watch_threads()
            self._watch(_pool_job())
        self._watch(task)

    def _watch(self, job: _Job | None) -> None:
        if job is not None and job not in self.users:
            self.users.add(job)
            if job not in _watched_jobs:
                _watched_jobs.add(job)
                job.add_done_callback(_handle_done)

    def handle_drop(self, raised: BaseException | None) -> None:
        """The attachment ends once this object is forgotten."""
        dropper = sys._getframe().f_back
        if _is_failure(raised) or _is_failure(sys.exc_info()[1]) or _is_freeing_failed_job(dropper):
            self.set_failed(True)
        # Nothing says which exception that was. So `close()` or the exit status decides.
        is_in_doubt = _is_process_ending(dropper) or (_is_ending_handler(dropper) and not self.is_waiting)
        is_in_doubt |= self.is_relayed or isinstance(raised, _INTERRUPTIONS)
        if self.has_failed or not is_in_doubt:
            _gateways.discard(self)


class EndpointBase:
    def __init__(self, gateway: Gateway, task: _Job | None = None) -> None:
        self._gateway = gateway
        self._on_drop = _native.OnDrop(gateway.handle_drop)
        gateway.note_use(task)


def note_closing(connection: _native.Connection, cause: BaseException | None) -> None:
    """`cause` is the exception during which the connection is closed."""
    for gateway in _of(connection):
        if _is_failure(cause):
            gateway.set_failed(True)


def defer_leaving(connection: _native.Connection, cause: BaseException | None) -> bool:
    """If only the exit status can tell how its gateways have ended, ends just its waits, and says so."""
    main = threading.main_thread()
    is_exiting = threading.current_thread() is main and not main.is_alive()
    if (is_exiting or isinstance(cause, _INTERRUPTIONS)) and any(not it.has_failed for it in _of(connection)):
        _undecided.add(connection)
        connection.abandon()
    return connection in _undecided


def note_closed(connection: _native.Connection) -> None:
    _gateways.difference_update(_of(connection))


def _of(connection: _native.Connection) -> list[Gateway]:
    return [it for it in _gateways.copy() if it.connection is connection]


def _is_failure(raised: BaseException | None) -> bool:
    if isinstance(raised, SystemExit):
        status = 0 if raised.code is None else raised.code
        return not (isinstance(status, int) and _native.is_orderly(status))
    # `asyncio.run` cancels the other tasks when the main one fails.
    if isinstance(raised, asyncio.CancelledError):
        return _is_failure(raised.__context__)
    return raised is not None and not isinstance(raised, _NO_FAILURES)


def _note_end(user: threading.Thread | _Job | None, raised: BaseException | None) -> None:
    if _is_failure(raised):
        for gateway in _gateways.copy():
            if user in gateway.users:
                gateway.set_failed(True)


def _handle_done(job: _Job) -> None:
    # Calling `exception()` would keep asyncio from logging one that the program never looks at.
    _note_end(job, getattr(job, "_exception", None))
    for gateway in _gateways.copy() if job.cancelled() else ():
        gateway.is_relayed |= job in gateway.users


def _is_called_by_generator() -> bool:
    frame = sys._getframe()
    while frame.f_back is not None and frame.f_globals.get("__name__", "").startswith("tidegate."):
        frame = frame.f_back
    return bool(frame.f_code.co_flags & (inspect.CO_GENERATOR | inspect.CO_ASYNC_GENERATOR))


def _watch_threads() -> None:
    global _thread_hook
    report = threading.excepthook

    def hook(failure: threading.ExceptHookArgs) -> None:
        _note_end(failure.thread, failure.exc_value)
        report(failure)

    if report is not _thread_hook:
        threading.excepthook = _thread_hook = hook


def _pool_job() -> _Job | None:
    """A thread pool keeps a job's exception in its future, and tells no hook."""
    for frame, _ in traceback.walk_stack(sys._getframe()):
        if _place(frame) == ("concurrent.futures.thread", "run"):
            job: _Job | None = getattr(frame.f_locals["self"], "future", None)
            if job is not None:
                return job
    return None


def _place(frame: FrameType) -> tuple[str | None, str]:
    return frame.f_globals.get("__name__"), frame.f_code.co_name


def _last_steps(frame: FrameType) -> list[str]:
    """The names of the instruction that the frame is at, and of the two before it."""
    return [dis.opname[it] for it in frame.f_code.co_code[max(frame.f_lasti - 4, 0) : frame.f_lasti + 1 : 2]]


def _is_ending_handler(frame: FrameType | None) -> bool:
    """The end of an `except` block frees the traceback, and with it the variables of the functions that died."""
    return frame is not None and "POP_EXCEPT" in _last_steps(frame)


def _is_freeing_failed_job(frame: FrameType | None) -> bool:
    """A job that returns frees its variables during the pool's call. Only a traceback keeps them longer."""
    return (
        frame is not None
        and _place(frame)[0] in _PROCESS_POOLS
        and _last_steps(frame)[-1].startswith(("STORE_", "DELETE_", "POP_EXCEPT"))
    )


def _is_process_ending(frame: FrameType | None) -> bool:
    if frame is None:
        return threading.get_ident() == threading.main_thread().ident
    return _place(frame) == ("multiprocessing.process", "_bootstrap")
