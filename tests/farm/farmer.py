"""A farm in Dublin at 01:00 on 4 October 2024, with weeks in its logbook, and its page."""

import asyncio
import contextlib
import threading
from pathlib import Path

import uvloop
from msgspec.structs import replace

from lowmere.core.control.tracking import Flows, IntervalMean
from lowmere.core.grid.site import DAY
from lowmere.core.protocol.messages import Open
from lowmere.farm.config import PageConfig
from lowmere.farm.database import IntervalRecord, SentMessage
from lowmere.farm.page.login import new_password
from lowmere.lab.cluster.ports import LOOPBACK, claim_ports
from tests.farm.rig import NOW, Rig, flat


async def farm_with_a_past(folder: Path, page=None, days=40, is_back_in_shadow=False, has_heard=True):
    """It has saved 0.10 in each quarter-hour."""
    rig = Rig(folder)
    rig.config = replace(rig.config, page=page, shadow=is_back_in_shadow)
    rig.stored_kwh, rig.headroom = 90.0, flat(0.2)
    means = (
        IntervalMean(each, 0, 900, Flows(20 + each % 2 / 100, 0, 8 if each % 2 else -8), 0.1)
        for each in range(NOW - days * DAY, NOW)
    )
    sent = [SentMessage(rig.time_s - 86_400, "co-op", kind, 99, {}) for kind in ("Update", "MaskedShare")]
    rig.logbook.write([IntervalRecord(each, 90, False) for each in means], sent)
    await rig.boot()
    client, hear = rig.program.round_client, rig.program.round_client.hear

    def hear_in_dublin(message):
        if isinstance(message, Open):
            message = replace(
                message, outlook=replace(message.outlook, timezone="Europe/Dublin", currency="EUR")
            )
        return hear(message)

    client.hear = hear_in_dublin
    if has_heard:
        rig.publish()
    await rig.run(6)
    await rig.program.view()  # which compiles, as a real farm does before it starts
    return rig


@contextlib.contextmanager
def served_farm(folder: Path, days=40, is_back_in_shadow=False, has_heard=True):
    """Gives the rig, with `url`, `password` and `do`, which runs a coroutine in the farm's own thread."""

    def do(work):
        return asyncio.run_coroutine_threadsafe(work, loop).result(100)

    async def start():
        task = asyncio.create_task(rig.program.page.run())
        while True:
            with contextlib.suppress(OSError):
                (await asyncio.open_connection(LOOPBACK, port))[1].close()
                return task

    async def stop():
        serving.cancel()
        await asyncio.wait(asyncio.all_tasks() - {asyncio.current_task()})

    loop = uvloop.new_event_loop()
    threading.Thread(target=loop.run_forever, daemon=True).start()
    with claim_ports() as port:
        password = new_password(folder / "page", LOOPBACK)
        rig = do(
            farm_with_a_past(
                folder, PageConfig(LOOPBACK, port, str(folder / "page")), days, is_back_in_shadow, has_heard
            )
        )
        rig.url, rig.password, rig.do, serving = f"https://{LOOPBACK}:{port}", password, do, do(start())
        try:
            yield rig
        finally:
            do(stop())
            loop.call_soon_threadsafe(loop.stop)
