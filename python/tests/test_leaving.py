"""A gateway that ends in good order must not count as crashed, which would cost its machine a resume."""

import signal
import subprocess
import sys

import pytest
from local_cluster import Site, read_line

DAEMON = """
import threading, tidegate
hoist = tidegate.connect("cluster.toml", "keys/operator.key").attach("hoist/0")
threading.Thread(target=lambda: list(hoist), daemon=True).start()
"""
WORKER = """
import multiprocessing, tidegate
class Gateway(multiprocessing.get_context("fork").Process):
    def run(self):
        self.hoist = tidegate.connect("cluster.toml", "keys/operator.key").attach("hoist/0")
worker = Gateway()
worker.start()
worker.join()
"""


def has_left(site: Site) -> bool:
    return any("left hoist/0" in site.run("history").stdout for _ in range(50))


@pytest.mark.parametrize("program", [DAEMON, WORKER], ids=["daemon", "worker"])
def test_a_gateway_that_still_holds_its_endpoint_leaves_at_exit(idle_site: Site, program: str) -> None:
    with idle_site.up():
        command = [sys.executable, "-c", program]
        ended = subprocess.run(command, cwd=idle_site.directory, capture_output=True, text=True, check=True)
        assert ended.stderr == ""
        assert has_left(idle_site)


@pytest.mark.parametrize("ending", [signal.SIGINT, signal.SIGTERM])
def test_watch_leaves_at_a_signal(idle_site: Site, ending: signal.Signals) -> None:
    options = ["--as", "hoist/0", "--key", str(idle_site.key())]
    with idle_site.up(), idle_site.spawn(idle_site.binary, "watch", *options) as watch:
        assert "attached" in read_line(watch)
        watch.send_signal(ending)
        assert watch.wait() == -ending
        assert has_left(idle_site)


PLAIN = DAEMON.partition("threading.Thread")[0]


@pytest.mark.parametrize(
    "program",
    [DAEMON + "1 / 0", PLAIN + "1 / 0", WORKER.replace('"hoist/0")', '"hoist/0"); 1 / 0')],
    ids=["daemon", "plain", "worker"],
)
def test_a_gateway_that_dies_of_an_exception_does_not_leave(idle_site: Site, program: str) -> None:
    with idle_site.up():
        command = [sys.executable, "-c", program]
        ended = subprocess.run(command, cwd=idle_site.directory, capture_output=True, text=True, check=False)
        assert "ZeroDivisionError" in ended.stderr
        assert not has_left(idle_site)
