#!/usr/bin/env python3
"""After an outage, an older ordinary timer undoes a safety timer or alarm that fell due 500 ms later, and cranes drive.

By default a `lock` timer gives a permit after the `revoke` timer that should have ended it.
--two-way: a `resume` timer follows the alarm `stop`. The resume also closes a second interlock, which the stop opens.
--large: a `leave` timer of 9 kB follows the alarm `stop`.
--pause: the nodes are paused, not stopped. --control: there is no outage.
"""

import sys

sys.dont_write_bytecode = True
from overdue import *

if "--two-way" in sys.argv:
    RULES = """interlock = [
    { name = "go", message = "drive", after = "stop", until = "resume" },
    { name = "door", message = "open", after = "resume", until = "stop" },
]
""" + alarm("stop", 2500)
    SCRIPT = [timer("resume", 2000)]
elif "--large" in sys.argv:
    RULES = 'interlock = [{ message = "drive", after = "stop", until = "leave" }]\n' + alarm("stop", 2500)
    SCRIPT = [timer("leave", 2000, pad=9000)]
else:
    RULES = 'requires = [{ message = "drive", after = "lock", revoked_by = "revoke" }]\n'
    SCRIPT = [timer("lock", 2000), timer("revoke", 2500)]

main(lambda: drivers(RULES, SCRIPT))
