#!/usr/bin/env python3
"""A machine that `apply --full-stop` adds on a new shard gets no stop and no hold, and drives with no release or resume.

--no-trip    it has no trip, so it should be under a machine hold.
--no-set     it is in no set, and all other machines are stopped first, as step 2 says.
--zone       likewise, but it comes with a new zone and its set.
--retired    the new shard falls on three retired nodes. A plain `apply` refuses that, and advises `--full-stop`.
--control    a plain `apply` adds it, before the same restart.
"""

from common import *


def test():
    spare = not {"--zone", "--retired"} & set(sys.argv)
    c = Cluster(
        rigs(3, 'sets = ["quay"]') + MOTORS,
        "# None.\n" if "--no-trip" in sys.argv else TRIP,
        zones=("main",) * (3 + spare),
    )
    sleep(1)
    if "--retired" in sys.argv:
        [c.append_node(n) for n in (3, 4, 5)]
        must(c, "apply")
        c.start(3, 4, 5)
        c.healthy()
        for n in (3, 4, 5):
            c.edit("cluster.toml", f'name = "n{n}"\n', f'name = "n{n}"\nretired = true\n')
        must(c, "apply")
        c.term(3, 4, 5)
        [c.nodes.pop(n) for n in (3, 4, 5)]
    if {"--zone", "--no-set"} & set(sys.argv):
        Button(c).must("quay", "stop", how="broadcast", within=1000)
    if "--zone" in sys.argv:
        for n in (3, 4, 5):
            c.append_node(n)
            c.write("cluster.toml", 'zone = "east"\n', "a")
    c.write(
        "cluster.toml",
        rigs(
            1,
            ""
            if "--no-set" in sys.argv
            else 'sets = ["yard"]'
            if "--zone" in sys.argv
            else 'sets = ["quay"]',
        )
        + MOTORS,
        "a",
    )
    if CONTROL:
        must(c, "apply")
        sleep(3)
    elif (done := show(c, "apply", "--full-stop")).returncode:
        need("would not start stopped" in " ".join(done.stderr.replace("│", "").split()), done.stderr)
        return "--full-stop" in show(c, "apply", "--dry-run").stderr
    c.down()
    "--zone" in sys.argv and c.start(3, 4, 5)
    c.start(*range(3 + spare))
    c.healthy()
    gateway, button = Gateway(c, "motor/3"), Button(c)
    sleep(3)
    show(c, "actors")
    for when in "before", "after":
        button.send("rig/3", "plain", {"then": "drive 1000"}, "control", 1000)
        sleep(1)
        say(when, "`release restart`, the new machine has got", gateway.since(0))
        c.release()
    return "drive" in gateway.since(0)


main(test)
