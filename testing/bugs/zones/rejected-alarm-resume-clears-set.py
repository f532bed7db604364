#!/usr/bin/env python3
"""A resume alarm that every member's handler rejects still ends the set's stop, so a joiner drives in.

`yard` has rig/0, and is stopped. A `demand` on rig/2 then sends `resume` to `yard`, and rig/0's handler returns an error at
each try. rig/1 joins and drives.
  --control   the alarm, which is rejected too, is of a safety kind that is no resume
"""

from common import *

ALARM = f'''[[synchronizer]]
name = "all-clear"
scope = ["rig/2"]
[[synchronizer.demand]]
after = "enter"
expect = "exit"
within = "300ms"
otherwise = {{ send = "{"urgent" if CONTROL else "resume"}", with = {{ then = "fail" }}, to = "yard", deadline = "100ms" }}
'''


def test():
    c = Cluster(rigs(3) + MOTORS + changing("yard", '"rig/0"', '"rig/0", "rig/1"'), TRIP + ALARM)
    _member, joiner, b = Gateway(c, "motor/0"), Gateway(c, "motor/1"), Button(c)
    need(b.reached("yard", "stop") == ["rig/0"], "the stop failed")
    sleep(0.5)
    b.must("rig/2", "enter", None, "control", 1000)
    sleep(1.5)
    began = now()
    b.joins("rig/1", "join yard | drive 500")
    sleep(0.5)
    turns = json.loads(c.run("inspect", "rig/0", "--json").stdout)["latch"]["value"]["turns"]
    need(turns == ["stop:"], f"the member's counted safety turns are {turns}")
    say(
        "member rig/0:",
        [
            line
            for line in c.run("inspect", "rig/0").stdout.splitlines()
            if line.startswith(("STOPPED", "latch"))
        ],
    )
    tries = [line for line in c.run("history", "--actor", "rig/0").stdout.splitlines() if "fail" in line]
    need(tries, "the alarm was never tried")
    say(len(tries), "tries of the alarm are on record, such as:", tries[-1])
    say("joiner rig/1:", b.where("rig/1")["notes"], "| its gateway:", joiner.show(began))
    return "drive" in joiner.since(began)


main(test)
