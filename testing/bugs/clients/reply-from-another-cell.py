#!/usr/bin/env python3
"""A client whose key names its targets never gets a message from an actor on other nodes than theirs.

desk/0 hands a job to desk/N, which reports to the client. Six healthy nodes. --control uses `--any-target`.
"""

import sys

sys.dont_write_bytecode = True
from lib import *


def has_bug():
    tidegate = package()
    terms = tidegate.Terms("normal", within_ms=2000)
    with Site(lab(), nodes=6) as site:
        site.up()
        site.run(
            "key", "issue", "dispatcher", *(["--any-target"] if CONTROL else ["--target", "desk/0"])
        ).check_returncode()
        with (
            tidegate.connect(site.cluster, site.key("dispatcher")) as client,
            tidegate.connect(site.cluster, site.key()) as operator,
        ):
            lost = 0
            for n in range(6):
                assert (
                    client.send("desk/0", "delegate", {"desk": f"desk/{n}", "n": n}, terms)
                    .outcome()
                    .delivered
                )
                try:
                    print(client.next_reply(timeout_ms=2500))
                except TimeoutError:
                    print(
                        f"nothing from desk/{n}, which was told",
                        operator.ask(f"desk/{n}", "dump", {}, terms).message["heard"],
                    )
                    lost += 1
            return lost


main(has_bug)
