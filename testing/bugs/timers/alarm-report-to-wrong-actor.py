#!/usr/bin/env python3
"""An alarm's recipient in another shard retires. The report goes to the actor with the raiser's slot in that shard.

rig/0 (on n0) raises `hoist` for rig/2 (on n1), where an `atomic` rule has it wait for a partner. rig/2 retires. rig/1 is the
first actor on n1, as rig/0 is on n0, and has no part in any of this.
  --held      an interlock holds the alarm, and no `atomic` rule: nobody at all is told
  --control   rig/2 retires before the alarm is raised
"""

from rig import *

WATCHDOG = """[[synchronizer]]
name = "watchdog"
scope = ["rig/0"]
[[synchronizer.demand]]
after = "beat"
expect = "beat"
within = "200ms"
otherwise = { send = "hoist", with = { then = "note hoisted" }, to = "rig/2", deadline = "500ms" }
"""
TANDEM = """[[synchronizer]]
name = "tandem"
scope = ["rig/2", "rig/3"]
[[synchronizer.atomic]]
members = ["hoist", "hoist"]
within = "100ms"
"""
LANE = """[[synchronizer]]
name = "lane"
scope = ["rig/2"]
[[synchronizer.interlock]]
message = "hoist"
after = "enter"
until = "exit"
"""


def test():
    c = Cluster(
        rigs(1, 'node = "n0"') + rigs(3, 'node = "n1"') + MOTORS,
        WATCHDOG + (LANE if "--held" in sys.argv else TANDEM),
    )
    b = Button(c)
    b.must("rig/2", "enter", None, "control")
    if CONTROL:
        b.do("rig/2", "retire")
    b.must("rig/0", "beat", None, "control")
    sleep(0.5)
    if not CONTROL:
        need(not times(b.where("rig/2")["notes"], "hoisted"), "the alarm did not wait")
        b.do("rig/2", "retire")
    sleep(12)
    told = {name: reports(b.where(name)) for name in ("rig/0", "rig/1", "rig/3")}
    say("reports:", told)
    return not told["rig/0"] or told["rig/1"] or told["rig/3"]


main(test)
