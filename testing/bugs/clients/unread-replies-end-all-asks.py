#!/usr/bin/env python3
"""After 1,024 replies that a program has no use for, every `ask` of that client raises `Unanswered`, to any actor.

--control sends 1,000 jobs instead of 1,100.
"""

import sys

sys.dont_write_bytecode = True
from lib import *


def has_bug():
    tidegate = package()
    terms = tidegate.Terms("normal", within_ms=1000)
    with Site(lab()) as site:
        site.up()
        with tidegate.connect(site.cluster, site.key()) as client:
            for n in range(1000 if CONTROL else 1100):
                sent = client.send(
                    "desk/0", "job", {"n": n}, tidegate.Terms("normal", within_ms=5000)
                )  # The desk replies "done".
            assert sent.outcome().delivered
            time.sleep(3)  # Each reply's deadline was 2 s.
            failed = 0
            for n in range(5):
                try:
                    print(client.ask(f"desk/{n + 1}", "echo", {"n": n}, terms))
                except tidegate.Unanswered as why:
                    print(repr(why))
                    failed += 1
            return failed


main(has_bug)
