#!/usr/bin/env python3
"""A button has followed an addition that `--accept-loss` then loses. It must not call a stop a success that skips a
machine which is added later, and `status` must name it.

  --restore    all hosts are lost instead, and a backup from before the addition is restored.
  --move       the lost change took a machine out of the set.
  --back       the lost change put it back, so that the button has the cluster's first actors again.
  --cut        the button is cut off from the loss until it is pressed.
  --again      the same machine is added again first, so the button must be taken back and follow the next addition.
  --full-stop  no loss: a full stop undoes a move, and nobody restarts the button.
  --control    the change that is lost is one of rules, so the button must go on working.
"""

from common import *


def move(c):
    must(c, "park", "rig/2")
    apply(c, '[[set]]\nname = "quay"\nwithout = ["rig/2"]\n')


def lose(c, old):
    c.kill(*c.nodes)
    c.write("cluster.toml", old)
    c.write("rules.toml", TRIP)
    if "--restore" in sys.argv:
        sh(f"cd {c.dir}; rm -r data keys/layouts")
        must(c, "restore", "b")
        c.start(0, 1, 2)
    else:
        c.start(0)
        sleep(2)
        need(accept_loss(c, (1, 2), (3, 4)).returncode == 0, "loss")
        c.start(3, 4)
        sleep(3)
        wait_for(
            "go-on-without", lambda: c.run("go-on-without", "n1", "n2", "--accept-loss").returncode == 0, 30
        )
    c.release()
    sleep(5)


def test():
    c = Cluster(rigs(3, 'sets = ["quay"]') + MOTORS, TRIP)
    sleep(2)
    key = c.key("button", "--priority", "safety", "--target", "quay", "--kind", "stop")
    old, button, addition = c.read("cluster.toml"), Button(c, key=key), rigs(1, 'sets = ["quay"]') + MOTORS
    if "--full-stop" in sys.argv:
        move(c)
        sleep(2)
        c.write("cluster.toml", old)
        c.change_at_full_stop()
        c.release()
        must(c, "unpark", "rig/2")
    else:
        if "--back" in sys.argv:
            move(c)
            sleep(3)
            home, old = old, c.read("cluster.toml")
        must(c, "backup", "b") if "--restore" in sys.argv else c.term(0)
        # These use up numbers, which a restore then uses again.
        for name in "abc":
            apply(c, rules=TRIP + rule(name, "enter"))
        if "--back" in sys.argv:
            c.write("cluster.toml", home)
            must(c, "apply")
        elif not CONTROL:
            move(c) if "--move" in sys.argv else apply(c, addition)
        sleep(3)
        "--cut" in sys.argv and c.cut_client(button)
        lose(c, old)
        if "--again" in sys.argv:
            apply(c, addition)
            sleep(3)
        apply(c, rigs(1, 'sets = ["quay"]\nnode = "n%d"' % (1 if "--restore" in sys.argv else 3)) + MOTORS)
    sleep(3)
    line = button.post("quay", "stop", how="broadcast", within=3000)
    sleep(0.1)
    c.heal()
    button.sync()
    sleep(3)
    outcomes = [it.get("outcome") for it in button.out[line]]
    stranded = [it["detail"] for it in c.status()["troubles"] if it["name"] == "client_stranded"]
    say("the button's stop:", outcomes, stranded)
    if CONTROL or "--again" in sys.argv:
        return stranded or outcomes != ["delivered"] * (4 + ("--again" in sys.argv))
    return "delivered" in outcomes or "a running client with the key button" not in stranded


main(test)
