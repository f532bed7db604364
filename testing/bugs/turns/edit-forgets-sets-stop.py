#!/usr/bin/env python3
"""A zone is stopped, and the files are edited. Its member stays stopped, but a joiner gets no default stop, and drives.

(default)   `yard` was a fixed set, and is given `may_join`
--rename    the trip's stop gets a new name, as when its type changes; its resume is the same
--control   `yard` has `may_join` from the start, and the restart changes nothing
"""

from rig import *


def test():
    rename, fixed = "--rename" in sys.argv, '[[set]]\nname = "yard"\nmembers = ["rig/0"]\n'
    c = Cluster(rigs(2) + MOTORS + (changing("yard", '"rig/0"') if rename or CONTROL else fixed), TRIP)
    b = Button(c)
    need(b.reached("yard", "stop") == ["rig/0"], "the stop failed")
    sleep(1)
    b.proc.kill()
    c.down()
    if CONTROL:
        pass
    elif rename:
        c.edit("rules.toml", '"stop"', '"brake", default = { on = true }')
    else:
        c.edit("cluster.toml", fixed, changing("yard", '"rig/0"'))
    c.up()
    gateway, b, began = Gateway(c, "motor/1"), Button(c), now()
    b.joins("rig/1", "join yard | drive 500")
    sleep(0.5)
    need(b.where("rig/0")["stopped"], "the member is not stopped")
    say("joiner:", b.where("rig/1")["notes"], "| its gateway:", gateway.show(began))
    return "drive" in gateway.since(began)


main(test)
