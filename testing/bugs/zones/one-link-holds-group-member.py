#!/usr/bin/env python3
"""With one link between two leaders down, one group leaves a member held for as long as the link is down. It takes no ordinary
message from anyone, every further group fails, and `status` is healthy.

Six nodes, and rig/0 on n0 and rig/1 on n3. Each of those two reaches the other's followers. A client, which reaches all nodes, sends
one atomic group of 300 ms. Another client then sends plain messages for 30 s.
  --groups    shows instead that no group is delivered, though each has 3 s
  --control   the link from n3 to a follower is cut
"""

from common import *


def group(b, within):
    members = [{"to": to, "kind": "plain", "message": {}} for to in ("rig/0", "rig/1")]
    line = b.write(json.dumps({"atomic": members, "priority": "control", "within_ms": within}))
    b.sync()
    return b.out[line][-1].get("detail") or b.out[line][-1]["outcome"]


def test():
    c = Cluster(rigs(1, 'node = "n0"') + rigs(1, 'node = "n3"'), zones=["main"] * 6)
    planner, other = Button(c), Button(c)
    leaders = lambda: [it["leader"] for it in json.loads(c.run("status", "--json").stdout)["shards"]]
    wait_for("leaders at home", lambda: leaders() == ["n0", "n3"])
    need(group(planner, 1000) == "delivered", "a group fails with no fault")
    c.cut_nodes([3], [1 if CONTROL else 0])
    sleep(2)
    if flag("groups"):
        groups = [group(planner, 3000) for _ in range(5)]
        say(
            "5 groups:", {it: groups.count(it) for it in groups}, "| status exits", c.run("status").returncode
        )
        return "delivered" not in groups
    say("the group:", group(planner, 300))
    began, said = now(), {"rig/0": [], "rig/1": []}
    while now() < began + 30:
        for to, outcomes in said.items():
            report = other.send(to, "plain", None, "control", 1000)[-1]
            outcomes.append(report.get("reason") or report["outcome"])
        sleep(0.5)
    say(
        "in the next 30 s:",
        {to: {it: outcomes.count(it) for it in outcomes} for to, outcomes in said.items()},
    )
    say("leaders:", leaders(), "| status:", brief(c.run("status"), 90))
    c.heal()
    sleep(3)
    say("with the link back:", [other.send(to, "plain", None, "control", 1000)[-1]["outcome"] for to in said])
    return any("delivered" not in outcomes[-5:] for outcomes in said.values())


main(test)
