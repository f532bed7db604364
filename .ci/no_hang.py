#!/usr/bin/env python3
"""Runs a Rust test program for Cargo. If no test ends for ten minutes, ends the program and names the tests that are left."""

import os
import re
import signal
import subprocess
import sys

PATIENCE_S = 600


def main(command: list[str]) -> int:
    ended: set[str] = set()
    with subprocess.Popen(
        command, stdout=subprocess.PIPE, text=True, errors="replace", process_group=0
    ) as tests:
        # The whole group is ended, since a test's nodes would keep the pipe open.
        for number in signal.SIGALRM, signal.SIGTERM, signal.SIGINT:
            signal.signal(number, lambda *_: os.killpg(tests.pid, signal.SIGKILL))
        signal.alarm(PATIENCE_S)
        for line in tests.stdout or []:
            print(line, end="", flush=True)
            if found := re.match(r"test (\S+) .*\.\.\. \w", line):
                ended.add(found[1])
                signal.alarm(PATIENCE_S)
    signal.alarm(0)
    if tests.returncode == -signal.SIGKILL:
        listed = subprocess.run([*command, "--list"], capture_output=True, text=True, check=False, timeout=60)
        left = set(re.findall(r"(\S+): test", listed.stdout)) - ended
        print("These tests never ended:", *sorted(left), sep="\n    ")
    return int(tests.returncode != 0)


if __name__ == "__main__":
    sys.exit(main(sys.argv[1:]))
