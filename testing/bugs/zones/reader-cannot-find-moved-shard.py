#!/usr/bin/env python3
"""Once a shard's first three nodes are replaced, `inspect` and `history` cannot read it with a key that also names a target.

The key may read, and may stop rig/1 (zone b). rig/0's nodes (zone a) are replaced one by one and retired. The cluster is healthy.
  --control   the last of the three stays
"""

from common import *


def test():
    c = Cluster(rigs(1, 'node = "n0"') + rigs(1, 'node = "n6"') + MOTORS, TRIP, "aaaaaabbb")
    need(sorted(c.members()) == ["n0", "n1", "n2"], f"it starts on {c.members()}")
    key = c.key("console", "--read", "--priority", "safety", "--target", "rig/1", "--kind", "stop")
    for old in range(2 if CONTROL else 3):
        replace(c, old, old + 3)
    sleep(NEWS_LASTS)
    say("the shard is on", c.members(), "and status exits", c.run("status").returncode)
    Button(c).must("rig/0", "stop", within=1000)
    need(
        "STOPPED" in c.run("inspect", "rig/0", "--key", c.key("dashboard", "--read")).stdout,
        "a key that only reads fails too",
    )
    need(c.run("inspect", "rig/1", "--key", key).returncode == 0, "the key cannot read at all")
    failed = 0
    for command in (["inspect", "rig/0"], ["history", "-n", "2"]):
        done = c.run(*command, "--key", key)
        say(command[0], brief(done, 300))
        failed += done.returncode != 0 or "from key operator" not in done.stdout
    follower = c.spawn(["history", "--follow", "--key", key], stdout=subprocess.PIPE, stderr=subprocess.PIPE)
    sleep(20)
    follower.terminate()
    out, err = follower.communicate()
    say(
        "in 20 s, `history --follow` has",
        sum("rig/0" in line for line in out.splitlines()),
        "events of rig/0;",
        err.strip(),
    )
    return failed or "rig/0" not in out


main(test)
