#!/usr/bin/env python3
"""A C program runs out of descriptors during its first `tidegate_connect`, frees some, and connects again.

Each call must return. With `--control` it has enough from the start. TIDEGATE_C names the folder of libtidegate_c.so
(default target/checks, after `cargo build --profile checks -p tidegate-c`).
"""

import sys

sys.path.insert(0, "testing/bugs/turns")
from rig import *

PROGRAM = r"""
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/resource.h>
#include <tidegate.h>
#include <unistd.h>
int main(int argc, char **argv) {
    setvbuf(stdout, NULL, _IOLBF, 0);
    setrlimit(RLIMIT_NOFILE, &(struct rlimit){64, 64});
    int held[64], count = 0, spare = atoi(argv[argc - 1]);
    while ((held[count] = open("/dev/null", O_RDONLY)) >= 0) count++;
    while (spare-- && count) close(held[--count]);
    tidegate_client client;
    if (tidegate_connect("cluster.toml", "keys/operator.key", &client) == TIDEGATE_OK) return 0;
    printf("%s\n", tidegate_error());
    while (count) close(held[--count]);
    return tidegate_connect("cluster.toml", "keys/operator.key", &client);
}
"""


def test():
    library = os.path.abspath(os.environ.get("TIDEGATE_C", "target/checks"))
    need(os.path.exists(library + "/libtidegate_c.so"), "no libtidegate_c.so in " + library)
    c = Cluster(rigs(1) + MOTORS, TRIP)
    c.write("p.c", PROGRAM)
    # /dev/shm may forbid programs.
    with tempfile.TemporaryDirectory() as folder:
        sh(f"cc {c.dir}/p.c -I crates/c/include -L {library} -ltidegate_c -Wl,-rpath,{library} -o {folder}/p")
        for spare in [40] if CONTROL else range(16):
            done = subprocess.run(
                ["timeout", "15", folder + "/p", str(spare)], cwd=c.dir, capture_output=True, text=True
            )
            if done.returncode:
                say(
                    f"with {spare} free: {done.stdout.strip()}. Then exit {done.returncode} (124 is a hang of 15 s)"
                )
                return True


main(test)
