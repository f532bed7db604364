#!/usr/bin/env python3
"""n2's syncs take 40 ms more than the others'. Under a steady load `drain n1` waits for a lull.

--control   no sync is slowed
--replace   `replace n1 --with n3`
--safety    the load is of safety messages
DELAY_MS and RATE may set the delay and the messages a second, and PATIENCE the seconds that the order waits.
"""

import os
import sys

sys.path.insert(0, os.path.abspath("testing/bugs/chores"))
from moves import *

DELAY_MS, RATE = float(os.environ.get("DELAY_MS", "40")), int(os.environ.get("RATE", "200"))
LOAD = ("urgent", {}, "safety") if "--safety" in sys.argv else ("plain", {}, "control")
SHIM = """
#include <sys/syscall.h>
#include <unistd.h>
int fsync(int fd) { usleep(DELAY); return syscall(SYS_fsync, fd); }
int fdatasync(int fd) { usleep(DELAY); return syscall(SYS_fdatasync, fd); }
"""


def test():
    c = Cluster(rigs(1, 'node = "n0"') + MOTORS, TRIP, ("main",) * 4, start=False)
    with tempfile.TemporaryDirectory() as folder:
        shim, delay = folder + "/slow.so", f"-DDELAY={int(DELAY_MS * 1000)}"
        subprocess.run(
            ["cc", "-shared", "-fPIC", delay, "-xc", "-", "-o", shim], input=SHIM, text=True, check=True
        )
        for n in range(4):
            os.environ["LD_PRELOAD"] = shim if n == 2 and not CONTROL else ""
            c.start(n)
        c.healthy()
    b, is_on = Button(c), True

    def load():
        while is_on:
            b.post("rig/0", *LOAD, 500)
            sleep(1 / RATE)

    thread = threading.Thread(target=load, daemon=True)
    thread.start()
    sleep(1)
    order, began = ["replace", "n1", "--with", "n3"] if "--replace" in sys.argv else ["drain", "n1"], now()
    ran = c.run(*order, "--timeout", os.environ.get("PATIENCE", "12"))
    say(
        order,
        f"exits with {ran.returncode} after {now() - began:.1f} s:",
        " ".join(ran.stderr.split()),
        shard(c),
    )
    is_on = False
    thread.join()
    b.sync()
    say(sum(it[-1].get("outcome") == "delivered" for it in b.out.values()), "of", b.lines - 2, "delivered")
    sleep(1)
    say("a second after the load:", shard(c)["members"])
    return ran.returncode != 0


main(test)
