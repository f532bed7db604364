#!/usr/bin/env python3
"""Gateways that start together from `tidegate://` are told that no node answered, by a node that is answering.

420 for each given node (1,260 that name three), and a layout of about 120 KB. --control gives them the cluster file.
"""

import sys

sys.dont_write_bytecode = True
import asyncio
import resource

from lib import *


def has_bug():
    tidegate = package()
    from tidegate import aio

    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    with Site() as site:
        site.edit("count = 6", "count = 2800")
        site.up()
        site.run("key", "issue", "gateway", "--endpoint", "hoist/0").check_returncode()

        async def start():
            try:
                client = await aio.connect(
                    site.cluster if CONTROL else f"tidegate://127.0.0.1:{site.port}", site.key("gateway")
                )
            except tidegate.ConnectError as why:
                return str(why)
            await client.close()

        async def start_all():
            return await asyncio.gather(*(start() for _ in range(420)))

        began = time.time()
        failed = [it for it in asyncio.run(start_all()) if it]
        print(f"{len(failed)} of 420 failed, in {time.time() - began:.0f} s", set(failed))
        return failed


main(has_bug)
