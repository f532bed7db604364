#!/usr/bin/env python3
"""Episodes of overlapping faults under load, with at most one bad disk in each. chaos.py SEED SECONDS [NODES] [ext4]

After each, every node is started and the cluster must become whole. At the end, outcomes are compared with what ran.
"""

import random

from volumes import *


def test():
    seed, seconds = int(sys.argv[1]), int(sys.argv[2])
    rng = random.Random(seed)
    count = int(sys.argv[3]) if len(sys.argv) > 3 else rng.choice([3, 4, 5])
    kind = "ext4" if "ext4" in sys.argv else "tmpfs"
    SETTINGS = [
        "settle_within = '1100ms'",
        rng.choice(["tick = '4ms'", "tick = '100ms'"]),
        "takeover_delay = '100us'",
        "planning_workers = 3",
        "shard_memory_mib = 16",
    ]
    settings = "\n".join(["replace_after = '3s'", *(it for it in SETTINGS if rng.random() < 0.45)])
    print(count, "nodes on", kind, settings.split("\n"))
    big = "big" in sys.argv
    site = Site(
        nodes=count,
        cranes=2 * count,
        planners=(30 if big else 4) * count,
        disks=1000 if big else 450,
        kind=kind,
        settings=settings,
        placement=rng.choice(["ring", "triples"]),
    )
    site.run(
        "fill", "planner", str(1_500_000 if big else rng.choice([10, 300_000, 1_500_000])), "1", check=True
    )
    load = Load(site, rate=rng.choice([100, 300]), most=rng.choice([3_900_000, 3_900_000, 300_000]))
    down, paused, copies, found = set(), set(), {}, []

    def kill(n, how=signal.SIGKILL):
        if n not in down:
            if n in paused or how != signal.SIGKILL:
                site.disk(n, stalled=0)
                how = signal.SIGKILL if n in paused else how
            died(n)
            (site.kill if how == signal.SIGKILL else site.term)(n)
            down.add(n), paused.discard(n)

    def died(n):
        if n not in down and not site.is_alive(n):
            found.append(f"n{n} ended by itself: {site.read(f'n{n}.log')[-1500:]}")
            say("FOUND", found[-1])
            down.add(n)

    def start(n):
        if n in down:
            site.start(n)
            down.discard(n)

    def step(what, n):
        up = [n for n in site.nodes if n not in down]
        if what == "kill":
            kill(n)
        if what == "term":
            kill(n, signal.SIGTERM)
        if what == "bounce":
            kill(n), start(n)
        if what == "start":
            [start(n) for n in list(down)[:1]]
        if what == "pause" and n in up:
            site.pause(n), paused.add(n)
        if what == "resume":
            site.unpause(*paused), paused.clear()
        if what == "hang":
            site.disk(n, stalled=1)
        if what == "slow":
            site.disk(n, delay_us=rng.choice([2000, 20000, 300000]))
        if what == "unhang":
            [site.disk(n, stalled=0, delay_us=0) for n in site.nodes]
        if what == "full":
            site.fill_disk(n, rng.choice([0, 0, 25 * MB, 45 * MB]))
        if what == "free":
            [site.free_disk(n) for n in site.nodes]
        if what == "cut":
            here, other = site.ip(n), site.ip(rng.randrange(count))
            ways = [f"ip daddr {here}", f"ip saddr {here}", f"ip daddr {here} ip saddr {other}"]
            site.cut(rng.choice([*ways, "numgen random mod 100 < 10"]))
        if what == "mend":
            site.heal()
        if what in ("blackout", "reboots"):
            [died(n) for n in up]
            if what == "reboots" and kind == "ext4" and up:
                site.power_cut(*up)
            elif up:
                site.kill(*up)
            down.update(site.nodes), paused.clear()
            for n in rng.sample(range(count), count):
                if what == "reboots":
                    site.boot(n)
                if rng.random() < 0.85:
                    start(n)
        if what == "power" and n in up and kind == "ext4":
            died(n), site.power_cut(n), paused.discard(n), site.start(n)
        if what == "copy":
            kill(n)
            copies[n] = Path(site.dir, f"copy-{n}")
            sh(
                f"rm -rf {copies[n]} && mkdir -p {site.data(n)} && cp -a {site.data(n)} {copies[n]} && rm -f {copies[n]}/reserve"
            )
            start(n)
        if what == "live-copy":
            copies[n] = Path(site.dir, f"copy-{n}")
            sh(
                f"rm -rf {copies[n]}; cp -a {site.data(n)} {copies[n]} 2> /dev/null; rm -f {copies[n]}/reserve"
            )
            if not (copies[n] / "shapes.txt").exists() or not (copies[n] / "identity.toml").exists():
                del copies[n]
        if what == "move":
            actor = f"{rng.choice(['crane', 'planner'])}/{rng.randrange(count)}"
            site.spawn(
                ["move", actor, "--to", f"n{n}", "--timeout", "2"],
                stdout=subprocess.DEVNULL,
                stderr=subprocess.DEVNULL,
            )
        if what in ("wipe", "old", "damage"):
            kill(n), site.free_disk(n)
            if what == "damage":
                files = [file for file in site.data(n).glob("*/*") if file.stat().st_size]
                for file in rng.sample(files, min(len(files), rng.choice([1, 5, 20]))):
                    with open(file, "r+b") as open_file:
                        open_file.seek(rng.randrange(file.stat().st_size)), open_file.write(os.urandom(1))
            else:
                sh(f"rm -rf {site.data(n)}")
                if what == "old" and n in copies:
                    sh(f"cp -a {copies[n]} {site.data(n)}")
            if kind == "ext4":
                sh(f"sync -f {site.volume(n)}")
            start(n)

    STEPS = "kill kill term bounce bounce bounce start start start pause resume hang slow unhang full free cut mend blackout reboots copy live-copy".split()
    STEPS += ["power"] * 3 * (kind == "ext4") + ["move"] * 2 * ("still" not in sys.argv)
    STEPS += ["wipe", "bounce", "bounce", "blackout"] * 3 * big
    STEPS = [it for it in STEPS if "no-" + it not in sys.argv]
    until = time.time() + seconds
    while time.time() < until and not found:
        bad, story = rng.randrange(count), []
        for _ in range(rng.randint(2, 8)):
            what, n = rng.choice(STEPS + ["wipe", "old", "damage"]), rng.randrange(count)
            n = bad if what in ("wipe", "old", "damage") else n
            wait = rng.choice([0, 0.02, 0.1, 0.3, 1, 2, 4]) * rng.random() * 1.5
            story.append(f"{what} {n} +{wait:.2f}")
            step(what, n)
            time.sleep(wait)
        for what in "resume unhang free mend".split():
            step(what, 0)
        [(died(n), start(n)) for n in site.nodes]
        began, calm = time.time(), 0
        while calm < 3 and time.time() - began < 40:
            status = site.status() or {}
            whole = all(node["state"] == "ready" for node in status.get("nodes", [{"state": 0}])) and not any(
                shard["trouble"] for shard in status["shards"]
            )
            calm = calm + 1 if whole else 0
            time.sleep(0.3)
        [died(n) for n in site.nodes]
        took = time.time() - began
        say(
            ", ".join(story),
            f"| whole after {took:.1f}",
            "| MB",
            max(site.memory(n) for n in site.nodes),
        )
        if calm < 3:
            found.append("it does not become whole")
            say(
                "FOUND stuck",
                site.run("status").stdout,
                json.dumps(status["shards"]),
                json.dumps(status["nodes"]),
                load.take(),
                load.take(3),
            )
    load.taken = 0
    say("in all", load.take())
    say("calm", load.take(13), load.take(3))
    verdict = load.finish()
    say(verdict)
    return found or verdict.get("wrong", 1) or verdict["unread"]


main(test, "disks")
