"""What a battery can do, and the public facts of one farm."""

import msgspec

INTERVALS_PER_HOUR = 4
DAY = 96  # intervals


class Battery(msgspec.Struct, frozen=True):
    kwh: float
    kw: float
    efficiency: float  # one way
    wear_per_kwh: float  # paid on each kWh discharged


class Site(msgspec.Struct, frozen=True):
    site_id: str
    share_kw: float
    battery: Battery


def stored_after(battery: Battery, stored_kwh: float, power_kw: float) -> float:
    """The energy in the battery after one interval at `power_kw` (positive is charging)."""
    if power_kw == 0:
        return stored_kwh
    flow_kw = power_kw * battery.efficiency if power_kw > 0 else power_kw / battery.efficiency
    return min(max(stored_kwh + flow_kw / INTERVALS_PER_HOUR, 0.0), battery.kwh)
