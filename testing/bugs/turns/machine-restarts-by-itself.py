#!/usr/bin/env python3
"""A machine with a trip is stopped, and its shard's disks then go back. It must not drive before somebody gives an order.

With no flag, whole machines go back, `layouts/` too (rollbacks-1).
--two        only two go back. The third ran on, but was cut off and missed the stop.
--hidden     directories with no token lie where the data should be, as 0.6.0 leaves them under a mount point (mounts-1)
--timer      the manual's restore. The backup has another actor's timer, which ends a pause with a resume.
--control    the nodes restart on their own disks, or the backup has no timer
"""

import sys

from rig import *

WAY = next((it for it in ("--two", "--hidden", "--timer") if it in sys.argv), "--whole")
PAUSE_S = 12


def once(c, *args, **more):
    button = Button(c)
    button.until_delivered(*args, **{"within": 2000, **more})
    button.proc.kill()


def drives(c):
    gateway, button = Gateway(c, "motor/0"), Button(c)
    sleep(1.5)
    button.until_delivered("rig/0", "plain", {"then": "drive 1000"}, "control", 1000)
    sleep(0.5)
    say("stopped:", bool(button.where("rig/0")["stopped"]), "| gateway:", gateway.since(T0))
    gateway.proc.terminate()
    gateway.proc.wait()
    button.proc.kill()
    return "drive" in gateway.since(T0)


def start_and_resume(c):
    """All that an operator may have to do after a backup."""
    c.up()
    sleep(1)
    c.run("release", "restart")
    once(c, "rig/0", "resume")


def restore_a_pause(c):
    once(c, "rig/0", "stop")
    if not CONTROL:
        then = f"timer plain {PAUSE_S * 1000} 1 | send rig/0 resume safety 1000"
        once(c, "rig/1", "plain", {"then": then}, "control")
    c.down()
    c.copy("data", "backup")
    start_and_resume(c)
    sleep(PAUSE_S)
    need(drives(c), "it does not drive before the stop")
    once(c, "rig/0", "stop")
    c.down()
    c.copy("backup", "data")
    # After a boot the timer waits out its time. Otherwise it is overdue, and races the default stop.
    c.boot(0, 1, 2)
    c.up()
    sleep(PAUSE_S + 2)


def roll_back(c):
    """A rollback keeps each file's creation time. So the directories are renamed, and copies serve meanwhile."""
    ns = (0, 1) if WAY == "--two" else (0, 1, 2)
    c.down()
    sh(f"cd {c.dir} && mv data kept && cp -a kept data && cp -a keys/layouts kept-layouts")
    start_and_resume(c)
    need(drives(c), "it does not drive before the stop")
    if WAY == "--two":
        c.cut_nodes([0, 1], [2])
        c.cut("ip daddr " + c.ip(2))
    once(c, "rig/0", "stop")
    c.kill(*ns)
    for n in () if CONTROL else ns:
        sh(
            f"cd {c.dir} && rm -r data/n{n} && mv kept/n{n} data/ && cp kept-layouts/*/n{n}.token* keys/layouts/*/"
        )
    if WAY == "--hidden":
        sh(f"cd {c.dir} && rm data/*/token.txt keys/layouts/*/*.token*")
    c.start(*ns)
    c.heal()
    c.healthy()
    sleep(1)


def test():
    c = Cluster(rigs(2) + MOTORS, TRIP)
    restore_a_pause(c) if WAY == "--timer" else roll_back(c)
    say("status exits with", c.run("status").returncode)
    return drives(c)


main(test)
