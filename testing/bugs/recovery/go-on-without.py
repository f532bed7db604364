#!/usr/bin/env python3
"""No find. Checks that `go-on-without --accept-loss` loses nothing after one wiped disk during a move (`move`), or after a
pair has halted (`pair`), under steady writes. `faults` runs 30 kills, pauses, cuts and wipes instead.
Arguments: move|pair|faults SEED. --control wipes and kills nothing."""

import sys

sys.dont_write_bytecode = True
import random

from rig import *

ENTRIES = '\n[[actors]]\ntype = "desk"\ncount = 4\nnode = "node-0"\n\n[[actors]]\ntype = "crane"\ncount = 1\nequipment = true\nnode = "node-0"\n[[endpoint]]\nname = "hoist"\neach = "crane"\n'


def has_bug():
    case, rng = sys.argv[1], random.Random(int(sys.argv[2]))
    nodes = list(range(4 if case == "move" or rng.random() < 0.5 else 3))
    site = Site(lab(), nodes=len(nodes), entries=ENTRIES).up(*nodes)
    shard = site.inspect("desk/0")["shard"]
    holders = [n for n in nodes if (site.data(n) / f"planning/shard-{shard}.checkpoint").exists()]
    for n in 1, 2, 3:
        site.must("send", f"desk/{n}", "fill", '{"count": 200000}', "--within", "5s")
    writer, over = site.spawn("send"), threading.Event()

    def write():
        for n in range(1, 20_000):
            writer.say({"to": "desk/0", "kind": "add", "message": {"id": n}, "within_ms": 300})
            if over.wait(0.004):
                break

    threading.Thread(target=write, daemon=True).start()
    time.sleep(0.7)
    if case == "move":
        (new,) = set(nodes) - set(holders)
        leaving = rng.choice(holders)
        a, b = rng.sample([n for n in holders if n != leaving], 2)
        lags = rng.choice([None, a, b])
        if lags is not None:
            firewall(f"ip daddr {ip(lags)} drop")
            time.sleep(0.3)
        firewall(f"ip daddr {ip(new)} meta length > 500 drop")  # So that the copy takes long enough.
        site.spawn("replace", f"node-{leaving}", "--with", f"node-{new}", "--timeout", "3")
        time.sleep(rng.choice([0.1, 0.3, 1, 2]))
        restarted, missing = rng.choice([[a], [new], [a, new], [a, new, leaving]]), rng.choice([b, new])
        print(
            f"node-{leaving} leaves for node-{new}; {lags} lagged; node-{b} is wiped; {restarted} restart; node-{missing} is named"
        )
        if not CONTROL:
            site.kill(b, *restarted)
            shutil.rmtree(site.data(b))
            site.start(b, *restarted)
        firewall()
    elif case == "faults":
        missing = nodes[0]
        for _ in range(0 if CONTROL else 30):
            n, fault = rng.choice(nodes), rng.choice(["kill", "term", "pause", "cut", "deaf", "wipe"])
            if fault in ("kill", "wipe", "term"):
                site.stop(n) if fault == "term" else site.kill(n)
                fault == "wipe" and shutil.rmtree(site.data(n))
            elif fault == "pause":
                site.procs[n].send_signal(signal.SIGSTOP)
            else:
                firewall(f"ip daddr {ip(n)} drop", *[f"ip saddr {ip(n)} drop"] * (fault == "cut"))
            time.sleep(rng.choice([0.05, 0.5, 2.2]))
            firewall()
            site.procs[n].send_signal(signal.SIGCONT) if n in site.procs else site.start(n)
            site.healthy(10) if fault == "wipe" else time.sleep(rng.choice([0.1, 0.8]))
    else:
        out, missing, a = rng.sample(holders, 3)
        restarts, wiped = rng.random() < 0.5, rng.random() < 0.3
        print(
            f"{len(nodes)} nodes; node-{out} is out (wiped: {wiped}); node-{missing} dies; node-{a} restarts: {restarts}"
        )
        if not CONTROL:
            site.kill(out)
            time.sleep(rng.choice([1.2, 2, 2.5, 2.5]))
            site.kill(missing, *[a] * restarts)
            wiped and shutil.rmtree(site.data(out))
            site.start(out, *[a] * restarts)
    time.sleep(3)
    site.show("status", lines=4)
    site.show("go-on-without", f"node-{missing}", "--accept-loss", "--timeout", "15", lines=2)
    time.sleep(1)
    if missing not in site.procs:
        site.start(missing)
    is_healthy = site.healthy(15)
    is_healthy or site.show("status")
    time.sleep(1)
    over.set()
    time.sleep(1)
    told = {it["line"]: it["outcome"] for it in writer.lines if "outcome" in it}
    answer = site.send({"ask": "desk/0", "kind": "dump", "within_ms": 3000})[-1]
    if "answer" not in answer:
        print("it does not serve:", answer)
        return True
    ids = answer["answer"]["message"]["ids"]
    lost = [n for n, it in told.items() if it == "delivered" and n not in set(ids)]
    false = [n for n in ids if told.get(n) in ("refused", "missed")]
    print(
        f"{len(told)} outcomes, {len(ids)} ran, lost {lost[:5]}, falsely failed {false[:5]}, healthy {is_healthy}"
    )
    return lost or false or ids != sorted(set(ids)) or not is_healthy


main(has_bug, needs_lab=True)
