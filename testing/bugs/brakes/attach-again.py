#!/usr/bin/env python3
"""A Rust gateway attaches twice on one client. See `again` in lab/src/main.rs.

(default)   it drops its attachment with no trip open, and attaches again at once. That stops the machine.
--waiting   it attaches again while a safety command waits. The new attachment begins with that, not with `GoSafe`.
--control   it waits 300 ms between the drop and the second attachment.
"""

from rig import *


def test():
    how, wrong = "drop-and-wait" if CONTROL else "waiting" if "--waiting" in sys.argv else "drop", 0
    for _ in range(8):
        c = Cluster(lab(), rigs(1) + MOTORS, TRIP)
        ran = c.run("again", how)
        need(ran.returncode == 0, ran.stderr)
        handed, stopped = ran.stdout.split(), Button(c).where("rig/0")["stopped"]
        say("the second attachment is handed", handed, "| latch:", stopped)
        wrong += handed[:1] != ["go_safe"] or bool(stopped)
        c.close()
    say(wrong, "of 8")
    return wrong


main(test, needs_lab=True)
