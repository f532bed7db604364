#!/usr/bin/env python3
"""An IPv4 cluster whose nodes are given `--listen ::`. It counts what leaves their safety ports, with and without
DSCP 46. --control: `--listen 0.0.0.0`."""

from rig import *


def test():
    site = Site()
    sh(
        "nft",
        "-f",
        "-",
        input="""table ip marks { counter marked {}
        counter unmarked {}
        chain out { type filter hook output priority 0
        udp sport { 7400, 7403, 7406 } ip dscp 46 counter name marked
        udp sport { 7400, 7403, 7406 } ip dscp != 46 counter name unmarked
        }
        }""",
    )
    site.up(lambda n: site.start(n, "--listen", "0.0.0.0" if CONTROL else "::"))
    site.spawn(
        site.binary, "watch", "--as", "hoist/0", "--key", "keys/operator.key", stdout=subprocess.DEVNULL
    )
    time.sleep(1)
    for _ in range(10):
        need(site.run("send", "crane/0", "stop", *STOP).returncode == 0, "a stop failed")
    counts = {
        it["counter"]["name"]: it["counter"]["packets"]
        for it in json.loads(sh("nft", "-j", "list", "counters"))["nftables"]
        if "counter" in it
    }
    print("packets from the safety ports:", counts)
    print("warnings:", [line for line in site.log(0).splitlines() if "urgent" in line])
    site.show("status", lines=1)
    return counts["unmarked"] > 0


main(test)
