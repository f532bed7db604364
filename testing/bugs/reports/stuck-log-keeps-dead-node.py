#!/usr/bin/env python3
"""A node's standard output and error go to one reader, as to the journal, and that reader is stuck. The node then loses
its data directory. It should exit, so that it is restarted. --control: the reader reads."""

import fcntl

from rig import *


def test():
    site = Site()
    reader, writer = os.pipe()
    site.start(0, stdout=writer, stderr=writer)
    site.start(1)
    site.start(2)
    said = b""
    while b"is ready" not in said:
        said += os.read(reader, 4096)
    if CONTROL:
        threading.Thread(
            target=lambda: [None for _ in iter(lambda: os.read(reader, 4096), b"")], daemon=True
        ).start()
    fcntl.fcntl(writer, fcntl.F_SETPIPE_SZ, 4096)
    for _ in range(150):  # Each logs a line.
        site.nodes[0].send_signal(signal.SIGHUP)
        time.sleep(0.01)
    need(site.run("send", "crane/0", "stop", *STOP).returncode == 0, "a stop failed")
    shutil.rmtree(site.dir / "data/node-0")
    took = until(lambda: site.nodes[0].poll() is not None, 15)
    print("it exited after", took and f"{took:.1f} s")
    if not took:
        site.show("status", lines=1)
        site.nodes[0].terminate()
        print("and after SIGTERM:", until(lambda: site.nodes[0].poll() is not None, 10))
    return not took


main(test)
