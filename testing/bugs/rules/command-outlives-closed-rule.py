"""A gateway is handed a command after the permit for it has been revoked.

By default the command has a release time, and waits in the gateway's client. --control: it has none.
--unreadable: the lift is in a group that is undecided when a revocation with an unreadable key comes. --control: it has the lift's key.
"""

from rig import *

ACTORS = (
    '[[actors]]\ntype = "crane"\ncount = 3\nequipment = true\n[[endpoint]]\nname = "hoist"\neach = "crane"\n'
)
RULE = (
    '[[synchronizer]]\nname = "twistlock"\nscope = ["crane"]\n[[synchronizer.requires]]\n'
    'message = "lift"\nafter = "lock"\nrevoked_by = "revoke"\nkey = "key"\n'
)


def test():
    cluster = Cluster(ACTORS, RULE)
    gateway = subprocess.Popen(
        [cluster.lab, "watch", "--as", "hoist/0", "--key", "keys/operator.key"],
        cwd=cluster.dir,
        stdout=subprocess.PIPE,
        text=True,
    )
    cluster.others.append(gateway)
    gateway.stdout.readline()
    heard = []
    listen = lambda: [heard.append(time.monotonic_ns()) for line in gateway.stdout if '"command"' in line]
    threading.Thread(target=listen, daemon=True).start()
    client, button = cluster.sender(), cluster.sender()
    client.must("crane/0", "lock", msg(key="A"))
    command = dict(do="send", to="hoist/0", kind="lift", id="command", within=3000)
    if "--unreadable" in sys.argv:
        line = client.post(
            dict(
                within_ms=2000,
                atomic=[
                    dict(to="crane/0", kind="lift", message=msg(key="A", script=[command])),
                    dict(to="crane/1", kind="slow", message=msg(script=[dict(do="sleep", ms=48)])),
                ],
            )
        )
        until = time.monotonic() + 3
        while not any(run["kind"] == "lift" for run in cluster.runs().values()):
            assert time.monotonic() < until
        revoked = button.must("crane/0", "revoke", msg(key="A" if CONTROL else "x" * 300), priority="safety")
        print("the group:", client.wait(line)["outcome"])
    else:
        client.must("crane/0", "lift", msg(key="A", script=[dict(command, release=0 if CONTROL else 1000)]))
        time.sleep(0.2)
        revoked = button.must("crane/0", "revoke", msg(key="A"), priority="safety")
    print("a further lift:", client.send("crane/0", "lift", msg(key="A"), within=200)["outcome"])
    time.sleep(3.2)
    print(
        "commands, in ms after the revocation was reported delivered:",
        [round((at - revoked["at"]) / 1e6) for at in heard],
    )
    print(
        "reports:",
        [turn["note"]["outcome"] for turn in cluster.turns("crane/0") if turn["kind"] == "outcome"],
    )
    return any(at > revoked["at"] for at in heard)


main(test)
