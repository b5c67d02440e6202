"""What a farm's devices and a feeder's meter measure at one moment."""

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


class SampleWithoutSolar(DeviceSample):
    """A sample whose solar inverter was silent. Its `solar_kw` is 0, which is right only at night."""
