"""A message is failed because of, and is told of, the state of a turn that never counts.

`first` takes a place. `second`, in the same batch, works for 8 ms and fails as the place is taken. That undoes `first`,
whose deadline has passed by then. --control: `second` is released later, in a batch of its own.
"""

from rig import *


def once(client, actor):
    request = lambda id, script, within, release: dict(
        to=actor,
        kind="run",
        message=msg(id, script=script),
        priority="control",
        within_ms=within,
        release_ms=release,
    )
    line = client.post(
        request("first", [dict(do="take")], 107, 100),
        request("second", [dict(do="sleep", ms=8), dict(do="take")], 1000, 300 if CONTROL else 0),
    )
    first, second, holder = client.wait(line - 1), client.wait(line), client.where(actor)["holder"]
    print(
        f"first: {first['outcome']}; second: {second.get('detail', second['outcome'])}; the actor's holder: {holder!r}"
    )
    return first["outcome"] != "delivered" and "taken by first" in second.get("detail", "")


def test():
    client = Cluster('[[actors]]\ntype = "crane"\ncount = 3\nequipment = true\n').sender()
    return sum(once(client, f"crane/{n}") for n in range(3))


main(test)
