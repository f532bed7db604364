"""admitted-11: a node must know whom to call back after a power cut, or a stop waits for its gateway's next call.

The nodes' volume is a file. A copy of that file has just what a power cut would leave. The kernel writes back by itself
only after 30 s. With --control the volume is synced first.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parents[1] / "turns"))
from rig import CONTROL, MOTORS, Cluster, Gateway, main, now, rigs, say, sh, sleep, udp_ports


def test():
    cluster = Cluster(rigs(1) + MOTORS, start=False)
    here = Path(cluster.dir)
    sh(f"cd {here} && mkdir -p data left && mkfs.ext4 -q volume 1G && mount -o loop volume data")
    try:
        cluster.start(0, 1, 2)
        cluster.healthy()
        ports, give_up = udp_ports(Gateway(cluster, "motor/0").proc.pid), now() + 15
        while now() < give_up:
            sleep(0.5)
            sh(f"cd {here} && {'sync -f data &&' * CONTROL} cp volume copy && mount -o loop copy left")
            lists = [it.read_text() for it in here.glob("left/*/clients.txt")]
            sh(f"umount {here}/left && rm {here}/copy")
            if sum(any(f":{port} " in it for port in ports) for it in lists) == 3:
                return False
        say(lists)
        return True
    finally:
        sh(f"umount -l {here}/data")


main(test)
