import asyncio
import itertools
from datetime import datetime, timedelta

import pytest
from local_cluster import Site
from quay import PATIENT, SAFETY, bring

import tidegate
from tidegate import aio


def test_a_follower_goes_on_from_its_cursor(site: Site, client: tidegate.Client) -> None:
    cursor, seen = "", []
    for kind in ["stop", "resume", "stop"]:
        with tidegate.connect(site.cluster, site.key()) as follower:
            history = follower.history(actor="crane/1", cursor=cursor, follow=True)
            assert client.send("crane/1", kind, None, SAFETY).outcome().delivered
            event = next(event for event in history if event["event"] == "message")
            seen.append((event["kind"], event["key"], event["outcome"]))
            cursor = history.cursor
    assert seen == [(kind, "operator", "delivered") for kind in ["stop", "resume", "stop"]]
    assert list(client.history(since=datetime.now().astimezone() + timedelta(hours=1))) == []
    quiet = client.history(actor="crane/0", follow=True)
    events = (quiet.next(timeout_ms=50) for _ in itertools.count())
    # A slow machine adds takeovers and outages.
    with pytest.raises(TimeoutError):
        next(it for it in events if it is None or it["event"] not in ("takeover", "outage"))


def test_inspect_and_history_can_be_awaited(site: Site) -> None:
    async def main() -> None:
        async with await aio.connect(site.cluster, site.key()) as client:
            await client.send("carrier/2", "bring", bring("A"), PATIENT).outcome()
            await client.send("carrier/2", "stop", None, SAFETY).outcome()
            carrier = await client.inspect("carrier/2")
            assert carrier["state"]["value"]["job"]["container"] == "A"
            assert carrier["latch"]["value"] == {"on": True}
            kinds = [it["kind"] async for it in client.history(actor="carrier/2") if it["event"] == "message"]
            assert kinds == ["stop"]

    asyncio.run(main())


def test_reading_fails_clearly(site: Site, client: tidegate.Client) -> None:
    with pytest.raises(tidegate.UnknownName):
        client.inspect("crane/9")
    with pytest.raises(ValueError, match="not a cursor"):
        client.history(cursor="14:02")
    site.run("key", "issue", "planner", "--any-target").check_returncode()
    with tidegate.connect(site.cluster, site.key("planner")) as planner, pytest.raises(tidegate.Forbidden):
        planner.history().next()
