#!/usr/bin/env python3
"""When the leader's packets are held up, a default stop's turn counts although its gateway is told far past the bound
(the command's 20 ms + 50 ms). An ordinary stop moves the shard in time instead.

Other traffic builds a queue of 85 ms on n0's uplink; n0 leads the crane. Its gateway is killed and restarted, so it asks for
the default stop. The two other nodes, the client and the gateway are healthy and reach each other.
  --control   the gateway stays, and an operator sends an ordinary stop
"""

import socket
import sys
import threading

sys.dont_write_bytecode = True
from rig import *

RULES = """[[synchronizer]]
name = "brake"
scope = ["crane"]
trips = [{ message = "stop", default = { sent = 0, turn = 0, within_us = 0, spin_us = 0 }, resume = "resume" }]
"""


def hold_up(until):
    """Keeps ever more datagrams, up to 85 of a millisecond each, in n0's queue."""
    out, back = socket.socket(type=socket.SOCK_DGRAM), socket.socket(type=socket.SOCK_DGRAM)
    out.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, 1 << 20)
    out.bind(("127.0.0.10", 0))
    back.bind(("127.0.0.99", 9))
    back.settimeout(1)
    began, flying = time.time(), 0
    while time.time() < until:
        while flying < min(85, 5 + (time.time() - began) * 80):
            out.sendto(bytes(958), back.getsockname())
            flying += 1
        back.recv(2000)
        flying -= 1


def test():
    links("8mbit")
    late = 0
    for _ in range(4):
        with Cluster(cranes=(1, 0, 0), planners=(), rules=RULES) as cluster:
            gate = cluster.spawn("gate", "30", "hoist/0")
            time.sleep(1)
            queue = threading.Thread(target=hold_up, args=(time.time() + 4,))
            queue.start()
            time.sleep(1.5)
            if CONTROL:
                cluster.load("kind=stop,prio=safety,within=20,to=crane/0,for=0.001")
            else:
                gate.kill()
                gate = cluster.spawn("gate", "30", "hoist/0")
            queue.join()
            told = [ms for ms, _ in told_after(gate)]
            print(f"  the gateway was told {told} ms after the turn; takeovers: {cluster.takeovers()}")
            late += any(ms > 70 for ms in told)
    return late >= 2


main(test)
