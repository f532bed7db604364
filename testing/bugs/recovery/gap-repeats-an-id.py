#!/usr/bin/env python3
"""`history --append` runs before and after a restore. The `rewritten` gap has the id of an event that the file has already.
--control restarts without the restore."""

import sys

sys.dont_write_bytecode = True
from rig import *


def has_bug():
    site = Site().up(0, 1, 2)
    need(site.safety("crane/0") == "delivered", "no stop")
    site.stop(0, 1, 2)
    shutil.copytree(site.dir / "data", site.dir / "backup")
    site.up(0, 1, 2)
    need(site.safety("crane/0", "resume") == site.safety("crane/0") == "delivered", "no stop")
    site.must("history", "--append", "events.jsonl")
    site.stop(0, 1, 2)
    if not CONTROL:
        shutil.rmtree(site.dir / "data")
        shutil.copytree(site.dir / "backup", site.dir / "data")
    site.up(0, 1, 2)
    site.must("history", "--append", "events.jsonl")
    seen, twice = {}, 0
    for event in map(json.loads, site.read("events.jsonl").splitlines()):
        if event["id"] in seen:
            twice += 1
            print(f"id {event['id']} is both\n    {seen[event['id']]['text']}\n    {event['text']}")
        seen[event["id"]] = event
    return twice


main(has_bug)
