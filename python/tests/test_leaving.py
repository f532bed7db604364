"""A gateway that ends in good order must not count as crashed, which would cost its machine a resume."""

import os
import signal
import subprocess
import sys
import time
from contextlib import suppress

import pytest
from local_cluster import Site, read_line

import tidegate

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


SHAPES_HEAD = """
import asyncio, concurrent.futures as futures, multiprocessing, os, sys, threading, time, tidegate, tidegate.aio
FILES = "cluster.toml", "keys/operator.key"
connect = lambda: tidegate.connect(*FILES)
def obey():
    print("obeying", flush=True)
    exec(sys.argv[1])
def take(hoist):
    hoist.next()
    obey()
def serve():
    hoist = connect().attach("hoist/0")
    take(hoist)
async def serve_async():
    hoist = await (await tidegate.aio.connect(*FILES)).attach("hoist/0")
    await hoist.next()
    obey()
def relay(client):
    hoist = client.attach("hoist/0")
    yield from hoist
def connect_and_relay():
    with connect() as client:
        yield from client.attach("hoist/0")
async def relay_to_driver():
    async def read():
        hoist = await (await tidegate.aio.connect(*FILES)).attach("hoist/0")
        async for signal in hoist:
            signals.put_nowait(signal)
    signals, reader = asyncio.Queue(), asyncio.create_task(read())
    await signals.get()
    reader.cancel()
    del reader
    await asyncio.sleep(0.1)
    obey()
def run(worker):
    worker.start()
    worker.join()
if __name__ == "__main__":
"""
SHAPES = {
    "loop": "for _ in connect().attach('hoist/0'): obey(); break",
    "function": "serve()",
    "global": "hoist = connect().attach('hoist/0'); take(hoist)",
    "with": "with connect() as client: hoist = client.attach('hoist/0'); take(hoist)",
    "finally": "client = connect(); hoist = client.attach('hoist/0')\n try: take(hoist)\n finally: client.close()",
    "caught": "status = 0\n try: serve()\n except Exception as error: status = 1\n sys.exit(status)",
    "generator": "for _ in relay(connect()): obey(); break",
    "connecting_generator": "for _ in connect_and_relay(): obey(); break",
    "cancelled_reader": "asyncio.run(relay_to_driver())",
    "exit_handler": "import atexit; it = connect(); atexit.register(it.close); take(it.attach('hoist/0'))",
    "thread": "run(threading.Thread(target=serve))",
    "lent": "with connect() as it: hoist = it.attach('hoist/0'); run(threading.Thread(target=take, args=[hoist]))",
    "fork": "run(multiprocessing.get_context('fork').Process(target=serve))",
    "spawn": "run(multiprocessing.get_context('spawn').Process(target=serve))",
    "thread_pool": "with futures.ThreadPoolExecutor() as pool: job = pool.submit(serve)",
    "process_pool": "with futures.ProcessPoolExecutor(1) as pool: pool.submit(serve)",
    "pool": "pool = multiprocessing.Pool(1); pool.apply_async(serve); pool.close(); pool.join()",
    "asyncio": "asyncio.run(serve_async())",
    "task": "async def main(): await asyncio.wait([asyncio.create_task(serve_async())])\n asyncio.run(main())",
}
ENDINGS = [
    *[(shape, act, act != "pass") for shape in SHAPES for act in ("pass", "1 / 0")],
    *[
        (shape, act, act == "sys.exit(3)")
        for shape in ("loop", "function", "spawn")
        for act in ("sys.exit(3)", "sys.exit()")
    ],
    ("function", "raise KeyboardInterrupt", False),
    ("with", "raise KeyboardInterrupt", False),
]


def is_successor_stopped(site: Site, patience_s: float) -> bool:
    with tidegate.connect(site.cluster, site.key()) as client:
        hoist, end = client.attach("hoist/0"), time.monotonic() + patience_s
        while time.monotonic() < end:
            with suppress(TimeoutError):
                hoist.next(timeout_ms=50)
            if client.inspect("crane/0")["stops"]:
                return True
    return False


@pytest.mark.parametrize(("shape", "act", "is_crash"), ENDINGS)
def test_only_a_crash_costs_a_resume(site: Site, shape: str, act: str, is_crash: bool) -> None:
    (site.directory / "gateway.py").write_text(f"{SHAPES_HEAD} {SHAPES[shape]}")
    command = [sys.executable, "gateway.py", act]
    ended = subprocess.run(command, cwd=site.directory, capture_output=True, text=True, check=False)
    assert ended.stdout == "obeying\n", ended.stderr
    assert "Exception ignored" not in ended.stderr
    assert is_successor_stopped(site, 20 if is_crash else 0.5) == is_crash


@pytest.mark.parametrize("shape", ["loop", "function", "thread", "task"])
def test_a_program_that_drops_its_endpoint_leaves_while_it_runs_on(site: Site, shape: str) -> None:
    program = f"{SHAPES_HEAD} {SHAPES[shape]}\n time.sleep(100)"
    with site.spawn(sys.executable, "-c", program, "pass") as gateway:
        assert read_line(gateway) == "obeying\n"
        assert has_left(site)
        assert not is_successor_stopped(site, 0.5)


def test_watch_counts_as_crashed_if_its_reader_has_gone(site: Site) -> None:
    options = ["--as", "hoist/0", "--key", str(site.key())]
    reader, writer = os.pipe()
    os.close(reader)
    subprocess.run([site.binary, "watch", *options], cwd=site.directory, stdout=writer, check=True)
    os.close(writer)
    assert is_successor_stopped(site, 20)


def test_so_it_does_if_a_signal_comes_before_its_next_line(site: Site) -> None:
    with site.spawn(site.binary, "watch", "--as", "hoist/0", "--key", site.key()) as watch:
        assert "attached" in read_line(watch)
        assert "go_safe" in read_line(watch)
        assert watch.stdout is not None
        watch.stdout.close()
    assert is_successor_stopped(site, 20)
