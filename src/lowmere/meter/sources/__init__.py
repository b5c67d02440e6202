"""How `lowmere meter` reads the feeder's draw. The [source] table of its config names the kind."""

import asyncio
import math
import time
from collections.abc import AsyncGenerator
from importlib import import_module
from pathlib import Path

import msgspec

from lowmere.clock import Clock
from lowmere.config import BadConfig, explain, naming
from lowmere.meter.config import MeterConfig
from lowmere.meter.sources.source import Source
from lowmere.meter_link import Sample

__all__ = ["Source", "open_source", "samples"]

# By kind: the module, which is also the extra that it needs, and the class of its config.
_KINDS = {"sunspec": ("modbus", "SunSpecConfig"), "modbus": ("modbus", "RegisterConfig")}
_KINDS["mqtt"] = ("mqtt", "MqttConfig")


def open_source(path: Path, config: MeterConfig, clock: Clock) -> Source:
    """The source in the config at `path`. Raises BadConfig, naming the key. It touches no device."""
    with naming(path):
        if config.source is None:
            raise BadConfig("`source` is missing: add a [source] table, which says how to reach the meter")
        keys = dict(config.source)
        if not isinstance(kind := keys.pop("kind", None), str) or kind not in _KINDS:
            raise BadConfig(f"`source.kind` is {kind!r}, but must be one of {', '.join(sorted(_KINDS))}")
        module, name = _KINDS[kind]
        try:
            settings_type = getattr(import_module(f"{__name__}.{module}"), name)
            settings = msgspec.convert(keys, settings_type)
        except ImportError as error:
            raise BadConfig(f"{error}: run pip install 'lowmere[{module}]'") from None
        except msgspec.ValidationError as error:
            raise BadConfig(f"[source]: {explain(error, settings_type, 'source')}") from None
        source: Source = settings.open(path.resolve().parent, clock)
        return source


async def samples(source: Source, period_s: float) -> AsyncGenerator[Sample | str, None]:
    """Each new reading, or why there is none, every `period_s`. It closes the source at its end."""
    task = asyncio.current_task()
    try:
        # A device's library may turn our cancellation into an error of its own.
        while task and not task.cancelling():
            due_s = time.monotonic() + period_s
            try:
                result: Sample | str | None = await source.read()
            except OSError as error:
                result = str(error)
            if isinstance(result, Sample) and not math.isfinite(result.kw):
                result = f"the reading is {result.kw} kW"
            if result:
                yield result
            await asyncio.sleep(due_s - time.monotonic())
        raise asyncio.CancelledError
    finally:
        await source.close()
