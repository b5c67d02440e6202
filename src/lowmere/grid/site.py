"""What a battery can do, and the public facts of one farm."""

from typing import Annotated

import msgspec

INTERVALS_PER_HOUR = 4
DAY = 96  # intervals

MAX_AMOUNT = 1e9
UNSTATED_KW = MAX_AMOUNT  # a connection whose size has not been given, which limits nothing
Amount = Annotated[float, msgspec.Meta(ge=0, le=MAX_AMOUNT)]
Efficiency = Annotated[float, msgspec.Meta(gt=0, le=1)]


class Battery(msgspec.Struct, frozen=True):
    kwh: Amount
    kw: Amount
    efficiency: Efficiency  # one way
    wear_per_kwh: Amount  # paid on each kWh discharged


class Site(msgspec.Struct, frozen=True):
    """One farm as the roster lists it. Charging never takes its draw above `import_kw`."""

    site_id: str
    share_kw: Amount
    battery: Battery
    import_kw: Amount = UNSTATED_KW  # the most that its connection to the grid may take
    export_kw: Amount = UNSTATED_KW  # and give
    backup_kwh: Amount = 0.0  # kept for a power cut: the battery never discharges below this

    @property
    def usable_kwh(self) -> float:
        """The part of the battery that is above its backup."""
        return max(self.battery.kwh - self.backup_kwh, 0.0)


def stricter_of(listed: Site, installed: Site) -> Site:
    """The listed site, with the lower of the two connections and the higher of the two backups (P8).

    Drivers turn a percentage into kWh by the listed battery. So if that is the larger, the installed backup
    grows with it, and stays the same part of the real battery.
    """
    growth = max(listed.battery.kwh / installed.battery.kwh, 1.0) if installed.battery.kwh else 1.0
    return msgspec.structs.replace(
        listed,
        import_kw=min(listed.import_kw, installed.import_kw),
        backup_kwh=max(listed.backup_kwh, min(growth * installed.backup_kwh, listed.battery.kwh)),
    )


def stored_after(battery: Battery, stored_kwh: float, power_kw: float) -> float:
    """The energy in the battery after one interval at `power_kw` (positive is charging)."""
    if power_kw == 0:
        return stored_kwh
    flow_kw = power_kw * battery.efficiency if power_kw > 0 else power_kw / battery.efficiency
    return min(max(stored_kwh + flow_kw / INTERVALS_PER_HOUR, 0.0), battery.kwh)
