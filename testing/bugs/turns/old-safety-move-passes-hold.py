#!/usr/bin/env python3
"""A safety turn sends a move to a gateway that is cut off. All nodes restart, and the cut ends. No order is given.

The gateway must not be handed the move. With --control an ordinary turn sends it, as `control`.
"""

from rig import CONTROL, MOTORS, Button, Cluster, Gateway, main, now, rigs, say, sleep


def is_moved(heal_after: float, moves: int) -> bool:
    cluster = Cluster(rigs(1) + MOTORS)
    gateway, button = Gateway(cluster, "motor/0"), Button(cluster)
    cluster.cut_client(gateway)
    kind, priority = ("plain", "control") if CONTROL else ("urgent", "safety")
    for _ in range(moves):
        button.must("rig/0", kind, {"then": f"send @motor/0 drive {priority} 9000"}, priority)
    cluster.term(0, 1, 2)
    since = now()
    cluster.start(0, 1, 2)
    sleep(heal_after)
    cluster.heal()
    sleep(3)
    say(f"{moves} sent, cut ended after {heal_after} s:", gateway.show(since))
    cluster.close()
    return "drive" in gateway.since(since)


main(lambda: sum(is_moved(heal_after, moves) for heal_after in (0, 1) for moves in (1, 2)))
