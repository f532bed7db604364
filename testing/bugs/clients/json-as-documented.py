#!/usr/bin/env python3
"""JSON that docs/clients.md, "Messages as JSON", allows and that is missed or refused. --control sends the nearest that works."""

import sys

sys.dont_write_bytecode = True
from lib import *


def has_bug():
    def sized(size):
        return '{"by":1,"n":1,"pad":"%s"}' % ("x" * (size - len('{"by":1,"n":1,"pad":""}')))

    cases = [
        (
            "an unknown field in a stop (struct Stop;)",
            "crane/0",
            "stop",
            "safety",
            '{"why": "button 3"}',
            "{}",
        ),
        ("null for a struct with no fields (struct Ping {})", "desk/0", "ping", "normal", "null", "{}"),
        ("4 MiB of JSON", "desk/0", "note", "normal", sized(4 << 20), sized((4 << 20) - 64)),
        (
            "8 KiB of JSON in a stop",
            "crane/1",
            "stop",
            "safety",
            "{%s}" % (" " * 8190),
            "{%s}" % (" " * 8100),
        ),
    ]
    with Site(lab()) as site:
        site.up()
        failed = 0
        for what, to, kind, priority, trigger, control in cases:
            line = f'{{"to": "{to}", "kind": "{kind}", "priority": "{priority}", "within_ms": 5000, "message": {control if CONTROL else trigger}}}\n'
            code, [report] = site.send(stdin=line)
            print(f"{what}: {report['outcome']} {report.get('detail', '')}")
            failed += code
        return failed


main(has_bug)
