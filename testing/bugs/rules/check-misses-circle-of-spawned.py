"""`check` accepts messages that require each other in a circle, if their type is only ever spawned.

--control: one actor of the type is listed.
"""

from rig import *

ACTORS = (
    '[[actors]]\ntype = "crane"\ncount = 3\nequipment = true\n'
    + '[[actors]]\ntype = "planner"\ncount = 1\n' * CONTROL
)
RULES = '[[synchronizer]]\nname = "visit"\nscope = ["planner"]\n' + "".join(
    f'[[synchronizer.requires]]\nname = "{a}"\nmessage = "{a}"\nafter = "{b}"\n'
    for a, b in (("lift", "lock"), ("lock", "lift"))
)


def test():
    done = Cluster(ACTORS, RULES, start=False).run("check")
    print(done.stdout + done.stderr)
    return done.returncode == 0


main(test)
