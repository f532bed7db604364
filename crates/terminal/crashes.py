#!/usr/bin/env python3
"""Jobs go from PostgreSQL through the terminal and back, while the feed, the reader and nodes are killed."""

import itertools
import random
import shutil
import signal
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

from terminal import PATIENCE_S, Terminal, options, require

# Each turn saves its machine's whole queue, so only this many jobs are planned ahead.
PLANNED_AHEAD = 2000


class Trial:
    def __init__(self, port: Terminal, jobs: int) -> None:
        self.port, self.jobs, self.faults, self.is_over = port, jobs, Counter[str](), False

    def kill(self, *names: str) -> None:
        ended = [name for name in names if self.port.processes[name].poll() is not None]
        require(not ended, f"these have ended by themselves: {ended}")
        self.port.end(*names, how=signal.SIGKILL)

    def plan_jobs(self) -> None:
        planned, stored, progressed = 0, 0, time.monotonic()
        while stored < self.jobs and not self.is_over:
            more = min(self.jobs, stored + PLANNED_AHEAD) - planned
            self.port.query(f"call plan({more})")
            planned += more
            time.sleep(0.3)
            if (now := self.port.count("moves")) > stored:
                stored, progressed = now, time.monotonic()
            require(time.monotonic() < progressed + PATIENCE_S, f"no move has come after {stored}")

    def strike_clients(self) -> None:
        while not self.is_over:
            time.sleep(random.uniform(0.2, 1.5))
            name = random.choice(["feed", "feed", "reader"])
            self.kill(name)
            self.port.start(name)
            self.faults[f"{name} killed"] += 1

    def strike_nodes(self) -> None:
        port, nodes = self.port, self.port.nodes()
        for fault in itertools.cycle(["disk wiped", "node killed", "all nodes killed"]):
            time.sleep(random.uniform(1, 5))
            if self.is_over:
                return
            victims = nodes if fault == "all nodes killed" else [random.choice(nodes)]
            self.kill(*victims)
            if fault == "disk wiped":
                shutil.rmtree(port.directory / "data" / victims[0])
            time.sleep(random.uniform(0, 2))
            port.start_nodes(*victims)
            port.wait_until_whole()
            port.insist("release", "restart")
            port.resume()
            self.faults[fault] += 1

    def run(self) -> None:
        with ThreadPoolExecutor() as pool:
            tasks = [pool.submit(it) for it in (self.plan_jobs, self.strike_clients, self.strike_nodes)]
            try:
                while not any(task.done() for task in tasks):
                    time.sleep(0.1)
            finally:
                self.is_over = True
        for task in tasks:
            task.result()


def main() -> None:
    parser = options(__doc__)
    parser.add_argument("--jobs", type=int, default=100_000)
    given = parser.parse_args()
    if given.jobs < 1:
        parser.error("--jobs must be at least 1")
    with Terminal(given.directory, given.binaries, given.port) as port:
        port.append_machines("crane", 60, "quay")
        port.append_machines("carrier", 60, "yard")
        port.open()
        began, trial = time.monotonic(), Trial(port, given.jobs)
        trial.run()
        print(f"{time.monotonic() - began:.0f} s, with {dict(trial.faults)}")
        print(f"Each of {port.audit()} jobs was lifted once, driven once and stored once.")


if __name__ == "__main__":
    main()
