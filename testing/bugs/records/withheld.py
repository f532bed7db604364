#!/usr/bin/env python3
"""Runs a command on what looks like a host whose hypervisor withholds cores, so that clients use their second I/O thread.

Only the command's own /proc/stat says so, in spells. No core is withheld.
"""

import os
import subprocess
import sys
import tempfile
import time

SPELL_S, LULL_S, STEP_S = 9, 7, 0.02
TICKS_PER_S = os.sysconf("SC_CLK_TCK")


def statistics(elapsed_s: float) -> bytes:
    """Each core is idle half of the time, and loses a fifth in a spell. Numbers have a fixed width, so one write replaces the last."""
    spells, rest = divmod(elapsed_s, SPELL_S + LULL_S)
    stolen = 1 + (spells * SPELL_S + min(rest, SPELL_S)) / 5
    columns = [1 + elapsed_s / 2 - stolen, 0, 0, elapsed_s / 2, 0, 0, 0, stolen]
    ticks = " ".join(f"{it * TICKS_PER_S:012.0f}" for it in columns)
    return "".join(f"cpu{core} {ticks}\n" for core in sorted(os.sched_getaffinity(0))).encode()


def main() -> int:
    with tempfile.NamedTemporaryFile() as file:
        os.pwrite(file.fileno(), statistics(0), 0)
        script = 'mount --bind "$0" /proc/stat && exec "$@"'
        command = subprocess.Popen(["unshare", "-m", "sh", "-c", script, file.name, *sys.argv[1:]])
        began = time.monotonic()
        while command.poll() is None:
            os.pwrite(file.fileno(), statistics(time.monotonic() - began), 0)
            time.sleep(STEP_S)
        return command.returncode


if __name__ == "__main__":
    sys.exit(main())
