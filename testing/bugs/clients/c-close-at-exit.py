#!/usr/bin/env python3
"""A C gateway that cleans up in an `atexit` handler (or a C++ one in a global's destructor) loses its last sends.

`tidegate_close` panics there, so it neither waits for the sends (here one of 200 KB) nor gives the endpoint up.
--control calls the same function from `main`.
"""

import sys

sys.dont_write_bytecode = True
from lib import *

SOURCE = r"""
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <tidegate.h>
static tidegate_client client;
static char json[300000];
static void finish(void) {
    tidegate_terms terms = {.priority = TIDEGATE_NORMAL, .within_us = 2000000};
    int sent = tidegate_send(client, "carrier/0", "bring", json, terms, NULL);
    int closed = tidegate_close(client, TIDEGATE_FOREVER);
    printf("send=%d close=%d %s\n", sent, closed, closed ? tidegate_error() : "");
}
int main(int argc, char **argv) {
    tidegate_endpoint hoist;
    tidegate_signal signal;
    snprintf(json, sizeof json, "{\"container\": \"%s\", \"crane\": \"crane/0\", \"manifest\": \"%200000s\"}", argv[1], "");
    if (tidegate_connect("cluster.toml", "keys/operator.key", &client)) return 2;
    if (tidegate_attach(client, "hoist/0", 500000, 5000000, &hoist)) return 2;
    while (tidegate_next(hoist, 300000, &signal) == TIDEGATE_OK) {}
    if (argc > 2) finish(); else atexit(finish);
    return 0;
}
"""


def has_bug():
    with Site() as site:
        site.up()
        program, lost, failed, stopped = site.compile(SOURCE), 0, 0, 0
        where = lambda actor: site.send(actor, "where", "--ask", "--within", "2s")[1][0]["answer"]["message"]
        for n in range(10):
            done = subprocess.run(
                [program, f"C{n}"] + ["from-main"] * CONTROL,
                cwd=site.dir,
                capture_output=True,
                text=True,
                timeout=30,
                env={**os.environ, "RUST_BACKTRACE": "0"},
            )
            assert done.returncode == 0, done
            time.sleep(0.3)
            container, is_stopped = where("carrier/0")["container"], where("crane/0")["stopped"]
            print(done.stdout.strip()[:110], "| carrier has", container, "| crane stopped:", is_stopped)
            lost, failed, stopped = (
                lost + (container != f"C{n}"),
                failed + ("close=0" not in done.stdout),
                stopped + is_stopped,
            )
            site.send("crane/0", "resume", "--priority", "safety", "--within", "500ms")
        print(
            f"of 10 runs: close failed {failed}, last message lost {lost}, crane stopped as after a crash {stopped}"
        )
        return lost or failed


main(has_bug)
