#!/usr/bin/env python3
"""A zone stop sent at `control`, which a `deadline` rule raises to `safety`, is delivered. But it trips nothing, and the set
does not record it, so a joiner drives in.

`yard` has rig/0. A client stops it, and then rig/1 joins and drives.
  --actor       rig/2 broadcasts the stop
  --no-quorum   shows the missing trip: once such a stop has been delivered, the next is sent with two of three nodes paused
  --resume      the mirror: the resume is the one that is raised. The member runs again, and the joiner is stopped
  --control     it is sent at `safety`
It also passes if `check` rejects the rule, or if the message is refused.
"""

from common import *

KIND = "resume" if flag("resume") else "stop"
RAISE = f'[[synchronizer]]\nname = "urgent"\nscope = ["rig"]\n[[synchronizer.deadline]]\nmessage = "{KIND}"\npriority = "safety"\n'
PRIORITY = "safety" if CONTROL else "control"


def stop(b):
    if flag("actor"):
        return b.do("rig/2", f"broadcast yard stop {PRIORITY} 500")
    return b.send("yard", "stop", None, PRIORITY, 500, "broadcast")


def resume_is_forgotten(b):
    need(b.reached("yard", "stop") == ["rig/0"], "the stop failed")
    sleep(0.5)
    say(f"the resume at {PRIORITY}:", b.send("yard", "resume", None, PRIORITY, 500, "broadcast"))
    sleep(0.5)
    b.joins("rig/1", "join yard")
    member, joiner = b.where("rig/0"), b.where("rig/1")
    say("member rig/0:", member["turns"], "| joiner rig/1:", joiner["turns"])
    return joiner["stopped"] and not member["stopped"]


def test():
    c = Cluster(rigs(3) + MOTORS + changing("yard", '"rig/0"', '"rig/0", "rig/1"'), TRIP, start=False)
    open(c.dir + "/rules.toml", "a").write(RAISE)
    if (checked := c.run("check")).returncode:
        return say("check rejects the rule:", brief(checked))
    say("check says:", [line.strip() for line in checked.stdout.splitlines() if "priority" in line])
    for n in range(3):
        c.start(n)
    c.healthy()
    member, joiner, b = Gateway(c, "motor/0"), Gateway(c, "motor/1"), Button(c)
    if flag("resume"):
        return resume_is_forgotten(b)
    began = now()
    say(f"the stop at {PRIORITY}:", stop(b))
    sleep(1)
    say("member rig/0:", b.where("rig/0")["turns"], "| its gateway:", member.show(began))
    if not b.where("rig/0")["stopped"]:
        need(not CONTROL, "the stop failed")
        return say("the stop was not delivered")
    if flag("no-quorum"):
        need(b.reached("yard", "resume") == ["rig/0"], "the resume failed")
        sleep(0.5)
        c.pause(0, 1)
        began = now()
        say("with one replica:", b.send("yard", "stop", None, PRIORITY, 500, "broadcast"))
        sleep(1)
        say("its gateway:", member.show(began))
        return not {"trip", "go_safe", "stop"} & set(member.since(began))
    began = now()
    b.joins("rig/1", "join yard | drive 500")
    sleep(0.5)
    need(b.where("rig/0")["stopped"], "the member is not stopped")
    say("joiner rig/1:", b.where("rig/1")["notes"], "| its gateway:", joiner.show(began))
    return "drive" in joiner.since(began)


main(test)
