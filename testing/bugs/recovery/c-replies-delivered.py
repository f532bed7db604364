#!/usr/bin/env python3
"""An actor replies to a C client, which has no call to read a reply. --control lets the client end before the reply is sent."""

import sys

sys.dont_write_bytecode = True
from rig import *

SOURCE = r"""
#include <unistd.h>
#include <tidegate.h>
int main(int argc, char **argv) {
    tidegate_client client;
    tidegate_terms terms = {.priority = TIDEGATE_NORMAL, .within_us = 3000000, .release_us = 500000};
    if (tidegate_connect("cluster.toml", "keys/operator.key", &client)) return 2;
    for (int n = 0; n < 10; n++) if (tidegate_send(client, "desk/0", "job", NULL, terms, NULL)) return 2;
    if (argc == 1) sleep(3);
    return tidegate_close(client, TIDEGATE_FOREVER);
}
"""


def has_bug():
    site = Site(lab()).up(0, 1, 2)
    site.must(*["early"] * CONTROL, binary=site.compile(SOURCE))
    time.sleep(2.5)
    reports = site.send({"ask": "desk/0", "kind": "dump", "within_ms": 2000})[-1]["answer"]["message"][
        "reports"
    ]
    print("the actor was told of its 10 replies:", [it[:22] for it in reports])
    need(reports, "no reports")
    return any(it.startswith("Delivered") for it in reports)


main(has_bug, needs_lab=True)
