#!/usr/bin/env python3
"""A shard carries 400,000 control messages a second, or the rate that is given, and refuses none. Another client then
sends 300 bulk messages of 200 µs, once. Fails if control is still refused seconds later. --control sends no bulk."""

import sys

sys.path.insert(0, "testing/bugs/turns")
from loads import *


def event(c):
    button = Button(c)
    line = json.dumps(dict(to="meter/0", kind="audit", message=None, priority="bulk", within_ms=2000))
    return lambda: CONTROL or button.write("\n".join([line] * 300))


main(lambda: never_recovers(next(filter(str.isdigit, sys.argv), "400000"), "500", event), "meters")
