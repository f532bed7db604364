"""gateway.py SEEDS KEY MOVE_SECONDS MACHINE...: simulated hoists and drives. Prints each change of state."""

import asyncio
import contextlib
import signal
import sys
import time

from tidegate import Command, Detached, Terms, aio

SOON = Terms("control", within_ms=200)
# What a machine reports when it has carried out each command.
REPORTS = {"pick": "locked", "lift": "lifted", "drive": "arrived"}


async def machine(client: aio.Client, name: str, move_takes_s: float) -> None:
    endpoint = name.replace("crane", "hoist").replace("carrier", "drive")
    sender, state = client.new_sender(), "new"
    move: asyncio.Task[None] | None = None

    async def carry_out(command: Command) -> None:
        await asyncio.sleep(move_takes_s)
        sender.send(name, REPORTS[command.kind], command.message, SOON)
        if command.kind == "pick":
            sender.send(name, "lift", command.message, SOON)
        if command.kind == "drive":
            position = {"machine": name, "x": time.time() % 100, "y": 0}
            sender.send(name, "position", position, Terms("normal", within_ms=500))

    def enter(new: str) -> None:
        nonlocal state
        if new != state:
            print(f"{time.time():.3f} {name} {new}", flush=True)
        state = new
        if move and state != "live":
            move.cancel()

    with contextlib.suppress(Detached):
        async for got in await client.attach(endpoint, silence_after_ms=1000):
            if isinstance(got, Command) and got.kind != "stop" and got.time_left_ms() > 0:
                enter("live")
                if got.kind in REPORTS and (move is None or move.done()):
                    move = asyncio.create_task(carry_out(got))
            else:
                enter("braked")
    enter("detached")


async def main(seeds: str, key: str, move_takes_s: str, *names: str) -> None:
    async with await aio.connect(seeds, key) as client:
        work = asyncio.gather(*(machine(client, name, float(move_takes_s)) for name in names))
        asyncio.get_running_loop().add_signal_handler(signal.SIGTERM, work.cancel)
        with contextlib.suppress(asyncio.CancelledError):
            await work


asyncio.run(main(*sys.argv[1:]))
