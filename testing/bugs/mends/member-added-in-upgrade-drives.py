#!/usr/bin/env python3
"""A member that is added to a stopped set in the same step as the upgrade from 0.4.0 gets no stop, and drives.

It builds testing/bugs/turns/lab against 0.4.0 from the checkout's history, unless $OLD_LAB names that program.
--control   the nodes are upgraded first, and the member is added in a second step
"""

import os
import sys

sys.path.insert(0, os.path.abspath("testing/bugs/turns"))
from rig import *

BUILD = """set -e
mkdir -p old lab/src
git -C ../.. archive 27bd9fb | tar -x -C old
cp "../../testing/bugs/turns/lab/src/main.rs" lab/src && cp old/Cargo.lock lab && cd lab
printf '%s\\n' '[package]' 'name = "old-lab"' 'edition = "2024"' '[workspace]' '[dependencies]' \\
  'serde = { version = "1", features = ["derive"] }' 'tidegate = { path = "../old/crates/tidegate" }' > Cargo.toml
cargo build --quiet --release --target-dir target
"""


def test() -> bool:
    new, os.environ["TURNS_LAB"] = lab(), os.environ["OLD_LAB"]
    yard = lambda members: changing("yard", members, more='kept_by = ["rig/0"]')
    c = Cluster(rigs(3) + MOTORS + yard('"rig/0"'), TRIP)
    b = Button(c)
    need(b.reached("yard", "stop") == ["rig/0"], "the stop failed")
    sleep(1)
    b.proc.kill()
    c.down()
    c.binary = new
    if CONTROL:
        c.up()
        sleep(2)
        c.down()
    c.edit("cluster.toml", yard('"rig/0"'), yard('"rig/0", "rig/1"'))
    c.up()
    began = now()
    gateway, b = Gateway(c, "motor/1"), Button(c)
    sleep(3)
    b.do("rig/1", "drive 500", within=5000)
    b.joins("rig/2", "join yard")
    say(
        "stopped:",
        {it: b.where(it)["stopped"] for it in ("rig/0", "rig/1", "rig/2")},
        "members:",
        b.reached("yard"),
    )
    need(b.where("rig/2")["stopped"], "a joiner is not stopped either")
    say("the added member's gateway:", gateway.show(began))
    return "drive" in gateway.since(began)


if "OLD_LAB" not in os.environ:
    folder = os.path.abspath("target/0.4.0")
    os.makedirs(folder, exist_ok=True)
    if subprocess.run(["bash", "-c", BUILD], cwd=folder).returncode:
        sys.exit(2)
    os.environ["OLD_LAB"] = f"{folder}/lab/target/release/old-lab"
main(test)
