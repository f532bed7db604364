#!/usr/bin/env python3
"""A new leader takes on all its shard's unsettled sends to one client in one step, and stalls with all its other shards.

rig/0, which n0 leads, sends one gateway up to 300,000 commands (--count N) within 6 s. Each waits 9.5 s for its release.
n0 is then killed. Meanwhile safety messages with 20 ms to go are sent to actors that n1 and n2 lead.
  --control   the same fault with no backlog
"""

from rig import *

EACH_TURN = 1000


def test():
    count = int(sys.argv[sys.argv.index("--count") + 1]) if "--count" in sys.argv else 300_000
    entries = "".join(rigs(1, f'node = "n{n}"') for n in range(3)) + MOTORS
    c = Cluster(entries, head="[settings]\nshard_memory_mib = 2048")
    b, _gateway = Button(c), Gateway(c, "motor/0")
    buttons = {actor: Button(c) for actor in ("rig/1", "rig/2")}
    then = "" if CONTROL else "send @motor/0 drive control 10000 9500;" * EACH_TURN
    began, turns = now(), 0
    while turns < count // EACH_TURN and now() < began + 6:
        turns += b.send("rig/0", "slow", {"then": then}, "control", 2000)[0]["outcome"] == "delivered"
    need(turns >= min(50, count // EACH_TURN), f"only {turns} turns ran")
    say(f"{turns} turns in {now() - began:.1f} s | latest report:", reports(b.where("rig/0"))[-1:])
    sleep(0.5)

    def failed_in(seconds):
        end, sent = now() + seconds, []
        while now() < end:
            sent += [(it, it.post(actor, "urgent", within=20)) for actor, it in buttons.items()]
            sleep(0.01)
        for it in buttons.values():
            it.sync()
        return sum(it.out[line][0]["outcome"] != "delivered" for it, line in sent), len(sent)

    before = failed_in(1)
    need(now() < began + 9, "the commands would be released before the takeover")
    c.nodes[0].kill()
    after = failed_in(1)
    say(
        "safety messages that failed: {} of {} before the kill, {} of {} after it".format(*before, *after),
        "| takeovers:",
        len(logged(c, 'event="takeover"')),
    )
    need(before[0] < 2, "they fail without the fault too")
    return after[0] >= 4


main(test)
