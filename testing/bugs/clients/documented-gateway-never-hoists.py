#!/usr/bin/env python3
"""The Endpoints example of docs/clients.md, run as written, ends at once and never hoists. --control removes its `break`."""

import sys

sys.dont_write_bytecode = True
from lib import *


def has_bug():
    package()
    code = (
        (ROOT / "docs/clients.md").read_text().split("### Endpoints")[1].split("```python")[1].split("```")[0]
    )
    with Site() as site:
        site.up()
        gateway = site.spawn(sys.executable, "-u", "-c", code.replace("break", "pass") if CONTROL else code)
        time.sleep(2)
        for _ in range(3):
            site.send(
                "--priority",
                "control",
                "--within",
                "150ms",
                stdin="".join(
                    '{"to": "crane/0", "kind": "%s", "message": {"container": "A"}}\n' % kind
                    for kind in ("locked", "lift")
                ),
            )
        gateway.kill()
        said = gateway.stdout.read()
        print(said)
        return "hoisting" not in said


main(has_bug)
