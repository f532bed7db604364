#!/usr/bin/env python3
"""An operator runs `send` with a resume while their own link is down, and a button then stops the machine.

When the link returns, that resume must not undo the stop: not from the arguments, and not from the first or a later
line of the input. With --control the link stays up.
"""

from rig import *

RESUME = '{"to": "rig/0", "kind": "resume", "message": {}}\n'
OTHER = '{"to": "rig/1", "kind": "stop", "message": {}}\n'


def test():
    cluster = Cluster(rigs(2) + MOTORS, TRIP)
    gateway, button, driver = Gateway(cluster, "motor/0"), Button(cluster), Button(cluster)
    ports = ",".join(str(port) for it in (gateway, button, driver) for port in udp_ports(it.proc.pid))
    moved = False
    for words, lines in [(["rig/0", "resume"], ""), ([], RESUME), ([], OTHER + RESUME)]:
        button.must("rig/0", "stop", within=2000)
        if not CONTROL:
            # Only the new command is cut off.
            cluster.cut(f"udp sport != {{7400-7402,{ports}}}")
        pipe, terms = subprocess.PIPE, ["--priority", "safety", "--within", "1s"]
        send = cluster.spawn(["send", *words, *terms], stdin=pipe, stdout=pipe, stderr=subprocess.DEVNULL)
        send.stdin.write(lines)
        send.stdin.close()
        sleep(1.5)
        button.must("rig/0", "stop", within=2000)
        stopped = now()
        if not CONTROL:
            cluster.heal()
        say("the earlier resume:", send.stdout.read().split(), "exit", send.wait())
        driver.do("rig/0", "drive 1000")
        sleep(0.5)
        moved |= "drive" in gateway.since(stopped)
    return moved


main(test)
