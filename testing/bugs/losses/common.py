"""What the scripts of this folder share. The rig is ../recovery/rig.py, and the program with actors is ../operator/ledger."""

import sys

sys.dont_write_bytecode = True
from pathlib import Path

BUGS = Path(__file__).resolve().parent.parent
sys.path += [str(BUGS / "recovery"), str(BUGS / "operator")]
from rig import *

MODES = {it for it in sys.argv[1:] if not it.startswith("-")}


def ledger():
    """Call it before `main`, which leaves the network."""
    import lib

    if "LEDGER" not in os.environ:
        try:
            os.environ["LEDGER"] = lib.ledger()
        except Exception:
            traceback.print_exc()
            sys.exit(2)
    return os.environ["LEDGER"]


def add_node(site, n):
    site.write("cluster.toml", site.node_entry(n), "a")
    site.hup()
    site.up(n)


def back_up(site, *nodes):
    """Of nodes that are stopped."""
    (site.dir / "backup").mkdir(exist_ok=True)
    for n in nodes:
        sp.run(["cp", "-a", "--sparse=never", site.data(n), site.dir / "backup"], check=True)


def put_back(site, *nodes):
    for n in nodes:
        shutil.rmtree(site.data(n))
        sp.run(["cp", "-a", "--sparse=never", site.dir / f"backup/node-{n}", site.dir / "data"], check=True)


def tell(site, actor, kind, **message):
    need(
        word(site.send({"to": actor, "kind": kind, "message": message, "within_ms": 2000})[0]) == "delivered",
        f"no {kind}",
    )


def state(site, actor):
    return site.inspect(actor)["state"]["value"]


def lift(site, **more):
    """The outcome of a confirmed lift of the stock crane/0."""
    both = [
        {"to": "crane/0", "kind": kind, "message": {"container": "X"}, "within_ms": 500}
        for kind in ("locked", "lift")
    ]
    return word(site.send(*both, **more)[-1])


def wait_a_message(site, seconds):
    """Has crane/0 accept a message that is released in that time, and kills its sender. Gives a function that says whether it ran."""
    sender, due = site.spawn("send"), time.time() + seconds
    sender.say(
        {
            "to": "crane/0",
            "kind": "locked",
            "message": {"container": "A"},
            "release_ms": seconds * 1000,
            "within_ms": seconds * 1000 + 6000,
        }
    )
    need(until(lambda: site.inspect("crane/0")["waiting_count"], 5), "it does not wait")
    sender.kill()

    def has_run():
        need(time.time() < due + 3, "the steps took too long")
        time.sleep(max(0, due + 1 - time.time()))
        events = lambda: [it for it in site.history("--actor", "crane/0") if it.get("kind") == "locked"]
        until(events, 10)
        print("history:", [it["text"] for it in events()])
        return [it["outcome"] for it in events()] == ["delivered"]

    return has_run


class TwoZones(Site):
    """cell/0 and cell/1 are in the north, on node-0 to node-2, and cell/2 is in the south, on node-3 to node-5."""

    def __init__(self, rules="# No rules.\n"):
        actors = '\n[[actors]]\ntype = "cell"\ncount = %d\nequipment = true\nzone = "%s"\n'
        super().__init__(ledger(), nodes=6, entries=actors % (2, "north") + actors % (1, "south"))
        self.write("rules.toml", rules)
        self.up(*range(6))

    def node_entry(self, n):
        return super().node_entry(n) + f'zone = "{"north" if n < 3 else "south"}"\n'

    def copy_one_by_one(self, *nodes):
        for n in nodes:
            self.stop(n)
            back_up(self, n)
            self.up(n)

    def restore(self):
        self.stop(*range(6))
        put_back(self, *range(6))
        self.up(*range(6))


def serves(site, within):
    """`status` alone will not do: it is unhealthy for a minute after a stop that found no gateway."""
    return (
        until(
            lambda: re.search(
                r"(\d+) of \1 nodes are ready, and (\d+) of \2 shards serve", site.cli("status").stdout
            ),
            within,
        )
        is not None
    )


class TwoHistories(Site):
    """cell/0 and desk/0 are in a shard each, at home on node-0. It keeps node-0's copy of a first history, and is then restored to
    an earlier backup and restarted twice. So the second history's terms are all higher than the copy's."""

    def __init__(self, first_history):
        entry = '\n[[actors]]\ntype = "%s"\ncount = 1\nnode = "node-0"\n%s'
        super().__init__(ledger(), entries=entry % ("cell", "equipment = true\n") + entry % ("desk", ""))
        self.write("rules.toml", "# No rules.\n")
        self.up(0, 1, 2).stop(0, 1, 2)
        back_up(self, 0, 1, 2)
        first_history(self.up(0, 1, 2))
        self.stop(0, 1, 2)
        sp.run(["cp", "-a", "--sparse=never", self.data(0), self.dir / "later"], check=True)
        put_back(self, 0, 1, 2)
        self.up(0, 1, 2).stop(0, 1, 2)
        self.up(0, 1, 2)

    def log(self, count, size=1):
        """Messages that change no state, each from a client of its own. They wait a little, so that they are logged whole."""
        for _ in range(count):
            line = {
                "to": "cell/0",
                "kind": "locked",
                "message": {"key": "x" * size},
                "release_ms": 50 + size // 5000,
                "within_ms": 5000,
            }
            need(word(self.send(line)[0]) == "delivered", "not delivered")
        time.sleep(0.3)

    def give_later_copy(self):
        shutil.rmtree(self.data(0))
        os.rename(self.dir / "later", self.data(0))
        self.start(0)
