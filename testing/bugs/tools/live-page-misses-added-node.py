#!/usr/bin/env python3
"""A node is added while the live page runs, and a stop fails on it. The page shows a green 0, and later "healthy".

--control   the page is started after the node was added
"""

import os
import sys
import urllib.request

sys.path.insert(0, os.path.abspath("testing/bugs/operator"))
from lib import *


def test():
    s = Site()
    address = f"127.0.0.1:{s.port + 30}"

    def open_page():
        page = s.spawn("live", "--listen", address)
        while not page.lines:
            need(page.poll() is None, "the page has ended")
            time.sleep(0.1)

    s.up(0, 1, 2)
    if not CONTROL:
        open_page()
    s.append_node(3)
    s.hup()
    s.up(3)
    if CONTROL:
        open_page()
    s.must("move", "crane/0", "--to", "node-3")
    time.sleep(1)
    # It has no gateway, so its stop counts as failed.
    s.must("send", "crane/0", "stop", "--priority", "safety", "--within", "500ms")
    s.must("move", "crane/0", "--to", "node-0")
    time.sleep(2)
    need("stop_failed" in s.show("status").stdout, "no stop failed")
    state = json.load(
        urllib.request.build_opener(urllib.request.ProxyHandler({})).open(f"http://{address}/state")
    )
    zone = state["zones"][0]
    print("the page: healthy", state["healthy"], "| whole", zone["is_complete"], "|", zone["stops"])
    return zone["is_complete"] and zone["stops"]["failed"] == 0


main(test)
