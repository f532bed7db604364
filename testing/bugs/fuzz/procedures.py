#!/usr/bin/env python3
"""procedures.py SEED SECONDS [PROCEDURE...]: the manual's procedures at random, with kills half way, under a load of zone
stops, crossings, groups, timers and a shared interlock, with gateways attached and a follower of the history.

OLD may name turns-lab built on 0.5.0, on which the cluster then begins."""

import copy
import glob
import os
import re
import sys
from contextlib import suppress

from terminal import *

SEED, SECONDS, ONLY = int(sys.argv[1]), int(sys.argv[2]), sys.argv[3:]


def nap(most):
    sleep(R.random() * most)


class Run(Terminal):
    def healthy(self):
        for n in self.live:
            if self.c.nodes[n].poll() is not None:
                raise Bug(f"n{n} has ended")
        self.c.healthy()

    def bounce(self):
        n, gap = R.choice(self.live), R.choice([0, 0.3, 1.5, 2.5, 4.5])
        say("  kill", n, "for", gap)
        self.c.kill(n)
        self.c.boot(*[n] * R.randrange(2))
        sleep(gap)
        self.c.start(n)

    def stop_all(self):
        x = R.random()
        say("  stop all", round(x, 2))
        if x < 0.4:
            self.c.kill(*self.live)
        elif x < 0.7:
            self.c.term(*self.live)
        else:
            for n in R.sample(self.live, len(self.live)):
                self.c.term(n)
                nap(1.5)

    def start_all(self):
        gap = R.choice([0, 0, 0.3, 1])
        for n in R.sample(self.live, len(self.live)):
            self.c.start(n)
            nap(gap)
        x = R.random()
        nap(R.choice([0.1, 0.5, 1.5]))
        if x < 0.4:
            self.bounce()
        elif x < 0.6:
            say("  kill all")
            self.c.kill(*self.live)
            for n in self.live:
                self.c.start(n)
        self.healthy()

    def hup(self):
        for n in self.live:
            self.c.nodes[n].send_signal(signal.SIGHUP)
        sleep(0.7)

    def order(self, *args):
        say("  ", args)
        proc = self.c.spawn([*args, "--timeout", "25"], stdout=subprocess.PIPE, stderr=subprocess.STDOUT)
        if R.random() < 0.7:
            nap(R.choice([0.7, 1.5]))
            self.bounce()
        out = proc.communicate()[0]
        if proc.returncode:
            say("  failed:", out)
        return proc.returncode == 0

    def apply(self, *flags):
        for _ in range(3):
            if self.order("apply", *flags):
                return
            sleep(2)
        raise Bug("`apply` keeps failing")

    def roll(self):
        for n in R.sample(self.live, len(self.live)):
            (self.c.kill if R.random() < 0.3 else self.c.term)(n)
            self.c.start(n)
            self.healthy()
            nap(0.5)

    def crash(self):
        self.bounce()
        if R.random() < 0.5:
            self.follower.kill()

    def blackout(self):
        self.stop_all()
        self.start_all()

    def wipe(self):
        n = R.choice(self.live)
        self.c.kill(n)
        shutil.rmtree(f"{self.c.dir}/data/n{n}")
        nap(4)
        self.c.start(n)

    def drain(self):
        if self.drained:
            self.order("undrain", f"n{self.drained.pop()}")
        elif len(self.live) > 3:
            n = R.choice(self.live)
            self.drained.add(n)
            if self.order("drain", f"n{n}"):
                other = R.choice([it for it in self.live if it != n])
                self.c.kill(n, other)
                shutil.rmtree(f"{self.c.dir}/data/n{n}")
                sleep(1.5)
                self.c.start(n)
                self.c.start(other)

    def move(self):
        to = R.choice([n for n in self.live if n not in self.drained])
        self.order("move", f"rig/{R.randrange(self.rigs)}", "--to", f"n{to}")

    def replace(self):
        if self.drained or self.backup_of:
            return
        old, new = R.choice(self.live), self.total
        self.total += 1
        self.c.append_node(new)
        self.apply()
        self.c.start(new)
        self.live.append(new)
        self.healthy()
        if self.order("replace", f"n{old}", "--with", f"n{new}"):
            self.healthy()
            self.c.term(old)
            self.live.remove(old)
            self.c.edit("cluster.toml", f'name = "n{old}"\n', f'name = "n{old}"\nretired = true\n')
            self.apply()

    def append(self):
        if self.rigs >= 10 or self.lane != "lane":
            return
        self.no_clients()
        zone, more = (
            R.choice(ZONES),
            f'[[endpoint]]\nname = "motor/{self.rigs}"\nfrom = ["rig/{self.rigs}"]\n',
        )
        self.c.write("cluster.toml", rigs(1, f'sets = ["{zone}"]') + more, "a")
        say("  rig", self.rigs, "into", zone)
        self.apply()
        self.stop_all()
        self.rigs += 1
        self.endpoints += 1
        self.start_all()

    def backup(self):
        self.stop_all()
        self.no_clients()
        self.backup_of = copy.deepcopy(self.m), set(self.drained)
        self.c.copy("data", "backup")
        self.start_all()

    def restore(self):
        if not self.backup_of:
            return self.backup()
        self.no_clients()
        self.stop_all()
        self.c.copy("backup", "data")
        self.m, self.drained = copy.deepcopy(self.backup_of)
        self.m.events.clear()
        self.all_gateways.clear()
        self.start_all()

    def rotate(self):
        for step in ("add", "switch", "retire"):
            self.healthy()
            self.c.run("key", "rotate", step, check=True)
            self.hup()
            if step == "switch":
                os.remove(self.c.dir + "/keys/operator.key")
                self.c.key("operator", "--operator", "--priority", "safety", "--any-target", "--any-kind")
                self.no_clients()
                self.on()
            if R.random() < 0.4:
                self.bounce()

    def edit(self):
        self.lane = R.choice(["lane", self.lane, f"lane{next(IDS)}"])
        text = rules(self.lane, R.choice([1, -1]), R.choice(["", "at_most = 1", 'paired_by = "@anyone"']))
        say("  rule", self.lane)
        if R.random() < 0.4:
            self.c.write("rules.toml", text)
            self.apply("--full-stop")
            self.stop_all()
            return self.start_all()
        self.c.write("new.toml", text)
        both = 'rules = "rules.toml"\nnext_rules = "new.toml"'
        self.c.edit("cluster.toml", 'rules = "rules.toml"', both)
        self.apply()
        self.roll()
        self.c.write("rules.toml", text)
        self.c.edit("cluster.toml", both, 'rules = "rules.toml"')
        self.apply()
        self.roll()

    def pause(self):
        """The others restart while one node is paused."""
        c, n = self.c, R.choice(self.live)
        c.pause(n)
        sleep(R.choice([0, 0.5, 2.5, 4.5]))
        for other in R.choices([it for it in self.live if it != n], k=R.choice([1, 2, 2, 3])):
            say("  paused", n, "restart", other)
            c.kill(other)
            c.start(other)
            sleep(R.choice([0, 0.3, 1]))
        c.unpause(n)
        nap(R.choice([0.05, 0.5]))
        if R.random() < 0.5:
            self.bounce()

    def go_on_without(self, n):
        ran = self.c.run("go-on-without", f"n{n}", "--accept-loss", "--timeout", "4")
        say("  go on without", n, ran.returncode, " ".join((ran.stdout + ran.stderr).split())[-200:])

    def leave_out(self):
        """After a blackout the operator gives up on a node, which then returns."""
        c, n = self.c, R.choice(self.live)
        self.stop_all()
        c.start(*(rest := [it for it in self.live if it != n]))
        sleep(1.5)
        self.go_on_without(n)
        sleep(R.choice([0, 1, 2]))
        if R.random() < 0.5:
            c.kill(*rest)
            c.start(*rest)
        c.start(n)

    def two_blank(self):
        """Two disks are lost while nothing is sent, so the third has everything."""
        self.off()
        sleep(4)
        self.c.kill(*self.live)
        for n in (two := R.sample(self.live, 2)):
            shutil.rmtree(f"{self.c.dir}/data/n{n}")
        self.c.start(*self.live)
        sleep(1.5)
        for n in two:
            self.go_on_without(n)

    def bad_disk(self):
        """One node is away as another gets an empty, old or damaged disk."""
        c, (away, bad), how = self.c, R.sample(self.live, 2), R.choice(["empty", "old", "old", "damaged"])
        if bad not in self.copied:
            c.term(bad)
            c.copy(f"data/n{bad}", f"old-{bad}")
            self.copied.add(bad)
            c.start(bad)
            self.healthy()
        is_paused = R.random() < 0.3
        (c.pause if is_paused else c.kill)(away)
        sleep(gap := R.choice([0, 1.1, 2, 3 + R.random() / 2, 4.5]))
        down = {bad, *R.choice([[], [R.choice(self.live)], self.live]), *[away] * (not is_paused)}
        say("  away", away, "for", gap, "paused" * is_paused, "down", down, how, bad)
        c.kill(*down)
        if how == "damaged":
            os.remove(min(glob.glob(f"{c.dir}/data/n{bad}/equipment/segment*")))
        else:
            c.copy(f"old-{bad}" if how == "old" else None, f"data/n{bad}")
        for n in R.sample(sorted(down), len(down)):
            c.start(n)
            nap(R.choice([0, 1.5]))
        c.unpause(away)
        for _ in range(3):
            with suppress(CannotRun):
                return c.healthy(10)
            for n in {*re.findall(r"go-on-without n(\d+)", c.run("status").stdout)}:
                self.go_on_without(n)

    def upgrade_without_one(self):
        """One node is dead through the upgrade, and comes back later with its disk of 0.5.0."""
        c, late = self.c, R.choice(self.live)
        c.kill(late)
        self.live.remove(late)
        sleep(R.choice([2.5, 5]))
        self.no_clients()
        self.c.term(*self.live)
        c.binary, self.is_old = lab(), False
        for n in self.live:
            c.start(n)
        shards = lambda: json.loads(c.run("status", "--json").stdout or '{"shards": [{"leader": null}]}')[
            "shards"
        ]
        wait_for(f"service without n{late}", lambda: all(it["leader"] for it in shards()), 15)
        self.on()
        sleep(R.choice([0.3, 2, 5]))
        if R.random() < 0.7:
            self.stop_all()
            self.live.append(late)
            return self.start_all()
        self.live.append(late)
        c.start(late)

    def upgrade(self):
        if R.random() < 0.3:
            return self.upgrade_without_one()
        if R.random() < 0.3:
            self.c.kill(R.choice(self.live))
            nap(4.5)
        if R.random() < 0.5:
            self.no_clients()
            self.stop_all()
        else:
            self.stop_all()
            self.no_clients()
        self.c.binary, self.is_old = lab(), False
        self.start_all()


def test():
    R.seed(SEED)
    run = Run()
    every = "crash blackout wipe drain move replace append append restore restore rotate edit edit"
    every += " pause leave_out two_blank bad_disk bad_disk"
    plan = (
        [*R.choices(["crash", "move", "drain", "backup", "edit"], k=R.randrange(3)), "upgrade"] if OLD else []
    )
    say("nodes", run.live)
    try:
        run.start_all() if not OLD else [run.c.start(n) for n in run.live]
        run.healthy()
        while plan or now() - T0 < SECONDS:
            name = plan.pop(0) if plan else R.choice(ONLY or every.split())
            run.on()
            nap(3)
            say(name, "(old)" if run.is_old else "")
            getattr(run, name)()
            run.healthy()
            if not run.is_on and R.random() < 0.5:
                run.on()
            nap(1)
            run.check()
    except (Bug, CannotRun) as why:
        say("FAIL", SEED, why)
        print(run.c.run("status").stdout)
        if keep := os.environ.get("KEEP"):
            skip = shutil.ignore_patterns("data", "backup")
            shutil.copytree(run.c.dir, f"{keep}/kept-{SEED}", ignore=skip, dirs_exist_ok=True)
        return True


main(test)
