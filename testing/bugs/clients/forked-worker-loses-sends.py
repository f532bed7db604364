#!/usr/bin/env python3
"""A worker made by `os.fork` (here socketserver's) that imports the package itself loses its sends at its normal end.
--control imports the package before the fork."""

import sys

sys.dont_write_bytecode = True
from lib import *

SERVER = r"""
import socket, socketserver, sys
if len(sys.argv) > 2:
    import tidegate
class Handler(socketserver.BaseRequestHandler):
    def handle(self):
        import tidegate
        client = tidegate.connect("cluster.toml", "keys/operator.key")
        client.send("carrier/0", "bring", {"container": sys.argv[1], "crane": "crane/0"}, tidegate.Terms("normal", within_ms=2000))
with socketserver.ForkingTCPServer(("127.0.0.1", 0), Handler) as server, socket.create_connection(server.server_address):
    server.handle_request()
"""


def has_bug():
    package()
    with Site() as site:
        site.up()
        lost = 0
        for n in range(10):
            subprocess.run(
                [sys.executable, "-c", SERVER, f"C{n}"] + ["early"] * CONTROL,
                cwd=site.dir,
                check=True,
                timeout=30,
            )
            time.sleep(0.3)
            lost += (
                site.send("carrier/0", "where", "--ask", "--within", "2s")[1][0]["answer"]["message"][
                    "container"
                ]
                != f"C{n}"
            )
        print(f"{lost} of 10 workers lost their message")
        return lost


main(has_bug)
