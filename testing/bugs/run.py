#!/usr/bin/env python3
"""Runs the scripts that bugs.toml lists. Start it as root in the checkout, after `testing/bugs/build turns`.

  run                 every one
  run drills drill-6  those of one folder, and one bug
  run --control ...   each with its trigger left out, which must pass
  run --open          those of the open bugs, which are expected to fail
  run --ci            those that are marked `ci`: a fixed bug's must pass, and an open bug's must show it
  run --listed        none: only compares docs/known-issues.md, bugs.toml and the tests with the journal

Folders run side by side, each on four or more cores of its own, so leave the machine idle or narrow it with `taskset`.
A bug that needs the whole machine for minutes runs only if it is named.
Those that load the cluster heavily then run, on eight or more each. Prints a line for each script. Exits with 1 unless all pass.
With --open it exits with 1 only if the known issues list other bugs, since some show only now and then. It then
gives up on whatever is left after 20 minutes.
Their output goes to target/bugs/.
"""

import math
import os
import queue
import re
import shlex
import signal
import subprocess
import sys
import time
import tomllib
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

HERE = Path(__file__).resolve().parent
KNOWN_ISSUES = Path("docs/known-issues.md")
LIMIT_S = 900  # The first script of each folder also builds its program.
OPEN_LIMIT_S = 1200
WORDS = {0: "passes", 1: "BUG"}
HEAVY = {"overload", "backlogs", "drills"}


ONLY_OPEN = "--open" in sys.argv
ONLY_CI = "--ci" in sys.argv
END = time.monotonic() + (OPEN_LIMIT_S if ONLY_OPEN else math.inf)
BUGS = tomllib.loads((HERE / "bugs.toml").read_text())["bug"]


def expected_failures() -> set[str]:
    """The names of the Rust and Python tests that are expected to fail, and the commands of the open bugs' scripts."""
    names = {f"run.py {bug['names'][0]}" for bug in BUGS if bug.get("open")}
    rust = r"^ *#\[should_panic.*\n(?: *#\[.*\n)* *fn (\w+)"
    python = r"^@pytest\.mark\.xfail\(strict=True.*\n(?:@.*\n)*(?:async )?def (\w+)"
    for files, pattern in [
        ("crates/**/*.rs", rust),
        ("testing/**/*.rs", rust),
        ("python/tests/*.py", python),
    ]:
        for file in Path().glob(files):
            names.update(re.findall(pattern, file.read_text(), re.MULTILINE))
    return names


def check_tests(section: str, unfixed: set[Path]) -> list[str]:
    """An open bug's file must name a test that is expected to fail, unless its row is marked as having none."""
    failures = expected_failures()
    errors = [
        f"{it} must name a test or a `run.py NAME` that is expected to fail, or have a † in {KNOWN_ISSUES}"
        for it in unfixed
        if f"{it})†" not in section and failures.isdisjoint(re.findall(r"run\.py [\w-]+|\w+", it.read_text()))
    ]
    scripts = {shlex.split(command)[0] for bug in BUGS for command in bug["scripts"]}
    return errors + [f"bugs.toml lists {it}, which is missing" for it in scripts if not (HERE / it).exists()]


def check_known_issues():
    """The known issues must link to exactly those files of the journal whose status is neither "fixed" nor "limit"."""
    section = KNOWN_ISSUES.read_text()
    listed = set(map(Path, re.findall(r"journal/bugs/[\w./-]+\.md", section)))
    notes = Path("journal/bugs").rglob("*.md")
    unfixed = {it for it in notes if not re.search(r"^Status: (fixed|limit)\b", it.read_text(), re.MULTILINE)}
    errors = [f"{it} is not fixed, so {KNOWN_ISSUES} needs a row for it" for it in unfixed - listed]
    errors += [f"{it} is fixed or missing, but {KNOWN_ISSUES} lists it" for it in listed - unfixed]
    errors += check_tests(section, unfixed)
    for bug in BUGS:
        name = bug["names"][0]
        # CI keeps the script of the part that is fixed.
        passing = {it for it in unfixed if bug.get("ci") and "\nStatus: partly fixed" in it.read_text()}
        is_open = any(it.stem == name for it in unfixed - passing)
        if is_open != bug.get("open", False):
            errors.append(f"by the journal, {name} needs `open = {str(is_open).lower()}` in bugs.toml")
    if errors:
        sys.exit("\n".join(sorted(errors)))


def log_of(command, flags):
    return Path("target/bugs", re.sub(r"\W+", "-", " ".join([command, *flags])) + ".log")


def expected(name):
    return int(any(bug["names"][0] == name and bug.get("open") for bug in BUGS))


def run(command, flags, cores):
    script, *arguments = shlex.split(command)
    log = log_of(command, flags)
    log.parent.mkdir(parents=True, exist_ok=True)
    environment = os.environ | {"PYTHONDONTWRITEBYTECODE": "1"}
    with log.open("w") as out:
        child = subprocess.Popen(
            ["taskset", "-c", ",".join(map(str, cores)), sys.executable, HERE / script, *arguments, *flags],
            stdin=subprocess.DEVNULL,
            stdout=out,
            stderr=out,
            env=environment,
            start_new_session=True,
        )
        try:
            return child.wait(min(LIMIT_S, END - time.monotonic()))
        except subprocess.TimeoutExpired:
            return 2
        finally:
            if child.poll() is None:
                os.killpg(child.pid, signal.SIGKILL)


def side_by_side(folders, least_cores, flags):
    """Runs each folder's cases in turn, on a share of the cores, and returns each one's bug and exit code."""
    cores = sorted(os.sched_getaffinity(0))
    lanes = max(1, min(len(folders), len(cores) // least_cores))
    shares = queue.Queue()
    for lane in range(lanes):
        shares.put(cores[lane * len(cores) // lanes : (lane + 1) * len(cores) // lanes])

    def in_turn(folder):
        share, codes = shares.get(), []
        for name, command in folder:
            start = time.monotonic()
            codes.append((name, code := run(command, flags, share)))
            print(
                f"{WORDS.get(code, 'could not run'):13} {name:12} {time.monotonic() - start:4.0f} s  {command}\n",
                end="",
                flush=True,
            )
            if ONLY_CI and code != expected(name):
                print(log_of(command, flags).read_text(errors="replace")[-12_000:], flush=True)
        shares.put(share)
        return codes

    with ThreadPoolExecutor(lanes) as pool:
        return [code for codes in pool.map(in_turn, sorted(folders, key=len, reverse=True)) for code in codes]


def main():
    flags = [it for it in sys.argv[1:] if it == "--control"]
    wanted = {it for it in sys.argv[1:] if not it.startswith("--")}
    if "--listed" in sys.argv:
        return check_known_issues()
    if ONLY_OPEN:
        check_known_issues()
    chosen = [
        (bug["names"][0], command)
        for bug in BUGS
        if bug.get("open") or not ONLY_OPEN
        if bug.get("ci") or not ONLY_CI
        for command in bug["scripts"]
        if wanted & set(bug["names"]) or not bug.get("whole_machine")
        if not wanted or wanted & {*bug["names"], command.split("/")[0]}
    ]
    chosen = [it for it in chosen if not (flags and it[1].startswith("drills/"))]  # No control.
    if not (chosen or ONLY_OPEN or ONLY_CI) or not Path("target/checks/tidegate").exists():
        sys.exit(__doc__)
    folders = {}
    for name, command in chosen:
        folders.setdefault(command.split("/")[0], []).append((name, command))
    results = side_by_side([it for name, it in folders.items() if name not in HEAVY], 4, flags)
    results += side_by_side([it for name, it in folders.items() if name in HEAVY], 8, flags)
    codes = [code for _, code in results]
    print(f"{codes.count(0)} of {len(codes)} pass; {codes.count(1)} show their bug")
    if ONLY_CI:
        wrong = sorted({name for name, code in results if code != expected(name)})
        sys.exit(f"not as bugs.toml has them: {' '.join(wrong)}" if wrong else 0)
    sys.exit(any(codes) and not ONLY_OPEN)


main()
