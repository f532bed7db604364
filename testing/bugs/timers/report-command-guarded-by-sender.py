#!/usr/bin/env python3
"""A command of `outcome` is withdrawn by an interlock that only the sending turn was under, if the refusal came in the same job.

`hoist` may not run between `enter` and `exit`. A hoist's turn changes 2 MB and makes a send with no time to go, which is refused.
`outcome` then commands the machine. The gateway's link is down for a moment, in which `enter` runs.
  --no-enter  `enter` is left out. This passes.
  --control   the hoist's turn is small, and its send is refused through the log
"""

from rig import *

RULES = '[[synchronizer]]\nname = "lane"\nscope = ["rig"]\n[[synchronizer.interlock]]\nmessage = "hoist"\nafter = "enter"\nuntil = "exit"\n'


def test():
    c = Cluster(rigs(2) + MOTORS, RULES)
    gateway, b, wrong = Gateway(c, "motor/0"), Button(c), 0
    for _ in range(3):
        b.must("rig/0", "exit", None, "control")
        c.cut_client(gateway)
        began = now()
        b.must(
            "rig/0",
            "hoist",
            {
                "then": f"grow {1000 if CONTROL else 2000000}; on-report drive 5000; send rig/1 plain control 0"
            },
            "control",
            2000,
        )
        sleep(0.2)
        if "--no-enter" not in sys.argv:
            b.must("rig/0", "enter", None, "control")
        c.heal()
        sleep(3)
        told = reports(b.where("rig/0"))
        say("gateway:", gateway.show(began), "| reports:", told[-2:])
        wrong += "drive" not in gateway.since(began)
    return wrong


main(test)
