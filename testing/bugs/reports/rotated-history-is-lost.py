#!/usr/bin/env python3
"""`history --follow --append events.jsonl --cursor cursor`, as docs/history.md advises for a file that is rotated.
The file is rotated as by logrotate with `create` and `compress`. --control leaves it alone."""

import gzip

from rig import *


def test():
    site = Site()
    site.up()
    words = ("history", "--append", "events.jsonl", "--cursor", "cursor")
    follower = site.spawn(site.binary, *words, "--follow", stderr=PIPE, text=True)

    def stops(count):
        for _ in range(count):
            need(site.run("send", "crane/0", "stop", *STOP).returncode == 0, "a stop failed")
        time.sleep(2)

    stops(5)
    if not CONTROL:
        (site.dir / "events.jsonl").rename(site.dir / "events.jsonl.1")
        site.write("events.jsonl", "")
        sh("gzip", site.dir / "events.jsonl.1")
    stops(20)
    print("the follower still runs:", follower.poll() is None)
    follower.terminate()
    print("it said:", repr(follower.communicate()[1]))
    site.show(*words)
    lines = site.read("events.jsonl").splitlines()
    for old in site.dir.glob("events.jsonl.*.gz"):
        lines += gzip.decompress(old.read_bytes()).decode().splitlines()
    events = [json.loads(line) for line in lines]
    kept = sum(it["event"] == "message" and it.get("kind") == "stop" for it in events)
    gaps = sum(it["event"] == "gap" for it in events)
    print(f"{kept} of 25 stops are in the files, with {gaps} gaps")
    return kept < 25 and not gaps


main(test)
