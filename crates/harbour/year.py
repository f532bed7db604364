"""A year of a terminal's operations, on real processes, while boxes keep moving."""

import itertools
import json
import shutil
import signal
import time

from harbour import NORTH, SOUTH, Harbour, entry, named, options, wait_for

ZONES = ("north", "south", "east")


def open_the_terminal(port: Harbour) -> None:
    port.start_database()
    port.start_first_nodes()
    port.start_gateway("north", NORTH)
    port.start_gateway("south", SOUTH)
    port.start_feed()
    port.start_reader()
    port.start_office("ships", port.database, *ZONES)
    port.start_office("probe", *ZONES)
    port.start_office("dashboard")


def stop_and_resume_a_zone(port: Harbour) -> None:
    began = time.time()
    assert len(port.tell_zone("north", "stop")) == len(NORTH)
    wait_for(
        "the brakes", lambda: {it[1] for it in port.log("gateway-*", began) if it[2] == "braked"} >= {*NORTH}
    )
    port.tell_zone("north", "resume")


def crash_the_job_feed_and_the_reader(port: Harbour) -> None:
    port.end("feed", "reader", how=signal.SIGKILL)
    port.start_feed()
    port.start_reader()


def revoke_a_contractors_key(port: Harbour) -> None:
    key = port.key("contractor", "--target", "crane/5", "--kind", "ping", "--priority", "control")
    ping = ("send", "crane/5", "ping", "{}", "--priority", "control", "--within", "5s", "--key", key)
    port.run(*ping)
    print(port.run("key", "revoke", "contractor", "--timeout", "60"), end="")
    assert "revoked" in port.attempt(*ping).stderr


def roll_out_a_release_with_a_migration(port: Harbour) -> None:
    port.binary = port.binary.with_name("harbour-2")
    for name in port.nodes():
        port.end(name)
        port.start_node(name)
        port.wait_until_healthy()
    wait_for(
        "the migration", lambda: "boxes_moved" in port.attempt("inspect", "dispatcher/0", "--json").stdout
    )


def change_a_window(port: Harbour) -> None:
    port.edit("rules.toml", "150ms", "120ms")
    port.apply()


def add_a_rule(port: Harbour) -> None:
    port.append(
        "rules.toml",
        '[[synchronizer]]\nname = "pace"\nscope = ["crane"]\n'
        'separation = [{ message = "set_down", after = "set_down", at_least = "300ms" }]',
    )
    port.apply()


def buy_ten_carriers(port: Harbour) -> None:
    bought = named("carrier", 12, 22)
    port.append("cluster.toml", entry("carrier", 10, "north"))
    port.apply()
    port.start_gateway("bought", bought)
    assert len(port.tell_zone("north", "resume")) == len(NORTH + bought)
    port.wait_for_box(bought)


def build_a_zone_with_three_servers(port: Harbour) -> None:
    servers, machines = ["e0", "e1", "e2"], named("crane", 6, 8) + named("carrier", 22, 26)
    for number, name in enumerate(servers, len(port.nodes())):
        port.append(
            "cluster.toml", f'[[node]]\nname = "{name}"\naddress = "{port.address(number)}"\nzone = "east"'
        )
    port.apply()
    for name in servers:
        port.start_node(name)
    port.append("cluster.toml", entry("crane", 2, "east"))
    port.append("cluster.toml", entry("carrier", 4, "east"))
    port.apply()
    port.start_gateway("east", machines)
    port.tell_zone("east", "resume")
    port.wait_for_box(machines)


def stand_down(port: Harbour, crane: str) -> None:
    """Lets it finish its box, and has it given no further one."""
    port.run("send", "dispatcher/0", "stand_down", json.dumps({"machine": crane}), "--within", "10s")

    def is_free() -> bool:
        found = port.attempt("inspect", "dispatcher/0", "--json")
        return found.returncode == 0 and f'"crane": "{crane}"' not in found.stdout

    wait_for(f"the last box of {crane}", is_free)


def move_a_crane_to_another_zone(port: Harbour) -> None:
    port.edit("cluster.toml", 'sets = ["north"] # crane/2', 'sets = ["south"] # crane/2')
    port.apply()
    assert len(port.tell_zone("south", "resume")) == len(SOUTH) + 1


def retire_a_crane(port: Harbour) -> None:
    stand_down(port, "crane/1")
    port.edit("cluster.toml", "count = 2", 'count = 2\nretired = ["crane/1"]')
    port.apply()
    wait_for(
        "its gateway to hear", lambda: ["crane/1", "detached"] in [it[1:] for it in port.log("gateway-*")]
    )
    assert not any('"crane/1"' in outcome for outcome in port.tell_zone("north", "stop"))
    port.tell_zone("north", "resume")


def replace_a_dead_server(port: Harbour) -> None:
    port.end("n1", how=signal.SIGKILL)
    shutil.rmtree(port.directory / "data/n1")
    port.wait_for_box(NORTH)
    port.start_node("n1")
    port.wait_until_healthy()


def lose_a_rack(port: Harbour) -> None:
    """A stand-in for the dead server shares a rack with another member, until that server has its seats back."""

    def is_spread() -> bool:
        status = port.attempt("status", "--json")
        shards = json.loads(status.stdout)["shards"]
        return status.returncode == 0 and not any(it["shared_domain"] or it["learner"] for it in shards)

    wait_for("each shard to be in three racks", is_spread)
    port.end("n0", "n3", how=signal.SIGKILL)
    port.wait_for_box(NORTH)
    port.start_node("n0")
    port.start_node("n3")
    port.wait_until_healthy()


def back_up(port: Harbour) -> None:
    print(port.run("backup", "year.backup"), end="")


def close_the_books(port: Harbour) -> None:
    port.end("ships")
    fed = set(port.query("select id from jobs"))
    wait_for("the last jobs", lambda: fed <= set(port.query("select id from moves")))
    assert not port.query("select id from moves group by id having count(*) > 1")
    print(f"Each of {len(fed)} jobs was done once.")


YEAR = [
    open_the_terminal,
    stop_and_resume_a_zone,
    crash_the_job_feed_and_the_reader,
    revoke_a_contractors_key,
    roll_out_a_release_with_a_migration,
    change_a_window,
    add_a_rule,
    buy_ten_carriers,
    build_a_zone_with_three_servers,
    move_a_crane_to_another_zone,
    retire_a_crane,
    replace_a_dead_server,
    lose_a_rack,
    back_up,
]


def cost_since(port: Harbour, began: float) -> str:
    pings = port.log("probe", began)
    answered = sorted((name, float(at)) for at, name, outcome in pings if outcome == "delivered")
    gap = max((b[1] - a[1] for a, b in itertools.pairwise(answered) if a[0] == b[0]), default=0)
    brakes = sum(state == "braked" for _, _, state in port.log("gateway-*", began))
    return (
        f"{len(pings) - len(answered)} of {len(pings)} pings failed, longest gap {gap:.2f} s, {brakes} brakes"
    )


def live(port: Harbour) -> None:
    for step in YEAR:
        print(f"=== {step.__name__.replace('_', ' ')}", flush=True)
        began = time.time()
        step(port)
        took = time.time() - began
        port.wait_for_box(NORTH)
        port.wait_for_box(SOUTH)
        ended = [name for name, process in port.processes.items() if process.poll() is not None]
        assert not ended, f"these have ended by themselves: {ended}"
        print(f"--- {took:.1f} s, {cost_since(port, began)}\n", flush=True)
    close_the_books(port)


if __name__ == "__main__":
    parser = options(__doc__)
    parser.add_argument("--stop-within", default="20ms", help="the deadline of stops and resumes")
    given = parser.parse_args()
    with Harbour(given.directory, given.binaries.resolve(), given.port, given.stop_within) as harbour:
        live(harbour)
