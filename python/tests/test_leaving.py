"""A gateway that ends in good order must not count as crashed, which would cost its machine a resume."""

import ctypes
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
import asyncio, concurrent.futures as futures, contextlib, multiprocessing, multiprocessing.pool, os, sys, threading, time
import tidegate, tidegate.aio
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
async def serve_in_with():
    async with await tidegate.aio.connect(*FILES) as client:
        hoist = await client.attach("hoist/0")
        obey()
        await asyncio.sleep(0.1)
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
def poll(hoist, done):
    while not done.is_set():
        with contextlib.suppress(TimeoutError, tidegate.Closed): hoist.next(timeout_ms=1)
def report_beside_reader():
    with connect() as client:
        threading.Thread(target=poll, args=[client.attach("hoist/0"), threading.Event()], daemon=True).start()
        client.send("carrier/0", "where", {"pad": "x" * 500_000}, tidegate.Terms("bulk", within_ms=20_000))
        obey()
def end_reader_first():
    def read():
        with connect() as client:
            hoist = client.attach("hoist/0")
            ready.set()
            poll(hoist, done)
    ready, done, reader = threading.Event(), threading.Event(), threading.Thread(target=read)
    reader.start()
    try: ready.wait(); obey()
    finally: done.set(); reader.join()
async def close_in_another_task():
    client = await tidegate.aio.connect(*FILES)
    hoist = await client.attach("hoist/0")
    with caught:
        try: obey()
        finally: await asyncio.shield(client.close())
async def read_in_another_task():
    async def drive(): await asyncio.shield(hoist.next()); obey()
    async with await tidegate.aio.connect(*FILES) as client:
        hoist = await client.attach("hoist/0")
        await asyncio.gather(drive(), return_exceptions=True)
def drive_by_generator():
    for _ in connect_and_relay(): obey(); break
def poll_in_pool():
    with connect() as client, futures.ThreadPoolExecutor(1) as pool:
        hoist = pool.submit(client.attach, "hoist/0").result()
        pool.submit(take, hoist).exception()
        assert pool.submit(hoist.next, timeout_ms=1).exception()
def dismiss_other_reader():
    with connect() as other:
        drive, ready = other.attach("drive/1"), threading.Event()
        reader = threading.Thread(target=lambda: [ready.set() for _ in drive])
        reader.start()
        ready.wait()
    reader.join()
caught = contextlib.suppress(ZeroDivisionError)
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
    "async_with": "asyncio.run(serve_in_with())",
    "task": "async def main(): await asyncio.wait([asyncio.create_task(serve_async())])\n asyncio.run(main())",
    "polling_reader": "with caught: report_beside_reader()",
    "ended_reader": "end_reader_first()",
    "ended_reader_of_thread": "run(threading.Thread(target=end_reader_first))",
    "ended_reader_and_status": "try: end_reader_first()\n except Exception: raise SystemExit(2)",
    "ended_reader_and_quick_exit": "try: end_reader_first()\n except Exception: os._exit(2)",
    "shielded_close": "asyncio.run(close_in_another_task())",
    "shielded_next": "asyncio.run(read_in_another_task())",
    "generator_in_process_pool": "with futures.ProcessPoolExecutor(1) as pool: pool.submit(drive_by_generator)",
    "generator_in_killed_pool": "with multiprocessing.Pool(1) as pool: pool.apply_async(drive_by_generator).wait()",
    "older_thread_pool": "pool = multiprocessing.pool.ThreadPool(1); pool.apply_async(serve); pool.close(); pool.join()",
    "later_job": "poll_in_pool()",
}
ENDINGS = [
    # The killed pool's worker never says that it leaves.
    *[(shape, act, act != "pass" or "killed" in shape) for shape in SHAPES for act in ("pass", "1 / 0")],
    *[
        (shape, act, act == "sys.exit(3)")
        for shape in ("loop", "function", "spawn")
        for act in ("sys.exit(3)", "sys.exit()")
    ],
    ("function", "raise KeyboardInterrupt", False),
    ("with", "raise KeyboardInterrupt", False),
    ("ended_reader", "raise KeyboardInterrupt", False),
    ("async_with", "asyncio.get_running_loop().call_soon(sys.exit)", False),
    ("function", "multiprocessing.pool.ThreadPool(1).apply_async(int, ['x']).wait()", False),
    ("with", "dismiss_other_reader()", False),
    ("with", "next(iter([]))", True),
    ("with", "other = connect(); other.close(); other.next_reply()", True),
    ("with", "client.close(); hoist.next()", False),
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


WORDS = {
    "with": SHAPES["with"],
    "close": SHAPES["finally"],
    "close_after_drop": "with connect() as client: take(client.attach('hoist/0'))",
    "close_after_generator": "with connect() as client:\n  for _ in relay(client): obey(); break",
    "ctrl_c": "with contextlib.suppress(KeyboardInterrupt), connect() as client:\n"
    "  for _ in client.attach('hoist/0'): obey(); raise KeyboardInterrupt",
    "leave": SHAPES["global"] + "; hoist.leave()",
}


@pytest.mark.parametrize("word", WORDS)
def test_a_program_that_says_so_leaves_while_it_runs_on(site: Site, word: str) -> None:
    program = f"{SHAPES_HEAD} {WORDS[word]}\n time.sleep(100)"
    with site.spawn(sys.executable, "-c", program, "pass") as gateway:
        assert read_line(gateway) == "obeying\n"
        assert has_left(site)
        assert not is_successor_stopped(site, 0.5)


def test_an_endpoint_that_has_left_takes_nothing_from_the_next(client: tidegate.Client, site: Site) -> None:
    first = client.attach("hoist/0")
    first.leave()
    second = client.attach("hoist/0")
    assert first.next() == tidegate.Silence()
    with pytest.raises(tidegate.Detached):
        first.next()
    assert second.next() == tidegate.GoSafe(None)
    client.close()
    assert not is_successor_stopped(site, 0.5)


@pytest.mark.parametrize("gateway", ["serve()", "drive_by_generator()", "asyncio.run(relay_to_driver())"])
def test_a_caught_exception_costs_a_resume_while_the_program_runs_on(site: Site, gateway: str) -> None:
    program = (
        f"{SHAPES_HEAD} try: {gateway}\n except Exception: pass\n time.sleep(1); print(flush=True); input()"
    )
    with site.spawn(sys.executable, "-c", program, "1 / 0") as process:
        read_line(process)
        read_line(process)
        assert is_successor_stopped(site, 20)


def test_a_failed_exit_costs_a_resume_where_the_c_library_tells_no_status(site: Site) -> None:
    # This runs after the package's own handler, and skips those of the C library.
    hide_status = (
        "import atexit, ctypes; atexit.register(lambda: (time.sleep(1), ctypes.CDLL(None)._exit(1)))"
    )
    program = f"{hide_status}{SHAPES_HEAD} {SHAPES['caught']}"
    subprocess.run([sys.executable, "-c", program, "1 / 0"], cwd=site.directory, check=False)
    assert is_successor_stopped(site, 20)


@pytest.mark.parametrize("first", ["serve()", "drive_by_generator()", "take(client.attach('hoist/0'))"])
def test_attaching_again_after_a_caught_exception_costs_a_resume(site: Site, first: str) -> None:
    again = "for _ in client.attach('hoist/0'): client.inspect('crane/0')['stops'] and exit()"
    program = f"{SHAPES_HEAD} client = connect()\n try: {first}\n except Exception: pass\n {again}"
    subprocess.run([sys.executable, "-c", program, "1 / 0"], cwd=site.directory, check=True, timeout=30)


@pytest.mark.parametrize("is_reader_first", [False, True])
def test_ctrl_c_on_a_pipeline_costs_a_resume_only_if_the_reader_died_first(
    site: Site, is_reader_first: bool
) -> None:
    with site.spawn(site.binary, "watch", "--as", "hoist/0", "--key", site.key()) as watch:
        assert "attached" in read_line(watch)
        assert "go_safe" in read_line(watch)
        assert watch.stdout is not None
        if is_reader_first:
            watch.stdout.close()
            time.sleep(2)
        # A pause lets the reader end before `watch` can look, as it may on a busy machine.
        watch.send_signal(signal.SIGSTOP)
        os.waitpid(watch.pid, os.WUNTRACED)
        ctypes.CDLL(None).tgkill(watch.pid, watch.pid, signal.SIGINT)
        watch.stdout.close()
        watch.send_signal(signal.SIGCONT)
        assert watch.wait(20) == -signal.SIGINT
    assert is_successor_stopped(site, 20 if is_reader_first else 0.5) == is_reader_first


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
