#!/usr/bin/env python3
"""A host that has stalled once is sent many times its usual packets, and so never gets well.

NODES nodes exchange a light load. Nodes 10 to 14 stand for one host, and share one core. Each packet that comes to that
host from another costs the core COST microseconds, as a tunnel or a slow network stack does. In calm that is a tenth of it.
They are paused for PAUSE seconds. From 2 s after that, stops with 200 ms to one of them must be confirmed again.
--ended ends the load with the pause. --control leaves the pause out, and --free the cost. It needs seven cores.
"""

import glob
import json
import os
import select
import socket
import subprocess
import sys
import threading
import time

import loads

knob = lambda name, default: float(os.environ.get(name, default))
NODES, RATE, PAUSE, COST, AFTER = (
    int(knob("NODES", 80)),
    knob("RATE", 20),
    knob("PAUSE", 6),
    knob("COST", 220),
    int(knob("AFTER", 10)),
)
HOST, BEGINS = list(range(10, 15)), 4
ENDS = BEGINS + PAUSE
if "--tunnel" in sys.argv:
    os.sched_setaffinity(0, [int(sys.argv[3])])
    # As the kernel's own work for a packet, it goes ahead of all threads. But it leaves them a twentieth of the core.
    os.sched_setscheduler(0, os.SCHED_FIFO, os.sched_param(4))
    taps = [socket.socket(type=socket.SOCK_RAW, proto=socket.IPPROTO_UDP) for _ in HOST]
    for tap, node in zip(taps, HOST):
        tap.bind((f"127.{sys.argv[2]}.0.{node + 1}", 0))
    end, rested = time.monotonic() + 120, 0
    while time.monotonic() < end:
        for tap in select.select(taps, [], [], 1)[0]:
            until = time.thread_time() + COST / 1e6
            if tap.recv(20)[15] - 1 not in HOST:
                while time.thread_time() < until:
                    pass
        if time.thread_time() > rested + 0.004:
            time.sleep(0.0002)
            rested = time.thread_time()
    sys.exit()
if "INSIDE" not in os.environ:
    loads.program()
    os.execvpe("unshare", ["unshare", "-n", sys.executable, "-u", *sys.argv], dict(os.environ, INSIDE="1"))
subprocess.run("ip link set lo up".split(), check=True)


def nft(text):
    subprocess.run(["nft", "-f", "-"], input=text, text=True, check=True)


inside = f"& 0.0.255.255 {{}} 0.0.0.{HOST[0] + 1}-0.0.0.{HOST[-1] + 1}"
ARRIVES = f"add rule ip host in ip daddr {inside.format('==')} ip saddr {inside.format('!=')}"
nft(
    f"add table ip host\nadd counter ip host came\nadd chain ip host in {{ type filter hook input priority 0; }}\n{ARRIVES} counter name came\n"
)
nft(f"add counter ip host far\n{ARRIVES} ip saddr & 0.0.255.255 > 0.0.0.20 counter name far\n")


def count():
    said = json.loads(subprocess.check_output("nft -j list counters".split()))
    return time.monotonic(), *[it["counter"]["packets"] for it in said["nftables"][1:]]


def rate(first, last):
    return [round((new - old) / (last[0] - first[0])) for old, new in zip(first[1:], last[1:])]


stop = f"{ENDS}s" if "--ended" in sys.argv else None
text = loads.scenario(
    "stalled-host",
    dict(seed=5, seconds=int(ENDS) + AFTER, after=0, nodes=NODES, zones=NODES // 10, tail=""),
    dict(carriers=2 * NODES, planners=4 * NODES),
    [
        loads.traffic("halt", "client", "equipment", 4, "safety", 20, "stop", bytes=32),
        loads.traffic("ping", "client", "equipment", 20, "safety", 200, target_node=HOST[1]),
        loads.traffic("way", "planner", "equipment", RATE / 4 * NODES, "normal", 300, stop=stop),
        loads.traffic("tidy", "planner", "planner", RATE * NODES, "bulk", 2000, bytes=[64, 900], stop=stop),
    ],
    [],
)
# The control pauses another node for a moment, which tells the time.
nodes, lasts = ([40], 0.3) if "--control" in sys.argv else (HOST, PAUSE)
text += loads.table("[[fault]]", at=f"{BEGINS}s", do="pause", nodes=nodes, lasts=f"{int(lasts * 1000)}ms")
rates, done, tunnels = [], threading.Event(), []
mine = sorted(os.sched_getaffinity(0))
loads.cores(7)


def children():
    drills = open(f"/proc/self/task/{os.getpid()}/children").read().split()
    return [
        child for drill in drills for child in open(f"/proc/{drill}/task/{drill}/children").read().split()
    ]


def make_host():
    """The drill starts its nodes in order, and node N is at 127.X.0.(N+1)."""
    for node in HOST:
        for task in os.listdir(f"/proc/{children()[node]}/task"):
            os.sched_setaffinity(int(task), mine[-2:-1])
    subnet = next(
        bytes.fromhex(row.split()[1][:8])[2]
        for row in open("/proc/self/net/udp").readlines()[1:]
        if row.split()[1].startswith("FEFF")
    )
    if "--free" not in sys.argv:
        tunnels.append(
            subprocess.Popen([sys.executable, "-B", sys.argv[0], "--tunnel", str(subnet), str(mine[-2])])
        )


def is_paused():
    return any(open(f"/proc/{child}/stat").read().rsplit(") ", 1)[1][0] == "T" for child in children()[:41])


def watch():
    counts = []
    while not done.wait(0.1):
        try:
            if is_paused():
                break
            counts.append(count())
            if len(counts) == 15:
                make_host()
        except OSError:
            pass
    else:
        return
    last = counts[-1]
    first = next(it for it in counts if it[0] >= last[0] - 3)
    rates.append(rate(first, last))
    began = last[0]
    while len(rates) <= PAUSE + AFTER and not done.wait(began + len(rates) - time.monotonic()):
        before, last = last, count()
        rates.append(rate(before, last))


watcher = threading.Thread(target=watch)
watcher.start()
try:
    report = loads.drill(text, mine[:-2], spare=mine[-1:])
finally:
    done.set()
    watcher.join()
    for tunnel in tunnels:
        tunnel.kill()
if len(rates) < 5 or not tunnels and "--free" not in sys.argv:
    sys.exit(2)
if "--text" in sys.argv:
    print(report["text"])
pings = report["traffic"]["ping"]["timeline"]
print(
    f"{NODES} nodes on {report['cores']:.1f} cores, {report['stolen']:.0%} stolen, {report['counters']['takeovers']} takeovers"
)
for what, (calm, *later) in zip(
    ("packets a second to the host", "of them from nodes 20 and up"), zip(*rates)
):
    print(f"{what}: {calm} in calm; from second {BEGINS}:", *later)
print("its stops of 200 ms, on time in each second:", *[f"{it['on_time']}/{it['valid']}" for it in pings])
share = lambda them: sum(it["on_time"] for it in them) / max(1, sum(it["valid"] for it in them))
before, after = (
    share([it for it in pings if it["at_s"] < BEGINS - 1]),
    share([it for it in pings if it["at_s"] >= ENDS + 2]),
)
print(f"before the pause {before:.0%}; from 2 s after its end {after:.0%}")
sys.exit(2 if before < 0.95 else int(after < 0.9))
