"""What these scripts add to the checkout's rig. Run them from the root of a checkout."""

import os
import sys

sys.path.insert(0, "testing/bugs/turns")
from rig import *

PAIRED = (
    TRIP
    + '[[synchronizer.interlock]]\nmessage = "drive"\nafter = "stop"\nuntil = "resume"\npaired_by = "@sender"\n'
)


def node(n, zone):
    return f'[[node]]\nname = "n{n}"\naddress = "127.0.1.{n + 1}:7400"\nzone = "{zone}"\n'


def must(cluster, *args):
    done = cluster.run(*args)
    need(done.returncode == 0, f"{args}: {done.stdout}{done.stderr}")
    return done.stdout


def prepare(cluster, more="", edit=lambda text: text, rules=None):
    """Writes new.toml as the manual says."""
    cluster.write("new.toml", edit(must(cluster, "layout")) + more)
    old = must(cluster, "layout", "--rules")
    cluster.write("rules.toml", old if rules is None else rules)


def apply(cluster, *args, **more):
    prepare(cluster, *args, **more)
    return must(cluster, "apply", "-c", "new.toml")


def stop_button(cluster, name, set, *args):
    grant = ["--priority", "safety", "--target", set, "--kind", "stop", "--kind", "resume"]
    return Button(cluster, *args, key=cluster.key(name, *grant))


def succeeded(reports):
    return all(it.get("outcome", "delivered") == "delivered" and "error" not in it for it in reports)


def drives(sender, gateway, actor):
    """Whether the gateway is handed a move when its actor is told to drive."""
    began = now()
    sender.send(actor, "drive", {"then": "drive 500"}, "control", 500)
    sleep(0.5)
    return "drive" in gateway.since(began)


def maroon(cluster, clients):
    """Cuts node 2 and these clients off together, in a cluster of three."""
    ports = "{" + ",".join(str(port) for it in clients for port in udp_ports(it.proc.pid)) + "}"
    others = "{127.0.1.1,127.0.1.2}"
    cluster.cut(f"udp sport {ports} ip daddr {others}", f"udp dport {ports} ip saddr {others}")
    cluster.cut(f"ip daddr 127.0.1.3 udp sport != {ports}", f"ip saddr 127.0.1.3 udp dport != {ports}")
    cluster.cut_nodes([2], [0, 1])
