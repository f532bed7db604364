#!/usr/bin/env python3
"""A rules file that is empty but for a byte order mark is taken, and a lift runs with no twistlock.

(default)   the file is as an editor saves an empty text as "UTF-8 with BOM"
--control   it has no mark, and is refused
"""

import os
import sys

sys.path.insert(0, os.path.abspath("testing/bugs/operator"))
from lib import *


def test():
    s = Site()
    with open(s.path("rules.toml"), "wb") as file:
        file.write(b"\r\n" if CONTROL else b"\xef\xbb\xbf\r\n")
    if s.show("check").returncode != 0:
        return False
    s.up(0, 1, 2)
    lift = s.send({"to": "crane/0", "kind": "lift", "message": {"container": "A"}, "within_ms": 1000})
    print(lift)
    return lift[0].get("outcome") == "delivered"


main(test)
