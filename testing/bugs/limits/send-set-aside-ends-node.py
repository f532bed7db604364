#!/usr/bin/env python3
"""A node panics, or a stream jams, once a send that waits for its release is set aside ahead of unanswered ones.

planner/0 sends to another shard one message that is held for 30 s, and 2,000 that are delivered at once. All nodes are
killed 0.4 s later, and started again. Then planner/0 sends there with another priority.
--cut: nobody is killed. The other shard's nodes are paused while 300 messages are sent, until those are `Unconfirmed`
for good. `settle_within` is 2 s, to save time.
--jam: as --cut, but the later sends have the same priority as the first ones. They are 30 lots of 100, at 500 a second.
--client: as --cut, but a client is the sender, and what it sends later is a stop.
--control: the first message is not held.
"""

import sys
from collections import Counter

sys.dont_write_bytecode = True
sys.path.insert(0, "testing/bugs/rules")
from rig import *

JAM, CLIENT = "--jam" in sys.argv, "--client" in sys.argv
CUT = JAM or CLIENT or "--cut" in sys.argv
# planner/N is on node-N, and planner/9 with planner/3.
ACTORS = (
    '[[actors]]\ntype = "crane"\ncount = 6\nequipment = true\n[[actors]]\ntype = "planner"\ncount = 12\n'
    + ('[settings]\nsettle_within = "2s"\n' if CUT else "")
)


def send(to, **terms):
    return dict(do="send", to=to, kind="run", within=10_500, priority="bulk") | terms


def outage(cluster, meanwhile):
    time.sleep(1)
    for n in (3, 4, 5):
        cluster.nodes[n].send_signal(signal.SIGSTOP)
    meanwhile()
    time.sleep(13.5)
    for n in (3, 4, 5):
        cluster.nodes[n].send_signal(signal.SIGCONT)


def from_client(cluster, client):
    client.start("crane/3", "run", within=40_000, release_ms=0 if CONTROL else 30_000)
    outage(cluster, lambda: [client.start("crane/3", "run", within=10_500) for _ in range(300)])
    time.sleep(2)
    began = time.monotonic_ns()
    client.start("crane/3", "stop", priority="safety")
    time.sleep(2)
    stops = [it for it in cluster.turns("crane/3") if it["kind"] == "stop" and it["t0"] > began]
    print(f"stops that ran: {len(stops)}; the client's exit status: {client.process.poll()}")
    return not stops


def test():
    cluster = Cluster(ACTORS, nodes=6)
    client = cluster.sender()
    first = send("planner/9", within=40_000, release=0 if CONTROL else 30_000)
    if CLIENT:
        return from_client(cluster, client)
    if CUT:
        client.script("planner/0", first)
        outage(cluster, lambda: client.script("planner/0", *[send("planner/3")] * 300, kind="slow"))
    else:
        client.script("planner/0", first, *[send("planner/3")] * 2000, kind="slow", within=3000)
        time.sleep(0.4)
        cluster.down(signal.SIGKILL)
        time.sleep(0.7)
        cluster.up()
    time.sleep(2)
    later = [send("planner/3", id="later")] * 100 if JAM else [send("planner/3", priority="control")]
    for _ in range(30 if JAM else 5):
        client.send("planner/0", "slow", msg(script=later))
        time.sleep(0.2)
    ended = [n for n, node in cluster.nodes.items() if node.poll() is not None]
    for n in ended:
        print(f"node-{n}:", *[it[:100] for it in cluster.read(f"log-{n}").splitlines() if "panicked" in it])
    if ended or not JAM:
        return bool(ended)
    time.sleep(12)
    turns = [it for it in cluster.turns("planner/0", "planner/3") if it["id"] == "later"]
    fates = Counter(it["note"].get("outcome", "delivered")[:18] for it in turns)
    print("the 3,000 later sends:", dict(fates))
    return fates["delivered"] < 2700


main(test)
