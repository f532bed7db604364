#!/usr/bin/env python3
"""Five nodes are backed up one by one while the cluster runs: stop, copy, start, wait until `status` is healthy. Each is
down for longer than `replace_after`. All five copies are put back. --control keeps each stop shorter than that.
`replace_after` is 3 s here; with DEFAULT=1 it is left at 30 s."""

from lib import *

REPLACE_AFTER = 30 if os.environ.get("DEFAULT") else 3


def latches(site):
    ran = [site.cli("inspect", f"crane/{n}", "--json") for n in range(2)]
    return [json.loads(it.stdout)["latch"]["value"] if it.returncode == 0 else "no leader" for it in ran]


def test():
    site = Site(nodes=5)
    settings = f'\n[settings]\nreplace_after = "{30 if CONTROL else REPLACE_AFTER}s"\n\n[[node]]'
    site.write("cluster.toml", site.read("cluster.toml").replace("\n[[node]]", settings, 1))
    site.up(*range(5))
    gateways = [site.spawn("watch", "--as", f"hoist/{n}", "--key", "keys/operator.key") for n in range(2)]
    time.sleep(1)
    for n in range(2):
        site.must("send", f"crane/{n}", "stop", "--priority", "safety", "--within", "1s")
    time.sleep(0.5)
    for gateway in gateways:
        gateway.kill()
    before = latches(site)
    for n in range(5):
        site.stop(n)
        shutil.copytree(site.path(f"data/node-{n}"), site.path(f"backup/node-{n}"))
        time.sleep(REPLACE_AFTER + 2)
        site.up(n)
        time.sleep(4)
        need(site.is_healthy(), "not healthy during the backup")

    site.stop(*range(5))
    shutil.rmtree(site.path("data"))
    shutil.copytree(site.path("backup"), site.path("data"))
    site.start(*range(5))
    is_ready = site.is_ready(*range(5), within=15)
    site.show("status")
    for n in range(5):
        if not site.is_healthy(within=2):
            print(
                f"go-on-without node-{n} --accept-loss:",
                site.cli("go-on-without", f"node-{n}", "--accept-loss", "--timeout", "5").returncode,
            )
    after = latches(site)
    print("latches in every copy:", before, " after the restore:", after)
    return not is_ready or before != after


main(test)
