#!/usr/bin/env python3
"""A gateway with a key for one endpoint attaches and leaves in a loop, for at most 60 s. Another machine's stop is then no
longer in the history. --control attaches once."""

import sys

sys.dont_write_bytecode = True
from rig import *

SOURCE = r"""
#include <stdio.h>
#include <stdlib.h>
#include <time.h>
#include <unistd.h>
#include <tidegate.h>
int main(int argc, char **argv) {
    tidegate_client client;
    tidegate_endpoint hoist;
    if (tidegate_connect("cluster.toml", "keys/gateway.key", &client)) return 2;
    int n = 0;
    for (time_t end = time(NULL) + 60; n < atoi(argv[1]) && time(NULL) < end; n++)
        if (tidegate_attach(client, "hoist/0", 500000, 2000000, &hoist) == TIDEGATE_OK) tidegate_detach(hoist), usleep(2000);
    printf("%d", n);
    return tidegate_close(client, TIDEGATE_FOREVER);
}
"""


def has_bug():
    site = Site().up(0, 1, 2)
    site.must("key", "issue", "gateway", "--endpoint", "hoist/0")
    other = next(
        f"carrier/{n}"
        for n in range(6)
        if site.inspect(f"carrier/{n}")["shard"] == site.inspect("crane/0")["shard"]
    )
    need(site.safety(other) == "delivered", "no stop")
    program, began = site.compile(SOURCE), time.time()
    print(site.must(1 if CONTROL else 8000, binary=program), f"attachments in {time.time() - began:.0f} s")
    events = site.history("--actor", other)
    print(f"the history of {other}:", [it["text"] for it in events])
    return not any(it.get("kind") == "stop" for it in events)


main(has_bug)
