#!/usr/bin/env python3
"""A group whose second member is too large is reported against its first. --control puts the large one first."""

import sys

sys.dont_write_bytecode = True
from lib import *


def has_bug():
    with Site() as site:
        site.up()
        members = [
            {"to": "crane/0", "kind": "locked", "message": {"container": "A"}},
            {"to": "crane/1", "kind": "locked", "message": {"container": "A", "scan": "x" * 5_000_000}},
        ]
        _, [report] = site.send(
            stdin=json.dumps({"atomic": members[::-1] if CONTROL else members, "within_ms": 2000})
        )
        print(report)
        assert report["reason"] == "too_large"
        return report["to"] != "crane/1"


main(has_bug)
