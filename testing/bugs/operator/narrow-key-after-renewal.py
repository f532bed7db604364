#!/usr/bin/env python3
"""A zone's three machines are renewed as documented: add, replace, stop, retire. Then a stop button and a gateway,
each with a key for just its job and the newest cluster file, are started. --control keeps the old nodes running."""

from lib import *


def works(site):
    gateway = site.spawn("watch", "--as", "hoist/0", "--key", "keys/gateway.key")
    time.sleep(7)
    is_attached = any(line.get("event") == "attached" for _, line in gateway.lines)
    print("gateway:", [line for _, line in gateway.lines][:4])
    gateway.terminate()
    stop = ["send", "crane/0", "stop", "--priority", "safety", "--within", "2s"]
    need(site.show(*stop).returncode == 0, "even the operator's stop fails")
    return site.show(*stop, "--key", "keys/button.key", timeout=20).returncode == 0 and is_attached


def test():
    site = Site()
    site.must("key", "issue", "button", "--priority", "safety", "--target", "quay")
    site.must("key", "issue", "gateway", "--endpoint", "hoist/0")
    site.up(0, 1, 2)
    for n in (3, 4, 5):
        site.append_node(n)
        site.hup()
        site.up(n)
        site.must("replace", f"node-{n - 3}", "--with", f"node-{n}")
        if not CONTROL:
            site.stop(n - 3)
            site.mark_retired(n - 3)
            site.hup()
    need(site.is_healthy(), "not healthy after the renewal")
    site.show("status")
    return not works(site)


main(test)
