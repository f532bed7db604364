"""A failure takes a gateway's leave back, also while nodes are away."""

import os
import signal
import sys
import time
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

from local_cluster import Site, read_line, write_line
from test_leaving import is_successor_stopped

LEAVES_AND_FAILS = """
import os, resource, sys, tidegate
with tidegate.connect("cluster.toml", "keys/operator.key") as client:
    endpoints = [client.attach(name) for name in sys.argv[1:]]
    files = len(os.listdir("/proc/self/fd")) + 4
resource.setrlimit(resource.RLIMIT_NOFILE, (files, files))
print("left", flush=True)
input()
sys.exit(1)
"""


def children(pid: int) -> list[int]:
    found = []
    for stat in Path("/proc").glob("[0-9]*"):
        try:
            if int((stat / "stat").read_text().rpartition(")")[2].split()[1]) == pid:
                found.append(int(stat.name))
        except OSError:
            continue
    return found


@contextmanager
def paused(count: int) -> Iterator[None]:
    nodes = [node for up in children(os.getpid()) for node in children(up)]
    assert len(nodes) == 3
    try:
        for node in nodes[:count]:
            os.kill(node, signal.SIGSTOP)
        yield
    finally:
        for node in nodes:
            os.kill(node, signal.SIGCONT)


def test_the_files_of_one_connection_are_enough_for_all_its_endpoints(site: Site) -> None:
    names = [*(f"drive/{n}" for n in range(6)), "hoist/1", "hoist/0"]
    with site.spawn(sys.executable, "-c", LEAVES_AND_FAILS, *names) as gateway:
        assert read_line(gateway) == "left\n"
        with paused(1):
            write_line(gateway, "")
            assert gateway.wait(30) == 1
    assert is_successor_stopped(site, 20)


def test_a_crash_is_reported_through_a_short_loss_of_the_quorum(site: Site) -> None:
    with site.spawn(sys.executable, "-c", LEAVES_AND_FAILS, "hoist/0") as gateway:
        assert read_line(gateway) == "left\n"
        with paused(2):
            write_line(gateway, "")
            time.sleep(2.5)
            assert gateway.poll() is None
        assert gateway.wait(30) == 1
    assert is_successor_stopped(site, 20)
