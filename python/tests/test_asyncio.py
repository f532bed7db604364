import asyncio
import gc
from pathlib import Path

import pytest
from local_cluster import Site
from quay import PATIENT, SAFETY, bring, driven, repeating

import tidegate
from tidegate import Command, Silence, aio


def test_sends_broadcasts_groups_and_questions(site: Site) -> None:
    async def main() -> None:
        async with await aio.connect(site.cluster, site.key()) as client:
            sends = [client.send(f"carrier/{n % 6}", "bring", bring(str(n)), PATIENT) for n in range(600)]
            assert (await sends[0].acceptance()).outcome in ("accepted", "delivered")
            assert all(report.delivered for report in await asyncio.gather(*(s.outcome() for s in sends)))

            members = [(f"carrier/{n}", "bring", bring("both")) for n in range(2)]
            with tidegate.connect(site.cluster, site.key()) as gateways, driven(gateways, 2):
                assert (await client.new_sender().send_ordered(members, PATIENT).settled()).delivered
            stops = await client.broadcast("quay", "stop", None, SAFETY).outcomes()
            assert [report.delivered for report in stops] == [True] * 8
            answer = await client.ask("carrier/1", "where", None, PATIENT)
            assert answer.message == {"stopped": True, "container": "both"}
            with pytest.raises(tidegate.NotDelivered):
                await client.ask("carrier/1", "fly", None, PATIENT)

    asyncio.run(main())


def test_an_endpoint_outlives_cancelled_waits(site: Site) -> None:
    async def main() -> None:
        async with await aio.connect(site.cluster, site.key()) as client:
            drive = await client.attach("drive/0", silence_after_ms=50)
            assert [await drive.next(), await drive.next()] == [tidegate.GoSafe(None), Silence()]
            # The exception keeps the cancelled wait alive.
            with pytest.raises(asyncio.TimeoutError) as _kept:
                await asyncio.wait_for(drive.next(), 0.1)
            with repeating(lambda: client.send("carrier/0", "bring", bring("box"), PATIENT)):
                command = await anext(drive)
            assert isinstance(command, Command)
            assert command.message == bring("box")
            waiting = asyncio.create_task(client.next_reply())
        with pytest.raises(tidegate.Closed):
            await waiting

    asyncio.run(main())


def test_one_client_serves_loop_after_loop_and_leaks_no_socket(site: Site) -> None:
    def open_files() -> int:
        gc.collect()
        return len(list(Path("/proc/self/fd").iterdir()))

    client = asyncio.run(aio.connect(site.cluster, site.key()))
    before = open_files()
    for _ in range(5):
        assert asyncio.run(client.ask("crane/0", "where", None, PATIENT)).kind == "status"
    assert open_files() <= before
    asyncio.run(client.close())


def test_closing_ends_a_question_and_an_endpoint_that_awaits_silence(site: Site) -> None:
    async def main() -> None:
        async with await aio.connect(site.cluster, site.key()) as client:
            drive = await client.attach("drive/0", silence_after_ms=9e6)
            assert await drive.next() == tidegate.GoSafe(None)
            held = tidegate.Terms("bulk", within_ms=9e6, release_ms=1e6)
            question = asyncio.create_task(client.ask("crane/0", "where", None, held))
            command = asyncio.create_task(drive.next())
            await asyncio.sleep(0)
        ends = await asyncio.gather(question, command, return_exceptions=True)
        assert [type(end) for end in ends] == [tidegate.Closed] * 2

    asyncio.run(main())


def test_closing_a_gateway_whose_shard_is_gone_leaves_the_loop_running(idle_site: Site) -> None:
    async def main() -> None:
        with idle_site.up():
            client = await aio.connect(idle_site.cluster, idle_site.key())
            drive = await client.attach("drive/0")
            await drive.next()
            hoist = await client.attach("hoist/0")
            await hoist.next()
        drive.leave()
        closing, command = asyncio.create_task(client.close()), asyncio.create_task(hoist.next())
        with pytest.raises(tidegate.Closed):
            await command
        # The client now says ten times that the drive leaves, and nobody answers.
        assert not closing.done()
        closing.cancel()
        await client.close()

    asyncio.run(main())
