#!/usr/bin/env python3
"""sockets-3: handlers end their process or their thread, as a library might, while stops are sent to every node's shard.

Usage: handlers-give-up.py HOW [after=MS] [messages=N] [desks=N] [--control]

HOW is rust, exit, _exit, abort, pthread_exit or thread. Each of `desks` actors, on different nodes, gets `messages`, whose
handlers first work for `after`. A node is started again 1 s after it ends, as by the unit. The bug shows if two nodes are
down together, or a message is not missed. --control sends one message, whose handler gives up at once.
"""

import sys
from collections import Counter

sys.path.insert(0, "testing/bugs/turns")
from rig import CONTROL, Button, Cluster, main, now, say, sleep

ENTRIES = '[[actors]]\ntype = "crane"\ncount = 3\nequipment = true\n[[actors]]\ntype = "desk"\ncount = 3\n'


def option(name: str, default: int) -> int:
    given = [int(it.split("=")[1]) for it in sys.argv if it.startswith(name + "=") and not CONTROL]
    return given[0] if given else default


def outcomes(button: Button) -> Counter[str]:
    last = [said[-1] for said in [*button.out.values()] if "outcome" in said[-1]]
    return Counter(it.get("reason") or it["outcome"] for it in last)


def test() -> bool:
    cluster = Cluster(ENTRIES)
    stops, sender = Button(cluster), Button(cluster)
    message, count = {"how": sys.argv[1], "after_ms": option("after", 0)}, 0
    for _ in range(option("messages", 1)):
        for desk in range(option("desks", 1)):
            sender.post(f"desk/{desk}", "give-up", message, "normal", 10_000)
            count += 1
    began, ended, deaths, most_down = now(), {}, [], 0
    while now() - began < 12:
        for n in range(3):
            stops.post(f"crane/{n}", "stop", within=1000)
            if not cluster.is_alive(n) and n not in ended:
                ended[n] = now()
                deaths.append(f"n{n} at {ended[n] - began:.1f} s ({cluster.nodes[n].returncode})")
            elif n in ended and now() - ended[n] > 1:
                del ended[n]
                cluster.start(n)
        most_down = max(most_down, len(ended))
        sleep(0.1)
    sleep(1.1)
    runs = sum(cluster.read(f"n{n}.log").count("the handler runs") for n in range(3))
    say(f"{runs} runs for {count} messages, and {len(deaths)} deaths:", deaths[:9])
    say("messages:", dict(outcomes(sender)), "stops:", dict(outcomes(stops)))
    return most_down > 1 or outcomes(sender)["handler_failed"] + outcomes(sender)["expired"] < count


main(test, "recovery")
