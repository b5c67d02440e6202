"""How a controller reads its meter and commands its battery."""

import csv
import math
from datetime import UTC, datetime
from pathlib import Path
from typing import Protocol

import numpy as np

from lowmere.battery.physics import DAY, Battery, stored_after
from lowmere.battery.policy import Floats
from lowmere.clock import INTERVAL_S
from lowmere.config import BadConfig
from lowmere.protocol.farm import Reading


class Driver(Protocol):
    def history(self, now: int) -> tuple[int, Floats, Floats]:
        """The first interval, and demand and solar from then until `now`."""

    async def read(self, interval: int) -> Reading: ...

    async def command(self, battery_kw: float) -> None: ...


class TraceDriver:
    """A simulated battery, behind a meter that plays back a CSV file of time, demand_kw and solar_kw."""

    def __init__(self, path: Path, battery: Battery) -> None:
        self._battery, self._stored_kwh = battery, battery.kwh / 2
        self._readings: dict[int, tuple[float, float]] = {}
        with path.open(newline="") as file:
            for number, row in enumerate(csv.DictReader(file), start=2):
                try:
                    time = datetime.fromisoformat(row["time"])
                    interval = int(time.replace(tzinfo=time.tzinfo or UTC).timestamp() // INTERVAL_S)
                    self._readings[interval] = (
                        float(row["demand_kw"] or "nan"),
                        float(row["solar_kw"] or "nan"),
                    )
                except (KeyError, TypeError, ValueError) as error:
                    raise BadConfig(f"{path}, row {number}: {error!r}") from None

    def history(self, now: int) -> tuple[int, Floats, Floats]:
        first = now - 14 * DAY
        demand_kw, solar_kw = np.array([self._reading(interval) for interval in range(first, now)]).T
        return first, demand_kw, solar_kw

    async def read(self, interval: int) -> Reading:
        return Reading(*self._reading(interval), self._stored_kwh)

    async def command(self, battery_kw: float) -> None:
        self._stored_kwh = stored_after(self._battery, self._stored_kwh, battery_kw)

    def _reading(self, interval: int) -> tuple[float, float]:
        return self._readings.get(interval, (math.nan, math.nan))
