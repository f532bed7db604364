#!/usr/bin/env python3
"""Plants the bugs of a mutants.toml one at a time, and exits with 1 if its checks miss one.

Works on a copy under target/. It takes too long for .ci/run, which only uses --match.
"""

import argparse
import os
import re
import shutil
import subprocess
import sys
import tomllib
from pathlib import Path

ROOT = Path(__file__).resolve().parent.parent
COPY = ROOT / "target" / "mutants"
BUILD = {
    "CARGO_INCREMENTAL": "1",
    "CARGO_PROFILE_RELEASE_LTO": "off",
    "CARGO_PROFILE_RELEASE_CODEGEN_UNITS": "256",
    "RUSTFLAGS": "-Awarnings",
}


def copy_sources() -> None:
    for folder in ("crates", "testing", "bench"):
        shutil.rmtree(COPY / folder, ignore_errors=True)
        # Plain copies get new times, so that no earlier mutant's build is reused.
        shutil.copytree(ROOT / folder, COPY / folder, copy_function=shutil.copy)
    for name in ("Cargo.toml", "Cargo.lock"):
        shutil.copy(ROOT / name, COPY)


def occurrences(path: Path, text: str) -> int:
    return path.read_text().count(text) if path.exists() else 0


def cargo(verb: str, arguments: str) -> subprocess.CompletedProcess[str]:
    command = ["cargo", verb, "--quiet", "--release", *arguments.split()]
    return subprocess.run(
        command, cwd=COPY, env=os.environ | BUILD, capture_output=True, text=True, check=False
    )


def first_failure(program: str, checks: list[str]) -> str | None:
    build = cargo("build", program)
    if build.returncode != 0:
        sys.exit(build.stderr)
    for check in checks:
        run = cargo("run", f"{program} -- {check}")
        if run.returncode == 1:
            return f"{check}: {run.stdout.splitlines()[-1]}"
        if run.returncode != 0:
            sys.exit(run.stderr)
    return None


def failed_test(tests: str) -> str | None:
    build = cargo("test", f"{tests} --no-run")
    if build.returncode != 0:
        sys.exit(build.stderr)
    run = cargo("test", tests)
    if run.returncode == 0:
        return None
    said = re.findall(r"broken: [^:]*|SEEDS=\d+", run.stdout)[:2]
    return ", ".join([run.stdout.split("failures:")[-1].split()[0], *said])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("file", type=Path, help="a mutants.toml under testing/model or crates/sim")
    parser.add_argument("words", nargs="*", default=[""], help="only the rules that contain one of these")
    parser.add_argument("--match", action="store_true", help="only check that each edit fits its source")
    arguments = parser.parse_args()
    plan = tomllib.loads(arguments.file.read_text())
    mutants = [mutant for mutant in plan["mutant"] if any(word in mutant["rule"] for word in arguments.words)]
    if not mutants:
        sys.exit("no rule contains any of these words")
    misfits = [
        f"{mutant['rule']}: {edit['file']} must contain exactly once: {edit['old']!r}"
        for mutant in mutants
        for edit in [mutant, *mutant.get("also", [])]
        if occurrences(ROOT / "crates" / edit["file"], edit["old"]) != 1
    ]
    if misfits:
        sys.exit("\n".join(misfits))
    if arguments.match:
        return
    copy_sources()
    for name, value in plan.get("environment", {}).items():
        os.environ.setdefault(name, value)

    survivors = 0
    for mutant in mutants:
        sources: dict[Path, str] = {}
        for edit in [mutant, *mutant.get("also", [])]:
            path = COPY / "crates" / edit["file"]
            sources.setdefault(path, path.read_text())
            path.write_text(path.read_text().replace(edit["old"], edit["new"]))
        tests = mutant.get("tests", plan.get("tests"))
        found = failed_test(tests) if tests else first_failure(plan["program"], plan["checks"])
        for path, source in sources.items():
            path.write_text(source)
        survivors += found is None
        print(f"{mutant['rule']}\n    {found or 'NOT FOUND'}", flush=True)
    sys.exit(1 if survivors else 0)


if __name__ == "__main__":
    main()
