#!/usr/bin/env python3
"""node-2's process died long before, and its host has kept its boot. The pair accepts a message, gets SIGTERM, and both its hosts
reboot. node-2 is started first. --control reboots only node-0's host, and node-2 stays dead."""

import sys

sys.dont_write_bytecode = True
from common import *


def has_bug():
    site = Site()
    site.write("rules.toml", 'history = ["locked"]\n' + site.read("rules.toml"))
    site.up(0, 1, 2)
    for _ in range(2):
        time.sleep(1.2)
        need(site.safety("crane/0", "resume") == "delivered", "no entry")
    site.kill(2)
    time.sleep(5)
    has_run = wait_a_message(site, 10)
    site.stop(0, 1)
    if CONTROL:
        site.reboot(0)
    else:
        site.reboot(0, 1)
        site.start(2)
        time.sleep(0.5)
    site.up(0, 1)
    return not has_run()


main(has_bug)
