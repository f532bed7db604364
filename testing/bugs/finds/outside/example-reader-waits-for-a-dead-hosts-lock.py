#!/usr/bin/env python3
"""The example terminal's reader reaches PostgreSQL over TCP. Its host loses power, so no FIN is sent.

A reader is started on another host. Within a minute it must store the moves, or at least say why it does not.
--control: the first reader is only killed.

`TERMINAL_BINARIES` may name a folder with a built `terminal` and `terminal-client`.
"""

import signal
import tempfile
from pathlib import Path

from common import *

sys.path.insert(0, "crates/terminal")
from terminal import FIRST_PORT, Terminal


class OverTcp(Terminal):
    def start(self, name, *command):
        swap = {
            "postgres": ("", "127.0.0.1"),
            "reader": (self.database, "host=127.0.0.1 user=terminal dbname=postgres"),
        }
        old, new = swap.get(name, (None, None))
        super().start(name, *(new if it == old else it for it in command))


def test():
    with tempfile.TemporaryDirectory(dir="/dev/shm") as folder:
        with OverTcp(Path(folder, "port"), Path(os.environ["TERMINAL_BINARIES"]), FIRST_PORT) as port:
            try:
                return run(port)
            except SystemExit as why:
                raise CannotRun(why) from why


def run(port):
    port.open()
    port.query("call plan(10)")
    wait_for("first moves", lambda: port.count("moves") == 10, 60)
    (old,) = port.query("select client_port from pg_stat_activity where client_port > 0")
    if not CONTROL:
        Cluster.cut(None, f"tcp sport {old}", f"tcp dport {old}")
    port.end("reader", how=signal.SIGKILL)
    port.start("reader")
    port.query("call plan(10)")
    end = now() + 60
    while now() < end:
        if port.count("moves") == 20 or port.log("reader") or port.processes["reader"].poll() is not None:
            say(f"{port.count('moves')} of 20 moves are stored.", *port.log("reader"))
            return False
        sleep(0.5)
    say(
        f"After a minute, {port.count('moves')} of 20 moves are stored. The reader runs, and has said nothing."
    )
    say("It waits for:", port.query("select wait_event from pg_stat_activity where wait_event_type = 'Lock'"))
    say(
        "The server probes a silent peer after",
        Path("/proc/sys/net/ipv4/tcp_keepalive_time").read_text().strip(),
        "s.",
    )
    return True


if "TERMINAL_BINARIES" not in os.environ:
    if subprocess.run("cargo build --quiet --profile checks -p terminal".split()).returncode:
        sys.exit(2)
    os.environ["TERMINAL_BINARIES"] = os.getcwd() + "/target/checks"
os.environ["TURNS_LAB"] = os.environ["TERMINAL_BINARIES"] + "/terminal"
rig.main(test)
