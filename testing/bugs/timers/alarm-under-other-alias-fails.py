#!/usr/bin/env python3
"""One type has the names `brake` and `release`, chosen by its field `on`. The rules name `brake`, with fields that choose `release`.

`check` accepts the file. It passes if `check` refuses it, or if the machine can be driven afterwards.
  (default)   a watchdog's alarm. It fails at each try, and the actor's ordinary turns wait behind it.
  --joiner    a trip's `default`, which the joiner of a stopped set gets
  --gateway   a trip's `default`, which a crashed gateway's successor asks for. Its trip never closes.
  --control   the fields are `on = true`
"""

from rig import *


def rules(on):
    if "--joiner" in sys.argv or "--gateway" in sys.argv:
        return TRIP.replace(
            '"stop", resume = "resume"', f'"brake", default = {{ on = {on} }}, resume = "release"'
        )
    return f"""[[synchronizer]]
name = "watchdog"
scope = ["rig"]
[[synchronizer.demand]]
after = "beat"
expect = "beat"
within = "200ms"
otherwise = {{ send = "brake", with = {{ on = {on} }}, deadline = "50ms" }}
"""


def test():
    c = Cluster(rigs(2) + MOTORS + changing("yard", '"rig/1"'), rules("true"), start=False)
    open(c.dir + "/rules.toml", "w").write(rules("true" if CONTROL else "false"))
    if (checked := c.run("check")).returncode:
        return say("check refuses it:", checked.stdout + checked.stderr)
    for n in range(3):
        c.start(n)
    c.healthy()
    gateway, b = Gateway(c, "motor/0"), Button(c)
    if "--joiner" in sys.argv:
        b.must("yard", "brake", {"on": True}, how="broadcast")
        b.do("rig/0", "join yard")
    elif "--gateway" in sys.argv:
        b.must("rig/0", "brake", {"on": True})
        sleep(0.5)
        gateway.proc.kill()
        gateway = Gateway(c, "motor/0")
    else:
        b.must("rig/0", "beat", None, "control")
    began = now()
    sleep(8)
    words = [b.send("rig/0", "plain", None, "control", 1000)[0] for _ in range(3)]
    say(
        "ordinary messages, 8 s later:",
        [it.get("reason", it["outcome"]) for it in words],
        "| the gateway was handed",
        len(gateway.since(began)),
        set(gateway.since(began)),
    )
    say(*logged(c, "alarm_failed")[-1:] or ["no alarm_failed is logged"])
    if not any(it["outcome"] == "delivered" for it in words):
        return True
    state = b.where("rig/0")
    turns = [text for text, _ in state["turns"]]
    say(len(turns), "safety turns:", turns[:6], "| latched:", state["stopped"])
    b.must("rig/0", "brake", {"on": True})
    sleep(0.5)
    b.must("rig/0", "release", {"on": False})
    began = now()
    b.do("rig/0", "drive 500")
    sleep(1)
    say("after a brake, a release and a drive, the gateway is handed:", gateway.show(began))
    return "drive" not in gateway.since(began)


main(test)
