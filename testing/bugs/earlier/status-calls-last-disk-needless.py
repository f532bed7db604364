#!/usr/bin/env python3
"""After a blackout one node is empty, one is behind, and one is down. `status` says of that one that "an empty disk will
do". Its disk has the only copy of a delivered stop, and with an empty one the shard stays down. Found in 0.4.0.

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


def verdict(is_right, expected, got):
    print(f"expected: {expected}; got: {got}")
    sys.exit(0 if is_right else 1)


sh("ip link set lo up")
init()
nodes = [node(n) for n in range(3)]
assert ready(0, 1, 2)
end = lambda *numbers: [(nodes[n].kill(), nodes[n].wait()) for n in numbers]
end(2)
assert send(safety("stop", "crane/0")) == ["delivered"]
end(0, 1)
shutil.rmtree("data/node-1")
node(1), node(2)
time.sleep(3)
said = sp.run([TIDEGATE, "status"], capture_output=True, text=True).stdout
assert "node-0" in said
if "empty disk will do" not in said:
    verdict(True, "no advice that loses the stop", "none")
shutil.rmtree("data/node-0")
node(0)
if not (serves := ready(0, seconds=5)):
    sh(f"{TIDEGATE} go-on-without node-0 --accept-loss --timeout 10")
is_stopped = json.loads(sh(f"{TIDEGATE} send crane/0 where --ask --within 1s"))["answer"]["message"][
    "stopped"
]
verdict(
    serves and is_stopped,
    "an empty disk does, as `status` said",
    f"serves unaided: {serves}; still stopped: {is_stopped}",
)
