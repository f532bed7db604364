#!/usr/bin/env python3
"""A machine with a trip is stopped, and its shard's disks then go back. It must not drive before somebody gives an order.

With no flag, whole machines go back, `layouts/` too (rollbacks-1).
--two        only two go back. The third ran on, but was cut off and missed the stop.
--apart      likewise, and the two serve before they meet the third, so that the shard has two histories
--hidden     directories with no token lie where the data should be, as 0.6.0 leaves them under a mount point (mounts-1)
--timer      the manual's restore. The backup has another actor's timer, which ends a pause with a resume.
--control    the nodes restart on their own disks, or the backup has no timer
"""

import sys

from rig import *

WAY = next((it for it in ("--two", "--apart", "--hidden", "--timer") if it in sys.argv), "--whole")
IS_PAIR = WAY in ("--two", "--apart")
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


def settle(c):
    """A pair that has just begun to serve when it meets the third has forked the history. The shard rightly waits.

    The operator makes the worse choice, and gives up the only copy that has the stop.
    """

    def is_settled():
        if IS_PAIR and not CONTROL and "different histories" in c.run("status").stdout:
            say("the history has forked")
            c.run("go-on-without", "n2", "--accept-loss")
        return c.is_healthy()

    wait_for("healthy cluster", is_settled, 40)


def roll_back(c):
    """A rollback keeps each file's creation time. So the directories are renamed, and copies serve meanwhile."""
    ns = (0, 1) if IS_PAIR else (0, 1, 2)
    c.down()
    sh(f"cd {c.dir} && mv data kept && cp -a kept data && cp -a keys/layouts kept-layouts")
    start_and_resume(c)
    need(drives(c), "it does not drive before the stop")
    if IS_PAIR:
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
    if WAY == "--apart":
        once(c, "rig/0", "where", None, "control", how="ask")
    c.heal()
    settle(c)
    sleep(1)
    # The first look can come before the nodes have compared their logs.
    settle(c)


def test():
    c = Cluster(rigs(2) + MOTORS, TRIP)
    restore_a_pause(c) if WAY == "--timer" else roll_back(c)
    say("status exits with", c.run("status").returncode)
    return drives(c)


main(test)
