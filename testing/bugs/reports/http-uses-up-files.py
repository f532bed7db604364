#!/usr/bin/env python3
"""A broken health check connects to a node's /ready port in a tight loop, and leaks its connections. Nodes may open 1,024 files, which
is systemd's default, and carry ordinary writes. --control: the check pauses for 50 ms each time."""

from rig import *

CHECK = """
import socket, sys, time
kept = []
while True:
    with socket.socket() as it:
        it.settimeout(0.001)
        if it.connect_ex(("127.0.0.1", 7400)) == 0:
            it.send(b"GET /ready HTTP/1.1\\r\\nHost: localhost\\r\\n\\r\\n")
            kept = [*kept[-400:], it.dup()]
    if sys.argv[1] == "True": time.sleep(0.05)
"""


def test():
    site = Site()
    site.up(lambda n: site.start(n, before=["prlimit", "--nofile=1024"]))
    sender = site.spawn(
        site.binary, "send", "--within", "2s", "--window", 8, stdin=PIPE, stdout=subprocess.DEVNULL
    )
    line = (
        json.dumps(
            {"to": "crane/0", "kind": "locked", "message": {"container": "A", "pad": "x" * 100_000}}
        ).encode()
        + b"\n"
    )

    def load():
        try:
            while True:
                sender.stdin.write(line)
                time.sleep(0.002)
        except OSError:
            pass

    threading.Thread(target=load, daemon=True).start()
    for _ in range(2):
        site.spawn(sys.executable, "-c", CHECK, CONTROL)
    counts = [0]

    def has_ended():
        try:
            counts.append(len(os.listdir(f"/proc/{site.nodes[0].pid}/fd")))
        except OSError:
            pass
        return site.nodes[0].poll() is not None

    took = until(has_ended, 30)
    print(f"it had up to {max(counts)} files open, and ended after", took and f"{took:.1f} s")
    print(*site.log(0).splitlines()[-4:], sep="\n")
    return took or max(counts) > 512


main(test)
