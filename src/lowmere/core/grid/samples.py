"""What a farm's devices and a feeder's meter measure at one moment."""

import math
from typing import NamedTuple

NIGHT_DRAW_KW = 2.0  # at most, of a solar inverter


class FeederSample(NamedTuple):
    """The feeder's draw; import is positive."""

    taken_s: float  # the earliest that it can have been measured, on this machine's uptime
    kw: float


class DeviceSample(NamedTuple):
    """The farm at this moment. A figure is NaN if its device is silent, or what it last said is stale."""

    grid_kw: float  # the draw at the farm's meter, with the battery and solar behind it; import is positive
    solar_kw: float
    battery_kw: float  # charging is positive
    stored_kwh: float
    trouble: str = ""  # which device is silent and why, for the installer

    @property
    def demand_kw(self) -> float:
        """The farm's own load, before its solar and its battery."""
        return self.grid_kw - self.battery_kw + self.solar_kw


class Sample(NamedTuple):
    """A `DeviceSample` as the controller uses it: with its time, and with a figure for silent solar."""

    grid_kw: float
    solar_kw: float
    battery_kw: float
    stored_kwh: float
    trouble: str
    taken_s: float  # the farm's uptime when it was read
    has_solar: bool = True  # If not, `solar_kw` is 0, which is right only at night.

    @classmethod
    def of(cls, read: DeviceSample, taken_s: float) -> "Sample":
        """Solar inverters sleep at night, when batteries charge. The meter sees the draw without them."""
        sample = cls(*read, taken_s)
        return sample.without_solar() if math.isnan(read.solar_kw) else sample

    @property
    def demand_kw(self) -> float:
        """The farm's own load, before its solar and its battery."""
        return self.grid_kw - self.battery_kw + self.solar_kw

    def without_solar(self) -> "Sample":
        """The same, with its solar figure missing."""
        return self._replace(solar_kw=0.0, has_solar=False)
