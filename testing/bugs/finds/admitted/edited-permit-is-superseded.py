#!/usr/bin/env python3
"""A permit is `superseded` after an edit, though nothing was revoked. With --control no rule is edited."""

from common import *


def test():
    rule = '[[synchronizer]]\nname = "lock"\nscope = ["rig"]\n[[synchronizer.requires]]\nmessage = "drive"\nafter = "enter"\n'
    c = Cluster(rigs(1) + MOTORS, TRIP + rule + 'revoked_by = "exit"\n')
    button = Button(c)
    line = button.post("rig/0", "enter", None, "control", 20000, release_ms=7000)
    sleep(0.3)
    if not CONTROL:
        c.edit("rules.toml", '"exit"', '["exit", "beat"]')
        need(command(c, "apply").returncode == 0, "not applied")
    button.sync()
    say(button.out[line])
    return button.out[line][-1].get("reason") == "superseded"


main(test)
