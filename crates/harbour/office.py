"""office.py ships|dashboard|probe SEEDS KEY [DATABASE] [ZONE...]: the programs around the cluster."""

import collections
import contextlib
import itertools
import signal
import sys
import time

import psycopg

import tidegate
from tidegate import Client, Terms


def machines(client: Client, zone: str) -> list[str]:
    """As the cluster has them now. A zone that has yet to be built has none."""
    with contextlib.suppress(tidegate.UnknownName):
        return client.members(zone)
    return []


def ships(client: Client, database: str, *zones: str) -> None:
    """Stands in for the terminal operating system, and adds about six jobs a second to its table."""
    with psycopg.connect(database, autocommit=True) as db:
        for zone in itertools.cycle(zones):
            if machines(client, zone):
                db.execute("insert into jobs (zone) values (%s)", [zone])
                time.sleep(0.15)


def dashboard(client: Client) -> None:
    for item in client.subscribe("positions", latest=True):
        if item["event"] == "record":
            print(f"{time.time():.3f} {item['actor']} {item['message']['x']:.1f}", flush=True)


def probe(client: Client, *zones: str) -> None:
    """Pings each crane every 50 ms, and prints whether that was delivered within 200 ms."""
    pings: collections.deque[tuple[float, str, tidegate.Sent]] = collections.deque()
    while True:
        now = time.time()
        for name in (name for zone in zones for name in machines(client, zone) if name.startswith("crane")):
            pings.append((now, name, client.send(name, "ping", {}, Terms("control", within_ms=200))))
        while pings and pings[0][0] < now - 0.3:
            at, name, sent = pings.popleft()
            print(f"{at:.3f} {name} {sent.outcome().outcome}", flush=True)
        time.sleep(0.05)


signal.signal(signal.SIGTERM, lambda *_: sys.exit())
with tidegate.connect(sys.argv[2], sys.argv[3]) as connection:
    globals()[sys.argv[1]](connection, *sys.argv[4:])
