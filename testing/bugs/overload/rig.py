"""Shared by the scripts here: builds rig/ against the checkout in the working directory, and runs clusters of it.

Each script runs in a network namespace of its own, so it needs `unshare -n` (root, or user namespaces).
RIG_BIN names a rig binary that is already built. The data lives in /dev/shm, so that no disk is in the way.
"""

import json
import os
import re
import shutil
import signal
import subprocess
import sys
import tempfile
import time

HERE = os.path.dirname(os.path.abspath(__file__))
CONTROL = "--control" in sys.argv


def cannot(why):
    print("could not run:", why)
    sys.exit(2)


def build(folder="overload"):
    built = subprocess.run([f"{HERE}/../build", folder], stdout=subprocess.PIPE, text=True)
    if built.returncode:
        cannot("the program does not build")
    return built.stdout.strip()


def main(test):
    """Runs `test`, which gives True while the bug is there."""
    if "RIG_INSIDE" not in os.environ:
        env = dict(os.environ, RIG_INSIDE="1", RIG_BIN=os.environ.get("RIG_BIN") or build())
        unshare = ["unshare", "-n"] if os.geteuid() == 0 else ["unshare", "-rn"]
        if subprocess.run([*unshare, "true"]).returncode:
            cannot("no network namespace")
        os.execvpe("unshare", [*unshare, sys.executable, "-B", *sys.argv], env)
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    try:
        found = test()
    except Exception as error:
        import traceback

        traceback.print_exc()
        cannot(error)
    print("BUG PRESENT" if found else "no bug seen")
    sys.exit(1 if found else 0)


def sh(command):
    subprocess.run(command, shell=True, check=True)


class Cluster:
    """Node i is at 127.0.0.(10+i). `cranes` and `planners` give the count on each node."""

    def __init__(
        self, nodes=3, cranes=(4, 4, 4), planners=(4, 4, 4), settings="", rules="", env=None, wrap=None
    ):
        self.bin, self.env, self.wrap = (
            os.environ["RIG_BIN"],
            dict(os.environ, NO_COLOR="1", **(env or {})),
            wrap or {},
        )
        self.top = tempfile.mkdtemp(prefix="tidegate-overload-", dir="/dev/shm")
        self.dir, self.nodes, self.others, self.count = f"{self.top}/site", {}, [], nodes
        subprocess.run([self.bin, "init", self.dir], check=True, capture_output=True)
        text = f'version = 1\nname = "rig"\nrules = "rules.toml"\n[settings]\n{settings}\n'
        for i in range(nodes):
            text += f'[[node]]\nname = "n{i}"\naddress = "127.0.0.{10 + i}:7400"\n'
        for kind, counts, more in (
            ("crane", cranes, 'equipment = true\nsets = ["quay"]\n'),
            ("planner", planners, ""),
        ):
            for i, count in enumerate(counts):
                text += (
                    f'[[actors]]\ntype = "{kind}"\ncount = {count}\nnode = "n{i}"\n{more}' if count else ""
                )
        text += '[[endpoint]]\nname = "hoist"\neach = "crane"\n' if sum(cranes) else ""
        open(f"{self.dir}/cluster.toml", "w").write(text)
        open(f"{self.dir}/rules.toml", "w").write(rules or "# none\n")

    def __enter__(self):
        try:
            for i in range(self.count):
                self.start(i)
            until = time.time() + 40
            while not all("is ready" in self.log(i) for i in range(self.count)):
                if time.time() > until or self.dead():
                    raise RuntimeError("the cluster did not start: " + self.log(0)[-800:])
                time.sleep(0.1)
            time.sleep(1.5)
            self.mark()
        except BaseException:
            self.__exit__()
            raise
        return self

    def __exit__(self, *_):
        for process in [*self.nodes.values(), *self.others]:
            if process.poll() is None:
                process.kill()
            process.wait()
        shutil.rmtree(self.top, ignore_errors=True)

    def start(self, i):
        log = open(f"{self.top}/n{i}.log", "a")
        command = [*self.wrap.get(i, []), self.bin, "node", f"n{i}"]
        self.nodes[i] = subprocess.Popen(command, cwd=self.dir, stdout=log, stderr=log, env=self.env)

    def log(self, i):
        return open(f"{self.top}/n{i}.log", errors="replace").read()

    def dead(self):
        return {i: p.returncode for i, p in self.nodes.items() if p.poll() is not None}

    def mark(self):
        self.marks = {i: len(self.log(i)) for i in self.nodes}
        self.waits = {i: self.waited(i) for i in self.nodes}

    def news(self):
        """Log lines since the mark."""
        return sorted(
            f"{line[11:]} (n{i})" for i in self.nodes for line in self.log(i)[self.marks[i] :].splitlines()
        )

    def takeovers(self):
        return sum('"takeover"' in line for line in self.news())

    def waited(self, i):
        """How long the node's own thread has waited for a core, in ms."""
        total, tasks = 0, f"/proc/{self.nodes[i].pid}/task"
        try:
            for task in os.listdir(tasks):
                if open(f"{tasks}/{task}/comm").read().startswith(("tidegate-io", "tidegate-stand")):
                    total += int(open(f"{tasks}/{task}/schedstat").read().split()[1])
        except OSError:
            pass
        return total // 10**6

    def waits_since(self):
        return [self.waited(i) - self.waits[i] for i in self.nodes]

    def memory(self, field="VmHWM"):
        def of(pid):
            found = re.search(field + r":\s+(\d+)", open(f"/proc/{pid}/status").read())
            return int(found[1]) // 1024 if found else 0

        return [of(p.pid) if p.poll() is None else 0 for p in self.nodes.values()]

    def spawn(self, *args, began=None):
        out = tempfile.TemporaryFile("w+", dir=self.top)
        env = dict(self.env, **({"RIG_BEGAN": str(began)} if began else {}))
        process = subprocess.Popen([self.bin, *args], cwd=self.dir, stdout=out, env=env)
        process.out = out
        self.others.append(process)
        return process

    def results(self, process, timeout=200):
        if process.wait(timeout):
            raise RuntimeError(f"{process.args[1]} ended with {process.returncode}")
        process.out.seek(0)
        return [json.loads(line) for line in process.out]

    def load(self, *clients, during=None):
        """Each client is a process: a flow, or a list of them. Gives the flows' results by name."""
        began, flows, self.next_id = time.monotonic_ns() + 300_000_000, {}, getattr(self, "next_id", 0)
        processes, self.client_waits, self.began = [], [], began
        for client in clients:
            specs = [client] if isinstance(client, str) else client
            processes.append(
                self.spawn(
                    "load", *(f"id={self.next_id + k},{spec}" for k, spec in enumerate(specs)), began=began
                )
            )
            self.next_id += len(specs)
        if during:
            during()
        for row in (row for process in processes for row in self.results(process)):
            if "name" in row:
                flows[row["name"] if row["name"] not in flows else f"{row['name']}#{row['id']}"] = row
            else:
                self.client_waits.append(row["client_waited_ms"])
        return flows

    def get(self, *actors):
        return self.results(self.spawn("get", *actors))

    def command(self, *args):
        return subprocess.run(
            [self.bin, *args], cwd=self.dir, capture_output=True, text=True, env=self.env, timeout=30
        ).stdout


def count(flow, prefix, which="first"):
    return sum(n for name, n in flow[which].items() if name.startswith(prefix))


def show(flows, seconds=False):
    for name, f in flows.items():
        more = f" final={f['final']}" if f["final"] != f["first"] else ""
        more += f" OPEN={f['open']}" if f["open"] else ""
        more += f" LATE={f['late']} by {f['worst_late_ms']} ms at {f['late_at'][:8]}" if f["late"] else ""
        more += f" at {f['bad_at'][:5]}" if f["bad_at"] else ""
        print(f"  {name}: sent {f['sent']} {f['first']} p50/p99/max {f['ms']} ms{more}", flush=True)
        for second in sorted(f["seconds"], key=int) if seconds else []:
            print(f"      {second:>3} s {f['seconds'][second]}")


def links(rate, nodes=3):
    """Gives what each node sends a queue of its own, class 1:1N."""
    sh(
        "tc qdisc add dev lo root handle 1: htb default 99 && tc class add dev lo parent 1: classid 1:99 htb rate 10gbit burst 1m quantum 60000"
    )
    sh("nft add table ip t && nft 'add chain ip t out { type filter hook postrouting priority 0; }'")
    for i in range(nodes):
        link(i, rate, "add")
        sh(
            f"tc qdisc add dev lo parent 1:1{i} bfifo limit 1m && nft add rule ip t out ip saddr 127.0.0.1{i} meta priority set 1:1{i}"
        )


def link(i, rate, verb="change"):
    sh(f"tc class {verb} dev lo parent 1: classid 1:1{i} htb rate {rate} burst 3k cburst 3k quantum 1500")


def told_after(gate):
    """For each safety command that a running `gate` was handed or told of: ms from its turn, and whether it was a default stop."""
    with open(f"/proc/self/fd/{gate.out.fileno()}") as out:
        rows = [json.loads(line) for line in out if line.endswith("}\n")]
    return [(round(row["at"] - row["turn"]), row["sent"] < -1000) for row in rows if "turn" in row]
