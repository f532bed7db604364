#!/usr/bin/env python3
"""`key issue --target TYPE` refuses a type that is only spawned. --control names a listed type."""

import sys

sys.dont_write_bytecode = True
from lib import *


def has_bug():
    with Site(lab()) as site:
        done = site.run("key", "issue", "gate", "--target", "desk" if CONTROL else "visit")
        print(done.stdout, done.stderr)
        return done.returncode


main(has_bug)
