#!/usr/bin/env python3
"""Once a shard's first three servers have been replaced and retired, no gateway or stop button with a key of its own
can connect, though the cluster is healthy. The operator's key still can.

Follows docs/operations.md: add a node, `replace`, stop the old one, mark it `retired`. --control replaces only two.
"""

import sys

sys.dont_write_bytecode = True
from lib import *


def has_bug():
    with Site() as site:
        site.port = free_ports(18)
        site.up()
        site.run("key", "issue", "gateway-0", "--endpoint", "hoist/0").check_returncode()
        site.run("key", "issue", "button", "--priority", "safety", "--target", "quay").check_returncode()
        for old in range(2 if CONTROL else 3):
            new = old + 3
            with open(site.cluster, "a") as file:
                file.write(f'\n[[node]]\nname = "node-{new}"\naddress = "127.0.0.1:{site.port + 3 * new}"\n')
            site.reload()
            site.start(new)
            time.sleep(2)
            site.run("replace", f"node-{old}", "--with", f"node-{new}", timeout=90).check_returncode()
            node = site.nodes.pop(old)
            node.terminate()
            node.wait()
            site.edit(f'name = "node-{old}"\n', f'name = "node-{old}"\nretired = true\n')
            site.reload()
            time.sleep(1)
        status = site.run("status")
        print("status:", status.returncode, status.stdout.splitlines()[0])
        failed = 0
        seeds = "tidegate://" + ",".join(f"127.0.0.1:{site.port + 3 * n}" for n in (3, 4))
        for cluster in (site.cluster, seeds):
            for key in ("operator", "gateway-0"):
                done = site.run(
                    "watch", "--as", "hoist/0", "--count", 0, "--key", site.key(key), "--cluster", cluster
                )
                print(
                    f"{cluster[-12:]} watch with {key}: exit {done.returncode} {done.stdout.strip()} {done.stderr.strip()}"
                )
                failed += done.returncode != 0
            for key in ("operator", "button"):
                done = site.run(
                    "send",
                    "crane/0",
                    "stop",
                    "--priority",
                    "safety",
                    "--within",
                    "1s",
                    "--key",
                    site.key(key),
                    "--cluster",
                    cluster,
                )
                print(
                    f"{cluster[-12:]} stop with {key}: exit {done.returncode} {done.stdout.strip()[:60]} {done.stderr.strip()}"
                )
                failed += done.returncode != 0
        return failed


main(has_bug)
