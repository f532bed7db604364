#!/usr/bin/env python3
"""The leader is killed while a drain's newcomer copies 48 MiB. The shard halts until it is back, though a follower
has every entry, and `go-on-without` refuses to act.

--control   the leader is killed after the copy
"""

from moves import *

ACTORS = 16


def test():
    entries = rigs(ACTORS + 1, 'node = "n0"') + MOTORS
    c = Cluster(entries, TRIP, ("main",) * 4, '[settings]\nreplace_after = "3s"\n')
    b = Button(c)
    for n in range(ACTORS):
        b.until_delivered(f"rig/{n + 1}", "slow", {"then": f"grow {3 << 20}"}, "control", 3000)
    c.healthy()
    c.spawn(["drain", "n1"], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    wait_for("move", lambda: "n3" in shard(c)["members"])
    if CONTROL:
        c.healthy()
    dead = shard(c)["leader"]
    need(dead, "no leader")
    c.kill(int(dead[1:]))
    sleep(10)
    outcomes = stops(b)
    say(f"only {dead} is down; stops:", outcomes, shard(c))
    if "delivered" not in outcomes:
        ran = c.run("go-on-without", dead, "--accept-loss", "--timeout", "5")
        say("go-on-without exits with", ran.returncode, ran.stderr.strip(), stops(b))
        return True


main(test)
