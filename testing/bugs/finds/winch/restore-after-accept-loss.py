#!/usr/bin/env python3
"""A backup that is restored after `--accept-loss` gets an older layout than its own.

n0 is down while a rule (or with --actors a machine) is added, and a backup is taken. n1 and n2 are lost whole.

  --control    no `--accept-loss` before the restore.
"""

from common import *


def test():
    c = Cluster(rigs(3, 'sets = ["quay"]') + MOTORS, TRIP)
    sleep(2)
    c.term(0)
    if "--actors" in sys.argv:
        apply(c, rigs(2, 'sets = ["quay"]') + MOTORS)
        sleep(4)
        Button(c).do("rig/4", "count job")
    else:
        apply(c, rules=TRIP + rule("gate", "enter"))
    enter = lambda: show(c, "send", "rig/1", "enter", "--priority", "control", "--within", "1s")
    enter()
    show(c, "backup", "b")
    c.kill(1, 2)
    sh(f"cd {c.dir}; rm -r data/n1 data/n2 keys/layouts/*/n[12].*")
    c.start(0)
    sleep(2)
    if not CONTROL:
        need(accept_loss(c, (1, 2)).returncode == 0, "loss")
        take_back(c, 1, 2)
    c.term(0)
    if show(c, "restore", "b").returncode:
        return True
    c.start(0, 1, 2)
    sleep(5)
    show(c, "release", "restart", "--timeout", "5")
    show(c, "status")
    show(c, "actors")
    if "--actors" in sys.argv:
        say(ask(c, "rig/4"))
        return not ask(c, "rig/4")
    return "gate/requires" not in enter().stdout


main(test)
