#!/usr/bin/env python3
"""The frames that hold a shard's last turn, and the small entry after it, are damaged on both nodes of a pair. Other shards wrote afterwards, so
the start sees the damage and warns. docs/formats.md: "Each shard in it ... is blank", and two blank replicas wait.
--control lets the same shard write afterwards too."""

import sys

sys.dont_write_bytecode = True
from rig import *


def frames(site, n):
    for file in site.data(n).glob("*/segment-*.log"):
        data = file.read_bytes()
        for at in range(0, len(data), 4096):
            if data[at : at + 4] == b"TGLF":
                yield file, at, data[at + 12 : at + 12 + int.from_bytes(data[at + 4 : at + 8], "little")]


def number(data, at):
    value = shift = 0
    while True:
        value, shift, at = value | (data[at] & 127) << shift, shift + 7, at + 1
        if data[at - 1] < 128:
            return value, at


def records(body):
    """Lineage and serial of each, as docs/formats.md gives them."""
    at = 0
    while at < len(body):
        lineage, at = number(body, at)
        serial, at = number(body, at)
        tag, at = number(body, at)
        for _ in range(2 * (tag == 0)):
            _, at = number(body, at)
        length, at = number(body, at)
        yield lineage, serial, body[at : at + length]
        at += length


def has_bug():
    site = Site(lab()).up(0, 1, 2)
    site.kill(2)
    time.sleep(3)
    sender = site.spawn("send")
    sender.say({"to": "desk/0", "kind": "add", "message": {"id": 1}, "within_ms": 500})
    need(until(lambda: sender.lines, 5) and word(sender.lines[0]) == "delivered", sender.lines)
    time.sleep(1.5)
    mark, later = 0x1122334455667788, 0x1877665544332211  # Only so that their frames can be found.
    sender.say({"to": "desk/0", "kind": "add", "message": {"id": mark}, "within_ms": 60000})
    need(until(lambda: sender.lines[1:], 5) and word(sender.lines[1]) == "delivered", sender.lines)
    sender.kill()
    time.sleep(0.1)
    site.must("send", "desk/0" if CONTROL else "desk/1", "add", json.dumps({"id": later}), "--within", "1s")
    site.kill(0, 1)
    holds = lambda entry, id: bytes((id >> 7 * k) & 127 | (128 if k < 8 else 0) for k in range(9)) in entry
    for n in 0, 1:
        rows = [(*record, file, at) for file, at, body in frames(site, n) for record in records(body)]
        shard, first = min(row[:2] for row in rows if holds(row[2], mark))
        end = min([row[1] for row in rows if row[0] == shard and holds(row[2], later)] or [1 << 62])
        hit = {row[3:] for row in rows if row[0] == shard and first <= row[1] < end}
        print(
            f"node-{n}: a bit is flipped in blocks",
            sorted(at >> 12 for _, at in hit),
            "of",
            {file.name for file, _ in hit},
        )
        for path, at in hit:
            with open(path, "r+b") as file:
                file.seek(at + 20)
                byte = file.read(1)
                file.seek(-1, 1)
                file.write(bytes([byte[0] ^ 1]))
    site.start(0, 1, 2)
    is_ready = site.ready(0, 1, 2, within=8)
    site.show("status")
    print("warnings:", [it for it in site.warnings(0, 1) if "damaged" in it or "unreadable" in it])
    if not is_ready:
        return False
    ids = site.send({"ask": "desk/0", "kind": "dump", "within_ms": 2000})[-1]["answer"]["message"]["ids"]
    print(f"delivered: [1, {mark}]   desk/0 has: {ids}")
    return mark not in ids


main(has_bug, needs_lab=True)
