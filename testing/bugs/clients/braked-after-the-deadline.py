#!/usr/bin/env python3
"""`send --braked` exits 0, and `braked()` is true, for a gateway that was handed a 20 ms stop a second late.

The gateway is paused for a second in both runs. --control asks at once; otherwise the answer is read later, because
an earlier line of the input is still open, or the program did something else first.
"""

import sys

sys.dont_write_bytecode = True
import threading

from lib import *


def has_bug():
    tidegate = package()
    with Site() as site:
        site.up()
        gateway = site.spawn(site.binary, "watch", "--as", "hoist/0", "--key", site.key())
        assert "attached" in gateway.stdout.readline()
        trips = []

        def read():
            for line in gateway.stdout:
                if '"trip"' in line:
                    trips.append(json.loads(line)["age_ms"])

        threading.Thread(target=read, daemon=True).start()

        def pause():
            time.sleep(0.3)
            site.send("crane/0", "resume", "--priority", "safety", "--within", "500ms")
            trips.clear()
            gateway.send_signal(signal.SIGSTOP)
            threading.Timer(1, gateway.send_signal, [signal.SIGCONT]).start()

        wrong = 0
        for _ in range(3):
            stop = '{"to": "crane/0", "kind": "stop", "priority": "safety", "within_ms": 20}\n'
            # A lift with no confirmation waits for its deadline.
            lift = '{"to": "crane/1", "kind": "lift", "message": {"container": "A"}, "within_ms": 2000}\n'
            pause()
            _, lines = site.send("--braked", stdin=stop if CONTROL else lift + stop)
            said = [it["not_braked"] for it in lines if "not_braked" in it][-1]
            time.sleep(1.5 * CONTROL)
            print(f"send --braked: not_braked={said}; the trip reached the gateway after {trips} ms")
            wrong += not said and min(trips) > 500
        with tidegate.connect(site.cluster, site.key()) as client:
            for _ in range(3):
                pause()
                sent = client.send("crane/0", "stop", None, tidegate.Terms("safety", within_ms=20))
                first = sent.braked()
                time.sleep(1.5)
                said = first if CONTROL else sent.braked()
                print(
                    f"Python: braked() at once {first}, reported {said}; the trip reached the gateway after {trips} ms"
                )
                wrong += said and min(trips) > 500
        print(f"{wrong} of 6 late brakes were called braked by the deadline")
        return wrong


main(has_bug)
