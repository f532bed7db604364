#!/usr/bin/env python3
"""After an edit that changes which message ends a stop, `inspect` says STOPPED for good of a machine that has been resumed and drives.

cart/0 takes `stop` and `proceed`. It is stopped. Then the rules file gains a trip with `resume = "proceed"`, and all nodes restart.
  --control   the trip is declared from the start
"""

from common import *

CART_TRIP = (
    '[[synchronizer]]\nname = "brake"\nscope = ["cart"]\ntrips = [{ message = "stop", resume = "proceed" }]\n'
)


def test():
    entries = '[[actors]]\ntype = "cart"\ncount = 1\nequipment = true\n[[endpoint]]\nname = "wheel"\neach = "cart"\n'
    c = Cluster(entries, CART_TRIP if CONTROL else "# None.\n")
    Button(c).must("cart/0", "stop", within=1000)
    c.down()
    open(c.dir + "/rules.toml", "w").write(CART_TRIP)
    c.up()
    gateway, b = Gateway(c, "wheel/0"), Button(c)
    for kind in ("proceed", "stop", "proceed"):
        b.must("cart/0", kind, within=1000)
        sleep(0.3)
    began = now()
    b.do("cart/0", "drive 500")
    wait_for("drive", lambda: "drive" in gateway.since(began))
    lines = [
        line
        for line in c.run("inspect", "cart/0").stdout.splitlines()
        if line.startswith(("STOPPED", "latch"))
    ]
    say("it drives, and `inspect` says:", lines)
    return any(line.startswith("STOPPED") for line in lines)


main(test)
