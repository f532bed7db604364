#!/usr/bin/env python3
"""`history --follow --append` has lost the reader of its standard error, as when the journal is stopped. Then the nodes
restart. --control: the reader stays."""

from rig import *


def test():
    site = Site()
    site.up()
    follower = site.spawn(site.binary, "history", "--follow", "--append", "events.jsonl", stderr=PIPE)
    time.sleep(1)
    if not CONTROL:
        follower.stderr.close()
    for n in range(3):
        site.end(n)
    time.sleep(6)
    site.up()
    need(site.run("send", "crane/0", "stop", *STOP).returncode == 0, "a stop failed")
    is_kept = until(lambda: '"stop"' in site.read("events.jsonl"), 10)
    print("the follower's exit code:", follower.poll(), "; the later stop is in the file:", bool(is_kept))
    return not is_kept


main(test)
