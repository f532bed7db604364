#!/usr/bin/env python3
"""A key issued for drive/0 takes over hoist/2, and cannot attach as drive/0, if the crane count was raised after it was
issued and before the cluster's first start. --control issues the key after the edit."""

import sys

sys.dont_write_bytecode = True
from lib import *


def has_bug():
    with Site() as site:
        issue = lambda: site.run("key", "issue", "carrier-0", "--endpoint", "drive/0").check_returncode()
        if not CONTROL:
            issue()
        site.edit("count = 2", "count = 3")
        if CONTROL:
            issue()
        site.run("check").check_returncode()
        site.up()
        crane = site.spawn(
            site.binary, "watch", "--as", "hoist/2", "--key", site.key(), stderr=subprocess.DEVNULL
        )
        assert "attached" in crane.stdout.readline()
        may = {
            name: site.run("watch", "--as", name, "--count", 0, "--key", site.key("carrier-0")).returncode
            == 0
            for name in ("drive/0", "hoist/2")
        }
        time.sleep(1)
        print(
            "the key for drive/0 attaches as:",
            may,
            "| hoist/2's own gateway was displaced:",
            crane.poll() is not None,
        )
        return may["hoist/2"] or not may["drive/0"]


main(has_bug)
