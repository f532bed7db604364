#!/usr/bin/env python3
"""Under an overload of large turns a node takes more memory than 3 x its state + 500 MB.

24 actors rewrite 3.9 MB each in every turn, as their handlers declare. Far more is offered than is accepted, for 20 s.
n2 is paused from 3 s to 11 s. Anonymous resident memory is sampled ten times a second.
  --no-fault   nothing is paused
  --control    a twentieth of the offer, and nothing is paused
"""

import sys

sys.dont_write_bytecode = True
from rig import *


def test():
    bound, peaks = round(3 * 24 * 3.9 + 500), [0, 0, 0]
    with Cluster() as cluster:

        def during():
            for tenth in range(200):
                time.sleep(0.1)
                if tenth in (30, 110) and not CONTROL and "--no-fault" not in sys.argv:
                    cluster.nodes[2].send_signal(signal.SIGSTOP if tenth == 30 else signal.SIGCONT)
                now = [round(mib * 1.048576) for mib in cluster.memory("RssAnon")]
                peaks[:] = map(max, peaks, now)
                if tenth % 50 == 49 or max(now) > 2500:
                    print(f"  {(tenth + 1) / 10} s: {now} MB")
                if max(now) > 2500:
                    return

        show(
            cluster.load(
                f"name=writes,to=planner/0-11+crane/0-11,kind=4mb,write=3900000,every={40 if CONTROL else 2},for=20,within=3000,prio=control",
                during=during,
            )
        )
        print(f"  peaks: {peaks} MB; the bound is {bound} MB")
    return max(peaks) > bound


main(test)
