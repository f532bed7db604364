#!/usr/bin/env python3
"""A large Python message is reported `delivered` though its turn ran after its deadline, counted from the call: the
deadline starts only once the message is encoded. --control sends a small message with the same terms."""

import sys

sys.dont_write_bytecode = True
from lib import *


def has_bug():
    tidegate = package()
    plan = [{"x": n * 0.37, "y": n} for n in range(10 if CONTROL else 100_000)]  # 3 MB as JSON
    with Site(lab()) as site:
        site.up()
        with tidegate.connect(site.cluster, site.key()) as client:
            late = delivered = 0
            # Reading 3 MB can take a busy machine the whole window, and only a delivery shows anything.
            for n in range(200):
                if n >= 10 and delivered:
                    break
                called = time.time()
                sent = client.send(
                    "desk/0",
                    "note",
                    {"by": 0, "n": n, "plan": plan},
                    tidegate.Terms("control", within_ms=500, release_ms=480),
                )
                took, report = time.time() - called, sent.outcome()
                if report.delivered:
                    ran = client.ask("desk/0", "dump", {}, tidegate.Terms("normal", within_ms=2000)).message[
                        "notes"
                    ][-1][2]
                    print(
                        f"send() took {took * 1e3:.0f} ms; delivered, and its turn ran {(ran - called) * 1e3:.0f} ms after the call; the deadline was 500"
                    )
                    late, delivered = late + (ran - called > 0.501), delivered + 1
                else:
                    print(report)
            assert delivered
            print(f"{late} of {delivered} delivered messages ran after their deadline")
            return late


main(has_bug)
