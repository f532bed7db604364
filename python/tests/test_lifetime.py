"""Connecting, closing, exiting, forking and Ctrl-C."""

import signal
import subprocess
import sys
import textwrap
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from local_cluster import Site, read_line
from quay import PATIENT, bring, container_of

import tidegate
from tidegate import Client, Terms

PRELUDE = """
import os, sys, tidegate
client = tidegate.connect("cluster.toml", "keys/operator.key")
terms = tidegate.Terms("bulk", within_ms=20_000)
"""


def script(text: str) -> list[str]:
    return [sys.executable, "-u", "-W", "ignore", "-c", PRELUDE + textwrap.dedent(text)]


def test_connecting_says_what_is_wrong(idle_site: Site) -> None:
    with pytest.raises(tidegate.ConnectError, match=r"missing\.toml"):
        tidegate.connect("missing.toml", idle_site.key())
    with pytest.raises(tidegate.ConnectError, match=r"nobody\.key"):
        tidegate.connect(idle_site.cluster, idle_site.key("nobody"))
    with pytest.raises(tidegate.ConnectError, match="no node answered"):
        tidegate.connect(idle_site.cluster, idle_site.key())


def test_a_client_can_wait_for_its_cluster(idle_site: Site) -> None:
    with ThreadPoolExecutor() as pool:
        connecting = pool.submit(tidegate.connect, idle_site.cluster, idle_site.key(), wait=True)
        time.sleep(6)
        with idle_site.up(), connecting.result() as client:
            report = client.send("@0.1048576", "where", None, PATIENT).outcome()
            assert (report.to, report.reason) == ("@0.1048576", "no_such_target")


def test_closing_keeps_outcomes_and_ends_waits(client: Client) -> None:
    done = client.send("carrier/0", "bring", bring("now"), PATIENT)
    done.outcome()
    held = client.send("carrier/1", "bring", bring("later"), Terms("bulk", within_ms=9e6, release_ms=8e6))
    hoist = client.attach("hoist/0")
    assert hoist.next() == tidegate.GoSafe(None)
    with ThreadPoolExecutor() as pool:
        command, reply = pool.submit(hoist.next), pool.submit(client.next_reply)
        client.close()
        assert isinstance(command.exception(), tidegate.Closed)
        assert isinstance(reply.exception(), tidegate.Closed)
    assert done.outcome().delivered
    assert held.acceptance().outcome == "accepted"
    with pytest.raises(tidegate.Closed):
        held.outcome()
    with pytest.raises(tidegate.Closed):
        client.send("carrier/0", "bring", bring("never"), PATIENT)


def test_a_script_that_sends_and_ends_loses_nothing(client: Client, site: Site) -> None:
    # A message this large is fetched from its sender, which must still be there.
    text = 'client.send("carrier/0", "bring", {"container": "x" * 500_000, "crane": "crane/0"}, terms)'
    subprocess.run(script(text), cwd=site.directory, check=True)
    while container_of(client, "carrier/0") != "x" * 500_000:
        pass


@pytest.mark.parametrize(
    "start",
    [
        "child = multiprocessing.get_context('fork').Process(target=work); child.start(); child.join()",
        "import tidegate; os.wait() if os.fork() else (work(), os._exit(0))",
        "os.wait() if os.fork() else (work(), os._exit(0))",
    ],
)
def test_a_forked_worker_that_sends_and_ends_loses_nothing(client: Client, site: Site, start: str) -> None:
    container = f"{len(start)}" * 250_000
    text = f"""
    import multiprocessing, os
    def work():
        import tidegate
        client = tidegate.connect("cluster.toml", "keys/operator.key")
        message = {{"container": "{len(start)}" * 250_000, "crane": "crane/0"}}
        client.send("carrier/0", "bring", message, tidegate.Terms("bulk", within_ms=20_000))
    {start}
    """
    subprocess.run([sys.executable, "-c", textwrap.dedent(text)], cwd=site.directory, check=True)
    while container_of(client, "carrier/0") != container:
        pass


def test_a_forked_child_is_told_and_the_parent_goes_on(site: Site) -> None:
    text = """
    if os.fork() == 0:
        for act in (
            lambda: client.send("crane/0", "where", None, terms),
            lambda: tidegate.connect("cluster.toml", "keys/operator.key"),
        ):
            try:
                act()
            except tidegate.Error as error:
                print(type(error).__name__)
        sys.exit()
    print(os.wait()[1], client.ask("crane/0", "where", None, terms).kind)
    """
    output = subprocess.check_output(script(text), cwd=site.directory, text=True)
    assert output.split() == ["Closed", "ConnectError", "0", "status"]


def test_a_forked_child_of_a_busy_gateway_exits(site: Site) -> None:
    text = """
    import signal
    hoist = client.attach("hoist/0")
    for _ in range(300):
        for _ in range(50):
            client.send("carrier/0", "where", None, tidegate.Terms("bulk", within_ms=2_000))
        if os.fork() == 0:
            signal.alarm(20)
            del hoist
            os._exit(0)
        assert os.wait()[1] == 0
    """
    subprocess.run(script(text), cwd=site.directory, check=True)


def test_connecting_lets_other_threads_run(idle_site: Site) -> None:
    # Opening a pipe waits for its writer, as a look-up waits for a name server.
    text = """
    import os, threading, tidegate
    os.mkfifo("slow.toml")
    threading.Timer(0.5, lambda: open("slow.toml", "w").close()).start()
    try:
        tidegate.connect("slow.toml", "keys/operator.key")
    except tidegate.ConnectError:
        pass
    """
    command = [sys.executable, "-c", textwrap.dedent(text)]
    subprocess.run(command, cwd=idle_site.directory, check=True, timeout=60)


def test_ctrl_c_interrupts_a_wait(site: Site) -> None:
    text = """
    import signal
    signal.signal(signal.SIGINT, signal.default_int_handler)
    hoist = client.attach("hoist/0", silence_after_ms=200)
    try:
        for _ in hoist:
            print("waiting")
    except KeyboardInterrupt:
        print("interrupted")
    """
    with site.spawn(*script(text)) as process:
        assert read_line(process) == "waiting\n"
        process.send_signal(signal.SIGINT)
        assert read_line(process) == "interrupted\n"
        assert process.wait() == 0


def test_messages_move_while_python_holds_its_lock(client: Client, site: Site) -> None:
    text = """
    import ctypes
    client.send("carrier/0", "bring", {"container": "x" * 100_000, "crane": "crane/0"}, terms)
    ctypes.PyDLL(None).pause()  # PyDLL keeps the interpreter's lock
    """
    with site.spawn(*script(text)):
        while container_of(client, "carrier/0") != "x" * 100_000:
            pass


def test_connecting_needs_no_proc(site: Site) -> None:
    hide = "import tidegate._process as it, pathlib; it.Path = lambda path: pathlib.Path('hidden' + path)"
    subprocess.run([sys.executable, "-c", hide + PRELUDE], cwd=site.directory, check=True)
