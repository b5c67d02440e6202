"""How `lowmere meter` reads the feeder's draw. The [source] table of its config names the kind."""

import asyncio
import math
import time
from collections.abc import AsyncGenerator
from pathlib import Path
from typing import Any, Protocol

from lowmere.core.grid.samples import FeederSample
from lowmere.devices.config import open_device
from lowmere.runtime.clock import Clock

_KINDS = {
    "sunspec": f"{__name__}.modbus:SUNSPEC [modbus]",
    "modbus": f"{__name__}.modbus:REGISTER [modbus]",
    "mqtt": f"{__name__}.mqtt:KIND [mqtt]",
}


class MeterSource(Protocol):
    """A driver for a feeder's meter. It connects when it is first read, and again after any failure."""

    async def read(self) -> FeederSample | None:
        """A reading that was not given before, or None if there is none yet.

        Raises OSError, with a sentence for the installer, if the device can't be read.
        """

    async def close(self) -> None:
        """Hang up."""


def open_meter(table: dict[str, Any], folder: Path, clock: Clock) -> MeterSource:
    """The driver that a [source] table describes, with paths from `folder`. It touches no device."""
    source: MeterSource = open_device("source", table, _KINDS, folder, clock)
    return source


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
