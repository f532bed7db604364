#!/usr/bin/env python3
"""A `new_sender()` queues behind the client's own messages, although these go to another actor.

The client broadcasts a plan of 1.5 MB to 90 desks. Right after, a new sender sends another desk 20 KB within 60 ms.
--control sends those from a second connection.
"""

import os
import sys

sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "clients"))
from lib import *


def has_bug():
    tidegate, failed = package(), 0
    Terms = tidegate.Terms
    with Site(lab()) as site:
        site.edit(
            'count = 6\nsets = ["desks"]',
            'count = 90\nsets = ["desks"]\n[[actors]]\ntype = "desk"\ncount = 3',
        )
        site.up()
        client, other = (tidegate.connect(site.cluster, site.key()) for _ in range(2))
        big = {"by": 0, "n": 0, "pad": "x" * 1_500_000}
        for round in range(5):
            sender = other if CONTROL else client.new_sender()
            uploads = client.broadcast("desks", "note", big, Terms("normal", within_ms=9000))
            report = sender.send(
                "desk/90", "note", {"by": 1, "n": round, "pad": "x" * 20_000}, Terms("normal", within_ms=60)
            ).settled()
            print(report, "| uploads delivered:", sum(it.delivered for it in uploads.settled()))
            failed += not report.delivered
            time.sleep(0.5)
    print(failed, "of 5 failed")
    return failed >= 3


main(has_bug)
