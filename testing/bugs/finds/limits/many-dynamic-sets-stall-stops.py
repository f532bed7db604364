#!/usr/bin/env python3
"""With a thousand dynamic sets, a shard's work grows with sets times machines, and stops wait for it.

Three nodes have MACHINES machines with a trip, and SETS dynamic sets of one first member each, which any may join. A button
sends stops of 100 ms to three machines. Meanwhile `apply` adds one machine, or with --kill a leader is killed.
--start only starts the cluster, with 3,000 of each, and wants every stop delivered from 10 s on.
--control has ten such sets, and --fixed makes all sets fixed. It needs three cores.
"""

import os
import sys
import threading

sys.path.insert(0, "testing/bugs/turns")
from rig import *

START = "--start" in sys.argv
MACHINES = int(os.environ.get("MACHINES", 3000 if START else 1260))
SETS = 10 if CONTROL else int(os.environ.get("SETS", 3000 if START else 1000))


def test():
    member = lambda at: f'"rig/{at % MACHINES}"'
    fixed = lambda name, members: f'[[set]]\nname = "{name}"\nmembers = [{members}]\n'
    sets = "".join((fixed if "--fixed" in sys.argv else changing)(f"s{at}", member(at)) for at in range(SETS))
    cluster = Cluster(rigs(MACHINES) + sets + MOTORS, TRIP)
    stats = lambda: [
        open(f"/proc/{it.pid}/stat").read().rsplit(") ", 1)[1].split()
        for it in cluster.nodes.values()
        if it.poll() is None
    ]
    worked = lambda: sum(int(it[11]) + int(it[12]) for it in stats()) / 100
    deposed = lambda: sum(cluster.read(f"n{n}.log").count('"deposed"') for n in range(3))
    button = Button(cluster)
    sleep(10 if START else 4)
    say(
        f"{MACHINES} machines and {SETS} sets: the start took {worked():.1f} s of processor time, and deposed {deposed()} leaders"
    )
    done, sent = threading.Event(), []

    def press():
        while not done.wait(0.02) and len(sent) < 5000:
            began = now()
            sent.append(
                (
                    began,
                    all(
                        it["outcome"] == "delivered"
                        for it in button.send(f"rig/{len(sent) % 3}", "stop", within=100)[-1:]
                    ),
                )
            )

    presser = threading.Thread(target=press, daemon=True)
    presser.start()
    is_calm, end = lambda: len(sent) >= 90 and all(ok for _, ok in sent[-90:]), now() + 25
    while not START and not is_calm() and now() < end:
        sleep(0.1)
    if not START and not is_calm():
        done.set()
        presser.join()
        say("stops still fail half a minute after the start")
        return True
    began, before = now(), (worked(), deposed())
    if START:
        sleep(10)
    elif "--kill" in sys.argv:
        cluster.kill(0)
        before = worked(), deposed()
        sleep(6)
    else:
        cluster.write("new.toml", cluster.run("layout").stdout + "\n" + rigs(1) + MOTORS)
        say("apply exits with", cluster.run("apply", "-c", "new.toml").returncode)
    took = now() - began
    done.set()
    presser.join()
    during = [(at, ok) for at, ok in sent if at >= began]
    good = [began, *[at for at, ok in during if ok], began + took]
    failed, gap = sum(not ok for _, ok in during), max(late - early for early, late in zip(good, good[1:]))
    say(
        f"in {took:.1f} s: {worked() - before[0]:.1f} s of processor time, {deposed() - before[1]} leaders deposed;"
        f" {failed} of {len(during)} stops of 100 ms failed, and none passed for {gap:.2f} s"
    )
    return failed > 2


main(test)
