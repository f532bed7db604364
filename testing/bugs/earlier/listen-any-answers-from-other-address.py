#!/usr/bin/env python3
"""Nodes with two addresses and `--listen 0.0.0.0` answer from the one that is not in the cluster file, so a client
behind a stateful firewall cannot connect. It is also right to refuse that option. Needs nft.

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


def machine(name, address, switch="switch", by=()):
    """A network namespace whose eth0 is plugged into port NAME of a bridge. Gives the words that run a program there."""
    holder = start("unshare", "-n", "sleep", "900")
    until(lambda: os.readlink(f"/proc/{holder.pid}/ns/net") != os.readlink("/proc/1/ns/net"), 5)
    sh(
        f"ip link show {switch} >/dev/null 2>&1 || {{ ip link add {switch} type bridge; ip link set {switch} up; }}",
        by,
    )
    sh(
        f"ip link add {name} type veth peer name eth0 netns {holder.pid}; ip link set {name} master {switch} up",
        by,
    )
    on = ("nsenter", "-t", str(holder.pid), "-n")
    sh(
        f"ip link set lo up; ip addr add {address} dev eth0 {'nodad' * (':' in address)}; ip link set eth0 up",
        on,
    )
    return on


def firewall(on):
    rules = "add table ip wall; add chain ip wall in { type filter hook input priority 0; policy drop; }"
    sh(f"nft '{rules}; add rule ip wall in ct state established,related accept'", on)


sh("ip link set lo up")
hosts = [machine(f"port{n}", f"192.0.2.{n + 101}/24") for n in range(3)]
desk = machine("desk", "192.0.2.9/24")
for n in range(3):
    sh(f"ip addr add 192.0.2.{n + 1}/24 dev eth0", hosts[n])
init([f"192.0.2.{n + 1}" for n in range(3)])
nodes = [node(n, "--listen", "0.0.0.0", on=hosts[n]) for n in range(3)]
if not ready(0, 1, 2, seconds=8):
    verdict(
        nodes[0].poll() is not None,
        "the option works or is refused",
        "no start: " + " ".join(open("node-0.log").read().split()),
    )
assert send(safety("stop", "crane/0"), on=desk) == ["delivered"], "it fails even with no firewall"
firewall(desk)
got = send(safety("stop", "crane/0"), on=desk)
verdict(got == ["delivered"], "delivered", got[0])
