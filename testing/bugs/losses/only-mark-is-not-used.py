#!/usr/bin/env python3
"""A loop over the hosts gives node-2, node-0 and node-1 a SIGTERM, 0.1 s apart, so nobody is voted out. Only the hosts of node-0
and node-1 reboot. An accepted message has time left, and came in the shard's first second.
--control has the shard log one more entry, 1.5 s later."""

import sys

sys.dont_write_bytecode = True
from common import *


def has_bug():
    site = Site()
    site.write("rules.toml", 'history = ["locked"]\n' + site.read("rules.toml"))
    site.up(0, 1, 2)
    has_run = wait_a_message(site, 12)
    if CONTROL:
        time.sleep(1.5)
        need(site.safety("crane/0", "resume") == "delivered", "no entry")
    for n in (2, 0, 1):
        site.procs[n].terminate()
        time.sleep(0.1)
    for n in (2, 0, 1):
        site.procs.pop(n).wait(20)
    site.reboot(0, 1)
    site.start(2)
    time.sleep(0.5)
    site.up(0, 1)
    return not has_run()


main(has_bug)
