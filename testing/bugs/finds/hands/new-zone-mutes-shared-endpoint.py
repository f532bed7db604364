#!/usr/bin/env python3
"""`apply` adds a zone whose actors may send to a running belt. The new zone goes down before the addition has ended.

The old zone's held and slow commands must still reach the belt. With `--control` the new actor is a cart, which may not send to it.
"""

import sys

sys.path.insert(0, "testing/bugs/turns")
from rig import *


def test():
    belt = '[[endpoint]]\nname = "belt"\nfrom = ["rig"]\n'
    c = Cluster(rigs(1, 'zone = "east"') + belt, zones=("east",) * 3)
    gateway, sender = Gateway(c, "belt"), Button(c)

    def handed():
        began = now()
        sender.do("rig/0", "send @belt beat control 1000 200")
        sleep(1.2)
        sender.must("rig/0", "slow", {"then": "spend 150; send @belt drive control 1000"}, "control", 3000)
        sleep(1.2)
        say(gateway.show(began))
        return {"beat", "drive"} <= set(gateway.since(began))

    need(handed(), "no commands before the change")
    nodes = "".join(
        f'[[node]]\nname = "n{n}"\naddress = "{c.ip(n)}:7400"\nzone = "west"\n' for n in (3, 4, 5)
    )
    actor = rigs(1, 'zone = "west"').replace("rig", "cart" if CONTROL else "rig")
    c.write("new.toml", c.run("layout").stdout + nodes + actor)
    c.start(3, 4, 5, args=["-c", "new.toml"])
    sleep(1)
    apply = c.spawn(["apply", "-c", "new.toml"], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    wait_for("version 2", lambda: "at version 2" in c.run("status").stdout)
    c.kill(3, 4, 5)
    sleep(2)
    need(apply.poll() is None and "at version 2" in c.run("status").stdout, "the addition had ended")
    is_bug = not handed()
    say("the sender was told:", sender.where("rig/0")["notes"])
    return is_bug


main(test)
