"""How `lowmere meter` reads the feeder's draw. The [source] table of its config names the kind."""

import asyncio
import math
import time
from collections.abc import AsyncGenerator

from lowmere.devices.meters.source import MeterSource
from lowmere.grid.samples import FeederSample

__all__ = ["MeterSource", "samples"]


async def samples(source: MeterSource, period_s: float) -> AsyncGenerator[FeederSample | str, None]:
    """Each new reading, or why there is none, every `period_s`. It closes the source at its end."""
    task = asyncio.current_task()
    try:
        # A device's library may turn our cancellation into an error of its own.
        while task and not task.cancelling():
            due_s = time.monotonic() + period_s
            try:
                result: FeederSample | str | None = await source.read()
            except OSError as error:
                result = str(error)
            if isinstance(result, FeederSample) and not math.isfinite(result.kw):
                result = f"the reading is {result.kw} kW"
            if result:
                yield result
            await asyncio.sleep(due_s - time.monotonic())
        raise asyncio.CancelledError
    finally:
        await source.close()
