"""Every turn publishes its number and the one before. Readers that are killed and paused copy those to files."""

import json
import random
import signal
import subprocess
import time
from collections import defaultdict
from pathlib import Path
from typing import TYPE_CHECKING, Any

if TYPE_CHECKING:
    from check import Judge
    from world import World

Line = dict[str, Any]
READERS = {"steady": ["*"], "crashing": ["turns/*"], "latest": ["turns/body", "turns/latch", "--latest"]}


def start(world: "World", name: str, *more: str) -> subprocess.Popen[bytes]:
    with open(f"{world.dir}/log-{name}", "a") as log:
        words = [world.lab, "subscribe", *READERS[name], "--append", f"read-{name}", *more]
        world.others.append(process := subprocess.Popen(words, cwd=world.dir, stderr=log))
    return process


def follow(world: "World", end: float) -> None:
    rng, running = random.Random(world.args.seed), {name: start(world, name) for name in READERS}
    while time.time() < end:
        victim = running[rng.choice(["crashing", "latest"])]
        victim.send_signal(rng.choice([signal.SIGKILL, signal.SIGSTOP]))
        time.sleep(rng.choice([0, 0.3, 1, 6]))
        victim.send_signal(signal.SIGCONT)
        running |= {name: start(world, name) for name, it in running.items() if it.poll() is not None}
        time.sleep(rng.uniform(0, 2))
    for process in running.values():
        process.kill()
        process.wait()


def finish(world: "World") -> None:
    for name in READERS:
        if start(world, name, "--no-follow").wait():
            world.troubles.append(("reader_failed", name))


def load(path: str) -> dict[str, list[Line]]:
    return {file.name: [*map(json.loads, file.open())] for file in Path(path).glob("read-*")}


def kept(j: "Judge", lines: list[Line]) -> list[list[Line]]:
    """Each shard's lines, less those that a later gap takes back."""
    shards: dict[int, list[Line]] = defaultdict(list)
    is_restored = any(it[0] in ("restore", "backup") for it in j.record["faults"])
    for line in lines:
        own, reason = shards[line["shard"]], line.get("reason")
        j.figures[f"read {reason or 'records'}"] += 1
        if reason:
            j.need("false_gap", j.record["is_retention_short"] if reason == "dropped" else is_restored, line)
        while reason == "rewritten" and own and own[-1]["number"] > line["number"]:
            line["has_dropped"] = has_dropped(own.pop()) or has_dropped(line)
        own.append(line)
    return [*shards.values()]


def has_dropped(line: Line) -> bool:
    return line.get("reason") == "dropped" or line.get("has_dropped", False)


def judge(j: "Judge") -> None:
    for name, all_lines in j.lines.items():
        is_latest, last, gaps = name == "read-latest", {}, set()
        for lines in kept(j, all_lines):
            own, is_whole = set(), True
            for line in lines:
                if line["event"] == "gap":
                    gaps |= own if has_dropped(line) else set()
                    is_whole &= not has_dropped(line)
                    continue
                run, chain = line["message"]["id"], (line["actor"], line["topic"].removeprefix("turns/"))
                j.need("uncounted_record", run in j.counted or run in j.unsure, name, line)
                if run not in j.counted:
                    continue
                j.need("garbled_record", chain == (j.runs[run]["actor"], j.runs[run]["part"]), line)
                skipped = j.places[run] - last.get(chain, -1) - 1
                may_skip = is_latest or chain in gaps or chain not in last and not is_whole
                j.need("record_repeated", skipped >= 0, name, line)
                j.need("record_skipped", skipped <= 0 or may_skip, name, line)
                last[chain] = j.places[run]
                own.add(chain)
                gaps.discard(chain)
        for actor, both in j.chains.items():
            for part, turns in zip(("body", "latch"), both):
                chain = actor, part
                is_unread = chain not in last and j.record["is_retention_short"]
                is_excused = actor in j.retired if is_latest else chain in gaps or is_unread
                j.need("record_lost", last.get(chain, -1) == len(turns) - 1 or is_excused, name, chain)
