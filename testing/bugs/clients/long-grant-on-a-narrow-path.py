#!/usr/bin/env python3
"""With `mtu = 576` on a network that drops larger packets, a key that names 60 actors cannot connect.

Needs `unshare -rn` and nft. --control names 10 actors.
"""

import sys

sys.dont_write_bytecode = True
from lib import *

if "--inside" not in sys.argv:
    if subprocess.run(["unshare", "-rn", "nft", "list", "ruleset"]).returncode:
        sys.exit(2)
    os.execvp("unshare", ["unshare", "-rn", sys.executable, *sys.argv, "--inside"])


def has_bug():
    subprocess.run(["ip", "link", "set", "lo", "up", "gso_max_segs", "1"], check=True)
    rules = "table inet narrow { chain input { type filter hook input priority 0; meta l4proto udp meta length > 576 drop; }; }"
    subprocess.run(["nft", "-f", "-"], input=rules + "\n", text=True, check=True)
    with Site() as site:
        site.edit("version = 1", "version = 1\nmtu = 576")
        site.edit("count = 6", "count = 100")
        site.up()
        site.run(
            "key", "issue", "dispatcher", *(f"--target=carrier/{n}" for n in range(10 if CONTROL else 60))
        ).check_returncode()
        done = site.run(
            "send", "carrier/0", "where", "--ask", "--within", "2s", "--key", site.key("dispatcher")
        )
        print(done.stdout, done.stderr)
        return done.returncode


main(has_bug)
