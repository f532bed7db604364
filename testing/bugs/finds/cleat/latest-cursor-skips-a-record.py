#!/usr/bin/env python3
"""A display polls with `subscribe --latest --no-follow --cursor F`. An actor publishes while one poll runs, and a later
poll must give that record.

`--control` has it publish just after that poll."""

import json
import sys

sys.path.insert(0, "testing/bugs/turns")
from rig import *

COUNT = 1500
POLL = ["subscribe", "positions", "--latest", "--no-follow", "--cursor", "cursor"]


def test():
    c = Cluster(rigs(COUNT))
    b = Button(c)
    for n in range(COUNT):
        b.post(f"rig/{n}", "plain", {"then": "publish positions " + "o" * 1000}, "control", 10000)
    b.sync()
    poll = c.spawn(POLL, stdout=subprocess.PIPE)
    lines = [json.loads(poll.stdout.readline())]

    def publish():
        b.post(lines[0]["actor"], "plain", {"then": "publish positions fresh"}, "control", 10000)
        b.sync()

    if not CONTROL:
        publish()
    lines += map(json.loads, poll.stdout)
    need(poll.wait() == 0 and len(lines) >= COUNT, "the first poll")
    if CONTROL:
        publish()
    for _ in range(2):
        sleep(0.5)
        lines += map(json.loads, c.spawn(POLL, stdout=subprocess.PIPE).stdout)
    shown = ["fresh" in json.dumps(it["message"]) for it in lines if it.get("actor") == lines[0]["actor"]]
    say("three polls gave its new record:", shown)
    return not shown[-1]


main(test)
