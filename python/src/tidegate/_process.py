"""What becomes of connections when the process ends or forks."""

import atexit
import os
import sys
import threading
from pathlib import Path
from typing import NoReturn, TypeAlias

from . import _native
from ._errors import Closed, ConnectError
from ._gateway import note_uncaught

FilePath: TypeAlias = str | os.PathLike[str]

connections: set[_native.Connection] = set()
# The native half's timer thread is started once, and a fork does not copy it.
_timers_process: int | None = None
# Linux's PF_FORKNOEXEC.
_FORKED_FLAG = 0x40
_exit_at_once = os._exit


def start_connecting(cluster: FilePath, key: FilePath) -> _native.Wait[_native.Connection]:
    global _timers_process
    if _timers_process not in (None, os.getpid()):
        raise ConnectError(
            "this process was forked from one that had connected; fork first, or start processes with 'spawn'"
        )
    _timers_process = os.getpid()
    os._exit = _close_and_exit if _is_worker() else _finish_and_exit
    return _native.connect(cluster, key)


def set_aside(connection: _native.Connection) -> None:
    """Closes it to the program. Its gateways keep it for as long as they stay attached."""
    connections.discard(connection)
    connection.end_waits()


@atexit.register
def _close_all() -> None:
    """Else a script that sends and ends would lose its messages, and a gateway would count as crashed."""
    uncaught = None if hasattr(sys, "ps1") else getattr(sys, "last_value", None)
    note_uncaught(sys.exc_info()[1] or uncaught)
    report = threading.excepthook
    # A daemon thread that still waits was about to be ended in silence.
    threading.excepthook = lambda failure: None if isinstance(failure.exc_value, Closed) else report(failure)
    try:
        for connection in list(connections):
            connection.flush().block()
    finally:
        for closing in [it.close() for it in list(connections) if it.is_closed()]:
            closing.block()
        _native.begin_exit(list(connections))
        # After Ctrl-C the interpreter ends by that signal, with no status. `Closed` is how `close` ends a wait.
        if isinstance(uncaught, KeyboardInterrupt | Closed):
            _native.finish_exit(0)


def _is_worker() -> bool:
    """Only the kernel knows of a fork from before this package was imported.

    Where it cannot be asked, any process may be a worker.
    """
    try:
        after_name = Path("/proc/self/stat").read_bytes().rpartition(b")")[2].split()
    except OSError:
        return True
    return bool(int(after_name[6]) & _FORKED_FLAG)


def _close_and_exit(status: int) -> NoReturn:
    """A forked worker ends with `os._exit` even when all went well, and that runs no exit handler."""
    try:
        _close_all()
    finally:
        _finish_and_exit(status)


def _finish_and_exit(status: int) -> NoReturn:
    try:
        _native.finish_exit(status)
    finally:
        _exit_at_once(status)


def _abandon_all() -> None:
    while connections:
        connections.pop().abandon()


os.register_at_fork(after_in_child=_abandon_all)
