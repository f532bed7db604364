"""Jobs that are sent with ids, again and again, by clients that crash."""

import heapq
import random
import time
from collections import defaultdict
from typing import TYPE_CHECKING, Any

if TYPE_CHECKING:
    from check import Judge
    from world import World

MS = 1_000_000
FIRST_NUMBER = 1 << 26
# A repeat of a delivered job can fail on its way, but never for these.
NOT_FOR_A_REPEAT = {"constraint", "handler_failed", "id_pending", "id_reused", "ids_full", "superseded"}


def feed(world: "World", end: float) -> None:
    rng, mix = random.Random(world.args.seed), world.mix
    due: list[tuple[float, float, dict[str, Any]]] = []
    while time.time() < end:
        number = FIRST_NUMBER + 2 * len(world.tries)
        job = dict(job=f"job {number}", id=number, key=rng.choice(mix["keys"]))
        job |= dict(to=[rng.choice(world.cranes)], kinds=[rng.choice(mix["kinds"])])
        for delay in [0, *rng.choices([0, 0, 0.01, 0.1, 1, 5, 20], k=3)]:
            is_other_content = rng.random() < 0.05
            heapq.heappush(due, (time.time() + delay, rng.random(), job | dict(id=number + is_other_content)))
        while due and due[0][0] <= time.time():
            job, release = heapq.heappop(due)[2], rng.choice(mix["releases"])
            within, message = rng.choice(mix["withins"]) + release, dict(id=job["id"], key=job["key"], fuel=1)
            request = dict(id=job["job"], to=job["to"][0], kind=job["kinds"][0], message=message)
            request |= dict(within_ms=within, release_ms=release, priority=rng.choice(["control", "bulk"]))
            client = f"feed-{rng.randrange(4)}"
            world.post(world.tries, client, request, within=within, release=release, **job)
            if rng.random() < 0.003:
                world.crash(client)
        time.sleep(rng.expovariate(world.args.jobs))


def jobs(tries: list[dict[str, Any]]) -> dict[int, dict[str, Any]]:
    """One send for each job, as the other checks need. Any of its tries may be the one that ran."""
    return {it["id"]: it | dict(sender=it["job"], release=0) for it in reversed(tries)}


def judge(j: "Judge") -> None:
    by_job = defaultdict(list)
    for it in j.record["tries"]:
        by_job[it["job"]].append(it | dict(said=it["results"][-1] if it["results"] else {}))
    for tries in by_job.values():
        contents = {it["id"] for it in tries}
        turns = [turn for number in contents for turn in j.got.get((number, tries[0]["to"][0]), [])]
        j.need("job_ran_twice", len(turns) <= 1, turns, tries)
        for turn in turns:
            may_be = [it for it in tries if it["said"].get("outcome") not in ("refused", "missed")]
            holds = any(
                it["id"] == turn["id"] and it["at"] + it["release"] * MS <= turn["s"][1] for it in may_be
            )
            j.need("failed_try_ran", holds, turn, *tries)
        delivered = [it for it in tries if it["said"].get("outcome") == "delivered"]
        for it in delivered:
            latest = it["said"]["at"] - it["said"]["age_ms"][0] * MS
            holds = any(turn["id"] == it["id"] and turn["t1"] <= latest + MS // 10 for turn in turns)
            j.need("false_repeat", holds, it, turns)
        for it in tries:
            reason = it["said"].get("reason")
            j.need("no_outcome", it["said"] or it.get("killed"), it)
            j.need("false_id_reused", reason != "id_reused" or len(contents) > 1, it)
            if any(first["id"] == it["id"] and first["said"]["at"] < it["at"] for first in delivered):
                j.need("id_forgotten", reason not in NOT_FOR_A_REPEAT, it, *delivered)
                j.figures[f"repeat {it['said'].get('outcome')}"] += 1
