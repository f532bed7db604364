#!/usr/bin/env python3
"""A rolling upgrade, as in docs/upgrading.md. The new release only gives `desk` handlers for `lift` and `locked`, and no
file changes. A rule's scope has both cells and desks. --control leaves the desks out of the scope."""

from lib import *


def test():
    old, new = ledger("v1"), ledger("more")
    site = Site(old)
    site.set_entries(
        '[[actors]]\ntype = "cell"\ncount = 3\nequipment = true\nsets = ["quay"]\n\n'
        f'[[actors]]\ntype = "desk"\ncount = 3\nsets = ["{"office" if CONTROL else "quay"}"]\n'
    )
    site.write(
        "rules.toml",
        '[[synchronizer]]\nname = "twistlock"\nscope = ["quay"]\n\n'
        '[[synchronizer.requires]]\nmessage = "lift"\nafter = "locked"\nkey = "key"\nwithin = "150ms"\n',
    )
    site.up(0, 1, 2)
    need(site.show("check", binary=new).returncode == 0, "the new binary's check refuses the files")
    for n in range(3):
        site.stop(n)
        site.start(n, binary=new)
        if not site.is_ready(n, within=15):
            print(f"node-{n} is not ready 15 s after its upgrade. Its log:")
            print(
                "\n".join(
                    "    " + line[:230] for line in site.read(f"log-{n}").splitlines() if "rules" in line
                )[:500]
            )
            site.show("status")
            print("One more node fails, or the operator goes on:")
            site.stop((n + 1) % 3)
            site.start((n + 1) % 3, binary=new)
            time.sleep(5)
            site.show("send", "quay", "add", '{"id": 1}', "--broadcast", "--within", "1s", timeout=5)
            return True
        need(site.is_healthy(), "not healthy")
    return False


main(test)
