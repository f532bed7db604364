#!/usr/bin/env python3
"""0.3.0 has closed an interlock at a planning actor. The rules are edited before 0.4.0's first start, which the changelog
says that a node refuses. The shard has about 15 MB of state. --control keeps it small."""

from lib import *

RULES = '[[synchronizer]]\nname = "%s"\nscope = ["desk/0"]\n\n[[synchronizer.interlock]]\nmessage = "add"\nafter = "fill"\nuntil = "dump"\n'


def test():
    old, new = ledger_030(), ledger("v1")
    site = Site(old)
    site.set_entries('[[actors]]\ntype = "desk"\ncount = 16\nnode = "node-0"\n')
    site.write("rules.toml", RULES % "berth")
    site.up(0, 1, 2)

    def send(to, kind, message):
        report = site.send({"to": to, "kind": kind, "message": message, "within_ms": 1500})[0]
        return report.get("outcome"), report.get("reason")

    for n in range(16):
        need(
            send(f"desk/{n}", "fill", {"count": 1 if CONTROL or n == 0 else 100_000})[0] == "delivered",
            "no fill",
        )
    need(
        send("desk/0", "add", {"id": 1}) == ("missed", "constraint"),
        "the interlock does not hold under 0.3.0",
    )
    site.stop(0, 1, 2)

    site.bin = new
    site.write("rules.toml", RULES % "berth-plan")
    site.must("check")
    site.start(0, 1, 2)
    if not site.is_ready(0, 1, 2, within=20):
        time.sleep(0.5)
        print("refused:", " ".join(site.read("log-0").split())[-230:])
        return False
    outcome = send("desk/0", "add", {"id": 2})
    print("a message that the closed interlock must hold:", outcome)
    site.show("status")
    return outcome[0] == "delivered"


main(test)
