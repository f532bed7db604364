#!/usr/bin/env python3
"""A lost node that comes back with an empty data directory replaces the layout that `--accept-loss` made.

n0 is down while the others apply three changes of rules. n1 and n2 then lose their data disks. The operator follows "When
half of the nodes are gone", appends n3 and n4, and applies a new rule. Later n1 is taken back, with an empty directory.

  --control    n1 has lost its `layouts/` too.
"""

from common import *

rule = lambda name, message: (
    f'[[synchronizer]]\nname = "{name}"\nscope = ["rig"]\n[[synchronizer.requires]]\nmessage = "{message}"\nafter = "beat"\n'
)
KEY = ["--key", "keys/cluster.key"]


def test():
    c = Cluster(rigs(3, 'sets = ["quay"]') + MOTORS, TRIP)
    sleep(2)
    c.term(0)
    for name in "abc":
        apply(c, rules=TRIP + rule(name, "plain"))
    c.kill(1, 2)
    sh(f"cd {c.dir}; rm -r data/n1 data/n2" + ("; rm keys/layouts/*/n1.*" if CONTROL else ""))
    c.start(0)
    sleep(2)
    text, rules = must(c, "layout", *KEY), must(c, "layout", "--rules", *KEY)
    mark = lambda n: f'name = "n{n}"\nretired = true\n'
    for n in (1, 2):
        text = text.replace(f'name = "n{n}"\n', mark(n))
    c.write("cluster.toml", text)
    c.write("rules.toml", rules)
    c.append_node(3)
    c.append_node(4)
    say(must(c, "apply", "--accept-loss", *KEY))
    c.start(3, 4)
    sleep(3)
    wait_for("go-on-without", lambda: c.run("go-on-without", "n1", "n2", "--accept-loss").returncode == 0, 30)
    c.release()
    c.healthy()
    say(apply(c, rules=TRIP + rule("gate", "enter")).splitlines()[-1])
    enter = lambda: c.run("send", "rig/1", "enter", "--priority", "control", "--within", "1s")
    need("gate/requires" in enter().stdout, "the new rule does not hold")

    c.edit("cluster.toml", mark(1), 'name = "n1"\n')
    say(must(c, "apply"))
    c.start(1)
    sleep(6)
    say(c.run("status").stdout)
    rules, entered = c.run("layout", "--rules", *KEY).stdout, enter()
    stop = c.run("send", "rig/0", "stop", "--priority", "safety", "--within", "2s")
    say(
        "the layout",
        "has" if "gate" in rules else "LACKS",
        "the rule;",
        entered.stdout.strip(),
        entered.stderr,
    )
    say("a stop:", stop.stdout.strip(), stop.stderr)
    return "gate" not in rules or stop.returncode != 0


main(test)
