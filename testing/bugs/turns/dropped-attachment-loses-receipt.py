#!/usr/bin/env python3
"""A gateway takes a trip and drops its attachment at once. Its client runs on, but the button is told `not_braked`.

--successor the gateway is `watch --count 1`, which leaves after the stop's command. The machine is resumed, and a new gateway
            attaches. It is handed the old trip, and its default stop latches the actor again. Control: the first one stays for one more command.
--control   it waits 50 ms before it drops the attachment
"""

from rig import *


def successor(c):
    b, again, tries = Button(c), 0, 4
    for _ in range(tries):
        first = Gateway(c, "motor/0", "--count", "2" if CONTROL else "1")
        sleep(0.5)
        b.must("rig/0", "stop")
        sleep(0.5)
        b.must("rig/0", "resume")
        if CONTROL:
            b.do("rig/0", "drive 500")
        first.proc.wait(5)
        sleep(0.5)
        second = Gateway(c, "motor/0")
        sleep(2.5)
        state = b.where("rig/0")
        say("first:", first.since(0), "| second:", second.since(0), "| latch:", state["stopped"])
        again += bool(state["stopped"])
        c.close()
        c = Cluster(rigs(1) + MOTORS, TRIP)
        b = Button(c)
    say(f"{again} of {tries} were stopped again")
    return again


def test():
    c = Cluster(rigs(1) + MOTORS, TRIP)
    if "--successor" in sys.argv:
        return successor(c)
    b, named, tries = Button(c, "--braked"), 0, 12
    for _ in range(tries):
        gateway = c.spawn(["until-trip", "50" if CONTROL else "0"], stdout=subprocess.PIPE)
        need(gateway.stdout.readline() == "attached\n", "no attachment")
        sleep(0.4)
        said = b.send("rig/0", "stop", within=500)
        need(gateway.stdout.readline() == "trip\n", "no trip")
        gateway.wait()
        named += any(it.get("not_braked") for it in said)
    say(f"{named} of {tries} stops whose trip the gateway took were reported as not braked; the last:", said)
    return named


main(test)
