"""Only `leave()` ends a gateway in good order. Every other end costs its machine a resume."""

import ctypes
import os
import signal
import subprocess
import sys
import time
from contextlib import suppress
from pathlib import Path

import pytest
from local_cluster import Site, read_line

import tidegate

SHAPES_HEAD = """
import asyncio, atexit, concurrent.futures as futures, contextlib, multiprocessing, os, sys, threading, time
import tidegate, tidegate.aio
FILES = "cluster.toml", "keys/operator.key"
connect = lambda: tidegate.connect(*FILES)
def obey(hoist):
    print("obeying", flush=True)
    exec(sys.argv[1])
def take(hoist):
    hoist.next()
    obey(hoist)
def serve():
    take(connect().attach("hoist/0"))
async def serve_async():
    async with await tidegate.aio.connect(*FILES) as client:
        hoist = await client.attach("hoist/0")
        await hoist.next()
        obey(hoist)
def serve_beside_reader():
    hoist = connect().attach("hoist/0")
    def read():
        with contextlib.suppress(tidegate.Detached): list(hoist)
    threading.Thread(target=read, daemon=True).start()
    obey(hoist)
def time_out_in_job(hoist):
    with contextlib.suppress(TimeoutError): asyncio.run(asyncio.to_thread(hoist.next, timeout_ms=50))
def dismiss_other_reader():
    other = connect()
    reader = threading.Thread(target=other.next_reply)
    reader.start(); other.close(); reader.join()
def run(worker):
    worker.start()
    worker.join()
if __name__ == "__main__":
"""
SHAPES = {
    "function": "serve()",
    "global": "hoist = connect().attach('hoist/0'); take(hoist)",
    "with": "with connect() as client: hoist = client.attach('hoist/0'); take(hoist)",
    "hidden_error": "with connect() as client, contextlib.suppress(Exception): take(client.attach('hoist/0'))",
    "exit_handler": "it = connect(); atexit.register(it.close); take(it.attach('hoist/0'))",
    "daemon_reader": "serve_beside_reader()",
    "thread": "run(threading.Thread(target=serve))",
    "fork": "run(multiprocessing.get_context('fork').Process(target=serve))",
    "spawn": "run(multiprocessing.get_context('spawn').Process(target=serve))",
    "thread_pool": "with futures.ThreadPoolExecutor() as pool: job = pool.submit(serve)",
    "process_pool": "with futures.ProcessPoolExecutor(1) as pool: pool.submit(serve)",
    "asyncio": "asyncio.run(serve_async())",
}
CRASHES = [
    *[(shape, act) for shape in SHAPES for act in ("pass", "1 / 0")],
    *[
        ("with", act)
        for act in ("sys.exit()", "sys.exit(3)", "sys.exit(143)", "os._exit(0)", "raise KeyboardInterrupt")
    ],
]
LEAVES = [
    *[(shape, "hoist.leave()") for shape in SHAPES],
    *[
        ("with", act)
        for act in (
            "hoist.leave(); 1 / 0",
            "hoist.leave(); sys.exit(3)",
            "hoist.leave(); os._exit(3)",
            "hoist.leave(); hoist.leave()",
            "time_out_in_job(hoist); hoist.leave()",
            "dismiss_other_reader(); hoist.leave()",
            "try: next(iter([]))\nexcept StopIteration: hoist.leave()",
        )
    ],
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


def run_gateway(site: Site, shape: str, act: str) -> None:
    (site.directory / "gateway.py").write_text(f"{SHAPES_HEAD} {SHAPES[shape]}")
    command = [sys.executable, "gateway.py", act]
    ended = subprocess.run(command, cwd=site.directory, capture_output=True, text=True, check=False)
    assert ended.stdout == "obeying\n", ended.stderr
    assert "Exception ignored" not in ended.stderr
    assert act not in ("pass", "hoist.leave()") or ended.stderr == ""


@pytest.mark.parametrize(("shape", "act"), CRASHES)
def test_every_end_but_a_leave_costs_a_resume(site: Site, shape: str, act: str) -> None:
    run_gateway(site, shape, act)
    assert is_successor_stopped(site, 20)


@pytest.mark.parametrize(("shape", "act"), LEAVES)
def test_a_leave_is_final(site: Site, shape: str, act: str) -> None:
    run_gateway(site, shape, act)
    assert not is_successor_stopped(site, 0.5)


@pytest.mark.parametrize("act", ["pass", "hoist.leave()"])
@pytest.mark.parametrize("shape", ["function", "with"])
def test_the_same_holds_while_the_program_runs_on(site: Site, shape: str, act: str) -> None:
    program = f"{SHAPES_HEAD} {SHAPES[shape]}\n print(flush=True); time.sleep(100)"
    with site.spawn(sys.executable, "-c", program, act) as gateway:
        assert [read_line(gateway), read_line(gateway)] == ["obeying\n", "\n"]
        assert is_successor_stopped(site, 20 if act == "pass" else 0.5) == (act == "pass")


def test_an_endpoint_that_has_left_takes_nothing_from_the_next(client: tidegate.Client, site: Site) -> None:
    first = client.attach("hoist/0")
    first.leave()
    second = client.attach("hoist/0")
    assert first.next() == tidegate.Silence()
    with pytest.raises(tidegate.Detached):
        first.next()
    assert second.next() == tidegate.GoSafe(None)
    second.leave()
    client.close()
    assert not is_successor_stopped(site, 0.5)


@pytest.mark.parametrize("first", ["serve()", "take(client.attach('hoist/0'))"])
def test_attaching_again_after_a_caught_exception_costs_a_resume(site: Site, first: str) -> None:
    again = "for _ in client.attach('hoist/0'): client.inspect('crane/0')['stops'] and exit()"
    program = f"{SHAPES_HEAD} client = connect()\n try: {first}\n except Exception: pass\n {again}"
    subprocess.run([sys.executable, "-c", program, "1 / 0"], cwd=site.directory, check=True, timeout=30)


@pytest.mark.parametrize("ending", [signal.SIGINT, signal.SIGTERM])
@pytest.mark.parametrize("source", ["manual", "example"])
def test_the_manuals_gateways_leave_at_a_signal(site: Site, source: str, ending: signal.Signals) -> None:
    root = Path(__file__).parents[2]
    page = (root / "docs/gateways.md").read_text()
    code = {
        "manual": page.split("```python")[1].split("```")[0],
        "example": (root / "python/examples/crane_gateway.py").read_text(),
    }[source]
    # A shell has its background jobs ignore SIGINT.
    code = f"import signal; signal.signal(signal.SIGINT, signal.default_int_handler)\n{code}"
    with site.spawn(sys.executable, "-u", "-c", code, "hoist/0", "--key", site.key()) as gateway:
        while read_line(gateway) not in ("braking\n", "braking: told to go safe\n"):
            pass
        gateway.send_signal(ending)
        assert gateway.wait(20) == 0
    assert not is_successor_stopped(site, 0.5)


def test_ctrl_c_on_a_pipeline_costs_no_resume(site: Site) -> None:
    with site.spawn(site.binary, "watch", "--as", "hoist/0", "--key", site.key()) as watch:
        assert "attached" in read_line(watch)
        assert "go_safe" in read_line(watch)
        assert watch.stdout is not None
        # A pause lets the reader end before `watch` can look, as it may on a busy machine.
        watch.send_signal(signal.SIGSTOP)
        os.waitpid(watch.pid, os.WUNTRACED)
        ctypes.CDLL(None).tgkill(watch.pid, watch.pid, signal.SIGINT)
        watch.stdout.close()
        watch.send_signal(signal.SIGCONT)
        assert watch.wait(20) == -signal.SIGINT
    assert not is_successor_stopped(site, 0.5)


def test_watch_takes_no_endpoint_if_its_reader_was_never_there(site: Site) -> None:
    options = ["--as", "hoist/0", "--key", str(site.key())]
    reader, writer = os.pipe()
    os.close(reader)
    ended = subprocess.run([site.binary, "watch", *options], cwd=site.directory, stdout=writer, check=False)
    os.close(writer)
    assert ended.returncode == 1
    assert "hoist/0" not in site.run("history").stdout
    assert not is_successor_stopped(site, 2)
