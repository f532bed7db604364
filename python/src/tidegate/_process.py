"""What becomes of connections when the process ends or forks."""

import atexit
import os
import threading
from pathlib import Path
from typing import NoReturn, TypeAlias

from . import _native
from ._errors import Closed, ConnectError

FilePath: TypeAlias = str | os.PathLike[str]

connections: set[_native.Connection] = set()
# The native half's timer thread is started once, and a fork does not copy it.
_timers_process: int | None = None
# Linux's PF_FORKNOEXEC.
_FORKED_FLAG = 0x40
_exit_at_once = os._exit


def start_connecting(cluster: FilePath, key: FilePath, wait: bool) -> _native.Wait[_native.Connection]:
    global _timers_process
    if _timers_process not in (None, os.getpid()):
        raise ConnectError(
            "this process was forked from one that had connected; fork first, or start processes with 'spawn'"
        )
    _timers_process = os.getpid()
    if _is_worker():
        os._exit = _close_and_exit
    return _native.connect(cluster, key, wait)


@atexit.register
def _close_all() -> None:
    """Else a script that sends and ends would lose its messages, and a gateway's leave might not be heard."""
    report = threading.excepthook
    # A daemon thread that still waits was about to be ended in silence.
    threading.excepthook = lambda failure: None if isinstance(failure.exc_value, Closed) else report(failure)
    try:
        for connection in list(connections):
            connection.flush().block()
    finally:
        for closing in [it.close() for it in list(connections)]:
            closing.block()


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
        _exit_at_once(status)


def _abandon_all() -> None:
    while connections:
        connections.pop().abandon()


os.register_at_fork(after_in_child=_abandon_all)
