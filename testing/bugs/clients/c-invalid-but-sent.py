#!/usr/bin/env python3
"""`tidegate_send` returns TIDEGATE_INVALID ("Nothing was done") for a message that is delivered, if another thread closes
the client meanwhile. --control stops the sender before it closes."""

import sys

sys.dont_write_bytecode = True
from lib import *

SOURCE = r"""
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>
#include <tidegate.h>
static tidegate_client client;
static volatile int ends, by;
static void *dispatch(void *unused) {
    tidegate_terms terms = {.priority = TIDEGATE_NORMAL, .within_us = 3000000};
    for (int n = 1; !ends && n < 3000; n++) {
        char json[99];
        tidegate_ticket ticket;
        snprintf(json, sizeof json, "{\"by\": %d, \"n\": %d}", by, n);
        if (tidegate_send(client, "desk/0", "note", json, terms, &ticket) == TIDEGATE_INVALID) {
            printf("%d %d %s\n", by, n, tidegate_error());
            break;
        }
        tidegate_release(ticket);
    }
    return NULL;
}
int main(int argc, char **argv) {
    for (by = 0; by < 40; by++) {
        pthread_t thread;
        if (tidegate_connect("cluster.toml", "keys/operator.key", &client)) return 2;
        ends = 0;
        pthread_create(&thread, NULL, dispatch, NULL);
        usleep(300);
        if (argc > 1) { ends = 1; pthread_join(thread, NULL); }
        tidegate_close(client, TIDEGATE_FOREVER);
        if (argc == 1) pthread_join(thread, NULL);
    }
}
"""


def has_bug():
    with Site(lab()) as site:
        site.up()
        done = subprocess.run(
            [site.compile(SOURCE)] + ["join"] * CONTROL,
            cwd=site.dir,
            capture_output=True,
            text=True,
            timeout=120,
            check=True,
        )
        time.sleep(1)
        ran, total = [], 1
        while len(ran) < total:
            page = site.send("desk/0", "dump", json.dumps({"from": len(ran)}), "--ask", "--within", "5s")[1][
                0
            ]["answer"]["message"]
            ran, total = ran + page["notes"], page["total"]
        ran = {(by, n) for by, n, _ in ran}
        wrong = [line for line in done.stdout.splitlines() if tuple(map(int, line.split()[:2])) in ran]
        print(
            *wrong[:3],
            f"in {len(wrong)} of 40 closes, a send that gave TIDEGATE_INVALID was delivered",
            sep="\n",
        )
        return wrong


main(has_bug)
