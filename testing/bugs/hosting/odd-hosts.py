"""earlier-2, earlier-3: commands obey signals as a container's first process, and an old kernel is named as the trouble.

A preloaded library stands in for that kernel. With --control the commands run on an ordinary host.
"""

import os
import signal
import subprocess
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parents[1] / "turns"))
from rig import CONTROL, MOTORS, Cluster, main, rigs, say, wait_for

WATCH = ["watch", "--as", "motor/0", "--key", "keys/operator.key"]
NO_UDP_OPTIONS = """#include <errno.h>
int setsockopt(int socket, int level, int name, const void *value, unsigned size) {
    errno = ENOPROTOOPT;
    return level == 17 ? -1 : 0;
}"""


def is_deaf(cluster, command, ending):
    container = cluster.spawn(
        command, ["unshare", "--kill-child", *["--pid"] * (not CONTROL)], stdin=subprocess.PIPE
    )
    first = int(wait_for("process", Path(f"/proc/{container.pid}/task/{container.pid}/children").read_text))
    threads = lambda: (
        subprocess.run(f"cat /proc/{first}/task/*/comm", shell=True, capture_output=True, text=True).stdout
    )
    wait_for("client", lambda: "tidegate-client" in threads(), 60)
    os.kill(first, ending)
    try:
        container.wait(20)
    except subprocess.TimeoutExpired:
        say(command[0], "ignores", ending.name)
        return True
    return False


def test():
    cluster = Cluster(rigs(1) + MOTORS)
    cluster.write("old.c", NO_UDP_OPTIONS)
    subprocess.run("cc -shared -fPIC -o old.so old.c".split(), cwd=cluster.dir, check=True)
    old = cluster.run(*WATCH, "--count", "0", env=os.environ | {"LD_PRELOAD": "" if CONTROL else "./old.so"})
    say(old.stderr)
    commands = [WATCH, ["history", "--follow"], ["live"], ["send"]]
    is_any_deaf = any(
        is_deaf(cluster, it, ending) for it in commands for ending in (signal.SIGINT, signal.SIGTERM)
    )
    return is_any_deaf or (
        old.returncode != 0 and "Linux 5.0" not in " ".join(old.stderr.replace("│", "").split())
    )


main(test)
