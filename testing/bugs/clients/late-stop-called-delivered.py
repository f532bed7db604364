#!/usr/bin/env python3
"""While a client takes in the reports of a wide broadcast, its `send` of a 20 ms stop blocks for up to 100 ms and more.
The deadline starts only after that, so the stop is reported `delivered` though it ran far past it.

One Python thread, no fault. --control has another client make the same broadcast.
"""

import sys

sys.dont_write_bytecode = True
from lib import *


def waited_for_a_core():
    return int(Path("/proc/thread-self/schedstat").read_text().split()[1]) / 1e9


def has_bug():
    tidegate = package()
    Terms = tidegate.Terms
    with Site(lab()) as site:
        site.edit("count = 6", f"count = {os.environ.get('ACTORS', 60_000)}")
        site.up()
        with (
            tidegate.connect(site.cluster, site.key()) as client,
            tidegate.connect(site.cluster, site.key()) as other,
        ):
            button, late = client.new_sender(), 0
            for _ in range(6):
                wide = (other if CONTROL else client).broadcast(
                    "desks", "ping", {}, Terms("normal", within_ms=20_000)
                )
                slowest, end = 0, time.time() + 2
                while time.time() < end:
                    time.sleep(0.005)
                    waited, called = waited_for_a_core(), time.time()
                    sent = button.send("crane/0", "stop", None, Terms("safety", within_ms=20))
                    took = (
                        time.time() - called - (waited_for_a_core() - waited)
                    )  # A busy host is not the client's fault.
                    slowest = max(slowest, took)
                    if sent.outcome().delivered and took > 0.03:
                        ran = (
                            other.ask("crane/0", "dump", {}, Terms("normal", within_ms=5000)).message[
                                "stopped_at"
                            ]
                            - called
                        )
                        print(
                            f"send() blocked {took * 1e3:.0f} ms; reported delivered; its turn ran {ran * 1e3:.0f} ms after the call"
                        )
                        late += ran > 0.021
                        break
                else:
                    print(f"the slowest send() took {slowest * 1e3:.1f} ms")
                wide.outcomes()
            print(f"in {late} of 6 broadcasts a 20 ms stop ran late and was reported delivered")
            return late


main(has_bug)
