"""How a controller reads its meter and commands its battery: one file for each kind of driver.

The [driver] table of a farm's config names the kind. Another package adds one through an entry point.
"""

import asyncio
import math
from collections.abc import Awaitable
from importlib import import_module
from importlib.metadata import entry_points
from typing import Any, TypeVar

import msgspec

from lowmere.config import BadConfig, explain
from lowmere.devices.batteries.driver import Driver, DriverContext, DriverFactory
from lowmere.grid.samples import DeviceSample

__all__ = ["DeviceSample", "Driver", "DriverContext", "DriverFactory", "open_driver"]

ENTRY_POINT_GROUP = "lowmere.drivers"
PATIENCE_S = 10.0
_EXTRA_OF_BUILT_IN = {"sunspec": "modbus", "mqtt": "mqtt", "trace": None}

T = TypeVar("T")


def open_driver(table: dict[str, Any], farm: DriverContext) -> Driver:
    """Raises BadConfig, naming the key, if the [driver] table is wrong. It touches no device."""
    keys = dict(table)
    kind = _kind_named(keys.pop("kind", None))
    try:
        config: object = msgspec.convert(keys, kind.config)
    except msgspec.ValidationError as error:
        raise BadConfig(f"[driver]: {explain(error, kind.config, 'driver')}") from None
    return _Guarded(kind.make(config, farm), farm.shadow)


def _kind_named(name: object) -> DriverFactory:
    """A built-in name always wins, so installing a package can't change what runs a battery."""
    added = entry_points(group=ENTRY_POINT_GROUP)
    names = sorted({*_EXTRA_OF_BUILT_IN, *added.names})
    if not isinstance(name, str) or name not in names:
        raise BadConfig(f"`driver.kind` must be one of {', '.join(names)}, not {name!r}")
    try:
        kind = import_module(f"{__name__}.{name}").KIND if name in _EXTRA_OF_BUILT_IN else added[name].load()
    except (ImportError, AttributeError) as error:
        extra = _EXTRA_OF_BUILT_IN.get(name)
        advice = f": run pip install 'lowmere[{extra}]'" if extra else ""
        raise BadConfig(f"the {name} driver can't be loaded ({error}){advice}") from None
    if not isinstance(kind, DriverFactory):
        raise BadConfig(f"the {name} driver points at {added[name].value}, which is not a DriverFactory")
    return kind


class _Guarded:
    """What holds for any driver, whoever wrote it: it never hangs, and in shadow mode it gets no command."""

    def __init__(self, driver: Driver, shadow: bool) -> None:
        self._driver, self._shadow = driver, shadow

    async def read(self) -> DeviceSample:
        sample = await _in_time(self._driver.read())
        # Solar inverters sleep at night, when batteries charge. The meter sees the whole draw without them.
        return sample._replace(solar_kw=0.0) if math.isnan(sample.solar_kw) else sample

    async def command(self, battery_kw: float, hold_s: float) -> None:
        if not (math.isfinite(battery_kw) and 0 < hold_s < math.inf):
            raise ValueError(f"can't run a battery at {battery_kw} kW for {hold_s} s")
        if not self._shadow:
            await _in_time(self._driver.command(battery_kw, hold_s))

    async def close(self) -> None:
        await _in_time(self._driver.close())


async def _in_time(work: Awaitable[T]) -> T:
    # Not asyncio.timeout: a library that turns a cancellation into an error of its own would defeat it.
    task = asyncio.ensure_future(work)
    try:
        if not (await asyncio.wait([task], timeout=PATIENCE_S))[0]:
            raise TimeoutError(f"the driver got no answer from its devices in {PATIENCE_S:g} s")
        return task.result()
    finally:
        task.cancel()
