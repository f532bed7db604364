#!/usr/bin/env python3
"""An interlock closes and opens again, and the opening is logged first. A command from before is then not withdrawn.

Each crane's `drive` sends its gateway a command with a release of 2 s. Then the interlock is closed, and opened again.
By default one client stops the cranes and another resumes them, while their leader is dead, so both turns share a batch.
  --control: no node is killed.
--group: there is no fault. The closing turn is a member of a group, and the resume comes before the verdict.
  --control: the resume comes after it.
"""

import sys

sys.dont_write_bytecode = True
sys.path.insert(0, "testing/bugs/rules")
from rig import *

CRANES = [f"crane/{n}" for n in range(4)]
ENTRIES = f"""[[actors]]
type = "crane"
count = {len(CRANES)}
equipment = true
node = "node-0"

[[actors]]
type = "planner"
count = 1

[[endpoint]]
name = "hoist"
each = "crane"
"""
RULES = """[[synchronizer]]
name = "lane"
scope = ["crane"]
interlock = [{ message = "drive", after = ["stop", "enter"], until = "resume" }]
"""


def attach(cluster, n):
    command = [cluster.lab, "watch", "--as", f"hoist/{n}", "--key", "keys/operator.key"]
    gateway, heard = subprocess.Popen(command, cwd=cluster.dir, stdout=subprocess.PIPE, text=True), []
    cluster.others.append(gateway)
    gateway.stdout.readline()
    listen = lambda: [heard.append(time.monotonic_ns()) for line in gateway.stdout if '"command"' in line]
    threading.Thread(target=listen, daemon=True).start()
    return heard


def in_one_batch(cluster, buttons):
    CONTROL or cluster.stop(0, signal.SIGKILL)
    lines = []
    for n, crane in enumerate(CRANES):
        # Streams are logged in the order of their clients' ids, so each button has both roles.
        lines.append((buttons[n % 2], buttons[n % 2].start(crane, "stop", priority="safety", within=150)))
    CONTROL and time.sleep(0.05)
    for n, crane in enumerate(CRANES):
        button = buttons[1 - n % 2]
        lines.append((button, button.start(crane, "resume", priority="safety", within=200)))
    assert all(button.wait(line)["outcome"] == "delivered" for button, line in lines)


def in_a_group(cluster, buttons):
    for crane in CRANES:
        members = [
            dict(to=crane, kind="enter", message={}),
            dict(to="planner/0", kind="slow", message=msg(script=[dict(do="sleep", ms=45)])),
        ]
        line, until = buttons[0].post(dict(within_ms=1000, ordered=members)), time.monotonic() + 3
        while not any((run["actor"], run["kind"]) == (crane, "enter") for run in cluster.runs().values()):
            assert time.monotonic() < until
        CONTROL and buttons[0].wait(line)
        buttons[1].must(crane, "resume", priority="safety", within=200)
        assert buttons[0].wait(line)["outcome"] == "delivered"


def attempt():
    cluster = Cluster(ENTRIES, RULES)
    heard = [attach(cluster, n) for n in range(len(CRANES))]
    client, buttons = cluster.sender(), [cluster.sender(), cluster.sender()]
    for n, crane in enumerate(CRANES):
        move = dict(do="send", to=f"hoist/{n}", kind="lift", release=2000, within=4000)
        client.script(crane, move, kind="drive")
    time.sleep(0.1)
    (in_a_group if "--group" in sys.argv else in_one_batch)(cluster, buttons)
    time.sleep(3)
    outlived = 0
    for crane, commands in zip(CRANES, heard):
        turns = [turn for turn in cluster.turns(crane) if turn["kind"] != "start"]
        closed = next(turn for turn in turns if turn["kind"] in ("stop", "enter"))
        opened = next(turn for turn in turns if turn["kind"] == "resume")
        late = [round((at - closed["t1"]) / 1e6) for at in commands]
        print(crane, [turn["note"].get("outcome", turn["kind"]) for turn in turns], "handed after ms:", late)
        outlived += bool(late) and closed["t1"] < opened["t0"]
    cluster.close()
    return outlived


main(lambda: any(attempt() for _ in range(3)))
