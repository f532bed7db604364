"""The full-size example, whose scripts assert what they promise. Each gives up by itself once nothing moves."""

import subprocess
import sys
from pathlib import Path

import pytest
from conftest import BINARY
from local_cluster import free_ports

HARBOUR = Path(__file__).parents[2] / "crates/harbour"


def run(script: str, directory: Path, *options: str) -> None:
    site = [str(directory / "harbour"), "--binaries", str(BINARY.parent), "--port", str(free_ports(30))]
    subprocess.run([sys.executable, str(HARBOUR / script), *site, *options], check=True)


@pytest.mark.timeout(1200)
def test_a_year_of_operations_needs_no_full_stop_and_does_each_job_once(tmp_path: Path) -> None:
    run("year.py", tmp_path, "--stop-within", "5s")


@pytest.mark.timeout(1200)
def test_each_job_runs_once_and_each_move_is_stored_once_while_processes_are_killed(tmp_path: Path) -> None:
    run("crashes.py", tmp_path)
