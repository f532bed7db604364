"""Calls the C library, for `interfaces.py`. A call through ctypes adds about a microsecond."""

import json
import time
from collections.abc import Iterable
from ctypes import (
    CDLL,
    POINTER,
    Structure,
    byref,
    c_bool,
    c_char_p,
    c_int,
    c_int64,
    c_size_t,
    c_uint32,
    c_uint64,
)
from itertools import starmap
from pathlib import Path
from typing import Any

LIBRARY = Path(__file__).resolve().parents[2] / "target/release/libtidegate_c.so"
# As in tidegate.h.
SAFETY, NORMAL, ATOMIC, UNTIL_OUTCOME, DELIVERED, FOREVER = 1, 3, 1, 2, 4, c_int64(-1)

Send = list[tuple[str, str, Any]]


class Terms(Structure):
    _fields_ = (
        ("priority", c_uint32),
        ("within_us", c_int64),
        ("release_us", c_int64),
        ("backdate_us", c_int64),
    )


class Member(Structure):
    _fields_ = (("to", c_char_p), ("kind", c_char_p), ("json", c_char_p))


class Signal(Structure):
    _fields_ = (
        ("type", c_int),
        ("is_safety", c_bool),
        ("sender", c_char_p),
        ("kind", c_char_p),
        ("json", c_char_p),
        ("expires_us", c_int64),
        ("age_us", c_int64),
    )


def time_stops(files: tuple[str, str], count: int, gap_ms: int) -> list[float]:
    """The seconds from each call until the endpoint holds the command."""
    library, client, brake, signal, seconds = CDLL(str(LIBRARY)), c_uint64(), c_uint64(), Signal(), []
    assert library.tidegate_connect(*(it.encode() for it in files), byref(client)) == 0
    assert library.tidegate_attach(client, b"brake/0", FOREVER, FOREVER, byref(brake)) == 0
    # The first signal is "go safe".
    assert library.tidegate_next(brake, FOREVER, byref(signal)) == 0
    for _ in range(count):
        time.sleep(gap_ms / 1e3)
        start = time.perf_counter()
        assert library.tidegate_send(client, b"machine/0", b"stop", None, Terms(SAFETY, 1_000_000), None) == 0
        assert library.tidegate_next(brake, FOREVER, byref(signal)) == 0
        seconds.append(time.perf_counter() - start)
        assert signal.kind == b"stop"
    library.tidegate_close(client, c_int64(1_000_000))
    return seconds


def time_sends(
    files: tuple[str, str], sends: Iterable[tuple[str | None, Send]], within_ms: int
) -> list[float]:
    """The seconds from each call to its outcome. A send of several messages is an atomic group."""
    library, client, ticket = CDLL(str(LIBRARY)), c_uint64(), c_uint64()
    terms, outcome, count, seconds = Terms(NORMAL, within_ms * 1_000), POINTER(c_int)(), c_size_t(), []
    assert library.tidegate_connect(*(it.encode() for it in files), byref(client)) == 0
    for send_id, send in sends:
        texts = [(to.encode(), kind.encode(), json.dumps(message).encode()) for to, kind, message in send]
        members, start = (Member * len(texts))(*starmap(Member, texts)), time.perf_counter()
        if send_id is not None:
            status = library.tidegate_send_with_id(client, send_id.encode(), *texts[0], terms, byref(ticket))
        elif len(texts) == 1:
            status = library.tidegate_send(client, *texts[0], terms, byref(ticket))
        else:
            size = c_size_t(len(texts))
            status = library.tidegate_send_group(client, ATOMIC, members, size, terms, byref(ticket))
        assert (
            status == library.tidegate_wait(ticket, UNTIL_OUTCOME, FOREVER, byref(outcome), byref(count)) == 0
        )
        seconds.append(time.perf_counter() - start)
        assert outcome[0] == DELIVERED
        library.tidegate_release(ticket)
    library.tidegate_close(client, c_int64(1_000_000))
    return seconds
