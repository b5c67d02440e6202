"""A simulated battery, behind a meter that plays back a CSV file of time, demand_kw and solar_kw."""

import math
from functools import partial
from pathlib import Path

from msgspec import Struct

from lowmere.core.grid.samples import DeviceSample
from lowmere.core.grid.site import stored_after
from lowmere.devices.batteries import DriverContext, DriverFactory
from lowmere.runtime.clock import INTERVAL_S
from lowmere.runtime.config import BadConfig
from lowmere.runtime.tables import cells


class TraceConfig(Struct, frozen=True, forbid_unknown_fields=True):
    """A [driver] table of the kind "trace"."""

    path: str


class TraceDriver:
    """A `Driver` with no hardware. Its battery starts half full."""

    def __init__(self, config: TraceConfig, farm: DriverContext) -> None:
        self._readings = _read_trace(farm.folder / config.path)
        self._battery, self._clock = farm.site.battery, farm.clock
        self._stored_kwh, self._battery_kw = self._battery.kwh / 2, 0.0
        self._reserve_kwh = 0.0
        self._since_s = self._until_s = self._clock.uptime_s()

    async def read(self) -> DeviceSample:
        """The devices' present readings, with NaN for any that is missing."""
        self._catch_up()
        interval = int(self._clock.now_s() // INTERVAL_S)
        demand_kw, solar_kw = self._readings.get(interval, (math.nan, math.nan))
        grid_kw = demand_kw - solar_kw + self._battery_kw
        trouble = "the trace has no reading for this interval" if math.isnan(grid_kw) else ""
        return DeviceSample(grid_kw, solar_kw, self._battery_kw, self._stored_kwh, trouble)

    async def command(self, battery_kw: float, hold_s: float) -> None:
        """Run the battery at `battery_kw`, charging if positive, for at most `hold_s`."""
        self._catch_up()
        self._battery_kw, self._until_s = battery_kw, self._since_s + hold_s

    async def set_reserve(self, backup_kwh: float) -> float:
        """Never discharge below `backup_kwh`."""
        self._catch_up()
        self._reserve_kwh = backup_kwh
        return backup_kwh

    async def close(self) -> None:
        """Do nothing, since nothing is open."""

    def _catch_up(self) -> None:
        now_s = self._clock.uptime_s()
        intervals = max(min(now_s, self._until_s) - self._since_s, 0) / INTERVAL_S
        least_kwh = min(self._reserve_kwh, self._stored_kwh)
        after_kwh = stored_after(self._battery, self._stored_kwh, self._battery_kw * intervals)
        self._stored_kwh, self._since_s = max(after_kwh, least_kwh), now_s
        end_kwh = self._battery.kwh if self._battery_kw > 0 else least_kwh
        if now_s >= self._until_s or self._stored_kwh == end_kwh:
            self._battery_kw = 0.0


def _read_trace(path: Path) -> dict[int, tuple[float, float]]:
    try:
        table = cells.read_table(path, ("time", "demand_kw", "solar_kw"))
        read = cells.time_reader(table, "time")
        return {
            int(row.text("time", partial(cells.unix_s, read=read)) // INTERVAL_S): (
                row.get("demand_kw", _reading),
                row.get("solar_kw", _reading),
            )
            for row in cells.rows_of(table)
        }
    except cells.BadInput as error:
        raise BadConfig(f"`driver.path`: {error}") from None


def _reading(text: str) -> float:
    return float(text or "nan")


KIND = DriverFactory(TraceConfig, TraceDriver)
