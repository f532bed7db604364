#!/usr/bin/env python3
"""A running gateway whose key is revoked, or retired by a rotation, is never told: no `Detached`, no `GoSafe`, no log.

It gets no more stops. --control lets another gateway take its place instead, which ends it at once.
"""

import sys

sys.dont_write_bytecode = True
from lib import *


def has_bug():
    silent = 0
    for how in ("revoke", "rotate"):
        with Site() as site:
            site.up()
            for n in (0, 1):
                site.run("key", "issue", f"gateway-{n}", "--endpoint", f"hoist/{n}").check_returncode()
            c = site.compile((ROOT / "crates/c/examples/crane_gateway.c").read_text())
            gateways = {
                "watch": site.spawn(
                    site.binary,
                    "watch",
                    "--as",
                    "hoist/0",
                    "--key",
                    site.key("gateway-0"),
                    stderr=subprocess.STDOUT,
                ),
                "crane_gateway.c": site.spawn(
                    c, site.cluster, site.key("gateway-1"), "hoist/1", stderr=subprocess.STDOUT
                ),
            }
            time.sleep(2)
            for gateway in gateways.values():
                os.set_blocking(gateway.stdout.fileno(), False)
                assert "attached" in os.read(gateway.stdout.fileno(), 9999).decode()
            if CONTROL:
                for n in (0, 1):
                    site.spawn(site.binary, "watch", "--as", f"hoist/{n}", "--key", site.key())
            else:
                steps = (
                    [("revoke", "gateway-0"), ("revoke", "gateway-1")]
                    if how == "revoke"
                    else [("rotate", it) for it in ("add", "switch", "retire")]
                )
                for step in steps:
                    site.run("key", *step).check_returncode()
                    site.reload()
                    time.sleep(0.5)
            site.run("key", "issue", "button", "--priority", "safety", "--target", "quay").check_returncode()
            time.sleep(2)
            for n in (0, 1):
                print(
                    site.send(
                        f"crane/{n}",
                        "stop",
                        "--priority",
                        "safety",
                        "--within",
                        "200ms",
                        "--braked",
                        "--key",
                        site.key("button"),
                    )[1][0]
                )
            time.sleep(12)
            for name, gateway in gateways.items():
                try:
                    said = os.read(gateway.stdout.fileno(), 9999).decode()
                except BlockingIOError:
                    said = ""
                print(
                    f"{how}: 14 s later {name} {'runs' if gateway.poll() is None else 'has ended'}, and has said {said!r:.150}"
                )
                silent += gateway.poll() is None and not said
            print(
                "the nodes' log:",
                [line[-70:] for line in site.log(0).splitlines() if "refused a session" in line][-1:],
            )
    print(f"{silent} of 4 gateways were told nothing")
    return silent


main(has_bug)
