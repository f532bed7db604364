#!/usr/bin/env python3
"""A firewall between the nodes passes only the second and third of their three ports. --control passes all three.
It runs in a network namespace of its own, and needs `nft`."""

from lib import *

if not os.environ.get("HAS_OWN_NET"):
    if not shutil.which("nft") or subprocess.run(["unshare", "-rn", "true"]).returncode != 0:
        sys.exit(2)
    os.execvpe("unshare", ["unshare", "-rn", sys.executable, *sys.argv], {**os.environ, "HAS_OWN_NET": "1"})


def test():
    need(subprocess.run(["ip", "link", "set", "lo", "up"]).returncode == 0, "no loopback")
    site = Site()
    text = site.read("cluster.toml")
    for n in range(3):
        text = text.replace(f"127.0.0.1:{site.port + 3 * n}", f"127.0.1.{n + 1}:7400")
    site.write("cluster.toml", text)
    rule = f"ip saddr 127.0.1.0/24 ip daddr 127.0.1.0/24 udp dport {7399 if CONTROL else 7400} drop"
    wall = f"table ip wall {{\n chain input {{\n type filter hook input priority 0;\n {rule}\n }}\n}}\n"
    need(subprocess.run(["nft", "-f", "-"], text=True, input=wall).returncode == 0, "no firewall")
    site.start(0, 1, 2)
    print("all are ready:", site.is_ready(0, 1, 2, within=15))
    time.sleep(10)
    is_healthy = site.show("status").returncode == 0
    stops = [
        site.show("send", "crane/0", "stop", "--priority", "safety", "--within", within, timeout=8)
        for within in ("20ms", "500ms")
    ]
    return is_healthy and all(stop.returncode != 0 for stop in stops)


main(test)
