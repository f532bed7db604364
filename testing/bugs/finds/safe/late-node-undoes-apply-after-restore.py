#!/usr/bin/env python3
"""After a restore on new disks, a node that returns late replaces the layout with the one from before the restore.

Three of four hosts lose everything, and the fourth is off. The three are restored, and the operator applies a change.
The fourth is then restored with the same file and id, as the manual says. Its `layouts/` has a higher version number.

  (no option)  the change is a new rule. The rule is taken out, and a message that it forbids is delivered.
  --actors     the change adds two actors. New clients then reach no shard, so a stop fails.
  --empty      the fourth node starts with an empty directory, in place of its restore.
  --control    the fourth host has lost its `layouts/` too.
"""

import shutil
import sys
import time

from common import *

GATE = '[[synchronizer]]\nname = "gate"\nscope = ["rig"]\n[[synchronizer.requires]]\nmessage = "enter"\nafter = "beat"\n'


def test():
    c = Cluster(rigs(3, 'sets = ["quay"]') + MOTORS, TRIP, start=False)
    c.append_node(3)
    c.start(0, 1, 2, 3)
    c.healthy()
    must(c, "backup", "monday")
    for _ in range(3):
        apply(c, rigs(1, 'node = "n0"') + MOTORS)
    c.down()
    for n in range(4 if CONTROL else 3):
        sh(f"cd {c.dir}; rm -r data/n{n} keys/layouts/*/n{n}.*")

    restore = ["restore", "monday", "--id", str(int(time.time())), "--node"]
    for n in range(3):
        must(c, *restore, f"n{n}")
    c.start(0, 1, 2)
    sleep(2)
    c.write("cluster.toml", must(c, "layout"))  # The last files have actors that the backup lacks.
    c.release()
    if "--actors" in sys.argv:
        said = apply(c, '[[actors]]\ntype = "cart"\ncount = 2\nequipment = true\nnode = "n0"\n')
        wait_for("new actor", lambda: ask(c, "cart/0"))
    else:
        said = apply(c, rules=TRIP + GATE)
    say(*(line for line in said.splitlines() if "in force" in line))
    enter = lambda: c.run("send", "rig/1", "enter", "--priority", "control", "--within", "500ms")
    need("--actors" in sys.argv or "gate/requires" in enter().stdout, "the new rule does not hold")

    if "--empty" in sys.argv:
        shutil.rmtree(f"{c.dir}/data/n3", ignore_errors=True)
    else:
        refused = c.run(*restore, "n3").returncode
        say("the restore of n3", "was refused" if refused else "is done")
    c.start(3)
    sleep(6)
    say(*c.run("status").stdout.splitlines()[:2])
    if "--actors" in sys.argv:
        stop = ["send", "quay", "stop", "--broadcast", "--priority", "safety", "--within", "2s"]
        stops = [c.run(*stop) for _ in range(3)]
        say(
            "three stops exit with",
            [it.returncode for it in stops],
            stops[-1].stdout[:200],
            stops[-1].stderr[:200],
        )
        say("cart/0 answers", answer := ask(c, "cart/0"))
        return all(it.returncode for it in stops) or not answer
    has_rule, entered = "gate" in must(c, "layout", "--rules"), enter()
    say("the layout", "has" if has_rule else "LACKS", "the rule;", entered.stdout.strip())
    return not has_rule or entered.returncode == 0


main(test)
