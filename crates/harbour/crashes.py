"""Jobs go from PostgreSQL through the terminal and back, while nodes, feed, reader and database are killed."""

import collections
import json
import random
import time
from collections.abc import Callable

from harbour import NORTH, SOUTH, Harbour, entry, named, options, wait_for

ZONES = ["north", "south"]
# How often each sort of victim is killed.
ROUNDS = 4


def open_the_terminal(port: Harbour, more_cranes: int) -> None:
    fleets = [NORTH, SOUTH]
    for number, zone in enumerate(ZONES if more_cranes else []):
        for sort, first in ("crane", 6 + number * more_cranes), ("carrier", 12 + number * more_cranes):
            port.append("cluster.toml", entry(sort, more_cranes, zone))
            fleets.append(named(sort, first, first + more_cranes))
    port.start_first_nodes()
    for number, machines in enumerate(fleets):
        port.start_gateway(str(number), machines, move_takes_s=0)
    port.start_feed()
    port.start_reader()


def supervise_until(port: Harbour, what: str, has_happened: Callable[[], object]) -> None:
    wait_for(what, lambda: port.restart_ended() or has_happened())


def wait_for_moves(port: Harbour, count: int) -> None:
    """However long that takes, as long as further moves come."""
    stored = 0

    def has_more() -> bool:
        nonlocal stored
        before, [(stored,)] = stored, port.query("select count(*) from moves")
        return stored > before

    while stored < count:
        supervise_until(port, f"move {stored + 1}", has_more)
        time.sleep(0.05)


def victims(nodes: list[str]) -> list[list[str]]:
    drawn = [random.sample(nodes, count) for count in [1, 1, 2, len(nodes)] * ROUNDS]
    drawn += [["feed"], ["feed"], ["reader"], ["reader"], ["postgres"]] * ROUNDS
    return random.sample(drawn, len(drawn))


def is_idle(port: Harbour) -> bool:
    """Whether every job has been handed over, and the dispatcher has none left."""
    if port.query("select id from jobs where not is_sent limit 1"):
        return False
    found = port.attempt("inspect", "dispatcher/0", "--json")
    books = json.loads(found.stdout)["state"]["value"]["books"] if found.returncode == 0 else None
    return books is not None and not books["waiting"] and not books["running"]


def run(port: Harbour, jobs: int) -> None:
    began, kills = time.monotonic(), victims(port.nodes())
    port.add_jobs(jobs - 1, ZONES)
    for number, names in enumerate(kills, 1):
        wait_for_moves(port, (jobs - 1) * number // (len(kills) + 1))
        print(f"{time.monotonic() - began:5.0f} s: killing {' '.join(names)}", flush=True)
        for name in names:
            port.processes[name].kill()
        for name in names:
            port.processes[name].wait()
    wait_for_moves(port, jobs - 1)
    supervise_until(port, "an idle dispatcher", lambda: is_idle(port))
    # Moves are stored in order, so a job that ran twice would be stored before this last one.
    port.add_jobs(1, ZONES)
    ids = {job for (job,) in port.query("select id from jobs")}
    supervise_until(port, "the last move", lambda: port.query("select 1 from moves where id = %s", max(ids)))
    moves = collections.Counter(job for (job,) in port.query("select id from moves"))
    wrong = {job: moves[job] for job in {*moves, *ids} if moves[job] != 1 or job not in ids}
    assert not wrong, f"these jobs were not done once: {wrong}"
    print(
        f"Each of {len(ids)} jobs was done once, through {len(kills)} kills in {time.monotonic() - began:.0f} s."
    )


if __name__ == "__main__":
    parser = options(__doc__)
    parser.add_argument("--jobs", type=int, default=500)
    parser.add_argument("--more-cranes", type=int, default=0, help="for each zone, each with a carrier")
    given = parser.parse_args()
    if given.jobs < 1 or given.more_cranes < 0:
        parser.error("--jobs must be positive, and --more-cranes must not be negative")
    with Harbour(given.directory, given.binaries.resolve(), given.port) as harbour:
        harbour.start_database()
        open_the_terminal(harbour, given.more_cranes)
        run(harbour, given.jobs)
