#!/usr/bin/env python3
"""`tidegate send` exits 0 without printing replies that it has taken, and whose actor was told `Delivered`.

Its output goes to a reader that takes 1 ms for each line. --control keeps the input open until all is printed.
"""

import sys

sys.dont_write_bytecode = True
import threading

from lib import *


def has_bug():
    with Site(lab()) as site:
        site.up()
        lost = 0
        for _ in range(5):
            before = site.send("desk/0", "dump", "--ask", "--within", "2s")[1][0]["answer"]["message"][
                "told_delivered"
            ]
            send = site.spawn(site.binary, "send", "--within", "5s")

            def write():
                send.stdin.write(
                    "".join(
                        '{"to": "desk/0", "kind": "job", "message": {"n": %d}}\n' % n for n in range(1000)
                    )
                )
                send.stdin.flush()
                time.sleep(4 * CONTROL)
                send.stdin.close()

            threading.Thread(target=write).start()
            printed = 0
            for line in send.stdout:
                printed += line.startswith('{"reply"')
                time.sleep(0.001)
            time.sleep(2.5)
            delivered = (
                site.send("desk/0", "dump", "--ask", "--within", "2s")[1][0]["answer"]["message"][
                    "told_delivered"
                ]
                - before
            )
            print(
                f"exit {send.wait()}; the desk was told that {delivered} replies were delivered; {printed} were printed"
            )
            lost += delivered > printed
        return lost


main(has_bug)
