#!/usr/bin/env python3
"""A gateway crashes with one stop on its way. Its successor is handed every later stop in time, but from about the
129th on the actor is told `Unconfirmed`, and `status` counts them as failed. Found in 0.4.0.

Run it from the root of a checkout that has a release build.
"""

import atexit
import json
import os
import re
import shutil
import signal
import subprocess as sp
import sys
import tempfile
import threading
import time

CHECKOUT = os.getcwd()
TIDEGATE = CHECKOUT + "/target/release/tidegate"
if os.getpid() != 1:  # A network of its own, and no process outlives the script.
    user = [] if os.geteuid() == 0 else ["--map-root-user"]
    os.execvp(
        "unshare", ["unshare", *user, "-nmpf", "--kill-child", "--mount-proc", sys.executable, *sys.argv]
    )
TMP = tempfile.mkdtemp(prefix="tidegate-report-", dir="/dev/shm")
os.chdir(TMP)
children = []


@atexit.register
def clean_up():
    for child in children:
        child.kill()
        child.wait()
    shutil.rmtree(TMP, ignore_errors=True)


def sh(line, on=()):
    return sp.run([*on, "sh", "-ec", line], check=True, stdout=sp.PIPE, text=True).stdout


def start(*words, **how):
    children.append(sp.Popen(words, text=True, **how))
    return children[-1]


def until(holds, seconds):
    end = time.monotonic() + seconds
    while not holds() and time.monotonic() < end:
        time.sleep(0.05)
    return holds()


def init(addresses=(), nodes=3, program=None):
    sh(f"{program or TIDEGATE} init . --port 13000 --nodes {nodes}")
    text, rest = open("cluster.toml").read(), list(addresses)
    open("cluster.toml", "w").write(
        re.sub(r"127\.0\.0\.1", lambda old: rest.pop(0) if rest else old[0], text)
    )


def node(n, *options, on=(), program=None):
    log = open(f"node-{n}.log", "w")
    return start(*on, program or TIDEGATE, "node", f"node-{n}", *options, stdout=log, stderr=log)


def ready(*numbers, seconds=20):
    return until(lambda: all("is ready" in open(f"node-{n}.log").read() for n in numbers), seconds)


def send(*lines, on=()):
    """The outcome of each report, with its reason."""
    text = "".join(json.dumps(line) + "\n" for line in lines)
    done = sp.run([*on, TIDEGATE, "send"], input=text, capture_output=True, text=True, timeout=120)
    reports = [json.loads(line) for line in done.stdout.splitlines()]
    return [":".join(filter(None, [r.get("outcome"), r.get("reason")])) or r for r in reports] or [
        "no connection"
    ]


def safety(kind, to, within_ms=200):
    return {"to": to, "kind": kind, "priority": "safety", "within_ms": within_ms}


class Gateway:
    """Stands for a machine, and notes what it is told."""

    def __init__(self, endpoint, *options, on=()):
        words = [*on, TIDEGATE, "watch", "--as", endpoint, "--key", "keys/operator.key", *options]
        self.process, self.events = start(*words, stdout=sp.PIPE), []
        threading.Thread(
            target=lambda: [self.events.append(json.loads(it)) for it in self.process.stdout], daemon=True
        ).start()
        assert until(lambda: self.events, 15), "it did not attach"

    def count(self, kind):
        return sum(event.get("kind") == kind for event in self.events)


def verdict(is_right, expected, got):
    print(f"expected: {expected}; got: {got}")
    sys.exit(0 if is_right else 1)


class Sender:
    """One client that stays connected."""

    def __init__(self):
        self.process = start(TIDEGATE, "send", stdin=sp.PIPE, stdout=sp.PIPE, stderr=sp.DEVNULL)
        self.outcomes, self.posted = [], 0
        note = lambda line: self.outcomes.append(json.loads(line).get("outcome"))
        threading.Thread(target=lambda: [note(line) for line in self.process.stdout], daemon=True).start()
        time.sleep(0.5)

    def post(self, line, times=1, gap=0):
        for _ in range(times):
            print(json.dumps(line), file=self.process.stdin, flush=True)
            self.posted += 1
            time.sleep(gap)

    def delivered(self):
        until(lambda: len(self.outcomes) >= self.posted, 15)
        return self.outcomes.count("delivered")


sh("ip link set lo up")
init()
[node(n) for n in range(3)]
assert ready(0, 1, 2)
crashed = Gateway("hoist/0")
time.sleep(1)
crashed.process.kill()
assert send(safety("stop", "crane/0")) == ["delivered"]
hoist, button = Gateway("hoist/0"), Sender()
button.post(safety("stop", "crane/0"), 300, 0.02)
assert button.delivered() == 300
time.sleep(2)
outcomes = json.loads(sp.run([TIDEGATE, "status", "--json"], capture_output=True).stdout)["outcomes"]
unconfirmed = sum(it["count"] for it in outcomes if it["outcome"] == "unconfirmed")
verdict(
    unconfirmed < 10,
    "only the stop to the dead gateway is unconfirmed",
    f"{unconfirmed} are, with {hoist.count('stop')} handed over",
)
