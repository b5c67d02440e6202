"""Checks for figures that are valid but probably in a wrong unit. Files, commands and the API share them.

A wrong unit is out by a factor of 100 or 1,000, so the bounds are wide enough for homes and factories alike.
Each check returns its doubts. A user who knows better can insist.
"""

from collections.abc import Iterator
from typing import NamedTuple

from lowmere.grid.feeder import Feeder
from lowmere.grid.site import UNSTATED_KW, Site

LARGEST_SHARE_KW = 20_000.0  # A site that needs more has a substation of its own.
LARGEST_EMPTY_FEEDER_KW = 100_000.0  # With no farms yet, a feeder has nothing else to be compared with.
SMALLEST_IN_WATTS = 1000.0  # No connection or battery is under 1 kW, so a lower figure is not in watts.
TIMES_CAP = 10  # The most that anything on a feeder can be, against its cap.
TIMES_SIZE = 200  # The most that a connection or battery can be, against its farm's other figures.
BATTERY_HOURS = 0.05, 100.0  # The least and most that a battery lasts at full power.
WEAR_TIMES_PRICE = 2  # A battery that wears more than this many usual prices would never be used.
DEEPEST_CUT = 100  # A temporary cap is at least the usual one over this.

_WATTS = "Is it in W, not kW?"


class Doubt(NamedTuple):
    """A figure that is probably a mistake."""

    field: str
    sentence: str  # the value found, the value expected and the likely cause


def site_doubts(site: Site, cap_kw: float, usual_price: float, peak_kw: float = 0.0) -> Iterator[Doubt]:
    """`cap_kw` is its feeder's, and `peak_kw` is its highest demand or solar, if that is known."""
    battery = site.battery
    if site.share_kw > LARGEST_SHARE_KW:
        yield _above("share_kw", site.share_kw, LARGEST_SHARE_KW, "for one site on a feeder", _WATTS)
    connection_kw = max(site.share_kw, battery.kw, peak_kw)
    for field, kw, size_kw, size in (
        ("battery_kw", battery.kw, max(site.share_kw, peak_kw), "the farm's share or load"),
        ("import_kw", site.import_kw, connection_kw, "the farm's share, battery or load"),
        ("export_kw", site.export_kw, connection_kw, "the farm's share, battery or load"),
    ):
        if kw == UNSTATED_KW or kw < SMALLEST_IN_WATTS:
            continue
        if kw > TIMES_CAP * cap_kw:
            yield _above(field, kw, TIMES_CAP * cap_kw, f"on a feeder with a cap of {cap_kw:g} kW", _WATTS)
        elif kw > TIMES_SIZE * size_kw:
            most_kw = max(TIMES_SIZE * size_kw, SMALLEST_IN_WATTS)
            yield _above(field, kw, most_kw, f"where {size} is {size_kw:g} kW", _WATTS)
    least_h, most_h = BATTERY_HOURS
    if battery.kw and battery.kwh > most_h * battery.kw:
        basis = f"for a battery_kw of {battery.kw:g}"
        yield _above("battery_kwh", battery.kwh, most_h * battery.kw, basis, "Is it in Wh, not kWh?")
    elif 0 < battery.kwh < least_h * battery.kw:
        basis = f"for a battery_kwh of {battery.kwh:g}"
        yield _above("battery_kw", battery.kw, battery.kwh / least_h, basis, _WATTS)
    if battery.wear_per_kwh > (most := WEAR_TIMES_PRICE * usual_price):
        basis = f"where a kWh usually costs {usual_price:g}"
        yield _above("wear_per_kwh", battery.wear_per_kwh, most, basis, "Is it in cents?")


def cap_doubts(feeder: Feeder) -> Iterator[Doubt]:
    """A cap is doubted if, read as watts, it would still hold all of its farms' shares."""
    shares_kw = sum(site.share_kw for site in feeder.sites)
    if not shares_kw:
        if feeder.cap_kw > LARGEST_EMPTY_FEEDER_KW:
            yield _above("cap_kw", feeder.cap_kw, LARGEST_EMPTY_FEEDER_KW, "with no shares yet", _WATTS)
    elif feeder.cap_kw / 1000 >= 0.999 * shares_kw:  # Shares are rounded, and may be a hair over.
        found = f"found {feeder.cap_kw:.10g}; expected under 1,000 times the shares' sum of {shares_kw:g} kW"
        yield Doubt("cap_kw", f"{found}. {_WATTS}")


def temporary_cap_doubts(cap_kw: float, usual_kw: float) -> Iterator[Doubt]:
    basis = f"on a feeder whose usual cap is {usual_kw:g} kW"
    if 0 < cap_kw < (least_kw := usual_kw / DEEPEST_CUT):
        found = f"found {cap_kw:g}; expected at least {least_kw:g} {basis}"
        yield Doubt("cap_kw", f"{found}. Is it in MW, not kW?")
    elif cap_kw > TIMES_CAP * usual_kw:
        yield _above("cap_kw", cap_kw, usual_kw, basis, _WATTS)


def load_doubts(usual_kw: float, cap_kw: float) -> Iterator[Doubt]:
    """`usual_kw` is the sum of the median demands of a feeder's sites."""
    if usual_kw > TIMES_CAP * cap_kw:
        found = f"found a usual {usual_kw:.0f} in all; expected less than the cap of {cap_kw:g} kW"
        yield Doubt("demand_kw", f"{found}. {_WATTS}")


def _above(field: str, found: float, most: float, basis: str, cause: str) -> Doubt:
    return Doubt(field, f"found {found:.10g}; expected at most {most:.10g} {basis}. {cause}")
