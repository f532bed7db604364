#!/usr/bin/env python3
"""As mill-1, but the stop passes the repeat on its way. The job runs after the stop, and both are `Delivered`.

The repeat's packet is lost for 25 ms. `--control` lets it arrive first. With `--no-repeat` the feed had no first run.
WAIT is the seconds from the stop until the job's rule is met.
"""

import sys

sys.path.insert(0, "testing/bugs/turns")
from rig import *

RULES = '[[synchronizer]]\nname = "gate"\nscope = ["rig"]\nrequires = [{ message = "drive", after = "beat", within = "1s" }]\n'


def test():
    c = Cluster(rigs(1) + MOTORS, RULES)
    motor, other, first, feed = Gateway(c, "motor/0"), Button(c), Button(c), Button(c)
    message = {"then": "send @motor/0 drive control 500", "zone": "x" * 900}
    job = dict(to="rig/0", kind="drive", message=message, priority="control", within=8000, id="job-1")
    "--no-repeat" in sys.argv or first.post(**job)
    sleep(0.5)
    first.proc.kill()
    if not CONTROL:
        c.cut("udp sport {%s} meta length > 900" % ",".join(map(str, udp_ports(feed.proc.pid))))
    since, line = now(), feed.post(**job)
    sleep(0.5 if CONTROL else 0.02)
    stop = feed.post("rig/0", "stop")
    wait_for("the stop's command", lambda: "stop" in motor.since(since))
    c.heal()
    sleep(float(os.environ.get("WAIT", 0.3)))
    other.must("rig/0", "beat", priority="control")
    feed.sync()
    sleep(0.5)
    say("sent first, the job:", feed.out[line], f"after {feed.out[line][-1]['at'] - since:.3f} s")
    say("sent second, the stop:", feed.out[stop])
    say("gateway:", motor.show(since))
    return motor.since(since)[-2:] == ["stop", "drive"]


main(test)
