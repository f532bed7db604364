#!/usr/bin/env python3
"""A key is revoked. Then the key file from before is put back, as a restore or a deployment tool does, and the nodes reload.
--control reloads the newer file."""

import sys

sys.dont_write_bytecode = True
from rig import *


def has_bug():
    site = Site().up(0, 1, 2)
    site.must("key", "issue", "button", "--priority", "safety", "--target", "quay", "--any-kind")
    old, key = site.read("keys/cluster.key"), ["--key", "keys/button.key"]
    site.must("key", "revoke", "button")
    site.hup()
    need(
        site.safety("crane/0") == "delivered" and "revoked" in site.safety("crane/0", "resume", key),
        "it is not revoked",
    )
    CONTROL or site.write("keys/cluster.key", old)
    site.hup()
    outcome = site.safety("crane/0", "resume", key)
    print(
        "a resume with the revoked key:",
        outcome,
        "\nthe log's last line:",
        site.read("log-0").splitlines()[-1][-90:],
    )
    return outcome == "delivered"


main(has_bug)
