#!/usr/bin/env python3
"""admitted-14 of 0.6.0. Two `slow` turns are gathered under `within = "30s"`. A full stop sets `within = "50ms"` before the
group counts. Turns that take 3 s, and run under the new rules, must not count.

--control: the two messages wait, but are not gathered until after the restart.
"""

import time

from rig import *

GROUP = '[[synchronizer]]\nname = "lane"\nscope = ["rig"]\natomic = [{ members = ["slow", "slow"], within = "30s" }]\n'


def test():
    c = Cluster(rigs(2), GROUP)
    buttons = [Button(c), Button(c)]
    need(c.run("apply").returncode == 0, "no first layout")
    then, release = {"then": "stamp from; spend 3000; stamp until"}, 15_000 if CONTROL else 0
    lines = [
        it.post(f"rig/{n}", "slow", then, "control", 30_000, release_ms=release)
        for n, it in enumerate(buttons)
    ]
    sleep(0.15)
    c.edit("rules.toml", "30s", "50ms")
    done = c.run("apply", "--full-stop")
    need(done.returncode == 0, done.stderr)
    c.kill(0, 1, 2)
    restarted = time.time() * 1000
    c.up()
    wait_for("outcomes", lambda: all(line in it.out for it, line in zip(buttons, lines)), 40)
    say("outcomes:", [it.out[line] for it, line in zip(buttons, lines)])
    sleep(8)
    stamps = [int(at - restarted) for n in (0, 1) for at in Button(c).where(f"rig/{n}")["counts"].values()]
    say("the turns' starts and ends, in ms after the restart:", stamps)
    need(not stamps or max(stamps) > 0, "the group counted before the full stop")
    return bool(stamps)


main(test)
