#!/usr/bin/env python3
"""A Python process is a gateway, and a second thread calls `connect` while one node's name is slow to look up.
--control: the name server answers. It builds the Python package under target/ unless `tidegate` can be imported."""

import os
import shutil
import subprocess
import sys

if subprocess.run([sys.executable, "-B", "-c", "import tidegate"], capture_output=True).returncode != 0:
    target = os.path.abspath(os.environ.get("CARGO_TARGET_DIR", "target"))
    build = ["cargo", "build", "-q", "--release", "-p", "tidegate-python", "--features", "extension"]
    if subprocess.run(build, env={**os.environ, "PYO3_BUILD_EXTENSION_MODULE": "1"}).returncode != 0:
        sys.exit(2)
    os.environ["PYTHONPATH"] = place = f"{target}/outside-python"
    shutil.copytree("python/src", place, dirs_exist_ok=True)
    shutil.copy(f"{target}/release/lib_native.so", f"{place}/tidegate/_native.abi3.so")

from rig import *

GATEWAY = """
import sys, threading, time, tidegate
client = tidegate.connect("cluster.toml", "keys/operator.key")
endpoint = client.attach("hoist/0", silence_after_ms=500)
threading.Thread(target=lambda: (sys.stdin.readline(), tidegate.connect("cluster.toml", "keys/operator.key")), daemon=True).start()
for signal in endpoint:
    print(time.monotonic(), type(signal).__name__, flush=True)
"""


def test():
    site = Site()
    names = Names(site)
    site.write("by-address.toml", site.read("cluster.toml"))
    site.write("cluster.toml", site.read("cluster.toml").replace("127.0.0.1:7406", "edge-2.quay.test:7406"))
    names.records["edge-2.quay.test"] = "127.0.0.1"
    site.up()
    with open(site.dir / "signals", "w") as signals:
        gateway = site.spawn(
            sys.executable, "-B", "-c", GATEWAY, stdin=PIPE, stdout=signals, text=True, bufsize=1
        )
    need(until(lambda: "GoSafe" in site.read("signals"), 15), "the gateway did not attach")
    names.mode = "up" if CONTROL else "silent"
    gateway.stdin.write("\n")
    time.sleep(1)
    sent = time.monotonic()
    site.show("send", "crane/0", "stop", *STOP, "--braked", "-c", "by-address.toml")
    heard = lambda: [
        float(at) for at, _ in map(str.split, site.read("signals").splitlines()) if float(at) > sent
    ]
    need(until(heard, 30), "the gateway was told nothing")
    print(f"the gateway's code was told after {heard()[0] - sent:.3f} s")
    return heard()[0] - sent > 2


main(test)
