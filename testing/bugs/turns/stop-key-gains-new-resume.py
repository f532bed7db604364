#!/usr/bin/env python3
"""admitted-21 of 0.6.0. A stop button gets its key with the defaults. A trip then names `proceed` as its resume. The
button's key must not resume.

--control: the key is issued after that.
"""

from rig import *

ENTRIES = (
    '[[actors]]\ntype = "cart"\ncount = 1\nequipment = true\n[[endpoint]]\nname = "wheel"\neach = "cart"\n'
)


def test():
    c = Cluster(ENTRIES)
    issue = lambda: c.key("button", "--priority", "safety", "--target", "cart")
    key = None if CONTROL else issue()
    c.write("rules.toml", TRIP.replace("rig", "cart").replace('"resume"', '"proceed"'))
    c.change_at_full_stop()
    c.release()
    button, operator = Button(c, key=key or issue()), Button(c)
    button.until_delivered("cart/0", "stop", within=1000)
    operator.until_delivered("cart/0", "stop", within=1000)
    sleep(0.2)
    say("the button's resume:", button.send("cart/0", "proceed", within=1000)[-1])
    return not operator.where("cart/0")["stopped"]


main(test)
