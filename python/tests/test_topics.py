"""Readers of topics, in Python and on the command line. The starter's carriers publish their jobs."""

import asyncio
import json
from collections.abc import Iterable
from datetime import datetime, timedelta
from itertools import islice

import pytest
from local_cluster import Site, read_line
from quay import PATIENT, bring

import tidegate
from tidegate import Client, Event, aio


def publish(client: Client, carrier: int, *boxes: str) -> None:
    sends = [client.send(f"carrier/{carrier}", "bring", bring(box), PATIENT) for box in boxes]
    assert all(sent.settled().delivered for sent in sends)


def boxes(records: Iterable[Event]) -> list[str]:
    return [record["message"]["container"] for record in records]


def test_a_reader_goes_on_from_its_cursor_after_a_restart_of_both_sides(idle_site: Site) -> None:
    text, long = 'Ü "quoted" \\ \n 🏗', "x" * 700_000
    with idle_site.up(), tidegate.connect(idle_site.cluster, idle_site.key()) as client:
        publish(client, 0, text, long, "C")
        jobs = client.subscribe("jobs")
        first, cursor = next(jobs), jobs.cursor
        assert [first[it] for it in ("event", "topic", "actor", "kind")] == [
            "record",
            "jobs",
            "carrier/0",
            "bring",
        ]
        assert first["message"] == bring(text)
    with idle_site.up(), tidegate.connect(idle_site.cluster, idle_site.key()) as client:
        readers = [client.subscribe("j*", "other", cursor=cursor) for _ in range(12)]
        assert all(boxes(islice(reader, 2)) == [long, "C"] for reader in readers)
        assert not readers[0].ready
        with pytest.raises(TimeoutError):
            readers[0].next(timeout_ms=50)
        assert client.inspect("carrier/0")["actor"] == "carrier/0"
        publish(client, 0, "D")
        assert boxes(map(next, readers)) == ["D"] * 12


def test_a_turn_that_fails_publishes_nothing(client: Client) -> None:
    for message, saying in [({"container": "A", "crane": "none"}, "none"), (bring("x" * 1_100_000), "limit")]:
        report = client.send("carrier/0", "bring", message, PATIENT).settled()
        assert report.reason == "handler_failed"
        assert saying in str(report.detail)
    assert list(client.subscribe("*", follow=False)) == []


def test_readers_choose_by_actor_time_and_latest(site: Site, client: Client) -> None:
    publish(client, 0, "A", "B")
    publish(client, 1, "C")
    assert sorted(boxes(client.subscribe("jobs", latest=True, follow=False))) == ["B", "C"]
    assert list(client.subscribe("jobs", since=datetime.now() + timedelta(hours=1), follow=False)) == []
    assert list(client.subscribe("job", follow=False)) == []

    async def read() -> list[Event]:
        async with await aio.connect(site.cluster, site.key()) as other:
            return [record async for record in other.subscribe("jobs", actor="carrier/0", follow=False)]

    assert boxes(asyncio.run(read())) == ["A", "B"]


def test_a_key_reads_only_its_topics(site: Site, client: Client) -> None:
    publish(client, 0, "A")
    site.run("key", "issue", "office", "--topic", "jo*").check_returncode()
    with tidegate.connect(site.cluster, site.key("office")) as office:
        assert boxes(office.subscribe("job*", follow=False)) == ["A"]
        for reader in (office.subscribe("*"), office.subscribe("jobs", "moves"), office.history()):
            with pytest.raises(tidegate.Forbidden):
                next(reader)
    widened = site.key("office").read_text().replace("jo*", "*")
    site.key("office").write_text(widened)
    with pytest.raises(tidegate.ConnectError):
        tidegate.connect(site.cluster, site.key("office"))


def test_bad_patterns_and_cursors_are_named(site: Site, client: Client) -> None:
    publish(client, 0, "A")
    jobs = client.subscribe("jobs")
    next(jobs)
    for topics, cursor, saying in [
        ([], "", "give 1 to 32"),
        (["jobs.>"], "", "cannot be a pattern"),
        (["jobs"], jobs.cursor[:-5], "cut short"),
    ]:
        with pytest.raises(ValueError, match=saying):
            client.subscribe(*topics, cursor=cursor)
    with pytest.raises(ValueError, match="cannot share a cursor"):
        client.history(cursor=jobs.cursor)
    for arguments, saying in [
        (["subscribe", ""], "cannot be a pattern"),
        (["subscribe", "jobs", "--cursor", "cluster.toml"], "not a cursor"),
        (["subscribe", "jobs", "--actor", "crane/9"], "crane/9"),
        (["key", "issue", "bad", "--topic", "a b"], "cannot be a pattern"),
    ]:
        result = site.run(*arguments)
        assert (result.returncode > 0, result.stdout) == (True, "")
        assert saying in result.stderr


def test_the_command_resumes_from_its_files(site: Site, client: Client) -> None:
    def run(*options: str) -> list[str]:
        result = site.run("subscribe", "jobs", "--no-follow", *options)
        result.check_returncode()
        return boxes(map(json.loads, result.stdout.splitlines()))

    for new in (["A", "B"], [], ["C"]):
        publish(client, 0, *new)
        assert run("--cursor", "cursor") == new
        assert run("--append", "jobs.jsonl") == []
    assert boxes(map(json.loads, (site.directory / "jobs.jsonl").read_text().splitlines())) == ["A", "B", "C"]
    with site.spawn(site.binary, "subscribe", "jobs", "--cursor", "cursor") as follower:
        publish(client, 0, "D")
        assert boxes([json.loads(read_line(follower))]) == ["D"]
