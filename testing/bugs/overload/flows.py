"""The rig with flows of load, for the programs of this folder and of ../backlogs."""

import sys

sys.path.insert(0, "testing/bugs/turns")
from rig import *


class Loaded(Cluster):
    """`cranes` and `planners` give the count on each node. It runs inside `with`."""

    def __init__(self, nodes=3, cranes=(4, 4, 4), planners=(4, 4, 4), settings="", rules=""):
        entries = ""
        for kind, counts, more in (
            ("crane", cranes, 'equipment = true\nsets = ["quay"]\n'),
            ("planner", planners, ""),
        ):
            for n, count in enumerate(counts):
                entries += f'[[actors]]\ntype = "{kind}"\ncount = {count}\nnode = "n{n}"\n{more}' * bool(
                    count
                )
        entries += '[[endpoint]]\nname = "hoist"\neach = "crane"\n' * any(cranes)
        super().__init__(entries, rules or "# None.\n", ("main",) * nodes, f"[settings]\n{settings}", False)

    def __enter__(self):
        self.start(*range(len(self.zones)))
        self.healthy()
        sleep(1.5)
        self.mark()
        return self

    def __exit__(self, *_):
        self.close()

    def log(self, n):
        return self.read(f"n{n}.log")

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

    def client(self, *args, began=None):
        out = tempfile.TemporaryFile("w+", dir=self.dir)
        process = self.spawn(args, stdout=out, env=os.environ | ({"RIG_BEGAN": str(began)} if began else {}))
        process.out = out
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
                self.client(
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
        return self.results(self.client("get", *actors))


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
