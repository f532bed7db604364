#!/usr/bin/env python3
"""One node is killed in its very first start, while it syncs its register. The new cluster then never starts.

(default)   node-1 is killed just before it renames the register's draft, and is started again
--control   it is killed just before it renames `identity.toml`, a moment later
"""

import os
import sys

sys.path.insert(0, os.path.abspath("testing/bugs/operator"))
from lib import *

SHIM = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <signal.h>
#include <stdlib.h>
#include <string.h>
int rename(const char *from, const char *to) {
    if (strstr(to, getenv("KILL_BEFORE"))) raise(SIGKILL);
    return ((int (*)(const char *, const char *))dlsym(RTLD_NEXT, "rename"))(from, to);
}
"""


def test():
    s = Site()
    s.write("shim.c", SHIM)
    need(
        subprocess.run(["cc", "-shared", "-fPIC", "-o", "shim.so", "shim.c"], cwd=s.dir).returncode == 0,
        "no cc",
    )
    os.environ.update(
        LD_PRELOAD=s.path("shim.so"), KILL_BEFORE="identity.toml" if CONTROL else "shard-4294967295"
    )
    s.start(1)
    del os.environ["LD_PRELOAD"]
    need(s.procs[1].wait(20) == -signal.SIGKILL, "it was not killed")
    s.start(0, 1, 2)
    is_ready = s.is_ready(0, 1, 2, within=15)
    print(s.read("log-1")[:400])
    s.show("status")
    return not is_ready


main(test)
