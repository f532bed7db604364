#!/usr/bin/env python3
"""Runs a command on what looks like a host whose hypervisor withholds cores, so that clients use their second I/O thread.

Only the command's own /proc/stat says so, in spells. No core is withheld.
"""

import os
import subprocess
import sys
import tempfile
import time
from pathlib import Path

SPELL_S, LULL_S, STEP_S = 9, 7, 0.02
IDLE, STOLEN = 4, 8  # Columns of /proc/stat.
TICKS_PER_S = os.sysconf("SC_CLK_TCK")


def statistics(spells_s: float) -> bytes:
    """Numbers have a fixed width, so that one write replaces the last."""
    rows = [it.split() for it in Path("/proc/stat").read_text().splitlines() if it.startswith("cpu")]
    for row in rows:
        ticks = spells_s * TICKS_PER_S * (len(rows) - 1 if row[0] == "cpu" else 1)
        row[IDLE] = str(int(row[IDLE]) + int(ticks * 0.4))
        row[STOLEN] = str(int(row[STOLEN]) + int(ticks * 0.2))
    return "".join(" ".join([name, *(it.zfill(12) for it in rest)]) + "\n" for name, *rest in rows).encode()


def main() -> int:
    with tempfile.NamedTemporaryFile() as file:
        os.pwrite(file.fileno(), statistics(0), 0)
        script = 'mount --bind "$0" /proc/stat && exec "$@"'
        command = subprocess.Popen(["unshare", "-m", "sh", "-c", script, file.name, *sys.argv[1:]])
        began = time.monotonic()
        while command.poll() is None:
            spells, rest = divmod(time.monotonic() - began, SPELL_S + LULL_S)
            os.pwrite(file.fileno(), statistics(spells * SPELL_S + min(rest, SPELL_S)), 0)
            time.sleep(STEP_S)
        return command.returncode


if __name__ == "__main__":
    sys.exit(main())
