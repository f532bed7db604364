#!/usr/bin/env python3
"""A command with no release time waits in a gateway that reads late, and is handed over after its interlock has closed.

The gateway is `watch`. It is kept busy with one earlier command by a full pipe, while its network thread runs on. A turn that the
rule permits sends `drive`. Then `beat` closes the rule, and 1.5 s later the gateway asks for its next command.
  --revoked   the rule is a `requires`, and `beat` revokes the permit
  --shared    the interlock is shared, and `beat` goes to an actor of another shard
  --control   the gateway reads as late, but its link is down until the closing, so `drive` waits in the node
"""

import fcntl

from common import *

LIFE_MS = 6000
RULE = '[[synchronizer]]\nname = "lock"\nscope = ["rig"]\n' + (
    '[[synchronizer.requires]]\nmessage = "drive"\nafter = "enter"\nrevoked_by = "beat"\n'
    if flag("revoked")
    else '[[synchronizer.interlock]]\nmessage = "drive"\nafter = "beat"\nuntil = "exit"\n'
    + "shared = true\n" * flag("shared")
)


class BusyGateway:
    def __init__(self, c):
        reader, self.writer = os.pipe()
        self.room = fcntl.fcntl(self.writer, fcntl.F_SETPIPE_SZ, 4096)
        self.proc = c.spawn(["watch", "--as", "motor/0", "--key", "keys/operator.key"], stdout=self.writer)
        self.lines, self.said = open(reader), []
        self.lines.readline(), self.lines.readline()

    def block(self):
        os.write(self.writer, b"\n" * self.room)

    def unblock(self):
        read = lambda: [self.said.append(json.loads(line)) for line in self.lines if line.strip()]
        threading.Thread(target=read, daemon=True).start()


def test():
    c = Cluster(rigs(2) + MOTORS, RULE + TRIP)
    gateway, b = BusyGateway(c), Button(c)
    b.must("rig/0", "enter", None, "control", 1000)
    gateway.block()
    b.do("rig/0", f"send @motor/0 plain control {LIFE_MS}")
    sleep(0.3)
    if CONTROL:
        c.cut_client(gateway)
    sent = now()
    b.must("rig/0", "drive", {"then": f"drive {LIFE_MS}"}, "control", 1000)
    sleep(0.3)
    b.must("rig/1" if flag("shared") else "rig/0", "beat", None, "control", 1000)
    closed = now()
    c.heal()
    held = b.send("rig/0", "drive", None, "control", 200)[0]
    need(held.get("reason") == "constraint", f"the rule is not closed: {held}")
    say("closed:", held["detail"])
    sleep(closed + 1.5 - now())
    gateway.unblock()
    sleep(1.5)
    words = [it.get("kind", it["event"]) for it in gateway.said]
    need(words[:1] == ["plain"], f"the gateway was not kept busy: {words}")
    say("the gateway was handed", words, "| the actor:", b.where("rig/0")["notes"])
    # `time_left_ms` is read as the command is taken, so it dates the hand-over.
    after = [
        round(LIFE_MS - it["time_left_ms"] - (closed - sent) * 1000)
        for it in gateway.said
        if it.get("kind") == "drive"
    ]
    say("`drive` was taken this many ms after the closing was reported as delivered:", after)
    return any(ms > 1000 for ms in after)


main(test)
