#!/usr/bin/env python3
"""One silence, and its alarm counts several times at an actor whose zone cannot answer for longer than `settle_within` (here 2 s).

The packets from zone b to zone a are dropped for 10 s, from just before the alarm.
  --endpoint  the alarm goes to an endpoint instead, and what its gateway sends is dropped
  --control   for 1 s
"""

from rig import *

RULES = """[[synchronizer]]
name = "watch"
scope = ["rig/0"]
[[synchronizer.demand]]
after = "beat"
expect = "beat"
within = "500ms"
otherwise = { send = "plain", with = { then = "count alarm" }, to = ["rig/1"], deadline = "200ms" }
"""


def to_endpoint():
    rules = RULES.replace('"plain"', '"drive"').replace('to = ["rig/1"]', 'to = ["motor/0"]')
    c = Cluster(rigs(1) + MOTORS, rules, head='[settings]\nsettle_within = "2s"')
    b, gateway = Button(c), Gateway(c, "motor/0")
    ports = ",".join(map(str, udp_ports(gateway.proc.pid)))
    began = now()
    b.must("rig/0", "beat", None, "control")
    sleep(0.3)
    c.cut(f"udp sport {{{ports}}}")
    sleep(1 if CONTROL else 10)
    c.heal()
    sleep(6)
    handed = gateway.since(began).count("drive")
    say("commands handed over for the one alarm:", handed, "| gateway:", gateway.show(began))
    need(handed, "no alarm")
    return handed > 1


def test():
    if "--endpoint" in sys.argv:
        return to_endpoint()
    c = Cluster(
        rigs(1, 'zone = "a"') + rigs(1, 'zone = "b"'),
        RULES,
        zones="aaabbb",
        head='[settings]\nsettle_within = "2s"',
    )
    b = Button(c)
    b.do("rig/0", "send rig/1 plain control 1000")
    b.must("rig/0", "beat", None, "control")
    sleep(0.3)
    c.cut("ip saddr 127.0.1.4-127.0.1.6 ip daddr 127.0.1.1-127.0.1.3")
    sleep(1 if CONTROL else 10)
    c.heal()
    sleep(6)
    turns = b.where("rig/1")["counts"].get("alarm", 0)
    say("turns that counted for the one alarm:", turns)
    need(turns, "no alarm")
    return turns > 1


main(test)
