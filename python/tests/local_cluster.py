"""A real cluster on loopback, for the tests and the benchmark."""

import random
import socket
import subprocess
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager, suppress
from dataclasses import dataclass
from pathlib import Path

PORTS = 9


@dataclass(frozen=True)
class Site:
    """A directory in which `init` has run."""

    binary: Path
    directory: Path

    @classmethod
    def init(cls, binary: Path, directory: Path) -> "Site":
        site = cls(binary, directory)
        site.run("init", "--port", str(free_ports(PORTS))).check_returncode()
        return site

    @property
    def cluster(self) -> Path:
        return self.directory / "cluster.toml"

    def key(self, name: str = "operator") -> Path:
        return self.directory / "keys" / f"{name}.key"

    def run(self, *arguments: str, stdin: str = "") -> subprocess.CompletedProcess[str]:
        command = [str(self.binary), *arguments]
        return subprocess.run(
            command, cwd=self.directory, input=stdin, capture_output=True, text=True, check=False
        )

    @contextmanager
    def spawn(self, *command: str | Path) -> Iterator[subprocess.Popen[str]]:
        pipe = subprocess.PIPE
        with subprocess.Popen(command, cwd=self.directory, stdin=pipe, stdout=pipe, text=True) as process:
            try:
                yield process
            finally:
                process.terminate()

    @contextmanager
    def up(self) -> Iterator[None]:
        with self.spawn(self.binary, "up", "--log", "error") as process:
            while not read_line(process).startswith("All 3 nodes are ready"):
                pass
            yield


def read_line(process: subprocess.Popen[str]) -> str:
    assert process.stdout is not None
    line: str = process.stdout.readline()
    if not line:
        raise EOFError(f"{process.args!r} has ended")
    return line


def write_line(process: subprocess.Popen[str], line: str) -> None:
    print(line, file=process.stdin, flush=True)


def free_ports(count: int) -> int:
    """The first of a run of ports, below those that the kernel hands out."""
    for first in random.sample(range(8_000, 8_999 - count, PORTS), 100):
        with suppress(OSError), ExitStack() as sockets:
            for port in range(first, first + count):
                sockets.enter_context(socket.socket(type=socket.SOCK_DGRAM)).bind(("127.0.0.1", port))
            return first
    raise OSError("there are no free ports")
