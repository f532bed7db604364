import asyncio
import json
import time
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
    with pytest.raises(TimeoutError):
        client.history(actor="crane/0", follow=True).next(timeout_ms=50)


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
            standing = (await client.stops())["stops"]
            assert any(it["from"] == "key operator" and "carrier/2" in it["actors"] for it in standing)

    asyncio.run(main())


def test_reading_fails_clearly(site: Site, client: tidegate.Client) -> None:
    with pytest.raises(tidegate.UnknownName):
        client.inspect("crane/9")
    with pytest.raises(ValueError, match="not a cursor"):
        client.history(cursor="14:02")
    site.run("key", "issue", "planner", "--any-target").check_returncode()
    with tidegate.connect(site.cluster, site.key("planner")) as planner, pytest.raises(tidegate.Forbidden):
        planner.history().next()
    with tidegate.connect(site.cluster, site.key("planner")) as planner, pytest.raises(tidegate.Forbidden):
        planner.stops()
    assert client.stops()["unreached"] == []


def test_a_follower_saves_its_place_past_what_its_filter_leaves_out(
    site: Site, client: tidegate.Client
) -> None:
    options = ["history", "--actor", "crane/0", "--append", "events", "--cursor", "cursor"]
    assert client.send("crane/0", "stop", None, SAFETY).settled().delivered
    site.run(*options).check_returncode()
    events, cursor = site.directory / "events", site.directory / "cursor"
    written, saved = events.read_text(), cursor.read_text()
    with site.spawn(site.binary, *options, "--follow"):
        for number in range(6):
            assert client.send(f"carrier/{number}", "stop", None, SAFETY).settled().delivered
        end = time.monotonic() + 30
        while cursor.read_text() == saved:
            assert time.monotonic() < end
            time.sleep(0.05)
    assert events.read_text() == written


def test_a_key_for_a_changing_set_sees_the_failures_at_its_members_alone(idle_site: Site) -> None:
    with idle_site.cluster.open("a") as file:
        file.write('[[set]]\nname = "yard"\nmembers = ["crane/0"]\nmay_join = ["crane"]\n')
    idle_site.run("key", "issue", "planner", "--target", "yard", "--priority", "control").check_returncode()
    with idle_site.up(), tidegate.connect(idle_site.cluster, idle_site.key()) as client:
        for crane in "crane/0", "crane/1":
            assert client.send(crane, "dance", None, PATIENT).settled().outcome == "refused"
        seen = json.loads(idle_site.run("explain", "--json", "--key", "keys/planner.key").stdout)
        assert [it["to"] for it in seen["failures"]] == ["crane/0"]
